"""Ends a session that lost disks have stalled after its manifest (journal/failed-openings.md).

| Stall             | Notices that prove it                                | Fallback outcome             |
|-------------------|------------------------------------------------------|------------------------------|
| Before the totals | 17 indexes of a shard: under 36 have kept one share  | A refusal                    |
| After them        | n - Q + 1 members: they abstain on the linked prices | The result without those     |

Another outcome may exist all the same: on an absent member, or as a certificate that a cheater withholds. So
after the notices every member signs a *report*, and after all reports a stored *denial*. With all denials
the members certify the fallback. Each statement is flooded, for the first session that may be stalled.

A member that has denied takes any other outcome only from F + 1 neighbors, and denies no other stall of the
session. So the first honest member with such an outcome has not denied and never will. The reports bind
nobody: they let the outcome of an absent member spread before anybody denies.

The refusal has the manifest's counted members. Their period stays locked, because 20 shares reveal a sum.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.signature_flood import SignatureFlood, SignatureFrame
from peermean.protocol.core.quorum import MemberMask
from peermean.protocol.instance.price_agreement import WITHHELD_PRICES
from peermean.protocol.instance.results import SessionProgress
from peermean.protocol.services import Services
from peermean.protocol.sessions.outcome import VerifiedOutcome

_DENIED_PREFIX = "denied-session/"
"""The ID of an unfinished session follows. The value is `Stall.has_totals`, as a digit."""


class OpeningNotices(SignatureFrame, tag=194, frozen=True):
    pass


class OpeningReports(SignatureFrame, tag=195, frozen=True):
    pass


class OpeningDenials(SignatureFrame, tag=196, frozen=True):
    pass


class Stall(NamedTuple):
    """An opened session that waits for its totals, or with those for its linked prices."""

    session_id: bytes
    has_totals: bool


class _StallFlood(SignatureFlood):
    """Its statement names the result of `find_stall`. `update_state` runs before each exchange."""

    def __init__(
        self,
        services: Services,
        frame_class: type[SignatureFrame],
        find_stall: Callable[[], Stall | None],
        update_state: Callable[[Stall], None],
    ) -> None:
        super().__init__(services)
        self.frame_class = frame_class
        self.stall: Stall | None = None
        self._find_stall = find_stall
        self._update_state = update_state

    def list_signers(self, stall: Stall) -> list[int]:
        return list(self._signatures) if stall == self.stall else []

    def sign_stall(self, stall: Stall) -> None:
        if stall == self.stall:
            self._sign_statement()

    def _update_statement(self) -> None:
        if (stall := self._find_stall()) != self.stall:
            self.stall = stall
            self._set_statement(compute_digest("failed opening", self.frame_class.__name__, stall or ()))
        if stall:
            self._update_state(stall)

    def _handle_new_signatures(self) -> None:
        """The next exchange acts on them."""


class FailedOpenings:
    """`is_permanent` tells whether to sign a notice. `certify_fallback` must be idempotent."""

    def __init__(
        self,
        services: Services,
        find_stall: Callable[[], Stall | None],
        is_permanent: Callable[[Stall], bool],
        find_expelled_mask: Callable[[], MemberMask],
        certify_fallback: Callable[[Stall], None],
    ) -> None:
        self._services = services
        self._is_permanent = is_permanent
        self._find_expelled_mask = find_expelled_mask
        self._certify_fallback = certify_fallback
        self._notices = _StallFlood(services, OpeningNotices, find_stall, self._update_notice)
        self._reports = _StallFlood(services, OpeningReports, find_stall, self._update_report)
        self._denials = _StallFlood(services, OpeningDenials, find_stall, self._update_denial)
        self.components = self._notices, self._reports, self._denials
        self._outcome_senders: defaultdict[bytes, set[int]] = defaultdict(set)
        """Per denied session."""

    def read_denial(self, session_id: bytes) -> Stall | None:
        stored = self._services.host.read(_DENIED_PREFIX + session_id.hex())
        return Stall(session_id, stored == b"1") if stored else None

    def is_denied(self, progress: SessionProgress) -> bool:
        """Return whether this member has denied that final `progress` exists."""
        if (stall := self.read_denial(progress.session_id)) is None or progress.refusal is not None:
            return False
        return not (stall.has_totals and progress.opening and progress.opening.prices == WITHHELD_PRICES)

    def accept_outcome(self, peer: int, verified: VerifiedOutcome) -> bool:
        """Note that `peer` has sent the outcome, and return whether it is final."""
        if verified.outcome is None or not self.is_denied(verified.outcome.progress):
            return True
        senders = self._outcome_senders[verified.session_id]
        senders.add(peer)
        return len(senders.intersection(self._services.neighbors)) > FAULT_BOUND

    def remove_session(self, session_id: bytes) -> None:
        if self.read_denial(session_id):
            self._outcome_senders.pop(session_id, None)
            self._services.host.delete_prefix(_DENIED_PREFIX + session_id.hex())

    def list_missing_members(self, session_id: bytes) -> list[int]:
        """Return the members that the session's fallback awaits, once the notices prove its stall."""
        stall = self._notices.stall
        if stall is None or stall.session_id != session_id or not self._has_notices(stall):
            return []
        return self._list_unsigned(self._reports, stall) or self._list_unsigned(self._denials, stall)

    def _has_notices(self, stall: Stall) -> bool:
        signers, roster = self._notices.list_signers(stall), self._services.roster
        if stall.has_totals:
            return len(signers) > roster.member_count - roster.quorum
        shards = roster.shard_assignment.shards
        return any(shard.count_share_indexes(signers) > PRIVACY_THRESHOLD for shard in shards)

    def _list_unsigned(self, flood: _StallFlood, stall: Stall) -> list[int]:
        signers, is_expelled = set(flood.list_signers(stall)), self._find_expelled_mask()
        members = range(self._services.roster.member_count)
        return [member for member in members if member not in signers and not is_expelled[member]]

    def _is_unanimous(self, flood: _StallFlood, stall: Stall) -> bool:
        return bool(flood.list_signers(stall)) and not self._list_unsigned(flood, stall)

    def _update_notice(self, stall: Stall) -> None:
        if self._is_permanent(stall):
            self._notices.sign_stall(stall)

    def _update_report(self, stall: Stall) -> None:
        if self._has_notices(stall):
            self._reports.sign_stall(stall)

    def _update_denial(self, stall: Stall) -> None:
        if not self._is_unanimous(self._reports, stall):
            return
        host = self._services.host
        if self.read_denial(stall.session_id) is None:
            host.write(_DENIED_PREFIX + stall.session_id.hex(), b"%d" % stall.has_totals)
        if self.read_denial(stall.session_id) == stall:
            host.call_when_durable(partial(self._denials.sign_stall, stall))
            if self._is_unanimous(self._denials, stall):
                self._certify_fallback(stall)
