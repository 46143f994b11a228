"""What the contribution step stores, and what a restart and the openings read back.

Differences are stored as they are, and are not kept in memory.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import TypeVar

import msgspec
import numpy as np

from peermean.crypto.expansions import expand_shared_seed
from peermean.crypto.field import FieldMatrix
from peermean.protocol.core.certificates import DealingCertificate, EntryCertificate
from peermean.protocol.core.step import Context
from peermean.protocol.dealing.headers import HeaderDigests
from peermean.protocol.dealing.items import (
    FIRST_MASK_ITEM,
    ROLE_BLOCKS,
    derive_block_keys,
    derive_seeds,
    split_seeds,
)
from peermean.protocol.dealing.scheme import PublicDealing, Scheme
from peermean.protocol.dealing.structures import DealingHeader, Record

DEALING_KEY_PREFIX = "contribution/"


class OwnStart(Record, frozen=True):
    """The secret of this member's only dealing of the instance."""

    master_seed: bytes


class OwnEntry(Record, frozen=True):
    certificate: EntryCertificate
    dealing_certificates: tuple[DealingCertificate, ...]
    """Of the own dealing and of the used ones."""


class HeldDealing(Record, frozen=True):
    """The only dealing of a member, this one included, that this member made or accepted."""

    header: DealingHeader
    digests: HeaderDigests
    has_difference: bool


class HeldRole(Record, frozen=True):
    """This member's only role in a `HeldDealing`."""

    role: int
    keys: bytes
    """The concatenated keys of the role's blocks."""
    is_verified: bool
    """Whether the expansions were checked too, and not only the seeds' hashes."""

    def get_block_keys(self) -> dict[int, bytes]:
        return dict(zip(ROLE_BLOCKS[self.role], split_seeds(self.keys), strict=True))


class SignedEntry(Record, frozen=True):
    """The only entry of a member, this one included, that this member made or signed."""

    statement: bytes
    disclosed_seeds: tuple[bytes, ...]


@dataclass(frozen=True)
class Holding:
    """What this member has of `dealing`. The dealer has every block and no role."""

    dealing: PublicDealing
    role: int | None
    block_keys: Mapping[int, bytes]

    def get_seeds(self, item: int) -> dict[int, bytes]:
        """Return the seeds of `item` by block. They match the header's hashes."""
        return {block: derive_seeds(key, item + 1)[item] for block, key in self.block_keys.items()}

    def compute_binding(self, user: int, challenge_seed: bytes) -> FieldMatrix:
        """Return the fingerprint of each held block of the mask of `user`."""
        scheme = self.dealing.scheme
        scheme.late_bound_masks.add((self.dealing.dealer, user))
        challenge, length = scheme.create_challenge(challenge_seed), scheme.layout.length
        seeds = self.get_seeds(FIRST_MASK_ITEM + self.dealing.users.index(user)).values()
        return np.stack([challenge.compute_fingerprint(expand_shared_seed(seed, length)) for seed in seeds])


RecordType = TypeVar("RecordType", bound=Record)


class DealingStore:
    """The scheme and the records of one instance, which contribution and both openings share."""

    def __init__(self, context: Context) -> None:
        self.scheme = Scheme(context.roster, context.instance_id, context.layout)
        self.holding_listeners: list[Callable[[int], None]] = []
        """Each is called with the dealer when this member gains a role in a dealing, also by a restore."""
        self._context = context
        self._cache: dict[str, Record] = {}
        self._restored_holdings: dict[tuple[int, bytes], Holding] = {}

    def store_record(self, member: int, record: Record) -> None:
        key = _get_key(type(record).__name__, member)
        self._context.store(key, msgspec.msgpack.encode(record))
        self._cache[key] = record

    def load_record(self, member: int, record_type: type[RecordType]) -> RecordType | None:
        key = _get_key(record_type.__name__, member)
        if isinstance(cached_record := self._cache.get(key), record_type):
            return cached_record
        data = self._context.load(key)
        return None if data is None else msgspec.msgpack.decode(data, type=record_type)

    def load_difference(self, dealer: int) -> bytes | None:
        return self._context.load(_get_key("difference", dealer))

    def store_dealing(self, dealing: PublicDealing, difference: bytes) -> None:
        self.store_record(dealing.dealer, HeldDealing(dealing.header, dealing.digests, bool(difference)))
        if difference:
            self._context.store(_get_key("difference", dealing.dealer), difference)

    def load_dealing(self, dealer: int) -> PublicDealing | None:
        held = self.load_record(dealer, HeldDealing)
        return None if held is None else PublicDealing(self.scheme, dealer, held.header, held.digests)

    def has_difference(self, dealer: int, digest: bytes) -> bool:
        held = self.load_record(dealer, HeldDealing)
        return held is not None and held.digests.dealing_digest == digest and held.has_difference

    def store_role(self, dealer: int, role: HeldRole) -> None:
        self.store_record(dealer, role)
        self._notify_listeners(dealer)

    def add_restored_holding(self, holding: Holding) -> None:
        self._restored_holdings[holding.dealing.dealer, holding.dealing.digest] = holding
        self._notify_listeners(holding.dealing.dealer)

    def load_holding(self, dealer: int, digest: bytes) -> Holding | None:
        """Return None if this member lacks even the header. With the header alone, it has no block."""
        if (dealer, digest) in self._restored_holdings:
            return self._restored_holdings[dealer, digest]
        dealing = self.load_dealing(dealer)
        if dealing is None or dealing.digest != digest:
            return None
        if (start := self.load_record(dealer, OwnStart)) is not None:
            return Holding(dealing, None, derive_block_keys(start.master_seed))
        held = self.load_record(dealer, HeldRole)
        return Holding(dealing, held.role, held.get_block_keys()) if held else Holding(dealing, None, {})

    def _notify_listeners(self, dealer: int) -> None:
        for listener in self.holding_listeners:
            listener(dealer)


def _get_key(kind: str, member: int) -> str:
    return f"{DEALING_KEY_PREFIX}{kind}/{member}"
