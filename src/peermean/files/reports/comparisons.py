"""Compares a member's own costs with a topic's benchmarks, over one or more periods.

Unlike a result, a comparison is not certified, and it is confidential unless it omits the own costs. Clients
import this module, so it does not load numpy.
"""

from collections.abc import Sequence

import msgspec

from peermean.files.reports.export import Table, export_tables

_SPARSE_FIELDS = ("margin", "withheld_reason")
"""A table has these columns only if a row has a value."""
_OWN_FIELDS = ("own_cost", "difference", "difference_percent", "own_change_percent", "own_cost_per_unit")
_CONFIDENTIALITY_NOTE = "Confidential: this report contains your own costs. Do not share it with competitors."


class ComparedLane(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One lane in one period. A figure is None if it is withheld or one of its operands is missing.

    `difference` is `own_cost` minus `benchmark`. A change is relative to the topic's previous period.
    `margin` and `withheld_reason` are those of the result, and only the mean and the price have a margin.
    """

    period: str
    lane: str
    count: int
    attributes: dict[str, str | float] = {}
    benchmark: float | None = None
    margin: float | None = None
    benchmark_per_unit: float | None = None
    previous_benchmark: float | None = None
    change_percent: float | None = None
    own_cost: float | None = None
    own_cost_per_unit: float | None = None
    difference: float | None = None
    difference_percent: float | None = None
    own_change_percent: float | None = None
    withheld_reason: str | None = None


class ComparedPeriod(msgspec.Struct, frozen=True):
    """A done session. `protections` abbreviates `notes`, which say how its figures differ from exact ones."""

    id: str
    period: str
    previous_period: str | None
    protections: str
    notes: list[str]
    currency: str | None = None


class Comparison(msgspec.Struct, frozen=True):
    """`periods` and `lanes` are ordered from the earliest period. `per` is the attribute that is the unit."""

    topic: str
    statistic: str
    per: str | None
    has_own_costs: bool
    periods: list[ComparedPeriod]
    lanes: list[ComparedLane]


def export_comparison(comparison: Comparison, file_format: str) -> bytes:
    if file_format == "json":
        return msgspec.json.encode(comparison) + b"\n"
    header, *rows = tabulate_comparison(comparison)
    labels = {period.period: period.protections or None for period in comparison.periods}
    if any(labels.values()):
        header, rows = [*header, "protections"], [[*row, labels[str(row[0])]] for row in rows]
    notes = [["note"], *([note] for note in list_notes(comparison))]
    return export_tables({"Comparison": [header, *rows], "Notes": notes}, file_format)


def tabulate_comparison(comparison: Comparison) -> Table:
    """Return one row per period and lane, with a column for each attribute."""
    attribute_names = list(dict.fromkeys(name for lane in comparison.lanes for name in lane.attributes))
    fields = [
        field
        for field in ComparedLane.__struct_fields__
        if field not in ("period", "lane", "attributes")
        and (comparison.has_own_costs or field not in _OWN_FIELDS)
        and (comparison.per is not None or not field.endswith("_per_unit"))
        and (
            field not in _SPARSE_FIELDS or any(getattr(lane, field) is not None for lane in comparison.lanes)
        )
    ]
    unit = (comparison.per or "").removesuffix("s")
    titles = [field.replace("_per_unit", f"_per_{unit}") for field in fields]
    rows = (
        [
            lane.period,
            lane.lane,
            *(_format_attribute(lane.attributes.get(name)) for name in attribute_names),
            *(getattr(lane, field) for field in fields),
        ]
        for lane in comparison.lanes
    )
    return [["period", "lane", *_rename_duplicates(attribute_names, titles), *titles], *rows]


def list_notes(comparison: Comparison) -> list[str]:
    """Return what a reader of the table must know: its subject, confidentiality and protections."""
    notes = [f"The benchmark is the {comparison.statistic.replace('_', ' ')} of topic {comparison.topic}."]
    if comparison.has_own_costs:
        notes.append(_CONFIDENTIALITY_NOTE)
    periods_by_note: dict[str, list[str]] = {}
    for period in comparison.periods:
        for note in period.notes:
            periods_by_note.setdefault(note, []).append(period.period)
    return notes + [f"{', '.join(periods)}: {note}" for note, periods in periods_by_note.items()]


def _rename_duplicates(attribute_names: Sequence[str], titles: Sequence[str]) -> list[str]:
    """The organizer names the attributes, and none may pass for a computed column."""
    reserved_names = {"period", "lane", "protections", *titles, *ComparedLane.__struct_fields__}
    return [f"attribute_{name}" if name.lower() in reserved_names else name for name in attribute_names]


def _format_attribute(value: str | float | None) -> str | float | None:
    return int(value) if isinstance(value, float) and value.is_integer() else value
