"""The format of the store's file, which consists of pages (journal/speed-store.md).

Page 0 is the header, which locates the log. The log is a sequence of records. The first is a snapshot of the
index, and each later one holds the index entries that one transaction changed. An entry is either a small
value or the location of a large one.

A large value is encrypted with AES-GCM under its own random key, which is part of its entry. That hides
nothing from a reader of the file. It makes erasure cheap: overwriting the log erases every value that was
deleted from it. The authentication tag also detects damage.
"""

import os
import struct
import zlib
from typing import NamedTuple, TypeAlias

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.errors import ConflictError

FORMAT_VERSION = 1
PAGE_SIZE = 4096
MAX_INLINE_SIZE = 512
CIPHER_KEY_SIZE = 16
MARKER_SIZE = 16
TAG_SIZE = 16

_HEADER_MARKER = b"peermean store\n\0"
_RECORD_PREFIX = struct.Struct(f"<{MARKER_SIZE}sII")  # The marker, and the payload's size and CRC-32.
_NONCE = bytes(12)  # Each key encrypts one value.


class StorageError(Exception):
    """The disk is full or failed an operation. A retry may succeed."""


class CorruptionError(StorageError):
    """The database is damaged or has been removed, and must be replaced."""


class Extent(NamedTuple):
    """A range of whole pages, in bytes."""

    offset: int
    size: int


class Header(msgspec.Struct, frozen=True, array_like=True):
    """It fits in one sector, so the disk replaces it atomically."""

    marker: bytes
    """Random bytes that start each record of `log`."""
    log: Extent
    spare_log: Extent
    """The previous log. It stays allocated until the next checkpoint has overwritten it again."""
    durable_log_size: int = 0
    """A lower bound, written after each synchronization. An invalid record below it is damaged, not torn."""


class ValueLocation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The `size` bytes at `offset` are a ciphertext with its tag."""

    offset: int
    size: int
    cipher_key: bytes


Entry: TypeAlias = bytes | ValueLocation
Changes: TypeAlias = dict[str, Entry | None]
"""None deletes a key."""

HEADER_EXTENT = Extent(0, PAGE_SIZE)

_encoder = msgspec.msgpack.Encoder()
_changes_decoder = msgspec.msgpack.Decoder(Changes)


def round_to_pages(size: int) -> int:
    return size + -size % PAGE_SIZE


def encode_record(marker: bytes, content: object) -> bytes:
    payload = _encoder.encode(content)
    return _RECORD_PREFIX.pack(marker, len(payload), zlib.crc32(payload)) + payload


def encode_header(header: Header) -> bytes:
    return encode_record(_HEADER_MARKER, (FORMAT_VERSION, header)).ljust(PAGE_SIZE, b"\0")


def encode_empty_file() -> bytes:
    header = Header(os.urandom(MARKER_SIZE), Extent(PAGE_SIZE, PAGE_SIZE), Extent(2 * PAGE_SIZE, 0))
    return encode_header(header) + encode_record(header.marker, {}).ljust(PAGE_SIZE, b"\0")


def encrypt_value(key: str, value: bytes, cipher_key: bytes, output: memoryview) -> None:
    AESGCM(cipher_key).encrypt_into(_NONCE, value, key.encode(), output)


def read_value(descriptor: int, key: str, entry: Entry) -> bytes:
    if isinstance(entry, bytes):
        return entry
    ciphertext = os.pread(descriptor, entry.size, entry.offset)
    try:
        return AESGCM(entry.cipher_key).decrypt(_NONCE, ciphertext, key.encode())
    except InvalidTag:
        raise CorruptionError(f"the value of key {key!r} fails its integrity check") from None


def read_header(descriptor: int) -> Header:
    payload = _decode_record(os.pread(descriptor, PAGE_SIZE, 0), 0, _HEADER_MARKER)
    if payload is None:
        raise CorruptionError("the header fails its integrity check")
    version, header = msgspec.msgpack.decode(payload, type=tuple[int, msgspec.Raw])
    if version != FORMAT_VERSION:
        raise ConflictError(f"the store has format version {version}; this release reads {FORMAT_VERSION}")
    return msgspec.msgpack.decode(header, type=Header)


def read_index(descriptor: int, header: Header) -> dict[str, Entry]:
    """Replay the log, without its last transaction if a crash left that one incomplete."""
    log = os.pread(descriptor, header.log.size, header.log.offset)
    transactions, end = _decode_log(log, 0, header.marker)
    # A record is written once the previous one is durable, so a crash can tear only the last.
    has_later_record = log.find(header.marker, end + 1) >= 0
    if not transactions or len(log) < header.log.size or end < header.durable_log_size or has_later_record:
        raise CorruptionError(f"the log is damaged after {len(transactions)} records")
    may_be_torn = len(transactions) > 1 and end > header.durable_log_size
    if may_be_torn and not _has_all_values(descriptor, transactions[-1]):
        transactions.pop()
    entries = {key: entry for changes in transactions for key, entry in changes.items()}
    return {key: entry for key, entry in entries.items() if entry is not None}


def list_unconfirmed_extents(descriptor: int, header: Header) -> list[Extent | ValueLocation]:
    """Return the ranges that the last transaction needs, unless `header` shows that it is durable."""
    log = os.pread(descriptor, header.log.size, header.log.offset)
    transactions, _ = _decode_log(log, header.durable_log_size, header.marker)
    if not transactions:
        return []
    # The values of a snapshot are durable before the header refers to it.
    is_snapshot = header.durable_log_size == 0 and len(transactions) == 1
    entries = () if is_snapshot else transactions[-1].values()
    return [HEADER_EXTENT, header.log, *(entry for entry in entries if isinstance(entry, ValueLocation))]


def _decode_log(log: bytes, offset: int, marker: bytes) -> tuple[list[Changes], int]:
    """Return the consecutive valid records from `offset`, and the offset of their end."""
    transactions = []
    while (payload := _decode_record(log, offset, marker)) is not None:
        transactions.append(_changes_decoder.decode(payload))
        offset += _RECORD_PREFIX.size + len(payload)
    return transactions, offset


def _decode_record(data: bytes, offset: int, expected_marker: bytes) -> bytes | None:
    """Return the payload of the record at `offset`, or None if no valid record starts there."""
    start = offset + _RECORD_PREFIX.size
    if start > len(data):
        return None
    marker, size, checksum = _RECORD_PREFIX.unpack_from(data, offset)
    payload = data[start : start + size]
    return payload if payload and marker == expected_marker and zlib.crc32(payload) == checksum else None


def _has_all_values(descriptor: int, changes: Changes) -> bool:
    try:
        for key, entry in changes.items():
            if entry is not None:
                read_value(descriptor, key, entry)
    except CorruptionError:
        return False
    return True
