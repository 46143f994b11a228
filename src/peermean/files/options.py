"""Options that map a member's file onto a session's catalog.

Every option is a string, or a list of strings for one that may be repeated, so that query parameters,
command-line flags and configuration files share the same names.
"""

from collections.abc import Iterable, Mapping
from datetime import date
from enum import StrEnum
from typing import Annotated, Any, Literal, get_type_hints

import msgspec
from msgspec import Meta

from peermean.errors import InvalidInputError
from peermean.files.meanings import ValueMeanings

DuplicateRule = Literal["error", "mean", "weighted-mean", "min", "max", "first", "last"]
DecimalSeparator = Literal[".", ","]
DateOrder = Literal["mdy", "dmy"]
Repeatable = str | tuple[str, ...] | None

REPEATABLE_OPTIONS = (
    "origin_column",
    "destination_column",
    "cost_column",
    "filter_column",
    "filter_value",
    "sheet",
    "value_meaning",
    "approve_terms",
)
_DEFAULT_LANE_COLUMNS = (
    (("origin city", "origin state"), ("destination city", "destination state")),
    (("origin city", "origin state"), ("dest city", "dest state")),
    (("origin",), ("destination",)),
    (("origin",), ("dest",)),
    (("from",), ("to",)),
    # With its country, a foreign postal code is not read as a ZIP code.
    (("origin country", "origin zip"), ("destination country", "destination zip")),
    (("origin country", "origin zip"), ("dest country", "dest zip")),
    (("origin zip",), ("destination zip",)),
    (("origin zip",), ("dest zip",)),
)


class _Default(StrEnum):
    """msgspec omits a default by identity, so an explicit option is kept even if it equals one of these."""

    LANE = "lane"
    HYPHEN = "-"
    COST = "cost"
    CONVERT = "convert"
    VOLUME = "volume"
    COLUMN = "column"
    ERROR = "error"
    SKIP = "skip"
    USE = "use"
    UNSET = ""

    def __repr__(self) -> str:
        return repr(self.value)


def _mark_default(value: str) -> Any:
    return _Default(value)


_UNSET = _mark_default("")
"""The default of an option for which None clears the saved value. Both are false, so test only for that."""


class ReadOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    lane_column: Annotated[str, Meta(description="Column with the lane name.")] = _mark_default("lane")
    origin_column: Annotated[
        Repeatable,
        Meta(
            description="Column with the origin, in place of lane_column. Repeat it to join city and state."
        ),
    ] = None
    destination_column: Annotated[
        Repeatable, Meta(description="Column with the destination. Repeat it to join city and state.")
    ] = None
    lane_separator: Annotated[
        str, Meta(description="Text between origin and destination in the catalog's lane names.")
    ] = _mark_default("-")
    cost_column: Annotated[
        str | tuple[str, ...], Meta(description="Column with the cost. Repeat it to add up several columns.")
    ] = _mark_default("cost")
    distance_column: Annotated[
        str | None, Meta(description="Column with the distance that multiplies a rate per mile or kilometer.")
    ] = _UNSET
    minimum_column: Annotated[
        str | None,
        Meta(description="Column with a minimum charge, to which the first cost column is raised."),
    ] = _UNSET
    unit_rates: Annotated[
        Literal["convert", "keep"], Meta(description="With keep, a rate per mile or other unit is the cost.")
    ] = _mark_default("convert")
    load_column: Annotated[
        str | None, Meta(description="Column with the load number. The rows of one load are added up.")
    ] = _UNSET
    load_amounts: Annotated[
        Literal["add", "add-related", "repeated", "separate"] | None,
        Meta(
            description="Whether rows with one load number have charges to add, repeat the load's total, or "
            "are separate loads. add-related also adds 4821-1 and 4821-2. By default the file must show it."
        ),
    ] = _UNSET
    version_column: Annotated[
        str | None, Meta(description="Column with a time or number. Only a load's latest rows count.")
    ] = _UNSET
    partial_loads: Annotated[
        Literal["error", "skip", "keep"],
        Meta(description="Rule for a load of which a filter or the date range leaves out some rows."),
    ] = _mark_default("error")
    value_meaning: Annotated[
        Repeatable,
        Meta(
            description="What a type, status or unit means, as in Status:Void=skip. Meanings: count, add, "
            "subtract, skip, flat, per Miles, per 100 Weight, total of Loads, times 0.01. May be repeated."
        ),
    ] = _UNSET
    volume_column: Annotated[str, Meta(description="Column with the volume.")] = _mark_default("volume")
    volume_source: Annotated[
        Literal["column", "rows"],
        Meta(description="With rows, each row is one load: a lane's volume is its number of rows."),
    ] = _mark_default("column")
    filter_column: Annotated[
        Repeatable,
        Meta(description="Read only the rows in which this column equals filter_value. May be repeated."),
    ] = _UNSET
    filter_value: Annotated[
        Repeatable, Meta(description="Value that filter_column must have; one for each filter_column.")
    ] = _UNSET
    date_column: Annotated[
        str | None, Meta(description="Read only the rows whose date in this column is in the date range.")
    ] = _UNSET
    date_from: Annotated[
        str | None,
        Meta(description="First day, as YYYY-MM-DD. Each end defaults to the session's period."),
    ] = _UNSET
    date_to: Annotated[str | None, Meta(description="Last day, as YYYY-MM-DD.")] = _UNSET
    date_order: Annotated[
        DateOrder | None, Meta(description="Order in dates such as 01/02/2027; by default inferred.")
    ] = _UNSET
    duplicates: Annotated[DuplicateRule, Meta(description="Rule for several rows on one lane.")] = (
        _mark_default("error")
    )
    outliers: Annotated[
        Literal["error", "skip", "keep"],
        Meta(description="Rule for a row whose cost is far from those of the lane's other rows."),
    ] = _mark_default("error")
    total_rows: Annotated[
        Literal["skip", "keep"],
        Meta(description="Rule for total and subtotal rows that name a catalog lane."),
    ] = _mark_default("skip")
    merged_costs: Annotated[
        Literal["error", "keep"],
        Meta(description="With keep, a cost that is merged over rows of one load applies to each row."),
    ] = _mark_default("error")
    hidden_cells: Annotated[
        Literal["error", "skip", "keep"],
        Meta(description="Rule for a worksheet's hidden or filtered rows. Only keep reads a hidden column."),
    ] = _mark_default("error")
    unknown_lanes: Annotated[
        Literal["error", "skip"], Meta(description="Rule for rows whose lane is not in the catalog.")
    ] = _mark_default("error")
    rounding: Annotated[
        Literal["error", "nearest"], Meta(description="Rule for values with more decimals than the session.")
    ] = _mark_default("error")
    decimal_separator: Annotated[
        DecimalSeparator | None, Meta(description="Decimal separator; by default inferred from the values.")
    ] = _UNSET
    delimiter: Annotated[
        str | None, Meta(description="Field delimiter; by default comma, semicolon, tab or vertical bar.")
    ] = _UNSET
    encoding: Annotated[
        str | None, Meta(description="Text encoding; by default UTF-8, UTF-16 or Windows-1252.")
    ] = _UNSET
    sheet: Annotated[
        Repeatable,
        Meta(description="Worksheet to read; by default the only one with the columns. May be repeated."),
    ] = None
    confirm_layout: Annotated[
        str | None,
        Meta(description="Code of the file's header, from a dry run. It confirms the roles of the columns."),
    ] = _UNSET
    saved_options: Annotated[
        Literal["use", "ignore"],
        Meta(description="Whether the options of the topic's last submission apply."),
    ] = _mark_default("use")
    approve_terms: Annotated[
        Repeatable,
        Meta(description="ID of a session whose ranges and markets you have reviewed. May be repeated."),
    ] = None

    def __post_init__(self) -> None:
        if not self.cost_columns:
            raise InvalidInputError("cost_column must name at least one column")
        if self.distance_column and self.unit_rates == "keep":
            raise InvalidInputError("distance_column cannot be set while unit_rates is keep")
        if self.version_column and not self.load_column:
            raise InvalidInputError("version_column needs load_column")
        if bool(self.origin_column) != bool(self.destination_column):
            raise InvalidInputError("origin_column and destination_column must be set together")
        if len(_to_tuple(self.filter_column)) != len(_to_tuple(self.filter_value)):
            raise InvalidInputError("filter_column and filter_value must be set together, and equally often")
        ValueMeanings(self.value_meanings)
        first_date, last_date = self.date_range
        if first_date > last_date:
            raise InvalidInputError(f"date_from {self.date_from} is after date_to {self.date_to}")
        if self.delimiter and (len(self.delimiter) != 1 or self.delimiter in '"\r\n'):
            raise InvalidInputError(
                f"delimiter must be one character other than a quote or line break, not {self.delimiter!r}"
            )

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickle only the explicit options. msgspec recognizes a default by identity, which pickle loses."""
        return parse_read_options, (self.explicit_values,)

    @property
    def explicit_values(self) -> dict[str, Any]:
        """The options that the caller has set, also to their default."""
        values: dict[str, Any] = msgspec.to_builtins(self)
        return values

    @property
    def cleared_names(self) -> set[str]:
        """The options that the caller has set to None or to an empty tuple, which overrides a saved value."""
        return {name for name in _CLEARABLE_OPTIONS if getattr(self, name) in (None, (), [])}

    @property
    def query_parameters(self) -> dict[str, Any]:
        """The inverse of `parse_option_pairs`."""
        return self.explicit_values | dict.fromkeys(self.cleared_names, "")

    @property
    def explicit_lists(self) -> dict[str, list[str]]:
        """The `query_parameters`, with a list of values for each."""
        return {name: list(_to_tuple(value)) for name, value in self.query_parameters.items() if value != ()}

    @property
    def lane_layouts(self) -> list[tuple[tuple[str, ...], ...]]:
        """The accepted ways to name a lane, in order of preference. Each lists the columns of each end."""
        if self.origin_column:
            return [(_to_tuple(self.origin_column), _to_tuple(self.destination_column))]
        return [((self.lane_column,),), *(_DEFAULT_LANE_COLUMNS if self.lane_column == "lane" else ())]

    @property
    def averages_rows(self) -> bool:
        """Whether a lane's cost is a mean of all its rows, as for a load export."""
        counts_rows = self.volume_source == "rows" and self.duplicates == "error"
        return counts_rows or self.duplicates in ("mean", "weighted-mean")

    @property
    def has_loads(self) -> bool:
        """Whether the rows are loads or their charges, and not one rate for each lane."""
        return self.averages_rows or bool(self.load_column)

    @property
    def cost_columns(self) -> list[str]:
        return list(dict.fromkeys(_to_tuple(self.cost_column)))

    @property
    def cost_name(self) -> str:
        """The name of the cost in messages."""
        return " + ".join(self.cost_columns)

    @property
    def sheets(self) -> list[str]:
        return list(dict.fromkeys(_to_tuple(self.sheet)))

    @property
    def value_meanings(self) -> tuple[str, ...]:
        return _to_tuple(self.value_meaning)

    @property
    def filters(self) -> list[tuple[str, str]]:
        return list(zip(_to_tuple(self.filter_column), _to_tuple(self.filter_value), strict=True))

    @property
    def date_range(self) -> tuple[date, date]:
        return _parse_date("date_from", self.date_from, date.min), _parse_date(
            "date_to", self.date_to, date.max
        )


def _to_tuple(value: Repeatable) -> tuple[str, ...]:
    return (value,) if isinstance(value, str) and value is not _UNSET else tuple(value or ())


def _parse_date(name: str, text: str | None, default: date) -> date:
    try:
        return date.fromisoformat(text) if text else default
    except ValueError:
        raise InvalidInputError(f"{name} {text!r} is not a date of the form YYYY-MM-DD") from None


_CLEARABLE_OPTIONS = {field.name for field in msgspec.structs.fields(ReadOptions) if field.default is _UNSET}
DEFAULT_OPTIONS = ReadOptions()


def parse_read_options(parameters: Mapping[str, object]) -> ReadOptions:
    """Build options from values by name. None clears an option that has no default value."""
    specified = {
        name: value for name, value in parameters.items() if value is not None or name in _CLEARABLE_OPTIONS
    }
    try:
        return msgspec.convert(specified, ReadOptions)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid read option: {error}") from error


def parse_option_pairs(pairs: Iterable[tuple[str, str]]) -> ReadOptions:
    """Build options from query parameters or flags. A second value never replaces the first.

    An empty value clears the option, except that an empty `filter_value` of a column selects empty cells.
    """
    values: dict[str, list[str]] = {}
    for name, value in pairs:
        values.setdefault(name, []).append(value)
        if value != values[name][0] and name not in REPEATABLE_OPTIONS:
            raise InvalidInputError(f"{name} is set twice, to {values[name][0]!r} and {value!r}")
    parameters = {
        name: items if len(items) > 1 and name in REPEATABLE_OPTIONS else items[0]
        for name, items in values.items()
    }
    clearable_names = _CLEARABLE_OPTIONS - ({"filter_value"} if parameters.get("filter_column") else set())
    return parse_read_options(
        parameters | {name: None for name in clearable_names if values.get(name) == [""]}
    )


def parse_option_values(values: Mapping[str, Iterable[str]]) -> ReadOptions:
    """The inverse of `ReadOptions.explicit_lists`."""
    return parse_option_pairs((name, value) for name, items in values.items() for value in items)


def get_option_descriptions() -> dict[str, str]:
    """Return each option's help text, by name."""
    hints = get_type_hints(ReadOptions, include_extras=True)
    return {name: hints[name].__metadata__[0].description for name in ReadOptions.__struct_fields__}
