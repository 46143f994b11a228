"""Accounts for what the name and format of a cost column state, and for its relation to other columns.

The arithmetic between the columns shows whether a cost is a total of several loads, a percentage, or a part
of another cost column.
"""

import re
from collections.abc import Iterator, Sequence
from math import log
from statistics import pvariance

from peermean.files.costs.captions import describe_conversions, get_declared_sign, has_quantity_column
from peermean.files.costs.charge_columns import ChargeColumns, names_unit_rate
from peermean.files.costs.column_sample import (
    MAX_FACTOR_COUNT,
    ColumnSample,
    Values,
    count_multiples,
    is_product,
)
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.findings import Findings
from peermean.files.costs.matrices import COST_WORD, OTHER_QUANTITY
from peermean.files.costs.problems import Answer, create_meaning_answer, list_conversion_answers
from peermean.files.costs.unread_amounts import MAX_CODE, UnreadAmountChecker, names_charge, names_quantity
from peermean.files.costs.vocabulary import (
    COUNT_COLUMN,
    DEDUCTION_WORD,
    DESCRIPTIVE_FLAG_COLUMN,
    FLAT_UNIT,
    PERCENTAGE_WORD,
    PIVOT_CAPTION,
    QUANTITY_UNIT,
    SCALE_WORD,
    TOTAL_COLUMN,
    classify_column,
    classify_value,
)
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Cell, get_format_suffix
from peermean.files.readers.numbers import has_currency
from peermean.statistics.spec import SessionSpec

_Suspicion = tuple[str, list[Answer]]
"""The end of a sentence about a cost column, and its answers."""

_MEASURE_COLUMN = re.compile(r"(?:.* )?(?:class|axles|kms|kilomet(?:er|re)s)")
"""These names end like a plural, but do not count loads."""
_PER_LOAD_WORD = re.compile("per |/|rate|price|avg|average|mean")
_SUM_COLUMN = re.compile(r"\bsum|total|spend|gesamt|amount|paid|billed")
_PERCENTAGE_COLUMN = re.compile(r"(?:\b(?:fuel|fsc|surcharge|tax|vat) ?)+")
_FORMAT_UNIT = re.compile(
    rf"(?:/ ?|\bper )(?!{FLAT_UNIT})(?:100 ?)?(?:{QUANTITY_UNIT.pattern})"
    rf"|{SCALE_WORD.pattern}|^cr$"
)
_MAX_PERCENTAGE, _MIN_RATE_TO_COUNT_RATIO, _MIN_COMPARED_ROW_COUNT = 50, 20, 3


class AmountColumnChecker:
    """Takes the selected rows that have a catalog lane, with or without a cost."""

    def __init__(
        self,
        source: CostTable,
        spec: SessionSpec,
        options: ReadOptions,
        meanings: ValueMeanings,
        charges: ChargeColumns,
    ) -> None:
        self._table = table = source.table
        self._options, self._meanings = options, meanings
        number_index = charges.number_index
        if number_index is not None and names_charge(table.names[number_index]):
            number_index = None  # A first column of unknown meaning stands in for the load numbers.
        self._has_load_numbers = number_index is not None
        self._has_load_column = charges.load_index is not None
        self._cost_indexes = source.cost_indexes
        self._volume_indexes = source.value_indexes[len(source.cost_indexes) :]
        self._sample = ColumnSample(source, number_index)
        self._names = self._sample.names
        self.unread = UnreadAmountChecker(source, self._sample, spec, options, meanings)
        names = {index: table.get_name(index) for index in source.cost_indexes}
        self._signs = {
            index: get_declared_sign(meanings, name)
            for index, name in names.items()
            if get_declared_sign(meanings, name) or not meanings.find_meaning(name, name)
        }
        """The cost columns without a declared unit, each with its declared sign."""
        self._formats: dict[tuple[int, str], int] = {}

    def add_row(self, row_number: int, cells: Sequence[Cell], texts: Sequence[str]) -> None:
        has_cost = any(texts[index].strip("0.,-$€£ ") for index in self._cost_indexes)
        if has_cost:
            self._sample.add_row(cells)
        self.unread.add_row(row_number, texts, has_cost)
        for index in self._signs if has_cost and self._table.delimiter is None else ():
            self._formats.setdefault((index, get_format_suffix(cells[index])), row_number)

    def report_suspects(self, findings: Findings) -> None:
        suspicions = {index: item for index in self._signs for item in self._find_cost_problems(index)}
        for index, (problem, answers) in suspicions.items():
            name = self._table.get_name(index)
            findings.add_error(f"column {name!r} {problem}", answers, name)
        self.unread.report_suspects(findings, is_cost_certain=not suspicions)

    def _find_cost_problems(self, index: int) -> Iterator[_Suspicion]:
        """The last one is reported. `add` declares whole amounts, unless the column displays a unit."""
        name, sign, rows = self._table.get_name(index), self._signs[index], self._sample.rows
        hint, conversions = describe_conversions(name, sign), list_conversion_answers(name, sign)
        if not sign:
            yield from self._find_total_problems(rows, index)
            if self._is_unit_rate(rows, index) and not any(
                item.action == "per" for item in self._meanings.by_key.values()
            ):
                yield f"times a quantity gives another column, so it may be a rate; {hint}", conversions
        if sign != "add " and SCALE_WORD.search(self._names[index]):
            yield f"is named with a scale; {hint}", conversions
        suffixes = [suffix for other, suffix in self._formats if other == index]
        displays_percentage = index != self._cost_indexes[0] and any(map(PERCENTAGE_WORD.search, suffixes))
        if displays_percentage or (sign != "add " and self._is_percentage(rows, index, -1 if sign else 1)):
            entry = f"{name}={sign}per 100 {self._table.header.get_reference(self._cost_indexes[0]).lower()}"
            whole_entry = f"{name}={f'{sign}times 1' if sign or displays_percentage else 'add'}"
            yield (
                f"may be a percentage; set value_meaning to {entry!r}, or to {whole_entry!r} if it has "
                "amounts",
                [create_meaning_answer("A percentage", entry), create_meaning_answer("Amounts", whole_entry)],
            )
        for (other, suffix), row_number in self._formats.items():
            unit = re.split("/|per ", suffix)[-1]
            has_unit = other == index and (
                _FORMAT_UNIT.search(suffix) or has_quantity_column(self._table, unit)
            )
            is_checked = self._options.unit_rates != "keep"
            is_percentage = other == index == self._cost_indexes[0] and PERCENTAGE_WORD.search(suffix)
            if (has_unit and is_checked) or (is_percentage and (is_checked or len(self._cost_indexes) > 1)):
                yield f"displays {suffix[:40]!r} in row {row_number}; {hint}", conversions

    def _find_total_problems(self, rows: list[Values], index: int) -> Iterator[_Suspicion]:
        name, header = self._table.get_name(index), self._table.header
        hint = f"set value_meaning to {f'{name}=count'!r} if it is the cost of one"
        one_load = create_meaning_answer("It is the cost of one load", f"{name}=count")
        is_first = index == self._cost_indexes[0]
        if (count_index := self._find_load_count(rows, index)) is not None:
            count_name = self._table.get_name(count_index)
            entry = f"{name}=total of {header.get_reference(count_index).lower()}"
            yield (
                f"may be the total of several loads; set value_meaning to {entry!r}, or to "
                f"{f'{name}=count'!r} if it is the cost of one",
                [create_meaning_answer(f"Divide it by {count_name!r}", entry), one_load],
            )
        elif (
            is_first
            and not self._has_load_column
            and (mean_index := self._find_mean(rows, index)) is not None
        ):
            mean_name, pair = (
                self._table.get_name(mean_index),
                ("cost_column", header.get_reference(mean_index)),
            )
            yield (
                f"is a multiple of column {mean_name!r}, so it may be the total of several loads; set "
                f"cost_column to that one, or {hint}",
                [Answer(f"Read {mean_name!r} in its place", (pair,), replaces_values=True), one_load],
            )
        elif (
            is_first
            and not self._has_load_numbers
            and (match := PIVOT_CAPTION.fullmatch(name))
            and not match["mean"]
        ):
            yield f"may cover several loads; summarize the costs by their average, or {hint}", [one_load]
        for other in self._cost_indexes:
            if other != index and self._includes_column(rows, index, other):
                other_name, pair = self._table.get_name(other), ("cost_column", header.get_reference(index))
                yield (
                    f"may include column {other_name!r}; name only one as cost_column, or set value_meaning "
                    f"to {f'{name}=add'!r} if it does not",
                    [
                        Answer(f"Read only {name!r}", (pair,), replaces_values=True),
                        create_meaning_answer(f"It does not include {other_name!r}", f"{name}=add"),
                    ],
                )

    def _find_mean(self, rows: list[Values], cost_index: int) -> int | None:
        """Return an unread column of amounts of which each cost is a whole multiple, up to their rounding."""
        for index in self._sample.list_numeric_indexes(rows, MAX_FACTOR_COUNT):
            name = self._names[index]
            if index in (*self._cost_indexes, *self._volume_indexes) or names_charge(name):
                continue
            means = {row[index] for row in rows if row[cost_index]}
            is_named = bool(_PER_LOAD_WORD.search(name)) and not OTHER_QUANTITY.search(name)
            if (names_quantity(name) and not is_named) or min(means, default=0) <= _MAX_PERCENTAGE:
                continue
            counts = set(count_multiples(rows, cost_index, index))
            # Round numbers under an unknown name may be multiples of one amount by chance.
            if counts and (is_named or min(len(counts), len(means)) > 1):
                return index
        return None

    def _find_load_count(self, rows: list[Values], cost_index: int) -> int | None:
        """Return the column with the number of loads that the cost may cover."""
        for index, name in self._names.items():
            is_count = index in self._volume_indexes or bool(COUNT_COLUMN.fullmatch(name))
            multiples = [row for row in rows if row[index] >= 2 and row[cost_index]]
            if index in self._cost_indexes or not multiples or not (is_count or self._may_count_loads(index)):
                continue
            others = set(self._sample.list_numeric_indexes(rows, MAX_FACTOR_COUNT)) - {index, cost_index}
            for other in others:
                # A quantity with a small rate is the miles or the weight of one load.
                loads = [
                    row for row in multiples if is_count or row[other] > _MIN_RATE_TO_COUNT_RATIO * row[index]
                ]
                if is_product(loads, cost_index, index, other):
                    return index
            is_cubic_volume = name == "volume" and self._options.volume_source == "rows"
            is_sum = self._may_be_sum(rows, cost_index, index, is_count)
            is_count = is_count or self._is_unknown_count(rows, index)
            is_named = is_count and not is_cubic_volume and is_sum
            if is_named and not any(is_product(multiples, other, index, cost_index) for other in others):
                return index
        return None

    def _may_be_sum(self, rows: list[Values], cost_index: int, count_index: int, is_count: bool) -> bool:
        """Beside a known count, only the name of a rate or of a template's cost shows a single load."""
        name, is_volume = self._names[cost_index], self._names[count_index] == "volume"
        if _PER_LOAD_WORD.search(name) or names_unit_rate(name):
            return False
        if _SUM_COLUMN.search(name):
            return True
        is_cost = "cost" in name.split()
        if is_volume and (is_cost or classify_value(name, "type")):
            return False
        is_unnamed = not is_cost or bool(self._options.confirm_layout)
        return (is_count and is_unnamed) or self._grows_with(rows, cost_index, count_index)

    def _grows_with(self, rows: list[Values], cost_index: int, count_index: int) -> bool:
        """Whether the costs vary less once they are divided by the counts."""
        pairs = [
            (row[cost_index], row[count_index]) for row in rows if min(row[cost_index], row[count_index]) > 0
        ]
        if len(pairs) < _MIN_COMPARED_ROW_COUNT:
            return False
        return pvariance([log(cost / count) for cost, count in pairs]) < pvariance(
            [log(cost) for cost, _ in pairs]
        )

    def _is_unknown_count(self, rows: list[Values], index: int) -> bool:
        """Whether a column has whole numbers under a plural name, in a file without load numbers."""
        name = self._names[index]
        return (
            not self._has_load_numbers
            and name.endswith("s")
            and not _MEASURE_COLUMN.fullmatch(name)
            and classify_column(name) in ("other", "attribute")
            and not DESCRIPTIVE_FLAG_COLUMN.search(name)
            and not self._meanings.covers_column(self._table.get_name(index))
            and all(row[index].is_integer() and row[index] <= MAX_CODE for row in rows)
        )

    def _may_count_loads(self, index: int) -> bool:
        name = self._names[index]
        return name == "units" or not any(
            item.search(name) for item in (QUANTITY_UNIT, OTHER_QUANTITY, COST_WORD)
        )

    def _is_unit_rate(self, rows: list[Values], cost_index: int) -> bool:
        """Whether another column is the cost times a quantity such as the pallets."""
        return self._options.unit_rates != "keep" and any(
            is_product([row for row in rows if row[index] > 1], other, index, cost_index)
            for index, name in self._names.items()
            if QUANTITY_UNIT.search(name) and index not in (cost_index, *self._volume_indexes)
            for other in set(self._sample.list_numeric_indexes(rows, MAX_FACTOR_COUNT)) - {index, cost_index}
        )

    def _is_percentage(self, rows: list[Values], index: int, sign: int) -> bool:
        """`sign` is -1 for a subtracted column."""
        base_index = self._cost_indexes[0]
        rows = [
            row | {index: -abs(row[index])} if sign < 0 else row
            for row in rows
            if row[index] and row[base_index]
        ]
        if index == base_index or not rows or self._options.unit_rates == "keep":
            return False
        totals = [
            other for other in self._sample.list_numeric_indexes(rows) if other not in self._cost_indexes
        ]
        if any(self._sample.is_sum(rows, total, [base_index, index], 0) for total in totals):
            return False
        converted = [row | {index: row[base_index] * row[index] / 100} for row in rows]
        if any(all(abs(abs(row[index]) - abs(row[other])) < 0.05 for row in converted) for other in totals):
            return True
        is_constant = len({row[index] for row in rows}) == 1 < len({row[base_index] for row in rows})
        is_small = all(
            2 <= row[index] <= _MAX_PERCENTAGE and (is_constant or 20 * row[index] <= row[base_index])
            for row in rows
        )
        has_amounts = any(has_currency(cells[index]) for cells in self._sample.cell_rows)
        return any(self._sample.is_sum(converted, total, [base_index, index], 0) for total in totals) or bool(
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
        if self._sample.is_sum(rows, index, [other]) or not set(included_words).isdisjoint(
            self._names[other].split()
        ):
            return True
        return bool(TOTAL_COLUMN.fullmatch(self._names[index])) and not self._sample.is_sum(rows, index, [])
