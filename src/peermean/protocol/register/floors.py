"""The floor of a register: a version below which no snapshot can be, so that holders may delete lower ones.

Each holder signs the version in its table. Tables only rise, and W signers meet the R reports of every
snapshot in an honest holder. So the lowest version among W signers is a floor, whatever the member does.
"""

from collections.abc import Mapping
from typing import NamedTuple

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.protocol.register.shard import RegisterShard
from peermean.protocol.register.versions import Version


class SignedRow(NamedTuple):
    """The version that one holder's table has for a member."""

    version: Version
    signature: bytes


class FloorProof(NamedTuple):
    session_id: bytes
    member: int
    signatures: tuple[tuple[Version, dict[int, bytes]], ...]
    """Each signed version, with its signatures by holder."""

    @property
    def floor(self) -> Version:
        return min(version for version, _ in self.signatures)


def compute_row_statement(shard: RegisterShard, session_id: bytes, member: int, version: Version) -> bytes:
    return compute_digest("register row", shard.shard_id, session_id, member, version)


def verify_row(shard: RegisterShard, session_id: bytes, member: int, holder: int, row: SignedRow) -> None:
    shard.check_holder(holder)
    statement = compute_row_statement(shard, session_id, member, row.version)
    if not shard.validator.verify_holder_signature(holder, statement, row.signature):
        raise ProtocolViolationError(f"a row lacks the signature of holder {holder}")


def build_floor_proof(
    shard: RegisterShard, session_id: bytes, member: int, rows: Mapping[int, SignedRow]
) -> FloorProof | None:
    """Return the proof of the highest floor, or None without a write quorum. `rows` is by holder."""
    signatures: dict[Version, dict[int, bytes]] = {}
    weight = 0
    for holder, row in sorted(rows.items(), key=lambda item: item[1].version, reverse=True):
        signatures.setdefault(row.version, {})[holder] = row.signature
        weight += shard.holder_weights[holder]
        if weight >= shard.write_quorum:
            return FloorProof(session_id, member, tuple(signatures.items()))
    return None


def check_floor_signers(shard: RegisterShard, proof: FloorProof) -> None:
    """Raise ProtocolViolationError unless `proof` names a write quorum. It verifies no signature."""
    holders = [holder for _, signatures in proof.signatures for holder in signatures]
    if len(holders) != len(set(holders)) or shard.count_share_indexes(holders) < shard.write_quorum:
        raise ProtocolViolationError(f"a floor needs {shard.write_quorum} distinct share indexes")


def verify_floor_signatures(shard: RegisterShard, proof: FloorProof) -> None:
    for version, signatures in proof.signatures:
        for holder, signature in signatures.items():
            verify_row(shard, proof.session_id, proof.member, holder, SignedRow(version, signature))
