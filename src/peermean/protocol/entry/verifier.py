"""The verifier: it signs a header once both sharings have enough receipts, and their relation is proven."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.entry import verify_input
from peermean.crypto.sharing.lane_masks import verify_lane_mask
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.parameters import READ_QUORUM, ROW_COUNT, SHARE_COUNT
from peermean.crypto.sharing.receipts import TAG_SIZE, compute_receipt_subject, find_confirmed_indexes
from peermean.crypto.sharing.verifier import IncompleteEvidenceError, VerifiedSharing, verify_sharing
from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import OUTAGE_SECONDS
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.frames import Cause, Certify, EvidenceRequest, Rejection, Signature
from peermean.protocol.entry.header import (
    Header,
    SharingId,
    compute_certificate_statement,
    compute_issuer_statement,
    verify_header,
)
from peermean.protocol.entry.offset_server import OffsetServer

MAX_PENDING_BYTES = 48 * 2**20
"""For evidence that waits for more. Above it, the owner with the most byte-seconds loses its oldest."""
MAX_EVIDENCE_BYTES_PER_ELEMENT = (SHARE_COUNT - READ_QUORUM + 1) * ELEMENT_SIZE * (1 + 1 / ROW_COUNT)
"""Of one lane mask. The limit is at least that of the longest session, which would otherwise evict itself."""
MIN_AGE_SECONDS = 0.001
PENDING_OVERHEAD_BYTES = 2**14
MAX_REMEMBERED_ANSWERS = 256


@dataclass
class _PendingSharing:
    frame: Certify
    """With the offsets and the proof of all frames so far."""
    verified: VerifiedSharing | None
    """None while evidence is missing."""
    created_at_seconds: float
    """The arrival of the first frame. A repeated one updates only `received_at_seconds`."""
    received_at_seconds: float

    def __post_init__(self) -> None:
        frame = self.frame
        parts = [part for offset in frame.evidence.offsets.values() for part in offset.parts]
        self.byte_count = PENDING_OVERHEAD_BYTES + sum(
            map(len, (*parts, frame.proof, frame.commitment.binding_fingerprints))
        )


class Verifier:
    def __init__(self, context: EntryContext, offset_server: OffsetServer) -> None:
        self.pending_bytes: Counter[int] = Counter()
        """By owner."""
        self._context = context
        self._services = context.services
        self._offset_server = offset_server
        self._pending: dict[SharingId, _PendingSharing] = {}
        """The oldest first."""
        self._answers: dict[bytes, Signature | Rejection] = {}

    def finish_session(self, session_id: bytes) -> None:
        for sharing_id, pending in list(self._pending.items()):
            if session_id in pending.frame.header.scope.session_ids:
                self._remove_pending(sharing_id)

    def handle_round(self) -> None:
        for sharing_id, pending in list(self._pending.items()):
            if self._services.clock.get_seconds() - pending.received_at_seconds > OUTAGE_SECONDS:
                self._remove_pending(sharing_id)

    def handle_certify(self, dealer: int, frame: Certify) -> None:
        header, scope = frame.header, frame.header.scope
        verify_header(self._context.roster, header, self._context.services.lineage)
        if dealer != scope.get_dealer(frame.role):
            raise ProtocolViolationError(f"member {dealer} is not the dealer of the sharing")
        if self._services.own_index not in self._context.get_verifier_shard(scope).share_indexes:
            raise ProtocolViolationError("the recipient is no verifier of the owner's home shard")
        self._context.verify_terms(scope)
        batch = self._context.get_proof_batch(scope)
        proof_size = batch.circuit.parameters.proof_size if frame.role is Role.INPUT else 0
        if len(frame.proof) not in (0, proof_size):
            raise ProtocolViolationError(f"the proof has {len(frame.proof)} bytes, expected {proof_size}")
        if header.digest not in self._answers:
            self._add_evidence(dealer, frame)
            self._judge_if_complete(header, batch)
        if answer := self._answers.get(header.digest):
            is_secret = isinstance(answer, Signature)
            send = self._context.channel.send_encrypted if is_secret else self._services.send_frame
            self._services.clock.call_when_durable(partial(send, scope.owner, answer))

    def _add_evidence(self, dealer: int, frame: Certify) -> None:
        header, roster, tags = frame.header, self._context.roster, frame.evidence.tags
        if len(tags) > SHARE_COUNT or any(len(tag) != TAG_SIZE for tag in tags.values()):
            raise ProtocolViolationError(f"expected at most {SHARE_COUNT} tags of {TAG_SIZE} bytes")
        sharing_id = SharingId(header.digest, frame.role)
        sharing = header.create_sharing(roster, frame.role, frame.commitment)
        self._context.prekey_directory.verify_prekeys(
            self._context.get_shard(header.scope, frame.role),
            self._context.get_slot_number(header.scope),
            frame.evidence.offsets,
            frame.prekey_bundles,
        )
        frame = replace(frame, prekey_bundles=())
        if earlier := self._remove_pending(sharing_id):
            evidence = replace(
                frame.evidence, offsets=earlier.frame.evidence.offsets | frame.evidence.offsets
            )
            frame = replace(frame, evidence=evidence, proof=frame.proof or earlier.frame.proof)
        mac_keys = self._context.get_mac_keys(sharing.context.shard)
        verified, missing_indexes = None, b""
        try:
            verified = verify_sharing(
                sharing, header.create_statement(roster), frame.evidence, mac_keys, header.digest
            )
        except IncompleteEvidenceError as error:
            missing_indexes = bytes(error.missing_offset_indexes)
        needs_proof = frame.role is Role.INPUT and not frame.proof
        if verified is None or needs_proof:
            verified = None
            self._services.send_frame(dealer, EvidenceRequest(sharing_id, missing_indexes, needs_proof))
        now_seconds = self._services.clock.get_seconds()
        created_at_seconds = earlier.created_at_seconds if earlier else now_seconds
        self._add_pending(sharing_id, _PendingSharing(frame, verified, created_at_seconds, now_seconds))

    def _judge_if_complete(self, header: Header, batch: BatchCircuit) -> None:
        sharing_ids = [SharingId(header.digest, role) for role in header.scope.roles]
        first, second = map(self._pending.get, sharing_ids)
        if not (first and first.verified and second and second.verified):
            return
        for sharing_id in sharing_ids:
            self._remove_pending(sharing_id)
        if len(self._answers) == MAX_REMEMBERED_ANSWERS:
            del self._answers[next(iter(self._answers))]
        reject = partial(Rejection, header.digest, Certify.__name__)
        if not all(self._offset_server.store.has_room(header, role) for role in header.scope.roles):
            self._answers[header.digest] = reject(Cause.OVER_BUDGET, "the owner has too many stored offsets")
            return
        try:
            self._verify_relation(first.frame, batch, first.verified, second.verified)
        except (
            ProtocolViolationError
        ) as error:  # Either dealer may be at fault, so it accuses only a sole one.
            self._services.counters["entry_invalid_proofs"] += 1
            if header.scope.issuer == header.scope.owner:
                self._services.record_observation(header.scope.owner, str(error))
            self._answers[header.digest] = reject(Cause.INVALID, str(error))
            return
        self._store_offsets(first.frame, first.verified)
        self._store_offsets(second.frame, second.verified)
        statement = compute_certificate_statement(
            self._context.roster, header.digest, header.scope.is_lane_mask
        )
        self._answers[header.digest] = Signature(header.digest, self._services.identity.sign(statement))

    def _verify_relation(
        self, frame: Certify, batch: BatchCircuit, first: VerifiedSharing, second: VerifiedSharing
    ) -> None:
        header = frame.header
        if header.scope.is_lane_mask:
            verify_lane_mask(first, second)
            return
        issuer_key = self._context.roster.all_members[header.scope.issuer].signing_key
        statement = compute_issuer_statement(second.sharing.digest)
        if not verify_signature(issuer_key, statement, header.issuer_signature):
            raise ProtocolViolationError("the header lacks the issuer's signature of the mask")
        verify_input(batch, first, second, frame.proof)

    def _store_offsets(self, frame: Certify, verified: VerifiedSharing) -> None:
        evidence, sharing = frame.evidence, verified.sharing
        if not evidence.offsets:
            return
        subject = compute_receipt_subject(
            sharing, verified.statement, evidence.joint_fingerprints, frame.header.digest
        )
        shard_keys = self._context.get_mac_keys(sharing.context.shard)
        mac_keys = {index: shard_keys[index] for index in evidence.offsets}
        missing_indexes = sorted(mac_keys.keys() - find_confirmed_indexes(subject, evidence.tags, mac_keys))
        if offsets := {index: evidence.offsets[index] for index in missing_indexes}:
            self._offset_server.store_offsets(frame.header, frame.role, frame.commitment, offsets)

    def _add_pending(self, sharing_id: SharingId, pending: _PendingSharing) -> None:
        self._pending[sharing_id] = pending
        self.pending_bytes[pending.frame.header.scope.owner] += pending.byte_count
        max_bytes = max(
            MAX_PENDING_BYTES, MAX_EVIDENCE_BYTES_PER_ELEMENT * self._context.get_max_aligned_length()
        )
        if self.pending_bytes.total() > max_bytes:
            self._evict_evidence(max_bytes)

    def _evict_evidence(self, max_bytes: float) -> None:
        """Weight bytes by their age. Otherwise cheaters that each keep fewer bytes evict every new entry."""
        now_seconds = self._services.clock.get_seconds()
        byte_seconds: defaultdict[int, float] = defaultdict(float)
        queues: defaultdict[int, list[tuple[SharingId, float]]] = defaultdict(list)
        for sharing_id, pending in reversed(self._pending.items()):
            owner = pending.frame.header.scope.owner
            cost = pending.byte_count * (now_seconds - pending.created_at_seconds + MIN_AGE_SECONDS)
            byte_seconds[owner] += cost
            queues[owner].append((sharing_id, cost))
        while self.pending_bytes.total() > max_bytes:
            owner = max(filter(queues.get, queues), key=byte_seconds.__getitem__)
            sharing_id, cost = queues[owner].pop()
            byte_seconds[owner] -= cost
            self._services.counters["entry_evicted_evidence"] += 1
            self._remove_pending(sharing_id)

    def _remove_pending(self, sharing_id: SharingId) -> _PendingSharing | None:
        if pending := self._pending.pop(sharing_id, None):
            self.pending_bytes[pending.frame.header.scope.owner] -= pending.byte_count
        return pending
