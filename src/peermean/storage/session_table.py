"""The table of an archive file by which sessions are listed and searched. It is derived from the records."""

import math
import sqlite3
from dataclasses import dataclass
from typing import NamedTuple

SCHEMA = """
CREATE TABLE IF NOT EXISTS sessions (
    roster_version INTEGER, announced_at REAL, id BLOB, topic TEXT, period TEXT, status TEXT,
    finished_at REAL, normalized_name TEXT, search_text TEXT
);
CREATE UNIQUE INDEX IF NOT EXISTS sessions_by_id ON sessions (id, announced_at);
CREATE INDEX IF NOT EXISTS sessions_by_position ON sessions (roster_version, announced_at, id, search_text);
-- A covering index, because each comparison reads all rows of its topic.
CREATE INDEX IF NOT EXISTS sessions_by_topic ON sessions (
    topic, roster_version, announced_at, id, period, status, finished_at, normalized_name
);
CREATE INDEX IF NOT EXISTS sessions_by_period ON sessions (period);
CREATE INDEX IF NOT EXISTS sessions_by_name ON sessions (normalized_name);
CREATE INDEX IF NOT EXISTS sessions_by_finish ON sessions (finished_at);
CREATE INDEX IF NOT EXISTS refused_sessions ON sessions (status) WHERE status = 'refused';
"""

Position = tuple[int, float, bytes]
_ID_LENGTH = 64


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
        """The condition of `select_rows`, for sessions that are not archived yet."""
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


def insert_row(connection: sqlite3.Connection, row: SessionRow) -> None:
    connection.execute("REPLACE INTO sessions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", (*row, row.search_text))


def delete_row(connection: sqlite3.Connection, row: SessionRow) -> None:
    connection.execute("DELETE FROM sessions WHERE (announced_at, id) = (?, ?)", row[1:3])


def select_rows(connection: sqlite3.Connection, query: SessionFilter) -> list[SessionRow]:
    conditions: list[tuple[str, tuple[object, ...]]] = [("1", ())]
    conditions += [("instr(search_text, ?)", (word,)) for word in query.words]
    for column in ("topic", "period", "normalized_name"):
        if (value := getattr(query, column)) is not None:
            conditions.append((f"{column} = ?", (value,)))
    if query.before is not None:
        conditions.append(("(roster_version, announced_at, id) < (?, ?, ?)", query.before))
    if query.id_prefix.strip("0123456789abcdef"):
        return []
    if query.id_prefix:
        bounds = tuple(bytes.fromhex(query.id_prefix.ljust(_ID_LENGTH, digit)) for digit in "0f")
        conditions.append(("id BETWEEN ? AND ?", bounds))
    if query.finished_since is not None:
        conditions.append(("finished_at >= ?", (query.finished_since,)))
    if (versions := query.roster_versions) is not None:
        # The unary plus keeps the planner from choosing an index for this unselective condition.
        conditions.append((f"+roster_version IN ({', '.join('?' * len(versions))})", versions))
    by_position = query.finished_since is None
    order = "roster_version DESC, announced_at DESC, id DESC" if by_position else "finished_at DESC"
    rows = connection.execute(
        f"SELECT {', '.join(SessionRow._fields)} FROM sessions "
        f"WHERE {' AND '.join(text for text, _ in conditions)} ORDER BY {order} LIMIT ?",
        [*(value for _, values in conditions for value in values), query.limit or -1],
    )
    return list(map(SessionRow._make, rows))


def count_rows(connection: sqlite3.Connection) -> dict[str, int]:
    """Return the number of sessions by status."""
    total_count, refused_count = connection.execute(
        "SELECT (SELECT count(*) FROM sessions), (SELECT count(*) FROM sessions WHERE status = 'refused')"
    ).fetchone()
    return {"done": total_count - refused_count, "refused": refused_count}


def has_row(connection: sqlite3.Connection, row: SessionRow) -> bool:
    stored = connection.execute(
        "SELECT * FROM sessions WHERE (announced_at, id) = (?, ?)", row[1:3]
    ).fetchone()
    return bool(stored == (*row, row.search_text))
