"""Every member confirms that sessions are undecided, if a quorum may have forgotten their decision.

Members that were restored together can have forgotten a result, and the votes that decided its manifest.
Their quorum would then refuse or open a session whose result an absent member has published. No rule tells a
late member from a lost one, so none may be missing, unless `lineage.signers` omits it.
If the chain cannot have forked, absent members are awaited only for `ABSENCE_TIMEOUT_SECONDS`. That lets the
present ones note the loss, which their alerts need.

A member signs the digest of all sessions that need a confirmation in its view: every unconsumed one after
skipped slots, and otherwise the lost ones. A member that has a decision or a result offers it by the ordinary
catch-up, and until then signs another digest than the others. After skipped slots the digest also covers the
announcement counts and forks: the others may not know that session, and would refuse it on its arrival.
It covers the unfinished sessions too, so that every member has a result before the gap is confirmed.
A member that has a result from `fetch-earlier` signs nothing until it has adopted that like a single peer's.
"""

import math
from collections.abc import Callable
from itertools import filterfalse
from typing import NamedTuple

from peermean.crypto.hashing import compute_digest
from peermean.protocol.chain.gap_reopening import GapReopening
from peermean.protocol.chain.signature_flood import SignatureFlood, SignatureFrame
from peermean.protocol.core.quorum import format_member_names
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS
from peermean.protocol.services import Services

NO_GAP = -1
ABSENCE_TIMEOUT_SECONDS = 3 * MAX_LAG_SECONDS
_SIGNED_PREFIX = "confirmed-session/"
"""The ID of an unfinished session that this member has confirmed follows."""


class LossSignatures(SignatureFrame, tag=236, frozen=True):
    pass


class UndecidedSessions(NamedTuple):
    round_slot_number: int
    """`Gap.round_slot_number` of the unconfirmed gap, or `NO_GAP` if the sessions are lost."""
    session_ids: tuple[bytes, ...]
    """Sorted."""
    announcement_counts: tuple[tuple[int, int], ...] = ()
    """Sorted by organizer. Empty for `NO_GAP`."""
    forked_ids: tuple[bytes, ...] = ()
    """Sorted. A restored organizer can reuse sequence numbers, so equal counts can hide a session."""
    unfinished_ids: tuple[bytes, ...] = ()
    """Sorted. Empty for `NO_GAP`."""
    omitted_members: tuple[int, ...] = ()
    """Sorted. One of them may have helped to supply a result since the earlier signatures."""


class LossConfirmations(SignatureFlood):
    frame_class = LossSignatures

    def __init__(
        self,
        services: Services,
        find_sessions: Callable[[], UndecidedSessions],
        reopening: GapReopening,
        needs_every_member: Callable[[bytes], bool],
        on_confirmed: Callback,
    ) -> None:
        super().__init__(services)
        self._find_sessions = find_sessions
        self._on_confirmed = on_confirmed
        self._reopening = reopening
        self._needs_every_member = needs_every_member
        self._overdue_ids: tuple[bytes, ...] = ()
        """The lost sessions that await no further confirmation."""
        self._changed_at_seconds = math.inf
        self._is_complete = False
        self._sessions = UndecidedSessions(NO_GAP, ())

    @property
    def session_ids(self) -> tuple[bytes, ...]:
        """Those that need a confirmation."""
        return self._sessions.session_ids

    def has_signed(self, session_id: bytes) -> bool:
        """Return whether this disk has confirmed the session, so that no earlier one has seen its end."""
        return self.services.host.read(_SIGNED_PREFIX + session_id.hex()) is not None

    def remove_session(self, session_id: bytes) -> None:
        if self.has_signed(session_id):
            self.services.host.delete_prefix(_SIGNED_PREFIX + session_id.hex())

    def list_confirmed_ids(self, round_slot_number: int) -> tuple[bytes, ...]:
        """Return the sessions that every member has confirmed in that round, or as lost for `NO_GAP`."""
        if self._sessions.round_slot_number != round_slot_number:
            return ()
        return self._sessions.session_ids if self._is_complete else self._overdue_ids

    def list_missing_members(self, session_id: bytes) -> list[int]:
        """Return the members whose confirmation the session awaits."""
        return self._list_unsigned_members() if session_id in self._sessions.session_ids else []

    def describe_delay(self, missing_members: list[int]) -> str:
        names = format_member_names(self.services.roster, missing_members)
        condition = f"once every node has confirmed that it has no result; that is missing from {names}"
        if self._sessions.round_slot_number == NO_GAP:
            if not any(map(self._needs_every_member, self._sessions.session_ids)):
                return (
                    "too many holders have lost or restored their disks, so it cannot finish. It is refused "
                    f"within {ABSENCE_TIMEOUT_SECONDS:.0f} s, or once the confirmation arrives that is "
                    f"missing from {names}."
                )
            return (
                "too many holders have lost or restored their disks, so it cannot finish. It is refused "
                f"{condition}. Start those nodes. Its organizer should cancel it only if no member has ever "
                "seen its result, because a second result for the period can reveal an input"
            )
        return (
            "too many members have lost or restored their disks, so it may have run. It proceeds or ends "
            f"{condition}. Start those nodes, or expel the members that will not return"
        )

    def _list_unsigned_members(self) -> list[int]:
        members = set(range(self.services.roster.member_count))
        return sorted(members.difference(self._signatures, self._sessions.omitted_members))

    def _update_statement(self) -> None:
        now_seconds = self.services.host.get_monotonic_seconds()
        if (sessions := self._find_sessions()).session_ids:
            is_omitted = self.services.lineage.find_signers(self.services.roster).omitted_mask
            sessions = sessions._replace(omitted_members=tuple(is_omitted.nonzero()[0].tolist()))
        if sessions != self._sessions:
            self._sessions, self._is_complete, self._changed_at_seconds = sessions, False, now_seconds
        self._update_overdue_sessions(now_seconds >= self._changed_at_seconds + ABSENCE_TIMEOUT_SECONDS)
        self._set_statement(compute_digest("lost sessions", self.services.roster.roster_id, sessions))
        has_earlier_result = any(map(self.services.lineage.read_earlier_result, sessions.session_ids))
        if sessions.session_ids and not has_earlier_result:
            for session_id in filterfalse(self.has_signed, sessions.session_ids):
                self.services.host.write(_SIGNED_PREFIX + session_id.hex(), b"")
            # A signature ends the acceptance of results, so those that are still spreading get time.
            is_early = (
                self._reopening.is_accepting and now_seconds < self._changed_at_seconds + MAX_LAG_SECONDS
            )
            if sessions.round_slot_number == NO_GAP or (self._reopening.is_round_durable and not is_early):
                self._reopening.is_accepting = False
                self._sign_statement()

    def _update_overdue_sessions(self, has_timed_out: bool) -> None:
        is_overdue = has_timed_out and self._sessions.round_slot_number == NO_GAP
        session_ids = self._sessions.session_ids if is_overdue else ()
        if (overdue_ids := tuple(filterfalse(self._needs_every_member, session_ids))) != self._overdue_ids:
            self._overdue_ids = overdue_ids
            self._on_confirmed()

    def _handle_new_signatures(self) -> None:
        if not (self._is_complete or self._list_unsigned_members()):
            self._is_complete = True
            self._on_confirmed()
