"""A member's own four rounds.

1. Send each neighbor the encrypted seed of its mask, and the issuer commitment.
2. Add the offered masks to the input, commit, and send the challenge seed to their issuers.
3. Deal, with a binding for each user whose challenge arrived. Gather the receipts; send the certificate.
4. Use each mask whose issuer sent a certificate with a correct binding, and disclose the seeds of the others.
   Gather the entry's receipts; send the certificate.

A member deals at most once per session. The dealing leaves only after the start is witnessed, and the entry
needs its certificate, so seeds are disclosed in one entry at most, even across a disk rollback. A member that
restarts before its entry is certified abstains.
"""

from collections.abc import Sequence

import msgspec

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.field import encode_vector
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.range_proof import Prover
from peermean.protocol.core.batch_layout import encode_sessions
from peermean.protocol.core.certificates import (
    RECEIPT_THRESHOLD,
    DealingCertificate,
    Entry,
    EntryCertificate,
    Receipt,
    compute_dealing_statement,
    compute_entry_statement,
)
from peermean.protocol.core.step import Callback, Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import (
    CERTIFICATE_TIMEOUT_TICKS,
    CHALLENGE_TIMEOUT_TICKS,
    ENTRY_TIMEOUT_TICKS,
    ISOLATION_CHECK_TICKS,
    OFFER_TIMEOUT_TICKS,
)
from peermean.protocol.dealing.builder import (
    CompleteDealing,
    DealingBuilder,
    OfferedMask,
    derive_seeds,
)
from peermean.protocol.dealing.entries import (
    compute_seed_fingerprint,
    compute_used_digest,
    find_binding,
    get_disclosed_seeds,
)
from peermean.protocol.dealing.headers import compute_challenge_seed, create_excerpt
from peermean.protocol.dealing.input_secrets import derive_input_secrets
from peermean.protocol.dealing.items import FIRST_MASK_ITEM, SEED_SIZE
from peermean.protocol.dealing.records import (
    DealingStore,
    OwnDealing,
    OwnEntry,
    OwnStart,
    SignedEntry,
)
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import Commitment, EntryRequest, Excerpt
from peermean.protocol.liveness.failure_detector import is_responsive
from peermean.protocol.manifest.model import get_lane_mask_candidates
from peermean.protocol.phases.contribution.directory import CertificateDirectory
from peermean.protocol.phases.contribution.encryption import (
    SEED_ROLE,
    SHARES_ROLE,
    decrypt_payload,
    encrypt_payload,
)
from peermean.protocol.phases.contribution.entry_sender import EntrySender
from peermean.protocol.phases.contribution.messages import (
    Abstention,
    Dealing,
    DealingCertified,
    DealingReceipt,
    EntryCertified,
    EntryReceipt,
    MaskChallenge,
    MaskOffer,
)
from peermean.protocol.phases.contribution.receipts import ReceiptCollector
from peermean.protocol.phases.contribution.rounds import Round, require_neighbor
from peermean.statistics.submission import Submission


class Dealer(Step):
    """Runs the rounds. Each round's method takes the results of the previous one."""

    builder_class: type[DealingBuilder] = DealingBuilder

    def __init__(
        self, context: Context, records: DealingStore, directory: CertificateDirectory, on_report: Callback
    ) -> None:
        super().__init__(context)
        self.records = records
        self.scheme = records.scheme
        self._directory = directory
        self._on_report = on_report
        self._offers: dict[int, OfferedMask] = {}
        self._user_seeds: dict[int, bytes | None] = {}
        self._certified_masks: dict[int, DealingCertified] = {}
        self._offer_round = Round(context, OFFER_TIMEOUT_TICKS)
        self._challenge_round = Round(context, CHALLENGE_TIMEOUT_TICKS)
        self._certificate_round = Round(context, CERTIFICATE_TIMEOUT_TICKS)
        self._rounds = (self._offer_round, self._challenge_round, self._certificate_round)
        self._dealing_receipts: ReceiptCollector | None = None
        self._entry_sender: EntrySender | None = None
        self._proof = b""
        self._is_witnessed = False
        self._on_witnessed: Callback | None = None
        self._has_started = False
        self._has_reported = False
        self._is_stopped = False

    @property
    def is_in_progress(self) -> bool:
        return self._has_started and not self._has_reported and not self._is_stopped

    def get_handlers(self) -> Handlers:
        return {
            MaskOffer: self._handle_offer,
            MaskChallenge: self._handle_challenge,
            DealingReceipt: self._handle_dealing_receipt,
            DealingCertified: self._handle_dealing_certificate,
            EntryReceipt: self._handle_entry_receipt,
            Abstention: self._handle_abstention,
        }

    def handle_peer_change(self) -> None:
        if self._is_stopped:
            return
        for protocol_round in self._rounds:
            protocol_round.check_progress()
        if self._entry_sender is not None:
            self._entry_sender.add_verifiers()

    def start(self, submissions: Sequence[Submission | None]) -> None:
        context = self.context
        if self._is_stopped:
            return
        if self.records.load_record(context.own_index, OwnStart) is not None:
            self.resume()
            return
        self._has_started = True
        self.records.store_record(context.own_index, OwnStart())
        context.call_when_witnessed(self._handle_witnessed)
        context.call_after_ticks(ISOLATION_CHECK_TICKS, self._check_isolation)
        context.call_after_idle_ticks(ENTRY_TIMEOUT_TICKS, self._report_abstention)
        context.call_when_durable(lambda: self._begin_rounds(submissions))

    def resume(self) -> None:
        """Announce the stored entry certificate, or abstain."""
        own_entry = self.records.load_record(self.context.own_index, OwnEntry)
        own_dealing = self.records.load_record(self.context.own_index, OwnDealing)
        if own_entry is None or own_dealing is None:
            self._schedule_job(self._report_abstention)
            return
        for certificate in own_entry.dealing_certificates:
            self._directory.add_dealing_certificate(certificate.dealer, certificate)
        dealing = PublicDealing(self.scheme, self.context.own_index, own_dealing.header, own_dealing.digests)
        self.send_dealing_certificate(dealing, own_entry.dealing_certificates[0])
        self._send_to_neighbors(Abstention())
        self._schedule_job(lambda: self._announce_entry(own_entry.certificate))

    def stop(self) -> None:
        self._is_stopped = True
        for protocol_round in self._rounds:
            protocol_round.cancel()
        if self._entry_sender is not None:
            self._entry_sender.stop()
        self._dealing_receipts = self._entry_sender = self._on_witnessed = None
        self._proof = b""
        for message_type in (MaskOffer, MaskChallenge, Dealing):
            self.context.withdraw(message_type)

    def build_witness(self, session_index: int, submission: Submission) -> Witness:
        secrets = derive_input_secrets(self.context.identity, self.context.instance_id, session_index)
        return self.context.layout.layouts[session_index].build_witness(submission, *secrets)

    def create_prover(self, circuit: Circuit, submissions: Sequence[Submission | None]) -> Prover:
        witness = self.context.layout.merged_circuit.merge_witnesses(
            [
                None if submission is None else self.build_witness(index, submission)
                for index, submission in enumerate(submissions)
            ]
        )
        return Prover(circuit, witness, self.context.generate_random_bytes(SEED_SIZE))

    def declare_empty_sessions(self, submissions: Sequence[Submission | None]) -> bytes:
        return encode_sessions(submission is None for submission in submissions)

    def send_dealing(self, neighbor: int, dealing: CompleteDealing) -> None:
        payloads = dealing.payloads[self.scheme.get_point(self.context.own_index, neighbor)]
        shares = encrypt_payload(self.context, SHARES_ROLE, neighbor, msgspec.msgpack.encode(payloads))
        self.context.send(neighbor, Dealing(dealing.header, dealing.lane_table, shares))

    def send_dealing_certificate(self, dealing: PublicDealing, certificate: DealingCertificate) -> None:
        excerpt = create_excerpt(dealing.header, dealing.challenge_seed)
        self._send_to_neighbors(DealingCertified(certificate, excerpt))

    def choose_mask_justification(self, dealing: PublicDealing, offset: int) -> Excerpt | bytes | None:
        """Return the excerpt of the mask from the neighbor at `offset` if it is usable, and else its seed."""
        if dealing.header.commitment.received_masks[offset] is None:
            return None
        issuer = self.context.neighbors[offset]
        seed = self._offers[issuer].seed
        message = self._certified_masks.get(issuer)
        if message is None or (fingerprint := find_binding(dealing, offset, message.excerpt)) is None:
            return seed
        if fingerprint != compute_seed_fingerprint(dealing, offset, seed):
            self.context.record_observation(issuer, "issued a mask that does not match its fingerprint")
            return seed
        digest = compute_used_digest(dealing, offset, message.excerpt)
        return message.excerpt if digest == message.certificate.dealing_digest else seed

    def _begin_rounds(self, submissions: Sequence[Submission | None]) -> None:
        """Run once the start is durable. After a restart, new offers would contradict the earlier ones."""
        if not self._is_stopped:
            builder = self._offer_masks()
            self._offer_round.begin(lambda: self._commit_input(builder, submissions))

    def _offer_masks(self) -> DealingBuilder:
        context = self.context
        has_lane_mask = context.own_index in get_lane_mask_candidates(context.roster, context.rotation_seed)
        master_seed = context.generate_random_bytes(SEED_SIZE)
        builder = self.builder_class(self.scheme, context.own_index, master_seed, has_lane_mask)
        issuer_commitment = builder.commit_masks()
        for item, neighbor in enumerate(context.neighbors, start=FIRST_MASK_ITEM):
            seed = encrypt_payload(context, SEED_ROLE, neighbor, derive_seeds(master_seed, item)[0])
            context.send(neighbor, MaskOffer(issuer_commitment, seed))
        return builder

    def _commit_input(self, builder: DealingBuilder, submissions: Sequence[Submission | None]) -> None:
        context = self.context
        empty_sessions = self.declare_empty_sessions(submissions)
        prover = self.create_prover(context.layout.get_circuit(empty_sessions), submissions)
        offers = [self._offers.get(neighbor) for neighbor in context.neighbors]
        commitment = builder.commit_input(prover.output, prover.commitment, empty_sessions, offers)
        challenge_seed = compute_challenge_seed(context.instance_id, context.own_index, commitment)
        for neighbor, offer in zip(context.neighbors, offers, strict=True):
            context.send(neighbor, MaskChallenge(None if offer is None else challenge_seed))
        self._proof = prover.prove(challenge_seed)
        self._run_when_witnessed(
            lambda: self._challenge_round.begin(lambda: self._distribute_dealing(builder, commitment))
        )

    def _distribute_dealing(self, builder: DealingBuilder, commitment: Commitment) -> None:
        context = self.context
        user_seeds = [self._user_seeds.get(neighbor) for neighbor in context.neighbors]
        complete = builder.complete_dealing(commitment, user_seeds)
        masked_input = encode_vector(builder.masked_input)
        dealing = PublicDealing(self.scheme, context.own_index, complete.header)
        record = OwnDealing(
            dealing.header, dealing.digests, complete.lane_table, builder.master_seed, masked_input
        )
        self.records.store_record(context.own_index, record)
        self._dealing_receipts = ReceiptCollector(
            context.roster,
            compute_dealing_statement(context.instance_id, context.own_index, dealing.digest),
            lambda receipts: self._certify_dealing(dealing, receipts),
        )
        for neighbor in context.neighbors:
            self.send_dealing(neighbor, complete)

    def _certify_dealing(self, dealing: PublicDealing, receipts: tuple[Receipt, ...]) -> None:
        certificate = DealingCertificate(dealing.dealer, dealing.digest, receipts)
        self._directory.add_dealing_certificate(dealing.dealer, certificate)
        self.send_dealing_certificate(dealing, certificate)
        for neighbor, mask in zip(
            self.context.neighbors, dealing.header.commitment.received_masks, strict=True
        ):
            if mask is None:
                self._certificate_round.record_answer(neighbor)
        self._certificate_round.begin(lambda: self._request_entry(dealing, certificate))

    def _request_entry(self, dealing: PublicDealing, certificate: DealingCertificate) -> None:
        context = self.context
        evidence = tuple(
            self.choose_mask_justification(dealing, offset) for offset in range(self.scheme.degree)
        )
        used = {
            issuer: self._certified_masks[issuer].certificate
            for issuer, mask_justification in zip(context.neighbors, evidence, strict=True)
            if isinstance(mask_justification, Excerpt)
        }
        digests = tuple(
            used[issuer].dealing_digest if issuer in used else b"" for issuer in context.neighbors
        )
        entry = Entry(context.own_index, dealing.digest, dealing.header.commitment.empty_sessions, digests)
        request = EntryRequest(dealing.digest, evidence, self._proof)
        self._proof = b""
        statement = compute_entry_statement(context.instance_id, entry)
        self.records.store_record(context.own_index, SignedEntry(statement, get_disclosed_seeds(request)))
        certificates = (certificate, *used.values())
        self._entry_sender = EntrySender(
            context,
            entry,
            request,
            [receipt.signer for receipt in certificate.receipts],
            lambda certified: self._finish_entry(OwnEntry(certified, certificates)),
        )
        self._entry_sender.start()

    def _finish_entry(self, own_entry: OwnEntry) -> None:
        if self._entry_sender is not None:
            self._entry_sender.stop()
        self.records.store_record(self.context.own_index, own_entry)
        self._announce_entry(own_entry.certificate)

    def _announce_entry(self, certificate: EntryCertificate) -> None:
        self._directory.add_entry_certificate(self.context.own_index, certificate)
        self._send_to_neighbors(EntryCertified(certificate))
        self._has_reported = True
        self._on_report()

    def _check_isolation(self) -> None:
        if self._has_reported or self._is_stopped:
            return
        if sum(is_responsive(self.context, peer) for peer in self.context.neighbors) < RECEIPT_THRESHOLD:
            self._report_abstention()
        else:
            self.context.call_after_ticks(ISOLATION_CHECK_TICKS, self._check_isolation)

    def _report_abstention(self) -> None:
        """Stop others from waiting for this member. Rounds in progress continue and may still succeed."""
        if not self._has_reported and not self._is_stopped:
            self._has_reported = True
            self._send_to_neighbors(Abstention())
            self._on_report()

    def _run_when_witnessed(self, callback: Callback) -> None:
        if self._is_witnessed:
            callback()
        else:
            self._on_witnessed = callback

    def _handle_witnessed(self) -> None:
        self._is_witnessed = True
        callback, self._on_witnessed = self._on_witnessed, None
        if callback is not None:
            callback()

    def _schedule_job(self, callback: Callback) -> None:
        self.context.call_soon(lambda: None if self._is_stopped else callback())

    def _send_to_neighbors(self, message: Message) -> None:
        self.context.multicast(self.context.neighbors, message)

    def _handle_offer(self, sender: int, message: MaskOffer) -> None:
        require_neighbor(self.context, sender)
        if sender in self._offers:
            return
        seed = decrypt_payload(self.context, SEED_ROLE, sender, message.encrypted_seed)
        if len(seed) != SEED_SIZE or len(message.issuer_commitment) != DIGEST_SIZE:
            raise ProtocolViolationError("the mask offer has a field of the wrong size")
        self._offers[sender] = OfferedMask(message.issuer_commitment, seed)
        self._offer_round.record_answer(sender)

    def _handle_challenge(self, sender: int, message: MaskChallenge) -> None:
        require_neighbor(self.context, sender)
        if message.challenge_seed is not None and len(message.challenge_seed) != DIGEST_SIZE:
            raise ProtocolViolationError("the challenge seed has the wrong size")
        self._user_seeds.setdefault(sender, message.challenge_seed)
        self._challenge_round.record_answer(sender)

    def _handle_dealing_receipt(self, sender: int, message: DealingReceipt) -> None:
        require_neighbor(self.context, sender)
        self.context.withdraw(Dealing, sender)
        if self._dealing_receipts is not None:
            self._dealing_receipts.add_signature(sender, message.signature)

    def _handle_dealing_certificate(self, sender: int, message: DealingCertified) -> None:
        require_neighbor(self.context, sender)
        self._directory.add_dealing_certificate(sender, message.certificate)
        self.context.memory.late_members.discard(sender)
        self._certified_masks.setdefault(sender, message)
        self._certificate_round.record_answer(sender)

    def _handle_entry_receipt(self, sender: int, message: EntryReceipt) -> None:
        require_neighbor(self.context, sender)
        if self._entry_sender is not None:
            self._entry_sender.add_signature(sender, message.signature)

    def _handle_abstention(self, sender: int, _message: Abstention) -> None:
        require_neighbor(self.context, sender)
        for protocol_round in self._rounds:
            protocol_round.record_answer(sender)
