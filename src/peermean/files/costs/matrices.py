"""Presents a matrix of origins by destinations as a grid with the columns origin, destination and cost."""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice, pairwise, takewhile

from peermean.errors import InvalidInputError
from peermean.files.costs.alignment import NOTE_COLUMN, describe_misaligned_row
from peermean.files.costs.lanes import LaneMatcher
from peermean.files.costs.vocabulary import PIVOT_CAPTION, classify_value
from peermean.files.readers.cells import Cell, Grid, HiddenCells, Number, Row, normalize_column_name
from peermean.files.readers.headers import MAX_HEADER_ROW
from peermean.files.readers.numbers import has_currency, is_number, is_placeholder

COST_WORD = re.compile(r"cost|rate|price|amount|charge|total|line ?haul")
OTHER_QUANTITY = re.compile(r"\b(?:miles?|mileage|km|distances?|transit|volumes?|rpm|cwt)\b", re.I)

_AXIS = re.compile(r"\b(?:(?P<origin>origins?|orig|from|o)|destinations?|dest|to|d)\b")
_RIGHT_ARROW = re.compile("[>\u2192\u21d2\u25b6\u25ba\u2794\u27a1\u27f6]")
_ROW_MARK = re.compile(r"[\u2193\u21d3\u25bc\u2b07]|\b(?:rows|down)\b|\(row\)")
_COLUMN_MARK = re.compile(rf"{_RIGHT_ARROW.pattern}|\b(?:columns|cols|across)\b|\(col(?:umn)?\)")
_MAX_SCANNED_COLUMN_COUNT = 50
_MAX_SCANNED_CELL_COUNT = 5000
_CENTS = re.compile(r"[.,][0-9]{2}$")


@dataclass(frozen=True)
class _Matrix:
    """`names` is the header row. The column at `label_index` names the other end of each lane."""

    grid: Grid
    header_row_number: int
    names: list[str]
    label_index: int
    has_origin_rows: bool

    def read_rows(self) -> Iterator[Row]:
        yield from takewhile(lambda row: row[0] < self.header_row_number, self.grid.read_rows())
        ends = ["origin", "destination"] if self.has_origin_rows else ["destination", "origin"]
        yield self.header_row_number, [*ends, "cost"]
        yield from self.read_cost_rows()

    def read_cost_rows(self) -> Iterator[Row]:
        indexes = _list_cost_indexes(self.names, self.label_index)
        for row_number, cells, texts in self._read_data_rows(indexes):
            label = texts[self.label_index]
            for index in indexes:
                is_diagonal_filler = label == self.names[index] and not re.search("[1-9]", texts[index])
                if texts[index] and not is_diagonal_filler:
                    yield row_number, [label, self.names[index], cells[index]]

    def _read_data_rows(self, indexes: list[int]) -> Iterator[tuple[int, Sequence[Cell], list[str]]]:
        """Yield each row's number, cells and padded texts. No amount may follow a header with other names."""
        width, other_header_row_number = len(self.names), None
        for row_number, cells in self.grid.read_rows():
            texts = _strip_cells(cells) + [""] * (width - len(cells))
            values = [texts[index] for index in indexes if texts[index]]
            if row_number <= self.header_row_number or not values or texts == self.names:
                continue
            if any(texts[width:]) or (self.grid.delimiter and len(cells) != width):
                raise InvalidInputError(describe_misaligned_row(row_number, cells, width))
            has_amounts = any(map(is_number, values)) or all(map(is_placeholder, values))
            if not has_amounts or texts[self.label_index] == self.names[self.label_index]:
                other_header_row_number = row_number
            elif other_header_row_number:
                raise InvalidInputError(
                    f"row {other_header_row_number} may be the header of a second matrix, with other "
                    "columns; give both the same columns, or remove that row"
                )
            yield row_number, cells, texts

    def find_hidden_cells(self) -> HiddenCells:
        """A hidden column of the matrix hides a part of the cost column."""
        hidden = self.grid.find_hidden_cells()
        indexes = _list_cost_indexes(self.names, self.label_index)
        return HiddenCells(hidden.row_numbers, {2 for index in indexes if index in hidden.column_indexes})


def unpivot_matrix(grid: Grid, lanes: LaneMatcher, has_costs: bool) -> Grid | None:
    """Return None unless the names in a row and the labels of the rows below it form a catalog lane.

    `has_costs` is set if the member has declared that the values are costs.
    """
    rows = [(number, _strip_cells(cells)) for number, cells in islice(grid.scan_rows(), MAX_HEADER_ROW)]
    rows = [(number, texts) for number, texts in rows if any(texts)]
    for index, ((row_number, names), (_, next_texts)) in enumerate(pairwise(rows)):
        label_index = _find_label_index(names, next_texts)
        indexes = _list_cost_indexes(names, label_index)[:_MAX_SCANNED_COLUMN_COUNT]
        columns = [names[column] for column in indexes if names[column]]
        labels = {
            texts[label_index]
            for _, texts in rows[index + 1 :]
            if label_index < len(texts) and any(map(is_number, texts))
        }
        orientations = {
            has_origin_rows
            for label in labels
            for name in columns
            for has_origin_rows, ends in ((True, [label, name]), (False, [name, label]))
            if lanes.find_lane(ends) is not None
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
        if quantity := OTHER_QUANTITY.search(" ".join(titles)):
            raise InvalidInputError(
                f"row {row_number}: the matrix has {quantity[0]!r} in its title or sheet name, so it may not "
                "hold costs; remove that word, or set sheet"
            )
        if not has_costs and (caption := next(filter(_is_other_aggregate, titles), None)):
            raise InvalidInputError(
                f"row {row_number}: the matrix has {caption[:80]!r}, which may not be the cost of one load; "
                "summarize the costs by their average, or set value_meaning to 'cost=count' if it is"
            )
        next_label = "".join(next_texts[label_index : label_index + 1])
        has_heading = not any(next_texts[label_index + 1 :] + next_texts[:label_index]) and not any(
            lanes.find_lanes([next_label, name]) for name in columns
        )
        # Below a heading, as in a pandas pivot table, the corner may name the columns.
        row_axis = next_label if has_heading else names[label_index]
        side_texts = [text for _, texts in rows[index:] for text in texts[:label_index]]
        has_side_axis = any(_AXIS.fullmatch(normalize_column_name(text)) for text in side_texts)
        if not has_side_axis and (has_origin_rows := _parse_row_axis(row_axis)) is not None:
            orientations = {has_origin_rows}
        if len(orientations) > 1:
            raise InvalidInputError(
                f"row {row_number}: the rows of the matrix may be origins or destinations; write 'Origin' or "
                "'Destination', and nothing else, directly above their names"
            )
        matrix = _Matrix(grid, row_number, names, label_index, orientations.pop())
        cells = (row[-1] for _, row in islice(matrix.read_cost_rows(), _MAX_SCANNED_CELL_COUNT))
        has_money = any(map(_is_money, cells))
        if not (has_costs or has_money or COST_WORD.search(" ".join(titles).lower())):
            raise InvalidInputError(
                f"row {row_number}: the matrix may hold distances, because it has no currency and no cents; "
                "if it holds costs, write 'Cost' in its title or sheet name, or set value_meaning to "
                "'cost=count'"
            )
        return Grid(matrix.read_rows, matrix.read_rows, matrix.find_hidden_cells, grid.title)
    return None


def _is_other_aggregate(title: str) -> bool:
    """Whether `title` names a pivot table's values, and they are no means of whole costs."""
    match = PIVOT_CAPTION.fullmatch(normalize_column_name(title))
    return bool(match and (not match["mean"] or classify_value(match["field"], "type") == "surcharge"))


def _parse_row_axis(text: str) -> bool | None:
    """Return whether the cell above the rows' names calls them origins, or None if it does not decide that.

    Of two axes, marks name the rows' one, or it is first on the last line. People also write `To/From` above
    origins, so such a cell only confirms the usual orientation.
    """
    lines = [normalize_column_name(line) for line in text.splitlines()]
    axes = [[bool(match["origin"]) for match in _AXIS.finditer(line)] for line in lines]
    if not any(map(_AXIS.match, lines)):
        return None
    if len({axis for line in axes for axis in line}) > 1:
        return _apply_axis_marks(text.lower(), next(filter(None, reversed(axes)))[0] or None)
    return None if _RIGHT_ARROW.search(text) else next(filter(None, axes))[0]


def _apply_axis_marks(text: str, default: bool | None) -> bool | None:
    """Two marks apply to the two axes in order. A single one can apply only to the first axis."""
    axes, row_mark, column_mark = (
        list(_AXIS.finditer(text)),
        _ROW_MARK.search(text),
        _COLUMN_MARK.search(text),
    )
    if not (mark := row_mark or column_mark):
        return default
    if len(axes) != 2 or len(_COLUMN_MARK.findall(text)) > 1:
        return None
    if row_mark and column_mark:
        return bool(axes[column_mark.start() < row_mark.start()]["origin"])
    is_on_first_axis = re.search(r"[/\\|\n]", text[mark.end() : axes[1].start()])
    if row_mark:
        return bool(axes[0]["origin"]) if is_on_first_axis else None
    return None if is_on_first_axis else default


def _is_money(cell: Cell) -> bool:
    displays_cents = isinstance(cell, Number) and cell.format.decimals == 2
    return displays_cents or has_currency(cell) or bool(_CENTS.search(str(cell)))


def _find_label_index(names: list[str], first_row: list[str]) -> int:
    """Return the column that is named as an axis, or else the first with a value."""
    indexes = [index for index, name in enumerate(names) if name.lower() in ("origin", "destination")]
    return indexes[0] if indexes else next(index for index, text in enumerate(first_row) if text)


def _list_cost_indexes(names: list[str], label_index: int) -> list[int]:
    is_last = label_index == len(names) - 1
    indexes = range(label_index) if is_last else range(label_index + 1, len(names))
    return [index for index in indexes if not NOTE_COLUMN.fullmatch(names[index].lower())]


def _strip_cells(cells: Sequence[Cell]) -> list[str]:
    return [str(cell).strip() for cell in cells]
