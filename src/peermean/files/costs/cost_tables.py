"""Opens the tables of a member's file, and assigns their columns to costs, quantities and lanes."""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import dropwhile
from operator import not_
from zlib import crc32

from peermean.errors import InvalidInputError
from peermean.files.costs.filters import list_filter_columns
from peermean.files.costs.lanes import LaneMatcher
from peermean.files.costs.matrices import unpivot_matrix
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, Grid
from peermean.files.readers.grids import TableNotFoundError, open_grids
from peermean.files.readers.tables import Table, find_tables
from peermean.statistics.spec import SessionSpec

PRICE_COLUMN = "price"
END_WORDS = ("orig(?:in)?|from|pickup|pu|shipper", "dest(?:ination)?|to|delivery|del|drop|consignee")
"""Those in the names of the origin's and the destination's columns."""
_COUNTRY_COLUMNS = [
    re.compile(rf"(?:ship ?)?(?:{words}) ?(?:country|ctry)(?: ?code)?") for words in END_WORDS
]
_MEXICO = re.compile("mx|mex|m[eé]xico", re.I)


class CostTable:
    """`value_indexes` has the cost columns, followed by the column of the volume or price if one is read."""

    def __init__(
        self,
        table: Table,
        value_count: int,
        layout: Sequence[Sequence[str]],
        spec: SessionSpec,
        options: ReadOptions,
    ) -> None:
        self.table = table
        self.value_indexes = table.indexes[:value_count]
        self.cost_indexes = table.indexes[: len(options.cost_columns)]
        self.lane_columns = [column for end in layout for column in end]
        self.lane_indexes = list(map(table.get_index, self.lane_columns))
        self.lanes = LaneMatcher(spec, [len(end) for end in layout], options.lane_separator)
        self.required_length = max(table.indexes) + 1
        if len(set(self.cost_indexes)) < len(self.cost_indexes):
            raise InvalidInputError(f"cost_column names one column twice: {options.cost_name}")
        self._country_indexes = {
            end: index
            for end, pattern in enumerate(_COUNTRY_COLUMNS)
            for index, name in enumerate(table.names)
            if spec.markets and len(self.lane_indexes) == len(layout) == 2 and pattern.fullmatch(name)
        }

    def read_lane_texts(self, texts: Sequence[str]) -> list[str]:
        """Prefix a Mexican postal code with its country, because it has the form of a ZIP code."""
        lane_texts = [texts[index] for index in self.lane_indexes]
        for end, index in self._country_indexes.items():
            if lane_texts[end].isdecimal() and _MEXICO.fullmatch(texts[index]):
                lane_texts[end] = f"{texts[index]}, {lane_texts[end]}"
        return lane_texts

    def read_value_cells(self) -> Iterator[Cell]:
        rows = self.table.read_rows()
        return (cells[index] for _, cells in rows for index in self.value_indexes if index < len(cells))


@dataclass(frozen=True)
class CostFile:
    tables: list[CostTable]
    unread_worksheets: list[Grid]

    @property
    def column_names(self) -> list[str]:
        return self.tables[0].table.names


def compute_layout_code(names: Sequence[str]) -> str:
    """Return the value of `confirm_layout` for a header. Empty names after the last one do not count."""
    return f"{crc32(ascii(list(dropwhile(not_, reversed(names))) or len(names)).encode()):08x}"


def open_cost_file(data: bytes, spec: SessionSpec, options: ReadOptions) -> CostFile:
    """Raise TableNotFoundError if the file has neither the columns that `options` name nor a matrix."""
    value_columns = [*options.cost_columns, *_list_quantity_columns(spec, options)]
    named_columns = (
        options.distance_column,
        options.load_column,
        options.minimum_column,
        options.version_column,
    )
    charge_columns = [column for column in named_columns if column]
    if (charge_columns or options.value_meaning) and spec.needs_curves:
        raise InvalidInputError(
            "value_meaning, distance_column, minimum_column and load_column do not apply to a session with "
            "curves"
        )
    other_columns = [*charge_columns, *list_filter_columns(options)]
    layouts = {
        (*value_columns, *(column for end in layout for column in end), *other_columns): layout
        for layout in options.lane_layouts
    }
    grids = open_grids(data, options)
    has_lane = LaneMatcher(spec, [1], options.lane_separator).has_misplaced_lane
    try:
        tables = find_tables(grids, list(layouts), options, has_lane)
    except TableNotFoundError:
        lanes = LaneMatcher(spec, [1, 1], options.lane_separator)
        candidates = grids if ("cost", "origin", "destination") in layouts else []
        has_costs = bool(ValueMeanings(options.value_meanings).find_meaning("cost", "cost"))
        matrices = [matrix for grid in candidates if (matrix := unpivot_matrix(grid, lanes, has_costs))]
        if not matrices or len(matrices) < len(options.sheets):
            raise
        tables = find_tables(matrices, list(layouts), options)
    titles = {table.grid.title for table in tables}
    return CostFile(
        [
            CostTable(table, len(value_columns), layouts[tuple(table.columns)], spec, options)
            for table in tables
        ],
        [grid for grid in grids if grid.title not in titles],
    )


def _list_quantity_columns(spec: SessionSpec, options: ReadOptions) -> list[str]:
    if spec.needs_curves:
        return [PRICE_COLUMN]
    needs_volumes = spec.needs_volumes or options.duplicates == "weighted-mean"
    return [options.volume_column] if needs_volumes and options.volume_source == "column" else []
