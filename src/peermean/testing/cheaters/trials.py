"""Simulated sessions with cheaters, and the comparison of each result with the promises."""

import itertools
import random
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np

from peermean.membership.roster import Roster
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.quorum import get_leader
from peermean.protocol.core.slots import compute_rotation_seed
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.cheaters import get_engine_class
from peermean.testing.freight import MAX_VOLUME, Market, generate_market
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.placement import place_cheaters
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation, SimulationTimeoutError, create_members

DEGREE = 8
LANE_COUNT = 6
TIMEOUT_SECONDS = 300.0
READY_TIMEOUT_SECONDS = 30.0
SETTLING_SECONDS = 3.0
"""The pause after a session, in which its instance ends."""
MAX_PLACEMENT_ATTEMPTS = 10_000
LINKED_LANES = {"CHI-ATL": 1.0, "ATL-CHI": -1.0}
LINKED_OBJECTIVE = Objective("quadratic", constraints=(Constraint(LINKED_LANES, 0, 0),))
"""Requires one price for two lanes, so the members must agree on a solver's result."""
PRICE_FIELDS = {
    "objective": msgspec.to_builtins(LINKED_OBJECTIVE),
    "max_volume": MAX_VOLUME,
    "market_seed": 1,
}
"""Arguments of `FreightSession`. In that market, the ranges of the two lanes overlap."""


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


def generate_price_market_seeds(member_count: int) -> Iterator[int]:
    """Yield the seeds of the markets in which the ranges of the lanes of `LINKED_OBJECTIVE` overlap."""
    for seed in itertools.count(1):
        market = generate_market(member_count, LANE_COUNT, seed, dense=True)
        lanes = [market.lane_names.index(name) for name in LINKED_LANES]
        if market.minimum_costs[lanes].max() < market.maximum_costs[lanes].min():
            yield seed


def get_roster(member_count: int, roster_seed: int = 0) -> Roster:
    return create_members(member_count, DEGREE, roster_seed)[1]


def get_first_leader(roster: Roster, role: str, view: int = 0) -> int:
    """Return the leader of `view` in the first session that member 0 announces."""
    return get_leader(roster, compute_rotation_seed(roster, 0), role, view)


def get_largest_head(roster: Roster) -> int:
    """Return the head of the largest cluster if nobody is absent, other than member 0."""
    cluster_sizes = np.bincount(MixingGraph(roster, np.ones(roster.member_count, np.bool_)).heads)
    return 1 + int(cluster_sizes[1:].argmax())


def place_coalition(
    roster: Roster, count: int | None, seed: int, required: Collection[int] = ()
) -> list[int]:
    """Like `place_cheaters`, but draw again until the placement contains `required`."""
    for attempt in range(MAX_PLACEMENT_ATTEMPTS):
        members = place_cheaters(roster.neighbors, count, f"{seed}/{attempt}".encode())
        if set(required).issubset(members):
            return members
    raise ValueError(f"no placement of {count} cheaters contains the members {sorted(required)}")


def place_excess(roster: Roster, count: int, has_cheating_center: bool, leader: int) -> list[int]:
    """Return `count` neighbors of one center, with `leader` among them unless it is member 0."""
    center = next(vertex for vertex in roster.neighbors[leader] if vertex != 0)
    neighbors = sorted(set(roster.neighbors[center]) - {0}, key=lambda member: member != leader)
    return neighbors[:count] + [center] * has_cheating_center


def assign_strategies(members: Sequence[int], strategies: Sequence[str], seed: int) -> dict[int, str]:
    """Distribute `strategies` over `members` in a random order, as evenly as possible."""
    shuffled = random.Random(seed).sample(strategies, len(strategies))
    return dict(zip(members, itertools.cycle(shuffled), strict=False))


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
