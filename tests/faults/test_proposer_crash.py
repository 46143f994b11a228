"""A crash does not make an honest proposer sign two compositions for one view."""

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.open_bugs.support import get_status, set_commit_latency

pytestmark = pytest.mark.dealing_only


def test_proposer_that_crashes_before_its_commit_is_not_blamed():
    simulation = Simulation(12, seed=1)
    sessions = [FreightSession(simulation, number, dense=True) for number in range(2)]
    proposer = simulation.nodes[0].engine.chain.head.exchange.clock.leader
    assert proposer != 0
    set_commit_latency(simulation, proposer, 5)
    sessions[0].close()
    exchange = simulation.nodes[proposer].engine.chain.head.exchange
    simulation.run_until(lambda: exchange.proposals, step_seconds=0.001)
    simulation.run_for(0.02)
    simulation.crash(proposer)
    assert not any(node.engine.chain.head.exchange.proposals for node in simulation.nodes if node.host)
    simulation.restart(proposer)
    sessions[1].close()
    for session in sessions:
        session.wait_for_result(range(12))
        assert not any(get_status(session, member).observations for member in range(12))
