"""Matches the lane that a row names with a session's catalog."""

import re
from collections.abc import Sequence
from functools import cached_property, lru_cache

from peermean.files.costs.locations import LocationIndex
from peermean.files.readers.cells import Cell
from peermean.files.readers.grids import DELIMITERS
from peermean.files.readers.numbers import is_number
from peermean.files.reports.export import TEXT_PREFIX
from peermean.statistics.lane_text import get_lane_text
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import SessionSpec

_PART_SEPARATOR = ", "  # Between a city and its state.
_ANY_DELIMITER = re.compile(f"[{DELIMITERS}]")
_DIGITS = re.compile("[0-9]+")
_ZERO_FRACTION = re.compile(r"(?<=[0-9])\.0+(?![\w.])")  # A code from a floating-point column.
_WORD = re.compile(r"[^\W_]+")


@lru_cache(maxsize=4096)
def _split_words(text: str, separator: str) -> tuple[str, ...]:
    """Return the words of a name or its part, without those that only separate an origin and destination."""
    separators = {"to", *_WORD.findall(separator.casefold())}
    return tuple(word for word in _WORD.findall(normalize_name(text)) if word not in separators)


class LaneMatcher:
    """`part_counts` is the number of cells that name each end of a lane, or [1] for a single column."""

    def __init__(self, spec: SessionSpec, part_counts: Sequence[int], separator: str) -> None:
        self._spec = spec
        self._part_counts = part_counts
        self._separator = separator
        own_separator = "" if separator == "-" else f"|{re.escape(separator)}" * bool(separator)
        self._end_separator = re.compile(rf" *\| *|(?i: to ){own_separator}")

    def join_name(self, texts: Sequence[str]) -> str:
        return self._separator.join(self._join_ends(texts))

    def find_lane(self, texts: Sequence[str]) -> int | None:
        """Return the catalog index of the lane in the cells `texts`, whose ends may also be locations."""
        ends = self._join_ends(texts)
        index = self._find_named_lane(self._separator.join(ends))
        if index is None and len(texts) == 1 and len(parts := self._end_separator.split(texts[0])) == 2:
            ends = parts
            index = self._find_named_lane("-".join(ends))
        if index is None and self._spec.markets and (markets := self._locations.find_markets(ends)):
            names = (separator.join(markets) for separator in (self._separator, " to "))
            indexes = set(map(self._find_named_lane, names)) - {None}
            return indexes.pop() if len(indexes) == 1 else None
        return index

    def _join_ends(self, texts: Sequence[str]) -> Sequence[str]:
        """Return the origin and the destination, or one text with both."""
        if len(texts) in (1, len(self._part_counts)):
            return texts
        ends = texts[: self._part_counts[0]], texts[self._part_counts[0] :]
        return [_PART_SEPARATOR.join(filter(None, parts)) for parts in ends]

    def _find_named_lane(self, name: str) -> int | None:
        index = self._spec.lane_indexes.get(name)
        if index is None:
            index = self._spec.lane_indexes.get(name.removeprefix(TEXT_PREFIX))
        if index is not None:
            return index
        index = self._normalized_indexes.get(normalize_name(name))
        if index is None and ".0" in name:
            index = self._normalized_indexes.get(normalize_name(_ZERO_FRACTION.sub("", name)))
        if index is not None and "00" in name:
            # The ZIP code 00606 is not in the area with the three-digit prefix 606.
            numbers = (
                _DIGITS.findall(text) for text in (_ZERO_FRACTION.sub("", name), self._spec.lane_names[index])
            )
            if any((len(own), len(other)) == (5, 3) for own, other in zip(*numbers, strict=False)):
                return None
        return index

    def has_misplaced_lane(self, cells: Sequence[Cell]) -> bool:
        """Whether a catalog lane is in any adjacent columns, or in one cell with an amount."""
        texts = [
            text for cell in cells[:100] for text in _ANY_DELIMITER.split(str(cell)[:500]) if text.strip()
        ]
        if len(texts) == 1 and is_number((words := texts[0].rpartition(" "))[2]):
            return self.find_lane(words[:1]) is not None
        count = sum(self._part_counts)
        windows = (texts[start : start + count] for start in range(len(texts) - count + 1))
        return any(self.find_lane(window) is not None for window in windows)

    def find_lanes(self, cells: Sequence[Cell]) -> set[int]:
        """Return the catalog indexes of all lanes whose names consist of any of `cells`, in any order."""
        texts = {str(cell)[:500] for cell in cells}
        texts |= set(filter(None, map(self._locations.find_market, texts)))
        parts = {_split_words(text, self._separator) for text in texts} - {()}
        indexes: set[int] = set()
        prefixes: set[tuple[str, ...]] = {()}
        while prefixes:
            prefixes = {prefix + part for prefix in prefixes for part in parts} & self._prefixes.keys()
            indexes.update(index for prefix in prefixes for index in self._prefixes[prefix])
        return indexes

    def is_end(self, text: str) -> bool:
        """Whether `text` is a market's location, or starts or ends the name of a catalog lane."""
        words = _split_words(text[:500], self._separator)
        return words in self._prefixes or words in self._suffixes or bool(self._locations.find_market(text))

    def is_name_part(self, cell: Cell, lane_index: int) -> bool:
        words = _split_words(self._spec.lane_names[lane_index], self._separator)
        texts = filter(None, (self._locations.find_market(str(cell)),))
        return any(set(_split_words(text, self._separator)) <= set(words) for text in (str(cell), *texts))

    @cached_property
    def _locations(self) -> LocationIndex:
        return LocationIndex(self._spec.markets, self._separator)

    @cached_property
    def _prefixes(self) -> dict[tuple[str, ...], list[int]]:
        """Maps the leading words of every lane's name to the lanes that have no further word."""
        prefixes: dict[tuple[str, ...], list[int]] = {}
        for index, name in enumerate(self._spec.lane_names):
            words = _split_words(name, self._separator)
            for length in range(1, len(words)):
                prefixes.setdefault(words[:length], [])
            prefixes.setdefault(words, []).append(index)
        return prefixes

    @cached_property
    def _suffixes(self) -> set[tuple[str, ...]]:
        names = (words for words, indexes in self._prefixes.items() if indexes)
        return {words[start:] for words in names for start in range(1, len(words))}

    @cached_property
    def _normalized_indexes(self) -> dict[str, int | None]:
        """None marks a normalized name that several catalog lanes share; those must match exactly."""
        indexes: dict[str, int | None] = {}
        names = get_lane_text(self._spec.catalog).normalized_text.decode().split("\0")[:-1]
        for index, name in enumerate(names):
            indexes[name] = None if name in indexes else index
        return indexes
