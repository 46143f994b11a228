"""Detects a load of which some rows are left out, so that the rest would count as a whole load."""

from collections.abc import Sequence
from decimal import Decimal
from functools import cache, lru_cache

from peermean.files.costs.charge_columns import ChargeColumns
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings, RemovedRow
from peermean.files.costs.label_columns import CACHE_SIZE
from peermean.files.costs.loads import is_load_number
from peermean.files.costs.problems import Answer, create_meaning_answer
from peermean.files.costs.totals import find_total_label
from peermean.files.costs.unread_amounts import reviews_charges
from peermean.files.costs.vocabulary import VOID_COLUMN, VOID_WORD, classify_column, classify_value
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Record, describe_rows, format_row_number, normalize_column_name
from peermean.files.readers.numbers import parse_possible_values
from peermean.statistics.spec import SessionSpec


class RemovedRowCollector:
    """Adds the rows that may be a part of a load to `findings.removed_rows`. A cancelled row is none.

    To leave out a type of charge is a choice, which is questioned only if all charges are to be reviewed.
    """

    def __init__(
        self,
        source: CostTable,
        charges: ChargeColumns,
        spec: SessionSpec,
        options: ReadOptions,
        findings: Findings,
    ) -> None:
        self._table, self._cost_indexes = source.table, source.cost_indexes
        self._charges, self._options, self._findings = charges, options, findings
        self._is_enabled = (
            options.partial_loads != "keep"
            and options.load_amounts not in ("repeated", "separate")
            and not spec.needs_curves
        )
        self._load_index = charges.load_index if options.load_column or charges.has_load_numbers else None
        self._adds_rows = options.load_amounts in ("add", "add-related")
        self._reviews_charges = reviews_charges(spec, options)
        self._reported_charges: set[str] = set()
        self._get_role = cache(lambda index: classify_column(self._table.names[index]))
        self._get_answers = lru_cache(CACHE_SIZE)(self._list_answers)

    def add_row(
        self,
        row_number: int,
        lane_index: int | None,
        texts: Sequence[str],
        cause: str,
        index: int | None = None,
    ) -> None:
        """`index` is the column of the filter that removes the row."""
        role = None if index is None else self._get_role(index)
        is_charge = role in ("type", "possible_type")
        if index is not None and is_charge and self._reviews_charges:
            self._check_charge(row_number, index, texts[index])
        if not self._is_enabled or self._load_index is None or not texts[self._load_index] or is_charge:
            return
        amount = self._parse_amount(texts)
        if amount and "void" not in self._charges.find_marks(texts, "").kinds:
            may_be_total = (not self._adds_rows and role != "status") or find_total_label(texts)
            answers = () if index is None else self._get_answers(index, texts[index])
            row = RemovedRow(self._format_row(row_number), cause, amount if may_be_total else None, answers)
            self._findings.add_removed_row(lane_index, texts[self._load_index], row)

    def add_row_outside_dates(
        self,
        row_number: int,
        lane_index: int | None,
        texts: Sequence[str],
        latest_load_id: str,
        has_lane: bool,
    ) -> None:
        """With `load_column`, a row without a number may continue the load `latest_load_id`."""
        cause = "outside the date range"
        if not self._options.load_column:
            self.add_row(row_number, lane_index, texts, cause)
        elif (
            self._options.partial_loads != "keep"
            and self._options.load_amounts != "separate"
            and (amount := self._parse_amount(texts))
        ):
            is_total = self._options.total_rows == "skip" and find_total_label(texts, not has_lane)
            row = RemovedRow(self._format_row(row_number), cause, amount if is_total else None)
            self._findings.add_removed_row(lane_index, latest_load_id, row)

    def _parse_amount(self, texts: Sequence[str]) -> Decimal:
        """Return 0 for a row that `value_meaning` skips."""
        if self._options.value_meaning and "skip" in self._charges.find_marks(texts, "").kinds:
            return Decimal(0)
        readings = (parse_possible_values(texts[index]) for index in self._cost_indexes)
        return sum((max(values, key=abs, default=Decimal(0)) for values in readings), Decimal(0))

    def _format_row(self, row_number: int) -> str:
        return format_row_number(row_number, self._findings.sheet)

    def add_skipped_record(self, lane_index: int, record: Record) -> None:
        """`value_meaning` also skips a row that another replaces, so only a known part of a load counts."""
        labels = [label for label in record.marks.labels if label.kind == "skip"]
        is_part = self._adds_rows or "surcharge" in record.marks.kinds
        is_status = all(
            label.role == "status" and not (VOID_COLUMN.match(label.column) or VOID_WORD.search(label.text))
            for label in labels
        )
        if self._is_enabled and self._load_index is not None and record.cost and is_part and is_status:
            row = RemovedRow(self._format_row(record.row_number), "which value_meaning skips")
            self._findings.add_removed_row(lane_index, record.load_id, row)

    def _check_charge(self, row_number: int, index: int, text: str) -> None:
        name = self._table.get_name(index)
        if text in self._reported_charges or len(self._reported_charges) > CACHE_SIZE:
            return
        self._reported_charges.add(text)
        is_declared = ValueMeanings(self._options.value_meanings).find_meaning(name, text)
        if classify_value(normalize_column_name(text), "type") == "surcharge" and not is_declared:
            entry = f"{name}:{text}=skip"
            self._findings.add_error(
                f"row {row_number}: a filter removes the charge {text!r}; select it too, or set "
                f"value_meaning to {entry!r} if the session's costs exclude it",
                [*self._get_answers(index, text), create_meaning_answer("The costs exclude it", entry)],
                name,
            )

    def _list_answers(self, index: int, text: str) -> list[Answer]:
        column = self._table.columns[self._table.indexes.index(index)]
        return [
            Answer(f"Also read the rows with {text!r}", (("filter_column", column), ("filter_value", text)))
        ]


def check_partial_loads(
    lanes: dict[int, list[Record]], spec: SessionSpec, options: ReadOptions, findings: Findings
) -> None:
    """Apply `partial_loads` to the loads in `lanes` that have one of `findings.removed_rows`."""
    if not findings.removed_rows:
        return
    for index, records in list(lanes.items()):
        lane, loads = spec.lane_names[index], dict[str, list[Record]]()
        for record in records:
            loads.setdefault(record.load_id, []).append(record)
        skipped_ids = set()
        for load_id, rows in loads.items():
            removed = findings.removed_rows.get((index, load_id)) or findings.removed_rows.get(
                (None, load_id)
            )
            if not removed or not is_load_number(load_id, has_codes=True) or _repeats_total(removed, rows):
                continue
            if options.partial_loads == "skip":
                skipped_ids.add(load_id)
                for record in rows:
                    findings.skip_record(record, lane, "another row of its load is left out")
            else:
                findings.add_error(
                    f"{describe_rows(rows)}, lane {lane!r}: load {load_id[:40]!r} has another amount in row "
                    f"{removed.row}, {removed.cause}, so the rest may be only a part of its cost; "
                    "select all or none of a load's rows with date_column and filter_column, or set "
                    "partial_loads to skip to leave out such loads, or to keep if such rows are no part of "
                    "their cost",
                    removed.answers,
                )
        lanes[index] = [record for record in records if record.load_id not in skipped_ids]
        if not lanes[index]:
            del lanes[index]


def _repeats_total(removed: RemovedRow, records: Sequence[Record]) -> bool:
    amounts = {record.cost for record in records} | {sum((record.cost for record in records), Decimal(0))}
    return removed.possible_total in amounts
