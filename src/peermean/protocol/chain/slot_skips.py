"""Lets a chain continue when too many members cannot vote in its head (journal/slot-skips.md).

A member signs a *notice* for its head if its disk may lack a vote in it, or if no witness could bound its
loss, as after a joint restore. The notices of n - Q + 1 members for one slot are a *certificate*: the others
are no quorum. Cheaters cannot forge one, and need as many lost disks as it takes to stall that slot.

1. A member with a certificate votes in no slot before the next multiple of `SKIP_STRIDE`, the *resumption
   slot*. No lost disk has voted there, and no slot number is used twice.
2. That slot follows the voters' latest decision, and decides only a `Gap`. The skipped slots may have
   decisions that only absent members know. So the chain starts and ends no session until every member has
   confirmed the unconsumed ones (`loss_confirmations`). Until then it accepts those decisions.
3. A session without an admission may have had one, with inputs, in a skipped slot. It is lost.
4. A chain with a gap takes no announcement, so the next one requests a renewal. New sessions thus need only a
   quorum, and share no ID or sequence number with a forgotten one. An earlier renewal would needlessly take
   the number of a version that only absent members have.
5. A member that was locked on an amendment in a skipped slot votes for no other next version.

Members without a bound can form a quorum that has forgotten everything. They therefore withhold their votes
for `NOTICE_TIMEOUT_SECONDS` after their notice. If no certificate forms, they are too few for such a quorum.

Fewer notices can block a slot together with absent members. So every member signs one once the slot has
stalled for `STALL_TIMEOUT_SECONDS` with more notices than the cheaters can sign.
"""

import math
from collections.abc import Callable
from typing import Annotated

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.signature_flood import NeighborState, SignatureFlood, SignatureFrame
from peermean.protocol.components.component import FrameHandlers
from peermean.protocol.core.frames import BaseFrame, encode
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS, OUTAGE_SECONDS
from peermean.protocol.services import Services

SKIP_STRIDE = 2**32
NOTICE_TIMEOUT_SECONDS = 3 * MAX_LAG_SECONDS
"""For the notices to cross the graph, at one hop per idle round."""
STALL_TIMEOUT_SECONDS = OUTAGE_SECONDS
"""After a skip the earlier sessions need every member, so a short absence must not cause one."""
_CERTIFICATE_KEY = "skip-certificate"
_UNBOUNDED_KEY = "unbounded-loss"
"""Present from the check of a replaced disk without a bound, until a decision is known to be later."""


class SkipNotices(SignatureFrame, tag=187, frozen=True):
    pass


class SkipCertificate(BaseFrame, tag=188, frozen=True):
    slot_number: Annotated[int, msgspec.Meta(ge=0, lt=2**60)]
    signatures: dict[int, bytes]
    """By member."""

    @property
    def resumption_slot_number(self) -> int:
        return (self.slot_number // SKIP_STRIDE + 1) * SKIP_STRIDE


class SlotSkips(SignatureFlood):
    """Calls `on_certificate` when `resumption_slot_number` has risen above the head's number."""

    frame_class = SkipNotices

    def __init__(
        self,
        services: Services,
        get_head_number: Callable[[], int],
        get_head_active_seconds: Callable[[], float],
        is_disk_unverified: Callable[[], bool],
        on_certificate: Callback,
    ) -> None:
        super().__init__(services)
        self.is_caught_up: Callable[[], bool] = bool
        """The lifecycle replaces it."""
        self._get_head_number = get_head_number
        self._get_head_active_seconds = get_head_active_seconds
        self._is_disk_unverified = is_disk_unverified
        self._on_certificate = on_certificate
        self._threshold = services.roster.member_count - services.roster.quorum + 1
        stored = services.host.read(_CERTIFICATE_KEY)
        self._certificate = msgspec.msgpack.decode(stored, type=SkipCertificate) if stored else None
        self._informed_neighbors: set[int] = set()
        """Those that have been sent `_certificate` over their current link."""
        self._slot_number = -1
        """That of the statement."""
        self._signed_at_seconds = math.inf
        self._has_unbounded_loss = services.host.read(_UNBOUNDED_KEY) is not None
        self._record_unbounded_loss()  # Release 0.5.0 did not store it.
        services.rollback_detector.check_listeners.append(self._record_unbounded_loss)
        services.rollback_detector.joint_restore_listeners.append(self._record_unbounded_loss)
        services.vote_witnesses.is_vote_withheld = self.is_vote_withheld

    @property
    def resumption_slot_number(self) -> int:
        """This member votes in no earlier slot."""
        return self._certificate.resumption_slot_number if self._certificate else 0

    @property
    def is_resuming(self) -> bool:
        return self._certificate is not None and self.resumption_slot_number == self._get_head_number()

    def get_frame_handlers(self) -> FrameHandlers:
        return {**super().get_frame_handlers(), SkipCertificate: self._handle_certificate}

    def handle_link_loss(self, peer: int) -> None:
        super().handle_link_loss(peer)
        self._informed_neighbors.discard(peer)

    def is_vote_withheld(self, slot_number: int) -> bool:
        if slot_number != self._get_head_number() or not self._is_loss_unbounded():
            return False
        elapsed_seconds = self.services.host.get_monotonic_seconds() - self._signed_at_seconds
        return slot_number != self._slot_number or elapsed_seconds < NOTICE_TIMEOUT_SECONDS

    def handle_decision(self, slot_number: int, is_observed: bool) -> None:
        """Call it before the head advances. A fetched decision may be from before the loss."""
        is_resumed = self.is_resuming and slot_number >= self.resumption_slot_number
        if self._has_unbounded_loss and (is_observed or is_resumed):
            self._has_unbounded_loss = False
            self.services.host.delete_prefix(_UNBOUNDED_KEY)

    def _record_unbounded_loss(self) -> None:
        if self._is_disk_unverified() and self.services.rollback_detector.is_disk_replaced:
            self._has_unbounded_loss = True
            self.services.host.write(_UNBOUNDED_KEY, b"")

    def _is_loss_unbounded(self) -> bool:
        return self._has_unbounded_loss and not self.is_resuming

    def _update_statement(self) -> None:
        witnesses, slot_number = self.services.vote_witnesses, self._get_head_number()
        if slot_number != self._slot_number:
            self._slot_number, self._signed_at_seconds = slot_number, math.inf
            self._set_statement(self._compute_statement(slot_number))
        is_lost = witnesses.is_state_lost(slot_number) or (
            len(self._signatures) > self.services.roster.byzantine_bound
            and self._get_head_active_seconds() > STALL_TIMEOUT_SECONDS
        )
        if witnesses.can_vote and (is_lost or self._is_loss_unbounded()) and self.is_caught_up():
            self._signed_at_seconds = min(self._signed_at_seconds, self.services.host.get_monotonic_seconds())
            self._sign_statement()

    def _send_signatures(self, neighbor: int, state: NeighborState) -> None:
        if self._certificate and self.is_resuming and neighbor not in self._informed_neighbors:
            self._informed_neighbors.add(neighbor)
            self.services.send_frame(neighbor, self._certificate)
        super()._send_signatures(neighbor, state)

    def _handle_new_signatures(self) -> None:
        if len(self._signatures) >= self._threshold:
            self._add_certificate(SkipCertificate(self._slot_number, dict(self._signatures)))

    def _handle_certificate(self, peer: int, certificate: SkipCertificate) -> None:
        state = self._get_neighbor_state(peer)
        if certificate.resumption_slot_number > self._get_head_number() and not state.is_muted:
            if len(certificate.signatures) < self._threshold:
                raise ProtocolViolationError(
                    f"the skip certificate has {len(certificate.signatures)} notices, "
                    f"expected {self._threshold}"
                )
            statement = self._compute_statement(certificate.slot_number)
            self._verify_signatures(state, statement, certificate.signatures)
            self._add_certificate(certificate)

    def _add_certificate(self, certificate: SkipCertificate) -> None:
        if certificate.resumption_slot_number > self._get_head_number():
            self._certificate = certificate
            self._informed_neighbors.clear()
            self._exchange_at_seconds = -math.inf
            self.services.host.write(_CERTIFICATE_KEY, encode(certificate))
            self.services.counters["slot_skips"] += 1
            self._on_certificate()

    def _compute_statement(self, slot_number: int) -> bytes:
        return compute_digest("skip notice", self.services.roster.roster_id, slot_number)
