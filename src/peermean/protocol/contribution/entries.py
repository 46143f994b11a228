"""Verification of an entry.

Under the member's challenge, the fingerprint of its input must be that of its masked input, plus those of its
own masks, minus those of the masks that it received. The fingerprint of a used mask comes from the issuer's
binding, which the issuer's holders verified. That of an unused mask comes from its disclosed seed. The range
proof is then checked against the result. The manifest, not the entry, ensures that each used dealing is
certified.
"""

from peermean.crypto.field import FieldVector, subtract_vectors
from peermean.crypto.range_proof import verify_proof
from peermean.protocol.certificates import Entry
from peermean.protocol.contribution.headers import compute_excerpt_digest
from peermean.protocol.contribution.items import evaluate_table, get_secret_point, sum_table_rows
from peermean.protocol.contribution.messages import EntryRequest, Excerpt
from peermean.protocol.contribution.scheme import PublicDealing
from peermean.protocol.step import ProtocolViolationError


def verify_entry(dealing: PublicDealing, request: EntryRequest) -> Entry:
    """Return the entry that `request` proves for the certified `dealing`, or raise ProtocolViolationError."""
    scheme, commitment = dealing.scheme, dealing.header.commitment
    if len(request.mask_evidence) != scheme.degree:
        raise ProtocolViolationError(f"expected evidence for {scheme.degree} masks")
    secret_points = tuple(get_secret_point(item, scheme.degree) for item in range(dealing.item_count))
    fingerprint = sum_table_rows(dealing.header.fingerprints, secret_points)
    used_dealings = [b""] * scheme.degree
    for offset, evidence in enumerate(request.mask_evidence):
        if isinstance(evidence, Excerpt):
            used_dealings[offset], mask_fingerprint = verify_used_mask(dealing, offset, evidence)
        elif evidence is not None:
            mask = dealing.verify_disclosed_seed(offset, evidence)
            mask_fingerprint = dealing.challenge.compute_fingerprint(mask)
        elif commitment.received_masks[offset] is None:
            continue
        else:
            raise ProtocolViolationError(f"received mask {offset} is neither used nor disclosed")
        fingerprint = subtract_vectors(fingerprint, mask_fingerprint)
    circuit = scheme.layout.circuit.empty_circuit if commitment.is_empty else scheme.layout.circuit
    if not verify_proof(
        circuit, commitment.proof_commitment, dealing.challenge_seed, fingerprint, request.proof
    ):
        raise ProtocolViolationError("the range proof is invalid")
    return Entry(dealing.dealer, dealing.digest, commitment.is_empty, tuple(used_dealings))


def verify_used_mask(dealing: PublicDealing, offset: int, excerpt: Excerpt) -> tuple[bytes, FieldVector]:
    """Return the issuer's dealing digest and the mask's fingerprint, for the user who dealt `dealing`."""
    scheme = dealing.scheme
    received_mask = dealing.header.commitment.received_masks[offset]
    if received_mask is None:
        raise ProtocolViolationError(f"used mask {offset} did not enter the challenge")
    issuer = scheme.roster.neighbors[dealing.dealer][offset]
    point = scheme.get_point(issuer, dealing.dealer)
    digest = compute_excerpt_digest(
        scheme.session_id, issuer, received_mask.issuer_commitment, excerpt, point, dealing.challenge_seed
    )
    return digest, evaluate_table(excerpt.fingerprints, 1, point)[0]


def get_disclosed_seeds(request: EntryRequest) -> tuple[bytes, ...]:
    return tuple(evidence for evidence in request.mask_evidence if isinstance(evidence, bytes))
