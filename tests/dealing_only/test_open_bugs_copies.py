"""Open bugs that need two processes of one member, or a backup that no witness can confirm."""

import pytest

from peermean.protocol.core.frames import WitnessConflict, decode_frame
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_guest_inputs import GUEST, NEIGHBORS
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.absence_support import MEMBER_COUNT, create_retry_engine
from tests.protocol.test_concurrent_copies import create_copy

pytestmark = pytest.mark.dealing_only


@parametrize_trigger("is_conflict_lost", False, True, "an isolated guest in a retry needs no witnesses")
def test_input_that_a_running_copy_has_withdrawn_is_not_counted(is_conflict_lost):
    simulation = Simulation(
        MEMBER_COUNT, seed=1, cheaters=dict.fromkeys(range(MEMBER_COUNT), create_retry_engine())
    )
    session, acknowledgements = FreightSession(simulation, dense=True), []
    simulation.run_for(3)
    simulation.drop_frames(
        lambda _, destination, data: (
            is_conflict_lost and destination == GUEST and isinstance(decode_frame(data), WitnessConflict)
        )
    )
    simulation.pause(GUEST)
    (copy := create_copy(simulation, GUEST)).start()
    simulation.run_until(lambda: copy.engine.owner.is_ready)

    def withdraw_input():
        copy.engine.owner.withdraw_input(session.id)
        copy.engine.owner.call_when_input_witnessed(session.id, lambda: acknowledgements.append(True))

    copy.execute(copy.host, withdraw_input)
    simulation.run_for(5)
    require_condition(acknowledgements, "the withdrawal was not acknowledged")
    copy.host = None
    simulation.partition([GUEST], NEIGHBORS[:6])
    simulation.resume(GUEST)
    simulation.run_for(10)
    session.close()
    assert GUEST not in session.list_counted(session.wait_for_result([0]))
