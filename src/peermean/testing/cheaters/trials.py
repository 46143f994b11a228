"""Simulated sessions with cheaters, and the comparison of each result with the promises."""

from collections import Counter
from collections.abc import Collection, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from peermean.membership.roster import Roster
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.results import SessionResult
from peermean.testing.cheaters import get_engine_class
from peermean.testing.cheaters.sharded.trials import DEGREE as DEGREE
from peermean.testing.cheaters.sharded.trials import LANE_COUNT as LANE_COUNT
from peermean.testing.cheaters.sharded.trials import LINKED_LANES as LINKED_LANES
from peermean.testing.cheaters.sharded.trials import LINKED_OBJECTIVE as LINKED_OBJECTIVE
from peermean.testing.cheaters.sharded.trials import PRICE_FIELDS as PRICE_FIELDS
from peermean.testing.cheaters.sharded.trials import SETTLING_SECONDS as SETTLING_SECONDS
from peermean.testing.cheaters.sharded.trials import assign_strategies as assign_strategies
from peermean.testing.cheaters.sharded.trials import (
    generate_price_market_seeds as generate_price_market_seeds,
)
from peermean.testing.cheaters.sharded.trials import get_first_leader as get_first_leader
from peermean.testing.cheaters.sharded.trials import get_roster as get_roster
from peermean.testing.cheaters.sharded.trials import place_coalition as place_coalition
from peermean.testing.cheaters.sharded.trials import place_excess as place_excess
from peermean.testing.freight import Market
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, SimulationTimeoutError

TIMEOUT_SECONDS = 300.0
READY_TIMEOUT_SECONDS = 30.0


@dataclass
class SessionReport:
    status: str
    """`exact`, `refused` or `delayed`, or `wrong` if a result is inexact or honest members disagree."""
    duration_seconds: float = 0.0
    counted: list[int] = field(default_factory=list)
    named_honest: list[int] = field(default_factory=list)
    """Honest members that the result calls invalid."""
    omitted_honest: list[int] = field(default_factory=list)
    """Live honest members that are not counted although they have 2F + 1 live honest neighbors."""
    isolated_honest: list[int] = field(default_factory=list)
    """Live honest members that are not counted and have fewer."""
    has_bypass: bool = False
    """Whether an honest member fetched the parts of a claim, in any of the concurrent sessions."""


def check_results(
    roster: Roster,
    market: Market,
    strategies: Mapping[int, str],
    results: Mapping[int, SessionResult],
) -> SessionReport:
    """Compare `results`, one per live honest member, with each other and with the direct computation."""
    result = next(iter(results.values()))
    counted = [roster.get_index(name) for name in result.counted]
    max_input_members = [member for member, strategy in strategies.items() if strategy == "max-input"]
    expected = market.compute_expected(counted, max_input_members)
    is_exact = all(other == result for other in results.values()) and all(
        (lane.count, lane.mean) == (expected.counts[index], expected.get_mean(index))
        for index, lane in enumerate(result.lanes)
    )
    report = SessionReport("exact" if is_exact else "wrong", counted=counted)
    for name, reason in result.excluded.items():
        member = roster.get_index(name)
        if member not in strategies and reason.startswith("invalid"):
            report.named_honest.append(member)
        if member in results:
            is_isolated = sum(peer in results for peer in roster.neighbors[member]) < RECEIPT_THRESHOLD
            (report.isolated_honest if is_isolated else report.omitted_honest).append(member)
    return report


def get_largest_head(roster: Roster) -> int:
    """Return the head of the largest cluster if nobody is absent, other than member 0."""
    cluster_sizes = np.bincount(MixingGraph(roster, np.ones(roster.member_count, np.bool_)).heads)
    return 1 + int(cluster_sizes[1:].argmax())


class Trial:
    """One simulated network in which every member has an input on every lane."""

    def __init__(
        self, member_count: int, strategies: Mapping[int, str], seed: int, roster_seed: int = 0
    ) -> None:
        self.strategies = strategies
        self.spec_fields: dict[str, Any] = PRICE_FIELDS if "false-prices" in strategies.values() else {}
        engine_classes = {member: get_engine_class(strategy) for member, strategy in strategies.items()}
        self.simulation = Simulation(member_count, seed, DEGREE, engine_classes, roster_seed)
        self.sessions: list[FreightSession] = []
        self._price_market_seeds = generate_price_market_seeds(member_count)
        self._recorder = InstanceRecorder(self.simulation)

    def list_honest_members(self) -> list[int]:
        return [member for member in self.simulation.list_live_members() if member not in self.strategies]

    def run_sessions(
        self, session_count: int = 1, paused: Collection[int] = (), timeout_seconds: float = TIMEOUT_SECONDS
    ) -> list[SessionReport]:
        """Run `session_count` concurrent sessions. Pause the members `paused` just before they close."""
        simulation = self.simulation
        submitters = self._wait_for_submitters()
        numbers = range(len(self.sessions), len(self.sessions) + session_count)
        sessions = [self._create_session(number, submitters) for number in numbers]
        self.sessions += sessions
        for member in paused:
            simulation.pause(member)
        for session in sessions:
            session.close()
        start_seconds = simulation.now_seconds
        durations, bypass_count = [], self._count_bypasses()
        for session in sessions:
            with suppress(SimulationTimeoutError):
                remaining_seconds = start_seconds + timeout_seconds - simulation.now_seconds
                simulation.wait_until_final(session.id, self.list_honest_members(), remaining_seconds)
            durations.append(simulation.now_seconds - start_seconds)
        simulation.run_for(SETTLING_SECONDS)
        reports = [self._check_session(session) for session in sessions]
        for report, duration_seconds in zip(reports, durations, strict=True):
            report.duration_seconds = duration_seconds
            report.has_bypass = self._count_bypasses() > bypass_count
        return reports

    def get_instance(self) -> Instance:
        """Return the last instance of the latest session on member 0."""
        return self._recorder.list_instances(self.sessions[-1].id)[-1]

    def get_decision(self) -> Decision:
        """Return the decision that opened the latest session."""
        decided = self._recorder.slots[self.get_instance().context.slot_number].decided
        assert decided is not None
        return decided.decision

    def count_observations(self) -> Counter[tuple[int, str]]:
        """Return how many honest members noted each (member, description) in the latest session."""
        simulation = self.simulation
        return Counter(
            (simulation.roster.get_index(observation.member), observation.description)
            for member in self.list_honest_members()
            for observation in simulation.nodes[member]
            .engine.owner.get_status(self.sessions[-1].id)
            .observations
        )

    def _count_bypasses(self) -> int:
        nodes = (node for node in self.simulation.nodes if node.index not in self.strategies)
        return sum(node.engine.counters["bypassed_claims"] for node in nodes)

    def _create_session(self, number: int, submitters: list[int]) -> FreightSession:
        """Each session gets its own market, because an exact session refuses data that it has seen."""
        fields = dict(self.spec_fields)
        if "market_seed" in fields:
            fields["market_seed"] = next(self._price_market_seeds)
        return FreightSession(self.simulation, number, LANE_COUNT, submitters, dense=True, **fields)

    def _wait_for_submitters(self) -> list[int]:
        """Return the members that accept an input. One with more than F silent neighbors does not."""
        simulation = self.simulation
        members = [
            member for member in simulation.list_live_members() if self.strategies.get(member) != "silent"
        ]

        def list_ready_members() -> list[int]:
            return [member for member in members if simulation.nodes[member].engine.owner.is_ready]

        with suppress(SimulationTimeoutError):
            simulation.run_until(lambda: list_ready_members() == members, READY_TIMEOUT_SECONDS)
        return list_ready_members()

    def _check_session(self, session: FreightSession) -> SessionReport:
        simulation, members = self.simulation, self.list_honest_members()
        statuses = {simulation.get_status(member, session.id) for member in members}
        if statuses.issuperset(("done", "refused")):
            return SessionReport("wrong")
        if statuses != {"done"}:
            return SessionReport("refused" if statuses == {"refused"} else "delayed")
        verify_outcome(simulation.roster, simulation.nodes[members[0]].engine.owner.get_outcome(session.id))
        results = {member: simulation.get_result(member, session.id) for member in members}
        return check_results(simulation.roster, session.market, self.strategies, results)
