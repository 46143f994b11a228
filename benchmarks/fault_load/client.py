"""The owners of one host's nodes. Each polls its node, submits to open sessions, and reads every result."""

import asyncio
import contextlib
import math
import random
import re
import time
from collections.abc import Awaitable
from http import HTTPStatus

import aiohttp
import msgspec

from benchmarks.fault_load import record
from benchmarks.fault_load.settings import Settings
from benchmarks.fault_load.workload import (
    CANCELLATION_OFFSETS_SECONDS,
    LATE_VERSION,
    RACING_VERSION,
    REVISED_VERSION,
    PlannedSession,
    plan_sessions,
)
from peermean.api.proposals import ProposalList, ProposalRequest
from peermean.cluster.plan import ClusterPlan
from peermean.membership.roster import Roster, RosterDocument, verify_document
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.sessions.outcome import decode_outcome, render_result, verify_outcome
from peermean.protocol.status import FINAL_STATUSES
from peermean.statistics.contribution_report import ContributionReport
from peermean.statistics.spec import decode_spec
from peermean.testing.history import compute_report_digest

POLL_SECONDS = 2.0
ORGANIZER_POLL_SECONDS = 0.5
REVISION_COUNT = 8
"""After a backup, an owner corrects or withdraws this many inputs."""
MIN_OPEN_SECONDS = 1.0
"""A repeated announcement that no member knows gets a new `closes_at` if less than this remains."""
RESULT_BODY_COPIES = 2
MAX_SESSIONS_PER_CERTIFICATE = 40
"""An owner verifies the outcome of one session in this many, or more in a small cluster."""
APPROVAL_REQUEST = re.compile(rb"set approve_terms to ([0-9a-f]+)")
"""A file with few lanes can resemble one of another topic by chance. Its owner then approves the terms."""


class NoAnswerError(Exception):
    """The node is unreachable or asks for a retry."""


class ListedSession(msgspec.Struct, frozen=True):
    id: str
    status: str | None = None
    reason: str | None = None
    has_input: bool = False
    finished_at: float | None = None
    is_counted: bool | None = None
    exclusion_reason: str | None = None
    phase: str | None = None


class SessionList(msgspec.Struct):
    sessions: list[ListedSession]


class HostContext:
    """What the owners on one host share."""

    def __init__(
        self,
        settings: Settings,
        plan: ClusterPlan,
        host_index: int,
        recorder: record.Recorder,
        http: aiohttp.ClientSession,
    ) -> None:
        self.settings = settings
        self.plan = plan
        self.recorder = recorder
        self.http = http
        self.planned_sessions = plan_sessions(settings)
        self.sessions: dict[str, PlannedSession] = {}
        self._host_index = host_index
        self.rosters = {plan.roster.roster_id: plan.roster}
        self.outcome_ids: set[str] = set()
        self.closed_ids: set[str] = set()
        self._result_digests: dict[str, set[str]] = {}
        for event in recorder.earlier_events:  # Their bodies are most of a record, so none is repeated.
            match event:
                case record.Outcome(session_id):
                    self.outcome_ids.add(session_id)
                case record.Result(_, session_id, digest):
                    self._result_digests.setdefault(session_id, set()).add(digest)
                case record.RosterFile(document):
                    roster = verify_document(document)
                    self.rosters[roster.roster_id] = roster

    def add_session(self, session_id: str, document: bytes) -> None:
        if session_id not in self.sessions:
            spec = decode_spec(document)
            candidates = (
                session.apply_announcement(spec.period, spec.closes_at)
                for session in self.planned_sessions
                if session.period == spec.period.split()[0]
            )
            session = self.sessions[session_id] = next(item for item in candidates if item.spec == spec)
            self.recorder.write_event(
                record.Announced(session_id, session.number, spec.period, spec.closes_at)
            )

    def is_assigned(self, session_id: str) -> bool:
        """Return whether this host keeps the session's result and outcome."""
        first_holder = RESULT_BODY_COPIES * self.sessions[session_id].number
        return (self._host_index - first_holder) % len(self.plan.hosts) < RESULT_BODY_COPIES

    def record_result(self, member: int, session_id: str, body: bytes) -> None:
        """Keep `body` if the session is assigned to this host, or if it differs from an earlier one."""
        digest, digests = (
            record.compute_result_digest(body),
            self._result_digests.setdefault(session_id, set()),
        )
        if digest not in digests and (digests or self.is_assigned(session_id)):
            self.recorder.write_event(record.ResultBody(body.decode()))
        digests.add(digest)
        self.recorder.write_event(record.Result(member, session_id, digest))


class Owner:
    """The client of one node process. After a restart, a new one reads every answer again.

    Requests on one session are sequential and have no timeout, so the record has them in their true order.
    """

    def __init__(self, context: HostContext, member: int) -> None:
        self._context = context
        self._member = member
        self._write_event = context.recorder.write_event
        self._headers = {"Authorization": f"Bearer {context.plan.get_token(member)}"}
        self._states: dict[str, ListedSession] = {}
        self._submitted_ids: set[str] = set()
        self._answered_ids: set[str] = set()
        self._cancelled_ids: set[str] = set()
        self._closing_times: dict[int, float] = {}
        """Per scheduled session's number, the `closes_at` of its latest announcement request."""
        self._late_submission_ids: set[str] = set()
        self._pending_revision_ids: set[str] = set()
        self._racing_revision_ids: set[str] = set()
        self.has_running_copy = False
        self._is_organizer = member < context.plan.organizer_count

    @property
    def has_all_answers(self) -> bool:
        """A cheating organizer's session needs an answer only if a node on this host has seen its close."""
        context = self._context
        required_ids = context.closed_ids.union(
            key
            for key, session in context.sessions.items()
            if session.organizer not in context.plan.strategies
        )
        known_numbers = {session.number for session in context.sessions.values()}
        return len(known_numbers) == len(context.planned_sessions) and required_ids <= self._answered_ids

    def forget_answers(self) -> None:
        self._answered_ids.clear()

    def request_revisions(self) -> None:
        """At the next poll, correct or withdraw some of the inputs that the node has accepted so far."""
        open_ids = sorted(key for key in self._submitted_ids if self._states[key].status == "open")
        self._pending_revision_ids = set(open_ids[:REVISION_COUNT])

    async def poll_continuously(self) -> None:
        while True:
            await asyncio.sleep(self._compute_poll_delay())
            await _attempt_request(self._poll_node())

    def _compute_poll_delay(self) -> float:
        """All organizers poll at the time of a close, so that a burst closes at once."""
        if not self._is_organizer:
            return POLL_SECONDS * random.uniform(0.5, 1.5)
        now_seconds = self._context.recorder.get_seconds()
        delays = (session.close_seconds - now_seconds for session in self._context.planned_sessions)
        return min([ORGANIZER_POLL_SECONDS, *(delay for delay in delays if delay > 0)])

    async def _poll_node(self) -> None:
        listed = await self._list_sessions()
        if self._context.settings.amendments:
            await _attempt_request(self._amend_roster())
        if self._is_organizer:
            await self._organize_sessions(listed)
        async with asyncio.TaskGroup() as tasks:
            for state in listed:
                if state.status == "open" and not state.has_input and state.id not in self._submitted_ids:
                    tasks.create_task(_attempt_request(self._submit_files(state.id)))
                elif state.id in self._pending_revision_ids:
                    tasks.create_task(_attempt_request(self._revise_input(state.id, REVISED_VERSION)))
                elif self._is_racing_revision_due(state):
                    self._racing_revision_ids.add(state.id)
                    tasks.create_task(_attempt_request(self._revise_input(state.id, RACING_VERSION)))
                elif self._is_late_submission_due(state):
                    tasks.create_task(_attempt_request(self._submit_late_file(state.id)))
        if self._member not in self._context.plan.strategies:
            await self._read_answers(listed)

    async def _read_answers(self, listed: list[ListedSession]) -> None:
        """While a burst runs, read one per poll, or reading all again after a restart would slow it."""
        context = self._context
        unread = [
            item for item in listed if item.status in FINAL_STATUSES and item.id not in self._answered_ids
        ]
        running_ids = (item.id for item in listed if item.status in ("running", "delayed"))
        is_burst_running = any(context.sessions[key].kind == "burst" for key in running_ids)
        deadline_seconds = context.recorder.get_seconds() + POLL_SECONDS  # Reads must not delay writes.
        for state in unread[-1:] if is_burst_running else unread:
            if context.recorder.get_seconds() < deadline_seconds:
                await self._read_answer(state)

    def _is_racing_revision_due(self, state: ListedSession) -> bool:
        """Once per process. A revision does not reach a running copy of the node, which may still deal."""
        session = self._context.sessions[state.id]
        return (
            state.has_input
            and state.status not in FINAL_STATUSES
            and self._member in session.racing_members
            and self._context.recorder.get_seconds() >= session.close_seconds
            and state.id not in self._racing_revision_ids
            and not self.has_running_copy
        )

    def _is_late_submission_due(self, state: ListedSession) -> bool:
        """One member submits after the result. With `closes_at`, all correcting members submit after it."""
        session = self._context.sessions[state.id]
        if state.id in self._late_submission_ids:
            return False
        if (closes_at := session.fields["closes_at"]) is not None:
            return time.time() > closes_at and self._member in session.correcting_members
        return state.status in FINAL_STATUSES and self._member == session.correcting_members[0]

    async def _list_sessions(self) -> list[ListedSession]:
        sessions = self._context.sessions
        listed = msgspec.json.decode(await self._fetch_body("GET", ""), type=SessionList).sessions
        for state in listed:
            if state.id not in sessions:
                self._context.add_session(state.id, await self._fetch_body("GET", f"/{state.id}/spec"))
        expected_ids = (self._states or sessions).keys()  # The previous process may have known any session.
        missing = map(ListedSession, expected_ids - {state.id for state in listed})
        for state in (*listed, *missing):
            previous = self._states.get(state.id)
            if previous is None or self._is_change_recorded(previous, state):
                self._states[state.id] = state
                self._write_event(record.Status(self._member, *msgspec.structs.astuple(state)))
                if state.status not in (None, "open") and self._member not in self._context.plan.strategies:
                    self._context.closed_ids.add(state.id)
        return sorted(listed, key=lambda state: sessions[state.id].number)

    def _is_change_recorded(self, previous: ListedSession, state: ListedSession) -> bool:
        """Phase and reason of a running session change often, so only its correcting members record them."""
        if previous == state:
            return False
        is_sampled = self._member in self._context.sessions[state.id].correcting_members
        has_new_status = (previous.status, previous.has_input) != (state.status, state.has_input)
        return is_sampled or has_new_status or state.status in FINAL_STATUSES

    async def _organize_sessions(self, listed: list[ListedSession]) -> None:
        """Announce, close and cancel all own sessions that are due, at once."""
        context = self._context
        settings, now_seconds = context.settings, context.recorder.get_seconds()
        listed_numbers = {context.sessions[state.id].number for state in listed}
        async with asyncio.TaskGroup() as tasks:
            for session in context.planned_sessions:
                if (
                    session.organizer == self._member
                    and session.number not in listed_numbers
                    and now_seconds >= session.wave * settings.wave_seconds
                ):
                    tasks.create_task(_attempt_request(self._announce_session(session)))
            for state in listed:
                session = context.sessions[state.id]
                if (
                    session.organizer != self._member
                    or state.status in FINAL_STATUSES
                    or session.kind == "scheduled"
                ):
                    continue
                overdue_seconds = now_seconds - session.close_seconds
                offset_seconds = CANCELLATION_OFFSETS_SECONDS.get(session.kind, math.inf)
                if state.status == "open" and overdue_seconds >= 0 and offset_seconds > 0:
                    tasks.create_task(_attempt_request(self._close_session(state.id)))
                elif overdue_seconds >= offset_seconds and (
                    state.status == "open" or state.id not in self._cancelled_ids
                ):
                    tasks.create_task(_attempt_request(self._cancel_session(state.id)))

    async def _amend_roster(self) -> None:
        """Approve every proposal. The first organizer raises `exposure_budget` by one for each amendment."""
        settings, path = self._context.settings, "/v1/roster/proposals"
        body = await self._fetch_body("GET", path)
        proposals = msgspec.json.decode(body, type=ProposalList).proposals
        for proposal in proposals:
            if proposal.own_verdict is None:
                await self._send_request("POST", f"{path}/{proposal.id}/approve", None, HTTPStatus.CONFLICT)
        if self._member == 0 and not proposals:
            progress = self._context.recorder.get_seconds() / (settings.waves * settings.wave_seconds)
            due_count = min(int(progress * (settings.amendments + 1)), settings.amendments)
            node = msgspec.json.decode(await self._fetch_body("GET", "/v1/node"))
            if (version := node["rosters"][-1]["version"]) <= due_count:
                budget = self._context.plan.roster.policy.session_policy.exposure_budget + version
                request = msgspec.json.encode(ProposalRequest(settings={"exposure_budget": budget}))
                await self._send_request("POST", path, request, HTTPStatus.CONFLICT)

    async def _announce_session(self, session: PlannedSession) -> None:
        """A repeated request has the same document, so the node must return the same session."""
        if session.kind == "scheduled":
            open_seconds = session.close_seconds - self._context.recorder.get_seconds()
            closes_at = round(time.time() + max(open_seconds, self._context.settings.open_seconds / 2), 1)
            earlier_closes_at = self._closing_times.setdefault(session.number, closes_at)
            if earlier_closes_at > time.time() + MIN_OPEN_SECONDS:
                closes_at = earlier_closes_at
            elif any(item.number == session.number for item in self._context.sessions.values()):
                return
            self._closing_times[session.number] = closes_at
            session = session.apply_announcement(session.period, closes_at)
        body = await self._fetch_body("POST", "", session.document)
        self._context.add_session(msgspec.json.decode(body)["id"], session.document)

    async def _close_session(self, session_id: str) -> None:
        await self._fetch_body("POST", f"/{session_id}/close")
        self._write_event(record.Closed(session_id))

    async def _cancel_session(self, session_id: str) -> None:
        self._write_event(record.Cancellation(session_id, is_acknowledged=False))
        status, _ = await self._send_request("POST", f"/{session_id}/cancel", None, HTTPStatus.CONFLICT)
        self._cancelled_ids.add(session_id)
        if status == HTTPStatus.OK:
            self._write_event(record.Cancellation(session_id, is_acknowledged=True))

    async def _submit_files(self, session_id: str) -> None:
        versions = self._context.sessions[session_id].list_versions(self._member)
        random.shuffle(versions)  # The last file after a lost disk can then differ from the one before it.
        for version in versions:
            await self._submit_file(session_id, version)
        if versions and self._member == self._context.sessions[session_id].correcting_members[-1]:
            await self._withdraw_input(session_id)
        self._submitted_ids.add(session_id)

    async def _revise_input(self, session_id: str, version: int) -> None:
        session = self._context.sessions[session_id]
        if session.number % 2:
            await self._withdraw_input(session_id)
        elif self._member in session.submitters:
            await self._submit_file(session_id, version)
        self._pending_revision_ids.discard(session_id)

    async def _submit_late_file(self, session_id: str) -> None:
        await self._submit_file(session_id, LATE_VERSION)
        self._late_submission_ids.add(session_id)

    async def _withdraw_input(self, session_id: str) -> None:
        self._write_event(record.Withdrawal(self._member, session_id, is_acknowledged=False))
        status, _ = await self._send_request("DELETE", f"/{session_id}/input", None, HTTPStatus.CONFLICT)
        if status == HTTPStatus.OK:
            self._write_event(record.Withdrawal(self._member, session_id, is_acknowledged=True))
        else:
            self._write_event(record.RejectedWithdrawal(self._member, session_id))

    async def _submit_file(self, session_id: str, version: int) -> None:
        content = self._context.sessions[session_id].get_market(version).get_csv(self._member)
        self._write_event(record.SubmissionRequest(self._member, session_id, version))
        status, body = await self._send_request("PUT", f"/{session_id}/input", content, HTTPStatus.CONFLICT)
        named_ids = set(re.findall("[0-9a-f]{64}", body.decode())) - {session_id}
        used_count = (msgspec.json.decode(body).get("exposure") or {}).get("used_count")
        self._write_event(
            record.SubmissionReply(self._member, session_id, status, min(named_ids, default=None), used_count)
        )

    async def _read_answer(self, state: ListedSession) -> None:
        context, session = self._context, self._context.sessions[state.id]
        if context.is_assigned(state.id) and state.id not in context.outcome_ids:
            outcome, _ = await self._fetch_outcome(state.id)
            self._write_event(record.Outcome(state.id, outcome))
            context.outcome_ids.add(state.id)
        if state.status == "done":
            context.record_result(
                self._member, state.id, await self._fetch_body("GET", f"/{state.id}/result")
            )
        if (self._member + session.number) % min(
            context.plan.node_count // 4, MAX_SESSIONS_PER_CERTIFICATE
        ) == 0:
            answer = _verify_outcome(*await self._fetch_outcome(state.id))
            self._write_event(record.Certificate(self._member, state.id, answer))
        if state.status == "done" and self._member in session.correcting_members:
            await self._read_contribution(state.id)
        self._answered_ids.add(state.id)

    async def _read_contribution(self, session_id: str) -> None:
        path = f"/{session_id}/contribution"
        status, body = await self._send_request("GET", path, None, HTTPStatus.CONFLICT)
        if status == HTTPStatus.OK:
            digest = compute_report_digest(msgspec.json.decode(body, type=ContributionReport))
            self._write_event(record.Contribution(self._member, session_id, digest))

    async def _fetch_outcome(self, session_id: str) -> tuple[bytes, Roster]:
        outcome, rosters = await self._fetch_body("GET", f"/{session_id}/outcome"), self._context.rosters
        while (roster_id := decode_outcome(outcome).roster_id) not in rosters:
            body = await self._fetch_body("GET", f"/v1/roster?version={len(rosters) + 1}")
            roster = verify_document(msgspec.json.decode(body, type=RosterDocument))
            rosters[roster.roster_id] = roster
            self._write_event(record.RosterFile(roster.document))
        return outcome, rosters[roster_id]

    async def _fetch_body(self, method: str, path: str, content: bytes | None = None) -> bytes:
        return (await self._send_request(method, path, content))[1]

    async def _send_request(
        self, method: str, path: str, content: bytes | None, allowed_error: HTTPStatus | None = None
    ) -> tuple[int, bytes]:
        """Without the prefix `/v1/`, `path` is relative to the sessions."""
        prefix = "" if path.startswith("/v1/") else "/v1/sessions"
        url = f"{self._context.plan.get_api_url(self._member)}{prefix}{path}"
        try:
            async with self._context.http.request(
                method, url, data=content, headers=self._headers
            ) as response:
                status, body = response.status, await response.read()
        except aiohttp.ClientError as error:
            raise NoAnswerError(f"{method} {url}") from error
        if status in (HTTPStatus.OK, allowed_error):
            return status, body
        if status == HTTPStatus.BAD_REQUEST and "?" not in path and (match := APPROVAL_REQUEST.search(body)):
            approving_path = f"{path}?approve_terms={match[1].decode()}"
            return await self._send_request(method, approving_path, content, allowed_error)
        if status != HTTPStatus.SERVICE_UNAVAILABLE:
            self._write_event(record.NodeError(self._member, f"{method} {url} returned {status}: {body!r}"))
        raise NoAnswerError(f"{method} {url} returned {status}")


def _verify_outcome(outcome: bytes, roster: Roster) -> str:
    try:
        refusal = verify_outcome(roster, outcome).refusal
    except ProtocolViolationError as error:
        return f"invalid outcome: {error}"
    return refusal or record.compute_result_digest(render_result(roster, outcome))


async def _attempt_request(request: Awaitable[None]) -> None:
    """Ignore a missing answer, because the next poll shows whether the request must be repeated."""
    with contextlib.suppress(NoAnswerError):
        await request
