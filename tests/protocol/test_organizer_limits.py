"""Under `min_open_hours`, the members keep a session open, whatever its organizer signs."""

import numpy as np
import pytest

from peermean.errors import ConflictError
from peermean.membership.policy import OrganizerLimits
from peermean.protocol.core.frames import JointClose, encode
from peermean.protocol.sessions import registry
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from tests.open_bugs.support import set_policy

MEMBERS = range(12)
OPEN_SECONDS = 120


def create_network(monkeypatch, open_seconds=OPEN_SECONDS):
    set_policy(monkeypatch, limits=OrganizerLimits(min_open_hours=open_seconds / 3600), protocol_version=7)
    return CheckedNetwork(len(MEMBERS), seed=1)


def get_time(network):
    return network.simulation.nodes[0].host.get_unix_seconds()


def announce_session(network, **fields):
    market = generate_market(len(MEMBERS), 10, 1, True)
    session_id = network.announce_session(market=market, mode="protected", **fields)
    network.wait_until_known(session_id, network.simulation.list_live_members())
    return session_id


def sign_close(network, session_id):
    """Close as a cheating organizer does, without the check of its own node."""
    lifecycle = network.get_engine(0).owner._lifecycle
    lifecycle.close_session(lifecycle.registry.unfinished[bytes.fromhex(session_id)])
    network.simulation.run_for(10)


def wait_for_result(network, session_id, timeout_seconds):
    network.simulation.wait_until_final(session_id, [1], timeout_seconds)
    return network.simulation.get_result(1, session_id)


@pytest.mark.parametrize(("open_seconds", "expected_status"), [(0, "done"), (OPEN_SECONDS, "open")])
def test_members_take_an_early_close_only_without_the_policy(monkeypatch, open_seconds, expected_status):
    network = create_network(monkeypatch, open_seconds)
    network.commit_inputs(session_id := announce_session(network), range(5))
    sign_close(network, session_id)
    assert {network.get_status(member, session_id).status for member in MEMBERS[1:]} == {expected_status}


@pytest.mark.parametrize("deadline_seconds", [None, 5, 2 * OPEN_SECONDS])
def test_early_close_does_not_show_the_lanes_of_the_only_honest_member(monkeypatch, deadline_seconds):
    """Members 0 to 4 submit first, and all but member 1 collude with the organizer."""
    network, market = create_network(monkeypatch), generate_market(len(MEMBERS), 40, 1, True)
    simulation, closes_at = network.simulation, deadline_seconds and get_time(network) + deadline_seconds
    session_id = network.announce_session(market=market, mode="protected", closes_at=closes_at)
    submissions = {member: market.get_submission(member) for member in MEMBERS}
    submissions[1].present[20:] = False
    simulation.submit_all(session_id, {member: submissions.pop(member) for member in range(5)})
    sign_close(network, session_id)
    simulation.run_for(max(OPEN_SECONDS, deadline_seconds or 0) - 30)
    simulation.submit_all(session_id, submissions)
    result = wait_for_result(network, session_id, 60)
    assert len(result.counted) == len(MEMBERS)
    assert np.median([lane.count for lane in result.lanes]) > 9


def test_organizer_is_told_when_it_can_close_and_can_cancel_before(monkeypatch):
    network = create_network(monkeypatch)
    session_id, cancelled_id = (announce_session(network, topic=topic) for topic in ("van", "reefer"))
    network.commit_inputs(session_id, MEMBERS)
    owner = network.get_engine(0).owner
    with pytest.raises(ConflictError, match=r"min_open_hours.* open for another 0 h 2 min"):
        owner.close_session(session_id)
    owner.cancel_session(cancelled_id)
    network.simulation.wait_until_final(cancelled_id, MEMBERS, 20)
    network.simulation.run_for(OPEN_SECONDS)
    owner.close_session(session_id)
    assert len(wait_for_result(network, session_id, 5).counted) == len(MEMBERS)


@pytest.mark.parametrize("has_deadline", [False, True])
def test_members_that_missed_the_announcement_do_not_delay_the_result(monkeypatch, has_deadline):
    """They return when others fail, so the quorum needs them."""
    network = create_network(monkeypatch)
    simulation, late_members = network.simulation, MEMBERS[-2:]
    simulation.run_for(5)
    for member in late_members:
        simulation.crash(member)
    closes_at = get_time(network) + OPEN_SECONDS + 20 if has_deadline else None
    network.commit_inputs(session_id := announce_session(network, closes_at=closes_at), MEMBERS[:-2])
    simulation.run_for(OPEN_SECONDS)
    for member in late_members:
        simulation.restart(member)
    simulation.run_for(10)
    for member in (5, 6):
        simulation.crash(member)
    if not has_deadline:
        simulation.close(session_id)
    simulation.wait_until_final(session_id, simulation.list_live_members(), OPEN_SECONDS / 2)
    assert len(simulation.get_result(late_members[0], session_id).counted) == len(MEMBERS) - 2


def announce_series(network):
    deadlines = get_time(network) + OPEN_SECONDS * np.array([1, 2.5])
    return [
        announce_session(network, topic="van", period=f"2027-0{number}", closes_at=float(closes_at))
        for number, closes_at in enumerate(deadlines, 1)
    ]


def test_early_submitter_does_not_fix_old_bands_for_all(monkeypatch):
    network = create_network(monkeypatch)
    first_id, second_id = announce_series(network)
    network.submit_input(5, second_id)
    network.commit_inputs(first_id, MEMBERS)
    wait_for_result(network, first_id, OPEN_SECONDS + 10)
    network.commit_inputs(second_id, MEMBERS)
    assert wait_for_result(network, second_id, 2 * OPEN_SECONDS).history_session == first_id


def test_cancellation_releases_the_next_session_of_a_series(monkeypatch):
    network = create_network(monkeypatch)
    first_id, second_id = announce_series(network)
    network.get_engine(0).owner.cancel_session(first_id)
    network.commit_inputs(second_id, MEMBERS)
    assert {network.get_status(member, second_id).input_state for member in MEMBERS} == {"committed"}


def test_joint_close_with_an_older_session_does_not_close_a_new_one(monkeypatch):
    """Every member forwards the frame for the older session, which attests nothing about the new one."""
    network = create_network(monkeypatch)
    network.commit_inputs(older_id := announce_session(network, topic="older"), MEMBERS)
    network.simulation.run_for(OPEN_SECONDS)
    network.commit_inputs(new_id := announce_session(network, topic="new"), range(5))
    frames = []
    network.simulation.frame_listeners.append(lambda *frame: frames.append(frame[2]))
    lifecycle = network.get_engine(0).owner._lifecycle
    lifecycle.close_session(lifecycle.registry.unfinished[bytes.fromhex(older_id)])
    sign_close(network, new_id)
    close = JointClose(bytes.fromhex(older_id), organizer=0, further_ids=(bytes.fromhex(new_id),))
    assert frames.count(encode(lifecycle._close_flood.sign_close(close))) > len(MEMBERS)
    assert network.get_status(1, older_id).status == "done"
    assert {network.get_status(member, new_id).status for member in MEMBERS[1:]} == {"open"}


def test_status_says_why_an_input_waits_and_why_a_past_deadline_does_not_apply(monkeypatch):
    network = create_network(monkeypatch)
    first_id, second_id = announce_series(network)
    short_id = announce_session(network, topic="short", closes_at=get_time(network) + 5)
    network.simulation.run_for(10)
    assert network.get_status(1, first_id).reason is None
    assert f"pending until session {first_id}" in network.get_status(1, second_id).reason
    assert "min_open_hours" in network.get_status(1, short_id).reason


def test_time_in_which_a_session_cannot_be_admitted_does_not_count_as_open(monkeypatch):
    """A cheating organizer fills its capacity with a session that it cancels once the open time is over."""
    network = create_network(monkeypatch)
    blocking_id = announce_session(network, topic="blocking")
    registry_of_organizer = network.get_engine(0).owner._registry
    sum_count = registry_of_organizer.unfinished[bytes.fromhex(blocking_id)].sum_count
    monkeypatch.setattr(registry, "MAX_UNFINISHED_SUMS", sum_count)
    monkeypatch.setattr(registry_of_organizer, "count_free_sums", lambda organizer: sum_count)
    session_id = announce_session(network, topic="van")
    network.simulation.run_for(2 * OPEN_SECONDS)
    network.get_engine(0).owner.cancel_session(blocking_id)
    network.commit_inputs(session_id, range(5))
    sign_close(network, session_id)
    assert {network.get_status(member, session_id).status for member in MEMBERS[1:]} == {"open"}
    network.commit_inputs(session_id, MEMBERS[5:])
    assert len(wait_for_result(network, session_id, 2 * OPEN_SECONDS).counted) == len(MEMBERS)


@pytest.mark.parametrize("has_deadline", [False, True])
def test_session_of_an_organizer_that_was_cut_off_at_its_announcement_gets_a_result(
    monkeypatch, has_deadline
):
    """The members drop its close as early, and must get it again."""
    network = create_network(monkeypatch)
    simulation = network.simulation
    simulation.run_for(5)
    for member in MEMBERS[1:]:
        simulation.crash(member)
    closes_at = get_time(network) + OPEN_SECONDS + 1 if has_deadline else None
    session_id = announce_session(network, closes_at=closes_at)
    simulation.run_for(OPEN_SECONDS / 2)
    for member in MEMBERS[1:]:
        simulation.restart(member)
    network.wait_until_known(session_id, MEMBERS)
    network.commit_inputs(session_id, MEMBERS[:6])
    simulation.run_for(OPEN_SECONDS / 2 + 1)
    network.get_engine(0).owner.close_session(session_id)
    network.commit_inputs(session_id, MEMBERS[6:])
    assert len(wait_for_result(network, session_id, OPEN_SECONDS).counted) == len(MEMBERS)


@pytest.mark.parametrize("skew_seconds", [-10 * OPEN_SECONDS, 10 * OPEN_SECONDS])
@pytest.mark.parametrize("is_wrong_at_announcement", [False, True])
def test_wrong_clock_neither_shortens_nor_extends_a_session(
    monkeypatch, skew_seconds, is_wrong_at_announcement
):
    """That member may take the early close. With the cheating organizer, a neighborhood has two faults."""
    network = create_network(monkeypatch)
    simulation = network.simulation
    node = simulation.nodes[min(simulation.roster.neighbors[0])]
    node.clock_skew_seconds = skew_seconds * is_wrong_at_announcement
    network.commit_inputs(session_id := announce_session(network), range(5))
    node.clock_skew_seconds = skew_seconds * (not is_wrong_at_announcement)
    sign_close(network, session_id)
    simulation.run_for(OPEN_SECONDS - 30)
    network.commit_inputs(session_id, MEMBERS[5:])
    assert len(wait_for_result(network, session_id, 60).counted) == len(MEMBERS)
