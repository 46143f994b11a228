"""The members that earlier slots have counted for a topic and period.

A voter reads them from the outcomes of the period's sessions, or from their decisions while they run. It
waits while it may lack one of those. A cheating organizer can hide a fork from some voters, but not from
all: the quorums of the two manifests share an honest member, which had the earlier announcement when it
voted. If that member has lost its disk since, `backfill` makes it fetch the period's sessions first.

Beyond the limit of forks, a consumed sequence number may have a session that never ran and never ends. A
voter treats that as hidden, unless it may be that honest member: it has the admission, or has lost its disk.
"""

from collections.abc import Callable, Mapping

import numpy as np

from peermean.membership.roster import Roster
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.chain.refusals import HALF_OPENED_REASON
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.core.quorum import MemberMask, decode_bitmap
from peermean.protocol.sessions.outcome import verify_outcome
from peermean.protocol.sessions.outcome_store import OutcomeStore
from peermean.protocol.sessions.registry import Registry, SessionRecord


class CountedMembers:
    """`find_value` returns the decided value that has consumed a session, if this member has it.

    `may_have_voted` returns whether this member may have voted for a manifest of an unfinished session.
    """

    def __init__(
        self,
        roster: Roster,
        registry: Registry,
        outcomes: OutcomeStore,
        find_value: Callable[[bytes], SlotValue | None],
        may_have_voted: Callable[[SessionRecord], bool],
    ) -> None:
        self._roster = roster
        self._registry = registry
        self._outcomes = outcomes
        self._find_value = find_value
        self._may_have_voted = may_have_voted

    def find_counted_mask(
        self, eligibility: Eligibility, record: SessionRecord, consents: Mapping[bytes, bytes]
    ) -> MemberMask | None:
        """Return who is counted for the period of `record`, or None if this member cannot tell yet.

        `consents` has, per earlier session, the bitmap of the members to leave out.
        """
        registry, mask = self._registry, np.zeros(self._roster.total_member_count, np.bool_)
        if not registry.is_period_checked(record) or any(
            item.stop > registry.announcement_counts.get(item.organizer, 0)
            for item in eligibility.checkpoint.consumed_ranges
        ):
            return None
        for session_id in registry.list_period_sessions(record.compute_period_digest()):
            other = registry.read_required_record(session_id)
            if other.is_half_opened and other.finished_at is None:
                return None
            if other.refusal == HALF_OPENED_REASON:  # Its sums may have been opened, with any member's input.
                mask[:] = True
            is_later = other.slot_number is not None and other.slot_number >= eligibility.slot_number
            if session_id == record.session_id or other.refusal is not None or is_later:
                continue
            is_counted = np.zeros_like(mask)
            if other.finished_at is not None:
                outcome = self._outcomes.read_outcome(session_id)
                if outcome is None:
                    return None
                is_counted[list(verify_outcome(self._roster, outcome).contributors)] = True
            elif value := self._find_value(session_id):
                if opening := value.find_opening(session_id):
                    is_counted = decode_bitmap(opening.counted, len(mask))
            elif eligibility.may_be_in_checkpoint(other) and (
                registry.is_below_fork_limit(other.organizer) or self._may_have_voted(other)
            ):
                return None
            if session_id in consents:
                is_counted &= ~decode_bitmap(consents[session_id], len(mask))
            mask |= is_counted
        return mask
