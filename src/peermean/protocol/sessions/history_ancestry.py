"""Whether one history of a topic is already part of others."""

from collections.abc import Sequence

from peermean.protocol.core.participant import MAX_HISTORY_COUNT
from peermean.protocol.sessions.history import HistoryStore


def is_history_merged(
    store: HistoryStore, topic: str, history_ids: Sequence[bytes], session_id: bytes
) -> bool | None:
    """Return whether one of `history_ids` derives from the history of `session_id`, or None if unknown.

    It is unknown if a record between them is missing, names no parents because of its format, or may have
    left that history out because of `MAX_HISTORY_COUNT`.
    """
    min_sort_key = store.read_history(topic, session_id).rank.sort_key
    pending_ids, visited_ids = list(history_ids), set(history_ids)
    is_complete = len(history_ids) < MAX_HISTORY_COUNT
    while pending_ids:
        rank = store.read_history(topic, pending_ids.pop()).rank
        if not rank.roster_version:
            is_complete = False
        elif rank.sort_key > min_sort_key:  # A history ranks above all its parents.
            if session_id in rank.parent_ids:
                return True
            is_complete &= len(rank.parent_ids) < MAX_HISTORY_COUNT
            pending_ids += (key for key in rank.parent_ids if key not in visited_ids)
            visited_ids.update(rank.parent_ids)
    return False if is_complete else None
