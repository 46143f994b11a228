"""Accounts for captions: titles, sheet names, rows of units, headings and footers.

A caption can change every cost by stating a currency, a scale, a percentage or a unit. Such a statement is an
error until it fits the session, or `value_meaning` applies or dismisses it.
"""

import re
from collections.abc import Sequence
from itertools import islice

from peermean.errors import InvalidInputError
from peermean.files.costs.problems import create_meaning_answer, create_problem_error, list_conversion_answers
from peermean.files.costs.vocabulary import FLAT_UNIT, QUANTITY_PATTERNS, SCALE_WORD, classify_value
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import MAX_QUOTED_LENGTH, Grid, normalize_column_name
from peermean.files.readers.currencies import COMMON_CODES, find_currency_code, find_stated_currencies
from peermean.files.readers.numbers import is_number, parse_possible_values
from peermean.files.readers.tables import SAMPLE_ROW_COUNT, Table

CAPTION_COLUMN = "caption"
_MAX_LENGTH = 1000
_UNITS = [*QUANTITY_PATTERNS, re.compile(r"\b(?:miles?|mi|kms?|kilomet(?:er|re)s?)\b")]
_UNIT_BEFORE_RATE = re.compile(r"([^\W\d]+) (?:rate|price)s?\b")
_DENOMINATOR = re.compile(
    r"(?:\b(?:per|pro|je|par|por|by the|for each|basis:?|uom:?|unit:)[ -]|/ ?)"
    r"(?:[0-9]+ ?)?(?:(?:loaded|short|metric|net|standard) )?([^\W\d]+)"
)
_OWN_AMOUNT = re.compile(
    r"[$€£] ?[0-9.,]+ ?$|(?<![\w-])(?!20\d\d\b)[0-9][0-9.,]* ?(?:\w{3}|cents|[$€£¢])? ?$"
)
"""The unit in `Detention $75 per hour` belongs to that amount, and not to the table's."""
_COST_SUBJECT = re.compile(
    r"(?:^|\ball |[:;(,-] ?)(?:(?:rate|price|cost|amount|charge|preise?)s?\b"
    r"(?: (?:are|is|in|quoted|shown|given|\S{3}))*"
    r"|usd|cad|eur|[$€£]|)[ (]*$"
)
_LOAD_COUNT = re.compile(
    rf"(?<![\w.,])(?<!^week )(?<![,:] week )(?<! - week )"
    rf"(?:[2-9]|[1-9][0-9]) ?(?:x )?{FLAT_UNIT}(?:loads|s)\b"
)
"""In a table with one row per lane, each cost may be that of so many loads. `Week 12 loads` is no count."""
_PERCENTAGE = re.compile(r"(?<![0-9])(?<![0-9] )(?:%|\b(?:pct|per ?cent|percentage)\b)")
_AMOUNT = re.compile(r"(?<![\w/#.,-])(?!20\d\d\b)[0-9]{1,4}(?:[.,][0-9]{2,3}){0,2}(?![\w/:-]|[.,][0-9])")
"""A number that is no year, and no part of a date or an identifier."""
_NEUTRAL_UNIT = re.compile(rf"(?:(?:per )?{FLAT_UNIT}|flat|in|net|q[1-4]|20\d\d|dollars?|\W)*")


def has_quantity_column(table: Table, unit: str) -> bool:
    """Whether a column counts `unit`, as `Boxes` does for `box`. A load or a distance is no such unit."""
    unit = unit.strip(" ()[]")
    names = {word for name in table.names for word in name.split()}
    return not re.fullmatch(
        f"|{FLAT_UNIT}|lane|move|mile|km|kilomet(?:er|re)", unit
    ) and not names.isdisjoint([f"{unit}s", f"{unit}es"])


def get_declared_sign(meanings: ValueMeanings, column: str) -> str:
    """Return `add ` or `subtract ` if the meaning of the cost `column` states its sign, but not its unit."""
    meaning = meanings.find_meaning(column, column)
    return f"{meaning.action} " if meaning and meaning.action in ("add", "subtract") else ""


def describe_conversions(column: str, sign: str = "") -> str:
    key, whole_entry = f"{column}={sign}", f"{column}={sign}{'times 1' if sign else 'count'}"
    return (
        f"set value_meaning to {f'{key}per COLUMN'!r} for a rate or a fraction such as 0.2, "
        f"{f'{key}per 100 COLUMN'!r} for a percentage such as 20, {f'{key}times NUMBER'!r} for a scale, or "
        f"{whole_entry!r} for whole amounts"
    )


def _find_charges(text: str) -> set[str]:
    words = re.findall(r"\w+", text.lower())
    return {word for word in words if classify_value(word, "type") == "surcharge"}


def _create_caption_error(location: str, text: str, problem: str) -> InvalidInputError:
    entry = f"{CAPTION_COLUMN}:{text[:MAX_QUOTED_LENGTH]}=count"
    return create_problem_error(
        f"{location}: {text[:MAX_QUOTED_LENGTH]!r} {problem}, or set value_meaning to {entry!r} if the costs "
        "are complete",
        [create_meaning_answer("The costs are complete without it", entry)],
    )


class CaptionChecker:
    """Raises InvalidInputError at the first caption that may change the amounts at `cost_indexes`."""

    def __init__(
        self,
        table: Table,
        cost_indexes: Sequence[int],
        currency: str | None,
        options: ReadOptions,
        cost_includes: str | None = None,
    ) -> None:
        self._table = table
        self._meanings = meanings = ValueMeanings(options.value_meanings)
        self._currency, self._currency_source = currency, "the session's currency is"
        self._cost_indexes = cost_indexes
        names = {index: table.get_name(index) for index in cost_indexes}
        self._signs = {name: get_declared_sign(meanings, name) for name in names.values()}
        self._undeclared_names = {
            index: name
            for index, name in names.items()
            if not meanings.find_meaning(name, name) or self._signs[name] == "subtract "
        }
        self._checks_units = options.unit_rates != "keep" and not options.distance_column
        is_single_rate = len(cost_indexes) == 1 and not options.has_loads
        self._unread_charges = _find_charges(cost_includes or "") if is_single_rate else set()
        """The charges of the session's costs that a rate table may have only in a caption."""
        self._checks_load_counts = not options.has_loads
        self._amounts: list[tuple[float, str, str]] = []
        """Each number in a caption, with its location and the caption."""

    def check_titles(self) -> None:
        self._check_text("the sheet's name", self._table.grid.title or "")
        for row_number, cells in self._table.read_title_rows():
            self.check_row(row_number, [str(cell).strip() for cell in cells], False)
        rows = self._table.first_rows
        used_indexes = {
            *self._table.indexes,
            *(index for cells in rows for index, cell in enumerate(cells) if cell),
        }
        for index, cell in enumerate(self._table.header.rows[-1]):
            if index not in used_indexes and len(str(cell).split()) > 3:  # A sentence, and no column's name.
                self._check_text(f"row {self._table.header.row_number}", str(cell)[:_MAX_LENGTH])

    def check_worksheet(self, grid: Grid) -> None:
        """Check the notes on a worksheet without costs."""
        for row_number, cells in islice(grid.scan_rows(), SAMPLE_ROW_COUNT):
            texts = [str(cell) for cell in cells if cell]
            if (
                len(texts) <= 2
                and not any(map(is_number, texts))
                and len((text := " ".join(texts)).split()) > 1
            ):
                self._check_text(f"row {row_number} of sheet {grid.title!r}", text[:_MAX_LENGTH])

    def check_row(self, row_number: int, texts: Sequence[str], is_below_header: bool) -> None:
        """If the row `is_below_header`, with no lane between them, a text under a cost is its unit."""
        location, cost_texts = f"row {row_number}", {}
        if is_below_header:
            cost_texts = {
                index: texts[index] for index in self._cost_indexes if not texts[index][:1].isdigit()
            }
        is_unit_row = not any(
            texts[index]
            for index in self._table.indexes
            if index not in self._cost_indexes and is_below_header
        )
        for index, text in cost_texts.items():
            self._check_currency(location, text, find_stated_currencies(text) | (COMMON_CODES & {text}))
            words = re.split(r"([ ()\[\]/])", normalize_column_name(text[:MAX_QUOTED_LENGTH]))
            unit = "".join(word for word in words if not find_currency_code(word))
            is_name = bool(find_stated_currencies(text)) and not _DENOMINATOR.search(unit)
            is_unknown = is_unit_row and not is_name and not _NEUTRAL_UNIT.fullmatch(unit)
            if (is_unknown and self._checks_units) or _PERCENTAGE.search(unit) or self._states_unit(text):
                self._reject_unit(location, text, [index])
        if not any(cost_texts.values()):
            self._check_text(location, " ".join(filter(None, texts))[:_MAX_LENGTH])

    def check_minimum(self, lowest_cost: float) -> None:
        """Any amount above `lowest_cost`, the lowest product of a rate and its quantity, may replace it."""
        for amount, location, text in self._amounts:
            if amount <= lowest_cost or self._is_dismissed(text):
                continue
            problem = "may state a minimum that raises a cost; add it as a column and set minimum_column"
            raise _create_caption_error(location, text, problem)

    def _check_text(self, location: str, text: str) -> None:
        self._check_currency(location, text, find_stated_currencies(text))
        normalized = normalize_column_name(text)
        if self._unread_charges & _find_charges(text) and not self._is_dismissed(text):
            raise _create_caption_error(
                location,
                text,
                "names a charge that the session's costs include, and that the cost column may lack; add it "
                "as a further cost_column",
            )
        for number in _AMOUNT.findall(text) if len(self._amounts) < SAMPLE_ROW_COUNT else ():
            amount = float(max(parse_possible_values(number), default=0))
            self._amounts.append((amount, location, text[:MAX_QUOTED_LENGTH]))
        if self._states_unit(text) or (self._checks_load_counts and _LOAD_COUNT.search(normalized)):
            self._reject_unit(location, text, self._cost_indexes[:1])
        if _PERCENTAGE.search(normalized):
            indexes = [index for index in self._cost_indexes[1:] if self._table.names[index] in normalized]
            self._reject_unit(location, text, indexes)

    def _states_unit(self, text: str) -> bool:
        text = normalize_column_name(text)
        for match in _DENOMINATOR.finditer(text) if self._checks_units else ():
            subject, unit = text[: match.start()][-80:], match[1]
            is_cost_unit = any(pattern.fullmatch(unit) for pattern in _UNITS) and _COST_SUBJECT.search(
                subject
            )
            if not _OWN_AMOUNT.search(subject) and (is_cost_unit or self._has_quantity(unit)):
                return True
        units = (
            _UNIT_BEFORE_RATE.findall(text)
            if self._checks_units and not re.search("[$€£] ?[0-9]", text)
            else []
        )
        return any(map(self._has_quantity, units)) or bool(SCALE_WORD.search(text))

    def _has_quantity(self, unit: str) -> bool:
        patterns = [pattern for pattern in _UNITS if pattern.fullmatch(unit)]
        has_column = any(pattern.search(name) for pattern in patterns for name in self._table.names)
        return has_column or has_quantity_column(self._table, unit)

    def _is_dismissed(self, text: str) -> bool:
        return bool(self._meanings.find_column_meaning(CAPTION_COLUMN, text[:MAX_QUOTED_LENGTH]))

    def _reject_unit(self, location: str, text: str, indexes: Sequence[int]) -> None:
        names = [self._undeclared_names[index] for index in indexes if index in self._undeclared_names]
        if names and not self._is_dismissed(text):
            raise create_problem_error(
                f"{location}: {text[:MAX_QUOTED_LENGTH]!r} may state the unit of column {names[0]!r}; "
                f"{describe_conversions(names[0], self._signs.get(names[0], ''))}, or set unit_rates to keep "
                "if the session asks for "
                "such rates",
                list_conversion_answers(names[0], self._signs.get(names[0], "")),
                names[0],
            )

    def _check_currency(self, location: str, text: str, codes: set[str]) -> None:
        if not codes or self._is_dismissed(text):
            return
        if not self._currency:
            self._currency, self._currency_source = min(codes), f"{location} states"
        if other_codes := codes - {self._currency}:
            entry = f"{CAPTION_COLUMN}:{text[:MAX_QUOTED_LENGTH]}=count"
            raise create_problem_error(
                f"{location} states the currency {min(other_codes)}, but {self._currency_source} "
                f"{self._currency}; convert all costs to it and correct that text, or set value_meaning to "
                f"{entry!r} if it does not describe them",
                [create_meaning_answer("The text does not describe the costs", entry)],
            )
