"""Reads what a row's other cells state about its amount: its unit, its distance, and its kind of charge."""

import re
from collections.abc import Sequence
from decimal import Decimal
from functools import lru_cache

from peermean.errors import InvalidInputError
from peermean.files.costs.alignment import NOTE_COLUMN
from peermean.files.costs.cost_tables import CostTable
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import (
    Cell,
    ChargeMarks,
    get_format_suffix,
    normalize_column_name,
    quote_cells,
)
from peermean.files.readers.numbers import NumberFormatError, NumberParser

_PER = r"(?:(?:[$€£]|usd|cad|eur|rate|cost|price|fuel|fsc|linehaul)? ?/ ?|(?:[^\n ]{1,20} )?per[ _-]?)"
_FLAT_UNIT = "(?:load|trip|shipment|truck|container)"
_RATE_PER = rf"{_PER}(?:{_FLAT_UNIT}[ _-])?"
UNIT_PATTERNS = {
    "rate_per_mile": rf"{_RATE_PER}(?:loaded )?mi(?:les?)?|[rc]pm|mileage",
    "rate_per_kilometer": rf"{_RATE_PER}(?:km|kilomet(?:er|re))s?",
    "rate_per_unit": rf"{_RATE_PER}(?:100 ?)?(?:cwt|lb|kg|ton|tonne|pallet|hour|hr)s?|cwt|hourly",
    "flat_rate": rf"flat(?: rate)?|{_PER}{_FLAT_UNIT}",
    "unknown": r"(?:(?:[^\n ]{1,20} )?per[ _-]|(?:[$€£]|usd|cad|eur|rate)? ?/)[^\n]{1,30}|%|percent(?:age)?",
}
_CHARGE_PATTERNS = {
    "credit_note": r"credit[ _-]?(?:note|memo)|refund|reversal|gutschrift",
    "surcharge": r"(?:fuel|fsc|detention|lumper|tolls?|accessorials?|layover|stop[ -]?off|tarp)"
    r"(?:[ _](?:surcharge|charge|fee))?|surcharge|credit|rebate|discount|adjustment|tax|vat",
}
_ANY_MARK = "|".join(f"(?P<{name}>{pattern})" for name, pattern in (UNIT_PATTERNS | _CHARGE_PATTERNS).items())
_MARK_CELL = re.compile(rf"\n(?![0-9\n])(?:{_ANY_MARK})(?=\n)")
_DISTANCE_WORDS = {
    "rate_per_mile": re.compile(r"\b(?:miles?|mileage|mi)\b"),
    "rate_per_kilometer": re.compile(r"\b(?:kms?|kilomet(?:er|re)s?)\b"),
}
_LANE_DISTANCE_COLUMN = re.compile(r"(?:loaded |distance )?\(?\w+\)?")
_NUMBER_SUFFIX = r" ?(?:id|no\.?|nbr|num|number|#)?"
_LOAD_COLUMN = re.compile(rf"(?:load|shipment|order|trip|pro|bol){_NUMBER_SUFFIX}")
_INVOICE_COLUMN = re.compile(rf"invoice{_NUMBER_SUFFIX}")
_LABEL_COLUMN = re.compile(
    r"(?:charge|cost|fee|line|item|accessorial)[ _]?(?:type|code|name|category|item|desc|description)"
    r"|charge|fee|item|accessorial|description|type|kostenart"
)
_CREDIT_REMARK_COLUMN = re.compile(rf"{NOTE_COLUMN.pattern}|.*(?:pay|terms).*")
_DENOMINATOR_START = re.compile(r"/|\bper(?=[ _-])")
_FLAT_DENOMINATOR = re.compile(
    rf"[ _-]?(?:{_FLAT_UNIT}|[fl]?tl|[fl]cl|trailer|move)(?:[ -]?load)?s?"
    r"(?: (?:usd|cad|eur|gbp|flat|\w+[.-] ?\w.*))?\W*(?:[(,].*)?"
)
_PERCENTAGE_COLUMN = re.compile(r"%|\b(?:pct|percent|percentage)\b")


def is_unit_rate(unit: str | None) -> bool:
    return unit is not None and unit.startswith("rate_per_")


class ChargeColumns:
    def __init__(self, source: CostTable, options: ReadOptions) -> None:
        self._table = table = source.table
        used_indexes = {*source.value_indexes, *source.lane_indexes}
        self._indexes = [index for index in range(len(table.names)) if index not in used_indexes]
        load_indexes = self._find_columns(_LOAD_COLUMN) or self._find_columns(_INVOICE_COLUMN)
        self.load_index = (
            table.get_index(options.load_column) if options.load_column else next(iter(load_indexes), None)
        )
        self._label_indexes = self._find_columns(_LABEL_COLUMN)
        remark_indexes = self._find_columns(_CREDIT_REMARK_COLUMN)
        self._credit_indexes = [index for index in self._indexes if index not in remark_indexes]
        names = [table.names[index] for index in source.cost_indexes]
        units = list(map(_find_unit, names))
        has_two_units = len({unit if is_unit_rate(unit) else None for unit in units}) > 1
        if has_two_units or (len(names) > 1 and any(map(_PERCENTAGE_COLUMN.search, names))):
            raise InvalidInputError(
                f"columns {quote_cells(names)} have different units, so they cannot be added up"
            )
        if options.distance_column and any(map(may_have_compound_unit, names)):
            units.append("unknown")
        self._column_marks = ChargeMarks(next(filter(None, units), None))
        self._cost_indexes = source.cost_indexes
        self._has_several_costs = len(names) > 1
        self._distance_indexes: dict[str | None, int | None] = {}
        if options.distance_column:
            index = table.get_index(options.distance_column)
            self._distance_indexes = dict.fromkeys([None, *_DISTANCE_WORDS], index)
        elif len(names) == 1 or is_unit_rate(units[0]):  # A row's unit may apply to only one cost column.
            self._distance_indexes = {unit: self._find_distance_column(unit) for unit in _DISTANCE_WORDS}

    def find_marks(self, texts: Sequence[str], cost_cell: Cell) -> ChargeMarks:
        """A rate's unit in the format of `cost_cell` counts like one in a cell of its own."""
        text = "\n".join([texts[index] for index in self._indexes]).lower()
        if (suffix := get_format_suffix(cost_cell)) and is_unit_rate(_find_unit(suffix)):
            text += f"\n{suffix}"
        matches = list(_MARK_CELL.finditer(f"\n{text}\n"))
        if not matches:
            return self._column_marks
        kinds = {str(match.lastgroup) for match in matches}
        words = frozenset(match["surcharge"] for match in matches if match["surcharge"])
        units = kinds.intersection(UNIT_PATTERNS)
        is_credit = "credit_note" in kinds or (
            "credit" in words and any(texts[index].lower() == "credit" for index in self._credit_indexes)
        )
        return ChargeMarks(self._select_unit(units), bool(units), is_credit, words)

    def find_part_units(self, cells: Sequence[Cell]) -> tuple[str | None, ...]:
        """Return `Record.part_units`."""
        indexes = self._cost_indexes if self._has_several_costs else ()
        units = [_find_displayed_unit(get_format_suffix(cells[index])) for index in indexes]
        if not any(units):
            return ()
        column_unit = self._column_marks.unit if is_unit_rate(self._column_marks.unit) else None
        return tuple(unit or column_unit for unit in units)

    def get_charge_label(self, texts: Sequence[str]) -> str:
        return texts[self._label_indexes[0]] if self._label_indexes else ""

    def parse_distance(self, cells: Sequence[Cell], unit: str | None, parser: NumberParser) -> Decimal | None:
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
        try:
            return max(parser.parse_cell(cells[index]), Decimal(0)) or None
        except NumberFormatError:
            return None

    def _select_unit(self, row_units: set[str]) -> str | None:
        """Beside a rate's unit in the same row, `Flat` is equipment and `Per contract` a remark."""
        column_unit = self._column_marks.unit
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


@lru_cache(maxsize=1024)
def may_have_compound_unit(column_name: str) -> bool:
    """Return whether `column_name` has a flat unit and a word that may be another, as in `per truck day`."""
    name = normalize_column_name(column_name[:200])
    has_flat_unit = re.search(rf"{_PER}{_FLAT_UNIT}\b", name) is not None and _find_unit(name) is None
    return has_flat_unit and not all(map(_FLAT_DENOMINATOR.fullmatch, _list_denominators(name)))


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
