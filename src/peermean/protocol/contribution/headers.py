"""The digests that name a dealing and derive its challenge, and the structural rules of its header.

    issuer commitment = H(hashes of the masks' and the lane mask's shares)
    challenge seed    = H(the whole commitment, including the issuer commitments of the received masks)
    dealing digest    = H(issuer commitment, body digest, one digest per binding)

An excerpt therefore shows that a dealing has a given issuer commitment and a given binding for one user,
without the rest of the header. Every digest covers the session and the dealer.
"""

from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.protocol.contribution.items import SHARE_THRESHOLD, decode_peer_vector
from peermean.protocol.contribution.messages import Binding, Commitment, DealingHeader, Excerpt
from peermean.protocol.step import ProtocolViolationError

_TABLE_ROW_LENGTH = SHARE_THRESHOLD * FINGERPRINT_LENGTH


def compute_issuer_commitment(
    session_id: bytes, dealer: int, mask_hashes: tuple[bytes, ...], lane_roots: tuple[bytes, ...]
) -> bytes:
    return compute_digest("issuer commitment", session_id, dealer, mask_hashes, lane_roots)


def compute_challenge_seed(session_id: bytes, dealer: int, commitment: Commitment) -> bytes:
    return compute_digest("dealing challenge", session_id, dealer, commitment)


def compute_lane_table_digest(lane_table: bytes) -> bytes:
    return compute_digest("lane table", lane_table)


def compute_dealing_digest(session_id: bytes, dealer: int, header: DealingHeader) -> bytes:
    commitment = header.commitment
    issuer_commitment = compute_issuer_commitment(
        session_id, dealer, commitment.share_hashes[1:], commitment.lane_roots
    )
    return _combine_digests(session_id, dealer, issuer_commitment, *_hash_parts(header))


def create_excerpts(header: DealingHeader) -> list[Excerpt | None]:
    """Return the excerpt for each of the dealer's neighbors, or None where it has no binding."""
    body_digest, binding_digests = _hash_parts(header)
    return [
        None if binding is None else Excerpt(body_digest, binding_digests, binding.fingerprints)
        for binding in header.bindings
    ]


def compute_excerpt_digest(
    session_id: bytes,
    issuer: int,
    issuer_commitment: bytes,
    excerpt: Excerpt,
    user_point: int,
    challenge_seed: bytes,
) -> bytes:
    """Return the digest of the dealing in which `excerpt` binds `user_point` to `challenge_seed`."""
    binding_digest = _hash_binding(Binding(challenge_seed, excerpt.fingerprints))
    if excerpt.binding_digests[user_point - 1 : user_point] != (binding_digest,):
        raise ProtocolViolationError(f"the excerpt of issuer {issuer} lacks the user's binding")
    return _combine_digests(
        session_id, issuer, issuer_commitment, excerpt.body_digest, excerpt.binding_digests
    )


def validate_header(header: DealingHeader, degree: int) -> None:
    """Raise ProtocolViolationError unless every field has the size that `degree` determines."""
    commitment = header.commitment
    point_count = degree + 1
    item_count = point_count + bool(commitment.lane_roots)
    received_masks = [mask for mask in commitment.received_masks if mask is not None]
    bindings = [binding for binding in header.bindings if binding is not None]
    digests = [
        header.lane_table_digest,
        *commitment.lane_roots,
        *(digest for mask in received_masks for digest in (mask.issuer_commitment, mask.seed_hash)),
        *(binding.challenge_seed for binding in bindings),
    ]
    if not (
        len(commitment.share_hashes) == item_count
        and len(commitment.lane_roots) in (0, point_count)
        and len(commitment.received_masks) == len(header.bindings) == degree
        and all(len(hashes) == point_count * DIGEST_SIZE for hashes in commitment.share_hashes)
        and all(len(digest) == DIGEST_SIZE for digest in digests)
        and all(len(binding.fingerprints) == _TABLE_ROW_LENGTH * ELEMENT_SIZE for binding in bindings)
    ):
        raise ProtocolViolationError(f"the dealing header does not fit degree {degree}")
    decode_peer_vector(header.fingerprints, item_count * _TABLE_ROW_LENGTH)


def _hash_binding(binding: Binding | None) -> bytes:
    return compute_digest("mask binding", binding)


def _hash_parts(header: DealingHeader) -> tuple[bytes, tuple[bytes, ...]]:
    body_digest = compute_digest(
        "dealing body", header.commitment, header.fingerprints, header.lane_table_digest
    )
    return body_digest, tuple(_hash_binding(binding) for binding in header.bindings)


def _combine_digests(
    session_id: bytes,
    dealer: int,
    issuer_commitment: bytes,
    body_digest: bytes,
    binding_digests: tuple[bytes, ...],
) -> bytes:
    return compute_digest("dealing", session_id, dealer, issuer_commitment, body_digest, binding_digests)
