"""The rows by which sessions are listed and searched, and the queries on them."""

import math
from dataclasses import dataclass
from typing import NamedTuple

from peermean.files.periods import sort_period_indexes

Position = tuple[int, float, bytes]


class SessionRow(NamedTuple):
    """Rows compare in the order of the session list."""

    roster_version: int
    announced_at: float
    id: bytes
    topic: str
    period: str
    status: str
    finished_at: float
    """Infinite for an unfinished session."""
    normalized_name: str

    @property
    def position(self) -> Position:
        return self[:3]

    @property
    def search_text(self) -> str:
        return f"{self.topic} {self.period} {self.status}".casefold()


class PeriodRange(NamedTuple):
    """The `result_count` results of `topic` that end with `last`, or its latest ones."""

    topic: str
    result_count: int
    last: SessionRow | None = None

    def sort_and_limit(self, rows: list[SessionRow]) -> list[SessionRow]:
        """`rows` may have repeated and other sessions."""
        rows = self.select_results(rows)
        return self.limit_rows([rows[index] for index in sort_period_indexes([row.period for row in rows])])

    def select_results(self, rows: list[SessionRow]) -> list[SessionRow]:
        return sorted(
            {row.id: row for row in rows if row.topic == self.topic and row.status == "done"}.values()
        )

    def limit_rows(self, rows: list[SessionRow]) -> list[SessionRow]:
        stop = [row.id for row in rows].index(self.last.id) + 1 if self.last else len(rows)
        return rows[:stop][-self.result_count :]


@dataclass(frozen=True)
class SessionFilter:
    """Selects the last `limit` matches, by position or, with `finished_since`, by finish time."""

    limit: int | None = None
    before: Position | None = None
    id_prefix: str = ""
    topic: str | None = None
    period: str | None = None
    normalized_name: str | None = None
    words: tuple[str, ...] = ()
    finished_since: float | None = None
    roster_versions: tuple[int, ...] | None = None

    def is_match(self, row: SessionRow) -> bool:
        """The condition of `session_table.select_rows`, for sessions that are not archived yet."""
        return (
            (self.before is None or row.position < self.before)
            and row.id.hex().startswith(self.id_prefix)
            and self.topic in (None, row.topic)
            and self.period in (None, row.period)
            and self.normalized_name in (None, row.normalized_name)
            and all(word in row.search_text for word in self.words)
            and (self.finished_since is None or self.finished_since <= row.finished_at < math.inf)
            and (self.roster_versions is None or row.roster_version in self.roster_versions)
        )

    def sort_and_limit(self, rows: list[SessionRow]) -> list[SessionRow]:
        rows = sorted(rows) if self.finished_since is None else sorted(rows, key=lambda row: row.finished_at)
        return rows if self.limit is None else rows[-self.limit :]
