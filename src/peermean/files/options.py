"""Options that map a member's file onto a session's catalog.

Every option is a scalar, so that query parameters, command-line flags and configuration files share the
same names.
"""

from collections.abc import Mapping
from typing import Annotated, Literal, get_type_hints

import msgspec
from msgspec import Meta

from peermean.errors import InvalidInputError

DuplicateRule = Literal["error", "mean", "weighted-mean", "min", "max", "first", "last"]
DecimalSeparator = Literal[".", ","]


class ReadOptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    lane_column: Annotated[str, Meta(description="Column with the lane name.")] = "lane"
    origin_column: Annotated[
        str | None, Meta(description="Column with the origin; with destination_column, replaces lane_column.")
    ] = None
    destination_column: Annotated[str | None, Meta(description="Column with the destination.")] = None
    lane_separator: Annotated[
        str, Meta(description="Text between origin and destination in the catalog's lane names.")
    ] = "-"
    cost_column: Annotated[str, Meta(description="Column with the cost.")] = "cost"
    volume_column: Annotated[str, Meta(description="Column with the volume.")] = "volume"
    filter_column: Annotated[
        str | None, Meta(description="Read only the rows in which this column equals filter_value.")
    ] = None
    filter_value: Annotated[str | None, Meta(description="Value that filter_column must have.")] = None
    duplicates: Annotated[DuplicateRule, Meta(description="Rule for several rows on one lane.")] = "error"
    unknown_lanes: Annotated[
        Literal["error", "skip"], Meta(description="Rule for rows whose lane is not in the catalog.")
    ] = "error"
    rounding: Annotated[
        Literal["error", "nearest"], Meta(description="Rule for values with more decimals than the session.")
    ] = "error"
    decimal_separator: Annotated[
        DecimalSeparator | None, Meta(description="Decimal separator; by default inferred from the values.")
    ] = None
    delimiter: Annotated[
        str | None, Meta(description="Field delimiter; by default comma, semicolon, tab or vertical bar.")
    ] = None
    encoding: Annotated[str, Meta(description="Text encoding, such as cp1252 or utf-16.")] = "utf-8-sig"
    sheet: Annotated[
        str | None, Meta(description="Worksheet of an xlsx file; by default the only one with the columns.")
    ] = None

    def __post_init__(self) -> None:
        if (self.origin_column is None) != (self.destination_column is None):
            raise InvalidInputError("origin_column and destination_column must be set together")
        if (self.filter_column is None) != (self.filter_value is None):
            raise InvalidInputError("filter_column and filter_value must be set together")
        if self.delimiter is not None and (len(self.delimiter) != 1 or self.delimiter in '"\r\n'):
            raise InvalidInputError(
                f"delimiter must be one character other than a quote or line break, not {self.delimiter!r}"
            )

    @property
    def lane_columns(self) -> tuple[str, ...]:
        """The columns whose cells, joined by `lane_separator`, form the lane name."""
        if self.origin_column is None or self.destination_column is None:
            return (self.lane_column,)
        return (self.origin_column, self.destination_column)


DEFAULT_OPTIONS = ReadOptions()


def parse_read_options(parameters: Mapping[str, object]) -> ReadOptions:
    """Build options from query parameters or flags. A value of None selects the default."""
    specified = {name: value for name, value in parameters.items() if value is not None}
    try:
        return msgspec.convert(specified, ReadOptions)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid read option: {error}") from error


def get_option_descriptions() -> dict[str, str]:
    """Return each option's help text, by name."""
    hints = get_type_hints(ReadOptions, include_extras=True)
    return {name: hints[name].__metadata__[0].description for name in ReadOptions.__struct_fields__}
