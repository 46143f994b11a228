"""The digests that name a dealing and derive its challenge, and the structural rules of its header.

    issuer commitment = H(hashes of the masks' and the lane mask's shares)
    challenge seed    = H(the whole commitment, including the issuer commitments of the received masks)
    dealing digest    = H(issuer commitment, excerpt)

An excerpt therefore shows that a dealing has a given issuer commitment and given bindings, without the rest
of the header. Every digest covers the session and the dealer.
"""

from peermean.crypto.field import encode_vector
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.protocol.core.batch_layout import decode_sessions
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.items import SEED_SIZE, decode_table, get_secret_rows
from peermean.protocol.dealing.structures import Commitment, DealingHeader, Excerpt, Record


class HeaderDigests(Record, frozen=True):
    dealing_digest: bytes
    challenge_seed: bytes


def compute_issuer_commitment(
    instance_id: bytes, dealer: int, mask_hashes: tuple[bytes, ...], lane_roots: tuple[bytes, ...]
) -> bytes:
    return compute_digest("issuer commitment", instance_id, dealer, mask_hashes, lane_roots)


def compute_challenge_seed(instance_id: bytes, dealer: int, commitment: Commitment) -> bytes:
    return compute_digest("dealing challenge", instance_id, dealer, commitment)


def compute_lane_table_digest(lane_table: bytes) -> bytes:
    return compute_digest("lane table", lane_table)


def create_excerpt(header: DealingHeader, challenge_seed: bytes) -> Excerpt:
    body_digest = compute_digest(
        "dealing body",
        challenge_seed,
        header.fingerprints,
        header.lane_table_digest,
        header.binding_fingerprints,
    )
    table = decode_table(header.binding_fingerprints, len(header.binding_seeds) // SEED_SIZE)
    return Excerpt(body_digest, header.binding_seeds, encode_vector(get_secret_rows(table)))


def compute_dealing_digest(
    instance_id: bytes, dealer: int, issuer_commitment: bytes, excerpt: Excerpt
) -> bytes:
    return compute_digest("dealing", instance_id, dealer, issuer_commitment, excerpt)


def compute_header_digests(
    instance_id: bytes, dealer: int, header: DealingHeader, degree: int
) -> HeaderDigests:
    """Raise ProtocolViolationError unless every field of `header` has the size that `degree` determines."""
    _validate_header(header, degree)
    commitment = header.commitment
    issuer_commitment = compute_issuer_commitment(
        instance_id, dealer, commitment.share_hashes[1:], commitment.lane_roots
    )
    challenge_seed = compute_challenge_seed(instance_id, dealer, commitment)
    excerpt = create_excerpt(header, challenge_seed)
    return HeaderDigests(
        compute_dealing_digest(instance_id, dealer, issuer_commitment, excerpt), challenge_seed
    )


def _validate_header(header: DealingHeader, degree: int) -> None:
    commitment = header.commitment
    decode_sessions(commitment.empty_sessions)
    point_count = degree + 1
    item_count = point_count + bool(commitment.lane_roots)
    digests = [header.lane_table_digest, commitment.proof_commitment, *commitment.lane_roots]
    for mask in filter(None, commitment.received_masks):
        digests += (mask.issuer_commitment, mask.seed_hash)
    if not (
        len(commitment.share_hashes) == item_count
        and len(commitment.lane_roots) in (0, point_count)
        and len(commitment.received_masks) == degree
        and len(header.binding_seeds) == degree * SEED_SIZE
        and set(map(len, commitment.share_hashes)) == {point_count * DIGEST_SIZE}
        and set(map(len, digests)) == {DIGEST_SIZE}
    ):
        raise ProtocolViolationError(f"the dealing header does not fit degree {degree}")
    decode_table(header.fingerprints, item_count)
