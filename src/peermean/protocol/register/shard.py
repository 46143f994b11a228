"""The constants of one shard's registers, and the interface to keys and group certificates."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

from peermean.crypto.sharing.parameters import READ_QUORUM, WRITE_QUORUM
from peermean.decoding import ProtocolViolationError


class Validator(Protocol):
    """Each method returns False for malformed bytes.

    What one honest holder accepts, all must eventually accept, permanently: also after an expulsion or a
    fraud proof. Otherwise honest reports become unusable. Only the manifest drops members.
    """

    def verify_member_signature(
        self, member: int, key_generation: int, statement: bytes, signature: bytes
    ) -> bool:
        """Return whether `member` signed `statement` with its key of `key_generation`, even an old one."""

    def verify_holder_signature(self, holder: int, statement: bytes, signature: bytes) -> bool:
        """Return whether `holder` signed `statement` with its key in the shard's roster version."""

    def verify_certificate(self, member: int, version_digest: bytes, certificate: bytes) -> bool:
        """Return whether a verifier group certified the input of `member` with this `Version.digest`."""


@dataclass(frozen=True)
class RegisterShard:
    shard_id: bytes
    """Unique per roster version and shard. Reports and store keys contain it."""
    holders: tuple[int, ...]
    """The member that holds each share index."""
    members: tuple[int, ...]
    """The members whose home shard this is, in the order of a table's rows."""
    validator: Validator
    read_quorum: int = READ_QUORUM
    write_quorum: int = WRITE_QUORUM

    @property
    def fault_bound(self) -> int:
        """The most cheating share indexes with which the two quorums still share an honest one."""
        return self.read_quorum + self.write_quorum - len(self.holders) - 1

    @cached_property
    def holder_weights(self) -> Counter[int]:
        """The number of share indexes of each distinct holder."""
        return Counter(self.holders)

    @cached_property
    def _row_indexes(self) -> dict[int, int]:
        return {member: row_index for row_index, member in enumerate(self.members)}

    def count_share_indexes(self, holders: Iterable[int]) -> int:
        """Return the weight of `holders` in a quorum. A repeated holder counts once."""
        return sum(self.holder_weights[holder] for holder in set(holders))

    def get_row_index(self, member: int) -> int:
        if member not in self._row_indexes:
            raise ProtocolViolationError(f"member {member} has another home shard")
        return self._row_indexes[member]

    def check_holder(self, holder: int) -> None:
        if holder not in self.holder_weights:
            raise ProtocolViolationError(f"member {holder} holds no share index of this shard")
