"""`peermean demo`: two sessions on a local cluster with cheaters and faults, checked against direct sums."""

import math
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Annotated, Any

import typer

from peermean.cli.common import print_table
from peermean.cli.progress import show_activity
from peermean.errors import PeermeanError
from peermean.membership.roster import Policy
from peermean.statistics.results import LaneResult, SessionResult
from peermean.testing.cluster import Cluster, create_cluster
from peermean.testing.cluster_plan import create_plan
from peermean.testing.freight import CENTS_PER_DOLLAR, MAX_VOLUME, ExpectedTotals, Market, generate_market

CHEATERS = {"out-of-range": 1, "max-input": 1, "drift": 1, "equivocate": 1}
TIMEOUT_SECONDS = 300.0
SHOWN_LANE_COUNT = 8
PRICE_TOLERANCE = 1e-6


def run_demo(
    node_count: Annotated[int, typer.Option("--nodes", min=24, help="Number of node processes.")] = 32,
    lane_count: Annotated[int, typer.Option("--lanes", min=10, help="Number of lanes.")] = 2000,
    seed: Annotated[int, typer.Option(min=0, help="Determines the graph and the freight data.")] = 1,
) -> None:
    """Run two sessions on a temporary cluster with cheaters, a paused node and a killed node."""
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
    with tempfile.TemporaryDirectory(prefix="peermean-demo-") as directory, ExitStack() as resources:
        with _report_step(f"Starting {node_count} node processes, {sum(CHEATERS.values())} of them cheaters"):
            cluster = create_cluster(Path(directory), create_plan(node_count, cheaters=CHEATERS, seed=seed))
            resources.callback(cluster.stop)
            cluster.start()
        demo = _Demo(cluster, resources)
        demo.run_mean_session(generate_market(node_count, lane_count, seed))
        demo.run_price_session(generate_market(node_count, lane_count, seed + 1))
    print("\nAll node processes have stopped.")


@contextmanager
def _report_step(description: str) -> Iterator[None]:
    start_seconds = time.monotonic()
    with show_activity(description):
        yield
    print(f"{description}: {time.monotonic() - start_seconds:.1f} s", flush=True)


class _Demo:
    def __init__(self, cluster: Cluster, resources: ExitStack) -> None:
        self._cluster = cluster
        self._clients = [resources.enter_context(node.create_client()) for node in cluster.nodes]
        self._honest_indexes = [index for index, node in enumerate(cluster.nodes) if node.cheater is None]

    def run_mean_session(self, market: Market) -> None:
        print(f"\n== Session 1: the mean cost of {len(market.lane_names):,} lanes ==")
        session_id = self._submit_inputs(market, market.get_spec_document("dry-van", "2027-01"))
        paused, killed = (self._cluster.nodes[index] for index in self._honest_indexes[-2:])
        self._clients[0].close_session(session_id)
        self._wait_until_started(session_id, self._honest_indexes[-1])
        paused.send_signal(signal.SIGSTOP)
        killed.send_signal(signal.SIGKILL)
        print(f"Closed the session, then paused {paused.name} and killed {killed.name}")
        result = self._wait_for_result(session_id)
        with _report_step(f"Resuming {paused.name} and restarting {killed.name}"):
            paused.send_signal(signal.SIGCONT)
            self._cluster.start([killed.name])
        self._check_agreement(session_id, result)
        roles = {node.name: f"cheater: {node.cheater}" for node in self._cluster.nodes if node.cheater}
        _print_members(result, roles | {paused.name: "paused", killed.name: "killed"})
        expected = self._compute_expected(market, result)
        _compare_lanes(result.lanes, expected, "mean", expected.get_mean, relative_tolerance=0)

    def run_price_session(self, market: Market) -> None:
        print("\n== Session 2: the prices that minimize the members' private quadratic costs ==")
        fields: dict[str, Any] = {
            "statistics": [],
            "objective": {"type": "quadratic"},
            "max_volume": MAX_VOLUME,
        }
        session_id = self._submit_inputs(market, market.get_spec_document("reefer", "2027-01", **fields))
        self._clients[0].close_session(session_id)
        result = self._wait_for_result(session_id)
        self._check_agreement(session_id, result)
        expected = self._compute_expected(market, result)

        def compute_price(index: int) -> float:
            return float(expected.weighted_sums[index] / expected.volume_sums[index] / CENTS_PER_DOLLAR)

        _compare_lanes(result.lanes, expected, "price", compute_price, PRICE_TOLERANCE)
        print(
            "The max-input cheater also claims the largest volume, so it moves these prices far more than a"
        )
        print("mean, though within the stated influence. A lower max_volume limits that.")

    def _submit_inputs(self, market: Market, spec: dict[str, Any]) -> str:
        with _report_step("Each member submits a CSV file to its own node"):
            session_id = self._clients[0].create_session(spec)
            for index, client in enumerate(self._clients):
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
                client.submit_file(session_id, market.get_csv(index))
        return session_id

    def _wait_until_started(self, session_id: str, index: int) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (
            self._clients[index].get_session(session_id, 0.01).status == "open"
            and time.monotonic() < deadline
        ):
            pass

    def _wait_for_result(self, session_id: str) -> SessionResult:
        with _report_step("The nodes compute the result"):
            return self._clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)

    def _check_agreement(self, session_id: str, result: SessionResult) -> None:
        for index in self._honest_indexes:
            if self._clients[index].wait_for_result(session_id, TIMEOUT_SECONDS) != result:
                raise PeermeanError(f"{self._cluster.nodes[index].name} reports a different result")
        print(f"All {len(self._honest_indexes)} honest nodes report the identical result")

    def _compute_expected(self, market: Market, result: SessionResult) -> ExpectedTotals:
        nodes = self._cluster.nodes
        return market.compute_expected(
            counted_indexes=[index for index, node in enumerate(nodes) if node.name in result.counted],
            max_input_indexes=[index for index, node in enumerate(nodes) if node.cheater == "max-input"],
        )


def _print_members(result: SessionResult, roles: dict[str, str]) -> None:
    notes = {
        "cheater: max-input": "counted: its costs are in range, so `influence` bounds their effect",
        "cheater: drift": "counted with its submitted costs; its bias did not reach the result",
    }
    print(f"\n{len(result.counted)} members were counted and {len(result.excluded)} excluded:")
    rows = []
    for name in [*roles, *(name for name in result.excluded if name not in roles)]:
        role = roles.get(name, "honest")
        is_excluded = name in result.excluded
        rows.append(
            (name, role, f"excluded: {result.excluded[name]}" if is_excluded else notes.get(role, "counted"))
        )
    print_table(("member", "role", "outcome"), rows)


def _compare_lanes(
    lanes: list[LaneResult],
    expected: ExpectedTotals,
    statistic: str,
    compute_value: Callable[[int], float | None],
    relative_tolerance: float,
) -> None:
    """Print a sample of `statistic` beside its directly computed value, and check every lane."""
    influence_field = "influence" if statistic == "mean" else f"{statistic}_influence"
    rows = []
    for index, lane in enumerate(lanes):
        value = getattr(lane, statistic)
        direct_value = compute_value(index) if lane.count >= Policy().contributor_threshold else None
        is_equal = value == direct_value or math.isclose(
            value or 0, direct_value or 0, rel_tol=relative_tolerance
        )
        if not is_equal or lane.count != expected.counts[index]:
            raise PeermeanError(
                f"{lane} differs from {statistic} {direct_value}, count {expected.counts[index]}"
            )
        rows.append((lane.lane, lane.count, value, direct_value, getattr(lane, influence_field)))
    print()
    sample = rows[:: len(rows) // SHOWN_LANE_COUNT][:SHOWN_LANE_COUNT]
    print_table(("lane", "members", statistic, "computed directly", "influence of one member"), sample)
    withheld_count = sum(value is None for _, _, value, _, _ in rows)
    print(
        f"All {len(rows) - withheld_count:,} published {statistic}s equal the direct computation. "
        f"{withheld_count:,} lanes with too few members are withheld."
    )
