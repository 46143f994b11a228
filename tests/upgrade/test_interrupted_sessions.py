"""Sessions that an earlier release had closed but not finished when the members upgraded."""

import contextlib

import msgspec
import pytest
from msgspec.structs import replace

from peermean.crypto.multisignatures import aggregate_signatures
from peermean.errors import ConflictError
from peermean.frozen.structures import Version2Outcome, Version2Progress
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain import migration_barrier
from peermean.protocol.chain.refusals import HALF_OPENED_REASON
from peermean.protocol.core.frames import Close, Finished, MissingOutcome, OutcomeQuery, OutcomeReply, encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.certificate import ResultCertificate, compute_result_statement
from peermean.protocol.instance.context import get_scratch_prefix
from peermean.protocol.sessions.announcement import compute_denial_statement, sign_announcement, sign_close
from peermean.statistics.spec import encode_spec
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.upgrade.support import create_stored_session, replace_disk, sign_quorum, stop_for_upgrade

MEMBERS = range(12)
HOLDER = 3
OTHERS = [member for member in MEMBERS if member != HOLDER]
VERSION2_REASON = "refused by release 0.2.0"


def store_released_close(session, version, locked_members=(), lock_value=(0, None)):
    """Stop the members, and write to their disks what that protocol version stored for a closed session."""
    simulation, session_id = session.simulation, bytes.fromhex(session.id)
    consensus_id = session_id if version == 1 else simulation.roster.roster_id[:16] + bytes(7) + b"\1"
    close = (
        {"close_signature": bytes(64)}
        if version == 1
        else {"close": (9, session_id, 0, b"", False, bytes(64), False)}
    )
    stop_for_upgrade(simulation)
    for node in simulation.nodes:
        key = f"unfinished/{session.id}"
        node.disk[key] = encode(msgspec.msgpack.decode(node.disk[key]) | close)
        if version == 2:
            batch = {"number": 0, "instance_index": 1, "participants": [(session_id, b"", False)]}
            node.disk["batch/0"] = encode(batch)
        if node.index in locked_members:
            node.disk[f"{get_scratch_prefix(consensus_id)}manifest/certificate"] = b"certificate"
            node.disk[f"{get_scratch_prefix(consensus_id)}manifest/value"] = encode(lock_value)


@pytest.mark.parametrize(("version", "locked_members"), [(1, ()), (2, ()), (2, MEMBERS)])
def test_session_without_a_manifest_finishes_even_without_its_organizer(version, locked_members, monkeypatch):
    monkeypatch.setattr(migration_barrier, "MAX_MIGRATION_SECONDS", migration_barrier.MIN_ABSENCE_SECONDS)
    simulation = Simulation(len(MEMBERS), seed=1, protocol_version=6)
    session = create_stored_session(simulation)
    store_released_close(session, version, locked_members, lock_value=(0, (3, ())))
    for member in MEMBERS[1:]:
        simulation.restart(member)
    assert session.list_counted(session.wait_for_result(MEMBERS[1:])) == list(MEMBERS[1:])


def restart_with_half_opened_session(version=2, absent_members=()):
    simulation = Simulation(len(MEMBERS), seed=1, protocol_version=6)
    session = create_stored_session(simulation, dense=True)
    store_released_close(session, version, MEMBERS[simulation.roster.quorum - 1 :])
    simulation.nodes[1].disk = {}
    for member in sorted(set(MEMBERS) - set(absent_members)):
        simulation.restart(member)
    return session


def create_version2_refusal(session):
    simulation, session_id = session.simulation, bytes.fromhex(session.id)
    progress = Version2Progress(session_id, b"", b"", 0, False, (), VERSION2_REASON, True)
    digests, roster = (progress.compute_digest(),), simulation.roster
    statement = compute_result_statement(roster, b"", digests)
    certificate = ResultCertificate(b"", digests, sign_quorum(statement))
    announcement = sign_announcement(roster, simulation.identities[0], 0, encode_spec(session.spec))
    return encode(Version2Outcome(roster.roster_id, announcement, progress, certificate))


def store_version2_outcome(session):
    disk = session.simulation.nodes[HOLDER].disk
    record = msgspec.msgpack.decode(disk.pop(f"unfinished/{session.id}"))
    disk[f"finished/{session.id}"] = encode(record | {"finished_at": 1.0, "refusal": VERSION2_REASON})
    disk[f"outcome/{session.id}"] = create_version2_refusal(session)


def wait_for_reasons(session, members):
    session.simulation.wait_until_final(session.id, members)
    return {session.simulation.nodes[member].engine.owner.get_status(session.id).reason for member in members}


@pytest.mark.parametrize("version", [1, 2])
def test_half_opened_session_without_an_outcome_is_refused_and_its_data_stays_locked(version):
    session = restart_with_half_opened_session(version)
    simulation, slots = session.simulation, set()
    simulation.engine_listeners.append(lambda engine: slots.update(engine.chain.slots.values()))
    assert wait_for_reasons(session, MEMBERS) == {HALF_OPENED_REASON}
    assert {key for slot in slots if slot.decided for key in slot.decided.opened_ids} == set()
    same_period_id, later_id = (simulation.announce(replace(session.spec, period=item)) for item in "01")
    for member in MEMBERS:
        with pytest.raises(ConflictError, match=f"already have a submission in session {session.id}"):
            simulation.submit(member, same_period_id, session.market.get_submission(member))
    with pytest.raises(ConflictError, match="mostly repeats"):
        simulation.submit(2, later_id, session.market.get_submission(2))


@pytest.mark.parametrize("has_outcome", [False, True])
def test_half_opened_session_waits_for_every_member_and_blocks_no_later_period(has_outcome):
    session = restart_with_half_opened_session(absent_members=[HOLDER])
    simulation = session.simulation
    later_session = FreightSession(simulation, number=1)
    later_session.close()
    later_session.wait_for_result(OTHERS)
    simulation.run_for(60.0)
    assert {simulation.get_status(member, session.id) for member in OTHERS} == {"delayed"}
    status = simulation.nodes[session.organizer].engine.owner.get_status(session.id)
    assert status.awaited_members == [simulation.roster.members[HOLDER].name]
    if has_outcome:
        for member in OTHERS:  # Only the organizer may ask for a denial, which would stop the outcome.
            query = OutcomeQuery(bytes.fromhex(session.id), needs_denial=True, member=member)
            simulation.nodes[member].engine.receive_frames(HOLDER, [encode(query)])
        store_version2_outcome(session)
    simulation.restart(HOLDER)
    assert wait_for_reasons(session, MEMBERS) == {VERSION2_REASON if has_outcome else HALF_OPENED_REASON}


def sign_cancellation(session, denying_members):
    identities, session_id = session.simulation.identities, bytes.fromhex(session.id)
    denials = [
        identities[member].sign_vote(compute_denial_statement(session_id)) for member in denying_members
    ]
    unsigned = Close(
        session_id, is_cancellation=True, denial=aggregate_signatures(denials) if denials else b""
    )
    return sign_close(identities[session.organizer], unsigned)


@pytest.mark.parametrize("denying_members", [(), OTHERS, MEMBERS])
def test_organizer_cannot_cancel_a_half_opened_session_without_every_denial(denying_members):
    session = restart_with_half_opened_session(absent_members=[HOLDER])
    simulation, cancellation = session.simulation, sign_cancellation(session, denying_members)
    simulation.run_for(20.0)
    with pytest.raises(ConflictError, match="cannot be cancelled"):
        simulation.nodes[session.organizer].engine.owner.cancel_session(session.id)
    for member in OTHERS[1:]:
        engine = simulation.nodes[member].engine
        engine.receive_frames(session.organizer, [encode(cancellation)])
        with contextlib.suppress(ProtocolViolationError):
            assert engine.chain.eligibility.are_cancellations_allowed(simulation.roster, [cancellation]) == (
                denying_members == MEMBERS
            )
    simulation.run_for(20.0)
    expected_status = "refused" if denying_members == MEMBERS else "delayed"
    assert {simulation.get_status(member, session.id) for member in OTHERS} == {expected_status}


def test_forged_denial_does_not_replace_that_of_a_member():
    session = restart_with_half_opened_session(absent_members=[HOLDER])
    simulation, denial = session.simulation, sign_cancellation(session, [2]).denial
    simulation.run_for(20.0)
    simulation.nodes[0].engine.receive_frames(
        HOLDER, [encode(MissingOutcome(bytes.fromhex(session.id), denial, HOLDER))]
    )
    simulation.restart(HOLDER)
    assert wait_for_reasons(session, MEMBERS) == {HALF_OPENED_REASON}


def test_cheaters_cannot_split_the_members_with_an_outcome_that_they_have_denied():
    session = restart_with_half_opened_session(absent_members=[HOLDER])
    simulation, session_id = session.simulation, bytes.fromhex(session.id)
    simulation.run_for(20.0)
    simulation.nodes[2].engine.receive_frames(
        0, [encode(OutcomeQuery(session_id, needs_denial=True, member=2))]
    )
    simulation.run_for(1.0)
    simulation.restart(2)
    frames = [
        encode(Finished(session_id)),
        encode(OutcomeReply(session_id, create_version2_refusal(session))),
    ]
    for cheater in [0, *simulation.roster.neighbors[2][:FAULT_BOUND]]:
        simulation.nodes[2].engine.receive_frames(cheater, frames)
    simulation.restart(HOLDER)
    assert wait_for_reasons(session, MEMBERS) == {HALF_OPENED_REASON}


@pytest.mark.parametrize("has_backup", [False, True])
def test_member_that_lost_its_denial_takes_no_outcome_from_a_cheating_organizer(has_backup):
    session, withheld_denials = restart_with_half_opened_session(absent_members=[HOLDER]), []
    simulation, session_id = session.simulation, bytes.fromhex(session.id)
    lifecycle = simulation.nodes[0].engine.lifecycle
    lifecycle.outcome_poll._cancel_session = lambda record, denial: withheld_denials.append(denial)
    simulation.run_for(10.0)
    backup = dict(simulation.nodes[2].disk) if has_backup else {}
    simulation.restart(HOLDER)
    simulation.run_until(withheld_denials.copy)
    frames = [
        encode(Finished(session_id)),
        encode(OutcomeReply(session_id, create_version2_refusal(session))),
    ]
    replace_disk(simulation, 2, backup)
    simulation.nodes[2].engine.receive_frames(0, frames)
    simulation.run_for(10.0)
    simulation.restart(2)
    simulation.run_for(10.0)
    simulation.nodes[2].engine.receive_frames(0, frames)
    lifecycle.outcome_poll._cancel_session = lifecycle._cancel_half_opened_session
    assert wait_for_reasons(session, MEMBERS) == {HALF_OPENED_REASON}


def test_organizer_cannot_lock_a_period_by_cancelling_an_ordinary_session_as_half_opened():
    simulation = Simulation(len(MEMBERS), seed=1, protocol_version=6)
    session = FreightSession(simulation)
    cancellation = sign_cancellation(session, MEMBERS)
    for node in simulation.nodes[1:]:
        node.engine.receive_frames(0, [encode(cancellation)])
        assert not node.engine.chain.eligibility.are_cancellations_allowed(simulation.roster, [cancellation])
        assert node.engine.owner.is_session_open(session.id)  # A status shows only a durable close.
        status = node.engine.owner.get_status(session.id)
        assert (status.status, status.is_cancellation_pending) == ("open", False)


def test_session_with_a_decided_cancellation_gets_no_result_while_its_organizer_is_away():
    simulation = Simulation(len(MEMBERS), seed=1, protocol_version=6)
    session = create_stored_session(simulation)
    cancellation = (9, bytes.fromhex(session.id), 0, b"", False, bytes(64), True)
    store_released_close(session, 2, MEMBERS, lock_value=(0, (len(MEMBERS), [cancellation]), b""))
    for member in MEMBERS[1:]:
        simulation.restart(member)
    simulation.run_for(25.0)
    assert {simulation.get_status(member, session.id) for member in MEMBERS[1:]} == {"delayed"}
