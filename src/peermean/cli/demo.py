"""`peermean demo`: three months on a local cluster with cheaters and faults, checked against the inputs."""

import signal
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import numpy as np
import typer

from peermean.cli.common import print_table
from peermean.cli.host_check import check_node_host
from peermean.cli.progress import show_activity
from peermean.errors import PeermeanError
from peermean.files.reports.results import describe_protections
from peermean.statistics.results import SessionResult
from peermean.testing.freight import CENTS_PER_DOLLAR, MAX_VOLUME, Market, generate_market

if TYPE_CHECKING:
    from peermean.cluster.plan import ClusterPlan
    from peermean.cluster.processes import Cluster

CHEATERS = {"out-of-range": 1, "max-input": 1, "drift": 1, "equivocate": 1}
PERIODS = ("2027-01", "2027-02", "2027-03")
FAULTY_PERIOD = "2027-02"
TIMEOUT_SECONDS = 300.0
SHOWN_LANE_COUNT = 5
THIN_LANE_MEMBER_COUNT = 10


def run_demo(
    node_count: Annotated[int, typer.Option("--nodes", min=24, help="Number of node processes.")] = 32,
    lane_count: Annotated[int, typer.Option("--lanes", min=10, help="Number of lanes.")] = 2000,
    seed: Annotated[int, typer.Option(min=0, help="Determines the graph and the freight data.")] = 1,
) -> None:
    """Run three months on a temporary cluster with cheaters, a paused node and a killed node."""
    check_node_host()
    from peermean.cluster.plan import create_plan
    from peermean.cluster.processes import create_cluster

    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
    with tempfile.TemporaryDirectory(prefix="peermean-demo-") as directory, ExitStack() as resources:
        with _report_step(f"Starting {node_count} node processes, {sum(CHEATERS.values())} of them cheaters"):
            plan = create_plan(node_count, cheaters=CHEATERS, seed=seed)
            cluster = create_cluster(Path(directory), plan)
            resources.callback(cluster.stop)
            cluster.start()
        print("The max-input cheater is the liar: it claims the largest cost and volume on every lane.")
        demo, market = _Demo(plan, cluster, resources), generate_market(node_count, lane_count, seed)
        for period in PERIODS:
            demo.run_period(period, market)
            market = market.advance_period()
    print("\nAll node processes have stopped.")


@contextmanager
def _report_step(description: str) -> Iterator[None]:
    start_seconds = time.monotonic()
    with show_activity(description):
        yield
    print(f"{description}: {time.monotonic() - start_seconds:.1f} s", flush=True)


class _Demo:
    def __init__(self, plan: "ClusterPlan", cluster: "Cluster", resources: ExitStack) -> None:
        self._plan = plan
        self._cluster = cluster
        self._clients = [resources.enter_context(node.create_client()) for node in cluster.nodes]
        self._honest_indexes = [index for index, node in enumerate(cluster.nodes) if node.cheater is None]
        self._liar_indexes = [index for index, name in plan.strategies.items() if name == "max-input"]

    def run_period(self, period: str, market: Market) -> None:
        print(f"\n== {period}: mean costs and joint prices of {len(market.lane_names):,} lanes ==")
        session_id = self._submit_inputs(period, market)
        self._clients[0].close_session(session_id)
        if period == FAULTY_PERIOD:
            result = self._finish_with_faults(session_id)
        else:
            result = self._wait_for_result(session_id)
        self._check_agreement(session_id, result)
        self._check_figures(market, result)
        self._compare_statistics(market, result, has_tables=period == PERIODS[-1])
        if period == PERIODS[-1]:
            print("", *describe_protections(msgspec.to_builtins(result)), sep="\n")
            report = self._clients[0].get_contribution(session_id)
            print(
                f"{self._cluster.nodes[0].name} alone can see that {len(report.limits):,} values on its "
                f"{len(report.lanes):,} lanes were limited."
            )

    def _submit_inputs(self, period: str, market: Market) -> str:
        spec = market.get_spec_document(
            "dry-van", period, mode="protected", objective={"type": "quadratic"}, max_volume=MAX_VOLUME
        )
        with _report_step("Each member submits a CSV file to its own node"):
            session_id = self._clients[0].create_session(spec)
            for index, client in enumerate(self._clients):
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
                client.submit_file(session_id, market.get_csv(index))
        return session_id

    def _finish_with_faults(self, session_id: str) -> SessionResult:
        paused, killed = (self._cluster.nodes[index] for index in self._honest_indexes[-2:])
        self._wait_until_started(session_id, self._honest_indexes[-1])
        paused.send_signal(signal.SIGSTOP)
        killed.send_signal(signal.SIGKILL)
        print(f"Closed the session, then paused {paused.name} and killed {killed.name}")
        result = self._wait_for_result(session_id)
        with _report_step(f"Resuming {paused.name} and restarting {killed.name}"):
            paused.send_signal(signal.SIGCONT)
            self._cluster.start([killed.name])
        roles = {node.name: f"cheater: {node.cheater}" for node in self._cluster.nodes if node.cheater}
        _print_members(result, roles | {paused.name: "paused", killed.name: "killed"})
        return result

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

    def _check_figures(self, market: Market, result: SessionResult) -> None:
        from peermean.cluster.checks import find_session_failures  # Loads the protocol.

        outcome = self._clients[0].get_outcome(result.id)
        for _, description in find_session_failures(self._plan, outcome, result, market.get_submission):
            raise PeermeanError(description)
        published_count = sum(lane.mean is not None for lane in result.lanes)
        print(
            f"All {published_count:,} published means and prices follow from the members' files. "
            f"{len(result.lanes) - published_count:,} lanes with too few members are withheld."
        )

    def _compare_statistics(self, market: Market, result: SessionResult, has_tables: bool) -> None:
        """Print the figures without the liar, with it but without protection, and as published."""
        counted = {self._plan.roster.get_index(name) for name in result.counted}
        honest = market.compute_expected(counted.difference(self._liar_indexes))
        plain = market.compute_expected(counted, self._liar_indexes)
        is_published = np.array([lane.mean is not None for lane in result.lanes])
        indexes = np.flatnonzero(is_published & (honest.counts > 0))
        margins = np.array([result.lanes[index].margin for index in indexes])
        for name, dividends, divisors in (
            ("mean", "sums", "counts"),
            ("price", "weighted_sums", "volume_sums"),
        ):
            honest_values, plain_values = (
                getattr(totals, dividends)[indexes] / getattr(totals, divisors)[indexes] / CENTS_PER_DOLLAR
                for totals in (honest, plain)
            )
            published = np.array([getattr(result.lanes[index], name) for index in indexes])
            if has_tables:
                columns = {
                    "honest members": honest.counts[indexes],
                    f"honest {name}": honest_values,
                    f"plain {name} with the liar": plain_values,
                    "published": published,
                }
                if name == "mean":
                    columns["margin"] = margins
                lane_names = [market.lane_names[index] for index in indexes]
                rows = list(
                    zip(lane_names, *(column.round(2).tolist() for column in columns.values()), strict=True)
                )
                print()
                print_table(
                    ("lane", *columns),
                    rows[:: max(len(rows) // SHOWN_LANE_COUNT, 1)][:SHOWN_LANE_COUNT],
                )
            if name == "mean":
                print(f"The median margin is {np.median(margins / published):.1%}; the liar widens it.")
            errors = np.abs(np.stack([plain_values, published]) / honest_values - 1)
            is_thin = honest.counts[indexes] < THIN_LANE_MEMBER_COUNT
            for label, is_selected in ((f"{THIN_LANE_MEMBER_COUNT}+", ~is_thin), ("fewer", is_thin)):
                if is_selected.any():
                    plain_error, error = np.median(errors[:, is_selected], axis=1)
                    print(
                        f"Median lane with {label} honest members: the liar would move a plain {name} by "
                        f"{plain_error:.1%}. The published {name} is {error:.1%} off."
                    )


def _print_members(result: SessionResult, roles: dict[str, str]) -> None:
    notes = {
        "cheater: max-input": "counted, but only at the edge of each lane's band",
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
