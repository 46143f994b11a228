"""The arithmetic and the signed statements of the audit, for members and for offline verification."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.field import MODULUS, FieldVector, decode_vector
from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.quorum import find_uncovered_vertices, get_leader, verify_quorum
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.manifest.mixing_graph import AUDIT_ROLE
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.messages import MAX_TRACED_POSITIONS, AuditCertificate, CertifiedSum
from peermean.protocol.phases.opening.assembler import verify_value_proof

ROW_LENGTH = 4
Rows = NDArray[np.uint32]


def get_auditor(context: Context, view: int) -> int:
    return get_leader(context.roster, context.rotation_seed, AUDIT_ROLE, view)


def iterate_auditors(context: Context, manifest: Manifest) -> Iterator[tuple[int, int]]:
    """Yield the view and the index of each auditor that is a dealer, in the order in which they start."""
    for view in range(context.roster.member_count):
        auditor = get_auditor(context, view)
        if manifest.dealer_mask[auditor]:
            yield view, auditor


def compute_auditor_statement(instance_id: bytes, kind: str, *parts: object) -> bytes:
    return compute_digest("auditor", instance_id, kind, *parts)


def compute_table_digest(rows: bytes) -> bytes:
    return compute_digest("audit table", rows)


def compute_vote_digest(candidate_digest: bytes, table_digest: bytes) -> bytes:
    return compute_digest("audit vote", candidate_digest, table_digest)


def decode_elements(data: bytes, length: int) -> FieldVector:
    try:
        return decode_vector(data, length)
    except ValueError as error:
        raise ProtocolViolationError(f"malformed audit vector: {error}") from error


def decode_rows(data: bytes, row_count: int) -> Rows:
    return decode_elements(data, row_count * ROW_LENGTH).reshape(row_count, ROW_LENGTH)


def choose_traced_positions(
    context: Context, result: FieldVector | None, total: FieldVector
) -> tuple[int, ...]:
    """Return a few random positions at which the mixing `result` differs from `total`."""
    if result is None:
        return ()
    generator = np.random.default_rng(int.from_bytes(context.generate_random_bytes(16)))
    wrong_positions = generator.permutation(np.flatnonzero(result != total))
    return tuple(sorted(wrong_positions[:MAX_TRACED_POSITIONS].tolist()))


class CandidateCheck:
    """A candidate and the challenge that it determines. Its digest binds session and manifest."""

    def __init__(
        self, instance_id: bytes, layout: BatchLayout, manifest: Manifest, masked_sum: bytes
    ) -> None:
        self.masked_sum = masked_sum
        self.vector = decode_elements(masked_sum, layout.length)
        self.digest = compute_digest("audit candidate", instance_id, manifest.digest, masked_sum)
        self.compute_row = layout.circuit.create_challenge(self.digest).compute_fingerprint
        self._dealer_mask = manifest.dealer_mask

    def is_sum_of(self, rows: Rows) -> bool:
        total = rows[self._dealer_mask].sum(axis=0, dtype=np.uint64) % MODULUS
        return np.array_equal(total, self.compute_row(self.vector))


def verify_audit_quorum(roster: Roster, certificate: AuditCertificate) -> None:
    digest = compute_vote_digest(certificate.candidate_digest, certificate.table_digest)
    if not verify_quorum(roster, digest, certificate.quorum):
        raise ProtocolViolationError("the audit certificate has no valid quorum")


def verify_certified_sum(
    roster: Roster, instance_id: bytes, layout: BatchLayout, manifest: Manifest, certified: CertifiedSum
) -> FieldVector:
    """Return the masked sum, or raise ProtocolViolationError."""
    certificate = certified.certificate
    candidate = CandidateCheck(instance_id, layout, manifest, certified.masked_sum)
    rows = decode_rows(certified.rows, roster.member_count)
    if (candidate.digest, compute_table_digest(certified.rows)) != (
        certificate.candidate_digest,
        certificate.table_digest,
    ):
        raise ProtocolViolationError("the audit certificate is for another candidate or table")
    if not candidate.is_sum_of(rows):
        raise ProtocolViolationError("the audit table does not add up to the candidate")
    verify_audit_quorum(roster, certificate)
    uncovered_vertices = find_uncovered_vertices(roster, certificate.quorum, manifest.dealer_mask)
    if len(uncovered_vertices) != len(certificate.evidence):
        raise ProtocolViolationError("the audit certificate lacks evidence for an uncovered vertex")
    for vertex, evidence in zip(uncovered_vertices, certificate.evidence, strict=True):
        value = verify_value_proof(roster, instance_id, layout, manifest, vertex, evidence)
        if value is None or not np.array_equal(candidate.compute_row(value), rows[vertex]):
            raise ProtocolViolationError(f"the evidence for vertex {vertex} does not match its audit row")
    return candidate.vector
