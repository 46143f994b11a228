"""Orders results by announcement, also on a node that fetched them after an absence or a lost disk.

Such a node fetches one organizer's announcements after another's, so its arrival times order only the
sessions of one organizer. The slot that consumed a session is the same on every node.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import cmp_to_key
from typing import NamedTuple

from peermean.session_rows import SessionRow


class ResultOrigin(NamedTuple):
    organizer: int
    slot_number: int
    has_input: bool
    """Proves that the announcement arrived while the session was open."""


def sort_by_announcement(
    rows: Iterable[SessionRow], origins: Mapping[bytes, ResultOrigin]
) -> list[SessionRow]:
    """`origins` is keyed by session ID. A row without one is ordered by its arrival."""

    def compare_rows(first: SessionRow, second: SessionRow) -> int:
        left, right = origins.get(first.id), origins.get(second.id)
        if left and right and first.roster_version == second.roster_version:
            has_own_arrivals = left.has_input and right.has_input
            if not has_own_arrivals and left.slot_number != right.slot_number:
                return left.slot_number - right.slot_number
        return (first.position > second.position) - (first.position < second.position)

    organizer_rows: dict[int | None, list[SessionRow]] = defaultdict(list)
    for row in sorted(rows):
        organizer_rows[origins[row.id].organizer if row.id in origins else None].append(row)
    return list(heapq.merge(*organizer_rows.values(), key=cmp_to_key(compare_rows)))
