"""Exports a session's result document as CSV, xlsx, JSON or a pandas DataFrame."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import msgspec

from peermean.errors import InvalidInputError
from peermean.files.export import MEDIA_TYPES, Table, export_tables, read_exported_cells

if TYPE_CHECKING:
    import pandas

ResultDocument = Mapping[str, Any]

_PROTECTION_DESCRIPTIONS = {
    "has_bands": "Costs far from their lane's benchmark were clamped to a band around it.",
    "has_random_weights": "Members had secret random weights, so figures and member counts are estimates.",
    "has_volume_caps": "Volumes far above their lane's average were capped.",
}


def export_result(document: ResultDocument, file_format: str) -> bytes:
    """CSV has one row per lane. A workbook also lists the members, and the protections that applied."""
    if file_format not in MEDIA_TYPES:
        raise InvalidInputError(f"format {file_format!r} is not supported; use {', '.join(MEDIA_TYPES)}")
    if file_format == "json":
        return msgspec.json.format(msgspec.json.encode(document)) + b"\n"
    return export_tables(_tabulate_result(document), file_format)


def is_export_of(data: bytes, document: ResultDocument) -> bool:
    """Return whether `data` is a JSON, CSV or xlsx export of `document` with no value changed."""
    documents = [document]
    if document.get("protections", {}).get("mode") == "exact":
        # Version 0.1.0 ran only exact sessions, and its exports have no `protections`.
        documents.append({name: value for name, value in document.items() if name != "protections"})
    if data.startswith(b"PK"):
        cells = read_exported_cells(data)
        return any(cells == read_exported_cells(export_result(item, "xlsx")) for item in documents)
    try:
        return msgspec.json.decode(data) in documents
    except (msgspec.DecodeError, UnicodeDecodeError):
        return any(data.splitlines() == export_result(item, "csv").splitlines() for item in documents)


def describe_protections(document: ResultDocument) -> list[str]:
    """Return one sentence for each way in which the figures differ from exact statistics of the costs."""
    protections = document.get("protections", {})
    sentences = [text for field, text in _PROTECTION_DESCRIPTIONS.items() if protections.get(field)]
    if noise := protections.get("noise"):
        sentences.append(f"Each member added random noise of up to {100 * noise:g}% of a lane's range.")
    if names := ", ".join(protections.get("unapplied_constraints", ())):
        sentences.append(f"The prices ignore {names}, which depend on a withheld lane.")
    return sentences


def label_protections(document: ResultDocument) -> str:
    """Return the short form of `describe_protections`, for a cell."""
    protections = document.get("protections", {})
    fields = [
        field
        for field in (*_PROTECTION_DESCRIPTIONS, "noise", "unapplied_constraints")
        if protections.get(field)
    ]
    return "; ".join(field.removeprefix("has_").replace("_", " ") for field in fields)


def export_dataframe(document: ResultDocument) -> "pandas.DataFrame":
    """Return one row per lane. The statistics of a withheld lane are NaN.

    `attrs["protections"]` has the sentences of `describe_protections`.
    """
    try:
        import pandas
    except ImportError as error:
        raise ImportError("export_dataframe requires pandas: pip install 'peermean[pandas]'") from error

    header, *rows = tabulate_lanes(document)
    frame = pandas.DataFrame(rows, columns=list(header))
    frame.attrs["protections"] = describe_protections(document)
    # A column that is withheld on every lane would otherwise have dtype object.
    return frame.astype({name: float for name in frame.columns if frame[name].isna().all()})


def tabulate_lanes(document: ResultDocument) -> Table:
    """Return a header with every field that any lane has, and one row per lane."""
    lanes = document["lanes"]
    fields = list(dict.fromkeys(field for lane in lanes for field in lane))
    return [fields, *([lane.get(field) for field in fields] for lane in lanes)]


def _tabulate_result(document: ResultDocument) -> dict[str, Table]:
    tables = {"Lanes": tabulate_lanes(document), "Members": _tabulate_members(document)}
    if label := label_protections(document):
        header, *rows = tables["Lanes"]
        tables["Lanes"] = [[*header, "protections"], *([*row, label] for row in rows)]
        tables["Protections"] = [["protection"], *([text] for text in describe_protections(document))]
    return tables


def _tabulate_members(document: ResultDocument) -> Table:
    return [
        ["member", "status", "reason"],
        *([name, "counted", None] for name in document["counted"]),
        *([name, "excluded", reason] for name, reason in document["excluded"].items()),
    ]
