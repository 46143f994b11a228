"""The digests that name a dealing and derive its challenge, and the structural rules of its header.

    issuer commitment = H(hashes of the masks' and the lane mask's seeds, lane roots, extra users)
    challenge seed    = H(the whole commitment, including the issuer commitments of the received masks)
    dealing digest    = H(issuer commitment, excerpt), where the excerpt covers the rest of the header

An excerpt therefore shows that a dealing has a given issuer commitment and given bindings, without the rest
of the header. Every digest covers the instance and the dealer.
"""

import numpy as np
from msgspec.structs import replace

from peermean.crypto.field import ELEMENT_SIZE, FieldMatrix, encode_vector, reduce_integers
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.protocol.core.batch_layout import decode_sessions
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.items import BLOCK_COUNT, FIRST_MASK_ITEM, SEED_SIZE, decode_peer_vector
from peermean.protocol.dealing.structures import Commitment, DealingHeader, Excerpt, Record

FINGERPRINT_SIZE = FINGERPRINT_LENGTH * ELEMENT_SIZE


class HeaderDigests(Record, frozen=True):
    dealing_digest: bytes
    challenge_seed: bytes


def compute_issuer_commitment(
    instance_id: bytes,
    dealer: int,
    seed_hashes: tuple[bytes, ...],
    lane_roots: tuple[bytes, ...],
    extra_users: tuple[int, ...],
) -> bytes:
    mask_hashes = seed_hashes[FIRST_MASK_ITEM:]
    return compute_digest("issuer commitment", instance_id, dealer, mask_hashes, lane_roots, extra_users)


def compute_challenge_seed(instance_id: bytes, dealer: int, commitment: Commitment) -> bytes:
    return compute_digest("dealing challenge", instance_id, dealer, commitment)


def decode_block_fingerprints(header: DealingHeader) -> FieldMatrix:
    """Return an array with the axes block, row and coordinate. The binding of mask item `i` is row `i`."""
    row_count = FIRST_MASK_ITEM + len(header.binding_seeds) // SEED_SIZE
    elements = decode_peer_vector(header.block_fingerprints, BLOCK_COUNT * row_count * FINGERPRINT_LENGTH)
    return elements.reshape(BLOCK_COUNT, row_count, FINGERPRINT_LENGTH)


def create_excerpt(header: DealingHeader, challenge_seed: bytes) -> Excerpt:
    body_digest = compute_digest(
        "dealing body",
        challenge_seed,
        header.input_fingerprint,
        header.difference_fingerprint,
        header.block_fingerprints,
    )
    bindings = decode_block_fingerprints(header)[:, FIRST_MASK_ITEM:]
    mask_fingerprints = reduce_integers(bindings.sum(axis=0, dtype=np.int64))
    return Excerpt(
        body_digest, header.binding_seeds, encode_vector(mask_fingerprints), header.commitment.extra_users
    )


def compute_dealing_digest(
    instance_id: bytes, dealer: int, issuer_commitment: bytes, excerpt: Excerpt
) -> bytes:
    return compute_digest(
        "dealing", instance_id, dealer, issuer_commitment, replace(excerpt, late_binding=None)
    )


def decode_binding(block_fingerprints: bytes) -> FieldMatrix:
    """Return the fingerprints of a late binding, with one row per block."""
    return decode_peer_vector(block_fingerprints, BLOCK_COUNT * FINGERPRINT_LENGTH).reshape(BLOCK_COUNT, -1)


def compute_binding_statement(
    dealing_digest: bytes, user: int, challenge_seed: bytes, block_fingerprints: bytes, role: int
) -> bytes:
    return compute_digest("late binding", dealing_digest, user, challenge_seed, block_fingerprints, role)


def compute_header_digests(instance_id: bytes, dealer: int, header: DealingHeader) -> HeaderDigests:
    commitment = header.commitment
    issuer_commitment = compute_issuer_commitment(
        instance_id, dealer, commitment.seed_hashes, commitment.lane_roots, commitment.extra_users
    )
    challenge_seed = compute_challenge_seed(instance_id, dealer, commitment)
    excerpt = create_excerpt(header, challenge_seed)
    return HeaderDigests(
        compute_dealing_digest(instance_id, dealer, issuer_commitment, excerpt), challenge_seed
    )


def validate_header(header: DealingHeader, user_count: int, issuer_count: int) -> None:
    """Raise ProtocolViolationError unless every field has the size that the two counts determine."""
    commitment = header.commitment
    decode_sessions(commitment.empty_sessions)
    digests = [commitment.difference_hash, commitment.proof_commitment, *commitment.lane_roots]
    for mask in filter(None, commitment.received_masks):
        digests += (mask.issuer_commitment, mask.seeds_hash)
    if not (
        len(commitment.seed_hashes) == FIRST_MASK_ITEM + user_count + bool(commitment.lane_roots)
        and len(commitment.lane_roots) in (0, BLOCK_COUNT)
        and len(commitment.received_masks) == issuer_count
        and len(header.binding_seeds) == user_count * SEED_SIZE
        and len(header.input_fingerprint) == len(header.difference_fingerprint) == FINGERPRINT_SIZE
        and set(map(len, commitment.seed_hashes)) == {BLOCK_COUNT * DIGEST_SIZE}
        and set(map(len, digests)) == {DIGEST_SIZE}
    ):
        raise ProtocolViolationError(
            f"the dealing header does not fit {user_count} mask users and {issuer_count} mask issuers"
        )
