"""The health that a node reports for its neighbors."""

from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.testing.simulator import Simulation
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT


def test_neighbor_is_up_only_after_a_frame_since_the_start_or_the_last_link_loss():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    owner, neighbor = simulation.nodes[MEMBER].engine.owner, simulation.roster.neighbors[MEMBER][0]
    assert set(owner.get_neighbor_health().values()) == {"late"}
    simulation.run_for(1)
    assert set(owner.get_neighbor_health().values()) == {"up"}
    simulation.reset_link(MEMBER, neighbor)
    simulation.run_for(0)
    assert owner.get_neighbor_health()[neighbor] == "late"
    simulation.run_for(IDLE_ROUND_SECONDS + 1)
    assert owner.get_neighbor_health()[neighbor] == "up"
