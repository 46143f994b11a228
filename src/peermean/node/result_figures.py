"""The figures of results by column, cached in memory and, for each topic's latest periods, on disk.

Deriving a result takes about 10 ms, and even one of its lanes half of that (journal/archive.md).
"""

import asyncio
import logging
import operator
from collections.abc import Callable, Sequence
from typing import Any, get_args

import msgspec
import numpy as np

from peermean.api.documents import DEFAULT_PERIOD_COUNT
from peermean.errors import PeermeanError
from peermean.files.results import describe_protections, label_protections
from peermean.node.archive_tables import locate_tables
from peermean.node.sessions import SessionService
from peermean.statistics.results import SessionResult, WithheldReason
from peermean.statistics.spec import FloatArray, IntegerArray, SessionSpec
from peermean.storage.compression import Similarity, TabularValue
from peermean.storage.session_table import PeriodRange
from peermean.storage.topic_cache import TopicCache

EXTRA_DECIMALS = 2
"""A compared figure has this many more decimals than a cost."""
MAX_CACHED_RESULTS = 32
STORED_PERIOD_COUNT = DEFAULT_PERIOD_COUNT + 1
MIN_STORED_PERIOD_COUNT = 4
"""A shorter history is derived fast enough."""
PRECOMPUTATION_INTERVAL_SECONDS = 2.0
"""One result per interval takes under 1% of a core."""
_MAX_TOPICS_PER_INTERVAL = 4
_RECENT_SESSION_COUNT = 1000
"""After a start, the topics of this many sessions are checked for missing figures."""
_WITHHELD_REASONS = (None, *get_args(WithheldReason))

logger = logging.getLogger(__name__)


class ResultFigures(msgspec.Struct, frozen=True):
    """The part of a result that comparisons use."""

    columns: dict[str, bytes]
    statistics: list[str]
    """The columns that hold a statistic, the default one first."""
    protections: str
    notes: list[str]

    def read_column(self, name: str) -> FloatArray:
        """`name` is `count`, `margin` or one of `statistics`. A withheld figure is NaN."""
        return np.frombuffer(self.columns[name], "<f8")

    def encode_tables(self) -> TabularValue:
        data = msgspec.msgpack.encode(self)
        arrays = [(column, np.dtype("<f8"), Similarity.NONE) for column in self.columns.values()]
        return TabularValue(data, locate_tables(data, lambda _: arrays))

    def list_withheld_reasons(self, indexes: IntegerArray) -> list[str | None]:
        return [_WITHHELD_REASONS[code] for code in self.read_column("reason")[indexes].astype(int).tolist()]


class FigureCache:
    """Results never change, so no entry is ever invalid."""

    def __init__(self, sessions: SessionService, disk_cache: TopicCache) -> None:
        self._sessions = sessions
        self._disk_cache = disk_cache
        self._cached_figures: dict[bytes, ResultFigures] = {}
        self._pending_topics: dict[str, None] = {}
        self._last_finish_seconds = 0.0
        self._is_first_pass = True
        self._is_in_use = disk_cache.has_file()
        """Whether the owner has ever requested a comparison. Other nodes spend no CPU on figures."""
        self._has_status_changed = True

    def handle_status_change(self, _session_id: str) -> None:
        self._has_status_changed = True

    async def load_figures(self, session_ids: Sequence[bytes]) -> list[ResultFigures]:
        """Raise the error of a session without a result."""
        cache, self._is_in_use = self._cached_figures, True
        figures = {key: cache[key] for key in session_ids if key in cache}
        if missing_ids := [key for key in session_ids if key not in figures]:
            stored = await asyncio.to_thread(self._disk_cache.read_values, missing_ids)
            for key in missing_ids:
                figures[key] = (
                    msgspec.msgpack.decode(stored[key], type=ResultFigures)
                    if key in stored
                    else await self._derive_figures(key.hex())
                )
        for key in session_ids:
            cache[key] = cache.pop(key, figures[key])
            if len(cache) > MAX_CACHED_RESULTS:
                del cache[next(iter(cache))]
        return [figures[key] for key in session_ids]

    async def run_precomputation(self, is_busy: Callable[[], bool]) -> None:
        """Store the latest figures of each topic with a new result, until cancelled."""
        while True:
            await asyncio.sleep(PRECOMPUTATION_INTERVAL_SECONDS)
            try:
                if not is_busy():
                    await self.precompute_next_result()
            except PeermeanError:
                pass  # The node is starting, or fetching a lost outcome.
            except Exception:  # One result must not stop every node that derives it.
                logger.exception("cannot precompute the figures of a result")

    async def precompute_next_result(self) -> bool:
        """Return whether one was stored."""
        if not self._is_in_use:
            return False
        if self._has_status_changed:
            rows = self._sessions.find_finished_rows(self._last_finish_seconds, _RECENT_SESSION_COUNT)
            self._pending_topics |= dict.fromkeys(row.topic for row in rows)
            self._last_finish_seconds, self._has_status_changed = rows[-1].finished_at if rows else 0.0, False
            result_ids = [row.id for row in rows if row.status == "done"] if self._is_first_pass else []
            self._is_first_pass = False
            if result_ids:  # A process's first derivation also compiles layouts and hashes lane names.
                await self._derive_figures(result_ids[-1].hex())
        for _ in range(min(len(self._pending_topics), _MAX_TOPICS_PER_INTERVAL)):
            topic = self._pending_topics.popitem()[0]
            if await self._store_missing_period(topic):
                self._pending_topics[topic] = None
                return True
        return False

    async def _store_missing_period(self, topic: str) -> bool:
        """Return whether one was stored."""
        session_ids = [row.id for row in self._sessions.find_periods(PeriodRange(topic, STORED_PERIOD_COUNT))]
        if len(session_ids) < MIN_STORED_PERIOD_COUNT:
            return False
        missing_ids = await asyncio.to_thread(self._disk_cache.retain_values, topic, session_ids)
        if not missing_ids:
            return False
        value = (await self._derive_figures(missing_ids[-1].hex())).encode_tables()
        return await asyncio.to_thread(self._disk_cache.write_value, topic, missing_ids[-1], value)

    async def _derive_figures(self, session_id: str) -> ResultFigures:
        result = await self._sessions.compute_result(session_id, has_bounds=False)
        return await asyncio.to_thread(extract_figures, result, self._sessions.get_spec(session_id))


def extract_figures(result: SessionResult, spec: SessionSpec) -> ResultFigures:
    def list_values(name: str) -> list[Any]:
        values = list(map(operator.attrgetter(name), result.lanes))
        return [None] * len(values) if values[0] is msgspec.UNSET else values

    statistics = ["price"] if spec.objective is not None else []
    for name in spec.statistics:
        statistics += ["first_quartile", "third_quartile"] if name == "quartiles" else [name]
    columns = {name: np.array(list_values(name), "<f8") for name in ("count", "margin", *statistics)}
    columns["margin"] = round_figures(columns["margin"], spec.decimals + EXTRA_DECIMALS)
    columns["reason"] = np.array(list(map(_WITHHELD_REASONS.index, list_values("withheld_reason"))), "<f8")
    document = msgspec.to_builtins(msgspec.structs.replace(result, lanes=result.lanes[:1]))
    encoded_columns = {name: column.tobytes() for name, column in columns.items()}
    return ResultFigures(
        encoded_columns, statistics, label_protections(document), describe_protections(document)
    )


def round_figures(values: FloatArray, decimals: int) -> FloatArray:
    """Apply `round` to each value. `np.round` alone differs near ties, because it scales the values first."""
    scaled = values * 10.0**decimals
    rounded: FloatArray = np.rint(scaled) / 10.0**decimals
    is_near_tie = np.abs(scaled - np.floor(scaled) - 0.5) <= 1e-15 * np.abs(scaled)
    rounded[is_near_tie] = [round(value, decimals) for value in values[is_near_tie].tolist()]
    return rounded + 0.0  # The sum turns -0.0 into 0.0.
