"""Simulated sessions with cheaters, whose requests and results the history checker compares."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from peermean.testing.cheaters.trials import (
    LANE_COUNT,
    PRICE_FIELDS,
    SETTLING_SECONDS,
    generate_price_market_seeds,
)
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.history import Violation
from peermean.testing.simulator import CHEATER_CALL_SECONDS, SimulationTimeoutError

TIMEOUT_SECONDS = 300.0


@dataclass
class TrialReport:
    violations: list[Violation]
    unacknowledged_members: list[int]
    """The honest members with a request that got an error."""
    request_seconds: float
    """From the first request until the last answer."""
    result_seconds: float
    """From the close until every live honest member has every outcome."""


class Trial(CheckedNetwork):
    """Every member has an input on every lane. One honest member corrects it, and another withdraws."""

    def __init__(self, member_count: int, strategies: Mapping[int, str], seed: int, **options: Any) -> None:
        super().__init__(member_count, seed, strategies=strategies, **options)
        self.strategies = strategies
        self.history.checks_observations = True
        self.spec_fields: dict[str, Any] = {}
        if "false-prices" in strategies.values():
            self.spec_fields = {name: PRICE_FIELDS[name] for name in ("objective", "max_volume")}
        self._market_seeds = generate_price_market_seeds(member_count)

    def list_honest_members(self) -> list[int]:
        return [member for member in self.simulation.list_live_members() if member not in self.strategies]

    def run_sessions(
        self, session_count: int = 1, paused: Collection[int] = (), timeout_seconds: float = TIMEOUT_SECONDS
    ) -> TrialReport:
        """Run `session_count` concurrent sessions. Pause the members `paused` just before they close."""
        simulation, session_ids = (
            self.simulation,
            [self.announce_next_session() for _ in range(session_count)],
        )
        start_seconds = simulation.now_seconds
        unacknowledged_members = self._send_requests(session_ids)
        request_seconds = simulation.now_seconds - start_seconds
        simulation.run_for(CHEATER_CALL_SECONDS)
        for member in paused:
            simulation.pause(member)
        start_seconds = simulation.now_seconds
        for session_id in session_ids:
            self.close_session(session_id)
        with suppress(SimulationTimeoutError):
            for session_id in session_ids:
                simulation.wait_until_final(session_id, self.list_honest_members(), timeout_seconds)
        result_seconds = simulation.now_seconds - start_seconds
        simulation.run_for(SETTLING_SECONDS)
        violations = self.find_violations(self.list_honest_members())
        return TrialReport(violations, unacknowledged_members, request_seconds, result_seconds)

    def list_counted(self, session_id: str) -> list[int]:
        return list(map(self.roster.get_index, self.simulation.get_result(0, session_id).counted))

    def count_honest_events(self, counter_name: str) -> int:
        return sum(self.get_engine(member).counters[counter_name] for member in self.history.honest_members)

    def count_observations(self) -> Counter[tuple[int, str]]:
        """Return how often an honest member has noted each (member, description) in a session."""
        return Counter(
            (self.roster.get_index(observation.member), observation.description)
            for member in self.list_honest_members()
            for status in self.get_engine(member).owner.list_sessions()
            for observation in status.observations
        )

    def announce_next_session(self) -> str:
        """Each session gets its own market, because an exact session refuses data that it has seen."""
        market = generate_market(len(self.members), LANE_COUNT, next(self._market_seeds), dense=True)
        return self.announce_session(market=market, **self.spec_fields)

    def _send_requests(self, session_ids: Sequence[str]) -> list[int]:
        """Return the honest members that got an error."""
        honest_members = self.list_honest_members()
        members = [
            item for item in self.simulation.list_live_members() if self.strategies.get(item) != "silent"
        ]
        for session_id in session_ids:
            self.wait_until_known(session_id, members)
        calls = [(member, self.submit_input(member, key)) for key in session_ids for member in members]

        def are_answered() -> bool:
            return all(call.has_ended for _, call in calls)

        self.simulation.run_until(are_answered)
        corrector, withdrawer = self.simulation.random.sample(honest_members, 2)
        calls.append((corrector, self.submit_input(corrector, session_ids[0], revision=1)))
        if len(honest_members) > self.roster.policy.minimum_inputs:
            calls.append((withdrawer, self.withdraw_input(withdrawer, session_ids[0])))
        self.simulation.run_until(are_answered)
        return sorted({member for member, call in calls if member in honest_members and call.error})
