"""What the contribution step stores, and what the openings read back.

The records that every opening needs also stay in memory until `DealingStore.release_records`.
"""

from typing import TypeVar

import msgspec

from peermean.protocol.core.certificates import DealingCertificate, EntryCertificate
from peermean.protocol.core.step import Context
from peermean.protocol.dealing.headers import HeaderDigests
from peermean.protocol.dealing.scheme import Scheme
from peermean.protocol.dealing.structures import DealingHeader, Record


class OwnStart(Record, frozen=True):
    """Marks that this member has begun its only dealing of the session."""


class OwnDealing(Record, frozen=True):
    header: DealingHeader
    digests: HeaderDigests
    lane_table: bytes
    master_seed: bytes
    masked_input: bytes


class OwnEntry(Record, frozen=True):
    certificate: EntryCertificate
    dealing_certificates: tuple[DealingCertificate, ...]
    """Of the own dealing and of the used ones."""


class HeldDealing(Record, frozen=True):
    """The part of a neighbor's dealing that every opening needs."""

    header: DealingHeader
    digests: HeaderDigests
    input_payload: bytes


class HeldMasks(Record, frozen=True):
    """The part that only a recovery or a lane opening needs. `payloads` starts at item 1."""

    payloads: tuple[bytes, ...]
    lane_table: bytes


class SignedEntry(Record, frozen=True):
    """The only entry of a member, this one included, that this member made or signed."""

    statement: bytes
    disclosed_seeds: tuple[bytes, ...]


RecordType = TypeVar("RecordType", bound=Record)
_CACHED_TYPES = (OwnDealing, HeldDealing, SignedEntry)


class DealingStore:
    """The scheme and the records of one session, which contribution and both openings share."""

    def __init__(self, context: Context) -> None:
        self.scheme = Scheme(context.roster, context.instance_id, context.layout)
        self._context = context
        self._cache: dict[str, Record] = {}

    def store_record(self, member: int, record: Record) -> None:
        key = _get_key(type(record), member)
        self._context.store(key, msgspec.msgpack.encode(record))
        if isinstance(record, _CACHED_TYPES):
            self._cache[key] = record

    def load_record(self, member: int, record_type: type[RecordType]) -> RecordType | None:
        key = _get_key(record_type, member)
        if isinstance(cached_record := self._cache.get(key), record_type):
            return cached_record
        data = self._context.load(key)
        return None if data is None else msgspec.msgpack.decode(data, type=record_type)

    def release_records(self) -> None:
        """Free the records in memory. Later loads read them from the store."""
        self._cache.clear()


def _get_key(record_type: type[Record], member: int) -> str:
    return f"contribution/{record_type.__name__}/{member}"
