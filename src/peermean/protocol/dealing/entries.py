"""Verification of an entry.

Under the member's challenge, the fingerprint of its input must be that of its masked input, plus those of its
own masks, minus those of the masks that it received. The fingerprint of a used mask comes from the issuer's
binding, which the issuer's holders verified. That of an unused mask comes from its disclosed seed. The range
proof is then checked against the result. The manifest, not the entry, ensures that each used dealing is
certified.
"""

import numpy as np

from peermean.crypto.field import ELEMENT_SIZE, FieldVector, encode_vector, reduce_integers
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.crypto.range_proof import verify_proof
from peermean.protocol.core.certificates import Entry
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.headers import compute_dealing_digest
from peermean.protocol.dealing.items import SEED_SIZE, decode_peer_vector, get_secret_rows
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import EntryRequest, Excerpt

_FINGERPRINT_SIZE = FINGERPRINT_LENGTH * ELEMENT_SIZE


def verify_entry(dealing: PublicDealing, request: EntryRequest) -> Entry:
    """Return the entry that `request` proves for `dealing`, or raise ProtocolViolationError."""
    scheme, commitment = dealing.scheme, dealing.header.commitment
    if request.dealing_digest != dealing.digest:
        raise ProtocolViolationError("the entry is for another dealing")
    if len(request.mask_justification) != scheme.degree:
        raise ProtocolViolationError(f"expected evidence for {scheme.degree} masks")
    used_dealings = [b""] * scheme.degree
    mask_fingerprints = b""
    for offset, evidence in enumerate(request.mask_justification):
        if isinstance(evidence, Excerpt):
            used_dealings[offset] = compute_used_digest(dealing, offset, evidence)
            if (mask_fingerprint := find_binding(dealing, offset, evidence)) is None:
                raise ProtocolViolationError(f"the excerpt of used mask {offset} lacks the user's binding")
            mask_fingerprints += mask_fingerprint
        elif evidence is not None:
            mask_fingerprints += compute_seed_fingerprint(dealing, offset, evidence)
        elif commitment.received_masks[offset] is not None:
            raise ProtocolViolationError(f"received mask {offset} is neither used nor disclosed")
    fingerprint = _compute_input_fingerprint(dealing, mask_fingerprints)
    circuit = scheme.layout.get_circuit(commitment.empty_sessions)
    if not verify_proof(
        circuit, commitment.proof_commitment, dealing.challenge_seed, fingerprint, request.proof
    ):
        raise ProtocolViolationError("the range proof is invalid")
    return Entry(dealing.dealer, dealing.digest, commitment.empty_sessions, tuple(used_dealings))


def compute_used_digest(dealing: PublicDealing, offset: int, excerpt: Excerpt) -> bytes:
    """Return the digest of the issuer's dealing, for the mask at `offset` of the user who dealt `dealing`."""
    received_mask = dealing.header.commitment.received_masks[offset]
    if received_mask is None:
        raise ProtocolViolationError(f"used mask {offset} did not enter the challenge")
    issuer = dealing.scheme.roster.neighbors[dealing.dealer][offset]
    return compute_dealing_digest(
        dealing.scheme.instance_id, issuer, received_mask.issuer_commitment, excerpt
    )


def find_binding(dealing: PublicDealing, offset: int, excerpt: Excerpt) -> bytes | None:
    """Return the fingerprint of the mask at `offset`, if `excerpt` binds it to the challenge of `dealing`."""
    neighbors = dealing.scheme.roster.neighbors
    index = neighbors[neighbors[dealing.dealer][offset]].index(dealing.dealer)
    seed = excerpt.binding_seeds[index * SEED_SIZE : (index + 1) * SEED_SIZE]
    fingerprint = excerpt.mask_fingerprints[index * _FINGERPRINT_SIZE : (index + 1) * _FINGERPRINT_SIZE]
    return fingerprint if seed == dealing.challenge_seed and len(fingerprint) == _FINGERPRINT_SIZE else None


def compute_seed_fingerprint(dealing: PublicDealing, offset: int, seed: bytes) -> bytes:
    return encode_vector(dealing.challenge.compute_fingerprint(dealing.verify_disclosed_seed(offset, seed)))


def get_disclosed_seeds(request: EntryRequest) -> tuple[bytes, ...]:
    return tuple(evidence for evidence in request.mask_justification if isinstance(evidence, bytes))


def _compute_input_fingerprint(dealing: PublicDealing, mask_fingerprints: bytes) -> FieldVector:
    received = decode_peer_vector(mask_fingerprints, len(mask_fingerprints) // ELEMENT_SIZE)
    received_sum = received.reshape(-1, FINGERPRINT_LENGTH).sum(axis=0, dtype=np.int64)
    return reduce_integers(get_secret_rows(dealing.table).sum(axis=0, dtype=np.int64) - received_sum)
