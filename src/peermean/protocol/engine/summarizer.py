"""Derives the `ChainSummary` of a superseded chain from this member's outcomes and latest decision."""

from collections.abc import Callable

import numpy as np

from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.refusals import HALF_OPENED_REASON
from peermean.protocol.core.quorum import decode_bitmap, encode_bitmap
from peermean.protocol.core.timeouts import SEAL_TIMEOUT_SECONDS
from peermean.protocol.lineage.summaries import ChainSummary, SessionSummary
from peermean.protocol.sessions.outcome import is_frozen_outcome, read_contributors
from peermean.protocol.sessions.outcome_store import OutcomeStore
from peermean.protocol.sessions.registry import Registry, SessionRecord

OUTCOMES_PER_STEP = 16


class Summarizer:
    """`is_caught_up` returns whether the neighbors have no session that this member lacks."""

    def __init__(
        self,
        chain: Chain,
        registry: Registry,
        outcomes: OutcomeStore,
        is_caught_up: Callable[[], bool],
    ) -> None:
        self._chain = chain
        self._services = chain.others.services
        self._roster = self._services.roster
        self._registry = registry
        self._outcomes = outcomes
        self._is_caught_up = is_caught_up
        self._unread_ids: list[bytes] | None = None
        """The finished sessions that `_bitmaps` lacks. None until the first summary is needed."""
        self._bitmaps: dict[bytes, SessionSummary] = {}
        self._sharded_ids: set[bytes] = set()
        """Those of `_bitmaps` that `Succession.opened_count` includes."""

    def handle_session_finished(self, session_id: bytes) -> None:
        if self._unread_ids is not None:
            self._unread_ids.append(session_id)

    def find_counted_bitmap(self, record: SessionRecord) -> bytes | None:
        """Return whom the session has counted, which is empty for a refusal. Return None if that is open."""
        if record.refusal == HALF_OPENED_REASON:  # Its sums may have been opened, with any member's input.
            return encode_bitmap(np.ones(self._roster.total_member_count, np.bool_))
        if record.refusal is not None:
            return b""
        if record.finished_at is not None:
            outcome = self._outcomes.read_outcome(record.session_id)
            if outcome is None:
                return None
            if not is_frozen_outcome(outcome):
                self._sharded_ids.add(record.session_id)
            contributors = list(read_contributors(self._roster, outcome))
            return encode_bitmap(np.isin(np.arange(self._roster.total_member_count), contributors))
        slot = self._chain.find_slot(record.session_id)
        if record.is_half_opened or slot is None or slot.decided is None:
            return None
        if opening := slot.decided.find_opening(record.session_id):
            self._sharded_ids.add(record.session_id)
            return opening.counted
        return None if record.session_id in slot.decided.opened_ids else b""

    def build_summary(self, last_version: int) -> ChainSummary | None:
        """Return None while this member may lack a session."""
        if not self._has_all_announcements() or not self._read_outcomes():
            return None
        state, sessions = self._chain.succession, dict(self._bitmaps)
        deferrals = state.seal.deferrals if state.seal else ()
        for session_id, record in self._registry.unfinished.items():
            counted = self.find_counted_bitmap(record)
            if counted or (counted is None and self._is_pending(record)):
                later_ids = tuple(
                    item.later_session_id for item in deferrals if item.session_id == session_id
                )
                sessions[session_id] = SessionSummary(
                    session_id, record.compute_period_digest(), counted, later_ids
                )
        if len(self._sharded_ids) < state.opened_count:
            return None
        member_count = self._roster.total_member_count
        for session_id, repeaters in state.seal.repeaters if state.seal else ():
            if (item := sessions.get(session_id)) and item.counted:
                mask = decode_bitmap(item.counted, member_count) & ~decode_bitmap(repeaters, member_count)
                sessions[session_id] = SessionSummary(session_id, item.period_digest, encode_bitmap(mask))
        return ChainSummary(
            self._roster.version,
            last_version,
            state.seal is not None,
            self._chain.next_slot_number,
            b"".join(self._roster.member_ids),
            tuple(sessions[session_id] for session_id in sorted(sessions)),
        )

    def _read_outcomes(self) -> bool:
        """Read some, and return whether all are read. A damaged one waits for its repair."""
        if self._unread_ids is None:
            self._unread_ids = self._registry.list_finished_ids()
        for _ in range(min(len(self._unread_ids), OUTCOMES_PER_STEP)):
            record = self._registry.read_required_record(self._unread_ids[-1])
            if (counted := self.find_counted_bitmap(record)) is None:
                return False
            if counted:
                self._bitmaps[record.session_id] = SessionSummary(
                    record.session_id, record.compute_period_digest(), counted
                )
            self._unread_ids.pop()
        if self._unread_ids:
            self._services.host.call_later(0.0, self._chain.queue_update)
        return not self._unread_ids

    def _may_lack_sessions(self) -> bool:
        detector = self._services.rollback_detector
        return detector.lost_slot_number >= 0 or (
            detector.is_disk_replaced and not detector.is_storage_intact
        )

    def _has_all_announcements(self) -> bool:
        """No checkpoint has the sessions of releases before 0.3.0, so a member catches up first.

        If its neighbors have left, only an intact disk is a source.
        """
        has_waited = self._chain.others.has_known("superseded", SEAL_TIMEOUT_SECONDS)
        registry, ranges = self._registry, self._chain.eligibility.checkpoint.consumed_ranges
        return not (
            registry.skipped
            or self._chain.list_missing_sessions()
            or any(item.stop > registry.announcement_counts.get(item.organizer, 0) for item in ranges)
            or not (self._is_caught_up() or (has_waited and not self._may_lack_sessions()))
        )

    def _is_pending(self, record: SessionRecord) -> bool:
        """After a lost disk, a session that seems overtaken may be one of those releases."""
        rules = self._chain.head.agreement.rules
        if record.session_id in rules.admissions or record.is_half_opened or self._may_lack_sessions():
            return True
        if self._chain.eligibility.may_be_in_checkpoint(record):
            return self._registry.is_below_fork_limit(record.organizer)
        return rules.amendments.may_admit(record)
