"""Matches the lane that a row names with a session's catalog."""

import re
from collections.abc import Sequence
from functools import cached_property

from peermean.files.cells import Cell
from peermean.files.export import TEXT_PREFIX
from peermean.files.grids import DELIMITERS
from peermean.files.numbers import is_number
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import SessionSpec

_PART_SEPARATOR = ", "  # Between a city and its state.
_ANY_DELIMITER = re.compile(f"[{DELIMITERS}]")


class LaneMatcher:
    """`part_counts` is the number of cells that name each end of a lane, or [1] for a single column."""

    def __init__(self, spec: SessionSpec, part_counts: Sequence[int], separator: str) -> None:
        self._spec = spec
        self._part_counts = part_counts
        self._separator = separator

    def join_name(self, texts: Sequence[str]) -> str:
        if len(texts) == len(self._part_counts):
            return self._separator.join(texts)
        ends = texts[: self._part_counts[0]], texts[self._part_counts[0] :]
        return self._separator.join(_PART_SEPARATOR.join(filter(None, parts)) for parts in ends)

    def find_lane(self, name: str) -> int | None:
        """Return the catalog index of `name`."""
        index = self._spec.lane_indexes.get(name)
        if index is None:
            index = self._spec.lane_indexes.get(name.removeprefix(TEXT_PREFIX))
        return self._normalized_indexes.get(normalize_name(name)) if index is None else index

    def has_misplaced_lane(self, cells: Sequence[Cell]) -> bool:
        return self.search_row(cells) is not None

    def search_row(self, cells: Sequence[Cell]) -> int | None:
        """Return the catalog index of a lane in any adjacent columns, or in one cell with an amount."""
        texts = [
            text for cell in cells[:100] for text in _ANY_DELIMITER.split(str(cell)[:500]) if text.strip()
        ]
        if len(texts) == 1 and is_number((words := texts[0].rpartition(" "))[2]):
            return self.find_lane(words[0])
        count = sum(self._part_counts)
        windows = (texts[start : start + count] for start in range(len(texts) - count + 1))
        indexes = (self.find_lane(self.join_name(window)) for window in windows)
        return next((index for index in indexes if index is not None), None)

    @cached_property
    def _normalized_indexes(self) -> dict[str, int | None]:
        """None marks a normalized name that several catalog lanes share; those must match exactly."""
        indexes: dict[str, int | None] = {}
        for index, name in enumerate(map(normalize_name, self._spec.lane_names)):
            indexes[name] = None if name in indexes else index
        return indexes
