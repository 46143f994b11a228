"""The part of an issuer and its holders in one stage of the lane opening.

The issuer sends the opened groups to its holders, gathers 2F + 1 attestations and releases the values. If it
does not, the holders exchange their shares of those groups and their attestations. They take turns in roster
order to release the values: with 2F + 1 attestations, or after a timeout with the shares as a proof.
"""

from collections.abc import Callable
from contextlib import suppress

from peermean.protocol.core.certificates import Receipt
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.core.timeouts import ATTESTATION_TIMEOUT_TICKS, ISSUER_TIMEOUT_TICKS, TURN_TICKS
from peermean.protocol.dealing.builder import derive_seeds
from peermean.protocol.dealing.lane_masks import GroupMask
from peermean.protocol.dealing.records import DealingStore, HeldDealing, HeldMasks, OwnDealing
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.delivery.early_messages import EarlyMessageBuffer
from peermean.protocol.liveness.failure_detector import ISSUER_RULE, is_responsive
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.contribution.receipts import ReceiptCollector
from peermean.protocol.phases.lane_opening.evidence import compute_opening_statement
from peermean.protocol.phases.lane_opening.group_shares import GroupAssembler
from peermean.protocol.phases.lane_opening.messages import (
    GroupOpening,
    GroupShare,
    LaneAttestation,
    LaneShare,
)


class CommitteeMember:
    """Calls `on_release` when this member should flood an opening. It can be called more than once."""

    def __init__(
        self,
        context: Context,
        records: DealingStore,
        manifest: Manifest,
        issuer: int,
        stage: int,
        groups: GroupMask,
        on_release: Callable[[GroupOpening], None],
    ) -> None:
        self._context = context
        self.records = records
        self._scheme = records.scheme
        self._manifest = manifest
        self._issuer = issuer
        self._stage = stage
        self._groups = groups
        self._on_release = on_release
        self._holders = context.roster.neighbors[issuer]
        self._is_issuer = issuer == context.own_index
        self._assembler: GroupAssembler | None = None
        self._payload = b""
        self._early_signatures: EarlyMessageBuffer[bytes] = EarlyMessageBuffer(1, evicts_oldest=True)
        self._collector: ReceiptCollector | None = None
        self._attestation: LaneAttestation | None = None
        self._is_recovering = False

    def start(self) -> None:
        """Take part if this member has stored the dealing that the manifest names."""
        self._load_dealing()
        if self._is_issuer:
            self._distribute_share(0)
        else:
            self._context.call_after_ticks(ISSUER_TIMEOUT_TICKS, self.start_recovery)
            self.check_issuer()

    def stop(self) -> None:
        self._assembler = self._collector = None
        self._payload = b""

    def check_issuer(self) -> None:
        if ISSUER_RULE.is_failed(self._context, self._issuer):
            self.start_recovery()

    def start_recovery(self) -> None:
        if self._assembler is None or self._is_recovering or self._is_issuer:
            return
        self._is_recovering = True
        self._share_attestation()
        self._distribute_share(self._scheme.get_point(self._issuer, self._context.own_index))

    def add_share(self, share: GroupShare) -> None:
        if self._assembler is None or self._assembler.values is not None:
            return
        self._assembler.add_share(share)
        if self._assembler.values is not None:
            self._attest_values(self._assembler.values)

    def add_signature(self, signer: int, signature: bytes) -> None:
        if signer not in self._holders:
            raise ProtocolViolationError(f"member {signer} holds no share of member {self._issuer}")
        if self._collector is None:
            self._early_signatures.add_message(signer, signature)
        else:
            self._collector.add_signature(signer, signature)

    def _load_dealing(self) -> None:
        if self._is_issuer:
            own = self.records.load_record(self._issuer, OwnDealing)
            if own is None:
                return
            header, digests, lane_table = own.header, own.digests, own.lane_table
            self._payload = derive_seeds(own.master_seed, self._scheme.lane_item)[0]
        else:
            held = self.records.load_record(self._issuer, HeldDealing)
            masks = self.records.load_record(self._issuer, HeldMasks)
            if held is None or masks is None:
                return
            header, digests, lane_table = held.header, held.digests, masks.lane_table
            self._payload = masks.payloads[-1]
        dealing = PublicDealing(self._scheme, self._issuer, header, digests)
        if dealing.digest == self._manifest.get_dealing_digests(self._issuer)[0]:
            self._assembler = GroupAssembler(dealing, lane_table, self._groups)

    def _distribute_share(self, point: int) -> None:
        if self._assembler is None:
            return
        share = self._assembler.create_share(point, self._payload)
        others = [holder for holder in self._holders if holder != self._context.own_index]
        self._context.multicast(others, LaneShare(self._issuer, self._stage, share))
        self.add_share(share)

    def _attest_values(self, values: bytes) -> None:
        context = self._context
        statement = compute_opening_statement(
            context.instance_id, self._manifest, self._issuer, self._groups, values
        )
        self._collector = ReceiptCollector(
            context.roster, statement, lambda receipts: self._release_attested(values, receipts)
        )
        if self._is_issuer:
            context.call_after_ticks(2 * ATTESTATION_TIMEOUT_TICKS, self._release_proof)
        else:
            self._attestation = LaneAttestation(self._issuer, self._stage, context.identity.sign(statement))
            context.send(self._issuer, self._attestation)
            self._share_attestation()
        for signer, signature in self._early_signatures.pop_messages():
            with suppress(ProtocolViolationError):
                self._collector.add_signature(signer, signature)

    def _share_attestation(self) -> None:
        if self._is_recovering and self._attestation is not None:
            self._context.multicast(self._holders, self._attestation)
            self._context.call_after_ticks(ATTESTATION_TIMEOUT_TICKS + self._get_delay(), self._release_proof)

    def _get_delay(self) -> float:
        """Return the ticks until this member's turn."""
        if self._is_issuer:
            return 0
        earlier_holders = self._holders[: self._holders.index(self._context.own_index)]
        return TURN_TICKS * sum(is_responsive(self._context, holder) for holder in earlier_holders)

    def _release_attested(self, values: bytes, receipts: tuple[Receipt, ...]) -> None:
        def release() -> None:
            self._on_release(GroupOpening(values, receipts, None))

        if delay := self._get_delay():
            self._context.call_after_ticks(delay, release)
        else:
            self._context.call_soon(release)

    def _release_proof(self) -> None:
        if self._assembler is not None and self._assembler.values is not None:
            self._on_release(GroupOpening(self._assembler.values, (), self._assembler.export_proof()))
