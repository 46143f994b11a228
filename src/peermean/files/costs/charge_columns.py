"""Reads what a row's other cells state about its amount: its unit, its distance, and its kind of charge."""

import re
from collections.abc import Sequence
from decimal import Decimal
from functools import cache, lru_cache
from typing import cast

from peermean.errors import InvalidInputError
from peermean.files.costs.captions import has_quantity_column
from peermean.files.costs.cost_tables import CostTable
from peermean.files.costs.label_columns import CACHE_SIZE, LabelColumns, split_column_name
from peermean.files.costs.load_numbers import INVOICE_COLUMN, LOAD_COLUMN, ReferenceColumn
from peermean.files.costs.problems import (
    create_meaning_answer,
    create_problem_error,
    list_conversion_answers,
    list_rate_answers,
)
from peermean.files.costs.vocabulary import (
    DEDUCTION_WORD,
    FLAT_UNIT,
    PERCENTAGE_WORD,
    QUANTITY_PATTERNS,
    UNIT_PATTERNS,
)
from peermean.files.meanings import Meaning, ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import (
    Cell,
    ChargeMarks,
    Label,
    get_format_suffix,
    has_strikethrough,
    normalize_column_name,
    quote_cell,
    quote_cells,
)
from peermean.files.readers.numbers import (
    NumberFormatError,
    NumberParser,
    has_currency,
    is_placeholder,
    parse_possible_values,
    remove_percent_sign,
)

_DISTANCE_WORDS = {
    "rate_per_mile": re.compile(r"\b(?:miles?|mileage|mi)\b"),
    "rate_per_kilometer": re.compile(r"\b(?:kms?|kilomet(?:er|re)s?)\b"),
}
_LANE_DISTANCE_COLUMN = re.compile(r"(?:loaded |distance )?\(?\w+\)?")
_GROUPED_INTEGER = re.compile(r"[1-9][0-9]?[.,][0-9]{3}")
_DENOMINATOR_START = re.compile(r"(?<!\bw)/|\bper(?=[ _-])")
_FLAT_DENOMINATOR = re.compile(
    rf"[ _-]?(?:{FLAT_UNIT}|[fl]?tl|[fl]cl|trailer|move|[24][05] ?(?:hc|hq|gp|dv|ft))(?:[ -]?load)?s?"
    r"(?: (?:(?:in )?(?:usd|cad|eur|gbp)|flat|net|gross|20\d\d|\w+[.-] ?\w.*))?\W*(?:[(,].*)?"
)
_UNIT_WORD = rf"(?:{FLAT_UNIT}|mile|km|day|night|week|hour|stop|pallet|skid|piece|unit|ton|cwt|lb|kg)"
_PER_SYNONYM = re.compile(rf"(?<=\w) (?:pro|je|par|por|za) |(?<!ship)(?<!lum)per(?={_UNIT_WORD})")
_STATED_UNIT = re.compile(rf"\bper[ -]|(?:[$€£]|usd|cad|eur|gbp) ?/|/ ?{_UNIT_WORD}s?\b")
"""Any other slash in a column name may mean `or`, as in `Tolls/Fees`."""
_RATE_WORD = re.compile(r"/|satz|\b(?:per|rate|price|preis|daily|hourly|each)\b")
_QUANTITY_COLUMN = re.compile(r"\b(?:qty|quantity|units|menge|anzahl|quantité|cantidad)\b")
_PLAIN_RATE_COLUMN = re.compile("(?:sales )?(?:rate|price)")
_PLAIN_QUANTITY_COLUMN = re.compile(r"qty\.?|quantity")
"""With these two names, an invoice line has the factors of its amount."""
_STRIKETHROUGH = "strikethrough"


def is_unit_rate(unit: str | None) -> bool:
    return unit is not None and unit.startswith("rate_per_")


def names_unit_rate(column_name: str) -> bool:
    return is_unit_rate(_find_unit(column_name))


class ChargeColumns:
    def __init__(self, source: CostTable, options: ReadOptions, currency: str | None) -> None:
        self._table = table = source.table
        used_indexes = {*source.value_indexes, *source.lane_indexes}
        self._indexes = [index for index in range(len(table.names)) if index not in used_indexes]
        load_indexes = self._find_columns(LOAD_COLUMN)
        load_indexes.sort(key=lambda index: not table.names[index].startswith("load"))
        self.has_load_numbers = bool(load_indexes) or "invoice" in options.cost_name.lower()
        """False if `load_index` is that of an invoice, which may have several loads."""
        load_indexes = load_indexes or self._find_columns(INVOICE_COLUMN)
        self.load_index = (
            table.get_index(options.load_column) if options.load_column else next(iter(load_indexes), None)
        )
        self._meanings = ValueMeanings(options.value_meanings)
        label_indexes = [index for index in self._indexes if index != self.load_index]
        self._labels = LabelColumns(table, label_indexes, self.load_index, self._meanings, options, currency)
        self._references = None
        if self.load_index is None:
            unclassified = [index for index in self._indexes if self._labels.get_role(index) == "other"]
            self._references = ReferenceColumn(table, self._indexes, unclassified)
        self.number_index = self._references.index if self._references else self.load_index
        self._find_column = cache(table.header.find_column)
        self._has_integers = cache(self._scan_for_integers)
        self._get_marks = lru_cache(CACHE_SIZE)(self._create_marks)
        self._get_summary = lru_cache(CACHE_SIZE)(self._summarize_labels)
        names = [
            normalize_column_name(_PER_SYNONYM.sub(" per ", split_column_name(table, index)))
            for index in source.cost_indexes
        ]
        self._conversions = {
            position: meaning
            for position, index in enumerate(source.cost_indexes)
            if (meaning := self._meanings.find_meaning(table.get_name(index), table.get_name(index)))
            and meaning.action == "per"
            and (len(names) > 1 or meaning.is_total or not meaning.quantity_column or not table.names[index])
        }
        """The meanings that apply to a cost column whatever unit a row states."""
        self._cost_indexes = source.cost_indexes
        self._minimum_index = table.get_index(options.minimum_column) if options.minimum_column else None
        self.rate_meanings = {
            source.cost_indexes[position]: meaning
            for position, meaning in self._conversions.items()
            if meaning.quantity_column
        }
        self._deductions = self._find_deductions(source.cost_indexes, names)
        for position, name in enumerate(names) if self._conversions and len(names) > 1 else ():
            if position not in self._conversions and (meaning := self._find_named_rate(name, options)):
                self._conversions[position] = meaning
        self.converts_first_column = 0 in self._conversions
        names = ["" if position in self._conversions else name for position, name in enumerate(names)]
        self._volume_column = normalize_column_name(options.volume_column)
        self._header_label, *added_labels = (
            self._read_header_unit(table.names[index], name) if name else None
            for index, name in zip(source.cost_indexes, names, strict=True)
        )
        self._get_strikethrough_label = cache(self._create_strikethrough_label)
        self._row_indexes = [source.cost_indexes[0], *source.lane_indexes, *self._indexes]
        self._row_indexes += source.value_indexes[len(names) :]
        units = list(map(_find_unit, names))
        if len(names) > 1:
            _check_added_columns(names, list(map(table.get_name, source.cost_indexes)), options)
        if (rate := next(filter(None, added_labels), None)) and options.unit_rates != "keep":
            raise create_problem_error(
                f"column {rate.column!r} is named as a rate, and the file has its quantity, so it cannot be "
                f"added; set value_meaning to {f'{rate.column}=per COLUMN'!r}, give amounts in all cost "
                "columns, or set unit_rates to keep if they are",
                list_conversion_answers(rate.column),
                rate.column,
            )
        if options.distance_column and any(map(_find_stated_unit, names)):
            units.append("unknown")
        self._column_unit = next(filter(None, units), None)
        self._has_several_costs = len(names) > 1
        self._distance_indexes: dict[str | None, int | None] = {}
        if options.distance_column:
            index = table.get_index(options.distance_column)
            self._distance_indexes = dict.fromkeys([None, *_DISTANCE_WORDS], index)
        elif len(names) == 1 or is_unit_rate(units[0]):  # A row's unit may apply to only one cost column.
            self._distance_indexes = {unit: self._find_distance_column(unit) for unit in _DISTANCE_WORDS}

    def find_marks(
        self, texts: Sequence[str], cost_cell: Cell, other_labels: Sequence[Label] = ()
    ) -> ChargeMarks:
        """A rate's unit in the format of `cost_cell` counts like one in a cell of its own."""
        labels = [*self._labels.read_labels(texts), *other_labels]
        if self._header_label and not any(map(_states_unit, labels)):
            labels.append(self._header_label)
        return self._get_marks(tuple(labels), "" if self._conversions else get_format_suffix(cost_cell))

    def apply_strikethrough(self, cells: Sequence[Cell], amounts: list[Decimal]) -> list[Label]:
        """Return the labels for a row's struck cells. On an added cost alone, `skip` zeroes its amount."""
        for index in self._row_indexes:
            if has_strikethrough(cells[index]):
                return [self._get_strikethrough_label(index)]
        labels = []
        for position, index in enumerate(self._cost_indexes):
            if amounts[position] and has_strikethrough(cells[index]):
                if (label := self._get_strikethrough_label(index)).kind == "skip":
                    amounts[position] = Decimal(0)
                else:
                    labels.append(label)
        return labels

    def is_credit_row(self, cells: Sequence[Cell]) -> bool:
        """Whether a subtracted column has an amount, so that the first cost column may be empty."""
        return any(
            parse_possible_values(cells[self._cost_indexes[item[0]]]) - {0} for item in self._deductions
        )

    def convert_amounts(self, amounts: list[Decimal], cells: Sequence[Cell], parser: NumberParser) -> bool:
        """Apply the meanings of the cost columns to a row's `amounts`, and return whether one was multiplied.

        Raise InvalidInputError for an ambiguous deduction, and NumberFormatError for a missing quantity.
        """
        for position, meaning in sorted(self._conversions.items()):
            if amounts[position]:
                if not (multiplier := self._read_multiplier(meaning, cells, parser)):
                    raise NumberFormatError(f"needs a positive {meaning.quantity_column!r} for value_meaning")
                if position and self._find_column(meaning.quantity_column) == self._cost_indexes[:1]:
                    # A percentage applies to the charge, and not to the rate that gives it.
                    multiplier = max(amounts[0], self.parse_minimum(cells, parser) or 0) * meaning.factor
                amounts[position] *= multiplier
        for position, name, is_declared in self._deductions:
            if amounts[position] > 0 and not is_declared:
                conversion = self._conversions.get(position)
                suffix = f" {conversion.text}" if conversion else ""
                entries = {sign: f"{name}={sign}{suffix}" for sign in ("subtract", "add")}
                raise create_problem_error(
                    f"column {name!r} has positive amounts, but is named as a deduction; set value_meaning "
                    f"to {entries['subtract']!r} or {entries['add']!r}",
                    [create_meaning_answer(f"{sign.title()} them", entry) for sign, entry in entries.items()],
                    name,
                )
            amounts[position] = -abs(amounts[position])
        return bool(self._conversions)

    def _find_deductions(self, indexes: Sequence[int], split_names: list[str]) -> list[tuple[int, str, bool]]:
        """Return each subtracted cost column's position and name, and whether the member has declared it."""
        deductions = []
        for position, index in enumerate(indexes[1:], 1):
            name = self._table.get_name(index)
            meaning = self._meanings.find_meaning(name, name)
            sign = meaning and (meaning.sign if meaning.action == "per" else meaning.action)
            if sign == "subtract" if sign else DEDUCTION_WORD.search(split_names[position]):
                deductions.append((position, name, bool(sign)))
        return deductions

    def _find_named_rate(self, name: str, options: ReadOptions) -> Meaning | None:
        """Return the conversion of a cost column whose `name` states a rate for a distance of the file."""
        unit = _find_unit(name)
        if unit not in _DISTANCE_WORDS or options.unit_rates == "keep":
            return None
        column = options.distance_column
        index = self._table.get_index(column) if column else self._find_distance_column(unit)
        other_words = [pattern for other, pattern in _DISTANCE_WORDS.items() if other != unit]
        if index is None or any(pattern.search(self._table.names[index]) for pattern in other_words):
            return None
        return Meaning("per", self._table.header.get_reference(index))

    def read_rate(self, index: int, cell: Cell) -> Cell:
        """Remove the percent sign under the meaning `per 100`. A share of a cost has no currency."""
        meaning = self.rate_meanings[index]
        if meaning.factor != Decimal("0.01"):
            if str(cell).endswith("%"):
                raise NumberFormatError(
                    f"is a percentage; change its value_meaning to 'per 100 {meaning.quantity_column}'"
                )
            return cell
        if has_currency(cell) and not set(self._find_column(meaning.quantity_column)).isdisjoint(
            self._cost_indexes
        ):
            raise NumberFormatError("has a currency, but value_meaning makes it a percentage")
        return remove_percent_sign(cell)

    def parse_minimum(self, cells: Sequence[Cell], parser: NumberParser) -> Decimal | None:
        cell = "" if self._minimum_index is None else cells[self._minimum_index]
        try:
            return None if cell == "" or is_placeholder(cell) else parser.parse_cell(cell)
        except NumberFormatError as error:
            raise NumberFormatError(f"has the minimum {quote_cell(cell)}, which {error}") from None

    def _create_strikethrough_label(self, index: int) -> Label:
        """A worksheet that is edited by hand may mark a cancelled load only by that font."""
        column = self._table.names[index] or f"column {index + 1}"
        meaning = self._meanings.find_meaning(column, _STRIKETHROUGH)
        return Label(column, "remark", _STRIKETHROUGH, meaning.action if meaning else "possible_void")

    def _read_header_unit(self, name: str, split_name: str) -> Label | None:
        """Return a label for all rows if the cost column is a rate for a quantity that the file has.

        Without that quantity, the rate can only be what the session asks for.
        """
        meaning = self._meanings.find_meaning(name, name)
        if meaning and meaning.action == "per":
            return Label(name, "header", name, "per")
        if meaning or self._meanings.find_meaning(name, "*") or not _RATE_WORD.search(split_name):
            return None
        patterns = [pattern for pattern in QUANTITY_PATTERNS if pattern.search(split_name)]
        others = [split_column_name(self._table, index) for index in self._indexes if patterns]
        has_quantity = any(
            pattern.search(other) and not _RATE_WORD.search(other)
            for pattern in (*patterns, _QUANTITY_COLUMN)
            for other in others
        )
        has_quantity |= any(has_quantity_column(self._table, unit) for unit in _list_denominators(split_name))
        if _PLAIN_RATE_COLUMN.fullmatch(split_name):
            has_quantity = any(map(self._has_multipliers, self._find_columns(_PLAIN_QUANTITY_COLUMN)))
        return Label(name, "header", name, "quantity_unit") if has_quantity else None

    def _has_multipliers(self, index: int) -> bool:
        """Whether the column at `index` has a number other than 1, and is not the `volume_column`."""
        cells = (row[index] for _, row in self._table.read_rows() if index < len(row))
        is_volume = self._table.names[index] == self._volume_column
        return not is_volume and any(parse_possible_values(cell) - {1} for cell in cells)

    def _create_marks(self, labels: tuple[Label, ...], suffix: str) -> ChargeMarks:
        return ChargeMarks(labels, *self._get_summary(tuple([item for item in labels if item.kind]), suffix))

    def _summarize_labels(
        self, labels: tuple[Label, ...], suffix: str
    ) -> tuple[str | None, bool, frozenset[str], frozenset[str]]:
        """Return the other fields of ChargeMarks. A declared unit overrides all others."""
        kinds = frozenset(str(label.kind) for label in labels)
        words = frozenset(
            label.text.lower()
            for label in labels
            if label.kind in ("surcharge", "deduction", "remark", "add")
        )
        if kinds & {"flat", "per"}:
            return "flat_rate", True, words, kinds
        units = UNIT_PATTERNS.keys() & kinds
        if is_unit_rate(displayed_unit := _find_unit(suffix)):
            units.add(str(displayed_unit))
        return self._select_unit(units), bool(units), words, kinds

    def find_part_units(self, cells: Sequence[Cell]) -> tuple[str | None, ...]:
        """Return `Record.part_units`."""
        indexes = self._cost_indexes if self._has_several_costs else ()
        units = [
            None if position in self._conversions else _find_displayed_unit(get_format_suffix(cells[index]))
            for position, index in enumerate(indexes)
        ]
        if not any(units):
            return ()
        column_unit = self._column_unit if is_unit_rate(self._column_unit) else None
        return tuple(unit or column_unit for unit in units)

    def get_reference(self, texts: Sequence[str]) -> str:
        return self._references.get_reference(texts) if self._references else ""

    def parse_multiplier(
        self, cells: Sequence[Cell], marks: ChargeMarks, parser: NumberParser
    ) -> Decimal | None:
        """Return `Record.distance`."""
        if "per" not in marks.kinds:
            return self._parse_distance(cells, marks.unit, parser)
        label, *other_labels = (label for label in marks.labels if label.kind == "per")
        meaning = cast(
            Meaning,
            self._meanings.find_meaning(label.column, label.text)
            or self._meanings.find_meaning(label.column, "*"),
        )
        return None if other_labels else self._read_multiplier(meaning, cells, parser)

    def _read_multiplier(
        self, meaning: Meaning, cells: Sequence[Cell], parser: NumberParser
    ) -> Decimal | None:
        if not meaning.quantity_column:
            return meaning.factor
        indexes = self._find_column(meaning.quantity_column)
        if len(indexes) != 1:
            raise InvalidInputError(f"value_meaning needs exactly one column {meaning.quantity_column!r}")
        quantity = self._parse_grouped_quantity(cells, indexes[0], parser)
        return quantity and (1 / quantity if meaning.is_total else quantity * meaning.factor)

    def _parse_distance(
        self, cells: Sequence[Cell], unit: str | None, parser: NumberParser
    ) -> Decimal | None:
        """Return None unless the row has a positive distance that may be in the unit of the rate."""
        index = self._distance_indexes.get(unit)
        if index is None:
            return None
        displayed_unit = get_format_suffix(cells[index]) or str(cells[index]).lower().lstrip("0123456789., ")
        for other_unit, pattern in _DISTANCE_WORDS.items() if unit else ():
            if other_unit != unit and pattern.search(displayed_unit):
                return None
            if other_unit != unit and not _DISTANCE_WORDS[str(unit)].search(self._table.names[index]):
                texts = (str(cells[other]).lower() for other in self._indexes)
                has_unit_cell = any(pattern.fullmatch(text) for text in texts)
                if has_unit_cell or pattern.search(self._table.names[index]):
                    return None
        return self._parse_grouped_quantity(cells, index, parser)

    def _parse_grouped_quantity(
        self, cells: Sequence[Cell], index: int, parser: NumberParser
    ) -> Decimal | None:
        quantity = _parse_quantity(cells[index], parser)
        if quantity or not _GROUPED_INTEGER.fullmatch(text := str(cells[index])):
            return quantity
        # The locales that use miles have no decimal comma.
        is_grouped = "," in text and _DISTANCE_WORDS["rate_per_mile"].search(self._table.names[index])
        return max(parse_possible_values(text)) if is_grouped or self._has_integers(index) else None

    def _scan_for_integers(self, index: int) -> bool:
        """Whether the column's other numbers are whole, so that `1,435` beside `716` has no decimals."""
        cells = (row[index] for _, row in self._table.read_rows() if index < len(row))
        values = [min(readings) for readings in map(parse_possible_values, cells) if len(readings) == 1]
        return bool(values) and all(value == int(value) for value in values)

    def _select_unit(self, row_units: set[str]) -> str | None:
        """Beside a rate's unit in the same row, `Flat` is equipment and `Per contract` a remark."""
        column_unit = self._column_unit
        rate_units = set(filter(is_unit_rate, row_units))
        if len(rate_units) > 1 or (rate_units and "flat_rate" in row_units and self._has_several_costs):
            return "conflicting"
        if rate_units or not row_units:
            return next(iter(rate_units), column_unit)
        return "conflicting" if is_unit_rate(column_unit) else min(row_units)

    def _find_columns(self, pattern: re.Pattern[str]) -> list[int]:
        return [index for index in self._indexes if pattern.fullmatch(self._table.names[index])]

    def _find_distance_column(self, unit: str) -> int | None:
        """Return the only column with distances in `unit`, unless it is qualified, as `Empty miles` is."""
        names = self._table.names
        indexes = [
            index
            for index in self._indexes
            if names[index] == "distance"
            or (_DISTANCE_WORDS[unit].search(names[index]) and not _find_unit(names[index]))
        ]
        if len(indexes) != 1 or not _LANE_DISTANCE_COLUMN.fullmatch(names[indexes[0]]):
            return None
        return None if self._table.has_group_name(indexes[0]) else indexes[0]


def _states_unit(label: Label) -> bool:
    return label.kind in ("flat", "per") or (
        label.role in ("unit", "possible_unit") and label.kind in UNIT_PATTERNS
    )


def _parse_quantity(cell: Cell, parser: NumberParser) -> Decimal | None:
    try:
        return max(parser.parse_cell(cell), Decimal(0)) or None
    except NumberFormatError:
        return None


def _check_added_columns(names: list[str], columns: list[str], options: ReadOptions) -> None:
    """Raise InvalidInputError unless the cost `columns` all state the same unit, or none.

    `names` has their split names, and an empty one for a column that is converted to amounts.
    """
    stating_columns = (
        column
        for column, name in zip(columns, names, strict=True)
        if _find_stated_unit(name) or PERCENTAGE_WORD.search(name)
    )
    column = next(stating_columns, columns[0])
    problem = (
        f"columns {quote_cells(columns)} have different units, so they cannot be added up; set value_meaning "
        f"to {f'{column}=per COLUMN'!r} for a rate or a fraction such as 0.2, or to "
        f"{f'{column}=per 100 COLUMN'!r} for a percentage such as 20"
    )
    rate_units = {unit if is_unit_rate(unit) else None for unit in map(_find_unit, names)}
    if len(rate_units) > 1 or any(map(PERCENTAGE_WORD.search, names)):
        raise create_problem_error(problem, list_rate_answers(column), column)
    if options.unit_rates != "keep" and len(set(map(_find_stated_unit, names))) > 1:
        problem += ". Or give amounts in all of them, or set unit_rates to keep if they are"
        raise create_problem_error(problem, list_rate_answers(column), column)


def _find_stated_unit(name: str) -> str | None:
    """Return the unit in a column's `name`, known or not, unless it is a whole load."""
    unit = _find_displayed_unit(name)
    if is_unit_rate(unit):
        return unit
    return (
        "/".join(_list_denominators(name)).strip()
        if unit != "flat_rate" and _STATED_UNIT.search(name)
        else None
    )


def _list_denominators(text: str) -> list[str]:
    return [part for part in _DENOMINATOR_START.split(text)[1:] if any(map(str.isalnum, part))]


@lru_cache(maxsize=1024)
def _find_displayed_unit(suffix: str) -> str | None:
    """Return the key of UNIT_PATTERNS for a format's `suffix`, or `suffix` itself for an unknown unit."""
    if is_unit_rate(unit := _find_unit(suffix)):
        return unit
    if denominators := _list_denominators(suffix):
        return "flat_rate" if all(map(_FLAT_DENOMINATOR.fullmatch, denominators)) else suffix
    return "flat_rate" if "flat" in suffix else unit and suffix


@lru_cache(maxsize=1024)
def _find_unit(column_name: str) -> str | None:
    for unit, pattern in UNIT_PATTERNS.items():
        if re.search(rf"(?:(?<![a-z])|(?=/))(?!mileage)(?:{pattern})\b", column_name[:200]):
            return None if unit == "flat_rate" else unit
    return None
