"""Exports a session's result document as CSV, xlsx, JSON or a pandas DataFrame."""

from collections.abc import Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import msgspec

from peermean.errors import InvalidInputError
from peermean.files.reports.equivalence import is_same_json, is_same_workbook
from peermean.files.reports.export import MEDIA_TYPES, Table, export_tables

if TYPE_CHECKING:
    import pandas

ResultDocument = Mapping[str, Any]

MAX_LISTED_NAMES = 20
"""Per label or note, which a table may repeat in every row. JSON and xlsx have the complete lists."""

_NULLABLE_DTYPES = {"outside_count": "Int64", "withheld_reason": "string"}
_PROTECTION_DESCRIPTIONS = {
    "has_bands": "Costs far from their lane's benchmark were clamped to a band around it.",
    "has_random_weights": "Members added secret noise and omitted some of their lanes at random, so figures "
    "and member counts are estimates.",
    "has_volume_caps": "Volumes far above their lane's average were capped.",
}
_VERSION_2_DESCRIPTIONS = _PROTECTION_DESCRIPTIONS | {
    "has_random_weights": "Members added secret noise, so figures and member counts are estimates.",
}
_SUBSTITUTES_DESCRIPTION = "Withheld lanes entered the constraints at their last, default or estimated price"
_SUBSTITUTES_DESCRIPTION_UP_TO_0_5 = "Withheld lanes entered the constraints at their last or default price"
_RANDOM_WEIGHTS_DESCRIPTION_OF_0_2 = (
    "Members had secret random weights, so figures and member counts are estimates."
)


def export_result(document: ResultDocument, file_format: str) -> bytes:
    """CSV has one row per lane. A workbook also lists the members, and the protections that applied."""
    if file_format not in MEDIA_TYPES:
        raise InvalidInputError(f"format {file_format!r} is not supported; use {', '.join(MEDIA_TYPES)}")
    if file_format == "json":
        return msgspec.json.format(msgspec.json.encode(document)) + b"\n"
    return export_tables(_tabulate_result(document), file_format)


def is_export_of(data: bytes, document: ResultDocument) -> bool:
    """Return whether `data` is an unmodified JSON, CSV or xlsx export of `document`, by any release."""
    if data.startswith(b"PK"):
        return any(is_same_workbook(data, workbook) for workbook in _export_released_workbooks(document))
    return any(
        is_same_json(data, export_result(item, "json"))
        or data.splitlines() == export_result(item, "csv").splitlines()
        for item in _list_released_documents(document)
    )


def _list_released_documents(document: ResultDocument) -> list[ResultDocument]:
    """Version 0.1.0 ran only exact sessions, and its results have no `protections` or `history_session`."""
    if document.get("protections", {}).get("mode") != "exact" or "history_session" in document:
        return [document]
    return [document, {name: value for name, value in document.items() if name != "protections"}]


def _export_released_workbooks(document: ResultDocument) -> Iterator[bytes]:
    for item in _list_released_documents(document):
        yield export_result(item, "xlsx")
    sentences = describe_protections(document)
    for current, released in (
        (_VERSION_2_DESCRIPTIONS["has_random_weights"], _RANDOM_WEIGHTS_DESCRIPTION_OF_0_2),
        (_SUBSTITUTES_DESCRIPTION, _SUBSTITUTES_DESCRIPTION_UP_TO_0_5),
    ):
        if (notes := [sentence.replace(current, released, 1) for sentence in sentences]) != sentences:
            yield export_tables(_tabulate_result(document) | {"Protections": _tabulate_notes(notes)}, "xlsx")


def describe_protections(document: ResultDocument) -> list[str]:
    """Return one sentence for each way in which the figures differ from exact statistics of the costs."""
    protections = document.get("protections", {})
    is_current = any("withheld_reason" in lane for lane in document["lanes"][:1])
    descriptions = _PROTECTION_DESCRIPTIONS if is_current else _VERSION_2_DESCRIPTIONS
    sentences = [text for field, text in descriptions.items() if protections.get(field)]
    if noise := protections.get("noise"):
        sentences.append(f"Each member added random noise of up to {100 * noise:g}% of a lane's range.")
    if names := ", ".join(protections.get("unapplied_constraints", ())):
        sentences.append(f"The prices ignore {names}, which depend on a withheld lane.")
    if binding_names := protections.get("binding_constraints"):
        sentences.append(f"The prices are at the limit of {_abbreviate_list(binding_names)}.")
    if prices := protections.get("substitute_prices"):
        lanes = _abbreviate_list([f"{lane} at {price:.8g}" for lane, price in prices.items()])
        sentences.append(f"{_SUBSTITUTES_DESCRIPTION}: {lanes}.")
    return sentences


def label_protections(document: ResultDocument) -> str:
    """Return the short form of `describe_protections`, for a cell."""
    protections = document.get("protections", {})
    labels = {
        field: field.removeprefix("has_").replace("_", " ")
        for field in (*_PROTECTION_DESCRIPTIONS, "noise", "unapplied_constraints", "substitute_prices")
        if protections.get(field)
    }
    # Only the results of version 0.2.0 lack `substitute_prices`, and their exports must still verify.
    if "unapplied_constraints" in labels and "substitute_prices" in protections:
        labels["unapplied_constraints"] += f": {_abbreviate_list(protections['unapplied_constraints'])}"
    if names := protections.get("binding_constraints"):
        labels["binding_constraints"] = f"binding constraints: {_abbreviate_list(names)}"
    return "; ".join(labels.values())


def export_dataframe(document: ResultDocument) -> "pandas.DataFrame":
    """Return one row per lane. The statistics of a withheld lane are NaN, and `withheld_reason` says why.

    `attrs["protections"]` has the sentences of `describe_protections`.
    """
    try:
        import pandas
    except ImportError as error:
        raise ImportError("export_dataframe requires pandas: pip install 'peermean[pandas]'") from error

    header, *rows = tabulate_lanes(document)
    frame = pandas.DataFrame(rows, columns=list(header))
    frame.attrs["protections"] = describe_protections(document)
    # The dtype of a column must not depend on which lanes are withheld.
    dtypes = {name: "float" for name in frame.columns if frame[name].isna().all()}
    return frame.astype(dtypes | {name: dtype for name, dtype in _NULLABLE_DTYPES.items() if name in frame})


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
        tables["Protections"] = _tabulate_notes(describe_protections(document))
    if prices := document.get("protections", {}).get("substitute_prices"):
        tables["Substitute prices"] = [["lane", "price"], *prices.items()]
    if names := document.get("protections", {}).get("binding_constraints"):
        tables["Binding constraints"] = [["constraint"], *([name] for name in names)]
    return tables


def _tabulate_notes(sentences: Sequence[str]) -> Table:
    return [["protection"], *([sentence] for sentence in sentences)]


def _abbreviate_list(names: Sequence[str]) -> str:
    omitted_count = len(names) - MAX_LISTED_NAMES
    return ", ".join(names[:MAX_LISTED_NAMES]) + (f" and {omitted_count:,} more" if omitted_count > 0 else "")


def _tabulate_members(document: ResultDocument) -> Table:
    return [
        ["member", "status", "reason"],
        *([name, "counted", None] for name in document["counted"]),
        *([name, "excluded", reason] for name, reason in document["excluded"].items()),
    ]
