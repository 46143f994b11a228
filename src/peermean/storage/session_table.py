"""The table of an archive file by which sessions are listed and searched. It is derived from the records."""

import sqlite3

from peermean.files.periods import compute_period_key, compute_sort_key
from peermean.session_rows import PeriodRange, SessionFilter, SessionRow
from peermean.storage import search_blocks

SCHEMA = (
    search_blocks.SCHEMA
    + """
CREATE TABLE IF NOT EXISTS sessions (
    roster_version INTEGER, announced_at REAL, id BLOB, topic TEXT, period TEXT, status TEXT,
    finished_at REAL, normalized_name TEXT, search_text TEXT, period_key BLOB
);
CREATE UNIQUE INDEX IF NOT EXISTS sessions_by_id ON sessions (id, announced_at);
CREATE INDEX IF NOT EXISTS sessions_by_position ON sessions (roster_version, announced_at, id);
CREATE INDEX IF NOT EXISTS sessions_by_topic ON sessions (topic, roster_version, announced_at, id);
CREATE INDEX IF NOT EXISTS sessions_by_date ON sessions (topic, period_key, roster_version, announced_at, id);
CREATE INDEX IF NOT EXISTS sessions_by_period ON sessions (period);
CREATE INDEX IF NOT EXISTS sessions_by_name ON sessions (normalized_name);
CREATE INDEX IF NOT EXISTS sessions_by_finish ON sessions (finished_at);
CREATE INDEX IF NOT EXISTS refused_sessions ON sessions (status) WHERE status = 'refused';
"""
)

_Condition = tuple[str, tuple[object, ...]]
"""An SQL expression and its parameters."""
_ID_LENGTH = 64
_POSITION_COLUMNS = "roster_version, announced_at, id"
_POSITION_ORDER = "roster_version DESC, announced_at DESC, id DESC"


def insert_row(connection: sqlite3.Connection, row: SessionRow) -> None:
    cursor = connection.execute(
        "REPLACE INTO sessions VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", _list_columns(row)
    )
    search_blocks.add_summary(connection, cursor.lastrowid or 0, _summarize_text(row))


def delete_row(connection: sqlite3.Connection, row: SessionRow) -> None:
    connection.execute("DELETE FROM sessions WHERE (announced_at, id) = (?, ?)", row[1:3])


def select_rows(connection: sqlite3.Connection, query: SessionFilter) -> list[SessionRow]:
    conditions: list[_Condition] = [("1", ())]
    conditions += [("instr(search_text, ?)", (word,)) for word in query.words]
    for column in ("topic", "period", "normalized_name"):
        if (value := getattr(query, column)) is not None:
            conditions.append((f"{column} = ?", (value,)))
    if query.before is not None:
        conditions.append((f"({_POSITION_COLUMNS}) < (?, ?, ?)", query.before))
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
    if query.finished_since is not None:
        return _execute_selection(connection, conditions, "finished_at DESC", query.limit)
    if query.words and not (query.topic or query.period or query.id_prefix):
        return _search_rows(connection, conditions, query)
    return _execute_selection(connection, conditions, _POSITION_ORDER, query.limit)


def select_period_rows(connection: sqlite3.Connection, query: PeriodRange) -> list[SessionRow]:
    """Return the rows of `query` in both orders of `sort_period_indexes`, and two that select the order.

    All periods have one format if those with the lowest and the highest key do. Rows may be repeated.
    """
    results: list[_Condition] = [("topic = ? AND status = 'done'", (query.topic,))]
    lowest_rows = _execute_selection(connection, results, "period_key", 1)
    if any(compute_sort_key(row.period) != compute_period_key(row.period) for row in lowest_rows):
        return _execute_selection(connection, results, _POSITION_ORDER, None)  # The index lacks their order.
    by_position, by_date = list(results), list(results)
    if (last := query.last) is not None:
        by_position.append((f"({_POSITION_COLUMNS}) <= (?, ?, ?)", last.position))
        bound = compute_period_key(last.period), *last.position
        by_date.append((f"(period_key, {_POSITION_COLUMNS}) <= (?, ?, ?, ?)", bound))
    return [
        *_execute_selection(connection, by_position, _POSITION_ORDER, query.result_count),
        *_execute_selection(connection, by_date, f"period_key DESC, {_POSITION_ORDER}", query.result_count),
        *lowest_rows,
        *_execute_selection(connection, results, "period_key DESC", 1),
    ]


def _search_rows(
    connection: sqlite3.Connection, conditions: list[_Condition], query: SessionFilter
) -> list[SessionRow]:
    rows: list[SessionRow] = []
    for row_id_bounds, summary in search_blocks.find_blocks(connection, query.words):
        if query.limit and len(rows) >= query.limit:
            rows = query.sort_and_limit(rows)
            if summary.newest < rows[0][:2]:
                break
        if query.before is None or summary.oldest <= query.before[:2]:
            in_block = [*conditions, ("rowid BETWEEN ? AND ?", row_id_bounds)]
            rows += _execute_selection(connection, in_block, _POSITION_ORDER, query.limit, "NOT INDEXED")
    return query.sort_and_limit(rows)[::-1]


def _execute_selection(
    connection: sqlite3.Connection,
    conditions: list[_Condition],
    order: str,
    limit: int | None,
    index_clause: str = "",
) -> list[SessionRow]:
    rows = connection.execute(
        f"SELECT {', '.join(SessionRow._fields)} FROM sessions {index_clause} "
        f"WHERE {' AND '.join(text for text, _ in conditions)} ORDER BY {order} LIMIT ?",
        [*(value for _, values in conditions for value in values), limit or -1],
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
        "SELECT rowid, * FROM sessions WHERE (announced_at, id) = (?, ?)", row[1:3]
    ).fetchone()
    return (
        stored is not None
        and stored[1:] == _list_columns(row)
        and search_blocks.has_summary(connection, stored[0], _summarize_text(row))
    )


def _list_columns(row: SessionRow) -> tuple[object, ...]:
    return *row, row.search_text, compute_period_key(row.period)


def _summarize_text(row: SessionRow) -> search_blocks.Summary:
    return search_blocks.Summary.from_session(row[:2], row.topic, f"{row.period} {row.status}")
