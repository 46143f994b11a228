"""The sessions of the runs, each with fresh data."""

import argparse
import json
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from peermean.cluster.plan import ClusterPlan
from peermean.protocol.sessions.announcement import Announcement
from peermean.statistics.spec import decode_spec, encode_spec
from peermean.testing.freight import MAX_VOLUME, Market, generate_market

TOPIC_COUNT = 40
REPLACED_LANE_SHARE = 0.01
RISING_LANE_SHARE = 0.03
RISE_FACTOR = 1.6
CORRECTION_FACTOR = 1.01


class SessionKind(NamedTuple):
    replaces_lanes: bool = False
    has_rise: bool = False
    is_new: bool = False
    has_price: bool = False


WORKLOADS = {
    "realistic": [
        SessionKind(True, has_rise=index % 4 == 1, is_new=index == 6, has_price=index % 10 == 2)
        for index in range(20)
    ],
    "calm": [SessionKind()],
    "prices": [SessionKind(has_price=True)],
    "new": [SessionKind(is_new=True)],
}
"""The kinds that a run's sessions cycle through. Of 40 realistic ones, 10 rise, 2 are new, 4 have prices."""


@dataclass
class BenchmarkSession:
    market: Market
    document: bytes
    organizer: int
    session_id: str
    closed_at: float = 0.0
    close_request_seconds: list[float] = field(default_factory=list)
    """On the organizer's host, from `closed_at` until the close request is sent, and until it is answered."""
    submitters: set[int] = field(default_factory=set)
    """The local members with an acknowledged request."""
    revisions: defaultdict[int, set[int]] = field(default_factory=lambda: defaultdict(set))
    """Per local member, those that may count: the last acknowledged one, and later pending ones."""
    request_counts: Counter[int] = field(default_factory=Counter)
    """Per local member, the number of revisions that it has sent."""


class _TopicKey(NamedTuple):
    number: int
    has_price: bool
    lane_count: int
    is_dense: bool


class Workload:
    """Runs continue the same topics. Exact sessions refuse similar data, so each gets a new market."""

    def __init__(self, plan: ClusterPlan, join_count: int = 0) -> None:
        self._plan = plan
        self._member_count = plan.node_count + plan.light_member_count + join_count
        self._topics: dict[_TopicKey, tuple[str, Market]] = {}
        self._sequences: Counter[int] = Counter()

    def create_sessions(self, options: argparse.Namespace) -> list[BenchmarkSession]:
        return [self._create_session(key, kind, options) for key, kind in _list_topics(options)]

    def create_warmup_sessions(self, options: argparse.Namespace) -> list[BenchmarkSession]:
        """Return a first period for each topic that the run continues, but that no earlier run had."""
        return [
            self._create_session(key, kind, options)
            for key, kind in dict(_list_topics(options)).items()
            if key not in self._topics and not kind.is_new
        ]

    def _create_session(
        self, key: _TopicKey, kind: SessionKind, options: argparse.Namespace
    ) -> BenchmarkSession:
        """Every host computes the ID that the announcement will have, unless the roster has changed."""
        plan, period = self._plan, self._sequences.total()
        if kind.is_new:
            self._topics.pop(key, None)
        topic, market = self._topics.get(key, (f"benchmark-{period}", None))
        if market is None or options.session_fields.get("mode") == "exact":
            market = generate_market(
                self._member_count, key.lane_count, plan.seed * 100_000 + period, key.is_dense
            )
        else:
            market = _advance_market(market, kind)
        self._topics[key] = topic, market
        fields = {"objective": {"type": "quadratic"}, "max_volume": MAX_VOLUME} if kind.has_price else {}
        fields |= {"mode": "protected"} | options.session_fields
        document = json.dumps(market.get_spec_document(topic, str(period), **fields)).encode()
        organizer = key.number % plan.organizer_count
        announcement = Announcement(organizer, self._sequences[organizer], encode_spec(decode_spec(document)))
        self._sequences[organizer] += 1
        return BenchmarkSession(
            market, document, organizer, announcement.compute_session_id(plan.roster).hex()
        )


def revise_market(market: Market, revision: int) -> Market:
    """Return the data of a member's correction. Revision 0 is its first submission."""
    return replace(market, base_costs=market.base_costs * CORRECTION_FACTOR**revision)


def _list_topics(options: argparse.Namespace) -> list[tuple[_TopicKey, SessionKind]]:
    cycle = WORKLOADS[options.workload]
    kinds = [cycle[number % len(cycle)] for number in range(options.session_count)]
    return [
        (_TopicKey(number % TOPIC_COUNT, kind.has_price, options.lanes, options.dense), kind)
        for number, kind in enumerate(kinds)
    ]


def _advance_market(market: Market, kind: SessionKind) -> Market:
    market = market.advance_period()
    generator = np.random.default_rng([market.seed, 100, market.period])
    names, costs = list(market.lane_names), market.base_costs.copy()
    if kind.replaces_lanes:
        for index in generator.choice(len(names), round(REPLACED_LANE_SHARE * len(names)), replace=False):
            names[index] = f"P{market.period}-L{index}"
    if kind.has_rise:
        # The half that is lowest in its range, so that the costs of a long run stay inside the ranges.
        candidates = np.argsort(costs / market.maximum_costs, kind="stable")[: len(names) // 2]
        rising_count = round(RISING_LANE_SHARE * len(names))
        costs[generator.choice(np.sort(candidates), rising_count, replace=False)] *= RISE_FACTOR
    return replace(market, lane_names=names, base_costs=costs)
