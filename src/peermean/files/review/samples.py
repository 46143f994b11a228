"""The header and first rows of a file's table, which are found without knowing any column's name."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import islice, pairwise
from statistics import median

from peermean.files.costs.lanes import LaneMatcher
from peermean.files.costs.load_dates import find_period_range, has_dates
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, Grid, Row
from peermean.files.readers.dates import LOAD_DATE_RANGE
from peermean.files.readers.grids import open_grids
from peermean.files.readers.headers import MAX_HEADER_ROW, Header, infer_header
from peermean.files.readers.numbers import is_number, is_placeholder, remove_percent_sign
from peermean.files.readers.tables import SAMPLE_ROW_COUNT
from peermean.statistics.spec import SessionSpec

MAX_COLUMN_COUNT = 100


@dataclass(frozen=True)
class TableSample:
    """`rows` are the first ones below `header` that are not empty, each with one cell per column."""

    grid: Grid
    header: Header
    rows: list[Row]
    period: str

    @property
    def indexes(self) -> range:
        return range(min(len(self.header.names), MAX_COLUMN_COUNT))

    def get_name(self, index: int) -> str:
        """Return the name in messages and meanings, as `Table.get_name` does."""
        return self.header.names[index] or f"column {index + 1}"

    def get_label(self, index: int) -> str:
        return self.header.get_label(index) or f"Column {index + 1}"

    @cached_property
    def data_rows(self) -> list[Sequence[Cell]]:
        """The rows with a number and another cell, which are no headings or notes."""
        return [cells for _, cells in self.rows if any(map(is_number, cells)) and sum(map(bool, cells)) > 1]

    @cached_property
    def columns(self) -> list[list[str]]:
        """The texts of each column in `data_rows`, without empty cells and placeholders."""
        return [
            [
                str(row[index]).strip()
                for row in self.data_rows
                if row[index] and not is_placeholder(row[index])
            ]
            for index in self.indexes
        ]

    @cached_property
    def date_indexes(self) -> list[int]:
        dates = find_period_range(self.period) or LOAD_DATE_RANGE
        return [
            index for index in self.indexes if has_dates(self.get_name(index), self.columns[index], dates)
        ]

    @cached_property
    def numeric_indexes(self) -> list[int]:
        return [
            index
            for index, texts in enumerate(self.columns)
            if 2 * sum(is_number(remove_percent_sign(text)) for text in texts) > len(texts)
            and index not in self.date_indexes
        ]


def create_sample(grid: Grid, header: Header, period: str) -> TableSample:
    width = min(len(header.names), MAX_COLUMN_COUNT)
    rows = (row for row in grid.scan_rows() if row[0] > header.row_number and any(row[1]))
    padded_rows: list[Row] = [
        (row_number, [*cells[:width], *[""] * (width - len(cells))])
        for row_number, cells in islice(rows, SAMPLE_ROW_COUNT)
    ]
    return TableSample(grid, header, padded_rows, period)


def infer_sample(data: bytes, spec: SessionSpec, options: ReadOptions) -> TableSample | None:
    """Select the first worksheet with catalog lanes, or the delimiter that gives the most columns."""
    lanes = LaneMatcher(spec, [1], options.lane_separator)

    def has_lane(cells: Sequence[Cell]) -> bool:
        texts = [str(cell).strip() for cell in cells[:MAX_COLUMN_COUNT]]
        return bool(lanes.find_lanes([*texts, *map(", ".join, pairwise(texts))])) or lanes.has_misplaced_lane(
            texts
        )

    candidates: list[tuple[tuple[float, ...], Grid, Header]] = []
    for grid in open_grids(data, options):
        rows = list(islice(grid.scan_rows(), 2 * MAX_HEADER_ROW))
        widths = [len(cells) for _, cells in rows if any(cells)]
        header = infer_header(rows, has_lane)
        if grid.delimiter and widths:
            candidates.append(
                ((median(widths) > 1, sum(map(bool, header.names)), median(widths)), grid, header)
            )
        elif widths:
            has_costs = any(any(map(is_number, cells)) and has_lane(cells) for _, cells in rows)
            candidates.append(((has_costs, len(widths) > 1 and median(widths) > 1), grid, header))
    if not candidates:
        return None
    _, grid, header = max(candidates, key=lambda candidate: candidate[0])
    return create_sample(grid, header, spec.period)
