"""Compares an untrusted export with one that this program wrote.

Programs differ in how they read duplicate keys, rows and ZIP entries, and styles can display any text in
place of a value. The comparison therefore admits only differences in serialization and document properties.
"""

import io
import json
import re
import zipfile
from xml.etree.ElementTree import canonicalize

from peermean.errors import InvalidInputError

_PROPERTY_PARTS = ("docProps/app.xml", "docProps/core.xml")
"""They hold the time of the export and the version of openpyxl."""
_MAX_PART_GROWTH_FACTOR = 4
_CENTRAL_HEADER_SIZE, _END_RECORD_SIZE = 46, 22
_UNEXPECTED_XML_PATTERN = re.compile(rb"<!|\x00")
"""A comment, a CDATA section, a document type, or an encoding such as UTF-16."""


def is_same_json(data: bytes, expected: bytes) -> bool:
    """Ignore whitespace, the order of keys and the notation of numbers."""
    try:
        return _decode_json(data) == _decode_json(expected)
    except (ValueError, RecursionError):
        return False


def is_same_workbook(data: bytes, expected: bytes) -> bool:
    """Return whether both xlsx files have the same parts with the same XML."""
    try:
        with zipfile.ZipFile(io.BytesIO(data)) as archive, zipfile.ZipFile(io.BytesIO(expected)) as reference:
            return (
                sorted(archive.namelist()) == sorted(reference.namelist())
                and _has_only_listed_entries(archive, data)
                and all(
                    archive.getinfo(entry.filename).file_size <= _MAX_PART_GROWTH_FACTOR * entry.file_size
                    and _is_same_xml(archive.read(entry.filename), reference.read(entry))
                    for entry in reference.infolist()
                    if entry.filename not in _PROPERTY_PARTS
                )
            )
    except Exception as error:  # A corrupt workbook surfaces as any of zipfile's, zlib's or expat's errors.
        raise InvalidInputError(f"the file is not a readable xlsx workbook ({error})") from error


def _decode_json(data: bytes) -> object:
    def parse_number(text: str) -> tuple[float]:
        """The tuple keeps 1 from being equal to `true`."""
        return (float(text),)

    return json.loads(
        data.decode(), object_pairs_hook=_create_object, parse_int=parse_number, parse_float=parse_number
    )


def _create_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
    if len(members := dict(pairs)) < len(pairs):
        raise ValueError("an object has a duplicate key")
    return members


def _has_only_listed_entries(archive: zipfile.ZipFile, data: bytes) -> bool:
    """Return whether the entries and their directory fill `data`, so that it cannot hold a second archive."""
    offset = directory_size = 0
    for entry in archive.infolist():
        header = entry.FileHeader()
        if entry.header_offset != offset or entry.extra or not data.startswith(header, offset):
            return False
        offset += len(header) + entry.compress_size
        directory_size += _CENTRAL_HEADER_SIZE + len(entry.filename)
    return offset + directory_size + _END_RECORD_SIZE == len(data)


def _is_same_xml(data: bytes, expected: bytes) -> bool:
    """openpyxl serializes differently if lxml is installed."""
    return data == expected or (
        not _UNEXPECTED_XML_PATTERN.search(data) and canonicalize(data) == canonicalize(expected)
    )
