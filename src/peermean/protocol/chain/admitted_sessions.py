"""Drives each admitted session through the components, in the stages of `transitions`.

A session's admission stays stored until the components have deleted its shares, so a crash after its outcome
leaves none behind.
"""

import math
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from peermean.protocol.chain.announcement_throttle import HISTORY_SECONDS, AnnouncementThrottle
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.chain.parts import PartLoader
from peermean.protocol.chain.pipeline import Pipeline, SessionManifest
from peermean.protocol.chain.refusals import compute_min_input_count, find_eligible_members
from peermean.protocol.chain.transitions import (
    SESSION_TRANSITIONS,
    SessionEvent,
    SessionStage,
    get_next_stage,
)
from peermean.protocol.chain.values import Admission, SlotValue
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.frames import encode
from peermean.protocol.core.participant import Participant
from peermean.protocol.core.quorum import MemberMask, decode_bitmap
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import (
    ANSWER_ROUND_TRIPS,
    INPUT_CALL_SECONDS,
    LINGER_SECONDS,
    MAX_LAG_SECONDS,
    OUTAGE_SECONDS,
    PROPAGATION_SECONDS,
)
from peermean.protocol.instance.session_part import SessionPart
from peermean.protocol.services import Services
from peermean.protocol.sessions.migration import is_released_session
from peermean.protocol.sessions.registry import Registry
from peermean.statistics.protected.low_turnout import has_bands

MAX_CACHED_ELEMENTS = 960_000
"""The vector elements of the layouts that stay in memory. The others are built again when they are needed."""
DELETION_PRIORITY = 2**63
"""After the jobs of every slot."""
MAX_SUMMING_SLOT_COUNT = 3
SATURATION_SECONDS = 2 * MAX_LAG_SECONDS
OVERDUE_SECONDS = 2 * MAX_LAG_SECONDS
MAX_OVERDUE_SECONDS = 3 * INPUT_CALL_SECONDS
MAX_OVERDUE_COUNT = 4
"""With more closed sessions that have lacked a result for `OVERDUE_SECONDS`, the alliance is overloaded."""
_ADMISSION_PREFIX = "admission/"


class SessionTerms(NamedTuple):
    """What the rules need of a session's specification and layout."""

    is_exact: bool
    min_input_count: int
    needs_price_agreement: bool
    grace_seconds: float
    is_eligible: MemberMask | None
    """The only members that a later pass of a profit session counts. None in any other session."""


@dataclass
class SessionState:
    admission: Admission
    stage_started_at_seconds: float
    stage: SessionStage = SessionStage.ADMITTED
    session: AdmittedSession | None = None
    terms: SessionTerms | None = None
    min_wait_seconds: float = 0.0
    """From the close to the freeze, for the reports of pending requests to arrive."""
    awaits_backlog: bool = False
    due_at_seconds: float = math.inf
    """The end of its grace period, which any member can use up without causing load."""
    manifest_slot_number: int | None = None


class AdmittedSessions:
    """Calls `on_timeout` when a grace period has ended."""

    def __init__(
        self,
        services: Services,
        registry: Registry,
        parts: PartLoader,
        pipeline: Pipeline,
        on_timeout: Callback,
    ) -> None:
        self.parts = parts
        self.states: dict[bytes, SessionState] = {}
        self.stage_listeners: list[Callable[[SessionStage], None]] = []
        self._services = services
        self._host = services.host
        self._registry = registry
        self._pipeline = pipeline
        self._on_timeout = on_timeout
        self._throttle = AnnouncementThrottle()
        self._cached_parts: dict[bytes, SessionPart] = {}
        """The least recently used comes first."""
        for key in self._host.list_keys(_ADMISSION_PREFIX):
            self._add_state(msgspec.msgpack.decode(self._host.read(key) or b"", type=Admission))

    def start(self) -> None:
        for session_id in filter(self._registry.is_finished, list(self.states)):
            self._delete_session(session_id)
        self.open_sessions()

    def find_session(self, session_id: bytes) -> AdmittedSession | None:
        return state.session if (state := self.states.get(session_id)) else None

    def find_terms(self, session_id: bytes) -> SessionTerms | None:
        return state.terms if (state := self.states.get(session_id)) else None

    def is_unfinished(self, session_id: bytes) -> bool:
        return session_id in self._registry.unfinished

    def list_sessions(self, *stages: SessionStage) -> list[bytes]:
        """Return the unfinished sessions in one of `stages`."""
        unfinished = self._registry.unfinished
        return [key for key, state in self.states.items() if state.stage in stages and key in unfinished]

    def list_exempt_sessions(self, participants: Sequence[Participant]) -> tuple[bytes, ...]:
        """Return the protected `participants` that this member had before release 0.4.0."""
        return tuple(
            item.session_id
            for item in participants
            if is_released_session(self._host, item.session_id)
            and self._registry.get_spec(self._registry.unfinished[item.session_id]).mode == "protected"
        )

    def load_part(self, admission: Admission) -> SessionPart:
        parts = self._cached_parts
        part = parts.pop(admission.session_id, None)
        if part is None:
            part = self.parts.create_part(admission.participant, admission.format_version)
            while sum(item.layout.length for item in parts.values()) > MAX_CACHED_ELEMENTS:
                del parts[next(iter(parts))]
        parts[admission.session_id] = part
        return part

    def add_admissions(self, admissions: Sequence[Admission]) -> None:
        for admission in admissions:
            if admission.session_id not in self.states and not self._registry.is_finished(
                admission.session_id
            ):
                self._host.write(_ADMISSION_PREFIX + admission.session_id.hex(), encode(admission))
                self._add_state(admission)

    def open_sessions(self) -> list[bytes]:
        """Open the admitted sessions whose announcement and histories have arrived, and return them."""
        session_ids = list(filter(self._has_sources, self.list_sessions(SessionStage.ADMITTED)))
        for session_id in session_ids:
            self._host.job_guard.run_job(partial(self._open_session, session_id), ("session", session_id))
        return session_ids

    def close_sessions(
        self,
        eligibility: Eligibility,
        migrating_ids: Container[bytes],
        is_awaited: Callable[[bytes], bool],
        has_backlog: bool,
    ) -> None:
        """Freeze the sessions with a valid close, except for `migrating_ids`.

        Within its grace period, a session waits for the reports of pending requests, and while `is_awaited`.
        With `has_backlog`, any session waits for its remaining entries, so that an overload costs it no
        inputs. That delays a shard only if over 28 of its indexes have a backlog.
        """
        submitter = self._pipeline.entry.submitter
        report_seconds = ANSWER_ROUND_TRIPS * self._services.clock.round_trip_seconds
        for session_id in self.list_sessions(SessionStage.OPEN):
            if eligibility.is_closed(self._registry.unfinished[session_id]):
                self._registry.mark_closed(session_id)  # A clock that is set back must not reopen it.
                self._apply_event(session_id, SessionEvent.CLOSE_VERIFIED)
                self.states[session_id].due_at_seconds = (
                    self._host.get_monotonic_seconds() + self._get_grace_seconds(session_id)
                )
                submitter.load.end_pacing(session_id)
                if grace_seconds := self._get_grace_seconds(session_id):
                    self.states[session_id].min_wait_seconds = min(report_seconds, grace_seconds)
                    for delay_seconds in (self.states[session_id].min_wait_seconds, grace_seconds):
                        self._host.call_later(delay_seconds, self._on_timeout)
        session_ids = []
        for session_id in self.list_sessions(SessionStage.CLOSING):
            state = self.states[session_id]
            wait_seconds = state.min_wait_seconds
            # On a full uplink a request can look blocked, and then no longer counts for `has_backlog`.
            state.awaits_backlog = (has_backlog and submitter.is_awaiting_entries(session_id)) or (
                state.awaits_backlog and submitter.has_call(session_id)
            )
            if state.awaits_backlog:
                wait_seconds = self._compute_backlog_wait_seconds(session_id)
            elif is_awaited(session_id):
                wait_seconds = self._get_grace_seconds(session_id)
            if self.get_stage_seconds(session_id) >= wait_seconds and session_id not in migrating_ids:
                session_ids.append(session_id)
        for session_id in session_ids:
            self._apply_event(session_id, SessionEvent.GRACE_ENDED)
            if not self._get_grace_seconds(session_id):  # Otherwise the holders may still await this member.
                submitter.close_session(session_id)
        if session_ids:
            self._pipeline.freeze_sessions(session_ids)

    def start_summation(self, slot_number: int, value: SlotValue) -> None:
        """Sum the sessions that the decided `value` opens, as far as this member has their layouts."""
        waiting_ids = set(self.list_sessions(SessionStage.OPEN, SessionStage.CLOSING, SessionStage.FROZEN))
        manifests: list[SessionManifest | None] = [None] * len(value.openings)
        for index, opening in enumerate(value.openings):
            session_id = opening.admission.session_id
            if session_id in waiting_ids and (session := self.find_session(session_id)):
                self._apply_event(session_id, SessionEvent.MANIFEST_DECIDED)
                self.states[session_id].manifest_slot_number = slot_number
                roster = self._services.roster
                dropped = np.flatnonzero(decode_bitmap(opening.dropped, roster.total_member_count))
                is_counted = decode_bitmap(opening.counted, roster.total_member_count)
                manifests[index] = (
                    replace(session, light_input_count=int(is_counted[roster.member_count :].sum())),
                    value.agenda.select_certificates(session_id),
                    frozenset(dropped.tolist()),
                )
        if any(manifests):
            self._pipeline.start_summation(slot_number, manifests)

    def is_summation_saturated(self) -> bool:
        """Return whether the next manifests should wait, and then share one slot.

        A slot counts only for `SATURATION_SECONDS`, so that sessions without a quorum block no others.
        """
        slot_numbers = {
            self.states[session_id].manifest_slot_number
            for session_id in self.list_sessions(SessionStage.SUMMING)
            if self.get_stage_seconds(session_id) < SATURATION_SECONDS
        }
        return len(slot_numbers) >= MAX_SUMMING_SLOT_COUNT

    def throttle_announcement(self, has_entry_overload: bool) -> None:
        """Raise UnavailableError if this member's next announcement is to wait.

        Only its own closed sessions count, for `MAX_OVERDUE_SECONDS`, so stalled ones block nothing for long.
        """
        now_seconds = self._host.get_monotonic_seconds()
        overdue_count = sum(
            OVERDUE_SECONDS < now_seconds - state.due_at_seconds < MAX_OVERDUE_SECONDS
            for session_id, state in self.states.items()
            if (record := self._registry.unfinished.get(session_id))
            and record.organizer == self._services.own_index
        )
        is_overloaded = has_entry_overload or overdue_count > MAX_OVERDUE_COUNT
        self._throttle.admit_announcement(now_seconds, is_overloaded, self._count_waiting_sessions())

    def mark_summed(self, session_id: bytes) -> None:
        self._apply_event(session_id, SessionEvent.TOTALS_COMPLETED)

    def schedule_deletion(self, session_id: bytes) -> None:
        """A finished session is served for a while, so that slower members need not fetch its outcome."""
        job = partial(
            self._host.job_guard.run_job, partial(self._delete_session, session_id), ("session", session_id)
        )
        if state := self.states.get(session_id):
            clock = self._services.clock
            add_job = partial(self._services.job_queue.add_job, DELETION_PRIORITY, job)
            if state.stage is SessionStage.SUMMED:
                delay_seconds = max(ANSWER_ROUND_TRIPS * clock.round_trip_seconds, LINGER_SECONDS)
                self._host.call_later(delay_seconds, add_job)
            else:  # Its own summation has become useless, and ends with the deletion.
                clock.call_after_round_trips(ANSWER_ROUND_TRIPS, add_job)

    def get_stage_seconds(self, session_id: bytes) -> float:
        return self._host.get_monotonic_seconds() - self.states[session_id].stage_started_at_seconds

    def _add_state(self, admission: Admission) -> None:
        self.states[admission.session_id] = SessionState(admission, self._host.get_monotonic_seconds())
        self._host.call_later(0.0, partial(self._request_histories, admission.session_id))

    def _has_sources(self, session_id: bytes) -> bool:
        return self.parts.has_sources([self.states[session_id].admission.participant])

    def _request_histories(self, session_id: bytes) -> None:
        if (state := self.states.get(session_id)) and state.stage is SessionStage.ADMITTED:
            self.parts.request_histories([state.admission.participant])
            self._host.call_later(PROPAGATION_SECONDS, partial(self._request_histories, session_id))

    def _open_session(self, session_id: bytes) -> None:
        state, record = self.states[session_id], self._registry.unfinished[session_id]
        admission, spec = state.admission, self._registry.get_spec(record)
        session = AdmittedSession(
            session_id,
            admission.slot_number,
            admission.compute_terms_digest(),
            lambda: self.load_part(admission).layout,
            rotation=3 * record.organizer + record.sequence,
        )
        min_input_count = compute_min_input_count(self._services.roster, spec)
        if admission.is_exempt and not has_bands(self.load_part(admission).progress.history):
            min_input_count = self._services.roster.policy.minimum_inputs
        terms = SessionTerms(
            spec.mode == "exact",
            min_input_count,
            spec.objective is not None and session.layout.needs_price_agreement,
            min(spec.grace_seconds, INPUT_CALL_SECONDS),
            find_eligible_members(self._services.roster, spec),
        )
        if admission.requester is not None:
            record = self._registry.unfinished[session_id]
            record.early_submitter = self._services.roster.all_members[admission.requester].name
            self._registry.save_record(record)
        self._pipeline.open_session(session)
        announced_at = self._registry.unfinished[session_id].announced_at
        age_seconds = max(self._host.get_unix_seconds() - announced_at, 0.0)
        load = self._pipeline.entry.submitter.load
        load.open_session(session_id, age_seconds, (spec.closes_at or math.inf) - announced_at)
        state.session, state.terms = session, terms
        self._apply_event(session_id, SessionEvent.SOURCES_FETCHED)

    def _count_waiting_sessions(self) -> int:
        """Count the own recent sessions that lack their admission, lane masks or this member's entry."""
        entry, limit_seconds = self._pipeline.entry, self._host.get_unix_seconds() - HISTORY_SECONDS
        incomplete_ids = entry.lane_masks.find_incomplete_sessions()
        return sum(
            key in incomplete_ids or entry.submitter.has_call(key) or self.find_session(key) is None
            for key, record in self._registry.unfinished.items()
            if record.organizer == self._services.own_index and record.announced_at > limit_seconds
        )

    def _compute_backlog_wait_seconds(self, session_id: bytes) -> float:
        """Unless an entry has ended since the close, the backlog may be due to an outage.

        Entries also get certificates without a write quorum. This member's own registration then stalls.
        """
        submitter = self._pipeline.entry.submitter
        running, own = submitter.find_dealing_operation(), submitter.find_session_operation(session_id)
        call_seconds = INPUT_CALL_SECONDS + (running.max_upload_seconds if running else 0.0)
        limit_seconds = self._services.clock.get_seconds() - call_seconds
        is_stalled = own is not None and own.attempt.can_count and own.advanced_at_seconds < limit_seconds
        if submitter.load.seconds_since_entry < self.get_stage_seconds(session_id) and not is_stalled:
            return OUTAGE_SECONDS
        return min(call_seconds, OUTAGE_SECONDS)

    def _get_grace_seconds(self, session_id: bytes) -> float:
        return terms.grace_seconds if (terms := self.find_terms(session_id)) else 0.0

    def _delete_session(self, session_id: bytes) -> None:
        self._pipeline.finish_session(session_id)
        self.states.pop(session_id, None)
        self._cached_parts.pop(session_id, None)
        self._host.delete_prefix(_ADMISSION_PREFIX + session_id.hex())

    def _apply_event(self, session_id: bytes, event: SessionEvent) -> None:
        state = self.states[session_id]
        if state.stage not in (SessionStage.ADMITTED, SessionStage.OPEN):
            counter_name = f"milliseconds_in_{state.stage.name.lower()}"
            self._services.counters[counter_name] += round(1000 * self.get_stage_seconds(session_id))
        state.stage = get_next_stage(SESSION_TRANSITIONS, state.stage, event)
        state.stage_started_at_seconds = self._host.get_monotonic_seconds()
        for listener in self.stage_listeners:
            listener(state.stage)
