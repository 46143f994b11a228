"""Quorum certificates and neighbors' receipts, as the outcome formats 1 to 4 contain them."""

from collections.abc import Collection, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from peermean.crypto.signatures import verify_signature
from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import Roster

RECEIPT_THRESHOLD = 5


class Receipt(msgspec.Struct, array_like=True, frozen=True):
    """An Ed25519 signature of the member with index `signer`."""

    signer: int
    signature: bytes


class QuorumCertificate(msgspec.Struct, array_like=True, frozen=True):
    """A BLS multi-signature of the members in the bitmap `signers`."""

    signers: bytes
    signature: bytes


def decode_bitmap(bitmap: bytes, member_count: int) -> NDArray[np.bool_]:
    """Raise ProtocolViolationError for a wrong length or nonzero padding."""
    bits = np.unpackbits(np.frombuffer(bitmap, dtype=np.uint8)).view(np.bool_)
    if len(bitmap) != (member_count + 7) // 8 or bits[member_count:].any():
        raise ProtocolViolationError(f"{len(bitmap)} bytes are not a bitmap of {member_count} members")
    return bits[:member_count]


def verify_quorum(roster: Roster, digest: bytes, certificate: QuorumCertificate) -> bool:
    """Return whether a quorum signed `digest`. It never raises."""
    try:
        signers = decode_bitmap(certificate.signers, roster.member_count)
    except ProtocolViolationError:
        return False
    has_quorum = int(np.count_nonzero(signers)) >= roster.quorum
    return has_quorum and roster.vote_keys.verify(digest, signers, certificate.signature)


def find_uncovered_vertices(
    roster: Roster, certificate: QuorumCertificate, vertex_mask: NDArray[np.bool_]
) -> list[int]:
    """Return the vertices of `vertex_mask` that have fewer than RECEIPT_THRESHOLD signing neighbors."""
    signers = decode_bitmap(certificate.signers, roster.member_count)
    is_uncovered = signers[roster.neighbor_array].sum(axis=1) < RECEIPT_THRESHOLD
    vertices: list[int] = np.flatnonzero(vertex_mask & is_uncovered).tolist()
    return vertices


def verify_receipts(roster: Roster, vertex: int, statement: bytes, receipts: Sequence[Receipt]) -> bool:
    """Return whether exactly RECEIPT_THRESHOLD distinct neighbors of `vertex` signed `statement`."""
    return verify_holder_receipts(roster, roster.neighbors[vertex], [statement] * len(receipts), receipts)


def verify_holder_receipts(
    roster: Roster, holders: Collection[int], statements: Sequence[bytes], receipts: Sequence[Receipt]
) -> bool:
    """Return whether exactly RECEIPT_THRESHOLD distinct `holders` signed `statements`, one each."""
    signers = {receipt.signer for receipt in receipts}
    return (
        len(signers) == len(receipts) == RECEIPT_THRESHOLD
        and signers.issubset(holders)
        and all(
            verify_signature(roster.members[receipt.signer].signing_key, statement, receipt.signature)
            for statement, receipt in zip(statements, receipts, strict=True)
        )
    )
