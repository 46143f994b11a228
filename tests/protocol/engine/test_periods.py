"""The chain counts a member once per topic and period, also if the member's own locks are lost."""

import pytest
from msgspec.structs import replace

from peermean.protocol.chain.slot import REPEAT_REASON
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.sessions.announcement import sign_announcement
from peermean.statistics.spec import encode_spec
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import (
    MEMBER,
    MEMBERS,
    close_without_decision,
    drop_frames,
    get_slot_number,
    run_on_member,
)

FIRST_MEMBERS, SECOND_MEMBERS = list(range(6)), list(range(5, 12))


@pytest.fixture(autouse=True)
def ignore_own_registers(monkeypatch):
    """A member that reads its registers refuses the second input itself."""
    monkeypatch.setattr(OwnerApi, "_restore_period_locks", lambda *_: None)


def open_overlapping_sessions(mode="protected", allow_repeat=False, first_members=FIRST_MEMBERS):
    """`MEMBER` submits to both sessions, and loses its disk in between."""
    network = CheckedNetwork(len(MEMBERS), seed=3)
    first_id = network.open_session(first_members, period="May", mode=mode)
    network.replace_disk(MEMBER, {})
    network.wait_until_known(first_id, [MEMBER])
    second_id = network.announce_session(period="may", mode=mode)
    network.commit_inputs(second_id, SECOND_MEMBERS, allow_repeat)
    return network, first_id, second_id


@pytest.mark.parametrize(
    ("mode", "allow_repeat", "is_dropped"),
    [("protected", False, True), ("protected", True, True), ("exact", False, True), ("exact", True, False)],
)
def test_later_session_drops_a_counted_member_unless_it_allows_an_exact_repeat(
    mode, allow_repeat, is_dropped
):
    network, first_id, second_id = open_overlapping_sessions(mode, allow_repeat)
    network.close_session(first_id)
    assert network.wait_for_result(first_id) == FIRST_MEMBERS
    network.close_session(second_id)
    assert network.wait_for_result(second_id) == SECOND_MEMBERS[is_dropped:]
    assert network.get_status(MEMBER, second_id).exclusion_reason == (REPEAT_REASON if is_dropped else None)


def test_sessions_of_one_slot_count_a_member_once():
    network, *session_ids = open_overlapping_sessions()
    close_without_decision(network, *session_ids)()
    assert sorted(member for key in session_ids for member in network.wait_for_result(key)) == MEMBERS
    assert len({get_slot_number(network, session_id) for session_id in session_ids}) == 1


def test_session_without_an_outcome_counts_from_its_decision():
    network, first_id, second_id = open_overlapping_sessions()
    stop_dropping = [drop_frames(network, name) for name in ("ResultAnnouncement", "OutcomeRequest")]
    for session_id in (first_id, second_id):
        network.close_session(session_id)
        network.simulation.run_until(
            lambda key=session_id: network.get_engine(0).chain.find_slot(bytes.fromhex(key)),
            step_seconds=0.001,
        )
    assert sum(network.get_status(member, first_id).is_final for member in MEMBERS) < len(MEMBERS) / 2
    for stop in stop_dropping:
        stop()
    assert network.wait_for_result(second_id) == SECOND_MEMBERS[1:]


def test_refused_session_counts_nobody():
    network, first_id, second_id = open_overlapping_sessions(first_members=[MEMBER])
    close_without_decision(network, first_id, second_id)()
    assert network.wait_for_result(first_id) == []
    assert network.wait_for_result(second_id) == SECOND_MEMBERS


def test_forks_with_one_sequence_number_and_period_count_a_member_once():
    network = CheckedNetwork(len(MEMBERS), seed=3)
    first_id = network.open_session(FIRST_MEMBERS, period="may", mode="protected")
    network.replace_disk(MEMBER, {})
    spec = replace(network.history.sessions[first_id].spec, period="MAY")
    fork = sign_announcement(network.roster, network.simulation.identities[0], 0, encode_spec(spec))
    fork_id = fork.compute_session_id(network.roster).hex()
    run_on_member(network, 0, lambda engine: engine.lifecycle.add_announcement(fork, spec))
    network.history.record_session(fork_id, spec)
    network.markets[fork_id] = network.markets[first_id]
    network.commit_inputs(fork_id, SECOND_MEMBERS)
    for session_id, expected_members in ((fork_id, SECOND_MEMBERS), (first_id, FIRST_MEMBERS[:-1])):
        network.close_session(session_id)
        assert network.wait_for_result(session_id) == expected_members
    assert network.get_engine(1).chain.eligibility.checkpoint.consumed_forks == (bytes.fromhex(first_id),)


@pytest.mark.parametrize("missing_source", ["outcome", "announcement"])
def test_voter_that_may_lack_a_counted_member_derives_no_value(missing_source, monkeypatch):
    network, first_id, second_id = open_overlapping_sessions()
    network.close_session(first_id)
    network.wait_for_result(first_id)
    close_without_decision(network, second_id)
    engine = network.get_engine(1)
    rules = engine.chain.head.agreement.rules
    agenda = rules.build_agenda([bytes.fromhex(second_id)])
    assert rules.derive_value(0, agenda) is not None
    if missing_source == "outcome":
        monkeypatch.setattr(engine.lifecycle.outcomes, "read_outcome", lambda _: None)
    else:
        monkeypatch.setattr(engine.lifecycle.registry, "announcement_counts", {})
    assert rules.derive_value(0, agenda) is None
    assert rules.list_ready_sessions() == []


@pytest.mark.parametrize("is_same_slot", [False, True])
def test_allowed_repeat_that_closes_first_does_not_drop_the_original_input(is_same_slot):
    network = CheckedNetwork(len(MEMBERS), seed=3)
    repeat_id = network.announce_session(period="may")
    original_id = network.open_session(period="may")
    network.commit_inputs(repeat_id, MEMBERS, allow_repeat=True)
    if is_same_slot:
        close_without_decision(network, repeat_id, original_id)()
    for session_id in (repeat_id, original_id):
        network.close_session(session_id)
        assert network.wait_for_result(session_id) == MEMBERS
    assert network.get_engine(0).chain.find_slot(bytes.fromhex(original_id)).decided.consents == ()
