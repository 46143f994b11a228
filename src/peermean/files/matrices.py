"""Presents a matrix of origins by destinations as a grid with the columns origin, destination and cost."""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice, pairwise

from peermean.errors import InvalidInputError
from peermean.files.alignment import describe_misaligned_row
from peermean.files.cells import Cell, Grid, HiddenCells, Row, normalize_column_name
from peermean.files.headers import MAX_HEADER_ROW
from peermean.files.lanes import LaneMatcher
from peermean.files.numbers import is_number

_ROW_AXIS = re.compile(r"(?P<origin>origins?|orig|from|o)\b|(?:destinations?|dest|to)\b")
_OTHER_QUANTITY = re.compile(r"\b(?:miles?|mileage|km|distances?|transit|volumes?|rpm|cwt)\b", re.I)
_MAX_SCANNED_COLUMN_COUNT = 50


@dataclass(frozen=True)
class _Matrix:
    """`names` is the header row. The column at `label_index` names the other end of each lane."""

    grid: Grid
    header_row_number: int
    names: list[str]
    label_index: int
    has_origin_rows: bool

    def read_rows(self) -> Iterator[Row]:
        ends = ["origin", "destination"] if self.has_origin_rows else ["destination", "origin"]
        yield self.header_row_number, [*ends, "cost"]
        for row_number, cells in self.grid.read_rows():
            texts = _strip_cells(cells)
            if row_number <= self.header_row_number or not any(texts[self.label_index + 1 :]):
                continue
            if any(texts[len(self.names) :]) or (self.grid.delimiter and len(cells) != len(self.names)):
                raise InvalidInputError(describe_misaligned_row(row_number, cells, len(self.names)))
            label = texts[self.label_index]
            for index in range(self.label_index + 1, min(len(cells), len(self.names))):
                is_diagonal_filler = label == self.names[index] and not re.search("[1-9]", texts[index])
                if texts[index] and not is_diagonal_filler:
                    yield row_number, [label, self.names[index], cells[index]]

    def find_hidden_cells(self) -> HiddenCells:
        """A hidden column of the matrix hides a part of the cost column."""
        hidden = self.grid.find_hidden_cells()
        indexes = range(self.label_index + 1, len(self.names))
        return HiddenCells(hidden.row_numbers, {2 for index in indexes if index in hidden.column_indexes})


def unpivot_matrix(grid: Grid, lanes: LaneMatcher) -> Grid | None:
    """Return None unless the names in a row and the labels of the rows below it form a catalog lane."""
    rows = [(number, _strip_cells(cells)) for number, cells in islice(grid.scan_rows(), MAX_HEADER_ROW)]
    rows = [(number, texts) for number, texts in rows if any(texts)]
    for index, ((row_number, names), (_, next_texts)) in enumerate(pairwise(rows)):
        label_index = next(column for column, text in enumerate(next_texts) if text)
        columns = list(filter(None, names[label_index + 1 :]))[:_MAX_SCANNED_COLUMN_COUNT]
        labels = {
            texts[label_index]
            for _, texts in rows[index + 1 :]
            if any(map(is_number, texts[label_index + 1 :]))
        }
        orientations = {
            has_origin_rows
            for label in labels
            for name in columns
            for has_origin_rows, ends in ((True, [label, name]), (False, [name, label]))
            if lanes.find_lane(lanes.join_name(ends)) is not None
        }
        if not orientations:
            continue
        if lanes.has_misplaced_lane(next_texts) or len(set(map(is_number, columns))) > 1:
            return None  # These are data rows of a list with origin and destination columns.
        titles = [
            grid.title or "",
            *(text for _, texts in rows[:index] for text in texts),
            names[label_index],
        ]
        if quantity := _OTHER_QUANTITY.search(" ".join(titles)):
            raise InvalidInputError(
                f"row {row_number}: the matrix has {quantity[0]!r} in its title or sheet name, so it may not "
                "hold costs; remove that word, or set sheet"
            )
        if axis := _ROW_AXIS.match(normalize_column_name(names[label_index])):
            orientations = {bool(axis["origin"])}
        if len(orientations) > 1:
            raise InvalidInputError(
                f"row {row_number}: the rows of the matrix may be origins or destinations; write 'Origin' or "
                "'Destination' above their names"
            )
        matrix = _Matrix(grid, row_number, names, label_index, orientations.pop())
        return Grid(matrix.read_rows, matrix.read_rows, matrix.find_hidden_cells, grid.title)
    return None


def _strip_cells(cells: Sequence[Cell]) -> list[str]:
    return [str(cell).strip() for cell in cells]
