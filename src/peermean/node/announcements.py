"""Turns an organizer's session document or spreadsheet of lanes into a specification."""

import codecs
from functools import partial

import msgspec

from peermean.api.documents import AnnouncementQuery
from peermean.errors import InvalidInputError
from peermean.files.catalogs import read_catalog
from peermean.files.options import ReadOptions
from peermean.files.workbooks import is_workbook
from peermean.node.uploads import UploadParser
from peermean.statistics.spec import SessionSpec, decode_spec

_FILE_PARAMETERS = ("attributes", "sheet", "decimal_separator")


async def read_announcement(data: bytes, query: AnnouncementQuery, uploads: UploadParser) -> SessionSpec:
    """The parameters of `query` replace the fields of a document, and are those of a spreadsheet."""
    fields = {
        name: value for name, value in msgspec.to_builtins(query).items() if name not in _FILE_PARAMETERS
    }
    if query.statistics is not None:
        fields["statistics"] = _split_names(query.statistics)
    if query.closes_at is not None:
        fields["closes_at"] = (
            float(query.closes_at) if query.closes_at.isdecimal() else query.closes_at or None
        )
    if data.removeprefix(codecs.BOM_UTF8).lstrip().startswith(b"{"):
        return decode_spec(data, fields)
    if query.topic is None or query.period is None:
        subject = (
            "a spreadsheet of lanes" if is_workbook(data) else "the session is not valid JSON, and a CSV file"
        )
        raise InvalidInputError(f"{subject} needs both topic and period")
    options = ReadOptions(sheet=query.sheet, decimal_separator=query.decimal_separator)
    names = None if query.attributes is None else _split_names(query.attributes)
    lanes = await uploads.run_in_worker(partial(read_catalog, data, names, options))
    return msgspec.structs.replace(decode_spec('{"lanes": []}', fields), lanes=tuple(lanes))


def _split_names(text: str) -> list[str]:
    return [name.strip() for name in text.split(",") if name.strip()]
