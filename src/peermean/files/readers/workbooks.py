"""Recognizes an xlsx workbook, and bounds the work of reading it before any XML is parsed."""

import io
import shutil
import zipfile
from collections.abc import Iterator
from contextlib import contextmanager

from peermean.errors import InvalidInputError, LimitExceededError, PeermeanError
from peermean.files.readers.cells import MAX_COLUMN_COUNT

MAX_UNCOMPRESSED_BYTES = 256 * 2**20
MAX_PART_COUNT = 5_000
MAX_ELEMENT_COUNT = 10_000_000
MAX_METADATA_ELEMENT_COUNT = 250_000
"""For each part that openpyxl keeps in memory as objects. Excel's maximum of 65,490 cell formats fits."""

_METADATA_SUFFIXES = ("styles.xml", "workbook.xml", "[Content_Types].xml", ".rels", "core.xml", "custom.xml")
_CELL_TAGS = (b"<c ", b"<c>", b"<c/")
_STRICT_NAMESPACE = b"http://purl.oclc.org/ooxml/"
_TRANSITIONAL_NAMESPACE = b"http://schemas.openxmlformats.org/"
_CHUNK_BYTES = 2**20
_ZIP_SIGNATURE = b"PK\x03\x04"
_ZIP_DIRECTORY_SIGNATURE = b"PK\x01\x02"
_COMPOUND_FILE_SIGNATURE = b"\xd0\xcf\x11\xe0"


def is_workbook(data: bytes) -> bool:
    return data.startswith((_ZIP_SIGNATURE, _COMPOUND_FILE_SIGNATURE))


@contextmanager
def translate_workbook_errors() -> Iterator[None]:
    """A corrupt workbook surfaces as any of openpyxl's, zlib's or expat's errors."""
    try:
        yield
    except (PeermeanError, MemoryError):
        raise
    except Exception as error:
        raise InvalidInputError(
            f"the file is not a readable xlsx workbook ({str(error)[:200]}); save it as xlsx or CSV"
        ) from error


def check_workbook_limits(data: bytes) -> None:
    if data.startswith(_COMPOUND_FILE_SIGNATURE):
        raise InvalidInputError("the file is an xls or password-protected workbook; save it as plain xlsx")
    _check_count("the workbook", data.count(_ZIP_DIRECTORY_SIGNATURE), "parts", MAX_PART_COUNT)
    with translate_workbook_errors(), zipfile.ZipFile(io.BytesIO(data)) as archive:
        byte_count = sum(part.file_size for part in archive.infolist())
        _check_count("the workbook", byte_count, "bytes uncompressed", MAX_UNCOMPRESSED_BYTES)
        total_count = 0
        for part in archive.infolist():
            part_count = 0
            for element_count in _count_elements(archive, part):
                part_count += element_count
                total_count += element_count
                _check_count("the workbook", total_count, "XML elements", MAX_ELEMENT_COUNT)
                if part.filename.endswith(_METADATA_SUFFIXES):
                    subject = f"the workbook's part {part.filename[-80:]!r}"
                    _check_count(subject, part_count, "XML elements", MAX_METADATA_ELEMENT_COUNT)


def convert_strict_workbook(data: bytes) -> bytes:
    """Give a Strict Open XML workbook the transitional namespaces, the only ones that openpyxl reads."""
    with zipfile.ZipFile(io.BytesIO(data)) as source:
        names = [name for name in source.namelist() if name.endswith("workbook.xml.rels")]
        if not any(_STRICT_NAMESPACE in source.read(name) for name in names):
            return data
        output = io.BytesIO()
        with zipfile.ZipFile(output, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as destination:
            for part in source.infolist():
                with source.open(part) as reader, destination.open(part.filename, "w") as writer:
                    chunk = reader.read(_CHUNK_BYTES)  # The root element declares the namespaces.
                    for schema in (b"spreadsheetml/", b"officeDocument/", b"drawingml/"):
                        chunk = chunk.replace(
                            _STRICT_NAMESPACE + schema, _TRANSITIONAL_NAMESPACE + schema + b"2006/"
                        )
                    writer.write(chunk)
                    shutil.copyfileobj(reader, writer)
    return output.getvalue()


def _count_elements(archive: zipfile.ZipFile, part: zipfile.ZipInfo) -> Iterator[int]:
    """Yield the number of start tags in each chunk of an XML part. Refuse a chunk within one huge row."""
    if part.filename.endswith((".xml", ".rels")):
        with archive.open(part) as stream:
            while chunk := stream.read(_CHUNK_BYTES):
                if b"<row" not in chunk and "worksheets/" in part.filename:
                    _check_count("a row", sum(map(chunk.count, _CELL_TAGS)), "cells", MAX_COLUMN_COUNT)
                yield chunk.count(b"<") - chunk.count(b"</")


def _check_count(subject: str, count: int, unit: str, limit: int) -> None:
    if count > limit:
        raise LimitExceededError(
            f"{subject} has more than {limit:,} {unit}; copy the table to a new workbook, or save it as CSV"
        )
