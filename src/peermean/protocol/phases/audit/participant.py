"""Every member's side of the audit: reporting rows, signing tables, serving values, accepting the sum."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace

from peermean.crypto.field import FieldVector, encode_vector
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.signatures import verify_signature
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.quorum import send_vote
from peermean.protocol.core.step import Callback, Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.liveness.failure_rules import COVERAGE_RULE
from peermean.protocol.manifest.mixing_graph import AUDIT_ROLE, PROMPT_VIEW_COUNT
from peermean.protocol.manifest.mixing_schedule import MIN_CLUSTERED_LENGTH
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.checks import (
    CandidateCheck,
    Rows,
    compute_auditor_statement,
    compute_table_digest,
    compute_vote_digest,
    decode_rows,
    get_auditor,
    iterate_auditors,
    verify_audit_quorum,
    verify_certified_sum,
)
from peermean.protocol.phases.audit.evidence_parts import EvidenceCollector, split_certificate, strip_evidence
from peermean.protocol.phases.audit.group_sums import Aggregator
from peermean.protocol.phases.audit.messages import (
    DIRECT_ATTEMPT,
    MAX_TRACED_POSITIONS,
    AuditCertificate,
    Candidate,
    CandidateDigest,
    CertifiedSum,
    CertifiedSumRequest,
    DirectSumRequest,
    EvidencePart,
    GroupSumRequest,
    RowReport,
    Table,
)
from peermean.protocol.phases.opening.phase import Opening
from peermean.protocol.phases.opening.value_fetcher import MAX_FETCHES, ValueFetcher, ValueReply, ValueRequest

_AuditorMessage = Candidate | CandidateDigest | Table | DirectSumRequest


@dataclass
class _Attempt:
    candidate: CandidateCheck | None = None
    challenge: tuple[bytes, tuple[int, ...]] | None = None
    """The digest and the positions to report on."""
    has_digest_message: bool = False
    encoded_rows: bytes | None = None
    has_checked_table: bool = False


class AuditParticipant(Step):
    """The session holds back this step's messages until `start`."""

    def __init__(
        self, context: Context, opening: Opening, on_sum: Callable[[CertifiedSum, FieldVector], None]
    ) -> None:
        super().__init__(context)
        self._opening = opening
        self._on_sum = on_sum
        self._manifest: Manifest
        self._aggregator: Aggregator
        self._evidence_parts: EvidenceCollector
        self._attempts: dict[tuple[int, int], _Attempt] = {}
        self._own_candidate: CandidateCheck | None = None
        self._own_rows: dict[bytes, Rows] = {}
        """Per candidate digest."""
        self._sent_reports: set[tuple[int, bytes, tuple[int, ...]]] = set()
        self._supplied_auditors: set[int] = set()
        self._direct_sum_views: set[int] = set()
        self._served_requests: set[tuple[int, Message]] = set()
        self._asked_neighbors: set[int] = set()
        self._value_waiters: dict[int, list[Callback]] = {}
        self._certified: CertifiedSum | None = None

    def get_handlers(self) -> Handlers:
        return {
            Candidate: self._handle_candidate,
            CandidateDigest: self._handle_candidate_digest,
            Table: self._handle_table,
            DirectSumRequest: self._handle_direct_sum_request,
            GroupSumRequest: self._handle_group_sum_request,
            ValueRequest: self._handle_value_request,
            AuditCertificate: self._handle_certificate,
            EvidencePart: self._handle_evidence_part,
            CertifiedSumRequest: self._handle_certified_sum_request,
            CertifiedSum: self._handle_certified_sum,
        }

    def start(self, manifest: Manifest, fetcher: ValueFetcher) -> None:
        self._manifest = manifest
        self._aggregator = Aggregator(self.context, manifest, fetcher)
        self._evidence_parts = EvidenceCollector(self.context, manifest)

    def has_attempts(self) -> bool:
        return bool(self._attempts or self._direct_sum_views)

    def handle_value(self, vertex: int) -> None:
        for waiter in self._value_waiters.pop(vertex, []):
            waiter()
        for key in self._attempts:
            self._advance_attempt(key)

    def handle_mixing_result(self, result: FieldVector) -> None:
        """Report to the first auditor without waiting for its candidate, which normally equals `result`."""
        if self._attempts or self._certified is not None:
            return
        candidate = self._own_candidate = self._get_candidate(encode_vector(result))
        own_rows = self._get_own_rows(candidate.digest)
        if own_rows is not None:
            _, auditor = next(iterate_auditors(self.context, self._manifest))
            self._report_rows(auditor, own_rows, candidate.digest)

    def handle_peer_change(self) -> None:
        for view, _ in self._attempts:
            self._send_unsolicited_value(get_auditor(self.context, view))

    def _get_candidate(self, masked_sum: bytes) -> CandidateCheck:
        if self._own_candidate is not None and self._own_candidate.masked_sum == masked_sum:
            return self._own_candidate
        return CandidateCheck(self.context.instance_id, self.context.layout, self._manifest, masked_sum)

    def _get_own_rows(self, digest: bytes) -> Rows | None:
        """Return the neighbors' rows under a candidate's `digest`, or None until their values are opened."""
        if digest not in self._own_rows:
            values = [self._opening.get_value(neighbor) for neighbor in self.context.neighbors]
            known_values = [value for value in values if value is not None]
            if len(known_values) < len(values):
                return None
            challenge = self.context.layout.circuit.create_challenge(digest)
            self._own_rows[digest] = np.stack(list(map(challenge.compute_fingerprint, known_values)))
        return self._own_rows[digest]

    def _report_rows(self, auditor: int, rows: Rows, digest: bytes, positions: tuple[int, ...] = ()) -> None:
        if (auditor, digest, positions) in self._sent_reports:
            return
        self._sent_reports.add((auditor, digest, positions))
        if positions:
            values = map(self._opening.get_value, self.context.neighbors)
            rows = np.hstack((rows, [value[list(positions)] for value in values if value is not None]))
        self.context.send_to_collector(auditor, RowReport(digest, encode_vector(rows.ravel())))

    def _send_unsolicited_value(self, auditor: int) -> None:
        """Spare `auditor` a fetch if this member may stay uncovered, or will if the value is long."""
        context = self.context
        live_count = sum(not COVERAGE_RULE.is_failed(context, neighbor) for neighbor in context.neighbors)
        spare_count = int(context.layout.length < MIN_CLUSTERED_LENGTH)
        if live_count < RECEIPT_THRESHOLD + spare_count:
            self._supply_own_value(auditor)

    def _supply_own_value(self, auditor: int) -> None:
        own_index = self.context.own_index
        if self._manifest.dealer_mask[own_index] and auditor not in self._supplied_auditors:
            self._supplied_auditors.add(auditor)
            self._serve_value(own_index, partial(self.context.send_to_collector, auditor))

    def _accept_message(self, message: _AuditorMessage, kind: str, *parts: object) -> None:
        """Verify the auditor's signature, then forward `message` and act on it when its view is due."""
        context = self.context
        if not 0 <= message.view < context.roster.member_count:
            raise ProtocolViolationError(f"audit view {message.view} is out of range")
        if not isinstance(message, DirectSumRequest) and not 0 <= message.attempt <= DIRECT_ATTEMPT:
            raise ProtocolViolationError(f"audit attempt {message.attempt} is out of range")
        signing_key = context.roster.members[get_auditor(context, message.view)].signing_key
        statement = compute_auditor_statement(context.instance_id, kind, message.view, *parts)
        if not verify_signature(signing_key, statement, message.signature):
            raise ProtocolViolationError(f"the {kind} of audit view {message.view} has a wrong signature")
        if message.view < PROMPT_VIEW_COUNT:
            context.call_soon(partial(self._process_message, message))
        else:
            context.call_after_ticks(
                min(message.view, 4 * PROMPT_VIEW_COUNT), partial(self._process_message, message)
            )

    def _process_message(self, message: _AuditorMessage) -> None:
        if self._certified is not None:
            return
        auditor = get_auditor(self.context, message.view)
        self.context.broadcast(message, auditor)
        if isinstance(message, DirectSumRequest):
            self._supply_own_value(auditor)
        else:
            self._advance_attempt((message.view, message.attempt))
            self._send_unsolicited_value(auditor)

    def _handle_candidate(self, _: int, message: Candidate) -> None:
        key = (message.view, message.attempt)
        if key not in self._attempts or self._attempts[key].candidate is None:
            candidate = self._get_candidate(message.masked_sum)
            positions = self._check_positions(message.positions)
            self._accept_message(message, "candidate", message.attempt, message.masked_sum, positions)
            attempt = self._attempts.setdefault(key, _Attempt())
            attempt.candidate, attempt.challenge = candidate, (candidate.digest, positions)

    def _handle_candidate_digest(self, _: int, message: CandidateDigest) -> None:
        key = (message.view, message.attempt)
        if key not in self._attempts or not self._attempts[key].has_digest_message:
            if len(message.digest) != DIGEST_SIZE:
                raise ProtocolViolationError(f"audit candidate digest of {len(message.digest)} bytes")
            challenge = (message.digest, self._check_positions(message.positions))
            self._accept_message(message, "candidate digest", message.attempt, *challenge)
            attempt = self._attempts.setdefault(key, _Attempt())
            attempt.has_digest_message, attempt.challenge = True, attempt.challenge or challenge

    def _check_positions(self, positions: tuple[int, ...]) -> tuple[int, ...]:
        length = self.context.layout.length
        if len(positions) > MAX_TRACED_POSITIONS or not all(0 <= position < length for position in positions):
            raise ProtocolViolationError("audit candidate with too many or unknown positions")
        return positions

    def _handle_table(self, _: int, message: Table) -> None:
        key = (message.view, message.attempt)
        if key not in self._attempts or self._attempts[key].encoded_rows is None:
            decode_rows(message.rows, self.context.roster.member_count)
            self._accept_message(message, "table", message.attempt, message.rows)
            self._attempts.setdefault(key, _Attempt()).encoded_rows = message.rows

    def _handle_direct_sum_request(self, _: int, message: DirectSumRequest) -> None:
        if message.view not in self._direct_sum_views:
            self._accept_message(message, "direct sum")
            self._direct_sum_views.add(message.view)

    def _advance_attempt(self, key: tuple[int, int]) -> None:
        context, attempt, (view, attempt_number) = self.context, self._attempts[key], key
        candidate = attempt.candidate
        if attempt.challenge is None or attempt.has_checked_table:
            return
        # Once the candidate is held, the challenge is its own, whatever digest was announced.
        own_rows = self._get_own_rows(attempt.challenge[0])
        if own_rows is None:
            return
        if attempt.encoded_rows is None and attempt_number != DIRECT_ATTEMPT:
            self._report_rows(get_auditor(context, view), own_rows, *attempt.challenge)
        if attempt.encoded_rows is None:
            return
        attempt.has_checked_table = True
        rows = decode_rows(attempt.encoded_rows, context.roster.member_count)
        # Whoever accepts the certificate checks the sum, so the vote need not wait for a long candidate.
        can_be_certified = candidate is None or candidate.is_sum_of(rows)
        if can_be_certified and np.array_equal(rows[list(context.neighbors)], own_rows):
            digest = compute_vote_digest(attempt.challenge[0], compute_table_digest(attempt.encoded_rows))
            send_vote(context, get_auditor(context, view), AUDIT_ROLE, digest)

    def _handle_group_sum_request(self, sender: int, request: GroupSumRequest) -> None:
        if self._certified is None:
            self._aggregator.handle_request(sender, request)

    def _handle_value_request(self, sender: int, request: ValueRequest) -> None:
        is_held = request.vertex == self.context.own_index or request.vertex in self.context.neighbors
        if not is_held or not 0 <= request.fetch_number < MAX_FETCHES:
            raise ProtocolViolationError(f"invalid request for the value of vertex {request.vertex}")
        if self._manifest.dealer_mask[request.vertex] and self._is_new_request(sender, request):
            self._serve_value(request.vertex, partial(self.context.send, sender))

    def _serve_value(self, vertex: int, send: Callable[[Message], None]) -> None:
        evidence = self._opening.get_value_proof(vertex)
        if evidence is None:
            self._value_waiters.setdefault(vertex, []).append(partial(self._serve_value, vertex, send))
        else:
            send(ValueReply(vertex, evidence))

    def _is_new_request(self, sender: int, request: Message) -> bool:
        is_new = (sender, request) not in self._served_requests
        self._served_requests.add((sender, request))
        return is_new

    def _handle_evidence_part(self, sender: int, part: EvidencePart) -> None:
        if self._certified is None and self._evidence_parts.add_part(part):
            self.context.broadcast(part, get_auditor(self.context, part.certificate.view))
            if (certificate := self._evidence_parts.restore_evidence(part.certificate)).evidence:
                self._handle_certificate(sender, certificate)

    def _handle_certificate(self, sender: int, certificate: AuditCertificate) -> None:
        if self._certified is not None:
            return
        for attempt in self._attempts.values():
            candidate, rows = attempt.candidate, attempt.encoded_rows
            if (
                candidate is not None
                and rows is not None
                and (candidate.digest, compute_table_digest(rows))
                == (certificate.candidate_digest, certificate.table_digest)
            ):
                self._handle_certified_sum(sender, CertifiedSum(candidate.masked_sum, rows, certificate))
                return
        verify_audit_quorum(self.context.roster, certificate)
        # Gossip delivers the certificate once, and its sender may be Byzantine.
        for neighbor in self.context.neighbors:
            self.context.call_after_ticks(neighbor != sender, partial(self._request_certified_sum, neighbor))

    def _request_certified_sum(self, neighbor: int) -> None:
        if self._certified is None and neighbor not in self._asked_neighbors:
            self._asked_neighbors.add(neighbor)
            self.context.send(neighbor, CertifiedSumRequest())

    def _handle_certified_sum_request(self, sender: int, request: CertifiedSumRequest) -> None:
        if sender in self.context.neighbors and self._is_new_request(sender, request) and self._certified:
            self.context.send(sender, self._certified)

    def _handle_certified_sum(self, _: int, certified: CertifiedSum) -> None:
        if self._certified is not None:
            return
        context = self.context
        certificate = self._evidence_parts.restore_evidence(certified.certificate)
        certified = replace(certified, certificate=certificate)
        total = verify_certified_sum(
            context.roster, context.instance_id, context.layout, self._manifest, certified
        )
        # A neighbor asks for the sum only once it has every part of the evidence.
        self._certified = replace(certified, certificate=strip_evidence(certificate))
        self._attempts, self._own_candidate = {}, None
        for message in split_certificate(context.roster, self._manifest, certificate):
            context.broadcast(message, get_auditor(context, certificate.view))
        for neighbor in context.neighbors:
            if (neighbor, CertifiedSumRequest()) in self._served_requests:
                context.send(neighbor, self._certified)
        self._on_sum(certified, total)
