"""An audit certificate with much evidence travels as one message per uncovered vertex.

The evidence for one vertex is as long as its value, so a few dozen exceed a frame. Each part carries the
quorum, which names the vertices that need evidence, and can therefore be verified and forwarded on its own.
"""

from msgspec.structs import replace

from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import QuorumCertificate, find_uncovered_vertices
from peermean.protocol.core.step import Context, Message, ProtocolViolationError
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.checks import verify_audit_quorum
from peermean.protocol.phases.audit.messages import AuditCertificate, EvidencePart
from peermean.protocol.phases.opening.assembler import verify_value_proof

MAX_INLINE_EVIDENCE_BYTES = 2**20
MAX_EVIDENCE_ELEMENT_COUNT = 2**24
"""In the values of all uncovered vertices. With more, the sum waits for voters to return."""


def strip_evidence(certificate: AuditCertificate) -> AuditCertificate:
    """Return `certificate` without its evidence if that travels in parts, and otherwise unchanged."""
    is_inline = sum(map(len, certificate.evidence)) <= MAX_INLINE_EVIDENCE_BYTES
    return certificate if is_inline else replace(certificate, evidence=())


def split_certificate(roster: Roster, manifest: Manifest, certificate: AuditCertificate) -> list[Message]:
    """Return the messages that broadcast `certificate`."""
    stripped = strip_evidence(certificate)
    if stripped is certificate:
        return [certificate]
    vertices = find_uncovered_vertices(roster, certificate.quorum, manifest.dealer_mask)
    return [EvidencePart(stripped, *item) for item in zip(vertices, certificate.evidence, strict=True)]


def _get_key(certificate: AuditCertificate) -> tuple[bytes, bytes, QuorumCertificate]:
    """Omit the view, which no signature covers."""
    return certificate.candidate_digest, certificate.table_digest, certificate.quorum


class EvidenceCollector:
    def __init__(self, context: Context, manifest: Manifest) -> None:
        self._context = context
        self._manifest = manifest
        self._missing_vertices: dict[tuple[bytes, bytes, QuorumCertificate], set[int]] = {}
        """Per `_get_key`."""
        self._evidence: dict[int, bytes] = {}

    def add_part(self, part: EvidencePart) -> bool:
        """Return whether `part` is new. Raise ProtocolViolationError if it is invalid."""
        context, certificate, key = self._context, part.certificate, _get_key(part.certificate)
        if certificate.evidence:
            raise ProtocolViolationError("the certificate in an evidence part has evidence of its own")
        if key not in self._missing_vertices:
            verify_audit_quorum(context.roster, certificate)
            vertices = self._list_uncovered_vertices(certificate)
            if len(vertices) * context.layout.length > MAX_EVIDENCE_ELEMENT_COUNT:
                raise ProtocolViolationError(
                    f"an audit certificate leaves {len(vertices)} vertices uncovered"
                )
            self._missing_vertices[key] = set(vertices)
        if part.vertex not in self._missing_vertices[key]:
            return False
        value = verify_value_proof(
            context.roster, context.instance_id, context.layout, self._manifest, part.vertex, part.evidence
        )
        if value is None:
            raise ProtocolViolationError(f"invalid evidence for the value of vertex {part.vertex}")
        self._missing_vertices[key].remove(part.vertex)
        self._evidence[part.vertex] = part.evidence
        return True

    def restore_evidence(self, certificate: AuditCertificate) -> AuditCertificate:
        """Return `certificate` with its evidence if all its parts have arrived, and otherwise unchanged."""
        if self._missing_vertices.get(_get_key(certificate), True):
            return certificate
        vertices = self._list_uncovered_vertices(certificate)
        return replace(certificate, evidence=tuple(self._evidence[vertex] for vertex in vertices))

    def _list_uncovered_vertices(self, certificate: AuditCertificate) -> list[int]:
        return find_uncovered_vertices(self._context.roster, certificate.quorum, self._manifest.dealer_mask)
