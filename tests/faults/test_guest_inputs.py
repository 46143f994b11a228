"""A guest's dealing is not witnessed, so its disk check cannot tell it that its input is already counted."""

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, UnavailableError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core import frames
from peermean.protocol.core.dealers import get_holders, get_member
from peermean.protocol.sessions.announcement import sign_announcement
from peermean.statistics.spec import encode_spec
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.open_bugs.support import set_commit_latency
from tests.protocol.absence_support import MEMBER_COUNT, ROSTER, create_retry_engine

pytestmark = pytest.mark.dealing_only

GUEST = next(member for member in range(1, MEMBER_COUNT) if 0 not in ROSTER.neighbors[member])
NEIGHBORS = ROSTER.neighbors[GUEST]


def withdraw_input(session):
    """The returned list gets an item once the withdrawal is acknowledged."""
    node, acknowledgements = session.simulation.nodes[GUEST], []

    def send_request():
        node.engine.owner.withdraw_input(session.id)
        node.engine.owner.call_when_input_witnessed(session.id, lambda: acknowledgements.append(True))

    session.simulation.run_until(lambda: node.engine.owner.accepts_submissions)
    node.execute(node.host, send_request)
    return acknowledgements


def lose_guest_dealing(is_disk_empty):
    """Count the guest, and restart it among six neighbors that have missed the close."""
    engines = dict.fromkeys(range(MEMBER_COUNT), create_retry_engine())
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=engines)
    session, uninformed = FreightSession(simulation, dense=True), NEIGHBORS[:6]
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(1)
    disk = {} if is_disk_empty else dict(simulation.nodes[GUEST].disk)
    informed = set(range(MEMBER_COUNT)) - {GUEST, *uninformed}
    simulation.partition(uninformed, informed | {GUEST})
    simulation.run_for(10)
    session.close()
    chain = simulation.nodes[0].engine.chain
    simulation.run_until(lambda: chain.head.number, step_seconds=0.001)
    (guest_id,) = (
        item for item in chain.slots[0].decided.manifest.guests if get_member(ROSTER, item) == GUEST
    )
    assert GUEST in session.list_counted(session.wait_for_result([0]))
    replace_disk(simulation, GUEST, disk)
    simulation._blocked_links.clear()
    simulation.partition([GUEST, *uninformed], informed)
    return session, second_id, guest_id


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_withdrawal_of_a_counted_input_is_never_acknowledged(is_disk_empty):
    session, _, guest_id = lose_guest_dealing(is_disk_empty)
    simulation, node, queries = session.simulation, session.simulation.nodes[GUEST], []
    simulation.frame_listeners.append(lambda source, _, data: source == GUEST and queries.append(data))
    acknowledgements = withdraw_input(session)
    simulation.run_for(5)
    assert not acknowledgements
    (query,) = {item for item in queries if isinstance(frames.decode_frame(item), frames.HeadQuery)}
    silent_holders = [item for item in get_holders(ROSTER, guest_id) if item not in NEIGHBORS][
        : FAULT_BOUND + 1
    ]
    for member in range(MEMBER_COUNT):
        nonce = b"of an earlier process" if member in silent_holders else frames.decode_frame(query).nonce
        node.engine.receive_frames(member, [frames.encode(frames.HeadAnswer(nonce, 0, ()))])
    simulation.run_for(2)
    simulation.heal()
    simulation.wait_until_final(session.id, [GUEST])
    simulation.run_for(2)
    assert not acknowledgements
    with pytest.raises(ConflictError, match="is closed"):
        withdraw_input(session)


@pytest.mark.parametrize("skips_slot", [False, True])
def test_guest_with_an_empty_disk_is_not_counted_twice_in_a_period(skips_slot):
    session, second_id, _ = lose_guest_dealing(is_disk_empty=True)
    simulation = session.simulation
    request = frames.encode(frames.OutcomeRequest(bytes.fromhex(session.id)))
    stop_dropping = simulation.drop_frames(lambda source, destination, data: data == request)
    simulation.run_until(lambda: simulation.nodes[GUEST].engine.owner.is_ready)
    if skips_slot:
        later_session = FreightSession(simulation, number=1, submitters=[])
        simulation.nodes[0].engine.owner.cancel_session(later_session.id)
        simulation.wait_until_final(later_session.id, [0])
        simulation.run_for(5)
        for link in simulation._blocked_links:
            simulation.reset_link(*link)
    simulation.heal()
    simulation.run_until(lambda: simulation.nodes[GUEST].engine.chain.head.number)
    owner, submission = simulation.nodes[GUEST].engine.owner, session.market.get_submission(GUEST)
    if skips_slot:
        with pytest.raises(UnavailableError, match=f"yet to learn whether session {session.id}"):
            owner.submit_input(second_id, submission, allow_repeat=False)
        stop_dropping()
        simulation.wait_until_final(session.id, [GUEST])
    with pytest.raises(ConflictError, match=f"already have a submission in session {session.id}"):
        simulation.submit(GUEST, second_id, submission)


def test_fork_with_a_consumed_sequence_number_does_not_lock_its_period():
    simulation = Simulation(12, seed=1)
    first, second = (FreightSession(simulation, number, dense=True) for number in range(2))
    fork = sign_announcement(simulation.roster, simulation.identities[0], 0, encode_spec(second.spec))
    for node in simulation.nodes[1:]:
        node.engine.receive_frames(0, [frames.encode(frames.AnnouncementReply((frames.encode(fork),)))])
    for session in (first, second):
        session.close()
        assert len(session.wait_for_result(range(12)).counted) == 12


@pytest.mark.parametrize("absent_count", [FAULT_BOUND, FAULT_BOUND + 1])
def test_absent_holders_delay_acknowledgements_only_until_the_member_is_counted_again(absent_count):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    sessions = [FreightSession(simulation, number, dense=True) for number in range(3)]
    for member in sorted(set(ROSTER.neighbors[NEIGHBORS[0]]) - {0, GUEST, *NEIGHBORS})[:absent_count]:
        simulation.crash(member)
    simulation.restart(GUEST)
    acknowledgements = withdraw_input(sessions.pop())
    simulation.run_for(3)
    assert bool(acknowledgements) == (absent_count == FAULT_BOUND)
    while sessions and not acknowledgements:
        sessions[-1].close()
        sessions.pop().wait_for_result([GUEST])
    simulation.run_until(acknowledgements.copy, timeout_seconds=1)


@pytest.mark.parametrize(("slot_number", "has_session"), [(0, False), (0, True), (1, False)])
def test_holder_that_may_have_a_dealing_for_the_session_confirms_nothing(slot_number, has_session):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True)
    holders = sorted(set(ROSTER.neighbors[NEIGHBORS[0]]) - {0, GUEST, *NEIGHBORS})[: FAULT_BOUND + 1]
    simulation.partition([GUEST], holders)
    simulation.restart(GUEST)
    acknowledgements, engine = withdraw_input(session), simulation.nodes[GUEST].engine
    session_ids = (bytes.fromhex(session.id) if has_session else bytes(32),)
    answer = frames.HeadAnswer(engine.lifecycle.guest_check._query.nonce, slot_number, session_ids)
    engine.receive_frames(holders[0], [frames.encode(answer)])
    simulation.run_for(3)
    assert bool(acknowledgements) == (slot_number == 0 and not has_session)


def test_unconfirmed_withdrawal_keeps_the_period_locked():
    session, second_id, _ = lose_guest_dealing(is_disk_empty=False)
    simulation, submission = session.simulation, session.market.get_submission(GUEST)
    withdraw_input(session)
    for change_state in (lambda: None, lambda: simulation.restart(GUEST), simulation.heal):
        change_state()
        simulation.run_for(10)
        with pytest.raises(ConflictError, match=f"already have a submission in session {session.id}"):
            simulation.submit(GUEST, second_id, submission)


def test_withdrawal_frees_the_period_once_it_is_confirmed_after_a_restart():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True)
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(1)
    stop_dropping = simulation.drop_frames(
        lambda _, __, data: isinstance(frames.decode_frame(data), frames.HeadAnswer)
    )
    simulation.restart(GUEST)
    acknowledgements = withdraw_input(session)
    simulation.run_for(2)
    assert not acknowledgements
    simulation.restart(GUEST)
    stop_dropping()
    simulation.run_for(10)
    simulation.submit(GUEST, second_id, session.market.get_submission(GUEST))
    assert simulation.nodes[GUEST].engine.owner.get_status(second_id).has_input


def test_withdrawal_frees_the_period_only_once_it_is_witnessed():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True)
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(10)
    simulation.partition([GUEST], NEIGHBORS)
    acknowledgements = withdraw_input(session)
    simulation.run_for(5)
    with pytest.raises(ConflictError, match="already have a submission"):
        simulation.submit(GUEST, second_id, session.market.get_submission(GUEST))
    simulation.heal()
    simulation.run_until(lambda: acknowledgements, step_seconds=0.001)
    simulation.submit(GUEST, second_id, session.market.get_submission(GUEST))
    assert simulation.nodes[GUEST].engine.owner.get_status(second_id).has_input


def test_other_roster_versions_await_the_guest_check_after_a_lost_disk():
    session, _, _ = lose_guest_dealing(is_disk_empty=True)
    engine = session.simulation.nodes[GUEST].engine
    session.simulation.run_until(lambda: engine.owner.accepts_submissions)
    record = engine.lifecycle.registry.unfinished[bytes.fromhex(session.id)]
    with pytest.raises(UnavailableError, match="has yet to learn"):
        engine.owner.check_lost_guest_entries(record.compute_period_digest())
    engine.owner.check_lost_guest_entries(replace(record, period="other").compute_period_digest())


def test_check_for_another_version_queries_the_holders_that_have_returned():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(5)
    is_dropping = [True]
    simulation.drop_frames(
        lambda _, __, data: bool(is_dropping) and isinstance(frames.decode_frame(data), frames.HeadAnswer)
    )
    replace_disk(simulation, GUEST, {})
    simulation.run_for(40)
    is_dropping.clear()
    node = simulation.nodes[GUEST]
    digest = node.engine.lifecycle.registry.unfinished[bytes.fromhex(session.id)].compute_period_digest()
    with pytest.raises(UnavailableError):
        node.execute(node.host, lambda: node.engine.owner.check_lost_guest_entries(digest))
    simulation.run_for(0.5)
    node.engine.owner.check_lost_guest_entries(digest)


def test_first_of_two_overlapping_withdrawals_is_acknowledged_with_a_free_period():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True)
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(10)
    for member in NEIGHBORS:
        set_commit_latency(simulation, member, 0.1)
    acknowledgements = withdraw_input(session)
    simulation.run_for(0.05)
    assert not acknowledgements
    withdraw_input(session)
    simulation.run_until(lambda: acknowledgements, step_seconds=0.001)
    simulation.submit(GUEST, second_id, session.market.get_submission(GUEST))
    simulation.run_for(2)
    with pytest.raises(ConflictError, match=f"already have a submission in session {second_id}"):
        simulation.submit(GUEST, session.id, session.market.get_submission(GUEST))
