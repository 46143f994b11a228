"""Proofs that a session did not count a member although 2F + 1 others had certified its entry.

A member adds the proofs for itself and its neighbors to its copy of the outcome. A proof shows
the omission, but not that the entry reached the coordinator in time. An outcome is valid without them.
"""

from collections.abc import Iterable
from contextlib import suppress

import msgspec
from blake3 import blake3

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.signatures import SIGNATURE_SIZE
from peermean.decoding import decode_peer_data
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import decode_sessions
from peermean.protocol.core.certificates import (
    RECEIPT_THRESHOLD,
    EntryCertificate,
    Receipt,
    compute_entry_statement,
    verify_role_receipts,
)
from peermean.protocol.core.dealers import get_member
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.results import SessionOpening

_decoder = msgspec.msgpack.Decoder(EntryCertificate)
_MERKLE_NODE_KEY = compute_digest("signature batch node")


def list_proven_omissions(roster: Roster, result: SessionOpening, proofs: Iterable[bytes]) -> dict[int, str]:
    """Return each member for which one of `proofs` is valid, with the reason that `result` gives."""
    exclusions, omissions = dict(result.exclusions), {}
    for proof in proofs:
        with suppress(ProtocolViolationError):
            certificate = decode_peer_data(proof, _decoder, "entry certificate")
            member = get_member(roster, certificate.entry.member)
            if (
                member in exclusions
                and _verify_stored_certificate(roster, result.instance_id, certificate)
                and not decode_sessions(certificate.entry.empty_sessions)[result.session_index]
            ):
                omissions[member] = exclusions[member]
    return omissions


def _verify_stored_certificate(roster: Roster, instance_id: bytes, certificate: EntryCertificate) -> bool:
    """In outcome format 2, a receipt signs the root of a Merkle tree, and the path follows the signature."""
    roots, receipts = [], []
    for receipt in certificate.receipts[:RECEIPT_THRESHOLD]:
        digest = compute_entry_statement(instance_id, certificate.entry)
        for start in range(SIGNATURE_SIZE, len(receipt.signature), DIGEST_SIZE):
            children = sorted((digest, receipt.signature[start : start + DIGEST_SIZE]))
            digest = blake3(b"".join(children), key=_MERKLE_NODE_KEY).digest()
        roots.append(digest)
        receipts.append(Receipt(receipt.signer, receipt.signature[:SIGNATURE_SIZE]))
    return len(roots) == RECEIPT_THRESHOLD and verify_role_receipts(
        roster, certificate.entry.member, roots, tuple(receipts)
    )
