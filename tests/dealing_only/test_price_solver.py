"""The price solver runs beside the engine, and neither its duration nor its failure stalls a session."""

import pytest

from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.core.frames import Gossip, decode_frame
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.phases.prices.phase import FIRST_WITHHOLDING_VIEW, PRICES_ROLE, WITHHELD_PRICES
from peermean.testing.freight import generate_market
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import SimulatedHost
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 12
LANE_COUNT = 6
LANE_NAMES = generate_market(MEMBER_COUNT, LANE_COUNT, 1, True).lane_names


def open_linked_session(simulation, limit=10**6):
    constraint = {"terms": dict.fromkeys(LANE_NAMES[:2], 1), "max": limit}
    objective = {"type": "quadratic", "constraints": [constraint]}
    return FreightSession(simulation, lane_count=LANE_COUNT, dense=True, market_seed=1, objective=objective)


def list_withheld_lanes(result):
    return [lane.lane for lane in result.lanes if lane.price is None]


def replace_solver(monkeypatch, choose_solver):
    """`choose_solver(member, solve)` returns the call that the member's worker runs."""
    call_when_solved = SimulatedHost.call_when_solved

    def call_replacement(host, solve, callback):
        return call_when_solved(host, choose_solver(host._node.index, solve), callback)

    monkeypatch.setattr(SimulatedHost, "call_when_solved", call_replacement)


def test_members_with_a_solution_do_not_vote_to_withhold_the_prices(monkeypatch):
    """Only the solvers of the coordinators up to the first withholding view fail."""
    simulation, failed_members, withholding_views = Simulation(24, seed=1), set(), set()

    def choose_solver(member, solve):
        (instance,) = simulation.nodes[member].engine.chain.list_instances()
        clock = instance.price_agreement.consensus.clock
        failed_members.update(map(clock.get_leader, range(FIRST_WITHHOLDING_VIEW + 1)))
        return bytes if member in failed_members else solve

    def record_proposal(source, destination, data):
        if isinstance(frame := decode_frame(data), Gossip):
            message = decode_message(frame.body)
            if isinstance(message, Proposal) and (message.role, message.value) == (
                PRICES_ROLE,
                WITHHELD_PRICES,
            ):
                withholding_views.add(message.view)
        return False

    replace_solver(monkeypatch, choose_solver)
    simulation.drop_frames(record_proposal)
    session = open_linked_session(simulation)
    session.close()

    assert list_withheld_lanes(session.wait_for_result(range(24))) == []
    assert FIRST_WITHHOLDING_VIEW in withholding_views
