"""Turns a table's rows into numeric records grouped by catalog lane. Every other row is accounted for."""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from decimal import Decimal
from itertools import compress
from typing import cast
from zlib import crc32

from peermean.files.costs import totals
from peermean.files.costs.alignment import AlignmentChecker, check_quoting, describe_misaligned_row
from peermean.files.costs.amount_columns import AmountColumnChecker
from peermean.files.costs.captions import CaptionChecker
from peermean.files.costs.charge_columns import ChargeColumns
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.currency_columns import CurrencyColumns
from peermean.files.costs.filters import FilterGapChecker, RowFilter
from peermean.files.costs.findings import MAX_SHOWN_ROW_COUNT, Findings
from peermean.files.costs.footers import FooterChecker
from peermean.files.costs.headings import Headings, is_group_name
from peermean.files.costs.load_dates import LoadDateChecker
from peermean.files.costs.load_numbers import LineNumberChecker, NumberSeriesChecker
from peermean.files.costs.load_versions import find_replaced_rows
from peermean.files.costs.partial_loads import HIDDEN, OUTSIDE_DATES, RemovedRowCollector
from peermean.files.costs.side_tables import SideTableChecker
from peermean.files.costs.validity import ValidityChecker, names_expiry
from peermean.files.costs.vocabulary import REPORT_LINE
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import (
    UNCALCULATED_FORMULA,
    Cell,
    HiddenCells,
    Record,
    is_merged_copy,
    quote_cell,
    quote_cells,
)
from peermean.files.readers.dates import DateFormatError, parse_possible_dates
from peermean.files.readers.numbers import (
    UNCALCULATED_FORMULA_PROBLEM,
    NumberFormatError,
    NumberParser,
    is_number,
    is_placeholder,
)
from peermean.statistics.spec import SessionSpec

_NONZERO_DIGIT = re.compile("[1-9]")
_PAYMENT = re.compile(r"payment(?: received| sent)?|remittance|zahlung", re.I)
_NOTE = re.compile(rf".*:$|notes?(?::| [^-]*$)|{REPORT_LINE.pattern}", re.I)


class RecordReader:
    """Appends the rows of `source` to `records`, by catalog index. `named_lanes` includes filtered rows."""

    def __init__(
        self,
        source: CostTable,
        spec: SessionSpec,
        options: ReadOptions,
        parser: NumberParser,
        findings: Findings,
        records: dict[int, list[Record]],
        footers: FooterChecker,
    ) -> None:
        self._table = table = source.table
        self._findings = findings
        self.filter = RowFilter(table, options, spec.period)
        self.has_selected_row = False
        self._is_first_table = False
        self.named_lanes: set[int] = set()
        self._source = source
        self._spec = spec
        self._options = options
        self._parser = parser
        self._records = records
        self._cost_indexes = source.cost_indexes
        self._lane_indexes = source.lane_indexes
        self._lanes = source.lanes
        self._alignment = AlignmentChecker(
            table, findings, source.cost_indexes, options.decimal_separator == "."
        )
        self._charges = ChargeColumns(source, options, spec.currency)
        findings.has_load_numbers |= self._charges.has_load_numbers
        self._hidden = HiddenCells() if options.hidden_cells == "keep" else table.grid.find_hidden_cells()
        self._label_indexes = [
            index
            for index in range(len(table.names))
            if index not in table.indexes or index == self._charges.load_index
        ]
        meanings, number_index = ValueMeanings(options.value_meanings), self._charges.number_index
        self.series = NumberSeriesChecker(source, number_index, options, meanings)
        self._currencies = CurrencyColumns(table, source.cost_indexes, meanings)
        self.captions = CaptionChecker(table, source.cost_indexes, spec.currency, options, spec.cost_includes)
        self._headings = Headings(source, options, meanings, spec.period)
        self._amounts = AmountColumnChecker(source, spec, options, meanings, self._charges)
        self._validity = ValidityChecker(table, options, meanings, spec.period)
        self._dates = LoadDateChecker(source, self._charges.load_index, options, meanings, spec.period)
        self.removed_rows = RemovedRowCollector(source, self._charges, spec, options, findings)
        self._replaced_rows = find_replaced_rows(source, options)
        self._footers = footers
        self._other_header_error: str | None = None
        self._filter_gaps = FilterGapChecker(
            table, self.filter, self._charges.load_index if options.load_column else None
        )
        self._side_tables = SideTableChecker(source, spec, options, findings)
        self._line_numbers = LineNumberChecker(table, self._charges.load_index is not None, options)
        self._points_without_cost: dict[int, int] = {}
        self._load_id = ""
        """The latest text in `load_column`. A row without one may continue that load."""
        self._cost_sum = Decimal(0)
        self._grand_total_rows: set[int] = set()
        self._unit_quantity = Decimal(1)

    def read_rows(self) -> None:
        for index in self._source.value_indexes:
            if index in self._hidden.column_indexes:
                self._findings.add_error(
                    f"column {self._table.names[index]!r} is hidden; unhide it, name a visible column, "
                    "or set hidden_cells to keep"
                )
        self.captions.check_titles()
        self._footers.add_titles(self._table)
        self._is_first_table = not self._findings.last_row_number
        for row_number, cells in self._table.grid.read_rows():
            check_quoting(self._table, row_number, cells, self._lanes)
            texts = [str(cell).strip() for cell in cells]
            if any(texts) and row_number > self._table.header.row_number:
                self._findings.last_row_number = row_number
                self._findings.counts["row_count"] += self._read_row(row_number, cells, texts)
        for row_number, cells, is_sum in self._headings.list_group_rows():
            if is_sum or row_number in self._grand_total_rows:
                self._findings.skip_row(row_number, cells, totals.TOTAL_ROW)
            elif self.filter.matches_values(cells):
                self._handle_unknown_lane(row_number, cells)
        if not self._spec.needs_curves:
            self._amounts.report_suspects(self._findings)
            self.captions.check_minimum(self._amounts.unread.lowest_computed_cost)
            self._headings.report_suspects(self._findings)
            self.series.report_suspects(self._records, self._findings)
            self._validity.report_suspects(self._findings)
            self._dates.report_suspects(self._findings)
        if self.filter.last_date and not names_expiry(self._table, cast(int, self.filter.date_index)):
            self._findings.add_load_date(self.filter.last_date, cast(str, self._options.date_column))
        self._side_tables.report_suspects(self._records)
        self._alignment.report_suspects()
        self._line_numbers.report_suspects(self._findings)
        self._filter_gaps.report_suspects(self._findings)
        for lane_index, row_number in self._points_without_cost.items():
            if lane_index in self._records:
                self._findings.add_error(
                    f"row {row_number}, lane {self._spec.lane_names[lane_index]!r}: a point of the curve has "
                    "an empty cost or a placeholder, which may stand for 0; write 0 in a plain format, or "
                    "remove the row"
                )

    def _read_row(self, row_number: int, row: Sequence[Cell], texts: list[str]) -> bool:
        """Return False if the filters exclude the row."""
        padding = [""] * (len(self._table.names) - len(row))
        texts += padding
        cells: Sequence[Cell] = texts
        if self._table.delimiter is None:
            cells = [cell.strip() if type(cell) is str else cell for cell in (*row, *padding)]
        lane_texts = self._source.read_lane_texts(texts)
        name, lane_index = self._lanes.join_name(lane_texts), self._lanes.find_lane(lane_texts)
        cost_cell = cells[self._cost_indexes[0]]
        self._side_tables.check_row(row_number, cells, lane_index)
        load_id = texts[cast(int, self._charges.load_index)] if self._options.load_column else ""
        self._load_id = load_id or self._load_id
        if lane_index is not None:
            self.named_lanes.add(lane_index)
            self._footers.add_data_row()
            self._headings.add_data_row(texts, cost_cell, lane_index)
            if self._other_header_error:
                self._findings.add_error(self._other_header_error)
                self._other_header_error = None
        elif self._reject_missing_result(row_number, cells, self._lane_indexes) or self._read_header_row(
            row_number, cells, texts
        ):
            return True
        elif reason := self._classify_other_row(cells, texts, name):
            self._findings.skip_row(row_number, row, reason)
            self._read_caption(row_number, texts, reason == totals.TOTAL_ROW)
            with suppress(DateFormatError):
                if load_id and self.filter.matches_values(cells) and not self.filter.matches_date(cells):
                    self._add_row_outside_dates(row_number, None, texts)
            return True
        elif is_number(cost_cell) and (not any(lane_texts) or is_group_name(name)):
            if self._is_group_row(cells, texts):
                self._read_caption(row_number, texts, False)
                self._headings.add_group_row(row_number, cells)
                if not any(lane_texts) and self._is_grand_total(cost_cell):
                    self._grand_total_rows.add(row_number)
                return True
        elif cost_cell == "":
            self._read_caption(row_number, texts, False)
        else:
            self._footers.add_data_row()
            self._headings.add_data_row(texts, cost_cell, None)
        if row_number in self._replaced_rows:
            self._findings.skip_row(row_number, row, "an earlier version of its load")
            return True
        if self._table.delimiter is not None and not self._check_alignment(row_number, row):
            return True
        if self._reject_missing_result(row_number, cells, self.filter.column_indexes):
            return True
        is_match = self.filter.matches_values(cells)
        if self._options.filter_column and lane_index is not None and not _has_no_amount(cost_cell):
            self._filter_gaps.add_row(row_number, texts, is_match)
        is_load_row = lane_index is not None or not any(lane_texts)
        if not is_match:
            index = self.filter.find_mismatch(texts)
            self._findings.filter_row(row_number, texts, f"{self._table.get_name(index)} is not selected")
            if is_load_row:
                self.removed_rows.add_row(row_number, lane_index, texts, self._load_id, index)
            return False
        label = totals.find_total_label([texts[index] for index in self._label_indexes])
        try:
            if not self.filter.matches_date(cells, bool(_NONZERO_DIGIT.search(str(cost_cell)))):
                self._findings.filter_row(row_number, texts, "outside the date range")
                self._add_row_outside_dates(row_number, lane_index, texts)
                return False
        except DateFormatError as error:
            if cost_cell != "" and not is_placeholder(cost_cell):
                self._handle_invalid_date(row_number, cells, label, error)
                return True
        self.has_selected_row = True
        if self._is_first_table and len(self._findings.selected_rows) < MAX_SHOWN_ROW_COUNT:
            self._findings.selected_rows.append((row_number, cells))
        if row_number in self._hidden.row_numbers and self._options.hidden_cells == "skip":
            self._findings.skip_row(row_number, row, "a hidden row")
            if is_load_row:
                self.removed_rows.add_row(row_number, lane_index, texts, self._load_id, HIDDEN)
            return True
        if not label and (lane_index is not None or (load_id and not any(lane_texts))):
            self._amounts.add_row(row_number, cells, texts)
        if lane_index is not None and (not _has_no_amount(cost_cell) or self._has_surcharge(cells)):
            self._add_record(row_number, lane_index, cells, texts, label, len(row))
        elif cost_cell == "" and (lane_index is not None or not self._has_unassigned_value(cells)):
            if self._spec.needs_curves and lane_index is not None and cells[self._source.value_indexes[-1]]:
                self._points_without_cost.setdefault(lane_index, row_number)
            self.series.add_empty_row(row_number, texts)
            self._findings.counts["empty_row_count"] += 1
        elif is_placeholder(cost_cell):
            if self._spec.needs_curves and lane_index is not None:
                self._points_without_cost.setdefault(lane_index, row_number)
            self._findings.skip_row(row_number, row, f"no {self._options.cost_name}")
        else:
            self._handle_unknown_lane(row_number, cells)
        return True

    def _is_group_row(self, cells: Sequence[Cell], texts: list[str]) -> bool:
        """A row with a date, or with a value that a filter excludes, is a transaction without a lane."""
        if self.filter.date_index is not None and parse_possible_dates(texts[self.filter.date_index]):
            return False
        return self.filter.matches_values(cells) or not any(
            texts[index] for index in self.filter.column_indexes
        )

    def _read_caption(self, row_number: int, texts: list[str], is_total: bool) -> None:
        """Account for the texts of a row without a catalog lane."""
        self._findings.last_caption_row_number = row_number
        self.captions.check_row(row_number, texts, not self.named_lanes and not is_total)
        if is_total:
            self._headings.add_total_row(texts)
            self._footers.add_total(self._source, row_number, texts)
            return
        self._footers.add_note(row_number, texts)
        if not REPORT_LINE.match(next(filter(None, texts))):
            self._headings.add_heading(texts)
            self.series.add_remark(row_number, next(filter(None, texts)))

    def _add_row_outside_dates(self, row_number: int, lane_index: int | None, texts: list[str]) -> None:
        """Record the row if it may be a charge of a load with other rows inside the date range."""
        has_lane = all(texts[index] for index in self._lane_indexes)
        is_foreign = lane_index is None and (has_lane or any(map(_PAYMENT.fullmatch, texts)))
        is_hidden = row_number in self._hidden.row_numbers and self._options.hidden_cells == "skip"
        if not (is_foreign or is_hidden):
            self.removed_rows.add_row(row_number, lane_index, texts, self._load_id, OUTSIDE_DATES)

    def _reject_missing_result(self, row_number: int, cells: Sequence[Cell], indexes: Iterable[int]) -> bool:
        """Return True, after adding an error, if a row with a cost has an uncalculated cell at `indexes`."""
        for index in indexes:
            if cells[index] == UNCALCULATED_FORMULA and not _has_no_amount(cells[self._cost_indexes[0]]):
                self._findings.add_error(
                    f"row {row_number}: {self._table.names[index]} {UNCALCULATED_FORMULA_PROBLEM}"
                )
                return True
        return False

    def _read_header_row(self, row_number: int, cells: Sequence[Cell], texts: list[str]) -> bool:
        """Return whether a row without a catalog lane is a header. No lane may follow one that differs."""
        if self._table.repeats_header(texts, self._table.indexes):
            if len(self._table.header.rows) == 1:  # Otherwise the row above may have named other groups.
                self._other_header_error = None
            self._findings.skip_row(row_number, cells, "a repeated header")
            return True
        has_lane_texts = all(texts[index] for index in self._lane_indexes)
        is_header = has_lane_texts and self._table.repeats_header(texts, self._lane_indexes)
        cost_cell = cells[self._cost_indexes[0]]
        if not is_header and (is_number(cost_cell) or any(map(is_number, cells[:100]))):
            return False
        error = (
            f"row {row_number} ({quote_cells(filter(None, texts[:10]))}) is the header of a second table, "
            "with other columns; give both tables the same columns, or remove one"
        )
        if self._table.has_columns(texts):
            self._findings.add_error(error)
            return True
        is_below_data = bool(self._records or self.named_lanes)
        has_names = has_lane_texts and not _has_no_amount(cost_cell) and not any(map(_NOTE.match, texts))
        if is_header or (is_below_data and has_names and not self._lanes.has_misplaced_lane(cells)):
            self._other_header_error = error
        return False

    def _check_alignment(self, row_number: int, row: Sequence[Cell]) -> bool:
        if len(row) < self._source.required_length:
            self._findings.add_error(describe_misaligned_row(row_number, row, len(self._table.names)))
            return False
        return self._alignment.check_row(row_number, row)

    def _classify_other_row(self, cells: Sequence[Cell], texts: list[str], name: str) -> str | None:
        """Return why a row without a catalog lane is no data row, or None if it may be one."""
        cost_index = self._cost_indexes[0]
        has_cost = is_number(cells[cost_index])
        lane_texts = [texts[index] for index in self._lane_indexes]
        if totals.find_total_label(lane_texts, allows_any_suffix=True):
            return totals.TOTAL_ROW
        if "" in lane_texts and totals.find_total_label(texts, allows_any_suffix=not any(lane_texts)):
            return totals.TOTAL_ROW
        if _NOTE.match(next(filter(None, texts))) and ("" in lane_texts or _NOTE.match(name)):
            return "a note"
        if not has_cost and not any(map(is_number, cells[:100])):
            is_data_row = is_placeholder(cells[cost_index]) or self._lanes.has_misplaced_lane(cells)
            return None if is_data_row else "a note"
        return None

    def _handle_invalid_date(
        self, row_number: int, cells: Sequence[Cell], label: str | None, error: DateFormatError
    ) -> None:
        cell = cells[cast(int, self.filter.date_index)]
        if label or totals.find_total_label([str(cell)]):
            self._findings.skip_row(row_number, cells, totals.TOTAL_ROW)
        else:
            self._findings.add_error(
                f"row {row_number}: {self._options.date_column} {quote_cell(cell)} {error}"
            )

    def _handle_unknown_lane(self, row_number: int, cells: Sequence[Cell]) -> None:
        lane_cells = [cells[index] for index in self._lane_indexes]
        name = self._lanes.join_name(self._source.read_lane_texts([str(cell) for cell in cells]))
        cost_cell = cells[self._cost_indexes[0]]
        if "" in lane_cells:
            problem = f"{self._source.lane_columns[lane_cells.index('')]} is empty"
        elif not is_number(cost_cell) and self._lanes.has_misplaced_lane(cells):
            problem = "the row's cells are not in the header's columns"
        elif self._options.unknown_lanes == "skip":
            self._findings.skip_row(row_number, cells, "the lane is not in the session's catalog")
            return
        else:
            problem = "the lane is not in the session's catalog; correct it, or set unknown_lanes to skip"
        self._findings.add_error(
            f"row {row_number}, lane {quote_cell(name)}, "
            f"{self._options.cost_name} {quote_cell(cost_cell)}: {problem}"
        )

    def _is_grand_total(self, cell: Cell) -> bool:
        try:
            runs = [totals.Run(self._cost_sum, self._findings.counts["row_count"])]
            return totals.is_sum(self._parser.parse_cell(cell), runs)
        except NumberFormatError:
            return False

    def _parse_values(self, row_number: int, lane_index: int, cells: Sequence[Cell]) -> list[Decimal] | None:
        """A cost column other than the first may be empty, as for a load without a surcharge."""
        values: list[Decimal] = []
        try:
            for index in self._source.value_indexes:
                cell, currency = cells[index], self._currencies.get_currency(cells, index)
                is_omitted = len(values) < len(self._cost_indexes) and _is_omitted_term(cell)
                is_omitted = is_omitted and (bool(values) or self._charges.is_credit_row(cells))
                if values and not is_omitted and is_merged_copy(cell):
                    raise NumberFormatError("is in a merged cell; give each row its own value")
                if not is_omitted and index in self._charges.rate_meanings:
                    cell = self._charges.read_rate(index, cell)
                values.append(Decimal(0) if is_omitted else self._parser.parse_cell(cell, currency))
        except NumberFormatError as error:
            self._findings.add_error(
                f"row {row_number}, lane {self._spec.lane_names[lane_index]!r}: "
                f"{self._table.columns[len(values)]} {quote_cell(cell)} {error}"
            )
            return None
        return values

    def _has_unassigned_value(self, cells: Sequence[Cell]) -> bool:
        """Whether a row without a catalog lane and a first cost continues a load or the header."""
        is_subheader = not self.named_lanes and not any(cells[index] for index in self._lane_indexes)
        return (
            self._has_surcharge(cells)
            or (is_subheader and is_number(cells[self._source.value_indexes[-1]]))
            or self._lanes.has_misplaced_lane(cells)
        )

    def _has_surcharge(self, cells: Sequence[Cell]) -> bool:
        return any(_NONZERO_DIGIT.search(str(cells[index])) for index in self._cost_indexes[1:])

    def _add_record(
        self,
        row_number: int,
        lane_index: int,
        cells: Sequence[Cell],
        texts: list[str],
        label: str | None,
        row_length: int,
    ) -> None:
        values = self._parse_values(row_number, lane_index, cells)
        if values is None:
            return
        quantity = values.pop() if len(values) > len(self._cost_indexes) else self._unit_quantity
        labels = self._headings.labels
        if self._table.delimiter is None:
            labels = [*labels, *self._charges.apply_strikethrough(cells, values)]
        try:
            is_multiplied = self._charges.convert_amounts(values, cells, self._parser)
            minimum = self._charges.parse_minimum(cells, self._parser)
        except NumberFormatError as error:
            self._findings.add_error(f"row {row_number}: {self._options.cost_name} {error}")
            return
        first_index = next(compress(self._cost_indexes, values), self._cost_indexes[0])  # 0 has no unit.
        marks = self._charges.find_marks(texts, cells[first_index], labels)
        record = Record(
            row_number,
            sum(values[1:], values[0]),
            quantity,
            0 if is_multiplied else _get_displayed_decimals(cells, self._cost_indexes),
            _get_displayed_decimals(cells, self._source.value_indexes[-1:]),
            cells.count(""),
            label,
            self._findings.sheet,
            marks,
            "" if self._charges.load_index is None else texts[self._charges.load_index],
            self._charges.parse_multiplier(cells, marks, self._parser),
            row_number in self._hidden.row_numbers,
            self._charges.get_reference(texts),
            tuple(values) if len(values) > 1 else (),
            self._charges.find_part_units(cells),
            is_merged_copy(cells[self._cost_indexes[0]]),
            minimum=minimum,
            is_converted=is_multiplied and self._charges.converts_first_column,
        )
        self._cost_sum += record.cost
        date_text = "" if self.filter.date_index is None else texts[self.filter.date_index]
        self._findings.row_keys.append(crc32(f"{lane_index} {date_text!a}".encode()))
        self.series.add_record(lane_index, record, texts)
        self._validity.add_record(lane_index, record, texts)
        self._dates.add_record(record, texts)
        self._amounts.unread.add_record(record, cells, self._spec.lanes[lane_index])
        if "skip" in marks.kinds:
            self.removed_rows.add_skipped_record(lane_index, record)
        self._line_numbers.add_record(lane_index, record, texts)
        self._records.setdefault(lane_index, []).append(record)
        if self._table.delimiter == ",":
            self._alignment.check_record(record, cells, row_length, self._spec.lanes[lane_index])


def _has_no_amount(cell: Cell) -> bool:
    return cell == "" or is_placeholder(cell)


def _is_omitted_term(cell: Cell) -> bool:
    """`#N/A` is a failed lookup, whose amount is unknown and not zero."""
    return _has_no_amount(cell) and not str(cell).startswith("#")


def _get_displayed_decimals(cells: Sequence[Cell], indexes: Sequence[int]) -> int | None:
    """Return the most decimals that a numeric cell at `indexes` displays, or None if one is text."""
    decimals = 0
    for index in indexes:
        cell = cells[index]
        if isinstance(cell, str):
            if len(indexes) == 1 or not _has_no_amount(cell):
                return None
        elif not cell.is_formula:
            stored_decimals = -cast(int, cell.value.as_tuple().exponent)
            decimals = max(
                decimals, stored_decimals if cell.format.decimals is None else cell.format.decimals
            )
    return decimals
