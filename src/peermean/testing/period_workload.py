"""Sessions with freight data in one of `PERIOD_MODES`, whose owners retry until they get an answer.

An earlier period runs without faults, and leaves the topic's history. The checker searches the combinations
of the members' pending inputs, so only a few owners correct or withdraw.
"""

import random
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from typing import Any

import numpy as np

from peermean.testing.freight import Market, generate_market
from peermean.testing.lane_checks import find_published_lanes
from peermean.testing.recorded_network import RecordedNetwork
from peermean.testing.simulated_client import create_spec
from peermean.testing.workload import POLL_SECONDS, Workload

PERIOD_MODES: tuple[tuple[str | None, str], ...] = (
    (None, "exact"),
    (None, "protected"),
    ("exact", "protected"),
    ("protected", "protected"),
    ("exact", "protected"),
)
"""The mode of an earlier period, if any, and that of the sessions under faults."""
LANE_COUNT = 3
REVISION_COUNT = 3


class PeriodWorkload(Workload):
    def __init__(
        self, network: RecordedNetwork, generator: random.Random, session_fields: dict[str, Any]
    ) -> None:
        super().__init__(network, generator, session_fields)
        self._earlier_mode, self._mode = generator.choice(PERIOD_MODES)
        self._periods = {"earlier"}
        """Those for which the owners submit inputs."""
        self._markets: dict[str, Market] = {}
        self._request_counts: Counter[tuple[int, str]] = Counter()
        self._topic_market = replace(self._generate_market(), lane_popularity=np.array([np.inf, np.inf, 0.5]))
        """The catalog of the protected sessions. Its last lane is near the contributor threshold."""

    def prepare_network(self, timeout_seconds: float) -> None:
        if self._earlier_mode is None:
            return
        client, history = self._network.client, self._network.history

        def wait_until(predicate: Callable[[], object]) -> None:
            def poll_predicate() -> object:
                client.poll()
                return predicate()

            self._simulation.run_until(poll_predicate, timeout_seconds, POLL_SECONDS)

        session_ids: list[str] = []
        spec = create_spec(
            self._topic_market, "earlier", **{"mode": self._earlier_mode} | self._session_fields
        )
        client.announce_session(spec, session_ids.append)
        wait_until(lambda: session_ids)
        (session_id,) = session_ids
        self._submit_market(session_id, self._topic_market)
        wait_until(lambda: history.list_submitters(history.sessions[session_id]) == history.honest_members)
        client.close_session(session_id)
        wait_until(lambda: not history.list_pending_members(session_id, history.honest_members))

    def poll_members(self) -> None:
        super().poll_members()
        for session_id, session in self._network.history.sessions.items():
            if session.spec.period not in self._periods:  # A cheating organizer has made it up.
                self._periods.add(session.spec.period)
                if self._mode == "protected":
                    self._submit_market(session_id, self._generate_session_market())

    def count_events(self) -> Counter[str]:
        counters: Counter[str] = Counter()
        for session in map(self._network.history.sessions.__getitem__, self._session_ids):
            counters["contributions read"] += len(session.report_digests)
            for result in session.list_results():
                history = "with" if result["history_session"] else "without"
                counters[f"result: {session.spec.mode} {history} history"] += 1
                counters["published lanes"] += int(find_published_lanes(result["lanes"]).sum())
        return counters

    def _announce_session(
        self, period: str, organizer: int, on_announced: Callable[[str], None], fields: dict[str, Any]
    ) -> None:
        market = self._generate_session_market()

        def add_market(session_id: str) -> None:
            self._markets[session_id] = market
            on_announced(session_id)

        self._periods.add(period)
        spec = create_spec(market, period, **{"mode": self._mode} | fields)
        self._network.client.announce_session(spec, add_market, organizer)

    def _draw_request_delays(self, open_seconds: float) -> list[float]:
        delays = [0.0, self._generator.uniform(0, open_seconds)]
        return delays[: self._generator.choices((0, 1, 2), (1, 11, 2))[0]]

    def _send_request(self, member: int, session_id: str, may_withdraw: bool) -> None:
        network, revision = self._network, self._request_counts[member, session_id]
        if may_withdraw and self._generator.random() < 0.3 and member in self._simulation.list_live_members():
            network.withdraw_input(member, session_id)
        elif revision < REVISION_COUNT:
            self._request_counts[member, session_id] += 1
            submission = self._markets[session_id].get_submission(revision * len(network.members) + member)
            network.client.submit_inputs(member, session_id, [submission])

    def _submit_market(self, session_id: str, market: Market) -> None:
        for member in self._network.members:
            self._network.client.submit_inputs(member, session_id, [market.get_submission(member)])

    def _generate_market(self) -> Market:
        carrier_count, generator = REVISION_COUNT * len(self._network.members), self._generator
        return generate_market(carrier_count, LANE_COUNT, generator.getrandbits(32), generator.random() < 0.5)

    def _generate_session_market(self) -> Market:
        market = self._generate_market()
        return replace(self._topic_market, seed=market.seed) if self._mode == "protected" else market
