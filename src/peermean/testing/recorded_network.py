"""A network with a `RequestRecord` per session. It also records every vote and decision."""

import json
from collections.abc import Callable, Collection
from functools import partial
from typing import Any

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.statistics.spec import decode_spec
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.engine_adapter import DecisionRecorder
from peermean.testing.frame_recorder import FrameRecorder
from peermean.testing.history import Violation
from peermean.testing.history_checks import find_violations
from peermean.testing.input_call import InputCall, start_input_call
from peermean.testing.lane_checks import Failure
from peermean.testing.request_record import NO_INPUT, Request, RequestRecord


class RecordedNetwork(CheckedNetwork):
    def __init__(self, member_count: int, seed: int, **options: Any) -> None:
        super().__init__(member_count, seed, **options)
        self.records: dict[str, RequestRecord] = {}
        self.frame_recorder = FrameRecorder(self.history)
        self.simulation.frame_listeners.append(self.frame_recorder.handle_frame)
        self.simulation.engine_listeners.append(DecisionRecorder(self.history).inspect_engine)

    def start_announcement(
        self, period: str, organizer: int, on_announced: Callable[[str], None], **fields: Any
    ) -> None:
        record = RequestRecord(self.roster, self.simulation.random.getrandbits(32), self.history.strategies)

        def add_record(session_id: str) -> None:
            self.records[session_id] = record
            on_announced(session_id)

        spec = decode_spec(json.dumps(record.get_spec_document(period) | fields))
        self.client.announce_session(spec, add_record, organizer)

    def send_request(
        self, member: int, session_id: str, is_withdrawal: bool = False, allows_repeat: bool = False
    ) -> InputCall:
        """Submit the next revision of the live `member`, or withdraw its input."""
        record, owner = self.records[session_id], self.get_engine(member).owner
        requests = record.owners[member].requests
        request = Request(NO_INPUT if is_withdrawal else len(requests), allows_repeat)
        requests.append(request)

        def record_response(is_accepted: bool) -> None:
            request.response = "accepted" if is_accepted else "rejected"

        send: Callable[[], object] = partial(owner.withdraw_input, session_id)
        if not is_withdrawal:
            submission = record.build_submission(member, request.revision)
            send = partial(owner.submit_input, session_id, submission, allows_repeat)
        return start_input_call(self.simulation.nodes[member], session_id, send, record_response)

    def read_input_states(self) -> None:
        """Record the input that each live member shows as settled in each unfinished session."""
        for member in self.simulation.list_live_members():
            owner = self.get_engine(member).owner
            for status in owner.list_unfinished_sessions():
                record = self.records.get(status.id)
                if record is None or status.is_final or status.input_state == "pending":
                    continue
                if status.input_state == "none":
                    revision = NO_INPUT
                elif submission := owner.get_submission(status.id):
                    revision = record.find_revision(member, submission)
                else:
                    continue
                record.owners[member].shown_revisions.add((revision, len(record.owners[member].requests)))

    def find_violations(self, live_members: Collection[int] = ()) -> list[Violation]:
        """Check the requests. The history checker then gets exactly the submissions that the sums name."""
        history, violations = self.history, []
        self.client.poll()
        for session_id, record in self.records.items():
            session, failures = history.sessions[session_id], list[Failure]()
            counted_elsewhere = self._list_counted_elsewhere(session_id)
            session.attempts.clear()
            for result in session.list_results():
                failures += record.check_result(result, counted_elsewhere)
                for member, revision in record.decode_revisions(result).items():
                    for request in record.owners[member].requests:
                        if request.revision == revision != NO_INPUT:
                            submission = record.build_submission(member, revision)
                            history.record_submission(member, session_id, submission, request.allows_repeat)
            is_refused = session.answers and not session.list_results()
            if (
                is_refused
                and not session.is_cancellation_requested
                # `find_violations` checks that enough disks were lost.
                and ("refused", LOST_SESSION_REASON.encode()) not in session.answers
                and session.organizer not in history.strategies
            ):
                failures += record.check_refusal(counted_elsewhere)
            violations += [Violation(check, session_id, description) for check, description in failures]
        return violations + find_violations(history, live_members)

    def _list_counted_elsewhere(self, session_id: str) -> set[int]:
        sessions = self.history.sessions
        return {
            self.roster.get_index(name)
            for other_id, other in sessions.items()
            if other_id != session_id and other.spec.period == sessions[session_id].spec.period
            for result in other.list_results()
            for name in result["counted"]
        }
