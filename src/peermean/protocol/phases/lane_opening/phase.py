"""Removes the lane masks from the certified sum, stage by stage, on the groups that the layout selects.

Every member derives each stage's groups itself, from the certified sum and the earlier stages, so an honest
issuer or holder reveals nothing of any other group. Each opening is unique and carries its own evidence. It
is flooded, and needs no global vote.
"""

from collections.abc import Callable
from functools import partial

from peermean.crypto.field import FieldVector
from peermean.protocol.core.step import Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import DELAY_REPORT_TICKS
from peermean.protocol.dealing.records import DealingStore
from peermean.protocol.delivery.early_messages import (
    MAX_BYTES_PER_SENDER,
    EarlyMessageBuffer,
    dispatch_message,
)
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.contribution.rounds import require_neighborhood
from peermean.protocol.phases.lane_opening.committee import CommitteeMember
from peermean.protocol.phases.lane_opening.evidence import LaneProgress, verify_group_opening
from peermean.protocol.phases.lane_opening.messages import (
    GroupOpening,
    LaneAttestation,
    LaneEvidence,
    LaneRelease,
    LaneShare,
)


class LaneOpening(Step):
    """Calls `on_complete` once, never from `start`."""

    committee_class: type[CommitteeMember] = CommitteeMember

    _manifest: Manifest
    _progress: LaneProgress

    def __init__(
        self, context: Context, records: DealingStore, on_complete: Callable[[LaneEvidence], None]
    ) -> None:
        super().__init__(context)
        self._on_complete = on_complete
        self.records = records
        self._scheme = records.scheme
        self._early_messages: EarlyMessageBuffer[Message] = EarlyMessageBuffer(max_bytes=MAX_BYTES_PER_SENDER)
        self._stage = -1
        self._overdue_stage: int | None = None
        self._missing_issuers: set[int] = set()
        self._replaced_issuers: set[int] = set()
        self._openings: dict[int, GroupOpening] = {}
        self._committees: dict[int, CommitteeMember] = {}

    def get_handlers(self) -> Handlers:
        return {
            LaneShare: self._handle_share,
            LaneAttestation: self._handle_attestation,
            LaneRelease: self._handle_release,
        }

    def start(self, manifest: Manifest, masked_sum: FieldVector) -> None:
        self._manifest = manifest
        self._progress = LaneProgress(self.context.layout, manifest, masked_sum)
        self.context.call_soon(self._begin_stage)

    def handle_peer_change(self) -> None:
        for committee in self._committees.values():
            committee.check_issuer()

    def describe_delay(self) -> str | None:
        if self._overdue_stage != self._stage or not self._missing_issuers:
            return None
        names = ", ".join(
            self.context.roster.members[issuer].name for issuer in sorted(self._missing_issuers)
        )
        return f"too few neighbors of {names} are reachable to open its lane mask"

    def _begin_stage(self) -> None:
        context, progress = self.context, self._progress
        self._stage = stage = len(progress.stages)
        if progress.is_complete:
            self._on_complete(LaneEvidence(tuple(progress.stages)))
            return
        self._missing_issuers = set(self._manifest.lane_mask_issuers)
        for issuer in self._manifest.lane_mask_issuers:
            if issuer == context.own_index or issuer in context.neighbors:
                on_release = partial(self._release_opening, issuer, stage)
                self._committees[issuer] = self.committee_class(
                    context, self.records, self._manifest, issuer, stage, progress.groups, on_release
                )
                self._committees[issuer].start()
                if issuer in self._replaced_issuers:
                    self._committees[issuer].start_recovery()
        context.call_after_ticks(DELAY_REPORT_TICKS, partial(self._mark_overdue, stage))
        self._early_messages.replay_messages(
            self.context, partial(dispatch_message, self.get_handlers()), "opening"
        )

    def _mark_overdue(self, stage: int) -> None:
        self._overdue_stage = stage

    def _release_opening(self, issuer: int, stage: int, opening: GroupOpening) -> None:
        if stage == self._stage and issuer in self._missing_issuers:
            self._accept_release(LaneRelease(issuer, stage, self.context.own_index, opening))

    def _accept_release(self, message: LaneRelease) -> None:
        self.context.broadcast(message, message.origin)
        self._openings[message.issuer] = message.opening
        self._missing_issuers.remove(message.issuer)
        if message.origin != message.issuer:
            self._replaced_issuers.add(message.issuer)
        if message.issuer in self._committees:
            self._committees.pop(message.issuer).stop()
        if not self._missing_issuers:
            self.context.withdraw(LaneShare)
            self._progress.apply_stage(
                tuple(self._openings[issuer] for issuer in self._manifest.lane_mask_issuers)
            )
            self.context.call_soon(self._begin_stage)

    def _is_awaited(self, sender: int, message: LaneShare | LaneAttestation | LaneRelease) -> bool:
        """Return whether `message` concerns a missing opening. Keep it if it belongs to a later stage."""
        if message.stage > self._stage:
            self._early_messages.add_message(sender, message)
        return message.stage == self._stage and message.issuer in self._missing_issuers

    def _handle_share(self, sender: int, message: LaneShare) -> None:
        require_neighborhood(self.context, message.issuer, sender)
        if not self._is_awaited(sender, message):
            return
        committee = self._committees[message.issuer]
        try:
            committee.add_share(message.share)
        except ProtocolViolationError:
            if sender == message.issuer:
                committee.start_recovery()
            raise

    def _handle_attestation(self, sender: int, message: LaneAttestation) -> None:
        require_neighborhood(self.context, message.issuer, sender)
        if self._is_awaited(sender, message):
            self._committees[message.issuer].add_signature(sender, message.signature)

    def _handle_release(self, sender: int, message: LaneRelease) -> None:
        if self.context.roster.get_distances(self.context.own_index)[sender] > 2:
            raise ProtocolViolationError(f"member {sender} is too distant to forward a lane release")
        if not 0 <= message.origin < self.context.roster.member_count:
            raise ProtocolViolationError(f"origin {message.origin} is not a member")
        if self._is_awaited(sender, message):
            groups = self._progress.groups
            verify_group_opening(self._scheme, self._manifest, message.issuer, groups, message.opening)
            self._accept_release(message)
