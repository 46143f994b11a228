"""Receipts of a dealer's neighbors, and the certificates that 2F + 1 of them form."""

from collections.abc import Sequence

import msgspec

from peermean.crypto.hashing import compute_digest
from peermean.crypto.signatures import verify_signature
from peermean.membership.roster import FAULT_BOUND, Roster
from peermean.protocol.core.dealers import get_holders

RECEIPT_THRESHOLD = 2 * FAULT_BOUND + 1
ROLE_COUNT = RECEIPT_THRESHOLD


class Receipt(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """An Ed25519 signature of the member with index `signer`."""

    signer: int
    signature: bytes


class DealingCertificate(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Proof that an honest holder verified and stored each block. The index of a receipt is its role."""

    dealer: int
    dealing_digest: bytes
    receipts: tuple[Receipt, ...]


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A member's claim to be counted. The manifest determines every field."""

    member: int
    """Its dealer ID: the index, or a guest ID."""
    dealing_digest: bytes
    empty_sessions: bytes
    """The bitmap of the sessions for which the member has no input; see `encode_sessions`."""
    used_dealings: tuple[bytes, ...]
    """Per mask issuer: the digest of the dealing whose mask is used, or `b""`."""
    spare_indexes: bytes = b""
    """Only for a guest, per mask issuer: which of its spare masks it gave."""


class EntryCertificate(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Proof that the entry is valid. Its signers have also verified the certificate of its dealing."""

    entry: Entry
    receipts: tuple[Receipt, ...]


def compute_dealing_statement(instance_id: bytes, dealer: int, dealing_digest: bytes, role: int) -> bytes:
    return compute_digest("dealing receipt", instance_id, dealer, dealing_digest, role)


def compute_entry_statement(instance_id: bytes, entry: Entry) -> bytes:
    """Empty `spare_indexes` are left out, as in the omission proofs of outcome format 2."""
    fields = msgspec.structs.astuple(entry)
    return compute_digest("entry receipt", instance_id, fields if entry.spare_indexes else fields[:-1])


def compute_complaint_statement(instance_id: bytes, accused: int) -> bytes:
    """Return what a neighbor signs after `accused` sent it an invalid dealing, proof or entry."""
    return compute_digest("complaint", instance_id, accused)


def verify_receipts(
    roster: Roster,
    vertex: int,
    statement: bytes,
    receipts: tuple[Receipt, ...],
    threshold: int = RECEIPT_THRESHOLD,
) -> bool:
    """Return whether exactly `threshold` distinct neighbors of `vertex` signed `statement`."""
    return verify_role_receipts(roster, vertex, [statement] * threshold, receipts)


def verify_role_receipts(
    roster: Roster, vertex: int, statements: Sequence[bytes], receipts: tuple[Receipt, ...]
) -> bool:
    """Return whether distinct neighbors of `vertex` signed `statements`, one each and in that order."""
    if len(receipts) != len(statements):
        return False
    signers = {receipt.signer for receipt in receipts}
    return (
        len(signers) == len(statements)
        and signers.issubset(get_holders(roster, vertex))
        and all(
            verify_signature(roster.members[receipt.signer].signing_key, statement, receipt.signature)
            for statement, receipt in zip(statements, receipts, strict=True)
        )
    )


def verify_dealing_certificate(roster: Roster, instance_id: bytes, certificate: DealingCertificate) -> bool:
    dealer, digest = certificate.dealer, certificate.dealing_digest
    statements = [compute_dealing_statement(instance_id, dealer, digest, role) for role in range(ROLE_COUNT)]
    return verify_role_receipts(roster, dealer, statements, certificate.receipts)


def verify_entry_certificate(roster: Roster, instance_id: bytes, certificate: EntryCertificate) -> bool:
    statement = compute_entry_statement(instance_id, certificate.entry)
    return verify_receipts(roster, certificate.entry.member, statement, certificate.receipts)
