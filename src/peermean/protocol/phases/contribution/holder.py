"""A member's duties for its neighbors: it holds their dealings and verifies their entries.

It accepts one dealing and one entry per neighbor, and signs only once what the receipt vouches for is
durable: the header, the difference and the block keys, or the disclosed seeds of the entry. It signs only an
entry whose header it holds and whose certificate it has verified, so an entry's certificate also certifies
that dealing. An invalid request yields a signed complaint, and the neighbor's further requests are ignored.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial

from peermean.protocol.core.certificates import (
    ROLE_COUNT,
    Receipt,
    compute_complaint_statement,
    compute_dealing_statement,
    compute_entry_statement,
)
from peermean.protocol.core.step import Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.dealing.entries import get_disclosed_seeds, verify_entry
from peermean.protocol.dealing.items import ROLE_BLOCKS, SEED_SIZE
from peermean.protocol.dealing.records import DealingStore, HeldRole, SignedEntry
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.manifest.model import get_lane_mask_candidates
from peermean.protocol.phases.contribution.backups import RoleBackups
from peermean.protocol.phases.contribution.directory import CertificateDirectory
from peermean.protocol.phases.contribution.encryption import KEYS_PURPOSE, decrypt_payload
from peermean.protocol.phases.contribution.messages import (
    Dealing,
    DealingReceipt,
    EntryCertified,
    EntryReceipt,
)
from peermean.protocol.phases.contribution.rounds import require_dealer, require_member
from peermean.protocol.phases.contribution.suspension import Suspension


class Holder(Step):
    def __init__(
        self,
        context: Context,
        records: DealingStore,
        directory: CertificateDirectory,
        backups: RoleBackups,
        suspension: Suspension,
    ) -> None:
        super().__init__(context)
        self.records = records
        self.scheme = records.scheme
        self.complaints: dict[int, Receipt] = {}
        self._directory = directory
        self._backups = backups
        self._suspension = suspension
        self._answered_dealing_senders: set[int] = set()
        self._answered_entry_senders: set[int] = set()
        self._early_requests: dict[int, EntryRequest] = {}
        """Those that arrived before their dealing."""
        self._lane_mask_candidates = get_lane_mask_candidates(context.roster, context.rotation_seed)
        self._is_stopped = False

    def get_handlers(self) -> Handlers:
        return {
            Dealing: self._handle_dealing,
            EntryRequest: self._handle_entry_request,
            EntryCertified: self._handle_entry_certificate,
        }

    def stop(self) -> None:
        """Sign nothing further. Late dealings are still stored, because the openings use them."""
        self._is_stopped = True
        self._early_requests.clear()

    def verify_dealing(self, dealing: PublicDealing, role: HeldRole, message: Dealing) -> None:
        if dealing.has_lane_mask != (dealing.dealer in self._lane_mask_candidates):
            raise ProtocolViolationError("exactly the lane-mask candidates must deal a lane mask")
        if role.is_verified:
            dealing.verify_role(role.get_block_keys(), dealing.verify_difference(message.difference))
            dealing.verify_range_proof(message.proof)
            return
        dealing.verify_block_keys(role.get_block_keys())
        if message.difference:
            dealing.verify_difference(message.difference)

    def verify_request(self, dealing: PublicDealing, request: EntryRequest) -> SignedEntry:
        self._directory.add_dealing_certificate(dealing.dealer, request.dealing_certificate)
        statement = compute_entry_statement(self.context.instance_id, verify_entry(dealing, request))
        return SignedEntry(statement, get_disclosed_seeds(request.mask_justification))

    def _handle_dealing(self, sender: int, message: Dealing) -> None:
        context = self.context
        require_member(context.own_index, self.scheme.get_holders(sender))
        if sender in self._answered_dealing_senders or sender in self.complaints:
            return
        if self._suspension.is_active:
            self._suspension.run_job(sender, partial(self._handle_deferred_dealing, sender, message))
            return
        dealing, role = self.records.load_dealing(sender), self.records.load_record(sender, HeldRole)
        if dealing is None or role is None:
            with self._complain_on_violation(sender, "dealing"):
                dealing = PublicDealing(self.scheme, sender, message.header)
                role = self._decrypt_role(sender, message)
                self.verify_dealing(dealing, role, message)
            self.records.store_dealing(dealing, message.difference)
            self.records.store_role(sender, role)
        self._answered_dealing_senders.add(sender)
        if role.is_verified:
            self._backups.send_backup(dealing, role)
            statement = compute_dealing_statement(context.instance_id, sender, dealing.digest, role.role)
            context.call_when_durable(partial(self._send_receipt, sender, DealingReceipt, statement))
        if sender in self._early_requests:
            self._handle_entry_request(sender, self._early_requests.pop(sender))

    def _handle_deferred_dealing(self, sender: int, message: Dealing) -> None:
        with suppress(ProtocolViolationError):  # The complaint records it.
            self._handle_dealing(sender, message)

    def _decrypt_role(self, dealer: int, message: Dealing) -> HeldRole:
        keys = decrypt_payload(self.context, KEYS_PURPOSE, dealer, message.encrypted_keys)
        if not 0 <= message.role < ROLE_COUNT or len(keys) != len(ROLE_BLOCKS[message.role]) * SEED_SIZE:
            raise ProtocolViolationError(f"{len(keys)} bytes are not the keys of role {message.role}")
        return HeldRole(message.role, keys, is_verified=bool(message.proof) and not self._is_stopped)

    def _handle_entry_request(self, sender: int, message: EntryRequest) -> None:
        require_dealer(self.context, sender, self.context.neighbors)
        if self._is_stopped or sender in self._answered_entry_senders or sender in self.complaints:
            return
        signed_entry = self.records.load_record(sender, SignedEntry)
        if signed_entry is None:
            dealing = self.records.load_dealing(sender)
            if dealing is None:
                self._early_requests[sender] = message
                return
            with self._complain_on_violation(sender, "entry"):
                signed_entry = self.verify_request(dealing, message)
            self.records.store_record(sender, signed_entry)
        self._answered_entry_senders.add(sender)
        send_receipt = partial(self._send_receipt, sender, EntryReceipt, signed_entry.statement)
        if signed_entry.disclosed_seeds:
            self.context.call_when_durable(send_receipt)
        else:
            send_receipt()

    def _handle_entry_certificate(self, sender: int, message: EntryCertified) -> None:
        require_dealer(self.context, sender, self.context.neighbors)
        self._directory.add_entry_certificate(sender, message.certificate)

    def _send_receipt(self, dealer: int, kind: type[DealingReceipt | EntryReceipt], statement: bytes) -> None:
        self.context.send(dealer, kind(self.context.identity.sign(statement)))

    @contextmanager
    def _complain_on_violation(self, accused: int, subject: str) -> Iterator[None]:
        try:
            yield
        except ProtocolViolationError as error:
            statement = compute_complaint_statement(self.context.instance_id, accused)
            self.complaints[accused] = Receipt(self.context.own_index, self.context.identity.sign(statement))
            self.context.record_observation(accused, f"sent an invalid {subject}: {error}")
            raise
