"""Detects a load of which some rows are left out, so that the rest would count as a whole load."""

from array import array
from collections.abc import Mapping, Sequence
from decimal import Decimal
from functools import cache
from itertools import chain

from peermean.files.costs.charge_columns import ChargeColumns
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings, RemovedRow
from peermean.files.costs.label_columns import CACHE_SIZE
from peermean.files.costs.load_numbers import split_number
from peermean.files.costs.loads import is_load_number
from peermean.files.costs.problems import Answer, create_meaning_answer
from peermean.files.costs.totals import find_total_label
from peermean.files.costs.vocabulary import VOID_COLUMN, VOID_WORD, classify_column, classify_value
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Record, describe_rows, format_row_number, normalize_column_name
from peermean.files.readers.numbers import parse_possible_values
from peermean.statistics.spec import SessionSpec

HIDDEN, OUTSIDE_DATES = -1, -2
_CAUSE_TEXTS = {HIDDEN: "which is hidden", OUTSIDE_DATES: "outside the date range"}


class RemovedRowCollector:
    """Adds the rows that may be a part of a load to `findings.removed_rows`. A cancelled row is none."""

    def __init__(
        self,
        source: CostTable,
        charges: ChargeColumns,
        spec: SessionSpec,
        options: ReadOptions,
        findings: Findings,
    ) -> None:
        self._source, self._table = source, source.table
        self._charges, self._options, self._findings = charges, options, findings
        has_numbers = bool(options.load_column) or charges.has_load_numbers
        self._has_references = charges.load_index is None and options.has_loads
        """Whether a column such as `Ref` may stand in for the load numbers."""
        is_enabled = options.partial_loads != "keep" and options.load_amounts != "separate"
        is_enabled &= (has_numbers or self._has_references) and not spec.needs_curves
        self._load_index = charges.number_index if is_enabled else None
        self._adds_rows = options.load_amounts in ("add", "add-related")
        self._meanings = ValueMeanings(options.value_meanings)
        self._reported_charges: set[str] = set()
        self._get_role = cache(lambda index: classify_column(self._table.names[index]))
        self._candidates = array("q")
        """Four integers per row: the hash of its load, its number, its catalog index or -1, and its cause.
        Most rows of a large export are removed with their whole load, so nothing more is kept."""

    def add_row(
        self, row_number: int, lane_index: int | None, texts: Sequence[str], latest_load_id: str, cause: int
    ) -> None:
        """`cause` is HIDDEN, OUTSIDE_DATES, or the index of the column by which a filter removes the row.

        With `load_column`, a row without a number may continue the load `latest_load_id`.
        """
        if cause >= 0 and self._get_role(cause) in ("type", "possible_type"):
            self._check_charge(row_number, cause, texts[cause])
            is_declared = self._meanings.find_meaning(self._table.get_name(cause), texts[cause])
            if is_declared or classify_value(normalize_column_name(texts[cause]), "type"):
                return
        is_repeated = self._options.load_amounts == "repeated" and cause != OUTSIDE_DATES
        may_be_period = self._has_references and cause == OUTSIDE_DATES  # A contract's number recurs.
        if self._load_index is not None and not (is_repeated or may_be_period):
            key = _get_load_key(texts[self._load_index] or latest_load_id, self._options)
            self._candidates.extend((hash(key), row_number, -1 if lane_index is None else lane_index, cause))

    def collect_rows(self, lanes: Mapping[int, list[Record]]) -> None:
        """Read those removed rows again that share their load with a record in `lanes`."""
        records = list(chain.from_iterable(lanes.values())) if self._candidates else []
        keys = {hash(key): key for record in records if (key := _get_load_key(record.number, self._options))}
        if self._has_references and 2 * len(keys) <= len(records):
            return  # They number customers or lanes.
        rows = {
            row_number: (None if lane_index < 0 else lane_index, keys[key_hash], cause)
            for key_hash, row_number, lane_index, cause in zip(*[iter(self._candidates)] * 4, strict=True)
            if key_hash in keys
        }
        for row_number, cells in self._table.read_rows() if rows else ():
            if row_number in rows:
                lane_index, key, cause = rows[row_number]
                texts = [str(cell).strip() for cell in cells] + [""] * (len(self._table.names) - len(cells))
                if row := self._describe_row(row_number, texts, cause):
                    self._add_removed_row(lane_index, key, row)

    def _describe_row(self, row_number: int, texts: Sequence[str], cause: int) -> RemovedRow | None:
        readings = (parse_possible_values(texts[index]) for index in self._source.cost_indexes)
        amount = sum((max(values, key=abs, default=Decimal(0)) for values in readings), Decimal(0))
        if not amount or not self._charges.find_marks(texts, "").kinds.isdisjoint(("void", "skip")):
            return None
        has_lane = all(texts[index] for index in self._source.lane_indexes)
        may_be_total = self._options.total_rows == "skip" and bool(find_total_label(texts, not has_lane))
        if cause >= 0:
            may_be_total |= not self._adds_rows and self._get_role(cause) not in ("status", "attribute")
        elif cause == HIDDEN or not self._options.load_column:
            may_be_total |= not self._adds_rows
        return RemovedRow(
            format_row_number(row_number, self._findings.sheet),
            _CAUSE_TEXTS.get(cause, "which a filter removes"),
            amount if may_be_total else None,
            self._list_answers(cause, texts[cause]) if cause >= 0 else (),
        )

    def _add_removed_row(self, lane_index: int | None, key: str, row: RemovedRow) -> None:
        """Of several rows of one load, one that cannot repeat the load's total is kept."""
        rows = self._findings.removed_rows
        if rows.setdefault((lane_index, key), row).possible_total != row.possible_total:
            rows[lane_index, key] = row._replace(possible_total=None)

    def add_skipped_record(self, lane_index: int, record: Record) -> None:
        """`value_meaning` also skips a row that another replaces, so only a known part of a load counts."""
        labels = [label for label in record.marks.labels if label.kind == "skip"]
        is_part = self._adds_rows or "surcharge" in record.marks.kinds
        is_status = all(
            label.role in ("status", "other")
            and not (VOID_COLUMN.match(label.column) or VOID_WORD.search(label.text))
            for label in labels
        )
        if self._load_index is not None and record.cost and is_part and is_status:
            row = RemovedRow(format_row_number(record.row_number, record.sheet), "which value_meaning skips")
            self._add_removed_row(lane_index, _get_load_key(record.number, self._options), row)

    def _check_charge(self, row_number: int, index: int, text: str) -> None:
        name = self._table.get_name(index)
        if text in self._reported_charges or len(self._reported_charges) > CACHE_SIZE:
            return
        self._reported_charges.add(text)
        is_declared = self._meanings.find_meaning(name, text)
        if classify_value(normalize_column_name(text), "type") == "surcharge" and not is_declared:
            entry = f"{name}:{text}=skip"
            self._findings.add_error(
                f"row {row_number}: a filter removes the charge {text!r}; select it too, or set "
                f"value_meaning to {entry!r} if the session's costs exclude it",
                [*self._list_answers(index, text), create_meaning_answer("The costs exclude it", entry)],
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
            loads.setdefault(_get_load_key(record.number, options), []).append(record)
        skipped_ids: set[str] = set()
        for load_id, rows in loads.items():
            removed = findings.removed_rows.get((index, load_id)) or findings.removed_rows.get(
                (None, load_id)
            )
            if not removed or not is_load_number(load_id, has_codes=True) or _repeats_total(removed, rows):
                continue
            if options.partial_loads == "skip":
                skipped_ids.update(record.number for record in rows)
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
        lanes[index] = [record for record in records if record.number not in skipped_ids]
        if not lanes[index]:
            del lanes[index]


def _get_load_key(load_id: str, options: ReadOptions) -> str:
    """With `add-related`, the legs `4821-1` and `4821-2` are one load."""
    return (options.load_amounts == "add-related" and split_number(load_id)[0]) or load_id


def _repeats_total(removed: RemovedRow, records: Sequence[Record]) -> bool:
    amounts = {record.cost for record in records} | {sum((record.cost for record in records), Decimal(0))}
    return removed.possible_total in amounts
