"""Accounts for the numbers beside a cost, and for what the name and format of a cost column state.

An unread column of numbers needs a meaning if it may reduce or classify costs. The arithmetic between the
columns shows whether a cost is a total of several loads, a percentage, or a part of another cost column.
"""

import math
import re
from collections.abc import Iterator, Sequence
from itertools import combinations, islice

from peermean.files.costs.captions import describe_conversions, has_quantity_column
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.label_columns import SAMPLE_ROW_COUNT, split_column_name
from peermean.files.costs.load_numbers import LOAD_COLUMN
from peermean.files.costs.matrices import COST_WORD, OTHER_QUANTITY
from peermean.files.costs.vocabulary import (
    DEDUCTION_WORD,
    DESCRIPTIVE_FLAG_COLUMN,
    FLAT_UNIT,
    PIVOT_CAPTION,
    QUANTITY_UNIT,
    SCALE_WORD,
    classify_column,
    classify_value,
)
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, get_format_suffix
from peermean.files.readers.numbers import has_currency, is_placeholder, parse_possible_values

Values = dict[int, float]
"""The numbers of one row, by column index."""

_CREDIT_COLUMN = re.compile(
    r"(?!.*(?:limit|terms|days|score|\bno\b|number|#))"
    rf"(?:.*(?:{DEDUCTION_WORD.pattern}|credited|adjust|revers|writ+en?.?off)|cr\b)"
)
_NUMBER_COLUMN = re.compile(
    r"#|\b(?:id|n[or]|num|number|ref|row|pos|min|max|rank|length|deadhead"
    r"|fees?|margin|revenue|profit|balance)\b"
)
_CENTS = re.compile(r"[.,][0-9]{2}$")
_RATIO = re.compile(r"0[.,][0-9]{3,}$")
_COUNT_COLUMN = re.compile(
    rf"(?:.*[ #])?(?:loads|trips|shipments|moves)|volume|n|count\b.*|(?:{FLAT_UNIT}|order"
    r"|invoice) count|anzahl"
)
_MEASURE_COLUMN = re.compile(r"(?:.* )?(?:class|axles|kms|kilomet(?:er|re)s)")
"""These names end like a plural, but do not count loads."""
_SUM_COLUMN = re.compile(
    r"(?!.*(?:per |/|rate|price|avg|average|mean)).*(?:\bsum|total|spend|gesamt|amount|paid|billed)"
)
_TOTAL_COLUMN = re.compile(r"(?:grand |invoice )?total(?: (?:cost|amount|charge|rate|due)s?)?|all[ -]?in.*")
_PERCENTAGE_COLUMN = re.compile(r"(?:\b(?:fuel|fsc|surcharge|tax|vat) ?)+")
_FORMAT_UNIT = re.compile(
    rf"%|(?:/ ?|\bper )(?!{FLAT_UNIT})(?:100 ?)?(?:{QUANTITY_UNIT.pattern})"
    rf"|{SCALE_WORD.pattern}|^cr$"
)
_MAX_COLUMN_COUNT, _MAX_TERM_COUNT, _MAX_FACTOR_COUNT = 16, 4, 64
"""Bounds of the search for a sum or a product among the columns."""
_MAX_CODE, _MAX_CODE_COUNT, _MAX_PERCENTAGE, _MIN_RATE_TO_COUNT_RATIO = 999, 8, 50, 20


class AmountColumnChecker:
    """Takes the selected rows that have a catalog lane, with or without a cost."""

    def __init__(
        self, source: CostTable, options: ReadOptions, meanings: ValueMeanings, number_index: int | None
    ) -> None:
        self._table = table = source.table
        self._options, self._meanings = options, meanings
        self._has_load_numbers = number_index is not None
        self._cost_indexes, self._volume_indexes = (
            source.cost_indexes,
            source.value_indexes[len(source.cost_indexes) :],
        )
        self._names = {
            index: split_column_name(table, index)
            for index in range(len(table.names))
            if index in source.value_indexes or index not in (*table.indexes, number_index)
        }
        self._undeclared_indexes = [
            index
            for index in source.cost_indexes
            if not meanings.find_meaning(table.names[index], table.names[index])
        ]
        self._examples: dict[int, dict[tuple[str, bool], int]] = {
            index: {}
            for index, name in self._names.items()
            if index not in source.value_indexes
            and not meanings.covers_column(self._get_name(index))
            and (_CREDIT_COLUMN.match(name) or (options.has_loads and classify_column(name) == "other"))
        }
        """By unread column, the first row with each text, and with or without a cost."""
        self._formats: dict[tuple[int, str], int] = {}
        self._sample: list[Sequence[Cell]] = []

    def add_row(self, row_number: int, cells: Sequence[Cell], texts: Sequence[str]) -> None:
        has_cost = any(texts[index].strip("0.,-$€£ ") for index in self._cost_indexes)
        if has_cost and len(self._sample) < SAMPLE_ROW_COUNT:
            self._sample.append(cells)
        for index, examples in self._examples.items():
            if len(examples) < SAMPLE_ROW_COUNT or not has_cost:
                examples.setdefault((texts[index], has_cost), row_number)
        for index in self._undeclared_indexes if has_cost and self._table.delimiter is None else ():
            self._formats.setdefault((index, get_format_suffix(cells[index])), row_number)

    def report_suspects(self, findings: Findings) -> None:
        rows = [{index: _parse_value(cells[index]) for index in self._names} for cells in self._sample]
        for index, problem in dict(self._find_cost_problems(rows)).items():
            if index in self._undeclared_indexes:
                findings.add_error(f"column {self._get_name(index)!r} {problem}")
        for index in self._examples:
            if row_number := self._find_unexplained_row(index, rows):
                name = self._get_name(index)
                findings.add_error(
                    f"row {row_number}: column {name!r} has an unread number that may change a cost; "
                    f"set value_meaning to {f'{name}:*=count'!r} if it does not, or as in "
                    f"{f'{name}:NUMBER=skip'!r} for a code. For amounts, add it as a cost_column, with "
                    f"value_meaning {f'{name}=subtract'!r} or {f'{name}=add'!r}"
                )

    def _get_name(self, index: int) -> str:
        return self._table.names[index] or f"column {index + 1}"

    def _find_unexplained_row(self, index: int, rows: list[Values]) -> int | None:
        """Return a row whose number in the unread column `index` may be a credit or a code."""
        name, examples = self._names[index], self._examples[index]
        numbers = {
            key: value
            for key in examples
            if (value := _parse_value(key[0]))
            and not self._meanings.find_column_meaning(self._get_name(index), key[0])
        }
        if not numbers:
            return None
        first_row = examples[next(iter(numbers))]
        uncosted_rows = [examples[key] for key in numbers if not key[1]]
        if _CREDIT_COLUMN.match(name):
            cost_index = self._cost_indexes[0]
            negated_rows = [row | {index: -abs(row[index])} for row in rows]
            is_net = "net" in self._names[cost_index].split() or self._is_sum(
                negated_rows, cost_index, [index]
            )
            return next(iter(uncosted_rows), None if is_net else first_row)
        is_named = (
            classify_value(name, "type")
            or LOAD_COLUMN.fullmatch(name)
            or any(
                pattern.search(name)
                for pattern in (OTHER_QUANTITY, QUANTITY_UNIT, DESCRIPTIVE_FLAG_COLUMN, _NUMBER_COLUMN)
            )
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
            text.isdigit() and int(text) <= _MAX_CODE for text in texts
        )
        is_part = self._is_sum(rows, self._cost_indexes[0], [index])
        is_ratio = max(map(abs, numbers.values())) < 1 and any(map(_RATIO.match, texts))
        # Over half of most costs is another price of the loads, unless a load has none.
        large_count = sum(2 * row[index] > row[self._cost_indexes[0]] > 0 for row in rows)
        is_price = all(row[index] for row in rows) and 2 * large_count > len(rows) > 1
        has_deductions = has_amounts and not (is_ratio or is_price)
        return first_row if (has_deductions or has_codes) and not is_part else None

    def _find_cost_problems(self, rows: list[Values]) -> Iterator[tuple[int, str]]:
        """Yield a cost column's index, and the end of a sentence about it."""
        for (index, suffix), row_number in self._formats.items():
            has_unit = _FORMAT_UNIT.search(suffix) or has_quantity_column(
                self._table, re.split("/|per ", suffix)[-1]
            )
            if has_unit and self._options.unit_rates != "keep":
                yield (
                    index,
                    f"displays {suffix[:40]!r} in row {row_number}; "
                    + describe_conversions(self._get_name(index)),
                )
        for index in self._undeclared_indexes:
            name = self._get_name(index)
            if SCALE_WORD.search(self._names[index]):
                yield index, f"is named with a scale; {describe_conversions(name)}"
            if self._is_unit_rate(rows, index) and not any(
                item.action == "per" for item in self._meanings.by_key.values()
            ):
                yield (
                    index,
                    "times a quantity gives another column, so it may be a rate; "
                    + describe_conversions(name),
                )
            if (count_index := self._find_load_count(rows, index)) is not None:
                entry = f"{name}=total of {self._get_name(count_index)}"
                problem = f"may be the total of several loads; set value_meaning to {entry!r}"
                yield index, f"{problem}, or to {f'{name}=count'!r} if it is the cost of one"
            elif (
                (match := PIVOT_CAPTION.fullmatch(name))
                and not match["mean"]
                and index == self._cost_indexes[0]
                and not self._has_load_numbers
            ):
                problem = "may cover several loads; summarize the costs by their average"
                yield (
                    index,
                    f"{problem}, or set value_meaning to {f'{name}=count'!r} if it is the cost of one",
                )
            if self._is_percentage(rows, index):
                entry = f"{name}=per 100 {self._get_name(self._cost_indexes[0])}"
                problem = f"may be a percentage; set value_meaning to {entry!r}"
                yield index, f"{problem}, or to {f'{name}=add'!r} if it has amounts"
            for other in self._cost_indexes:
                if other != index and self._includes_column(rows, index, other):
                    problem = f"may include column {self._get_name(other)!r}; name only one as cost_column"
                    yield index, f"{problem}, or set value_meaning to {f'{name}=add'!r} if it does not"

    def _find_load_count(self, rows: list[Values], cost_index: int) -> int | None:
        """Return the column with the number of loads that the cost may cover."""
        for index, name in self._names.items():
            is_count = index in self._volume_indexes or bool(_COUNT_COLUMN.fullmatch(name))
            multiples = [row for row in rows if row[index] >= 2 and row[cost_index]]
            if index in self._cost_indexes or not multiples or not (is_count or self._may_count_loads(index)):
                continue
            others = set(self._list_numeric_indexes(rows, _MAX_FACTOR_COUNT)) - {index, cost_index}
            for other in others:
                # A quantity with a small rate is the miles or the weight of one load.
                loads = [
                    row for row in multiples if is_count or row[other] > _MIN_RATE_TO_COUNT_RATIO * row[index]
                ]
                if _is_product(loads, cost_index, index, other):
                    return index
            is_cubic_volume = name == "volume" and self._options.volume_source == "rows"
            is_count = is_count or self._is_unknown_count(rows, index)
            is_named = is_count and not is_cubic_volume and _SUM_COLUMN.match(self._names[cost_index])
            if is_named and not any(_is_product(multiples, other, index, cost_index) for other in others):
                return index
        return None

    def _is_unknown_count(self, rows: list[Values], index: int) -> bool:
        """Whether a column has whole numbers under a plural name, in a file without load numbers."""
        name = self._names[index]
        return (
            not self._has_load_numbers
            and name.endswith("s")
            and not _MEASURE_COLUMN.fullmatch(name)
            and classify_column(name) in ("other", "attribute")
            and not DESCRIPTIVE_FLAG_COLUMN.search(name)
            and not self._meanings.covers_column(self._get_name(index))
            and all(row[index].is_integer() and row[index] <= _MAX_CODE for row in rows)
        )

    def _may_count_loads(self, index: int) -> bool:
        name = self._names[index]
        return name == "units" or not any(
            item.search(name) for item in (QUANTITY_UNIT, OTHER_QUANTITY, COST_WORD)
        )

    def _is_unit_rate(self, rows: list[Values], cost_index: int) -> bool:
        """Whether another column is the cost times a quantity such as the pallets."""
        return self._options.unit_rates != "keep" and any(
            _is_product([row for row in rows if row[index] > 1], other, index, cost_index)
            for index, name in self._names.items()
            if QUANTITY_UNIT.search(name) and index not in (cost_index, *self._volume_indexes)
            for other in set(self._list_numeric_indexes(rows, _MAX_FACTOR_COUNT)) - {index, cost_index}
        )

    def _is_percentage(self, rows: list[Values], index: int) -> bool:
        base_index = self._cost_indexes[0]
        rows = [row for row in rows if row[index] and row[base_index]]
        if index == base_index or not rows or self._options.unit_rates == "keep":
            return False
        totals = [other for other in self._list_numeric_indexes(rows) if other not in self._cost_indexes]
        if any(self._is_sum(rows, total, [base_index, index], 0) for total in totals):
            return False
        converted = [row | {index: row[base_index] * row[index] / 100} for row in rows]
        if any(all(abs(row[index] - row[other]) < 0.05 for row in converted) for other in totals):
            return True
        is_constant = len({row[index] for row in rows}) == 1 < len({row[base_index] for row in rows})
        is_small = all(
            2 <= row[index] <= _MAX_PERCENTAGE and (is_constant or 20 * row[index] <= row[base_index])
            for row in rows
        )
        has_amounts = any(has_currency(cells[index]) for cells in self._sample)
        return any(self._is_sum(converted, total, [base_index, index], 0) for total in totals) or bool(
            is_small
            and len(rows) > 1
            and not has_amounts
            and _PERCENTAGE_COLUMN.fullmatch(self._names[index])
        )

    def _includes_column(self, rows: list[Values], index: int, other: int) -> bool:
        """A column named as a total includes the other, unless it is the sum of further ones."""
        if not any(row[other] > 0 and row[index] for row in rows) or DEDUCTION_WORD.search(
            self._names[other]
        ):
            return False
        included_words = self._names[index].partition("incl")[2].split()
        if self._is_sum(rows, index, [other]) or not set(included_words).isdisjoint(
            self._names[other].split()
        ):
            return True
        return bool(_TOTAL_COLUMN.fullmatch(self._names[index])) and not self._is_sum(rows, index, [])

    def _list_numeric_indexes(self, rows: list[Values], max_count: int = _MAX_COLUMN_COUNT) -> list[int]:
        return list(islice((index for index in self._names if any(row[index] for row in rows)), max_count))

    def _is_sum(self, rows: list[Values], total: int, terms: list[int], min_count: int = 1) -> bool:
        """Whether column `total` is in all `rows` the sum of `terms` and `min_count` or more others."""
        others = [
            index for index in self._list_numeric_indexes(rows) if index != total and index not in terms
        ]
        return bool(rows) and any(
            all(abs(sum(row[index] for index in (*terms, *more)) - row[total]) < 0.05 for row in rows)
            for count in range(min_count if terms else 2, _MAX_TERM_COUNT + 1)
            for more in combinations(others, count)
        )


def _is_product(rows: list[Values], product: int, first: int, second: int) -> bool:
    """Whether column `product` is in most `rows` the product of the columns `first` and `second`."""
    return 2 * sum(math.isclose(row[first] * row[second], row[product], rel_tol=0.001) for row in rows) > len(
        rows
    )


def _parse_value(cell: Cell) -> float:
    """Return 0 for a cell without a number. Of two readings, that with a thousands separator applies."""
    return float(max(parse_possible_values(cell), key=abs, default=0))
