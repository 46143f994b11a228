"""Verification of an entry.

Under the member's challenge, the fingerprint of its input must be that of its difference, plus those of its
blocks, minus those of the masks that it received. The fingerprint of a used mask comes from the issuer's
binding, which the issuer's holders verified. That of an unused mask comes from its disclosed seeds. The
result must be the header's input fingerprint, against which the dealing's signers have verified the range
proof. The manifest, not the entry, ensures that each used dealing is certified.
"""

from collections.abc import Sequence

import numpy as np

from peermean.crypto.expansions import sum_expansions
from peermean.crypto.field import ELEMENT_SIZE, encode_vector, reduce_integers
from peermean.crypto.fingerprint import FINGERPRINT_LENGTH
from peermean.protocol.core.certificates import Entry, verify_role_receipts
from peermean.protocol.core.dealers import get_spare_user, is_guest
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.dealing.headers import (
    FINGERPRINT_SIZE,
    compute_binding_statement,
    compute_dealing_digest,
    decode_block_fingerprints,
)
from peermean.protocol.dealing.items import SEED_SIZE, covers_every_block, decode_peer_vector
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import EntryRequest, Excerpt, MaskJustification


def verify_entry(dealing: PublicDealing, request: EntryRequest) -> Entry:
    """Return the entry that `request` proves, or raise ProtocolViolationError.

    The caller verifies the signatures of `request.dealing_certificate`.
    """
    commitment, justifications = dealing.header.commitment, request.mask_justification
    if request.dealing_certificate.dealing_digest != dealing.digest:
        raise ProtocolViolationError("the entry is for another dealing")
    if len(justifications) != len(commitment.received_masks):
        raise ProtocolViolationError(f"expected justifications for {len(commitment.received_masks)} masks")
    entry = create_entry(dealing, justifications)
    if not is_input_fingerprint_justified(dealing, justifications):
        raise ProtocolViolationError("the dealt input does not have the proven fingerprint")
    return entry


def create_entry(dealing: PublicDealing, justifications: Sequence[MaskJustification]) -> Entry:
    used_dealings = tuple(
        compute_used_digest(dealing, offset, justification) if isinstance(justification, Excerpt) else b""
        for offset, justification in enumerate(justifications)
    )
    empty_sessions = dealing.header.commitment.empty_sessions
    return Entry(dealing.dealer, dealing.digest, empty_sessions, used_dealings, _get_spare_indexes(dealing))


def is_input_fingerprint_justified(
    dealing: PublicDealing, justifications: Sequence[MaskJustification]
) -> bool:
    """Return whether the header's input fingerprint follows from its other ones and `justifications`."""
    header = dealing.header
    mask_fingerprints, disclosed_seeds = b"", b""
    for offset, justification in enumerate(justifications):
        if isinstance(justification, Excerpt):
            if (mask_fingerprint := find_binding(dealing, offset, justification)) is None:
                raise ProtocolViolationError(f"the excerpt of used mask {offset} lacks the user's binding")
            mask_fingerprints += mask_fingerprint
        elif justification is not None:
            dealing.verify_disclosed_seeds(offset, justification)
            disclosed_seeds += justification
        elif header.commitment.received_masks[offset] is not None:
            raise ProtocolViolationError(f"received mask {offset} is neither used nor disclosed")
    if disclosed_seeds:
        mask_fingerprints += compute_seeds_fingerprint(dealing, disclosed_seeds)
    block_sum = decode_block_fingerprints(header)[:, 0].sum(axis=0, dtype=np.int64)
    total = (
        _sum_fingerprints(header.difference_fingerprint) + block_sum - _sum_fingerprints(mask_fingerprints)
    )
    return encode_vector(reduce_integers(total)) == header.input_fingerprint


def compute_used_digest(dealing: PublicDealing, offset: int, excerpt: Excerpt) -> bytes:
    """Return the digest of the issuer's dealing, for the mask at `offset` of the user who dealt `dealing`."""
    received_mask = dealing.header.commitment.received_masks[offset]
    if received_mask is None:
        raise ProtocolViolationError(f"used mask {offset} did not enter the challenge")
    issuer = dealing.scheme.get_mask_issuers(dealing.dealer)[offset]
    return compute_dealing_digest(
        dealing.scheme.instance_id, issuer, received_mask.issuer_commitment, excerpt
    )


def find_binding(dealing: PublicDealing, offset: int, excerpt: Excerpt) -> bytes | None:
    """Return the fingerprint of the mask at `offset`, if `excerpt` binds it to the challenge of `dealing`."""
    scheme = dealing.scheme
    issuer = scheme.get_mask_issuers(dealing.dealer)[offset]
    user = get_spare_user(indexes[offset]) if (indexes := _get_spare_indexes(dealing)) else dealing.dealer
    if (binding := excerpt.late_binding) is not None:
        if len(binding.roles) > scheme.roster.policy.degree or not covers_every_block(binding.roles):
            return None
        digest, table = compute_used_digest(dealing, offset, excerpt), binding.block_fingerprints
        statements = [
            compute_binding_statement(digest, user, dealing.challenge_seed, table, role)
            for role in binding.roles
        ]
        if not verify_role_receipts(scheme.roster, issuer, statements, binding.receipts):
            return None
        return encode_vector(reduce_integers(_sum_fingerprints(table)))
    users = scheme.get_mask_users(issuer, excerpt.extra_users)
    if user not in users:
        return None
    index = users.index(user)
    seed = excerpt.binding_seeds[index * SEED_SIZE : (index + 1) * SEED_SIZE]
    fingerprint = excerpt.mask_fingerprints[index * FINGERPRINT_SIZE : (index + 1) * FINGERPRINT_SIZE]
    return fingerprint if seed == dealing.challenge_seed and len(fingerprint) == FINGERPRINT_SIZE else None


def compute_seeds_fingerprint(dealing: PublicDealing, seeds: bytes) -> bytes:
    """Return the fingerprint of the sum of the expansions of the concatenated `seeds`."""
    return dealing.compute_fingerprint(sum_expansions(seeds, dealing.scheme.layout.length))


def get_disclosed_seeds(justifications: Sequence[MaskJustification]) -> tuple[bytes, ...]:
    return tuple(justification for justification in justifications if isinstance(justification, bytes))


def _get_spare_indexes(dealing: PublicDealing) -> bytes:
    if not is_guest(dealing.scheme.roster, dealing.dealer):
        return b""
    return bytes(mask.spare_index if mask else 0 for mask in dealing.header.commitment.received_masks)


def _sum_fingerprints(data: bytes) -> np.ndarray:
    rows = decode_peer_vector(data, len(data) // ELEMENT_SIZE).reshape(-1, FINGERPRINT_LENGTH)
    total: np.ndarray = rows.sum(axis=0, dtype=np.int64)
    return total
