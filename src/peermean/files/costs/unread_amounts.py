"""Accounts for the unread columns of numbers, which may hold a charge, a minimum, a credit or a code."""

import math
import re
from collections.abc import Sequence
from statistics import median

from peermean.files.costs.charge_columns import is_unit_rate
from peermean.files.costs.column_sample import ColumnSample, count_multiples, is_product, parse_value
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.load_numbers import INVOICE_COLUMN, LOAD_COLUMN
from peermean.files.costs.matrices import COST_WORD, OTHER_QUANTITY
from peermean.files.costs.problems import Answer, create_dismissal, create_meaning_answer
from peermean.files.costs.validity import parse_limit
from peermean.files.costs.vocabulary import (
    COUNT_COLUMN,
    DEDUCTION_WORD,
    DESCRIPTIVE_FLAG_COLUMN,
    PERCENTAGE_WORD,
    QUANTITY_UNIT,
    TOTAL_COLUMN,
    classify_column,
    classify_value,
)
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, Record
from peermean.files.readers.numbers import (
    has_currency,
    is_placeholder,
    parse_possible_values,
    remove_percent_sign,
)
from peermean.files.readers.tables import SAMPLE_ROW_COUNT
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import SessionSpec

MAX_CODE = 999

_CREDIT_COLUMN = re.compile(
    r"(?!.*(?:limit|terms|days|score|\bno\b|number|#))"
    rf"(?:.*(?:{DEDUCTION_WORD.pattern}|credited|adjust|revers|writ+en?.?off)|cr\b)"
)
_IDENTIFIER_COLUMN = re.compile(r"#|\b(?:id|n[or]|num|number|ref|row|pos|rank|length|deadhead)\b")
_EARNINGS_COLUMN = re.compile(r"\b(?:margin|revenue|profit|balance)\b")
_MEASURE_COLUMN = re.compile(rf"\b(?:min|max|fees?)\b|{_EARNINGS_COLUMN.pattern}")
_DIGITS = re.compile("[0-9]+")
_CENTS = re.compile(r"[.,][0-9]{2}$")
_RATIO = re.compile(r"0[.,][0-9]{3,}$")
_MAX_CODE_COUNT = 8
_MIN_CHARGE_SHARE, _MIN_UNREVIEWED_CHARGE_SHARE = 0.01, 0.05
"""Smaller numbers under an unknown name, relative to the cost, are counts or ratios."""
_MAX_PRICE_RATIO = 4
_MIN_RANGE_TO_RATE_RATIO = 100


def names_identifier(name: str) -> bool:
    return bool(_IDENTIFIER_COLUMN.search(name))


def names_charge(name: str) -> bool:
    """Whether a column's `name` has a known surcharge among its words, as `Carrier fuel %` has."""
    texts = (name, *re.findall(r"\w+", name))
    is_charge = any(classify_value(text, "type") == "surcharge" for text in texts)
    return is_charge and not names_identifier(name)


def names_quantity(name: str) -> bool:
    """Whether a column's `name` is that of a count, a measure or an identifier, and not of an amount."""
    patterns = (OTHER_QUANTITY, QUANTITY_UNIT, _IDENTIFIER_COLUMN)
    is_measure = any(pattern.search(name) for pattern in patterns) or classify_column(name) != "other"
    is_number = any(pattern.fullmatch(name) for pattern in (COUNT_COLUMN, LOAD_COLUMN, INVOICE_COLUMN))
    return is_number or (is_measure and not (COST_WORD.search(name) and classify_column(name) != "type"))


def _are_alternatives(name: str, other: str) -> bool:
    """Whether two columns have the same amount for different cases, such as kinds of equipment or months."""
    are_cases = all(
        parse_limit(text, False) or classify_value(text, "other") == "neutral" for text in (name, other)
    )
    return (
        are_cases
        or name.split()[-1:] == other.split()[-1:]
        or _DIGITS.sub("", name) == _DIGITS.sub("", other) != "column "
    )


class UnreadAmountChecker:
    """Takes the selected rows that have a catalog lane, with or without a cost."""

    def __init__(
        self,
        source: CostTable,
        sample: ColumnSample,
        spec: SessionSpec,
        options: ReadOptions,
        meanings: ValueMeanings,
    ) -> None:
        self._table, self._cost_indexes = source.table, source.cost_indexes
        self._sample, self._names = sample, sample.names
        self._options, self._meanings, self._cost_includes = options, meanings, spec.cost_includes
        cost_names = [self._names[index] for index in source.cost_indexes]
        self._is_reviewed = is_reviewed = bool(spec.cost_includes or options.confirm_layout)
        self._checks_unknown_names = is_reviewed or cost_names != ["cost"]
        """Otherwise only a known charge casts doubt on a column that its owner has named `cost`."""
        self._checks_prices = is_reviewed or [classify_value(name, "type") for name in cost_names] == [
            "main_charge"
        ]
        """Otherwise `cost_column` selects one of several amounts of similar size."""
        self._divides_totals = any(meaning.is_total for meaning in meanings.by_key.values())
        factor_indexes = {
            index
            for meaning in meanings.by_key.values()
            if meaning.quantity_column
            for index in self._table.header.find_column(meaning.quantity_column)
        }
        names = {
            index: name
            for index, name in self._names.items()
            if index not in (*source.value_indexes, *factor_indexes)
            and not meanings.covers_column(self._table.get_name(index))
        }
        # A minimum beside a maximum is the end of a range, as in a template or in statistics.
        range_names = {
            name
            for name in names.values()
            if "min" in name and name.replace("min", "max") in names.values() and not COST_WORD.search(name)
        }
        range_names |= {name.replace("min", "max") for name in range_names}
        self._code_indexes = {
            index
            for index, name in names.items()
            if _CREDIT_COLUMN.match(name) or (options.has_loads and classify_column(name) == "other")
        }
        self._amount_indexes = [
            index
            for index, name in names.items()
            if (names_charge(name) or not names_quantity(name)) and name not in range_names
        ]
        self._examples: dict[int, dict[tuple[str, bool], int]] = {
            index: {}
            for index in names
            if index in self._code_indexes
            or (index in self._amount_indexes and (self._checks_unknown_names or names_charge(names[index])))
        }
        """By unread column, the first row with each text, and with or without a cost."""
        self._distance_indexes = [
            index
            for index, name in names.items()
            if OTHER_QUANTITY.search(name) and index not in self._amount_indexes
        ]
        self._exceeding_rows: dict[int, int] = {}
        """By column, the first row whose number may be a minimum above its cost."""
        self._exceeded_indexes: set[int] = set()
        self._record_count = 0
        self._equal_indexes = set(self._examples)
        """The columns that have the computed cost in each sampled row."""
        self.lowest_computed_cost = math.inf

    def add_row(self, row_number: int, texts: Sequence[str], has_cost: bool) -> None:
        for index, examples in self._examples.items():
            if len(examples) < SAMPLE_ROW_COUNT or not has_cost:
                examples.setdefault((texts[index], has_cost), row_number)

    def add_record(self, record: Record, cells: Sequence[Cell], lane: LaneSpec) -> None:
        """Compare the first part of the cost with the numbers that may be its minimum."""
        is_rate = record.distance is not None and (
            "per" in record.marks.kinds
            or (
                (is_unit_rate(record.marks.unit) or self._options.distance_column)
                and record.cost * _MIN_RANGE_TO_RATE_RATIO < lane.max
            )
        )
        is_computed = (is_rate or record.is_converted) and self._options.unit_rates != "keep"
        distance = float(record.distance or 1) if is_rate and is_computed else 1
        self._record_count += 1
        if self._record_count <= SAMPLE_ROW_COUNT:
            total = float(record.cost) * distance
            self._equal_indexes = {
                index for index in self._equal_indexes if abs(parse_value(cells[index]) - total) <= 1
            }
        if not is_computed or self._divides_totals or self._options.minimum_column:
            return
        cost = float(record.cost_parts[0] if record.cost_parts else record.cost) * distance
        if cost <= 0 or (self._record_count > SAMPLE_ROW_COUNT and cost >= self.lowest_computed_cost):
            return
        self.lowest_computed_cost = min(self.lowest_computed_cost, cost)
        for index in (*self._amount_indexes, *(self._distance_indexes if is_rate else ())):
            value, reference = parse_value(cells[index]), cost if index in self._amount_indexes else distance
            if 1.01 * reference < value <= lane.max:
                self._exceeding_rows.setdefault(index, record.row_number)
            elif 0 < value < 0.99 * cost and index in self._amount_indexes:
                self._exceeded_indexes.add(index)

    def report_suspects(self, findings: Findings, is_cost_certain: bool) -> None:
        """Charges are reported only if `is_cost_certain`, because another column may replace the cost."""
        for index in sorted({*self._examples, *self._exceeding_rows}):
            if self._may_be_minimum(index):
                self._report_minimum(index, findings)
                continue
            examples = self._examples.get(index, {})
            numbers = {
                key: value
                for key in examples
                if (value := parse_value(remove_percent_sign(key[0])))
                and not self._meanings.find_column_meaning(self._table.get_name(index), key[0])
            }
            if not numbers:
                continue
            is_credit = bool(_CREDIT_COLUMN.match(self._names[index]))
            is_checked = not is_credit and (self._checks_unknown_names or names_charge(self._names[index]))
            if is_checked and self._may_be_charge(index, numbers):
                if is_cost_certain:
                    self._report_charge(index, examples[next(iter(numbers))], findings)
            elif (is_credit or index in self._code_indexes) and (
                row_number := self._find_unexplained_row(index, numbers)
            ):
                is_doubt = not is_credit and all(has_cost for _, has_cost in numbers)
                self._report_number(index, row_number, is_doubt, findings)

    def _may_be_minimum(self, index: int) -> bool:
        """A minimum has few values, or is below some costs. A total is neither."""
        if index not in self._exceeding_rows or names_charge(self._names[index]):
            return False
        values = [row[index] for row in self._sample.rows]
        return len(set(values)) <= max(1, len(values) / 2) or index in self._exceeded_indexes

    def _may_be_charge(self, index: int, numbers: dict[tuple[str, bool], float]) -> bool:
        """Whether the unread column `index` may belong in the cost, or in its place."""
        name, rows, cost_index = self._names[index], self._sample.rows, self._cost_indexes[0]
        texts = {text for text, _ in self._examples[index] if text and not is_placeholder(text)}
        if (
            index not in self._amount_indexes
            or (index in self._equal_indexes and not names_charge(name))
            or not rows
            or texts <= {"0", "1"}
            or 2 * len(numbers) < len(texts)
        ):
            return False
        others = [other for other in self._sample.list_numeric_indexes(rows) if other != index]
        is_total = bool(TOTAL_COLUMN.fullmatch(self._names[cost_index])) or self._sample.is_sum(
            rows, cost_index, []
        )
        size = median(map(abs, numbers.values())) / (median(abs(row[cost_index]) for row in rows) or 1)
        if is_total and size <= 1:
            is_amount = names_charge(name) and size >= _MIN_CHARGE_SHARE and not PERCENTAGE_WORD.search(name)
            return self._is_missing_from_total(index, is_amount)
        if self._sample.is_sum(rows, index, self._cost_indexes, 0):
            return False  # It adds nothing, or other columns that are reported themselves.
        if names_charge(name):
            return True
        if any(is_product(rows, cost, index, other, 0.01) for cost in self._cost_indexes for other in others):
            return False  # The cost divided by a quantity.
        if size > 1 and count_multiples(rows, index, cost_index):
            return False  # The total of the loads whose mean is the cost.
        if size < 0.5:
            if not self._is_reviewed and _EARNINGS_COLUMN.fullmatch(name):
                return False
            min_share = _MIN_CHARGE_SHARE if self._is_reviewed else _MIN_UNREVIEWED_CHARGE_SHARE
            is_count = size < min_share or max(map(abs, numbers.values())) <= _MAX_CODE_COUNT
            return not is_count or bool(COST_WORD.search(name)) or any(map(has_currency, texts))
        cost_name = self._names[cost_index]
        is_whole = is_total or cost_name == "cost"
        is_surcharge = 2 < size <= 1 / _MIN_UNREVIEWED_CHARGE_SHARE and not is_whole
        if is_surcharge and not _EARNINGS_COLUMN.fullmatch(cost_name):
            return True  # The cost column may be a surcharge of this one.
        if TOTAL_COLUMN.match(name) and not TOTAL_COLUMN.match(cost_name):
            return True
        if not self._checks_prices or _are_alternatives(name, cost_name):
            return False
        is_price = size >= 1 and is_whole
        return bool(COST_WORD.search(name)) or (size <= _MAX_PRICE_RATIO and not is_price)

    def _is_missing_from_total(self, index: int, is_known_charge: bool) -> bool:
        """Whether another column adds `index` to the cost, or the cost's own terms omit a known charge."""
        sample, rows, total = self._sample, self._sample.rows, self._cost_indexes[0]
        others = [other for other in sample.list_numeric_indexes(rows) if other not in (index, total)]
        if any(sample.is_sum(rows, other, [total, index], 0) for other in others):
            return True
        has_terms = sample.is_sum(rows, total, []) or any(
            sample.is_sum(rows, total, [other], 0)
            and classify_value(self._names[other], "type") == "main_charge"
            for other in others
        )
        return is_known_charge and has_terms and not sample.is_sum(rows, total, [index])

    def _find_unexplained_row(self, index: int, numbers: dict[tuple[str, bool], float]) -> int | None:
        """Return a row whose number in the unread column `index` may be a credit or a code."""
        name, examples, rows = self._names[index], self._examples[index], self._sample.rows
        cost_index, first_row = self._cost_indexes[0], examples[next(iter(numbers))]
        uncosted_rows = [examples[key] for key in numbers if not key[1]]
        if _CREDIT_COLUMN.match(name):
            negated_rows = [row | {index: -abs(row[index])} for row in rows]
            is_net = "net" in self._names[cost_index].split() or self._sample.is_sum(
                negated_rows, cost_index, [index]
            )
            return next(iter(uncosted_rows), None if is_net else first_row)
        patterns = (
            OTHER_QUANTITY,
            QUANTITY_UNIT,
            DESCRIPTIVE_FLAG_COLUMN,
            _IDENTIFIER_COLUMN,
            _MEASURE_COLUMN,
        )
        is_named = (
            classify_value(name, "type")
            or LOAD_COLUMN.fullmatch(name)
            or any(pattern.search(name) for pattern in patterns)
        )
        texts = {text for text, _ in examples if not is_placeholder(text)}
        if is_named or texts <= {"", "0", "1"} or not all(map(parse_possible_values, texts - {""})):
            return None  # `labels` checks flags and words.
        if len(uncosted_rows) == len(numbers):  # The other side of a ledger.
            return first_row
        if (
            not name
            or COST_WORD.search(name)
            or (name.endswith("s") and max(numbers.values()) < _MAX_CODE_COUNT)
        ):
            return None  # A side table, a charge that `cost_column` leaves out, or a count.
        is_sparse = 3 * sum(not row[index] for row in rows) >= len(rows)
        has_amounts = is_sparse or any(_CENTS.search(text) or has_currency(text) for text in texts)
        has_codes = 1 < len(texts) <= _MAX_CODE_COUNT and all(
            text.isdigit() and int(text) <= MAX_CODE for text in texts
        )
        is_ratio = max(map(abs, numbers.values())) < 1 and any(map(_RATIO.match, texts))
        # Over half of most costs is another price of the loads, unless a load has none.
        large_count = sum(2 * row[index] > row[cost_index] > 0 for row in rows)
        is_price = all(row[index] for row in rows) and 2 * large_count > len(rows) > 1
        # The review of a layout shows these too, and its confirmation dismisses them.
        is_exempt = (is_ratio or is_price) and not self._options.confirm_layout
        has_deductions = (has_amounts or is_ratio) and not is_exempt
        is_part = self._sample.is_sum(rows, cost_index, [index])
        return first_row if (has_deductions or has_codes) and not is_part else None

    def _list_answers(self, index: int) -> dict[str, Answer]:
        name, column = self._table.get_name(index), self._table.header.get_reference(index)
        cost_pair = ("cost_column", column)
        return {
            "add": Answer("Add it to the cost", (cost_pair,)),
            "subtract": Answer(
                "Subtract it from the cost", (cost_pair, ("value_meaning", f"{name}=subtract"))
            ),
            "replace": Answer("It is the whole cost", (cost_pair,), replaces_values=True),
            "minimum": Answer("It is a minimum charge", (("minimum_column", column),)),
        }

    def _report_minimum(self, index: int, findings: Findings) -> None:
        name, is_amount = self._table.get_name(index), index in self._amount_indexes
        remedy = "set minimum_column to it" if is_amount else "give the billed distance"
        findings.add_error(
            f"row {self._exceeding_rows[index]}: column {name!r} may be a minimum that raises the cost; "
            f"{remedy}, or set value_meaning to {f'{name}:*=count'!r} if it is none",
            [*[self._list_answers(index)["minimum"]] * is_amount, create_dismissal(name)],
            name,
        )

    def _report_charge(self, index: int, row_number: int, findings: Findings) -> None:
        name, rows, answers = self._table.get_name(index), self._sample.rows, self._list_answers(index)
        is_larger = all(row[index] >= row[self._cost_indexes[0]] for row in rows)
        columns = " and ".join(repr(self._table.get_name(item)) for item in (*self._cost_indexes, index))
        if is_larger and TOTAL_COLUMN.fullmatch(self._names[index]):
            keys, remedy = ["replace"], "make it the only cost_column"
        elif is_larger:
            keys, remedy = ["replace", "add", "minimum"], f"set cost_column to it alone, or to {columns}"
        elif names_charge(self._names[index]):
            keys, remedy = ["add"], f"set cost_column to {columns}"
        else:
            keys = ["add", "subtract", "minimum"]
            remedy = (
                f"set cost_column to {columns} if it is a charge, or minimum_column to it if it is a minimum"
            )
        definition = (
            f", and the session's costs include {self._cost_includes[:200]!r}" if self._cost_includes else ""
        )
        entry = f"{name}:*=count"
        findings.add_error(
            f"row {row_number}: column {name!r} has an amount that is not counted{definition}; {remedy}, "
            f"or set value_meaning to {entry!r} if it does not belong in the cost or is already in it",
            [
                *map(answers.__getitem__, keys),
                create_meaning_answer("It does not belong in the cost, or is already in it", entry),
            ],
            name,
        )

    def _report_number(self, index: int, row_number: int, is_doubt: bool, findings: Findings) -> None:
        name, answers = self._table.get_name(index), self._list_answers(index)
        (findings.add_doubt if is_doubt else findings.add_error)(
            f"row {row_number}: column {name!r} has an unread number that may change a cost; "
            f"set value_meaning to {f'{name}:*=count'!r} if it does not, or as in "
            f"{f'{name}:NUMBER=skip'!r} for a code. For amounts, add it as a cost_column, with "
            f"value_meaning {f'{name}=subtract'!r} or {f'{name}=add'!r}",
            [answers["subtract"], answers["add"], create_dismissal(name)],
            name,
        )
