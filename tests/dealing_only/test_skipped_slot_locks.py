"""A member that has skipped a slot learns whether it was counted there, before it withholds an input."""

from functools import partial

import pytest
from msgspec.structs import replace

from peermean.protocol.core import frames
from peermean.testing.dealing_fault_run import DealingFaultRun as FaultRun
from peermean.testing.fault_run import RunOptions
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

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
    engine = simulation.nodes[MEMBER].engine
    simulation.run_until(lambda: engine.owner.is_ready and engine.chain.head.number == 2)

    session.close()
    simulation.run_until(engine.chain.list_instances, step_seconds=0.001)
    assert simulation.get_status(MEMBER, duplicate_id) != "refused"
    stop_dropping()

    assert session.list_counted(session.wait_for_result(range(MEMBER_COUNT))) == list(range(MEMBER_COUNT))
    assert engine.owner.get_status(session.id).observations == []


@pytest.mark.parametrize(
    ("seed", "options"),
    [(42084, RunOptions()), (911551, RunOptions()), (920398, RunOptions(40, absent_share=0.25))],
)
def test_promises_hold_with_two_sessions_of_one_period(seed, options):
    assert FaultRun(seed, options).run().violations == []
