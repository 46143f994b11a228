"""Spreads a check over forked processes, which share the record instead of receiving a copy."""

import multiprocessing
from collections.abc import Callable, Collection
from typing import Any

_worker_functions: list[Callable[[str], Any]] = []


def map_sessions(
    function: Callable[[str], Any], session_ids: Collection[str], process_count: int
) -> dict[str, Any]:
    if process_count == 1:
        return {session_id: function(session_id) for session_id in session_ids}
    with multiprocessing.get_context("fork").Pool(
        process_count, _worker_functions.append, [function]
    ) as pool:
        return dict(zip(session_ids, pool.imap(_call_worker_function, session_ids), strict=True))


def _call_worker_function(session_id: str) -> Any:
    return _worker_functions[-1](session_id)
