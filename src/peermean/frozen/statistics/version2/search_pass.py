"""A pass that only searches for the bands of some lanes, and publishes nothing."""

import numpy as np

from peermean.crypto.field import FieldVector
from peermean.frozen.statistics.spec import BooleanArray, IntegerArray
from peermean.frozen.statistics.version2.bands import MAX_OMISSION_RATE
from peermean.frozen.statistics.version2.packing import PackedVector
from peermean.frozen.statistics.version2.search import Search


class SearchPass:
    """The vector has only the lanes `is_searched`. Its counts are exact unless it `is_noisy`."""

    def __init__(
        self,
        search: Search,
        is_searched: BooleanArray,
        member_count: int,
        is_noisy: bool,
    ) -> None:
        self.search = search
        self.omission_rate = MAX_OMISSION_RATE if is_noisy else 0.0
        self._lanes = np.flatnonzero(is_searched)
        self.vector = PackedVector(len(self._lanes), member_count, search.list_summands())
        self.spec, self.group_count = search.spec, len(self._lanes)

    def read_counts(self, partial_sum: FieldVector) -> IntegerArray:
        counts = np.zeros(self.spec.lane_count, np.int64)
        counts[self._lanes] = self.vector.read_counts(partial_sum)
        return counts

    def read_search(self, total: FieldVector, opened_groups: BooleanArray) -> tuple[Search, IntegerArray]:
        """Return the narrowed search, and the counts of the opened lanes with 0 on all others."""
        counts = self.read_counts(total)
        counts[self._lanes[~opened_groups]] = 0
        sums = {name: np.zeros(self.spec.lane_count) for name in self.vector.summands}
        for name, values in self.vector.read_sums(total, opened_groups).items():
            sums[name][self._lanes] = values
        return self.search.narrow(sums, counts), counts
