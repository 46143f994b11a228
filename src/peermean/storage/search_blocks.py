"""A block range index of the session table. A substring search reads only the blocks that can match."""

import sqlite3
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, Self

BLOCK_SIZE = 256
"""The number of consecutive row IDs with one summary. A deleted row stays in it."""
SCHEMA = """
CREATE TABLE IF NOT EXISTS search_blocks (
    id INTEGER PRIMARY KEY, oldest_version INTEGER, oldest_time REAL,
    newest_version INTEGER, newest_time REAL, topics TEXT, other_words TEXT
);
"""


class Summary(NamedTuple):
    """`oldest` and `newest` are a roster version and an announcement time. The texts are sets of lines."""

    oldest: tuple[int, float]
    newest: tuple[int, float]
    topics: str
    other_words: str

    @classmethod
    def from_session(cls, position: tuple[int, float], topic: str, other_text: str) -> Self:
        return cls(
            position, position, " ".join(topic.casefold().split()), "\n".join(other_text.casefold().split())
        )

    def merge_summary(self, other: "Summary") -> "Summary":
        return Summary(
            min(self.oldest, other.oldest),
            max(self.newest, other.newest),
            _merge_lines(self.topics, other.topics),
            _merge_lines(self.other_words, other.other_words),
        )

    def can_match(self, words: Sequence[str]) -> bool:
        """One topic must have all words that are in no period or status."""
        topics = self.topics.split("\n")
        for word in words:
            if word not in self.other_words:
                topics = [topic for topic in topics if word in topic]
        return bool(topics)


def add_summary(connection: sqlite3.Connection, row_id: int, summary: Summary) -> None:
    oldest, newest, *texts = (_read_summary(connection, row_id) or summary).merge_summary(summary)
    connection.execute(
        "REPLACE INTO search_blocks VALUES (?, ?, ?, ?, ?, ?, ?)",
        (row_id // BLOCK_SIZE, *oldest, *newest, *texts),
    )


def has_summary(connection: sqlite3.Connection, row_id: int, summary: Summary) -> bool:
    stored = _read_summary(connection, row_id)
    return stored is not None and stored.merge_summary(summary) == stored


def find_blocks(
    connection: sqlite3.Connection, words: Sequence[str]
) -> Iterator[tuple[tuple[int, int], Summary]]:
    """Yield the first and last row ID and the summary of each block that can match, newest first."""
    rows = connection.execute(
        "SELECT * FROM search_blocks WHERE instr(topics, :word) OR instr(other_words, :word) "
        "ORDER BY newest_version DESC, newest_time DESC",
        {"word": max(words, key=len)},
    ).fetchall()
    for row in rows:
        if (summary := _decode_summary(row)).can_match(words):
            yield (row[0] * BLOCK_SIZE, (row[0] + 1) * BLOCK_SIZE - 1), summary


def _read_summary(connection: sqlite3.Connection, row_id: int) -> Summary | None:
    row = connection.execute("SELECT * FROM search_blocks WHERE id = ?", (row_id // BLOCK_SIZE,)).fetchone()
    return _decode_summary(row) if row else None


def _decode_summary(row: tuple[Any, ...]) -> Summary:
    return Summary(row[1:3], row[3:5], *row[5:])


def _merge_lines(text: str, other_text: str) -> str:
    return "\n".join([text, *(line for line in other_text.split("\n") if f"\n{line}\n" not in f"\n{text}\n")])
