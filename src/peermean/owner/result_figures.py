"""The figures of results by column, cached in memory and, for a topic's latest periods, in the store.

Deriving them from an outcome takes about 7 ms, but only 1 ms together with the history (journal/archive.md).
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import get_args

import msgspec
import numpy as np

from peermean.api.documents import DEFAULT_PERIOD_COUNT
from peermean.crypto.hashing import compute_digest
from peermean.files.reports.results import ResultDocument, describe_protections, label_protections
from peermean.membership.roster import Roster
from peermean.owner.sessions import MemberSessions, MemberStore
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.sessions.outcome import (
    Outcome,
    compute_result,
    decode_outcome,
    is_frozen_outcome,
    read_announcement,
)
from peermean.statistics.results import SessionResult, WithheldReason
from peermean.statistics.spec import FloatArray, IntegerArray, SessionSpec, decode_encoded_spec
from peermean.statistics.vector.columns import LaneColumns

EXTRA_DECIMALS = 2
"""A compared figure has this many more decimals than a cost."""
MAX_CACHED_RESULTS = 32
STORED_PERIOD_COUNT = DEFAULT_PERIOD_COUNT + 1
MAX_STORED_RESULTS = 64 * STORED_PERIOD_COUNT
"""Each checkpoint of the store rewrites their keys."""
FIGURES_PREFIX = "node/figures/"
_WITHHELD_REASONS = (None, *get_args(WithheldReason))
_IMPLIED_STATISTICS = ("mean", "median")
"""A protected result has the mean, and one with quartiles has the median, even if they were not requested."""


class ResultFigures(msgspec.Struct, frozen=True):
    """The part of a result that comparisons use."""

    counts: bytes
    reason_indexes: bytes
    columns: dict[str, bytes]
    statistics: list[str]
    """The columns that hold a statistic, the default one first."""
    protections: str
    notes: list[str]

    def read_column(self, name: str) -> FloatArray:
        """`name` is `margin` or one of `statistics`. A withheld figure is NaN."""
        return np.frombuffer(self.columns[name], "<f8")

    def read_margins(self, statistic: str) -> FloatArray:
        """Return NaN for a `statistic` that has no margin in this result."""
        name = "margin" if statistic == "mean" else f"{statistic}_margin"
        return self.read_column(name) if name in self.columns else self.read_column("margin") * np.nan

    def list_counts(self, indexes: IntegerArray) -> list[int]:
        counts: list[int] = np.frombuffer(self.counts, "<i4")[indexes].tolist()
        return counts

    def list_withheld_reasons(self, indexes: IntegerArray) -> list[str | None]:
        return [_WITHHELD_REASONS[self.reason_indexes[index]] for index in indexes.tolist()]


class FigureCache:
    """Results never change, so an entry is invalid only for another `software_version`."""

    def __init__(self, sessions: MemberSessions, store: MemberStore, software_version: str) -> None:
        self._sessions = sessions
        self._store = store
        self._prefix = f"{FIGURES_PREFIX}{software_version}/"
        self._cached_figures: dict[str, ResultFigures] = {}
        for key in store.list_recent_keys(FIGURES_PREFIX):
            if not key.startswith(self._prefix):
                store.delete_prefix(key)
        for key in store.list_lost_keys(FIGURES_PREFIX):
            store.delete_prefix(key)
        self._topic_prefixes = {
            key[: key.rindex("/") + 1]: None for key in store.list_recent_keys(self._prefix)
        }
        """Those with stored figures, the least recently written first."""

    def create_writer(self, part: SessionPart) -> Callable[[LaneColumns], None] | None:
        """Return None for figures that await a request.

        Those are all figures until the owner's first comparison, because they add half to a history's time.
        Ranks and prices take 10 to 30 ms, and a topic may have only one period.
        """
        spec, progress = part.plan.spec, part.progress
        is_expensive = spec.needs_buckets or spec.objective is not None
        if not self._topic_prefixes or is_expensive or not progress.history_generation:
            return None
        store_figures = partial(
            self._store_figures, spec.topic, progress.session_id.hex(), progress.history_generation
        )
        return lambda lanes: store_figures(describe_figures(part, lanes))

    async def load_figures(self, topic: str, session_id: str) -> ResultFigures:
        """Raise the error of a session without a result."""
        cache = self._cached_figures
        figures = cache.pop(session_id, None) or self._read_figures(topic, session_id)
        if figures is None:
            await self._sessions.load_session(session_id)
            roster, outcome = self._sessions.get_roster(session_id), self._sessions.get_outcome(session_id)
            generation, figures = await asyncio.to_thread(derive_figures, roster, outcome)
            self._store_figures(topic, session_id, generation, figures)
        cache[session_id] = figures
        if len(cache) > MAX_CACHED_RESULTS:
            del cache[next(iter(cache))]
        return figures

    def _read_figures(self, topic: str, session_id: str) -> ResultFigures | None:
        for key in self._store.list_recent_keys(self._get_topic_prefix(topic)):
            if key.endswith(session_id[:32]) and (stored := self._store.read(key)):
                return msgspec.msgpack.decode(stored, type=ResultFigures)
        return None

    def _store_figures(self, topic: str, session_id: str, generation: int, figures: ResultFigures) -> None:
        """A topic keeps the figures with the highest history generations."""
        store, prefix = self._store, self._get_topic_prefix(topic)
        store.write(f"{prefix}{generation:08x}-{session_id[:32]}", msgspec.msgpack.encode(figures))
        for key in store.list_recent_keys(prefix)[:-STORED_PERIOD_COUNT]:
            store.delete_prefix(key)
        self._topic_prefixes[prefix] = self._topic_prefixes.pop(prefix, None)
        if len(store.list_recent_keys(self._prefix)) > MAX_STORED_RESULTS:
            store.delete_prefix(evicted_prefix := next(iter(self._topic_prefixes)))
            del self._topic_prefixes[evicted_prefix]

    def _get_topic_prefix(self, topic: str) -> str:
        return f"{self._prefix}{compute_digest('topic', topic)[:6].hex()}/"


def derive_figures(roster: Roster, encoded_outcome: bytes) -> tuple[int, ResultFigures]:
    """Return the outcome's history generation and its figures."""
    outcome = decode_outcome(encoded_outcome)
    generation = outcome.progress.history_generation if outcome else 0
    if not isinstance(outcome, Outcome) or is_frozen_outcome(encoded_outcome):
        spec = decode_encoded_spec(read_announcement(encoded_outcome)[1])
        return generation, extract_figures(compute_result(roster, encoded_outcome), spec)
    totals = (part := outcome.create_part(roster)).totals
    lanes = part.layout.decode_statistics(totals.total, totals.opened_groups, part.opening.prices)
    return generation, describe_figures(part, lanes)


def describe_figures(part: SessionPart, lanes: LaneColumns) -> ResultFigures:
    protections = msgspec.to_builtins(part.plan.describe_protections(part.totals, part.opening.prices))
    return _encode_figures(
        part.plan.spec, lanes, {"protections": protections, "lanes": [{"withheld_reason": None}]}
    )


def extract_figures(result: SessionResult, spec: SessionSpec) -> ResultFigures:
    """Like `describe_figures`, for every outcome format, but slower."""
    lanes = (document := msgspec.to_builtins(result))["lanes"]
    columns = {
        name: np.array([lane.get(name) for lane in lanes], float)
        for name in ("margin", *_list_requested_statistics(spec))
    }
    for name in (*_IMPLIED_STATISTICS, "price_margin"):
        if any(lane.get(name) is not None for lane in lanes):
            columns[name] = np.array([lane.get(name) for lane in lanes], float)
    counts, reasons = ([lane.get(name) for lane in lanes] for name in ("count", "withheld_reason"))
    return _encode_figures(
        spec, LaneColumns(np.array(counts), np.ones(len(lanes), bool), columns, reasons), document
    )


def _list_requested_statistics(spec: SessionSpec) -> list[str]:
    statistics = ["price"] if spec.objective is not None and not spec.needs_fleet else []
    for name in spec.statistics:
        statistics += ["first_quartile", "third_quartile"] if name == "quartiles" else [name]
    return statistics


def _encode_figures(spec: SessionSpec, lanes: LaneColumns, document: ResultDocument) -> ResultFigures:
    """`document` needs only the result's protections and the fields of its first lane."""
    statistics = _list_requested_statistics(spec)
    statistics += [name for name in _IMPLIED_STATISTICS if name in lanes.columns and name not in statistics]
    columns = {
        name: np.where(lanes.is_published, lanes.columns.get(name, np.nan) + 0.0, np.nan)
        .astype("<f8")
        .tobytes()
        for name in ("margin", *statistics, *lanes.columns.keys() & {"price_margin"})
    }
    counts, reason_indexes = (
        lanes.counts.astype("<i4").tobytes(),
        bytes(map(_WITHHELD_REASONS.index, lanes.withheld_reasons)),
    )
    return ResultFigures(
        counts,
        reason_indexes,
        columns,
        statistics,
        label_protections(document),
        describe_protections(document),
    )


def round_figures(values: FloatArray, decimals: int) -> FloatArray:
    """Apply `round` to each value. `np.round` alone differs near ties, because it scales the values first."""
    scaled = values * 10.0**decimals
    rounded: FloatArray = np.rint(scaled) / 10.0**decimals
    is_near_tie = np.abs(scaled - np.floor(scaled) - 0.5) <= 1e-15 * np.abs(scaled)
    rounded[is_near_tie] = [round(value, decimals) for value in values[is_near_tie].tolist()]
    return rounded + 0.0  # The sum turns -0.0 into 0.0.
