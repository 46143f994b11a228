"""Five of 100 members stop in one phase. The others finish without them, and they catch up later."""

import pytest

from peermean.testing.placement import place_cheaters
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 100
PHASES = ("agreement", "mixing", "certification")


@pytest.mark.parametrize("phase", PHASES)
def test_session_ends_exactly_without_paused_and_crashed_members(phase):
    simulation = Simulation(MEMBER_COUNT, seed=PHASES.index(phase))
    session = FreightSession(simulation)
    faulty = place_cheaters(simulation.roster.neighbors, 5, phase.encode())
    faults = dict(zip(faulty, [simulation.pause] * 3 + [simulation.crash] * 2, strict=True))

    def inject_due_faults():
        for member in list(faults):
            if (
                simulation.nodes[member].engine.owner.get_status(session.id).phase
                in PHASES[PHASES.index(phase) :]
            ):
                faults.pop(member)(member)
        return not faults

    session.close()
    simulation.run_until(inject_due_faults, timeout_seconds=10, step_seconds=0.0002)
    live_members = simulation.list_live_members()
    assert len(live_members) == MEMBER_COUNT - 5
    result = session.wait_for_result(live_members[::8])
    simulation.wait_until_final(session.id, live_members)
    assert len(result.counted) == MEMBER_COUNT

    for member in faulty[:3]:
        simulation.resume(member)
    for member in faulty[3:]:
        simulation.restart(member)
    assert session.wait_for_result(faulty) == result
