"""The settings of a run, and the sessions that every host and the checker derive from them."""

import itertools
import json
import math
import random
from collections import Counter
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import msgspec
import numpy as np

from peermean.cluster.plan import LOOPBACK_HOST, ClusterPlan, create_plan
from peermean.statistics.spec import SessionSpec, decode_spec
from peermean.testing.cheaters import ORGANIZER_STRATEGY
from peermean.testing.freight import CENTS_PER_DOLLAR, MAX_VOLUME, Market, generate_market

SESSION_KINDS = {
    1: "linked prices",
    2: "ranks",
    3: "tabulated prices",
    4: "prices",
    5: "thin lanes",
    24: "prices",
}
"""By index in a wave. The other sessions publish only the mean."""
EXACT_SESSION_INTERVAL = 4
"""The first and every fourth session of a wave is exact. Each other one continues a protected topic."""
LATE_VERSION = 2
"""The version of a file that is submitted after the close."""
CORRECTING_SHARE = 0.03
INSUFFICIENT_INPUT_COUNT = 4
CHEATING_ORGANIZER_SESSION_COUNT = 3
"""Per wave: one for each of its lies."""
CANCELLATION_OFFSETS_SECONDS = {"cancelled while open": -3.0, "cancelled after its close": 0.5}
"""By kind, from the wave's close."""


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    nodes: int = 24
    degree: int = 8
    seed: int = 1
    hosts: tuple[str, ...] = (LOOPBACK_HOST,)
    first_port: int = 12000
    cheater_share: float = 0.02
    strategies: tuple[str, ...] = ("drift", "max-input", "withhold", "equivocate", "out-of-range", "silent")
    organizers: int = 3
    cheating_waves: int = 1
    lanes: int = 2000
    sessions: int = 40
    waves: int = 4
    wave_seconds: float = 45.0
    open_seconds: float = 15.0
    fault_seconds: float = 20.0
    mass_fault_seconds: float = 4.0
    mass_faults: tuple[str, ...] = ("pause-tenth", "pause-half", "kill-fifth", "kill-all")

    def count_cheaters(self) -> Counter[str]:
        cheater_count = math.ceil(self.cheater_share * self.nodes)
        strategies = itertools.islice(itertools.cycle(self.strategies), cheater_count)
        return Counter([*strategies, *[ORGANIZER_STRATEGY] * bool(self.cheating_waves)])

    def create_plan(self) -> ClusterPlan:
        cheaters = dict(self.count_cheaters())
        plan = create_plan(
            self.nodes, self.degree, cheaters, self.seed, self.hosts, first_port=self.first_port
        )
        return msgspec.structs.replace(plan, organizer_count=self.organizers + bool(self.cheating_waves))

    def get_close_seconds(self, wave: int) -> float:
        """Like all times of a run, it counts from the first announcement."""
        return wave * self.wave_seconds + self.open_seconds


@dataclass
class PlannedSession:
    number: int
    wave: int
    kind: str
    organizer: int
    topic: str
    mode: str
    period: str
    market: Market
    submitters: frozenset[int]
    correcting_members: list[int]
    """They submit two files. The first of them submits a third after the close, and the last withdraws."""

    @cached_property
    def document(self) -> bytes:
        fields = _get_session_fields(self.kind, self.market)
        return json.dumps(
            self.market.get_spec_document(
                self.topic, self.period, mode=self.mode, grace_seconds=1.2, **fields
            )
        ).encode()

    @cached_property
    def spec(self) -> SessionSpec:
        return decode_spec(self.document)

    def list_versions(self, member: int) -> list[int]:
        """Return the versions of its file that `member` submits while the session is open."""
        if member not in self.submitters:
            return []
        return [0, 1] if member in self.correcting_members else [0]

    def get_market(self, version: int) -> Market:
        """Return the market with this session's catalog that holds every member's file of `version`."""
        return replace(self.market, seed=self.market.seed + version)


def plan_sessions(settings: Settings) -> list[PlannedSession]:
    """Each wave has four further sessions: one with too few inputs, a cancelled one, and two for the locks.

    The latter repeat the period or the data of a session in the previous wave; in wave 0, of one in wave 0.
    A topic moves to the next organizer with each wave. The last `cheating_waves` also have a cheating
    organizer's sessions, which continue the topics of the others.
    """
    generator = random.Random(f"sessions {settings.seed}")
    members = range(settings.nodes)
    all_members = frozenset(members)
    # A max-input cheater is counted without a submission.
    insufficient_count = max(INSUFFICIENT_INPUT_COUNT - settings.count_cheaters()["max-input"], 0)
    sessions: list[PlannedSession] = []

    def add_session(
        wave: int,
        kind: str,
        period: str | None = None,
        market: Market | None = None,
        submitters: frozenset[int] = all_members,
        topic: str = "faults",
        organizer: int | None = None,
    ) -> None:
        number = len(sessions)
        market = market or generate_market(settings.nodes, settings.lanes, generator.getrandbits(32))
        if (
            kind == "thin lanes" and not market.period
        ):  # A large alliance otherwise has almost no withheld lane.
            market = replace(
                market, lane_popularity=market.lane_popularity * np.geomspace(1, 0.01, settings.lanes)
            )
        correcting = generator.sample(members, max(round(CORRECTING_SHARE * settings.nodes), 3))
        mode = "exact" if topic == "faults" else "protected"
        if organizer is None:
            organizer = (wave + sum(item.wave == wave for item in sessions)) % settings.organizers
        sessions.append(
            PlannedSession(
                number,
                wave,
                kind,
                organizer,
                topic,
                mode,
                period or str(number),
                market,
                submitters,
                correcting,
            )
        )

    def continue_topic(wave: int, kind: str, topic: str, organizer: int | None = None) -> None:
        markets = [item.market for item in sessions if item.topic == topic]
        market = markets[-1].advance_period() if markets else None
        add_session(wave, kind, market=market, topic=topic, organizer=organizer)

    for wave in range(settings.waves):
        for index in range(settings.sessions):
            # The kinds rotate through the modes from seed to seed.
            is_exact = index == 0 or (index + settings.seed - 1) % EXACT_SESSION_INTERVAL == 0
            if is_exact:
                add_session(wave, SESSION_KINDS.get(index, "mean"))
            else:
                continue_topic(wave, SESSION_KINDS.get(index, "mean"), f"faults-{index}")
        original = next(session for session in sessions if session.wave >= wave - 1)
        add_session(wave, "repeated period", period=original.period)
        add_session(wave, "repeated data", market=original.market)
        submitters = frozenset(generator.sample(members, insufficient_count))
        add_session(wave, "too few inputs", submitters=submitters)
        continue_topic(wave, list(CANCELLATION_OFFSETS_SECONDS)[wave % 2], "cancellations")
        if wave >= settings.waves - settings.cheating_waves:
            topics = dict.fromkeys(
                item.topic for item in sessions if item.kind == "mean" and item.topic != "faults"
            )
            names = [*topics, *(f"cheater-{index}" for index in range(CHEATING_ORGANIZER_SESSION_COUNT))]
            for topic in names[:CHEATING_ORGANIZER_SESSION_COUNT]:
                continue_topic(wave, "cheating organizer", topic, settings.organizers)
    return sessions


def _get_session_fields(kind: str, market: Market) -> dict[str, Any]:
    def get_price_fields(**objective: Any) -> dict[str, Any]:
        return {"max_volume": MAX_VOLUME, "objective": {"type": "quadratic", **objective}}

    def create_constraint(lanes: slice) -> dict[str, Any]:
        """Cap the sum of some prices below the sum of their usual costs."""
        limit = round(0.9 * market.base_costs[lanes].sum() / CENTS_PER_DOLLAR)
        return {"terms": dict.fromkeys(market.lane_names[lanes], 1), "max": limit}

    constraints = [create_constraint(lanes) for lanes in (slice(0, 2), slice(2, 5), slice(-3, None))]
    return {
        "prices": get_price_fields() | {"statistics": ["mean", "weighted_mean"]},
        "linked prices": get_price_fields(constraints=constraints),
        "tabulated prices": get_price_fields(below_cost_penalty=3),
        "ranks": {"statistics": ["mean", "trimmed_mean", "quartiles"]},
    }.get(kind, {})
