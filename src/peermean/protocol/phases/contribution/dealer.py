"""A member's own four rounds.

1. Send each mask user the encrypted seeds of its mask, and the issuer commitment.
2. Add the offered masks to the input, commit, and send the challenge seed to their issuers.
3. Deal, with a binding for each user whose challenge arrived. Gather the receipts; send the certificate.
   A later challenge gets a late binding.
4. Use each mask whose issuer sent a certificate with a correct binding, and disclose the seeds of the others.
   Gather the entry's receipts; send the certificate.

A second difference under one pad, a second role for one holder, or a mask that is both used and disclosed
would leak. So only the process that has stored `OwnStart` deals, and round 3 waits until that record is
witnessed. Every later process finds the record or detects the rollback, and announces the stored entry or
abstains. A member whose dealing is blocked starts another; see `guest_search`.
"""

from collections.abc import Callable, Sequence
from functools import partial
from itertools import compress
from typing import TypeVarTuple

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.range_proof import Prover
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.batch_layout import encode_sessions
from peermean.protocol.core.certificates import (
    DealingCertificate,
    EntryCertificate,
    compute_entry_statement,
)
from peermean.protocol.core.dealers import is_guest
from peermean.protocol.core.hedge_timer import HedgeTimer
from peermean.protocol.core.input_secrets import derive_input_secrets
from peermean.protocol.core.step import Callback, Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.dealing.builder import DealingBuilder, OfferedMask
from peermean.protocol.dealing.entries import create_entry, get_disclosed_seeds
from peermean.protocol.dealing.headers import compute_challenge_seed, create_excerpt
from peermean.protocol.dealing.items import ITEM_SEEDS_SIZE, SEED_SIZE, derive_block_keys
from peermean.protocol.dealing.records import (
    DealingStore,
    Holding,
    OwnEntry,
    OwnStart,
    SignedEntry,
)
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import Commitment, EntryRequest
from peermean.protocol.manifest.model import get_lane_mask_candidates
from peermean.protocol.phases.contribution.directory import CertificateDirectory
from peermean.protocol.phases.contribution.encryption import SEEDS_PURPOSE, decrypt_payload
from peermean.protocol.phases.contribution.late_bindings import BindingIssuer
from peermean.protocol.phases.contribution.mask_issuer import MaskIssuer
from peermean.protocol.phases.contribution.mask_justifier import MaskJustifier
from peermean.protocol.phases.contribution.messages import (
    Abstention,
    BindingReceipt,
    DealingCertified,
    DealingReceipt,
    EntryCertified,
    EntryReceipt,
    MaskChallenge,
    MaskOffer,
    MaskRequest,
)
from peermean.protocol.phases.contribution.progress import ProgressTimer
from peermean.protocol.phases.contribution.receipts import ReceiptCollector
from peermean.protocol.phases.contribution.role_assigner import RoleAssigner
from peermean.protocol.phases.contribution.rounds import Round, is_isolated, require_dealer, require_member
from peermean.protocol.phases.contribution.suspension import Suspension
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
        self.masks = MaskIssuer(context, scheme)
        self.issuers = scheme.get_mask_issuers(context.own_index)
        self.suspension = Suspension(context)
        self.on_blocked: Callback = lambda: None
        self.dealing_digest: bytes | None = None
        """Set only if this process has created the dealing."""
        self._is_guest = is_guest(context.roster, context.own_index)
        self._active_issuers = self.issuers if context.is_retry else self.holders
        self._directory = directory
        self._on_report = on_report
        self._offers: dict[int, OfferedMask] = {}
        self._user_seeds: dict[int, bytes | None] = {}
        self._certified_masks: dict[int, DealingCertified] = {}
        self._timer = HedgeTimer(context)
        self._rounds = tuple(Round(context, self._timer, self.holders) for _ in range(3))
        self._offer_round, self._challenge_round, self._certificate_round = self._rounds
        self._offer_round.peers = set(self._active_issuers)
        self._challenge_round.peers = set(self.masks.recipients)
        self._progress = ProgressTimer(context, self._timer, lambda: self.on_blocked(), self._handle_stall)
        self._certificate_round.on_shortage = self._progress.expect_answers
        self._abstainers: set[int] = set()
        self._assigner: RoleAssigner | None = None
        self._binder: BindingIssuer | None = None
        self._entry_receipts: ReceiptCollector | None = None
        self._challenge_seed: bytes | None = None
        self._is_witnessed = False
        self._on_witnessed: Callback | None = None
        self._pending_submissions: Submissions | None = None
        self._mask_count = len(self.holders)
        """How many masks of holders the entry uses, or may yet use."""
        self._used_holders: set[int] = set()
        """The issuers of those masks, unless they have abstained since, and so may get no entry."""
        self._has_entry = False
        self.is_in_progress = False
        self.is_abandoned = self.is_rejected = False
        self._is_issuing = False
        self._has_reported = False
        self._is_stopped = False

    def get_handlers(self) -> Handlers:
        return {
            MaskRequest: self._handle_mask_request,
            MaskOffer: self._handle_offer,
            MaskChallenge: self._handle_challenge,
            DealingReceipt: self._handle_receipt,
            DealingCertified: self._handle_dealing_certificate,
            EntryReceipt: self._handle_receipt,
            BindingReceipt: self._handle_binding_receipt,
            Abstention: self._handle_abstention,
        }

    @property
    def has_begun(self) -> bool:
        """Whether this process or an earlier one has."""
        return self.records.load_record(self.context.own_index, OwnStart) is not None

    @property
    def may_finish(self) -> bool:
        return self.is_in_progress and not is_isolated(self.context, self.holders)

    @property
    def is_blocked(self) -> bool:
        """Whether absent or silent peers now keep this dealing from an entry with F + 1 masks."""
        lacks_masks = self.is_rejected or self._mask_count <= FAULT_BOUND
        return lacks_masks or self._progress.is_overdue or not (self._has_entry or self.may_finish)

    @property
    def has_spare_mask(self) -> bool:
        return self._is_issuing and self.masks.has_spare_mask and not self.is_blocked

    def handle_peer_change(self) -> None:
        if not self.is_in_progress:
            return
        if is_isolated(self.context, self.holders):
            self.on_blocked()  # First, so that the report announces the dealing as a guest.
            self._report_abstention()
        elif self._pending_submissions is not None:
            self._begin_rounds(self._pending_submissions)
        for protocol_round in self._rounds:
            protocol_round.check_progress()
        if self._assigner is not None:
            self._assigner.replace_holders()

    def start(self, submissions: Submissions) -> None:
        """Run the rounds once 2F + 1 holders are up, unless an earlier process has started them."""
        context = self.context
        if self._is_stopped:
            return
        if self.has_begun:
            self.resume()
            return
        self.is_in_progress, self._pending_submissions = True, submissions
        if self.may_finish:
            self._begin_rounds(submissions)
        context.call_soon(self.handle_peer_change)

    def abandon_start(self) -> None:
        """Never begin the rounds, for which `start` has lacked the holders so far."""
        context, self.is_abandoned, self.is_in_progress = self.context, True, False
        self.records.store_record(context.own_index, OwnStart(context.generate_random_bytes(SEED_SIZE)))
        context.call_soon(self._report_abstention)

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
        self._is_stopped, self.is_in_progress, self._is_issuing = True, False, False
        self._pending_submissions = None
        self._progress.stop()
        for protocol_round in self._rounds:
            protocol_round.cancel()
        if self._assigner is not None:
            self._assigner.stop()
        self._assigner = self._binder = self._entry_receipts = self._on_witnessed = None
        for message_type in (MaskOffer, MaskChallenge, EntryRequest):
            self.context.withdraw(message_type)

    def build_witness(self, session_index: int, submission: Submission) -> Witness:
        secrets = derive_input_secrets(self.context.identity, self.context.layout.session_ids[session_index])
        return self.context.layout.get_input_layout(session_index).build_witness(submission, *secrets)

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

    def send_dealing_certificate(self, dealing: PublicDealing, certificate: DealingCertificate) -> None:
        excerpt = create_excerpt(dealing.header, dealing.challenge_seed)
        self.masks.send_certificate(DealingCertified(certificate, excerpt))

    def _begin_rounds(self, submissions: Submissions) -> None:
        context, self._pending_submissions, self._is_issuing = self.context, None, True
        master_seed = context.generate_random_bytes(SEED_SIZE)
        self.records.store_record(context.own_index, OwnStart(master_seed))
        context.call_when_witnessed(self._handle_witnesses)
        context.call_when_durable(self._guard_callback(self._offer_masks, master_seed, submissions))
        if self._is_guest:
            context.multicast(self.issuers, MaskRequest())

    def _offer_masks(self, master_seed: bytes, submissions: Submissions) -> None:
        context = self.context
        has_lane_mask = context.own_index in get_lane_mask_candidates(context.roster, context.rotation_seed)
        builder = self.builder_class(
            self.scheme, context.own_index, master_seed, has_lane_mask, self.masks.extra_users
        )
        self.masks.send_offers(builder)
        context.call_soon(self._guard_callback(self._prepare_input, builder, submissions))

    def _prepare_input(self, builder: DealingBuilder, submissions: Submissions) -> None:
        """Do all that needs no offer, while the offers are in transit."""
        empty_sessions = self.declare_empty_sessions(submissions)
        circuit = self.context.layout.get_circuit(empty_sessions)
        prover = self.create_prover(circuit, submissions, compute_digest("prover seed", builder.master_seed))
        builder.subtract_items()
        self._progress.record_progress()
        self._offer_round.begin(self._guard_callback(self._commit_input, builder, prover, empty_sessions))

    def _commit_input(self, builder: DealingBuilder, prover: Prover, empty_sessions: bytes) -> None:
        context, offers = self.context, tuple(map(self._offers.get, self.issuers))
        commitment = builder.commit_input(prover.output, prover.commitment, empty_sessions, offers)
        seed = self._challenge_seed = compute_challenge_seed(
            context.instance_id, context.own_index, commitment
        )
        for issuer in self._active_issuers:
            context.send(issuer, MaskChallenge(seed if issuer in self._offers else None))
        silent_issuers = set(self._active_issuers) - self._offers.keys()
        self._challenge_round.peers -= silent_issuers
        self._select_awaited_issuers(set(self._offers))

        def prove_input() -> None:
            create_dealing = self._guard_callback(
                self._create_dealing, builder, commitment, prover.prove(seed)
            )
            self._progress.record_progress()
            self._challenge_round.begin(partial(self._call_when_witnessed, create_dealing))

        context.call_soon(self._guard_callback(prove_input))

    def _handle_witnesses(self) -> None:
        self._is_witnessed = True
        if self._on_witnessed is not None:
            self._call_when_witnessed(self._on_witnessed)

    def _call_when_witnessed(self, callback: Callback) -> None:
        self._on_witnessed = None if self._is_witnessed else callback
        if self._is_witnessed:
            callback()
        else:
            self._progress.expect_commits()

    def _create_dealing(self, builder: DealingBuilder, commitment: Commitment, proof: bytes) -> None:
        context = self.context
        header = builder.create_header(commitment, list(map(self._user_seeds.get, self.masks.users)))
        dealing = PublicDealing(self.scheme, context.own_index, header)
        self.records.store_dealing(dealing, builder.difference)
        self.dealing_digest = dealing.digest
        holding = Holding(dealing, None, derive_block_keys(builder.master_seed))
        justifier = self.justifier_class(context, dealing, builder.offers, self._certified_masks)
        on_certificate = partial(self._certify_dealing, justifier)
        self._assigner = self.assigner_class(
            context, self._timer, holding, builder.difference, proof, self._user_seeds, on_certificate
        )
        self._assigner.on_exhausted = partial(self._progress.expect_answers, hedge_count=1)
        self._binder = BindingIssuer(context, holding, self._assigner.roles, self.masks.add_late_binding)
        self._progress.record_progress()
        self._assigner.start()

    def _certify_dealing(self, justifier: MaskJustifier, certificate: DealingCertificate) -> None:
        self._directory.add_dealing_certificate(certificate.dealer, certificate)
        self.send_dealing_certificate(justifier.dealing, certificate)
        self._progress.record_progress()
        self._certificate_round.begin(partial(self._send_request, justifier, certificate))

    def _send_request(self, justifier: MaskJustifier, certificate: DealingCertificate) -> None:
        context, dealing, justifications = self.context, justifier.dealing, justifier.justify_masks()
        entry = create_entry(dealing, justifications)
        self._used_holders = set(compress(self.holders, entry.used_dealings))
        self._set_mask_count(len(self._used_holders))
        if self._is_stopped:
            return
        statement = compute_entry_statement(context.instance_id, entry)
        self.records.store_record(dealing.dealer, SignedEntry(statement, get_disclosed_seeds(justifications)))
        certificates = (certificate, *justifier.list_used_certificates(justifications))
        self._entry_receipts = ReceiptCollector(
            context.roster,
            statement,
            lambda receipts: self._finish_entry(OwnEntry(EntryCertificate(entry, receipts), certificates)),
        )
        self._progress.record_progress()
        context.multicast(self.holders, EntryRequest(certificate, justifications))

    def _finish_entry(self, own_entry: OwnEntry) -> None:
        self.records.store_record(self.context.own_index, own_entry)
        self._announce_entry(own_entry.certificate)

    def _announce_entry(self, certificate: EntryCertificate) -> None:
        self._directory.add_entry_certificate(self.context.own_index, certificate)
        receivers = dict.fromkeys(self.holders + self.context.neighbors)
        self.context.multicast(receivers, EntryCertified(certificate))
        self._has_entry, self._has_reported, self.is_in_progress = True, True, False
        self._progress.stop()
        self._on_report()

    def _set_mask_count(self, mask_count: int) -> None:
        """With F or fewer, only a member that issues masks can be counted."""
        self._mask_count = mask_count
        if mask_count <= FAULT_BOUND:
            if self._is_guest:
                self.stop()
            self.on_blocked()

    def _handle_stall(self) -> None:
        self._report_abstention()
        if not is_isolated(self.context, self.holders):
            self._challenge_round.expire()
            self._certificate_round.expire()

    def _report_abstention(self) -> None:
        """Stop others from waiting for this member. Rounds in progress continue and may still succeed."""
        if not self._has_reported and not self._is_stopped:
            self._has_reported = True
            self._send_abstention()
            self._on_report()

    def _send_abstention(self) -> None:
        self.context.multicast(dict.fromkeys((*self._active_issuers, *self.masks.recipients)), Abstention())

    def _guard_callback(self, function: Callable[[*Arguments], None], *arguments: *Arguments) -> Callback:
        """Return a callback that calls `function` unless this step has been stopped by then."""
        return partial(
            self.suspension.run_job, function, lambda: None if self._is_stopped else function(*arguments)
        )

    def _handle_mask_request(self, guest_id: int, _message: MaskRequest) -> None:
        require_dealer(self.context, guest_id, ())
        require_member(self.context.own_index, self.scheme.get_holders(guest_id))
        if guest_id in self.masks.recipients or guest_id in self._abstainers:
            return
        if self.has_spare_mask:
            self.masks.assign_spare_mask(guest_id)
        else:
            self._abstainers.add(guest_id)
            self.context.send(guest_id, Abstention())

    def _handle_offer(self, sender: int, message: MaskOffer) -> None:
        require_member(sender, self._active_issuers)
        if sender in self._offers:
            return
        seeds = decrypt_payload(self.context, SEEDS_PURPOSE, sender, message.encrypted_seeds)
        if len(seeds) != ITEM_SEEDS_SIZE or len(message.issuer_commitment) != DIGEST_SIZE:
            raise ProtocolViolationError("the mask offer has a field of the wrong size")
        self._offers[sender] = OfferedMask(message.issuer_commitment, seeds, message.spare_index)
        self._offer_round.record_answer(sender)

    def _handle_challenge(self, sender: int, message: MaskChallenge) -> None:
        require_dealer(self.context, sender, self.masks.users)
        if message.challenge_seed is not None and len(message.challenge_seed) != DIGEST_SIZE:
            raise ProtocolViolationError("the challenge seed has the wrong size")
        user = self.masks.recipients.get(sender)
        if user is None or user in self._user_seeds:
            return
        self._user_seeds[user] = message.challenge_seed
        self._challenge_round.record_answer(sender)
        if self._binder is not None and message.challenge_seed is not None:
            self._binder.bind_mask(user, message.challenge_seed)

    def _handle_binding_receipt(self, sender: int, message: BindingReceipt) -> None:
        require_member(sender, self.holders)
        if self._binder is not None:
            self._binder.add_receipt(sender, message)

    def _handle_receipt(self, sender: int, message: DealingReceipt | EntryReceipt) -> None:
        require_member(sender, self.holders)
        collector = self._assigner if isinstance(message, DealingReceipt) else self._entry_receipts
        if collector is not None:
            collector.add_signature(sender, message.signature)
        if isinstance(collector, ReceiptCollector) and len(collector.receipts) == FAULT_BOUND + 1:
            self._progress.expect_answers()

    def _handle_dealing_certificate(self, sender: int, message: DealingCertified) -> None:
        require_member(sender, self._active_issuers)
        self._directory.add_dealing_certificate(sender, message.certificate)
        seed, excerpt = self._challenge_seed, message.excerpt
        if seed is None or not (excerpt.late_binding or seed in excerpt.binding_seeds):
            return
        self._certified_masks.setdefault(sender, message)
        self._certificate_round.record_answer(sender)

    def _handle_abstention(self, sender: int, _message: Abstention) -> None:
        require_dealer(self.context, sender, self.issuers + self.masks.users)
        self._abstainers.add(sender)
        self._offer_round.record_answer(sender)
        self._challenge_round.record_answer(sender)
        self._select_awaited_issuers(self._certificate_round.peers)
        if sender in self._used_holders:
            self._used_holders.remove(sender)
            self._mask_count = len(self._used_holders)
            self.on_blocked()

    def _select_awaited_issuers(self, issuers: set[int]) -> None:
        self._certificate_round.peers = issuers - self._abstainers
        self._certificate_round.check_progress()
        if self._challenge_seed and self._entry_receipts is None and not self._is_stopped:
            self._set_mask_count(self._certificate_round.count_available_peers())
