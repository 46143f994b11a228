"""A member's duties for its neighbors: it holds their shares and verifies their entries.

It signs one dealing and one entry per neighbor, and only once what the receipt vouches for is durable: the
shares of the dealing, or the disclosed seeds of the entry. It signs only an entry whose dealing it holds, so
an entry's certificate also certifies that dealing. An invalid dealing or entry yields a signed complaint, and
the neighbor's further requests are ignored.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signature_batches import SignatureBatch
from peermean.decoding import decode_peer_data
from peermean.protocol.core.certificates import (
    Receipt,
    compute_complaint_statement,
    compute_dealing_statement,
    compute_entry_statement,
)
from peermean.protocol.core.step import Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.dealing.entries import get_disclosed_seeds, verify_entry
from peermean.protocol.dealing.records import (
    DealingStore,
    HeldDealing,
    HeldMasks,
    SignedEntry,
)
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.delivery.early_messages import EarlyMessageBuffer
from peermean.protocol.manifest.model import get_lane_mask_candidates
from peermean.protocol.phases.contribution.directory import CertificateDirectory
from peermean.protocol.phases.contribution.encryption import SHARES_ROLE, decrypt_payload
from peermean.protocol.phases.contribution.messages import (
    Dealing,
    DealingReceipt,
    EntryCertified,
    EntryReceipt,
)
from peermean.protocol.phases.contribution.rounds import require_neighbor

_payloads_decoder = msgspec.msgpack.Decoder(tuple[bytes, ...])


class Holder(Step):
    def __init__(self, context: Context, records: DealingStore, directory: CertificateDirectory) -> None:
        super().__init__(context)
        self.records = records
        self.scheme = records.scheme
        self.complaints: dict[int, Receipt] = {}
        self._directory = directory
        self._answered_dealers: set[int] = set()
        self._answered_entrants: set[int] = set()
        self._early_requests: EarlyMessageBuffer[EntryRequest] = EarlyMessageBuffer(1, evicts_oldest=True)
        """The requests that arrived before their dealing."""
        self._lane_mask_candidates = get_lane_mask_candidates(context.roster, context.rotation_seed)
        self._is_stopped = False

    def get_handlers(self) -> Handlers:
        return {
            Dealing: self._handle_dealing,
            EntryRequest: self._handle_entry_request,
            EntryCertified: self._handle_entry_certificate,
        }

    def stop(self) -> None:
        """Ignore further entries. Late dealings are still stored, because the opening can use them."""
        self._is_stopped = True
        self._early_requests.pop_messages()

    def verify_dealing(self, dealing: PublicDealing, payloads: tuple[bytes, ...], lane_table: bytes) -> None:
        if dealing.has_lane_mask != (dealing.dealer in self._lane_mask_candidates):
            raise ProtocolViolationError("exactly the lane-mask candidates must deal a lane mask")
        point = self.scheme.get_point(dealing.dealer, self.context.own_index)
        dealing.verify_holder_shares(point, payloads, lane_table)

    def verify_request(self, dealing: PublicDealing, request: EntryRequest) -> SignedEntry:
        statement = compute_entry_statement(self.context.instance_id, verify_entry(dealing, request))
        return SignedEntry(statement, get_disclosed_seeds(request))

    def _handle_dealing(self, sender: int, message: Dealing) -> None:
        context = self.context
        require_neighbor(context, sender)
        if sender in self._answered_dealers or sender in self.complaints:
            return
        held = self.records.load_record(sender, HeldDealing)
        if held is None:
            with self._complain_on_violation(sender, "dealing"):
                held = self._store_dealing(sender, message)
        self._answered_dealers.add(sender)
        statement = compute_dealing_statement(context.instance_id, sender, held.digests.dealing_digest)
        self._sign_when_durable(sender, DealingReceipt, statement)
        for _, request in self._early_requests.pop_messages(sender):
            self._handle_entry_request(sender, request)

    def _store_dealing(self, dealer: int, message: Dealing) -> HeldDealing:
        dealing = PublicDealing(self.scheme, dealer, message.header)
        plaintext = decrypt_payload(self.context, SHARES_ROLE, dealer, message.encrypted_shares)
        payloads = decode_peer_data(plaintext, _payloads_decoder, "shares")
        self.verify_dealing(dealing, payloads, message.lane_table)
        held = HeldDealing(message.header, dealing.digests, payloads[0])
        self.records.store_record(dealer, held)
        self.records.store_record(dealer, HeldMasks(payloads[1:], message.lane_table))
        return held

    def _handle_entry_request(self, sender: int, message: EntryRequest) -> None:
        require_neighbor(self.context, sender)
        if self._is_stopped or sender in self._answered_entrants or sender in self.complaints:
            return
        signed_entry = self.records.load_record(sender, SignedEntry)
        if signed_entry is None:
            held = self.records.load_record(sender, HeldDealing)
            if held is None:
                self._early_requests.add_message(sender, message)
                return
            dealing = PublicDealing(self.scheme, sender, held.header, held.digests)
            with self._complain_on_violation(sender, "entry"):
                signed_entry = self.verify_request(dealing, message)
            self.records.store_record(sender, signed_entry)
        self._answered_entrants.add(sender)
        self._sign_when_durable(sender, EntryReceipt, signed_entry.statement)

    def _handle_entry_certificate(self, sender: int, message: EntryCertified) -> None:
        require_neighbor(self.context, sender)
        self._directory.add_entry_certificate(sender, message.certificate)

    def _sign_when_durable(
        self, neighbor: int, receipt_type: type[DealingReceipt | EntryReceipt], statement: bytes
    ) -> None:
        """Batch the receipts for `neighbor` across sessions, because the same members verify all of them."""
        context, batches = self.context, self.context.memory.receipt_batches
        if neighbor not in batches or not batches[neighbor].is_open:
            batches[neighbor] = SignatureBatch(context.identity.sign)
        salt = compute_digest("receipt salt", context.identity.signing_seed, statement)
        get_signature = batches[neighbor].add_digest(statement, salt)
        context.call_when_durable(lambda: context.send(neighbor, receipt_type(get_signature())))

    @contextmanager
    def _complain_on_violation(self, accused: int, subject: str) -> Iterator[None]:
        try:
            yield
        except ProtocolViolationError as error:
            statement = compute_complaint_statement(self.context.instance_id, accused)
            self.complaints[accused] = Receipt(self.context.own_index, self.context.identity.sign(statement))
            self.context.record_observation(accused, f"sent an invalid {subject}: {error}")
            raise
