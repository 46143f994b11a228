"""Turns the cells beside a row's amount into labels, with their known or declared meanings."""

import re
from collections.abc import Sequence
from functools import cache, cached_property, lru_cache, partial

from peermean.files.costs.vocabulary import (
    DESCRIPTION_COLUMN,
    DESCRIPTIVE_FLAG_COLUMN,
    FALSE_VALUES,
    LOAD_STATUS_COLUMN,
    QUANTITY_UNIT,
    TRUE_VALUES,
    VOID_COLUMN,
    VOID_WORD,
    classify_column,
    classify_value,
)
from peermean.files.meanings import ValueMeanings
from peermean.files.options import ReadOptions
from peermean.files.readers.cells import Label, normalize_column_name
from peermean.files.readers.currencies import find_stated_currencies
from peermean.files.readers.headers import Header
from peermean.files.readers.numbers import is_number, is_placeholder
from peermean.files.readers.tables import Table

CACHE_SIZE = 4096
_MAX_LABEL_LENGTH = 80
_NUMBER_OR_CODE = re.compile(r"[-+($€£ ]*\d|\S*\d{3}\S*$")
_WORD_BOUNDARY = re.compile(r"(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=Per[A-Z])")
_TIME_OF_DAY = re.compile(r"(?<![0-9])[0-2]?[0-9]:[0-5][0-9]")
_TOTAL_COLUMN = re.compile("total|amount|betrag", re.I)
_WEIGHT_UNIT = re.compile("(?:lb|kg|pound)s?")


def split_column_name(table: Table, index: int) -> str:
    return split_header_name(table.header, index)


def split_header_name(header: Header, index: int) -> str:
    """Return the name with spaces between its words, as `rate per truck day` for `RatePerTruckDay`."""
    name = header.names[index]
    for text in (str(cells[index]) for cells in header.rows if index < len(cells)):
        name = name.replace(normalize_column_name(text), normalize_column_name(_WORD_BOUNDARY.sub(" ", text)))
    return name[:200]


class LabelColumns:
    """Reads the columns at `indexes`. Any other has labels only for the values that `meanings` declares.

    The load number at `load_index` is also a label if it has a word such as `void`.
    """

    def __init__(
        self,
        table: Table,
        indexes: Sequence[int],
        load_index: int | None,
        meanings: ValueMeanings,
        options: ReadOptions,
        currency: str | None,
    ) -> None:
        self._currency = currency
        self._load_index = load_index
        self._table = table
        self._meanings = meanings
        self._filter_indexes = {table.get_index(column) for column, _ in options.filters}
        self._has_totals = bool(_TOTAL_COLUMN.search(options.cost_name))
        self._split_names = {index: split_column_name(table, index) for index in indexes}
        roles = {
            index: "declared"
            for index, name in enumerate(table.names)
            if meanings.has_column(name) or index == load_index
        }
        roles |= {index: self._select_role(index) for index in indexes}
        self._readers = [
            (index, lru_cache(CACHE_SIZE)(partial(self._create_label, index, role)))
            for index, role in sorted(roles.items())
        ]
        self._status_indexes = [
            index for index, name in self._split_names.items() if LOAD_STATUS_COLUMN.fullmatch(name)
        ]
        self._requires_status = cache(self._scan_for_valid_status)
        self._previous_texts: Sequence[str] = ()

    def get_role(self, index: int) -> str:
        role = classify_column(self._table.names[index])
        return classify_column(self._split_names[index]) if role == "other" else role

    def _select_role(self, index: int) -> str:
        """A word among times of day, such as `TBD`, is a remark in place of a missing time."""
        role = self.get_role(index)
        if role != "other":
            return role
        texts = [
            text for row in self._table.first_rows if index < len(row) and (text := str(row[index]).strip())
        ]
        return "remark" if 2 * sum(map(bool, map(_TIME_OF_DAY.search, texts))) > len(texts) else role

    def read_labels(self, texts: Sequence[str]) -> list[Label]:
        """Take the rows in file order, because an export may have a load's status only on its first."""
        for index in self._status_indexes:
            if not texts[index] and self._continues_load(texts) and self._requires_status(index):
                texts = [*texts[:index], self._previous_texts[index], *texts[index + 1 :]]
        self._previous_texts = texts
        return [label for index, read_label in self._readers if (label := read_label(texts[index]))]

    def _continues_load(self, texts: Sequence[str]) -> bool:
        if self._load_index is None or not self._previous_texts:
            return False
        return "" != texts[self._load_index] == self._previous_texts[self._load_index]

    def _scan_for_valid_status(self, index: int) -> bool:
        """Whether the column also marks loads that count. If it marks only the others, empty means valid."""
        texts = {str(row[index]).strip() for row in self._table.first_rows if index < len(row)} - {""}
        labels = filter(None, (self._create_label(index, "status", text) for text in texts))
        return any(label.kind in ("valid", "count") for label in labels)

    def _create_label(self, index: int, role: str, text: str) -> Label | None:
        column, text = self._table.names[index] or f"column {index + 1}", text[:_MAX_LABEL_LENGTH]
        if not self._is_label(index, role, text):
            meaning = self._meanings.find_column_meaning(column, text)
            if not meaning and role != "remark" and VOID_WORD.search(text):
                return Label(column, role, text, "possible_void")
            return (
                Label(column, role, text, meaning.action) if meaning and meaning.action != "count" else None
            )
        if text:
            kind = self._classify_text(self._split_names[index], role, normalize_column_name(text))
        else:
            kind = None if index in self._status_indexes and self._requires_status(index) else "neutral"
        meaning = self._meanings.find_meaning(column, text)
        if kind in (None, "unknown", "flag", "possible_void", "quantity_unit"):
            meaning = meaning or self._meanings.find_meaning(column, "*")
            if index in self._filter_indexes and role not in ("type", "unit", "possible_unit"):
                kind = "neutral"  # The member has selected this value.
        return Label(column, role, text, meaning.action if meaning else kind)

    def _is_label(self, index: int, role: str, text: str) -> bool:
        """Numbers, codes and empty cells are labels only in a column that may classify the rows."""
        name = self._table.names[index]
        if role in ("status", "type", "unit"):
            is_code = name != "charge" and text.removeprefix("-").removesuffix(".0").isdigit()
            return is_code or text[:1].isalpha() or not is_number(text)
        if not text or role == "declared":
            return False
        if not _NUMBER_OR_CODE.match(text[:40]):
            return text[0].isalpha() or not is_number(text)
        if role == "possible_type":
            return text.isdigit() and not DESCRIPTION_COLUMN.fullmatch(name)
        if role == "possible_unit":
            return bool(QUANTITY_UNIT.fullmatch(text.lower()))
        return role == "other" and text in ("0", "1") and index not in self._nonbinary_indexes

    def _classify_text(self, column: str, role: str, value: str) -> str | None:
        if (
            role == "status"
            and VOID_COLUMN.match(column)
            and (value in FALSE_VALUES or is_placeholder(value))
        ):
            return "neutral"
        if role == "other" and (value in TRUE_VALUES or value in FALSE_VALUES):
            return "neutral" if DESCRIPTIVE_FLAG_COLUMN.search(column) else "flag"
        if role == "possible_unit" and QUANTITY_UNIT.fullmatch(value):
            # Beside a total, or as pounds or kilograms, it is most likely the unit of the cargo.
            return None if self._has_totals or _WEIGHT_UNIT.fullmatch(value) else "quantity_unit"
        if role != "attribute" and self._currency and find_stated_currencies(value) - {self._currency}:
            return "possible_void"
        return classify_value(value, role)

    @cached_property
    def _nonbinary_indexes(self) -> set[int]:
        """The columns that have a value other than 0 and 1 in the first rows, and so are no flags."""
        return {
            index
            for row in self._table.first_rows
            for index, cell in enumerate(row)
            if str(cell).strip() not in ("", "0", "1")
        }
