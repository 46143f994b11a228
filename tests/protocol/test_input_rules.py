"""Which inputs a manifest must count before a protected session opens its counts."""

import pytest

from peermean.protocol.sessions.outcome import verify_outcome
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

VICTIM = 7


@pytest.mark.parametrize("session_count", [1, 2])
def test_first_session_gets_noise_if_a_member_is_in_only_one_pass(session_count):
    """With exact counts in both passes, their difference would be the lanes of that member."""
    simulation = Simulation(12, seed=1)
    sessions = [FreightSession(simulation, number, 40, mode="protected") for number in range(session_count)]
    for session in sessions:
        session.close()
    session_id, registry = sessions[0].id, simulation.nodes[VICTIM].engine.lifecycle.registry
    simulation.run_until(lambda: registry.read_progress(bytes.fromhex(session_id)) is not None)
    simulation.crash(VICTIM)
    simulation.wait_until_final(session_id, simulation.list_live_members())
    data = simulation.nodes[0].engine.owner.get_outcome(session_id)
    part = verify_outcome(simulation.roster, data).outcome.create_part(simulation.roster)
    result = simulation.get_result(0, session_id)
    assert (len(result.counted_in_earlier_passes[0]), len(result.counted)) == (12, 11)
    assert part.layouts[0].omission_rate == 0
    assert part.layouts[1].encoding.is_noisy
    assert result.protections.has_random_weights
    assert any(lane.mean for lane in result.lanes)


def test_early_close_of_a_topic_with_history_is_refused():
    """Five inputs, three of them an organizer's and its colluders', would show two members' lanes."""
    simulation, members = Simulation(48, seed=1), range(48)
    statuses = []
    for number, input_count in enumerate((48, 5, 6)):
        session = FreightSession(simulation, number, submitters=range(input_count), mode="protected")
        session.close()
        simulation.wait_until_final(session.id, members)
        statuses.append(simulation.nodes[0].engine.owner.get_status(session.id))
    assert [status.status for status in statuses] == ["done", "refused", "done"]
    assert "too few inputs: 5 of the required 6" in statuses[1].reason
