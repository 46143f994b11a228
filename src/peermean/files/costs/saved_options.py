"""The read options of a topic's last submission, and when they apply to the next file.

A remembered option must never select the wrong rows. So `hidden_cells` is not remembered, and `sheet` only
with a confirmed layout. A date range, a filter on a calendar column and a column named after a period do not
carry over to another period. Names cannot show that in every language, so the file is also compared with the
saved one.
"""

import re
from collections import Counter
from typing import Any
from zlib import crc32

import msgspec
import numpy as np

from peermean.errors import InvalidInputError
from peermean.files.costs.cost_tables import CostFile
from peermean.files.costs.vocabulary import CALENDAR_COLUMN
from peermean.files.layouts import is_template
from peermean.files.meanings import merge_entries
from peermean.files.options import DEFAULT_OPTIONS, ReadOptions, parse_read_options
from peermean.files.readers.cells import normalize_column_name, quote_cells
from peermean.files.readers.grids import list_sheet_titles
from peermean.files.readers.headers import is_position
from peermean.files.readers.numbers import is_number
from peermean.statistics.periods import parse_period
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

_NUMBER = re.compile("[0-9]{1,18}")
_SAMPLED_COLUMN_COUNT = 500
_SAMPLED_COST_COUNT = 32
_COLUMN_OPTIONS = frozenset({"lane_column", "origin_column", "cost_column", "volume_column"})
_COST_OPTIONS = (
    "cost_column",
    "filter_column",
    "date_column",
    "distance_column",
    "volume_column",
    "minimum_column",
    "version_column",
)
"""Without one of these, or without a value meaning, a file can give other values and no error."""
_DATE_OPTIONS = ("date_from", "date_to")
_DEPENDENT_OPTIONS = {
    "filter_column": ("filter_value",),
    "filter_value": ("filter_column",),
    "date_column": _DATE_OPTIONS,
    "load_column": ("load_amounts", "version_column"),
}
"""The saved options that are cleared together with each key."""
_PERIOD_NAME = re.compile(
    r"(?<![a-z])(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sept?(?:ember)?"
    r"|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?|(?:[qhwp]|wk|week|month|period|fy) ?[0-9]+)(?![a-z])"
    r"|[0-9]+[-/.][0-9]+|20[0-9]{2,6}"
)


class OutdatedOptionsError(InvalidInputError):
    """The saved options fit the file, but may select the data of another period."""


class Selection(msgspec.Struct, frozen=True):
    """What a file offered, and what its options selected."""

    numeric_columns: list[str]
    filter_checksum: int
    """Of all values in the filtered columns."""
    cost_checksums: list[int]
    """The lowest of the checksums of each lane with its cost."""


class SavedOptions(msgspec.Struct, frozen=True):
    """`options` holds the values that differ from the defaults. `header` has the file's column names."""

    options: dict[str, Any]
    header: list[str]
    period: str
    selection: Selection | None = None
    """Releases before 0.4.0 did not store it."""
    layout_code: str | None = None
    """The value of `confirm_layout`. It is not among `options`, so that release 0.6.0 can read those."""
    sheets: list[str] = []
    """The confirmed selection among `sheet_titles`. It applies to a workbook with the same titles."""
    sheet_titles: list[str] = []

    @property
    def is_from_template(self) -> bool:
        return is_template(self.header)

    def select_options(self, requested: ReadOptions) -> dict[str, Any]:
        """Return the saved values that complete `requested`. A request that names columns stands alone."""
        explicit = requested.explicit_values
        if requested.saved_options == "ignore" or not _COLUMN_OPTIONS.isdisjoint(explicit):
            return {}
        replaced = {*explicit, *(_DATE_OPTIONS if requested.date_from or requested.date_to else ())}
        if requested.distance_column or requested.unit_rates == "keep":
            replaced |= {"distance_column", "unit_rates"}
        for name in requested.cleared_names:
            replaced.update(_DEPENDENT_OPTIONS.get(name, ()))
        confirmed = {"confirm_layout": self.layout_code, "sheet": self.sheets}
        values = self.options | {name: value for name, value in confirmed.items() if value}
        selected = {name: value for name, value in values.items() if name not in replaced}
        if requested.value_meaning and "value_meaning" in self.options:
            saved_entries = parse_read_options(self.options).value_meanings
            selected["value_meaning"] = merge_entries(saved_entries, requested.value_meanings)
        return selected

    def matches_header(self, header: list[str]) -> bool:
        """Whether a file that has all the saved columns is the same kind of export. A template is not."""
        has_named_columns = any(name.endswith("_column") for name in self.options)
        return set(header) == set(self.header) or (has_named_columns and not is_template(header))

    def describe_change(self, header: list[str]) -> str:
        """Return a parenthesis with the differences of `header` from the saved one."""
        changes = {
            "new": [name for name in header if name not in self.header],
            "missing": [name for name in self.header if name not in header],
        }
        texts = [f"{kind}: {quote_cells(names[:10])}" for kind, names in changes.items() if names]
        return f" ({'; '.join(texts) or 'the order of the columns differs'})"

    def check_omission(self, requested: ReadOptions, selected: dict[str, Any], header: list[str]) -> None:
        """Raise InvalidInputError if a file with other columns may need the `selected` values."""
        names = [name for name in _COST_OPTIONS if name in selected]
        if len(selected.get("value_meaning", ())) > len(requested.value_meanings):
            names.append("value_meaning")
        if names and not is_template(header):
            missing = [name for name in self.header if name and name not in header]
            change = f"lacks column {missing[0]!r}" if missing else "has a new column"
            raise InvalidInputError(
                f"the file {change}, unlike the submission for period {self.period!r}, so the saved options "
                f"do not apply; set {', '.join(names)} and any others again, and saved_options to ignore"
            )

    def check_selection(self, selected: dict[str, Any], period: str, selection: Selection) -> None:
        """Raise OutdatedOptionsError if `selected` would pass over the file's new data for `period`."""
        if period == self.period:
            return
        saved = self.selection or Selection(self.header, selection.filter_checksum, [])
        new_columns = [name for name in selection.numeric_columns if name not in saved.numeric_columns]
        if new_columns and not {"cost_column", "volume_column"}.isdisjoint(selected):
            raise OutdatedOptionsError(
                f"column {new_columns[0]!r} had no numbers in the submission for period {self.period!r}; "
                f"set cost_column and the other options again for period {period!r}"
            )
        unchanged_count = len(set(saved.cost_checksums) & set(selection.cost_checksums))
        is_unchanged = 2 * unchanged_count > len(saved.cost_checksums)
        if "sheet" in selected and is_unchanged and len(self.sheet_titles) > len(self.sheets):
            raise OutdatedOptionsError(
                f"the saved worksheet has the same costs as for period {self.period!r}; set sheet again for "
                f"period {period!r}"
            )
        if (
            "filter_column" in selected
            and is_unchanged
            and saved.filter_checksum != selection.filter_checksum
        ):
            raise OutdatedOptionsError(
                f"the saved filters select the same costs as for period {self.period!r}, although their "
                f"columns now have other values; set all filters again for period {period!r}"
            )

    def check_names(self, selected: dict[str, Any], period: str, header: list[str]) -> None:
        """Raise OutdatedOptionsError if `selected` would ignore new volumes, or names the saved period."""
        if "volume_source" in selected and "volume" in header and "volume" not in self.header:
            raise OutdatedOptionsError(
                f"the submission for period {self.period!r} counted rows as volumes, but this file has a "
                "volume column; set volume_source to column or rows"
            )
        if period == self.period:
            return
        if dates := [f"{name} {selected[name]}" for name in _DATE_OPTIONS if name in selected]:
            raise OutdatedOptionsError(
                f"the submission for period {self.period!r} had {' and '.join(dates)}; "
                f"set date_from and date_to for period {period!r}"
            )
        options = parse_read_options(selected)
        for column in (*options.cost_columns, options.volume_column):
            if is_position(column) and column not in header:
                continue
            names = _PERIOD_NAME.findall(normalize_column_name(column))
            is_other_period = not set(names) <= {period.lower(), *re.split(r"\W", period.lower())}
            if is_other_period or self._is_numbered(column, period, header):
                raise OutdatedOptionsError(
                    f"the submission for period {self.period!r} read column {column!r}; "
                    f"set cost_column and the other options again for period {period!r}"
                )
        for column, value in options.filters:
            if CALENDAR_COLUMN.search(normalize_column_name(column)) or self._is_numbered(value, period, []):
                raise OutdatedOptionsError(
                    f"the submission for period {self.period!r} selected {value!r} in column {column!r}; "
                    f"set all filters again for period {period!r}"
                )

    def _is_numbered(self, name: str, period: str, header: list[str]) -> bool:
        """Whether `name` has numbers that `period` lacks, of the saved period or of a series in `header`."""
        numbers, saved_numbers, current_numbers = (
            set(map(int, _NUMBER.findall(text))) for text in (name, self.period, period)
        )
        pattern = _NUMBER.sub("#", normalize_column_name(name))
        is_in_series = len({other for other in header if _NUMBER.sub("#", other) == pattern}) > 1
        return not numbers <= current_numbers and (numbers <= saved_numbers or is_in_series)


def describe_selection(
    file: CostFile, filter_values: set[str], spec: SessionSpec, submission: Submission
) -> Selection:
    """A column is numeric if its first rows have at least half as many numbers as the cost column's."""
    source, counts = file.tables[0], Counter[int]()
    for cells in source.table.first_rows:
        counts.update(index for index, cell in enumerate(cells[:_SAMPLED_COLUMN_COUNT]) if is_number(cell))
    min_count = max(1, counts[source.cost_indexes[0]] / 2)
    costs = (
        f"{spec.lane_names[index]} {submission.costs.item(index) / spec.scale}"
        for index in np.flatnonzero(submission.present).tolist()
    )
    return Selection(
        [name for index, name in enumerate(file.column_names) if counts[index] >= min_count],
        crc32(ascii(sorted(filter_values)).encode()),
        sorted(crc32(text.encode()) for text in costs)[:_SAMPLED_COST_COUNT],
    )


def create_saved_options(
    options: ReadOptions, data: bytes, header: list[str], period: str, selection: Selection
) -> SavedOptions | None:
    """Return None for a template without options, which leaves the saved options as they are."""
    omitted = {
        "sheet",
        "hidden_cells",
        "merged_costs",
        "saved_options",
        "confirm_layout",
        *(_DATE_OPTIONS if options.date_range == parse_period(period) else ()),
        *(["outliers"] if options.outliers == "keep" else []),  # It vouches for the rows of one file.
    }
    values = {name: value for name, value in options.explicit_values.items() if name not in omitted}
    if not values and is_template(header):
        return None
    default_names = options.cleared_names | {
        name
        for name, value in values.items()
        if value == getattr(DEFAULT_OPTIONS, name) and not (name == "filter_value" and options.filters)
    }
    values = {name: value for name, value in values.items() if name not in default_names}
    has_period_sheet = any(_PERIOD_NAME.search(normalize_column_name(title)) for title in options.sheets)
    sheets = options.sheets if options.confirm_layout and not has_period_sheet else []
    titles = list_sheet_titles(data) if sheets else []
    return SavedOptions(values, header, period, selection, options.confirm_layout or None, sheets, titles)
