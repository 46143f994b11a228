"""A member that has skipped a slot learns whether it was counted there, before it withholds an input."""

from functools import partial

from msgspec.structs import replace

from peermean.protocol.core import frames
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import wait_for_manifest

MEMBER_COUNT = 12
MEMBER = 5
OTHERS = [member for member in range(MEMBER_COUNT) if member != MEMBER]


def test_input_counts_although_a_skipped_slot_has_refused_a_session_of_its_period():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True)
    duplicate_id = simulation.announce(replace(session.spec, grace_seconds=1))
    later_id = FreightSession(simulation, number=1, submitters=[]).id
    simulation.run_for(2)
    simulation.crash(MEMBER)
    organizer = simulation.nodes[0]
    for session_id in (duplicate_id, later_id):
        organizer.execute(organizer.host, partial(organizer.engine.owner.cancel_session, session_id))
        simulation.wait_until_final(session_id, OTHERS)
        simulation.run_for(5)
    request = frames.encode(frames.OutcomeRequest(bytes.fromhex(duplicate_id)))
    stop_dropping = simulation.drop_frames(lambda source, destination, data: data == request)
    simulation.restart(MEMBER)
    engine, head_number = simulation.nodes[MEMBER].engine, organizer.engine.chain.head.number
    simulation.run_until(lambda: engine.owner.is_ready and engine.chain.head.number == head_number)

    session.close()
    wait_for_manifest(session)
    assert simulation.get_status(MEMBER, duplicate_id) != "refused"
    stop_dropping()

    assert session.list_counted(session.wait_for_result(range(MEMBER_COUNT))) == list(range(MEMBER_COUNT))
    assert engine.owner.get_status(session.id).observations == []


def test_restored_lock_does_not_conflict_with_its_own_session():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = FreightSession(simulation, dense=True, submitters=OTHERS)
    lifecycle = simulation.nodes[MEMBER].engine.lifecycle
    lifecycle.submissions.locks.restore_lock(lifecycle.registry.unfinished[bytes.fromhex(session.id)])
    session.close()
    session.wait_for_result(range(MEMBER_COUNT))
    assert simulation.nodes[MEMBER].engine.owner.get_status(session.id).observations == []
