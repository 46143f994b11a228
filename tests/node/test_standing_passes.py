"""The passes of standing submissions, with a stub for the sessions and a manual clock."""

import asyncio
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from peermean.api.config import StandingSubmission
from peermean.errors import ConflictError, NotFoundError
from peermean.files.costs.submissions import ParsedFile
from peermean.membership.policy import SessionPolicy
from peermean.node.automation.runner import Automation
from peermean.owner.automation import export_files, standing
from peermean.owner.automation.export_store import ExportStore
from peermean.session_rows import SessionRow
from peermean.statistics.names import normalize_session_name
from peermean.statistics.submission import create_empty_submission
from tests.files.support import SPEC


class Node:
    """Every submission is rejected after `rejection_seconds`."""

    def __init__(self, file, monkeypatch):
        self.now_seconds, self.rejection_seconds = 10_000.0, 0.0
        self.open_sessions, self.attempted_names, self.errors_during_attempts = [], [], []
        self.rows, self.inputs, self.alerts = [], {}, Mock()
        clock = SimpleNamespace(time=lambda: self.now_seconds, monotonic=lambda: self.now_seconds)
        monkeypatch.setattr(standing, "time", clock)
        monkeypatch.setattr(export_files, "time", clock)
        self.file = file
        self.write_file(b"lane,cost\n", modified_at=0)
        self.sessions = Mock(
            list_unfinished_sessions=lambda: self.open_sessions,
            get_organizer=lambda session_id: bytes.fromhex(session_id).split()[0],
            get_spec=lambda _: SPEC,
            request_endorsement=lambda _: asyncio.sleep(0),
            select_standing_terms=lambda *_: SPEC,
            submit_automatic_input=self._reject_input,
            has_automatic_call=lambda _: False,
            get_session_policy=SessionPolicy,
            wait_until_durable=AsyncMock(),
            find_rows=lambda query: list(filter(query.is_match, self.rows)),
            get_submission=self._get_submission,
        )
        self.sessions.uploads.parse_upload = AsyncMock(return_value=ParsedFile(create_empty_submission(SPEC)))
        self.sessions.standing_notices.list_notices.return_value = {}
        self.sessions.list_inputs_without_origin.return_value = []
        self.stored_values, self.rule = {}, StandingSubmission(topic="van", file=file)
        self.restart_automation()

    def restart_automation(self, **rule_fields):
        self.rule, values = replace(self.rule, **rule_fields), self.stored_values
        store = Mock(
            read=values.get, write=values.__setitem__, delete_prefix=lambda key: values.pop(key, None)
        )
        store.list_keys = lambda prefix: [key for key in values if key.startswith(prefix)]
        store.list_lost_keys.return_value = []
        config = Mock(recurring_sessions=(), standing_submissions=[self.rule])
        engines = Mock(versions=[])
        engines.scheduler.guard.history.is_suspended.return_value = False
        engines.scheduler.guard.store.is_stopped = False
        engines.scheduler.guard.history.failure_count = 0
        clock = Mock(describe_wrong_clock=lambda: None)
        self.automation = Automation(
            config, engines, self.sessions, Mock(list_schedules=list), ExportStore(store), self.alerts, clock
        )

    def write_file(self, data, modified_at):
        self.file.write_bytes(data)
        os.utime(self.file, (modified_at, modified_at))

    def open_session(self, name, period="2027-01"):
        """The first word of `name` is the organizer. Return the session's ID."""
        session_id, normalized_name = name.encode().hex(), normalize_session_name("van", period)
        self.open_sessions.append(SimpleNamespace(id=session_id, topic="van", period=period, status="open"))
        self.rows.append(
            SessionRow(1, len(self.rows), name.encode(), "van", period, "open", 0, normalized_name)
        )
        return session_id

    def end_sessions(self, status):
        self.open_sessions.clear()
        self.sessions.get_session = lambda _: SimpleNamespace(is_final=True, is_counted=status == "done")
        self.run_pass()

    def run_pass(self):
        self.attempted_names = []
        asyncio.run(self.automation.run_due_actions(can_announce=True))
        self.now_seconds += 2
        return self.attempted_names

    def _get_submission(self, session_id):
        if session_id not in self.inputs:
            raise NotFoundError("no input")
        return self.inputs[session_id]

    async def _reject_input(self, session_id, *_):
        self.attempted_names.append(bytes.fromhex(session_id).decode())
        self.errors_during_attempts.append(len(self.automation.errors))
        self.now_seconds += self.rejection_seconds
        raise ConflictError("rejected")


@pytest.fixture
def node(tmp_path, monkeypatch):
    return Node(tmp_path / "costs.csv", monkeypatch)


def test_surplus_sessions_share_one_reading_of_the_file(node):
    for index in range(150):
        node.open_session(f"flooder {index}")
    assert len(node.run_pass()) == len(node.run_pass()) == 150
    assert node.sessions.uploads.parse_upload.await_count == 1
    node.write_file(b"lane,cost\nA,1\n", modified_at=0)
    node.run_pass()
    assert node.sessions.uploads.parse_upload.await_count == 2


def test_slow_sessions_of_one_organizer_take_turns_and_delay_no_other(node):
    node.rejection_seconds = 5
    for session_id in ("flooder 0", "flooder 1", "flooder 2", "other 0"):
        node.open_session(session_id)
    assert [node.run_pass() for _ in range(3)] == [[f"flooder {index}", "other 0"] for index in range(3)]
    assert len(node.automation.errors) == 4


def test_waiting_announcement_delays_no_submission_and_starts_once(node):
    async def wait_forever(*_):
        await asyncio.Event().wait()

    node.automation._schedules.list_schedules = lambda: [Mock(topic="van")]
    node.automation._announce_period = AsyncMock(side_effect=wait_forever)
    node.open_session("organizer 0")

    async def run_passes():
        for _ in range(3):
            await asyncio.wait_for(node.automation.run_due_actions(can_announce=True), 5)
        node.automation.stop()

    asyncio.run(run_passes())
    assert (len(node.attempted_names), node.automation._announce_period.await_count) == (3, 1)
    assert len(node.automation.errors) == 1


def test_failure_is_reported_during_the_next_attempt_and_until_the_session_closes(node):
    node.open_session("organizer 0")
    node.run_pass()
    node.run_pass()
    assert node.errors_during_attempts == [0, 1]
    node.open_sessions.clear()
    node.run_pass()
    assert not node.automation.errors


@pytest.mark.parametrize("clock_offset_seconds", [-30, 0, 5, 86_400])
def test_file_is_read_only_once_it_stops_changing(node, clock_offset_seconds):
    node.open_session("organizer 0")
    for row_count in range(3):
        node.write_file(
            b"lane,cost\n" + b"A,1\n" * row_count, modified_at=node.now_seconds + clock_offset_seconds
        )
        assert not node.run_pass()
    assert node.run_pass()
