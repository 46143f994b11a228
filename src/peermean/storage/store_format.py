"""The format of the store's file, which consists of pages (journal/speed-store.md, journal/store-damage.md).

The header locates the log, which is a sequence of records. The first is a snapshot of the index, and each
later one holds the index entries that one transaction changed. An entry is either a small value or the
location of a large one.

A large value is encrypted with AES-GCM under its own random key, which is part of its entry. That hides
nothing from a reader of the file. It makes erasure cheap: overwriting the log erases every value that was
deleted from it. The authentication tag also detects damage.

The header, the log and each large value have two copies on consecutive, disjoint ranges of pages. The kinds
in `store_keys` can have one, which a `parity` stripe may follow. Format version 1 has one copy of everything,
and is otherwise the same. Version 3 differs from version 2 only in that further keys can be in the archive.
Version 4 keeps release 0.4.0 from reading the records of its successors. Version 5 adds the parity.
"""

import os
import struct
import zlib
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple, TypeAlias

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from peermean.errors import ConflictError
from peermean.storage.parity import compute_parity, iterate_candidates
from peermean.store_keys import MAX_INLINE_SIZE, LossAction, Redundancy, get_record_kind

FORMAT_VERSION = 5
ARCHIVE_FILE_NAMES = ("archive.db", "archive-mirror.db")
GENERATION_KEY = "store/archive-generation"
"""The log has it once the archive has had a commit."""
SALVAGED_KEY = "store/salvaged"
"""Present from the truncation of a damaged log until its lost values are recovered from the archive."""
LAST_CHARACTER = "\U0010ffff"
COPY_COUNT = 2
MAX_STRIPE_COUNT = 8
PAGE_SIZE = 4096
CIPHER_KEY_SIZE = 16
MARKER_SIZE = 16
TAG_SIZE = 16
UNREADABLE_TIMEOUT_SECONDS = 60.0
"""A replaceable value that fails every read for this long, on a disk that is otherwise readable, is lost."""

_HEADER_MARKER = b"peermean store\n\0"
_RECORD_PREFIX = struct.Struct(f"<{MARKER_SIZE}sII")  # The marker, and the payload's size and CRC-32.
_CHECKSUM = struct.Struct("<I")
_NONCE = bytes(12)  # Each key encrypts one value.


class StorageError(Exception):
    """The disk is full or failed an operation. A retry may succeed."""


class CorruptionError(StorageError):
    """The database is damaged beyond repair or has been removed, and must be replaced."""


class DamagedValueError(CorruptionError):
    """Every copy of one value is damaged. The database can be opened again without that value."""

    def __init__(self, message: str, archived_keys: Sequence[str] = ()) -> None:
        super().__init__(message)
        self.archived_keys = archived_keys
        """Opening does not read the archive, so pass these to `open_database`."""


class Extent(NamedTuple):
    """A range of whole pages, in bytes."""

    offset: int
    size: int

    def split_copies(self, copy_count: int = COPY_COUNT) -> list["Extent"]:
        size = self.size // copy_count
        return [Extent(self.offset + index * size, size) for index in range(copy_count)]


class Header(msgspec.Struct, frozen=True, array_like=True):
    """It fits in one sector, so the disk replaces each copy atomically."""

    marker: bytes
    """Starts each record of `log`; see `encode_snapshot`."""
    log: Extent
    spare_log: Extent
    """The previous log. It stays allocated until the next checkpoint has overwritten it again."""
    durable_log_size: int = 0
    """A lower bound, written after each synchronization. An invalid record below it is damaged, not torn."""
    copy_count: int = 1
    """Of the header and of the log. Format version 1 omits it."""


class ValueLocation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Each copy starts with `size` bytes of ciphertext and tag."""

    offset: int
    size: int
    cipher_key: bytes
    copy_count: int = 1
    parity_size: int = 0
    """Also the size of each stripe. Only a single copy can have a parity."""

    @property
    def copy_size(self) -> int:
        return round_to_pages(self.size)

    @property
    def extent(self) -> Extent:
        return Extent(self.offset, self.copy_count * self.copy_size + self.parity_size)


Entry: TypeAlias = bytes | ValueLocation
Changes: TypeAlias = dict[str, Entry | None]
"""None deletes a key."""

HEADER_EXTENT = Extent(0, COPY_COUNT * PAGE_SIZE)
LOST_VALUE = ValueLocation(0, 0, b"", copy_count=0)
"""The entry of a key whose value was damaged in the database from which this one was copied."""

_encoder = msgspec.msgpack.Encoder()
_changes_decoder = msgspec.msgpack.Decoder(Changes)


class Log(msgspec.Struct, frozen=True):
    index: dict[str, Entry]
    content: bytes
    """The valid records, each from a copy in which it is intact."""
    has_damaged_copy: bool
    """Whether a copy is unreadable, or differs from `content` below the header's `durable_log_size`."""


def round_to_pages(size: int) -> int:
    return size + -size % PAGE_SIZE


def is_replaceable(key: str) -> bool:
    return get_record_kind(key).is_replaceable


def is_dispensable(key: str) -> bool:
    return get_record_kind(key).loss_action is LossAction.DELETE


def is_inline(key: str, size: int) -> bool:
    return size <= MAX_INLINE_SIZE or size <= get_record_kind(key).max_inline_size


def plan_redundancy(key: str, copy_size: int) -> tuple[int, int]:
    """Return the `copy_count` and `parity_size` of a value. The parity of one page would be its copy."""
    redundancy = get_record_kind(key).redundancy
    if redundancy is Redundancy.PARITY and copy_size > PAGE_SIZE:
        return 1, round_to_pages(copy_size // MAX_STRIPE_COUNT)
    return 1 if redundancy is Redundancy.NONE else COPY_COUNT, 0


def encode_record(marker: bytes, content: object) -> bytes:
    payload = _encoder.encode(content)
    return _RECORD_PREFIX.pack(marker, len(payload), zlib.crc32(payload)) + payload


def encode_snapshot(index: dict[str, Entry]) -> bytes:
    """Return the first record of a new log. Its marker is random, except that it ends with the checksum."""
    payload = _encoder.encode(index)
    checksum = zlib.crc32(payload)
    marker = os.urandom(MARKER_SIZE - _CHECKSUM.size) + _CHECKSUM.pack(checksum)
    return _RECORD_PREFIX.pack(marker, len(payload), checksum) + payload


def is_snapshot(record: bytes) -> bool:
    """Return whether the valid `record` provably starts its log. Up to version 4, no marker shows that."""
    marker, _, checksum = _RECORD_PREFIX.unpack_from(record)
    return bool(marker.endswith(_CHECKSUM.pack(checksum)))


def encode_header(header: Header) -> bytes:
    return COPY_COUNT * encode_record(_HEADER_MARKER, (FORMAT_VERSION, header)).ljust(PAGE_SIZE, b"\0")


def encode_empty_file() -> bytes:
    log = Extent(HEADER_EXTENT.size, COPY_COUNT * PAGE_SIZE)
    snapshot = encode_snapshot({})
    header = Header(snapshot[:MARKER_SIZE], log, Extent(log.offset + log.size, 0), copy_count=COPY_COUNT)
    return encode_header(header) + COPY_COUNT * snapshot.ljust(PAGE_SIZE, b"\0")


def encode_value(key: str, value: bytes, location: ValueLocation, output: memoryview) -> None:
    """Write the content of the extent of `location` to the start of `output`, which is zeroed."""
    ciphertext, copy_size = output[: location.size], location.copy_size
    AESGCM(location.cipher_key).encrypt_into(_NONCE, value, key.encode(), ciphertext)
    if location.parity_size:
        parity = compute_parity(ciphertext, location.parity_size)
        output[copy_size : copy_size + location.parity_size] = parity
    elif location.copy_count == COPY_COUNT:
        output[copy_size : copy_size + location.size] = ciphertext


def _read_copy(descriptor: int, offset: int, size: int) -> bytes | OSError:
    """A short read can precede an I/O error, so only an empty one is the end of the file."""
    data = b""
    try:
        while len(data) < size and (chunk := os.pread(descriptor, size - len(data), offset + len(data))):
            data += chunk
    except OSError as error:
        return error
    return data


def _raise_read_error(copies: Sequence[bytes | OSError]) -> None:
    """Call it before reporting damage, because a copy that could not be read may be intact."""
    for copy in copies:
        if isinstance(copy, OSError):
            raise StorageError(str(copy)) from copy


def _decrypt_value(key: str, location: ValueLocation, ciphertext: bytes) -> bytes | None:
    try:
        return AESGCM(location.cipher_key).decrypt(_NONCE, ciphertext, key.encode())
    except InvalidTag:
        return None


def _pad_stripe(stripe: bytes | OSError, size: int) -> bytes | OSError:
    return stripe.ljust(size, b"\0") if isinstance(stripe, bytes) else stripe


def _read_stripes(descriptor: int, location: ValueLocation) -> list[bytes | OSError]:
    """Return each stripe of the ciphertext, padded to the size of the parity."""
    stripe_size, end = location.parity_size, location.offset + location.size
    offsets = range(location.offset, end, stripe_size)
    stripes = (_read_copy(descriptor, offset, min(stripe_size, end - offset)) for offset in offsets)
    return [_pad_stripe(stripe, stripe_size) for stripe in stripes]


def _iterate_ciphertexts(
    descriptor: int, location: ValueLocation, results: list[bytes | OSError]
) -> Iterator[bytes]:
    """Yield what may be the ciphertext, given the `results` of reading each copy and any parity."""
    copies = results[: location.copy_count]
    yield from (copy for copy in copies if isinstance(copy, bytes))
    if location.parity_size:
        stripes, parity = _read_stripes(descriptor, location), _pad_stripe(results[-1], location.parity_size)
        yield from (candidate[: location.size] for candidate in iterate_candidates(stripes, parity))
        _raise_read_error(stripes)


def read_large_value(descriptor: int, key: str, location: ValueLocation) -> tuple[bytes, dict[int, bytes]]:
    """Return the value, and by offset the data that replaces each damaged or unreadable copy or parity.

    Raise DamagedValueError only if everything was read.
    """
    sizes = [location.size] * location.copy_count + [location.parity_size] * bool(location.parity_size)
    offsets = [location.offset + index * location.copy_size for index in range(len(sizes))]
    results = [_read_copy(descriptor, offset, size) for offset, size in zip(offsets, sizes, strict=True)]
    for ciphertext in _iterate_ciphertexts(descriptor, location, results):
        if (value := _decrypt_value(key, location, ciphertext)) is not None:
            expected = [ciphertext] * location.copy_count
            if location.parity_size:
                expected.append(compute_parity(ciphertext, location.parity_size))
            parts = zip(offsets, results, expected, strict=True)
            return value, {offset: data for offset, result, data in parts if result != data}
    _raise_read_error(results)
    raise DamagedValueError(f"the value of key {key!r} fails its integrity check")


def read_value(descriptor: int, key: str, entry: Entry) -> bytes:
    return entry if isinstance(entry, bytes) else read_large_value(descriptor, key, entry)[0]


def read_headers(descriptor: int) -> list[Header]:
    """Return the intact copies. After a crash they can differ, and each describes a valid state."""
    headers = []
    copies = [_read_copy(descriptor, *extent) for extent in HEADER_EXTENT.split_copies()]
    for copy in copies:
        payload = _decode_record(copy, 0, _HEADER_MARKER) if isinstance(copy, bytes) else None
        if payload is None:
            continue
        version, header = msgspec.msgpack.decode(payload, type=tuple[int, msgspec.Raw])
        if not 1 <= version <= FORMAT_VERSION:
            raise ConflictError(
                f"the store has format version {version}; this release reads 1 to {FORMAT_VERSION}"
            )
        headers.append(msgspec.msgpack.decode(header, type=Header))
    if not headers:
        _raise_read_error(copies)
        raise CorruptionError("the header fails its integrity check")
    return headers


def read_log(descriptor: int, header: Header) -> Log:
    """Replay the log, without its last transaction if a crash left that one incomplete."""
    extents = header.log.split_copies(header.copy_count)
    results = [_read_copy(descriptor, *extent) for extent in extents]
    copies = [result for result in results if isinstance(result, bytes)]
    transactions: list[Changes] = []
    content = bytearray()
    while record := find_record(copies, len(content), header.marker):
        transactions.append(_changes_decoder.decode(record[_RECORD_PREFIX.size :]))
        content += record
    end, durable_size = len(content), header.durable_log_size
    # A record is written once the previous one is durable, so a crash can tear only the last.
    has_later_record = any(copy.find(header.marker, end + 1) >= 0 for copy in copies)
    if not transactions or len(copies[0]) < extents[0].size or end < durable_size or has_later_record:
        _raise_read_error(results)
        raise CorruptionError(f"the log is damaged after {len(transactions)} records")
    # Format version 1 synchronized a record together with its values. Version 2 writes it after them.
    may_be_torn = header.copy_count == 1 and len(transactions) > 1 and end > durable_size
    if may_be_torn and not _has_all_values(descriptor, transactions[-1]):
        transactions.pop()
    entries = {key: entry for changes in transactions for key, entry in changes.items()}
    return Log(
        {key: entry for key, entry in entries.items() if entry is not None},
        bytes(content),
        has_damaged_copy=len(copies) < len(results)
        or any(copy[:durable_size] != content[:durable_size] for copy in copies),
    )


def find_record(copies: Iterable[bytes], offset: int, marker: bytes) -> bytes | None:
    """Return the record at `offset`, with its prefix, from the first of `copies` in which it is valid."""
    for copy in copies:
        if (payload := _decode_record(copy, offset, marker)) is not None:
            return copy[offset : offset + _RECORD_PREFIX.size + len(payload)]
    return None


def _decode_record(data: bytes, offset: int, expected_marker: bytes) -> bytes | None:
    """Return the payload of the record at `offset`, or None if no valid record starts there."""
    start = offset + _RECORD_PREFIX.size
    if start > len(data):
        return None
    marker, size, checksum = _RECORD_PREFIX.unpack_from(data, offset)
    payload = data[start : start + size]
    is_valid = len(payload) == size > 0 and marker == expected_marker and zlib.crc32(payload) == checksum
    return payload if is_valid else None


def _has_all_values(descriptor: int, changes: Changes) -> bool:
    try:
        for key, entry in changes.items():
            if entry is not None:
                read_value(descriptor, key, entry)
    except DamagedValueError:
        return False
    return True
