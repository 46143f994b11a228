"""A member's own four rounds.

1. Send each mask user the encrypted seeds of its mask, and the issuer commitment.
2. Add the offered masks to the input, commit, and send the challenge seed to their issuers.
3. Deal, with a binding for each user whose challenge arrived. Gather the receipts; send the certificate.
4. Use each mask whose issuer sent a certificate with a correct binding, and disclose the seeds of the others.
   Gather the entry's receipts; send the certificate.

Each round stores its decisions, and a member that restarts repeats the rounds from those records. Rounds 1
and 2 send only masks and hashes. The header, the difference, the proof and the roles leave only once they are
stored and witnessed, so a member has one dealing per instance, even across a disk rollback.

No mask of an honest issuer may be used in one request and disclosed in another. Its issuer's only certificate
fixes whether it is usable, so requests can differ only if one of them did not wait for that certificate. Only
the process that created the dealing may send such a request, and only once it is witnessed.
"""

from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVarTuple

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.field import encode_vector
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.range_proof import Prover
from peermean.protocol.core.batch_layout import encode_sessions
from peermean.protocol.core.certificates import (
    RECEIPT_THRESHOLD,
    DealingCertificate,
    EntryCertificate,
    compute_entry_statement,
)
from peermean.protocol.core.dealers import get_vertex, is_guest
from peermean.protocol.core.step import Callback, Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import (
    CERTIFICATE_TIMEOUT_TICKS,
    CHALLENGE_TIMEOUT_TICKS,
    ENTRY_TIMEOUT_TICKS,
    ISOLATION_CHECK_TICKS,
    OFFER_TIMEOUT_TICKS,
)
from peermean.protocol.dealing.builder import DealingBuilder, OfferedMask
from peermean.protocol.dealing.entries import create_entry, get_disclosed_seeds
from peermean.protocol.dealing.headers import compute_challenge_seed, create_excerpt
from peermean.protocol.dealing.input_secrets import derive_input_secrets
from peermean.protocol.dealing.items import FIRST_MASK_ITEM, ITEM_SEEDS_SIZE, SEED_SIZE, derive_block_keys
from peermean.protocol.dealing.records import (
    DealingStore,
    Holding,
    OwnChallenge,
    OwnEntry,
    OwnRequest,
    OwnStart,
    SignedEntry,
)
from peermean.protocol.dealing.scheme import MAX_EXTRA_USERS, PublicDealing
from peermean.protocol.dealing.structures import Commitment, EntryRequest
from peermean.protocol.liveness.failure_rules import is_responsive
from peermean.protocol.manifest.model import get_lane_mask_candidates
from peermean.protocol.phases.contribution.directory import CertificateDirectory
from peermean.protocol.phases.contribution.encryption import SEEDS_PURPOSE, decrypt_payload, encrypt_payload
from peermean.protocol.phases.contribution.entry_sender import EntrySender
from peermean.protocol.phases.contribution.mask_justifier import MaskJustifier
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
from peermean.protocol.phases.contribution.role_assigner import RoleAssigner
from peermean.protocol.phases.contribution.rounds import Round, require_dealer, require_member
from peermean.statistics.submission import Submission

Submissions = Sequence[Submission | None]
Arguments = TypeVarTuple("Arguments")


class Dealer(Step):
    """Runs the rounds. Each round's method takes the results of the previous one."""

    builder_class: type[DealingBuilder] = DealingBuilder
    assigner_class: type[RoleAssigner] = RoleAssigner
    justifier_class: type[MaskJustifier] = MaskJustifier

    def __init__(
        self, context: Context, records: DealingStore, directory: CertificateDirectory, on_report: Callback
    ) -> None:
        super().__init__(context)
        self.records = records
        self.scheme = scheme = records.scheme
        self.holders = scheme.get_holders(context.own_index)
        self.users = scheme.get_mask_users(context.own_index)
        self.issuers = scheme.get_mask_issuers(context.own_index)
        self._extra_users: tuple[int, ...] = ()
        self._active_issuers = self.issuers if context.is_retry else self.holders
        self._receivers = self.holders
        self._allowed_users: tuple[int, ...] = ()
        if is_guest(context.roster, context.own_index):
            self._receivers += (get_vertex(context.roster, context.own_index),)
        else:
            self._allowed_users = context.roster.mask_users[context.own_index]
        self._directory = directory
        self._on_report = on_report
        self._offers: dict[int, OfferedMask] = {}
        self._user_seeds: dict[int, bytes | None] = {}
        self._certified_masks: dict[int, DealingCertified] = {}
        self._offer_round = Round(context, self.holders, OFFER_TIMEOUT_TICKS)
        self._challenge_round = Round(context, self.users, CHALLENGE_TIMEOUT_TICKS)
        self._certificate_round = Round(context, self.holders, CERTIFICATE_TIMEOUT_TICKS)
        self._bound_users: Collection[int] = ()
        self._offer_round.add_peers(self._active_issuers)
        self._certificate_round.add_peers(self._active_issuers)
        self._rounds = (self._offer_round, self._challenge_round, self._certificate_round)
        self._assigner: RoleAssigner | None = None
        self._entry_sender: EntrySender | None = None
        self._early_receipts: dict[tuple[int, type], DealingReceipt | EntryReceipt] = {}
        """Receipts for what this member sent before a restart can arrive before it has repeated that."""
        self._retry_request: Callback | None = None
        self._has_created_dealing = False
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
            DealingReceipt: self._handle_receipt,
            DealingCertified: self._handle_dealing_certificate,
            EntryReceipt: self._handle_receipt,
            Abstention: self._handle_abstention,
        }

    def handle_peer_change(self) -> None:
        if self._is_stopped:
            return
        for protocol_round in self._rounds:
            protocol_round.check_progress()
        if self._assigner is not None:
            self._assigner.replace_holders()
        if self._entry_sender is not None:
            self._entry_sender.add_verifiers()

    def choose_users(self, guests: tuple[int, ...]) -> None:
        """In a retry, before `start` or `resume`: add the ring's users and `guests`, or the stored ones."""
        start = self.records.load_record(self.context.own_index, OwnStart)
        extra_users = (self._allowed_users[len(self.holders) :] + guests)[:MAX_EXTRA_USERS]
        self._extra_users = extra_users if start is None else start.extra_users
        self.users = self.scheme.get_mask_users(self.context.own_index, self._extra_users)
        self._challenge_round.add_peers(self._extra_users)

    def start(self, submissions: Submissions) -> None:
        """Run the rounds, or after a restart those that remain."""
        context = self.context
        if self._is_stopped:
            return
        if self.records.load_record(context.own_index, OwnEntry) is not None:
            self.resume()
            return
        self._has_started = True
        start = self.records.load_record(context.own_index, OwnStart)
        if start is None:
            start = OwnStart(context.generate_random_bytes(SEED_SIZE), self._extra_users)
            self.records.store_record(context.own_index, start)
        context.call_after_ticks(ISOLATION_CHECK_TICKS, self._check_isolation)
        context.call_after_idle_ticks(ENTRY_TIMEOUT_TICKS, self._report_abstention)
        context.call_when_durable(self._guard_callback(self._offer_masks, start.master_seed, submissions))

    def resume(self) -> None:
        """Announce the stored entry certificate, or abstain."""
        own_entry = self.records.load_record(self.context.own_index, OwnEntry)
        dealing = self.records.load_dealing(self.context.own_index)
        if own_entry is None or dealing is None:
            self.context.call_soon(self._report_abstention)
            return
        for certificate in own_entry.dealing_certificates:
            self._directory.add_dealing_certificate(certificate.dealer, certificate)
        self.send_dealing_certificate(dealing, own_entry.dealing_certificates[0])
        self._send_abstention()
        self.context.call_soon(self._guard_callback(self._announce_entry, own_entry.certificate))

    def stop(self) -> None:
        self._is_stopped = True
        for protocol_round in self._rounds:
            protocol_round.cancel()
        for sender in (self._assigner, self._entry_sender):
            if sender is not None:
                sender.stop()
        self._assigner = self._entry_sender = self._retry_request = None
        for message_type in (MaskOffer, MaskChallenge, Dealing):
            self.context.withdraw(message_type)

    def build_witness(self, session_index: int, submission: Submission) -> Witness:
        secrets = derive_input_secrets(self.context.identity, self.context.instance_id, session_index)
        return self.context.layout.layouts[session_index].build_witness(submission, *secrets)

    def create_prover(self, circuit: Circuit, submissions: Submissions, random_seed: bytes) -> Prover:
        witness = self.context.layout.merged_circuit.merge_witnesses(
            [
                None if submission is None else self.build_witness(index, submission)
                for index, submission in enumerate(submissions)
            ]
        )
        return Prover(circuit, witness, random_seed)

    def declare_empty_sessions(self, submissions: Submissions) -> bytes:
        return encode_sessions(submission is None for submission in submissions)

    def send_dealing(self, dealing: PublicDealing) -> None:
        difference = self.records.load_blob(dealing.dealer, "difference")
        assert difference is not None
        self.context.multicast(self._receivers, Dealing(dealing.header, difference))

    def send_dealing_certificate(self, dealing: PublicDealing, certificate: DealingCertificate) -> None:
        message = DealingCertified(certificate, create_excerpt(dealing.header, dealing.challenge_seed))
        self.context.multicast(dealing.users, message)

    def _offer_masks(self, master_seed: bytes, submissions: Submissions) -> None:
        """Run once `master_seed` is durable, so that the offers after a restart are the same."""
        context = self.context
        has_lane_mask = context.own_index in get_lane_mask_candidates(context.roster, context.rotation_seed)
        builder = self.builder_class(
            self.scheme, context.own_index, master_seed, has_lane_mask, self._extra_users
        )
        issuer_commitment = builder.commit_masks()
        for item, user in enumerate(self.users, start=FIRST_MASK_ITEM):
            seeds = encrypt_payload(context, SEEDS_PURPOSE, user, builder.get_item_seeds(item))
            context.send(user, MaskOffer(issuer_commitment, seeds))
        challenge = self.records.load_record(context.own_index, OwnChallenge)
        dealing = self.records.load_dealing(context.own_index)
        if challenge is not None and dealing is not None:
            self._send_challenges(challenge)
            self._assign_roles(dealing, master_seed, challenge)
        else:
            context.call_soon(self._guard_callback(self._prepare_input, builder, submissions))

    def _prepare_input(self, builder: DealingBuilder, submissions: Submissions) -> None:
        """Do all that needs no offer, while the offers are in transit."""
        empty_sessions = self.declare_empty_sessions(submissions)
        circuit = self.context.layout.get_circuit(empty_sessions)
        prover = self.create_prover(circuit, submissions, compute_digest("prover seed", builder.master_seed))
        builder.subtract_items()
        commit_input = self._guard_callback(self._commit_input, builder, prover, empty_sessions)
        if self.records.load_record(self.context.own_index, OwnChallenge) is None:
            self._offer_round.begin(commit_input)
        else:
            self.context.call_soon(commit_input)

    def _commit_input(self, builder: DealingBuilder, prover: Prover, empty_sessions: bytes) -> None:
        context = self.context
        stored = self.records.load_record(context.own_index, OwnChallenge)
        offers = tuple(map(self._offers.get, self.issuers)) if stored is None else stored.offers
        commitment = builder.commit_input(prover.output, prover.commitment, empty_sessions, offers)
        challenge_seed = compute_challenge_seed(context.instance_id, context.own_index, commitment)
        fingerprint = self.scheme.create_challenge(challenge_seed).compute_fingerprint(prover.output)
        challenge = OwnChallenge(challenge_seed, encode_vector(fingerprint), offers)
        if stored is not None and stored != challenge:
            # The input has changed since the restart, and the issuers have bound their masks to the old one.
            self._report_abstention()
            return
        self.records.store_record(context.own_index, challenge)
        context.call_when_durable(
            self._guard_callback(self._prove_input, builder, prover, commitment, challenge)
        )

    def _send_challenges(self, challenge: OwnChallenge) -> None:
        for issuer, offer in zip(self.issuers, challenge.offers, strict=True):
            if issuer in self._active_issuers:
                self.context.send(issuer, MaskChallenge(None if offer is None else challenge.challenge_seed))

    def _prove_input(
        self, builder: DealingBuilder, prover: Prover, commitment: Commitment, challenge: OwnChallenge
    ) -> None:
        def prove() -> None:
            proof = prover.prove(challenge.challenge_seed)
            self._challenge_round.begin(partial(self._create_dealing, builder, commitment, challenge, proof))

        self._send_challenges(challenge)
        self.context.call_soon(self._guard_callback(prove))

    def _create_dealing(
        self, builder: DealingBuilder, commitment: Commitment, challenge: OwnChallenge, proof: bytes
    ) -> None:
        own_index = self.context.own_index
        header = builder.create_header(commitment, list(map(self._user_seeds.get, self.users)))
        dealing = PublicDealing(self.scheme, own_index, header)
        self.records.store_dealing(dealing, builder.difference)
        self.records.store_blob(own_index, "proof", proof)
        self._has_created_dealing = True
        self._bound_users = {user for user in self.users if self._user_seeds.get(user)}
        self._assign_roles(dealing, builder.master_seed, challenge)

    def _assign_roles(self, dealing: PublicDealing, master_seed: bytes, challenge: OwnChallenge) -> None:
        holding = Holding(dealing, None, derive_block_keys(master_seed))
        on_certificate = partial(self._certify_dealing, dealing, challenge)
        self._assigner = self.assigner_class(
            self.context, self.records, holding, self._user_seeds, on_certificate
        )
        self._assigner.start(partial(self._release_dealing, dealing))

    def _release_dealing(self, dealing: PublicDealing) -> None:
        if not self._is_stopped:
            self.send_dealing(dealing)
            self._replay_receipts(DealingReceipt)

    def _certify_dealing(
        self, dealing: PublicDealing, challenge: OwnChallenge, certificate: DealingCertificate
    ) -> None:
        self._directory.add_dealing_certificate(dealing.dealer, certificate)
        self.send_dealing_certificate(dealing, certificate)
        if (request := self.records.load_record(dealing.dealer, OwnRequest)) is not None:
            self._release_request(dealing, certificate, request)
            return
        for issuer, offer in zip(self.issuers, challenge.offers, strict=True):
            if offer is None:
                self._certificate_round.record_answer(issuer)
        justifier = self.justifier_class(self.context, dealing, challenge, self._certified_masks)
        self._certificate_round.begin(
            partial(self._create_request, justifier, certificate), self._bound_users
        )

    def _create_request(self, justifier: MaskJustifier, certificate: DealingCertificate) -> None:
        self._retry_request = None
        if justifier.has_late_issuer and not self._has_created_dealing:
            self._retry_request = partial(self._create_request, justifier, certificate)
            return
        request = justifier.create_request()
        self.records.store_record(self.context.own_index, request)
        self._release_request(justifier.dealing, certificate, request)

    def _release_request(
        self, dealing: PublicDealing, certificate: DealingCertificate, request: OwnRequest
    ) -> None:
        send_request = self._guard_callback(self._send_request, dealing, certificate, request)
        if request.has_late_issuer:
            self.context.call_when_witnessed(send_request)
        else:
            send_request()

    def _send_request(
        self, dealing: PublicDealing, certificate: DealingCertificate, request: OwnRequest
    ) -> None:
        context, justifications = self.context, request.mask_justification
        entry = create_entry(dealing, justifications)
        statement = compute_entry_statement(context.instance_id, entry)
        self.records.store_record(dealing.dealer, SignedEntry(statement, get_disclosed_seeds(justifications)))
        proof = self.records.load_blob(dealing.dealer, "proof")
        assert proof is not None
        certificates = (certificate, *request.used_certificates)
        self._entry_sender = EntrySender(
            context,
            entry,
            EntryRequest(certificate, justifications, proof),
            [*(receipt.signer for receipt in certificate.receipts), *self.holders],
            lambda certified: self._finish_entry(OwnEntry(certified, certificates)),
        )
        self._entry_sender.start()
        self._replay_receipts(EntryReceipt)

    def _finish_entry(self, own_entry: OwnEntry) -> None:
        if self._entry_sender is not None:
            self._entry_sender.stop()
        self._entry_sender = None
        for certificate in own_entry.dealing_certificates:
            self._directory.add_dealing_certificate(certificate.dealer, certificate)
        self.records.store_record(self.context.own_index, own_entry)
        self._announce_entry(own_entry.certificate)

    def _announce_entry(self, certificate: EntryCertificate) -> None:
        self._directory.add_entry_certificate(self.context.own_index, certificate)
        self.context.multicast(self._receivers, EntryCertified(certificate))
        self._has_reported = True
        self._on_report()

    def _check_isolation(self) -> None:
        if self._has_reported or self._is_stopped:
            return
        if sum(is_responsive(self.context, holder) for holder in self.holders) < RECEIPT_THRESHOLD:
            self._report_abstention()
        else:
            self.context.call_after_ticks(ISOLATION_CHECK_TICKS, self._check_isolation)

    def _report_abstention(self) -> None:
        """Stop others from waiting for this member. Rounds in progress continue and may still succeed."""
        if not self._has_reported and not self._is_stopped:
            self._has_reported = True
            self._send_abstention()
            self._on_report()

    def _send_abstention(self) -> None:
        peers = self._receivers + self._active_issuers + self._extra_users
        self.context.multicast(dict.fromkeys(peers), Abstention())

    def _guard_callback(self, function: Callable[[*Arguments], None], *arguments: *Arguments) -> Callback:
        """Return a callback that calls `function` unless this step has been stopped by then."""
        return lambda: None if self._is_stopped else function(*arguments)

    def _replay_receipts(self, receipt_type: type) -> None:
        for sender in self.holders:
            if (receipt := self._early_receipts.pop((sender, receipt_type), None)) is not None:
                with suppress(ProtocolViolationError):
                    self._handle_receipt(sender, receipt)

    def _handle_offer(self, sender: int, message: MaskOffer) -> None:
        require_member(sender, self._active_issuers)
        if sender in self._offers:
            return
        seeds = decrypt_payload(self.context, SEEDS_PURPOSE, sender, message.encrypted_seeds)
        if len(seeds) != ITEM_SEEDS_SIZE or len(message.issuer_commitment) != DIGEST_SIZE:
            raise ProtocolViolationError("the mask offer has a field of the wrong size")
        self._offers[sender] = OfferedMask(message.issuer_commitment, seeds)
        self._offer_round.record_answer(sender)

    def _handle_challenge(self, sender: int, message: MaskChallenge) -> None:
        require_dealer(self.context, sender, self._allowed_users)
        if message.challenge_seed is not None and len(message.challenge_seed) != DIGEST_SIZE:
            raise ProtocolViolationError("the challenge seed has the wrong size")
        self._user_seeds.setdefault(sender, message.challenge_seed)
        self._challenge_round.record_answer(sender)

    def _handle_receipt(self, sender: int, message: DealingReceipt | EntryReceipt) -> None:
        require_member(sender, self.holders)
        collector = self._assigner if isinstance(message, DealingReceipt) else self._entry_sender
        if collector is None:
            self._early_receipts[sender, type(message)] = message
        else:
            collector.add_signature(sender, message.signature)

    def _handle_dealing_certificate(self, sender: int, message: DealingCertified) -> None:
        require_member(sender, self._active_issuers)
        self._directory.add_dealing_certificate(sender, message.certificate)
        if sender in self._offers:
            self.context.memory.late_members.discard(sender)
        self._certified_masks.setdefault(sender, message)
        self._certificate_round.record_answer(sender)
        if self._retry_request is not None:
            self._retry_request()

    def _handle_abstention(self, sender: int, _message: Abstention) -> None:
        require_dealer(self.context, sender, self.issuers + self._allowed_users)
        for protocol_round in self._rounds:
            protocol_round.record_answer(sender)
