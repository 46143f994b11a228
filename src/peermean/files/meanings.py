"""Parses the option `value_meaning`, in which a member states what a value in its file means for the row."""

import re
from collections.abc import Iterable
from decimal import Decimal
from typing import NamedTuple

from peermean.errors import InvalidInputError
from peermean.files.texts import normalize_column_name

_ENTRY = re.compile(
    r"(?P<key>.+)= *(?:(?P<action>count|add|subtract|skip|flat)"
    r"|(?:(?P<sign>add|subtract) +)?(?:per +(?:(?P<divisor>[1-9][0-9]{0,8}) +)?(?P<column>.+)"
    r"|total +of +(?P<count_column>.+)|times +(?P<factor>[0-9]{1,9}(?:\.[0-9]{1,9})?)))",
    re.I | re.S,
)
_MAX_ENTRY_LENGTH = 1000
NUMBER_AFTER_PREFIX = re.compile("[0-9].*")


class Meaning(NamedTuple):
    """The `action` `per` multiplies the amount by `factor`, and by the row's `quantity_column` if set.

    With `is_total`, that quantity divides it. `sign` is `add` or `subtract` if the entry states how the
    product of a cost column counts.
    """

    action: str
    quantity_column: str = ""
    factor: Decimal = Decimal(1)
    is_total: bool = False
    sign: str = ""

    @property
    def text(self) -> str:
        """How an entry spells the action `per`, without its sign."""
        if not self.quantity_column:
            return f"times {self.factor:f}"
        divisor = "" if self.factor == 1 else f"{round(1 / self.factor)} "
        return f"total of {self.quantity_column}" if self.is_total else f"per {divisor}{self.quantity_column}"


class ValueMeanings:
    """Each entry is `COLUMN:VALUE=MEANING`, `VALUE=MEANING` or `COLUMN:PREFIX*=MEANING`, with any prefix."""

    def __init__(self, entries: Iterable[str]) -> None:
        self.by_key: dict[str, Meaning] = {}
        for entry in entries:
            match = _ENTRY.fullmatch(entry.strip()) if len(entry) <= _MAX_ENTRY_LENGTH else None
            if match is None:
                raise InvalidInputError(
                    f"value_meaning {entry[:80]!r} is not COLUMN:VALUE=MEANING, with the meaning count, add, "
                    "subtract, skip, flat, 'per COLUMN', 'total of COLUMN' or 'times NUMBER'"
                )
            action = (match["action"] or "per").lower()
            factor = Decimal(match["factor"] or 1) / int(match["divisor"] or 1)
            column = match["column"] or match["count_column"] or ""
            meaning = Meaning(
                action, column, factor, bool(match["count_column"]), (match["sign"] or "").lower()
            )
            if meaning.sign and ":" in match["key"]:
                raise InvalidInputError(
                    f"value_meaning {entry[:80]!r} has a sign, so it must name a cost column"
                )
            if self.by_key.setdefault(_normalize_key(match["key"]), meaning) != meaning:
                raise InvalidInputError(f"value_meaning has two meanings for {match['key'][:80]!r}")
        self._columns = {key.partition(":")[0] for key in self.by_key if ":" in key}

    def find_meaning(self, column: str, value: str) -> Meaning | None:
        if not self.by_key:
            return None
        return self.by_key.get(_normalize_key(f"{column}:{value}")) or self.by_key.get(_normalize_key(value))

    def find_column_meaning(self, column: str, value: str) -> Meaning | None:
        """Ignore the entries without a column, because `0=skip` is not meant for each 0 in the file."""
        if not self.has_column(column):
            return None
        default = self.by_key.get(_normalize_key(f"{column}:*")) if value else None
        default = self.by_key.get(_normalize_key(f"{column}:{NUMBER_AFTER_PREFIX.sub('*', value)}"), default)
        return self.by_key.get(_normalize_key(f"{column}:{value}"), default)

    def covers_column(self, column: str) -> bool:
        return _normalize_key(f"{column}:*") in self.by_key

    def has_column(self, column: str) -> bool:
        return bool(self.by_key) and _normalize_key(column).partition(":")[0] in self._columns


def merge_entries(saved: Iterable[str], requested: tuple[str, ...]) -> tuple[str, ...]:
    """Return `requested`, after the `saved` entries for other values."""
    keys = ValueMeanings(requested).by_key.keys()
    return (*(entry for entry in saved if keys.isdisjoint(ValueMeanings([entry]).by_key)), *requested)


def _normalize_key(key: str) -> str:
    return ":".join(map(normalize_column_name, key.split(":")))
