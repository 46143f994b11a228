"""Turns a table's rows into numeric records grouped by catalog lane. Every other row is accounted for."""

import re
from collections import defaultdict
from collections.abc import Sequence
from decimal import Decimal
from typing import cast

from peermean.files import totals
from peermean.files.alignment import AlignmentChecker, describe_misaligned_row
from peermean.files.cells import Cell, Number, Record, quote_cell
from peermean.files.currencies import COMMON_CODES
from peermean.files.dates import DateFormatError
from peermean.files.filters import RowFilter, list_filter_columns
from peermean.files.findings import Findings
from peermean.files.lanes import LaneMatcher
from peermean.files.numbers import NumberFormatError, NumberParser, is_number, is_placeholder
from peermean.files.options import DecimalSeparator, ReadOptions
from peermean.files.tables import normalize_column_name, open_table
from peermean.statistics.spec import SessionSpec

_CURRENCY_COLUMN = re.compile(
    r"(?:.* )?(?:currency|curr?|ccy|währung|devise|moneda|waluta|valuta)(?: code| cd)?"
)
_NOTE = re.compile(
    r".*:$|(?:notes?|source|report|created|generated|printed|exported|page)(?::| [^-]*$)", re.I
)
_TOTAL_ROW = "a total row"


class RecordReader:
    """Reads the cost column and `quantity_column`. Without one, every quantity is 1."""

    def __init__(
        self, data: bytes, spec: SessionSpec, options: ReadOptions, quantity_column: str | None
    ) -> None:
        self.findings = Findings()
        self._spec = spec
        self._options = options
        value_columns = [options.cost_column, *([quantity_column] if quantity_column else [])]
        layouts = {
            (
                *value_columns,
                *(column for end in layout for column in end),
                *list_filter_columns(options),
            ): layout
            for layout in options.lane_layouts
        }
        self.table = table = open_table(data, list(layouts), options)
        part_counts = [len(end) for end in layouts[tuple(table.columns)]]
        self._lane_slice = slice(len(value_columns), len(value_columns) + sum(part_counts))
        self._value_indexes = table.indexes[: len(value_columns)]
        self._lane_indexes = table.indexes[self._lane_slice]
        self._required_length = max(table.indexes) + 1
        self._lanes = LaneMatcher(spec, part_counts, options.lane_separator)
        self._filter = RowFilter(table, options, spec.period)
        self._alignment = AlignmentChecker(table, self.findings)
        self._label_indexes = [index for index in range(len(table.names)) if index not in table.indexes]
        self._currency_index = self._find_currency_column()
        value_cells = (
            cells[index]
            for _, cells in table.read_rows()
            for index in self._value_indexes
            if index < len(cells)
        )
        self._parser = NumberParser(value_cells, self._select_decimal_separator(data))
        self._records: dict[int, list[Record]] = defaultdict(list)
        self._has_selected_row = False
        self._cost_sum = Decimal(0)
        self._unit_quantity = Decimal(1)

    def read_records(self) -> dict[int, list[Record]]:
        """Return the records of each served lane, by catalog index, in file order."""
        counts = self.findings.counts
        for row_number, cells in self.table.read_rows():
            texts = [str(cell).strip() for cell in cells]
            if any(texts):
                counts["row_count" if self._read_row(row_number, cells, texts) else "filtered_row_count"] += 1
        self._alignment.report_suspects()
        if counts["filtered_row_count"] and not self._has_selected_row:
            self.findings.raise_errors()
            raise self._filter.create_no_match_error()
        if self._options.total_rows == "keep":
            return self._records
        lanes = {index: self._remove_totals(index, records) for index, records in self._records.items()}
        return {index: records for index, records in lanes.items() if records}

    def _read_row(self, row_number: int, row: Sequence[Cell], texts: list[str]) -> bool:
        """Return False if the filters exclude the row."""
        padding = [""] * (len(self.table.names) - len(row))
        texts += padding
        cells: Sequence[Cell] = texts
        if self.table.delimiter is None:
            cells = [cell.strip() if isinstance(cell, str) else cell for cell in (*row, *padding)]
        name = self._lanes.join_name([texts[index] for index in self._lane_indexes])
        lane_index = self._lanes.find_lane(name)
        cost_cell = cells[self._value_indexes[0]]
        if lane_index is None and (reason := self._classify_other_row(cells, texts, name)):
            self.findings.skip_row(row_number, row, reason)
            return True
        if self.table.delimiter is not None and not self._check_alignment(row_number, row):
            return True
        if not self._filter.matches_values(cells):
            return False
        label = totals.find_total_label([texts[index] for index in self._label_indexes])
        try:
            if not self._filter.matches_date(cells):
                return False
        except DateFormatError as error:
            if cost_cell != "" and not is_placeholder(cost_cell):
                self._handle_invalid_date(row_number, cells, label, error)
                return True
        self._has_selected_row = True
        if cost_cell == "" and (lane_index is not None or not self._lanes.has_misplaced_lane(cells)):
            self.findings.counts["empty_row_count"] += 1
        elif is_placeholder(cost_cell):
            self.findings.skip_row(row_number, row, f"no {self._options.cost_column}")
        elif lane_index is None:
            self._handle_unknown_lane(row_number, cells, name)
        elif values := self._parse_values(row_number, lane_index, cells):
            self._add_record(row_number, lane_index, cells, values, label)
        return True

    def _check_alignment(self, row_number: int, row: Sequence[Cell]) -> bool:
        if len(row) < self._required_length:
            self.findings.add_error(describe_misaligned_row(row_number, row, len(self.table.names)))
            return False
        return self._alignment.check_row(row_number, row)

    def _classify_other_row(self, cells: Sequence[Cell], texts: list[str], name: str) -> str | None:
        """Return why a row without a catalog lane is no data row, or None if it may be one."""
        cost_index = self._value_indexes[0]
        has_cost = is_number(cells[cost_index])
        if not has_cost and normalize_column_name(texts[cost_index]) == self.table.names[cost_index]:
            return "a repeated header"
        lane_texts = [texts[index] for index in self._lane_indexes]
        if totals.find_total_label(lane_texts, allows_any_suffix=True):
            return _TOTAL_ROW
        if "" in lane_texts and totals.find_total_label(texts, allows_any_suffix=not any(lane_texts)):
            return _TOTAL_ROW
        if _NOTE.match(next(filter(None, texts))) and ("" in lane_texts or _NOTE.match(name)):
            return "a note"
        if not has_cost and not any(map(is_number, cells[:100])):
            is_data_row = is_placeholder(cells[cost_index]) or self._lanes.has_misplaced_lane(cells)
            return None if is_data_row else "a note"
        return None

    def _handle_invalid_date(
        self, row_number: int, cells: Sequence[Cell], label: str | None, error: DateFormatError
    ) -> None:
        cell = cells[cast(int, self._filter.date_index)]
        if label or totals.find_total_label([str(cell)]):
            self.findings.skip_row(row_number, cells, _TOTAL_ROW)
        else:
            self.findings.add_error(
                f"row {row_number}: {self._options.date_column} {quote_cell(cell)} {error}"
            )

    def _handle_unknown_lane(self, row_number: int, cells: Sequence[Cell], name: str) -> None:
        lane_cells = [cells[index] for index in self._lane_indexes]
        cost_cell = cells[self._value_indexes[0]]
        if not any(lane_cells) and self._is_grand_total(cost_cell):
            self.findings.skip_row(row_number, cells, _TOTAL_ROW)
            return
        if "" in lane_cells:
            problem = f"{self.table.columns[self._lane_slice][lane_cells.index('')]} is empty"
        elif not is_number(cost_cell) and self._lanes.has_misplaced_lane(cells):
            problem = "the row's cells are not in the header's columns"
        elif self._options.unknown_lanes == "skip":
            self.findings.skip_row(row_number, cells, "the lane is not in the session's catalog")
            return
        else:
            problem = "the lane is not in the session's catalog; correct it, or set unknown_lanes to skip"
        self.findings.add_error(
            f"row {row_number}, lane {quote_cell(name)}, "
            f"{self._options.cost_column} {quote_cell(cost_cell)}: {problem}"
        )

    def _is_grand_total(self, cell: Cell) -> bool:
        try:
            runs = [totals.Run(self._cost_sum, self.findings.counts["row_count"])]
            return totals.is_sum(self._parser.parse_cell(cell), runs)
        except NumberFormatError:
            return False

    def _parse_values(self, row_number: int, lane_index: int, cells: Sequence[Cell]) -> list[Decimal] | None:
        values: list[Decimal] = []
        currency = self._get_row_currency(cells)
        try:
            for index in self._value_indexes:
                cell = cells[index]
                if values and isinstance(cell, Number) and cell.is_merged_copy:
                    raise NumberFormatError("is in a merged cell; give each row its own value")
                values.append(self._parser.parse_cell(cell, currency))
        except NumberFormatError as error:
            self.findings.add_error(
                f"row {row_number}, lane {self._spec.lane_names[lane_index]!r}: "
                f"{self.table.columns[len(values)]} {quote_cell(cell)} {error}"
            )
            return None
        return values

    def _add_record(
        self,
        row_number: int,
        lane_index: int,
        cells: Sequence[Cell],
        values: list[Decimal],
        label: str | None,
    ) -> None:
        self._cost_sum += values[0]
        record = Record(
            row_number,
            values[0],
            values[1] if len(values) > 1 else self._unit_quantity,
            _get_displayed_decimals(cells[self._value_indexes[0]]),
            _get_displayed_decimals(cells[self._value_indexes[-1]]),
            cells.count(""),
            label,
        )
        self._records[lane_index].append(record)

    def _remove_totals(self, lane_index: int, records: list[Record]) -> list[Record]:
        if len(records) == 1 and records[0].label is None:
            return records
        lane = self._spec.lane_names[lane_index]
        indexes, contradicted_indexes = totals.find_subtotals(records, self._spec.needs_curves)
        for record in (records[index] for index in contradicted_indexes):
            self.findings.add_error(
                f"row {record.row_number}, lane {lane!r}: the row has the label {record.label!r}, but "
                f"{record.cost:f} is not the total of the lane's other rows; delete the row, or set "
                "total_rows to keep"
            )
        for record in (records[index] for index in sorted(indexes)):
            self.findings.skip_row(
                record.row_number, [lane, record.label or "", f"{record.cost:f}"], _TOTAL_ROW
            )
        return [record for index, record in enumerate(records) if index not in indexes]

    def _find_currency_column(self) -> int | None:
        """Of several currency columns, the nearest to the cost applies."""
        names, cost_index = self.table.names, self._value_indexes[0]
        indexes = [index for index, name in enumerate(names) if _CURRENCY_COLUMN.fullmatch(name)]
        return min(indexes, key=lambda index: abs(index - cost_index - 0.1), default=None)

    def _get_row_currency(self, cells: Sequence[Cell]) -> str:
        """Without a named currency column, a code right after the cost counts as the cost's currency."""
        if self._currency_index is not None:
            return str(cells[self._currency_index])
        index = self._value_indexes[0] + 1
        is_code = index < len(cells) and cells[index] in COMMON_CODES and index not in self.table.indexes
        return str(cells[index]) if is_code else ""

    def _select_decimal_separator(self, data: bytes) -> DecimalSeparator | None:
        """In an unquoted `lane,cost` file, `1.234` is a fraction if the session admits three decimals."""
        is_plain_csv = data.startswith(b"lane,cost") and b'"' not in data
        return self._options.decimal_separator or ("." if is_plain_csv and self._spec.decimals >= 3 else None)


def _get_displayed_decimals(cell: Cell) -> int | None:
    if isinstance(cell, str):
        return None
    return 0 if cell.is_formula else cell.format.decimals
