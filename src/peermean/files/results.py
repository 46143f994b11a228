"""Exports a session's result document as CSV, xlsx, JSON or a pandas DataFrame."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import msgspec

from peermean.errors import InvalidInputError
from peermean.files.export import MEDIA_TYPES, Table, export_tables

if TYPE_CHECKING:
    import pandas

ResultDocument = Mapping[str, Any]


def export_result(document: ResultDocument, file_format: str) -> bytes:
    """CSV has one row per lane. A workbook also lists the counted and excluded members."""
    if file_format not in MEDIA_TYPES:
        raise InvalidInputError(f"format {file_format!r} is not supported; use {', '.join(MEDIA_TYPES)}")
    if file_format == "json":
        return msgspec.json.format(msgspec.json.encode(document)) + b"\n"
    return export_tables(
        {"Lanes": tabulate_lanes(document), "Members": _tabulate_members(document)}, file_format
    )


def export_dataframe(document: ResultDocument) -> "pandas.DataFrame":
    """Return one row per lane. The statistics of a withheld lane are NaN."""
    try:
        import pandas
    except ImportError as error:
        raise ImportError("export_dataframe requires pandas: pip install 'peermean[pandas]'") from error

    header, *rows = tabulate_lanes(document)
    frame = pandas.DataFrame(rows, columns=list(header))
    # A column that is withheld on every lane would otherwise have dtype object.
    return frame.astype({name: float for name in frame.columns if frame[name].isna().all()})


def tabulate_lanes(document: ResultDocument) -> Table:
    """Return a header with every field that any lane has, and one row per lane."""
    lanes = document["lanes"]
    fields = list(dict.fromkeys(field for lane in lanes for field in lane))
    return [fields, *([lane.get(field) for field in fields] for lane in lanes)]


def _tabulate_members(document: ResultDocument) -> Table:
    return [
        ["member", "status", "reason"],
        *([name, "counted", None] for name in document["counted"]),
        *([name, "excluded", reason] for name, reason in document["excluded"].items()),
    ]
