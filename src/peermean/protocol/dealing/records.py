"""What the contribution step stores, and what the openings read back.

The records that every opening needs also stay in memory until `release_records`.
"""

from functools import cache
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

import msgspec

from peermean.protocol.core.certificates import DealingCertificate, EntryCertificate
from peermean.protocol.core.step import Context
from peermean.protocol.dealing.headers import HeaderDigests
from peermean.protocol.dealing.structures import DealingHeader, Record

_encoder = msgspec.msgpack.Encoder()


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
_caches: WeakKeyDictionary[Context, dict[str, Record]] = WeakKeyDictionary()


def store_record(context: Context, member: int, record: Record) -> None:
    key = _get_key(type(record), member)
    context.store(key, _encoder.encode(record))
    if isinstance(record, _CACHED_TYPES):
        _caches.setdefault(context, {})[key] = record


def load_record(context: Context, member: int, record_type: type[RecordType]) -> RecordType | None:
    key = _get_key(record_type, member)
    if isinstance(cached_record := _caches.get(context, {}).get(key), record_type):
        return cached_record
    data = context.load(key)
    record: RecordType | None = None if data is None else _get_decoder(record_type).decode(data)
    return record


def release_records(context: Context) -> None:
    """Free the records in memory. Later loads read them from the store."""
    _caches.pop(context, None)


def _get_key(record_type: type[Record], member: int) -> str:
    return f"contribution/{record_type.__name__}/{member}"


@cache
def _get_decoder(record_type: type[Record]) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(record_type)
