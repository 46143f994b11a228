"""The sessions of a run. Each wave is one period of the realistic burst, and small probe sessions."""

import argparse
import json
import random
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np

from benchmarks.burst.workload import Workload
from benchmarks.fault_load.settings import Settings
from peermean.statistics.spec import SessionSpec, decode_spec
from peermean.testing.freight import CENTS_PER_DOLLAR, MAX_VOLUME, Market, generate_market

STATISTICS_KINDS = ("linked prices", "ranks", "tabulated prices", "prices", "thin lanes")
EXACT_TOPIC = "exact"
LATE_VERSION = 2
"""The version of a file that is submitted after the close."""
REVISED_VERSION = 3
"""The version of a file that is submitted after a backup."""
RACING_VERSION = 4
"""The version of a file that is submitted at the close, or when a node returns during the session."""
CORRECTING_SHARE = 0.03
INSUFFICIENT_INPUT_COUNT = 4
CHEATING_ORGANIZER_SESSION_COUNT = 2
PROBE_DELAY_SECONDS = 2.0
"""Probes close this long after the burst, so that they do not take its first slot."""
CANCELLATION_OFFSETS_SECONDS = {"cancelled while open": -5.0, "cancelled after its close": 0.5}
"""By kind, from the session's `close_seconds`."""


@dataclass
class PlannedSession:
    number: int
    wave: int
    kind: str
    organizer: int
    topic: str
    period: str
    close_seconds: float
    fields: dict[str, Any]
    """The session document without its topic, period and lanes."""
    market: Market
    submitters: frozenset[int]
    correcting_members: list[int]
    """They submit two files. The first of them submits a third after the close, and the last withdraws."""

    @property
    def racing_members(self) -> list[int]:
        """They correct or withdraw their input after `close_seconds`."""
        return self.correcting_members[1:-1:3]

    @cached_property
    def document(self) -> bytes:
        return json.dumps(self.market.get_spec_document(self.topic, self.period, **self.fields)).encode()

    @cached_property
    def spec(self) -> SessionSpec:
        return decode_spec(self.document)

    def apply_announcement(self, period: str, closes_at: float | None) -> "PlannedSession":
        """Return the session as announced. A forking organizer announces it with a second `period`."""
        return replace(self, period=period, fields=self.fields | {"closes_at": closes_at})

    def list_versions(self, member: int) -> list[int]:
        """Return the versions of its file that `member` submits while the session is open."""
        if member not in self.submitters:
            return []
        return [0, 1] if member in self.correcting_members else [0]

    def get_market(self, version: int) -> Market:
        """Return the market with this session's catalog that holds every member's file of `version`."""
        return replace(self.market, seed=self.market.seed + (version << 48))


def plan_sessions(settings: Settings) -> list[PlannedSession]:
    planner = _SessionPlanner(settings)
    for wave in range(settings.waves):
        planner.add_burst(wave)
        planner.add_probes(wave)
    planner.add_shared_lane_probes()
    planned_kinds = {session.kind for session in planner.sessions}
    kinds = set(settings.session_kinds) or planned_kinds
    if unknown_kinds := sorted(kinds - planned_kinds):
        raise ValueError(f"session_kinds {unknown_kinds} are not among {sorted(planned_kinds)}")
    sessions = (session for session in planner.sessions if session.kind in kinds)
    return [replace(session, number=number) for number, session in enumerate(sessions)]


class _SessionPlanner:
    def __init__(self, settings: Settings) -> None:
        self.sessions: list[PlannedSession] = []
        self._settings = settings
        self._generator = random.Random(f"sessions {settings.seed}")
        self._workload = Workload(settings.plan)
        self._members = frozenset(range(settings.nodes))

    def add_burst(self, wave: int) -> None:
        """In the first `cheating_waves`, a cheating organizer announces some of the same topics."""
        settings = self._settings
        options = argparse.Namespace(
            workload="realistic",
            session_count=settings.sessions,
            lanes=settings.lanes,
            dense=False,
            session_fields={},
        )
        for index, item in enumerate(self._workload.create_sessions(options)):
            fields = json.loads(item.document)
            topic, _, _ = map(fields.pop, ("topic", "period", "lanes"))
            common = {"fields": fields, "close_seconds": settings.get_close_seconds(wave)}
            self._add_session(wave, "burst", topic, item.market, **common)
            if wave < settings.cheating_waves and index < CHEATING_ORGANIZER_SESSION_COUNT:
                common["organizer"] = settings.cheating_organizer
                self._add_session(wave, "cheating organizer", topic, item.market, **common)

    def add_probes(self, wave: int) -> None:
        """The repeats have the period or data of the previous wave's exact session, if there is one."""
        settings = self._settings
        self._add_session(wave, "exact", EXACT_TOPIC)
        original = next(item for item in self.sessions if item.kind == "exact" and item.wave >= wave - 1)
        self._add_session(wave, "repeated period", EXACT_TOPIC, period=original.period)
        self._add_session(wave, "repeated data", EXACT_TOPIC, original.market)
        # A max-input cheater is counted without a submission.
        input_count = max(INSUFFICIENT_INPUT_COUNT - settings.plan.cheaters.get("max-input", 0), 0)
        submitters = frozenset(self._generator.sample(range(settings.nodes), input_count))
        self._add_session(wave, "too few inputs", EXACT_TOPIC, submitters=submitters)
        for index, kind in enumerate(STATISTICS_KINDS):
            self._add_session(wave, kind, kind if (wave + index) % 3 else EXACT_TOPIC)
        self._add_session(wave, list(CANCELLATION_OFFSETS_SECONDS)[wave % 2], "cancellations")
        self._add_session(wave, "unchanged costs", "unchanged costs")
        self._add_session(wave, "scheduled", "scheduled", organizer=settings.scheduling_organizer)
        fields = {"mode": "protected", "grace_seconds": settings.grace_seconds}
        self._add_session(wave, "long grace", "long grace", fields=fields)

    def add_shared_lane_probes(self) -> None:
        """Add one session per wave. Their catalogs share only the first lane, whose costs never change."""
        market = self._create_probe_market("shared lane", "shared lane")
        shared_name, *other_names = market.lane_names
        for wave in range(self._settings.waves):
            names = [shared_name, *(f"{name}{wave}" for name in other_names)]
            self._add_session(wave, "shared lane", "shared lane", replace(market, lane_names=names))

    def _add_session(
        self, wave: int, kind: str, topic: str, market: Market | None = None, **changes: Any
    ) -> None:
        settings, number = self._settings, len(self.sessions)
        market = market or self._create_probe_market(kind, topic)
        session = PlannedSession(
            number,
            wave,
            kind,
            number % settings.organizers,
            topic,
            str(number),
            settings.get_close_seconds(wave) + PROBE_DELAY_SECONDS,
            {"mode": "exact" if topic == EXACT_TOPIC else "protected"} | _get_session_fields(kind, market),
            market,
            self._members,
            self._generator.sample(range(settings.nodes), max(round(CORRECTING_SHARE * settings.nodes), 3)),
        )
        self.sessions.append(replace(session, **changes))

    def _create_probe_market(self, kind: str, topic: str) -> Market:
        markets = [item.market for item in self.sessions if item.topic == topic != EXACT_TOPIC]
        if markets:
            return markets[-1] if kind == "unchanged costs" else markets[-1].advance_period()
        lane_count = self._settings.probe_lanes
        market = generate_market(self._settings.nodes, lane_count, self._generator.getrandbits(32))
        if kind != "thin lanes":
            return market
        # A large alliance otherwise has almost no withheld lane.
        return replace(market, lane_popularity=market.lane_popularity * np.geomspace(1, 0.01, lane_count))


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
