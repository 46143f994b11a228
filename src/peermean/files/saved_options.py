"""The read options of a topic's last submission, and when they apply to the next file.

A remembered option must never select the wrong rows. So `sheet` and `hidden_cells` are not remembered. A date
range, a filter on a calendar column and a column named after a period do not carry over to another period.
"""

import re
from typing import Any

import msgspec

from peermean.errors import InvalidInputError
from peermean.files.cells import normalize_column_name
from peermean.files.dates import parse_period
from peermean.files.options import ReadOptions, parse_read_options

_TEMPLATE_COLUMNS = frozenset({"lane", "cost", "volume", "price", "min", "max", ""})
_COLUMN_OPTIONS = frozenset({"lane_column", "origin_column", "cost_column", "volume_column"})
_DATE_OPTIONS = ("date_from", "date_to")
_CALENDAR_COLUMN = re.compile(r"date|day|week|month|quarter|year|period|\b(?:qtr|wk|yr|fy|mo)\b")
_PERIOD_NAME = re.compile(
    r"(?<![a-z])(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sept?(?:ember)?"
    r"|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?|(?:[qhwp]|wk|week|month|period|fy) ?[0-9]+)(?![a-z])"
    r"|[0-9]+[-/.][0-9]+|20[0-9]{2,6}"
)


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
        options = parse_read_options(selected)
        for column in (*options.cost_columns, options.volume_column):
            names = _PERIOD_NAME.findall(normalize_column_name(column))
            if not set(names) <= {period.lower(), *re.split(r"\W", period.lower())}:
                raise InvalidInputError(
                    f"the submission for period {self.period!r} read column {column!r}; "
                    f"set cost_column and the other options again for period {period!r}"
                )
        for column, value in options.filters:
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
        "hidden_cells",
        "saved_options",
        *(_DATE_OPTIONS if options.date_range == parse_period(period) else ()),
    }
    values = {name: value for name, value in msgspec.to_builtins(options).items() if name not in omitted}
    if options.outliers == "keep":  # It vouches for the rows of one file.
        del values["outliers"]
    return SavedOptions(values, header, period)
