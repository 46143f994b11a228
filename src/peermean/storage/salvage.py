"""Recovers a store in which both copies of the header or of a log record are damaged.

The records before the first unreadable one are a state that the store has had, so they open like a backup of
that time. Later records are dropped: without the changes in between, they could revive a deleted value.
"""

import mmap
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from peermean.storage.store_format import (
    COPY_COUNT,
    HEADER_EXTENT,
    MARKER_SIZE,
    PAGE_SIZE,
    CorruptionError,
    Extent,
    Header,
    encode_header,
    find_record,
    is_snapshot,
    read_headers,
    round_to_pages,
)


def truncate_damaged_log(path: Path) -> bool:
    """Give the file a valid header and log. Return False, and change nothing, if no state is readable."""
    if path.stat().st_size <= HEADER_EXTENT.size:
        return False
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as content:
        try:
            header: Header | None = read_headers(file.fileno())[0]
        except CorruptionError:
            header = _find_log(content)
        if header is None or header.copy_count != COPY_COUNT:
            return False
        extents = header.log.split_copies()
        first, second = (content[offset : offset + size] for offset, size in extents)
        if not (records := _join_intact_records(first, second, header.marker)):
            return False
        file.write(encode_header(replace(header, durable_log_size=len(records))))
        for offset, size in extents:
            file.seek(offset)
            file.write(records.ljust(size, b"\0"))
    return True


def _find_log(content: mmap.mmap) -> Header | None:
    """Both copies of a log begin with the same snapshot. A later record can also start a page."""
    offsets: dict[bytes, int] = {}
    for offset in range(HEADER_EXTENT.size, len(content), PAGE_SIZE):
        marker = content[offset : offset + MARKER_SIZE]
        start = offsets.setdefault(marker, offset)
        record = find_record([content[start:offset]], 0, marker) if len(set(marker)) > 1 else None
        if record and is_snapshot(record) and content[offset : offset + len(record)] == record:
            log = Extent(start, COPY_COUNT * (offset - start))
            return Header(marker, log, Extent(round_to_pages(len(content)), 0), copy_count=COPY_COUNT)
    return None


def _join_intact_records(first: bytes, second: bytes, marker: bytes) -> bytes:
    records = bytearray()
    while record := find_record(_iterate_splices(first, second, len(records)), len(records), marker):
        records += record
    return bytes(records)


def _iterate_splices(first: bytes, second: bytes, start: int) -> Iterator[bytes]:
    """Yield the copies, and then each one continued by the other, for a record with several damaged pages."""
    yield from (first, second)
    for offset in range(round_to_pages(start + 1), len(first), PAGE_SIZE):
        if first[offset - PAGE_SIZE : offset] != second[offset - PAGE_SIZE : offset]:
            yield first[:offset] + second[offset:]
            yield second[:offset] + first[offset:]
