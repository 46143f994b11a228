"""A witness that returns late costs only time, and one that has recovered from a lost disk counts again."""

import pytest
from msgspec.structs import replace

from peermean.errors import UnavailableError
from peermean.protocol.core.frames import (
    RecordQuery,
    RecordReply,
    WitnessAnswer,
    WitnessStore,
    encode,
)
from peermean.protocol.core.timeouts import OUTAGE_SECONDS
from peermean.protocol.liveness.witness import list_witness_groups
from peermean.protocol.register.session_registers import TableState
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import (
    MEMBER,
    MEMBERS,
    change_input,
    close_and_check_counted,
    get_owner,
    restart_with_disk,
)
from tests.protocol.frame_support import decode_frame

LATE_SECONDS = OUTAGE_SECONDS + 15


@pytest.fixture
def simulation():
    simulation = Simulation(len(MEMBERS), seed=1)
    simulation.run_for(3)
    return simulation


def restart_with_late_witnesses(simulation, disk):
    """One neighbor loses its disk, and two stop. Return those two, and the list of reported losses."""
    wiped, *late_members = simulation.roster.neighbors[MEMBER][-3:]
    for member in (MEMBER, *late_members):
        simulation.crash(member)
    replace_disk(simulation, wiped, {})
    return late_members, restart_with_disk(simulation, disk)


def start_members(simulation, members):
    for member in members:
        simulation.restart(member)
    simulation.run_for(10)


def hide_records(simulation, cheaters):
    """Make `cheaters` claim that `MEMBER` never had a record."""
    transmit = simulation.transmit

    def transmit_lie(source, destination, data):
        frame = decode_frame(data) if source in cheaters else None
        if isinstance(frame, WitnessAnswer) and destination == MEMBER:
            data = encode(WitnessAnswer(frame.epoch, b""))
        elif isinstance(frame, RecordReply) and frame.member == MEMBER:
            data = encode(RecordReply(frame.nonce, MEMBER, b"", is_copy=False))
        transmit(source, destination, data)

    simulation.transmit = transmit_lie


def withdraw_with_five_witnesses(session, witnesses):
    """Stop `MEMBER` after a withdrawal that only `witnesses` hold. Return its disk from before that."""
    simulation = session.simulation
    simulation.run_for(3)
    backup = dict(simulation.nodes[MEMBER].disk)
    stop_dropping = simulation.drop_frames(
        lambda source, destination, data: (
            source == MEMBER and destination not in witnesses and isinstance(decode_frame(data), WitnessStore)
        )
    )
    simulation.run_until(change_input(session, None).copy)
    simulation.crash(MEMBER)
    stop_dropping()
    return backup


@pytest.mark.parametrize("close_seconds", [10, LATE_SECONDS])
def test_one_lost_disk_and_two_late_starts_cost_no_vote_and_no_input(close_seconds):
    simulation = Simulation(9, seed=1)
    session = FreightSession(simulation, dense=True)
    for member in range(9):
        simulation.crash(member)
    simulation.nodes[6].disk = {}
    start_members(simulation, range(7))
    simulation.run_for(close_seconds)
    session.close()
    simulation.run_for(LATE_SECONDS)
    start_members(simulation, [7, 8])
    assert set(session.list_counted(session.wait_for_result(range(9)))) >= set(range(6))


def test_input_is_kept_while_a_late_witness_has_yet_to_confirm_the_disk(simulation):
    session = FreightSession(simulation, dense=True)
    late_members, causes = restart_with_late_witnesses(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(LATE_SECONDS)
    status = get_owner(simulation).get_status(session.id)
    assert status.has_input
    start_members(simulation, late_members)
    assert get_owner(simulation).get_status(session.id).reason is None
    assert close_and_check_counted(session)
    assert causes == []


@pytest.mark.parametrize("is_restarted", [False, True])
def test_late_witness_confirms_a_disk_that_has_been_in_use_since_the_timeout(simulation, is_restarted):
    late_members, causes = restart_with_late_witnesses(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(LATE_SECONDS)
    session = FreightSession(simulation, dense=True)
    session.close()
    assert MEMBER in session.list_counted(session.wait_for_result(simulation.list_live_members()))
    assert causes == []
    if is_restarted:
        causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
        simulation.run_for(10)
    assert get_owner(simulation).is_ready
    assert not get_owner(simulation).accepts_standing_submissions
    start_members(simulation, late_members[:1])
    assert get_owner(simulation).accepts_standing_submissions
    assert causes == []


@pytest.mark.parametrize("has_old_input", [False, True])
def test_late_witness_exposes_an_old_disk_that_two_cheaters_have_hidden(simulation, has_old_input):
    session = FreightSession(simulation, dense=True, submitters=set(MEMBERS) - {MEMBER})
    if has_old_input:
        simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER))
    witnesses = simulation.roster.neighbors[MEMBER][-5:]
    backup = withdraw_with_five_witnesses(session, witnesses)
    hide_records(simulation, witnesses[:2])
    late_members, causes = restart_with_late_witnesses(simulation, backup)
    simulation.run_for(LATE_SECONDS)
    assert not get_owner(simulation).accepts_standing_submissions
    assert causes == []
    start_members(simulation, late_members)
    assert causes == ["old-disk"]
    assert not close_and_check_counted(session)


def test_unchecked_withdrawal_is_not_acknowledged_after_the_close(simulation):
    session = FreightSession(simulation, dense=True)
    simulation.run_until(change_input(session, None).copy)
    late_members, _ = restart_with_late_witnesses(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(LATE_SECONDS)
    session.close()
    session.wait_for_result(simulation.list_live_members())
    with pytest.raises(UnavailableError):
        change_input(session, None)
    start_members(simulation, late_members)
    simulation.run_until(change_input(session, None).copy)


@pytest.mark.parametrize("lost_count", [3, 8])
def test_stopped_member_keeps_its_input_if_its_neighbors_lose_their_disks_in_turn(simulation, lost_count):
    session = FreightSession(simulation, dense=True)
    simulation.crash(MEMBER)
    for neighbor in simulation.roster.neighbors[MEMBER][-lost_count:]:
        replace_disk(simulation, neighbor, {})
        simulation.run_for(5)
    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(10)
    assert causes == []
    assert get_owner(simulation).get_status(session.id).has_input
    assert get_owner(simulation).is_ready


def test_copied_records_expose_an_old_disk_after_every_honest_witness_has_lost_its_own(simulation):
    session = FreightSession(simulation, dense=True)
    witnesses = simulation.roster.neighbors[MEMBER][-5:]
    backup = withdraw_with_five_witnesses(session, witnesses)
    hide_records(simulation, witnesses[:2])
    for neighbor in witnesses[2:]:
        replace_disk(simulation, neighbor, {})
        simulation.run_for(5)
    causes = restart_with_disk(simulation, backup)
    simulation.run_until(lambda: get_owner(simulation).is_ready)
    assert not close_and_check_counted(session)
    assert causes == ["old-disk"]


def test_restored_witnesses_keep_the_records_that_they_receive_during_their_own_check(simulation):
    neighbors = simulation.roster.neighbors[MEMBER][-3:]
    backups = {neighbor: dict(simulation.nodes[neighbor].disk) for neighbor in neighbors}
    session = FreightSession(simulation, dense=True)
    simulation.run_for(1)
    for neighbor in neighbors:
        simulation.delay_frames(
            lambda source, _, data: source != MEMBER and isinstance(decode_frame(data), WitnessAnswer), 5
        )
        replace_disk(simulation, neighbor, backups[neighbor])
        simulation.run_for(10)
    simulation.crash(simulation.roster.neighbors[MEMBER][1])
    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(10)
    assert causes == []
    assert get_owner(simulation).is_ready
    assert get_owner(simulation).get_status(session.id).has_input


@pytest.mark.parametrize("member", [-1, MEMBER, len(MEMBERS)])
def test_record_of_a_member_that_is_no_common_neighbor_is_neither_served_nor_taken(simulation, member):
    engine = simulation.nodes[MEMBER].engine
    frames = [RecordQuery(b"", member), RecordReply(b"", member, b"", is_copy=False)]
    engine.receive_frames(simulation.roster.neighbors[MEMBER][0], map(encode, frames))
    assert engine.counters["protocol_violations"] == len(frames)


@pytest.mark.parametrize("defect", [None, "nonce", "signature", "too few"])
def test_witness_copies_a_record_only_from_enough_valid_replies_to_its_own_query(simulation, defect):
    witness, *others = simulation.roster.neighbors[MEMBER]
    replies = {}

    def intercept_reply(source, _, data):
        if is_reply := isinstance(frame := decode_frame(data), RecordReply):
            replies[source, frame.member] = frame
        return is_reply

    simulation.drop_frames(intercept_reply)
    simulation.crash(MEMBER)
    replace_disk(simulation, witness, {})
    simulation.run_for(5)
    node, frames = simulation.nodes[witness], [replies[peer, MEMBER] for peer in others[:6]]
    if defect == "nonce":
        frames[0] = replace(frames[0], nonce=b"of an earlier process")
    elif defect == "signature":
        frames[0] = replace(frames[0], record=frames[0].record[:-1] + bytes([frames[0].record[-1] ^ 1]))
    for peer, frame in zip(others, frames[: 5 if defect == "too few" else 6], strict=False):
        node.engine.receive_frames(peer, [encode(frame)])
    assert (node.host.read(f"witness/peers/copy/{MEMBER}") is None) == (defect is not None)


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_loss_is_reported_once_although_three_witnesses_never_return(simulation, is_disk_empty):
    session, neighbors = FreightSession(simulation, dense=True), simulation.roster.neighbors[MEMBER]
    backup = withdraw_with_five_witnesses(session, neighbors[-5:])
    for neighbor in neighbors[-3:]:
        simulation.crash(neighbor)
    causes = restart_with_disk(simulation, {} if is_disk_empty else backup)
    simulation.run_for(LATE_SECONDS)
    assert causes == ["empty-disk" if is_disk_empty else "old-disk"]
    causes = restart_with_disk(simulation, simulation.nodes[MEMBER].disk)
    simulation.run_for(10)
    assert causes == []
    assert not get_owner(simulation).get_status(session.id).has_input
    assert not get_owner(simulation).is_ready
    start_members(simulation, neighbors[-3:])
    assert not close_and_check_counted(session)


def lose_disks_with_two_neighbors(simulation, disk):
    """Restart `MEMBER` on `disk` while two neighbors lose theirs and a third stops. Return the third."""
    *emptied_members, absent_member = simulation.roster.neighbors[MEMBER][-3:]
    for member in (MEMBER, absent_member, *emptied_members):
        simulation.crash(member)
    for member in emptied_members:
        replace_disk(simulation, member, {})
    replace_disk(simulation, MEMBER, disk)
    return absent_member


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_open_session_does_not_prolong_the_check_of_an_exposed_disk(simulation, is_disk_empty):
    backup = dict(simulation.nodes[MEMBER].disk)
    session = FreightSession(simulation, dense=True)
    simulation.run_for(3)
    lose_disks_with_two_neighbors(simulation, {} if is_disk_empty else backup)
    simulation.run_for(LATE_SECONDS)
    assert get_owner(simulation).is_ready
    engine = simulation.nodes[MEMBER].engine
    admission = engine.chain.sessions.states[bytes.fromhex(session.id)].admission
    assert engine.services.rollback_detector.is_state_lost(admission.slot_number)

    new_session = FreightSession(simulation, 1, dense=True)
    new_session.close()
    assert MEMBER in new_session.list_counted(new_session.wait_for_result(simulation.list_live_members()))
    simulation.start_withdrawal(MEMBER, session.id)  # It stays pending: only 8 of 12 holders can answer.
    simulation.run_for(30)
    session.close()
    assert MEMBER not in session.list_counted(session.wait_for_result(simulation.list_live_members()))


def test_open_disk_check_names_the_absent_neighbor(simulation):
    session = FreightSession(simulation, dense=True)
    absent_member = lose_disks_with_two_neighbors(simulation, {})
    simulation.run_for(10)
    with pytest.raises(
        UnavailableError, match=f"answer from {simulation.roster.members[absent_member].name};"
    ):
        get_owner(simulation).withdraw_input(session.id)
    start_members(simulation, [absent_member])
    assert get_owner(simulation).describe_open_disk_check() is None


@pytest.mark.parametrize("absent_count", [1, 2])
def test_timeout_of_a_substitute_group_keeps_the_registers_of_a_later_session(absent_count):
    """The file copy passes the reduced check. With 2 absent substitutes, their check is inconclusive."""
    simulation = Simulation(24, seed=1)
    roster = simulation.roster
    holder, (_, substitutes, _) = next(
        (member, groups)
        for member in range(1, roster.member_count)
        if len(groups := list_witness_groups(roster, member)) == 3
        and 0 not in groups[1]
        and roster.shard_assignment.list_held_shard_indexes(member)
    )
    simulation.run_for(3)
    file_copy = dict(simulation.nodes[holder].disk)
    replace_disk(simulation, holder, file_copy)
    simulation.run_for(5)
    for member in (holder, *substitutes[:absent_count]):
        simulation.crash(member)
    replace_disk(simulation, substitutes[-1], {})
    replace_disk(simulation, holder, file_copy)
    simulation.run_for(10)
    session_id = bytes.fromhex(FreightSession(simulation, dense=True).id)
    tables = simulation.nodes[holder].engine.chain.pipeline.entry.registers.holders.values()
    assert {table.get_registers(session_id).state for table in tables} == {TableState.OPEN}
    simulation.run_for(LATE_SECONDS)
    assert {table.get_registers(session_id).state for table in tables} == {TableState.OPEN}
