"""The read options of a topic's last submission, and when they apply to the next file.

A remembered option must never select the wrong rows. So `sheet` is not remembered, and a date range or a
filter on a calendar column does not carry over to another period.
"""

import re
from typing import Any

import msgspec

from peermean.errors import InvalidInputError
from peermean.files.dates import parse_period
from peermean.files.options import ReadOptions, parse_read_options
from peermean.files.tables import normalize_column_name

_TEMPLATE_COLUMNS = frozenset({"lane", "cost", "volume", "price", "min", "max", ""})
_COLUMN_OPTIONS = frozenset({"lane_column", "origin_column", "cost_column", "volume_column"})
_DATE_OPTIONS = ("date_from", "date_to")
_CALENDAR_COLUMN = re.compile(r"date|day|week|month|quarter|year|period|\b(?:qtr|wk|yr|fy|mo)\b")


class SavedOptions(msgspec.Struct, frozen=True):
    """`options` holds the values that differ from the defaults. `header` has the file's column names."""

    options: dict[str, Any]
    header: list[str]
    period: str

    def select_options(self, requested: ReadOptions) -> dict[str, Any]:
        """Return the saved values that complete `requested`. A request that names columns stands alone."""
        explicit = msgspec.to_builtins(requested)
        if requested.saved_options == "ignore" or not _COLUMN_OPTIONS.isdisjoint(explicit):
            return {}
        replaced = {*explicit, *(_DATE_OPTIONS if requested.date_from or requested.date_to else ())}
        return {name: value for name, value in self.options.items() if name not in replaced}

    def matches_header(self, header: list[str]) -> bool:
        """Whether a file that has all the saved columns is the same kind of export."""
        has_named_columns = any(name.endswith("_column") for name in self.options)
        return has_named_columns or set(header) == set(self.header)

    def check_period(self, selected: dict[str, Any], period: str) -> None:
        """Raise InvalidInputError if `selected` would read the rows of the saved period for `period`."""
        if period == self.period:
            return
        if dates := [f"{name} {selected[name]}" for name in _DATE_OPTIONS if name in selected]:
            raise InvalidInputError(
                f"the submission for period {self.period!r} had {' and '.join(dates)}; "
                f"set date_from and date_to for period {period!r}"
            )
        for column, value in parse_read_options(selected).filters:
            if _CALENDAR_COLUMN.search(normalize_column_name(column)):
                raise InvalidInputError(
                    f"the submission for period {self.period!r} selected {value!r} in column {column!r}; "
                    f"set all filters again for period {period!r}"
                )


def create_saved_options(options: ReadOptions, header: list[str], period: str) -> SavedOptions | None:
    """Return None for a file with only the template's columns, which leaves the saved options as they are."""
    if _TEMPLATE_COLUMNS.issuperset(header):
        return None
    omitted = {
        "sheet",
        "saved_options",
        *(_DATE_OPTIONS if options.date_range == parse_period(period) else ()),
    }
    values = {name: value for name, value in msgspec.to_builtins(options).items() if name not in omitted}
    if options.outliers == "keep":  # It vouches for the rows of one file.
        del values["outliers"]
    return SavedOptions(values, header, period)
