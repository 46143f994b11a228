"""Lists the differences between the terms of two sessions as text, for the dashboard and the command line."""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

import msgspec

from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import Constraint, Coupling, SessionSpec

_UNLISTED_FIELDS = ("topic", "period", "closes_at", "later_pass", "lanes", "markets", "objective")
_LABELS = {
    "bucket_count": "Buckets for the median",
    "cost_includes": "Costs include",
    "grace_seconds": "Seconds of grace at the close",
    "max_volume": "Largest number of loads",
    "statistics": "Published figures",
    "trim_count": "Costs trimmed at each end",
    "type": "Joint prices",
}
"""Other fields are labelled with their names, so a new field of a specification is listed too."""
_RANGE_LABEL = "Allowed cost"


class Difference(NamedTuple):
    name: str
    old: str | None
    new: str | None


def compare_settings(old: SessionSpec | None, new: SessionSpec) -> list[Difference]:
    return list(_compare_values(_describe_settings(old) if old else {}, _describe_settings(new)))


def compare_lanes(old: SessionSpec | None, new: SessionSpec) -> Iterator[tuple[str, Difference]]:
    """Yield lane names with their differences. An added or removed lane has one, for its range."""
    old_lanes, new_lanes = ({lane.lane: lane for lane in spec.lanes} if spec else {} for spec in (old, new))
    for name in new_lanes | old_lanes:
        old_lane, new_lane = old_lanes.get(name), new_lanes.get(name)
        if old_lane is None or new_lane is None:
            ranges = (_format_range(lane) if lane else None for lane in (old_lane, new_lane))
            yield name, Difference(_RANGE_LABEL, *ranges)
        elif old_lane != new_lane:
            for difference in _compare_values(_describe_lane(old_lane), _describe_lane(new_lane)):
                yield name, difference


def compare_markets(old: SessionSpec | None, new: SessionSpec) -> list[Difference]:
    """Return every location of either table, the changed ones first."""
    old_markets, new_markets = (
        {location: item.market for item in spec.markets for location in item.locations} if spec else {}
        for spec in (old, new)
    )
    rows = (
        Difference(name, old_markets.get(name), new_markets.get(name)) for name in new_markets | old_markets
    )
    return sorted(rows, key=lambda row: row.old == row.new)


def _compare_values(old: Mapping[str, str], new: Mapping[str, str]) -> Iterator[Difference]:
    for name in {**new, **old}:
        if old.get(name) != new.get(name):
            yield Difference(name, old.get(name), new.get(name))


def _describe_settings(spec: SessionSpec) -> dict[str, str]:
    fields = {name: getattr(spec, name) for name in spec.__struct_fields__ if name not in _UNLISTED_FIELDS}
    if spec.objective is not None:
        fields |= msgspec.structs.asdict(spec.objective)
        for name in ("constraint", "coupling"):
            fields |= {f"{name} {index}": item for index, item in enumerate(fields.pop(f"{name}s"), 1)}
    return {
        _LABELS.get(name, name.replace("_", " ").capitalize()): _format_value(value)
        for name, value in fields.items()
        if value is not None
    }


def _describe_lane(lane: LaneSpec) -> dict[str, str]:
    """The organizer names the attributes, so a prefix keeps them apart from the other terms."""
    values = {f"Attribute {name}": _format_value(value) for name, value in lane.attributes.items()}
    if lane.default_price is not None:
        values["Default price"] = _format_value(lane.default_price)
    return {_RANGE_LABEL: _format_range(lane)} | values


def _format_range(lane: LaneSpec) -> str:
    return f"{_format_value(lane.min)} to {_format_value(lane.max)}"


def _format_value(value: Any) -> str:
    """Different numbers get different texts, because a change is found by comparing those."""
    match value:
        case int() | float():
            return f"{value:,}".removesuffix(".0")
        case tuple():
            return ", ".join(name.replace("_", " ") for name in value)
        case Coupling():
            return f"{value.lane} = {_format_sum(value.terms)}"
        case Constraint():
            limits = (("at least", value.min), ("at most", value.max))
            texts = (f"{label} {_format_value(limit)}" for label, limit in limits if limit is not None)
            return f"{_format_sum(value.terms)}: {' and '.join(texts)}"
    return str(value)


def _format_sum(terms: Mapping[str, float]) -> str:
    return " + ".join(f"{_format_value(factor)} * {lane}" for lane, factor in terms.items())
