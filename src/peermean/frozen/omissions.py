"""Proofs that a session of format 2, 3 or 4 omitted a member although its holders had certified its entry."""

from contextlib import suppress

import msgspec
from blake3 import blake3

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.signatures import SIGNATURE_SIZE
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.frozen.certificates import RECEIPT_THRESHOLD, Receipt, verify_holder_receipts
from peermean.frozen.structures import decode_outcome, read_format_version
from peermean.membership.roster import Roster

_MERKLE_NODE_KEY = compute_digest("signature batch node")


class _Entry(msgspec.Struct, array_like=True):
    dealer: int
    """A member's index, or a guest ID: `member + member_count * (1 + parent + member_count * nonce)`."""
    dealing_digest: bytes
    empty_sessions: bytes
    """The little-endian bitmap of the sessions for which the member has no input."""
    used_dealings: tuple[bytes, ...]
    spare_indexes: bytes = b""


class _EntryCertificate(msgspec.Struct, array_like=True):
    entry: _Entry
    receipts: tuple[Receipt, ...]


def describe_omissions(roster: Roster, data: bytes) -> dict[str, str]:
    """Return the members whose omission the verified outcome `data` proves, with the result's reason."""
    outcome = decode_outcome(data) if read_format_version(data) > 1 else None
    if outcome is None or (opening := outcome.progress.opening) is None:
        return {}
    exclusions, omissions = dict(opening.exclusions), {}
    for proof in outcome.omission_proofs:
        with suppress(ProtocolViolationError):
            certificate = decode_peer_data(
                proof, msgspec.msgpack.Decoder(_EntryCertificate), "entry certificate"
            )
            member = certificate.entry.dealer % roster.member_count
            is_empty = int.from_bytes(certificate.entry.empty_sessions, "little") >> opening.session_index & 1
            if (
                member in exclusions
                and not is_empty
                and _verify_entry(roster, opening.instance_id, certificate)
            ):
                omissions[roster.members[member].name] = exclusions[member]
    return omissions


def _verify_entry(roster: Roster, instance_id: bytes, certificate: _EntryCertificate) -> bool:
    """In outcome format 2, a receipt signs the root of a Merkle tree, and the path follows the signature."""
    entry, roots, receipts = certificate.entry, [], []
    fields = msgspec.structs.astuple(entry)
    for receipt in certificate.receipts[:RECEIPT_THRESHOLD]:
        digest = compute_digest("entry receipt", instance_id, fields if entry.spare_indexes else fields[:-1])
        for start in range(SIGNATURE_SIZE, len(receipt.signature), DIGEST_SIZE):
            children = sorted((digest, receipt.signature[start : start + DIGEST_SIZE]))
            digest = blake3(b"".join(children), key=_MERKLE_NODE_KEY).digest()
        roots.append(digest)
        receipts.append(Receipt(receipt.signer, receipt.signature[:SIGNATURE_SIZE]))
    return verify_holder_receipts(roster, list_holders(roster, entry.dealer), roots, receipts)


def list_holders(roster: Roster, dealer: int) -> tuple[int, ...]:
    """Return the members whose receipts count for `dealer`. An invalid ID has none."""
    count = roster.member_count
    if dealer < count:
        return roster.neighbors[dealer] if dealer >= 0 else ()
    member, parent = dealer % count, (dealer // count - 1) % count
    if parent not in roster.neighbors[member] and parent not in _list_replacement_parents(roster, member):
        return ()
    return tuple(holder for holder in roster.neighbors[parent] if holder != member)


def _list_replacement_parents(roster: Roster, member: int) -> list[int]:
    """An outbound-only `member` replaced each neighbor around which too few holders have an address."""
    neighbors, members = set(roster.neighbors[member]), roster.members
    if members[member].address:
        return []

    def rank_parent(parent: int) -> tuple[bool, bool, int, int]:
        holders = roster.neighbors[parent]
        is_unusable = sum(members[holder].address is not None for holder in holders) < RECEIPT_THRESHOLD
        offset = (parent - member) % roster.member_count
        return is_unusable, parent not in neighbors, len(neighbors.intersection(holders)), offset

    candidates = neighbors | {index for index, item in enumerate(members) if item.address is None}
    return sorted(candidates - {member}, key=rank_parent)[: len(neighbors)]
