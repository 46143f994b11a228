"""The price solver runs beside the engine, and neither its duration nor its failure stalls a session."""

import asyncio
import json
import random
import signal
import time
from collections import Counter
from functools import partial

import pytest

from peermean.errors import LimitExceededError, PeermeanError, UnavailableError
from peermean.node.workers import solver_worker
from peermean.node.workers.uploads import run_worker
from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.core.frames import Gossip
from peermean.protocol.instance.endpoint import decode_message
from peermean.protocol.instance.price_agreement import FIRST_WITHHOLDING_VIEW, PRICES_ROLE, WITHHELD_PRICES
from peermean.statistics.pricing import solver
from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import SimulatedHost
from peermean.testing.simulator import Simulation
from tests.open_bugs.test_statistics import BUDGET, RANGE
from tests.protocol.frame_support import decode_frame
from tests.statistics.support import create_spec

MEMBER_COUNT = 12
LANE_COUNT = 6
LANE_NAMES = generate_market(MEMBER_COUNT, LANE_COUNT, 1, True).lane_names
MEMBERS = range(MEMBER_COUNT)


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


@pytest.mark.parametrize("solver_seconds", [5, 60, 400])
def test_slow_solver_gives_prices_and_delays_no_other_session(monkeypatch, solver_seconds):
    run_counts = Counter()
    replace_solver(monkeypatch, lambda member, solve: run_counts.update([member]) or solve)
    simulation = Simulation(MEMBER_COUNT, seed=1)
    for node in simulation.nodes:
        node.solver_seconds = solver_seconds
    session, other = open_linked_session(simulation), FreightSession(simulation, number=1)
    session.close()
    simulation.run_for(2)
    other.close()

    assert len(other.wait_for_result(MEMBERS, timeout_seconds=2).counted) == MEMBER_COUNT
    assert list_withheld_lanes(session.wait_for_result(MEMBERS, timeout_seconds=1500)) == []
    assert max(run_counts.values()) == 1


def test_members_with_a_solution_do_not_vote_to_withhold_the_prices(monkeypatch):
    """Only the solvers of the coordinators up to the first withholding view fail."""
    simulation, failed_members, withholding_views = Simulation(24, seed=1), set(), set()

    def choose_solver(member, solve):
        (run,) = simulation.nodes[member].engine.chain.find_slot(bytes.fromhex(session.id)).runs
        clock = run.price_agreement.consensus.clock
        failed_members.update(map(clock.get_leader, range(FIRST_WITHHOLDING_VIEW + 1)))
        return bytes if member in failed_members else solve

    def record_proposal(source, destination, data):
        if isinstance(frame := decode_frame(data), Gossip):
            message = decode_message(frame.body)
            if (
                isinstance(message, Proposal)
                and message.role.startswith(PRICES_ROLE)
                and message.value == WITHHELD_PRICES
            ):
                withholding_views.add(message.view)
        return False

    replace_solver(monkeypatch, choose_solver)
    simulation.drop_frames(record_proposal)
    session = open_linked_session(simulation)
    session.close()

    assert list_withheld_lanes(session.wait_for_result(range(24))) == []
    assert FIRST_WITHHOLDING_VIEW in withholding_views


def test_only_the_linked_prices_are_withheld_if_every_worker_exceeds_its_limits(monkeypatch):
    replace_solver(monkeypatch, lambda member, solve: bytes)
    simulation = Simulation(MEMBER_COUNT, seed=1)
    for node in simulation.nodes:
        node.solver_seconds = 100
    session = open_linked_session(simulation)
    session.close()
    assert list_withheld_lanes(session.wait_for_result(MEMBERS, timeout_seconds=1500)) == LANE_NAMES[:2]


def test_peers_run_no_solver_for_an_announcement(monkeypatch):
    run_counts = Counter()
    monkeypatch.setattr(solver, "is_feasible", lambda _: run_counts.update(["is_feasible"]) or True)
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = open_linked_session(simulation)
    assert {simulation.get_status(member, session.id) for member in MEMBERS} == {"open"}
    assert not run_counts


def test_infeasible_constraints_of_a_cheating_organizer_end_with_withheld_prices():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session = open_linked_session(simulation, limit=1)
    session.close()
    result = session.wait_for_result(MEMBERS)
    assert list_withheld_lanes(result) == LANE_NAMES[:2]
    assert [lane.withheld_reason for lane in result.lanes[:2]] == ["solver_failed"] * 2


def test_constraints_beyond_the_solver_limits_are_rejected_at_the_announcement(monkeypatch):
    monkeypatch.setattr(solver_worker, "FEASIBILITY_CPU_SECONDS", 3)
    generator, names = random.Random(1), [f"L{index}" for index in range(30_000)]
    constraints = [
        {"terms": dict.fromkeys(generator.sample(names, 4), 1), "max": 9000} for _ in range(25_000)
    ]
    document = {
        "topic": "prices",
        "period": "1",
        "lanes": [{"lane": name, "min": 400, "max": 6000} for name in names],
        "objective": {"type": "quadratic", "constraints": constraints},
    }
    with pytest.raises(LimitExceededError, match="25000 constraints"):
        asyncio.run(solver_worker.SolverWorker().check_feasibility(decode_spec(json.dumps(document))))


def test_worker_reports_a_crashed_solver_as_a_failure():
    async def run_solver(solve):
        future = asyncio.Future()
        solver_worker.SolverWorker().call_when_solved(solve, future.set_result)
        return await future

    assert asyncio.run(run_solver(partial(bytes, b"prices"))) == b"prices"
    assert asyncio.run(run_solver(partial(int, "not a number"))) == b""


def test_killed_solver_gives_an_error_that_allows_a_retry(monkeypatch):
    async def run_killed_worker(*_, **__):
        return await run_worker(partial(signal.raise_signal, signal.SIGKILL))

    monkeypatch.setattr(solver_worker, "run_worker", run_killed_worker)
    with pytest.raises(PeermeanError) as error:
        asyncio.run(
            solver_worker.SolverWorker().check_feasibility(create_spec([RANGE] * 2, objective=BUDGET))
        )
    assert error.type is UnavailableError


@pytest.mark.parametrize(("number", "expected"), [(signal.SIGKILL, b"prices"), (signal.SIGABRT, b"")])
def test_killed_solve_is_retried_but_an_aborted_one_is_not(monkeypatch, number, expected):
    calls = iter([partial(signal.raise_signal, number), partial(bytes, b"prices")])
    monkeypatch.setattr(solver_worker, "run_worker", lambda *_: run_worker(next(calls)))

    async def run_solver():
        future = asyncio.Future()
        solver_worker.SolverWorker().call_when_solved(bytes, future.set_result)
        return await future

    assert asyncio.run(run_solver()) == expected


def test_end_of_a_session_cancels_its_pending_solves(monkeypatch):
    simulation, solve_times, started_members = Simulation(MEMBER_COUNT, seed=1), [], []
    call_when_solved = SimulatedHost.call_when_solved

    def start_solver(host, solve, callback):
        """Only the first coordinator's solver is slow."""
        host._node.solver_seconds = 0.1 if started_members else 100
        started_members.append(host._node.index)
        return call_when_solved(
            host, solve, lambda prices: solve_times.append(simulation.now_seconds) or callback(prices)
        )

    monkeypatch.setattr(SimulatedHost, "call_when_solved", start_solver)
    session = open_linked_session(simulation)
    session.close()
    assert list_withheld_lanes(session.wait_for_result(MEMBERS, timeout_seconds=60)) == []
    simulation.run_for(100)
    assert (len(started_members), len(solve_times)) == (2, 1)


def test_cancelled_solves_do_not_delay_the_next_one():
    async def run_solvers():
        worker, solutions = solver_worker.SolverWorker(), asyncio.Queue()
        cancellers = [
            worker.call_when_solved(partial(time.sleep, 600), solutions.put_nowait) for _ in range(2)
        ]
        worker.call_when_solved(partial(bytes, b"prices"), solutions.put_nowait)
        await asyncio.sleep(0.5)
        for cancel_solve in cancellers:
            cancel_solve()
        return await asyncio.wait_for(solutions.get(), 60)

    assert asyncio.run(run_solvers()) == b"prices"
