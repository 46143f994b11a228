"""Right after a lost disk, only a session that counts the member causes a final conflict for its period."""

from contextlib import nullcontext, suppress

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError, NotFoundError, UnavailableError
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk

MEMBER = 5


@pytest.mark.parametrize("is_counted", [False, True])
@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_only_a_session_that_counted_the_member_causes_a_conflict(is_disk_lost, is_counted):
    simulation = Simulation(12, seed=1)
    session = FreightSession(simulation, submitters=range(MEMBER if is_counted else MEMBER + 1, MEMBER + 7))
    session.close()
    session.wait_for_result([0, MEMBER])
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(2)
    if is_disk_lost:
        replace_disk(simulation, MEMBER, {})
    owner, submission = simulation.nodes[MEMBER].engine.owner, session.market.get_submission(MEMBER)

    def submit_input():
        with suppress(UnavailableError, NotFoundError):
            owner.submit_input(second_id, submission, allow_repeat=False)
            return True
        return False

    with pytest.raises(ConflictError, match=session.id) if is_counted else nullcontext():
        simulation.run_until(submit_input, step_seconds=0.001)
    assert owner.get_status(second_id).has_input != is_counted
