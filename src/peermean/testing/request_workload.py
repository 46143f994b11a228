"""Exact sessions whose sums show which request of each member counts; see `request_record`.

Owners submit, correct and withdraw up to and across the close, also while an earlier request has no answer.
"""

from collections import Counter
from collections.abc import Callable
from typing import Any

from peermean.testing.request_record import MAX_REVISION
from peermean.testing.workload import Workload


class RequestWorkload(Workload):
    excluded_strategies = ("max-input",)

    def poll_members(self) -> None:
        super().poll_members()
        self._network.read_input_states()

    def count_events(self) -> Counter[str]:
        counters: Counter[str] = Counter()
        for session_id, record in self._network.records.items():
            counters.update(
                f"{'submission' if request.revision else 'withdrawal'}: {request.response}"
                for owner in record.owners
                for request in owner.requests[1:]
            )
            for result in self._network.history.sessions[session_id].list_results():
                counters["withheld lanes"] += result["lanes"][-1]["mean"] is None
                for member, revision in record.decode_revisions(result).items():
                    requests = record.owners[member].requests[revision : revision + 1]
                    counters.update(f"counted: {request.response}" for request in requests)
        return counters

    def _announce_session(
        self, period: str, organizer: int, on_announced: Callable[[str], None], fields: dict[str, Any]
    ) -> None:
        self._network.start_announcement(period, organizer, on_announced, **fields)

    def _draw_request_delays(self, open_seconds: float) -> list[float]:
        generator = self._generator
        delays = [generator.uniform(0.3, 0.7)]
        for _ in range(generator.choice((0, 0, 0, 1, 1, 2, 3))):
            late_seconds = open_seconds + self._simulation.max_delay_seconds * generator.uniform(-8, 3)
            delays.append(generator.choice((late_seconds, generator.uniform(0, open_seconds))))
        return delays

    def _send_request(self, member: int, session_id: str, may_withdraw: bool) -> None:
        requests, generator = self._network.records[session_id].owners[member].requests, self._generator
        if member in self._simulation.list_live_members() and len(requests) <= MAX_REVISION:
            is_withdrawal = may_withdraw and generator.random() < 0.3
            self._network.send_request(member, session_id, is_withdrawal, generator.random() < 0.3)
