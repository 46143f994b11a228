"""Spreads a check over forked processes, which share the record instead of receiving a copy."""

import multiprocessing
from collections.abc import Callable, Collection, Iterator
from typing import Any

from peermean.testing.history import History, Violation
from peermean.testing.lane_checks import Failure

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


class ParallelHistory(History):
    process_count = 1

    def find_violations(self, live_members: Collection[int] = ()) -> list[Violation]:
        self._result_failures = map_sessions(self._list_result_failures, self.sessions, self.process_count)
        return super().find_violations(live_members)

    def _list_result_failures(self, session_id: str) -> list[Failure]:
        results = self.sessions[session_id].list_results()
        return [failure for result in results for failure in History._check_result(self, session_id, result)]

    def _check_result(self, session_id: str, result: dict[str, Any]) -> Iterator[Failure]:
        return iter(self._result_failures.pop(session_id, ()))
