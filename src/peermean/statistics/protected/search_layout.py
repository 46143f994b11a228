"""A pass that only searches for the bands of some lanes, and publishes nothing."""

import numpy as np

from peermean.crypto.circuit import Witness
from peermean.crypto.field import FieldVector
from peermean.statistics.contribution import Contribution
from peermean.statistics.layout import Layout
from peermean.statistics.protected.bands import MAX_OMISSION_RATE
from peermean.statistics.protected.inputs import MemberInputs
from peermean.statistics.protected.packing import Levels, PackedVector
from peermean.statistics.protected.search import Search
from peermean.statistics.randomness import LaneRandomness
from peermean.statistics.spec import BooleanArray, IntegerArray
from peermean.statistics.submission import Submission


class SearchLayout(Layout):
    """The vector has only the lanes `is_searched`. Its counts are exact unless it `is_noisy`."""

    def __init__(
        self,
        search: Search,
        is_searched: BooleanArray,
        member_count: int,
        contributor_threshold: int,
        is_noisy: bool,
    ) -> None:
        self.search = search
        self.is_searched = is_searched
        self.omission_rate = MAX_OMISSION_RATE if is_noisy else 0.0
        self._contributor_threshold = contributor_threshold
        self._lanes = np.flatnonzero(is_searched)
        self.vector = PackedVector(len(self._lanes), member_count, search.list_summands())
        super().__init__(search.spec, self.vector.circuit, self.vector.position_groups, len(self._lanes))

    def compute_contribution(
        self, submission: Submission, random_seed: bytes, member_secret: bytes
    ) -> Contribution:
        """Return no lane, because no figure depends on a search other than through the bands."""
        zeros = np.zeros(self.spec.lane_count)
        return Contribution(zeros > 0, zeros, zeros, zeros, zeros, zeros)

    def create_extreme_levels(self) -> Levels:
        """Return the vector that most raises an estimate in the middle of its window, or somewhat above."""
        values = {
            name: np.full(len(self._lanes), item.minimum if name.endswith("cosine") else item.maximum)
            for name, item in self.vector.summands.items()
        }
        return Levels(np.ones(len(self._lanes), bool), values)

    def create_extreme_witness(self) -> Witness:
        return self.vector.build_witness(self.create_extreme_levels())

    def read_counts(self, partial_sum: FieldVector) -> IntegerArray:
        counts = np.zeros(self.spec.lane_count, np.int64)
        counts[self._lanes] = self.vector.read_counts(partial_sum)
        return counts

    def select_groups(self, partial_sum: FieldVector, opened_groups: BooleanArray) -> BooleanArray:
        return (self.vector.read_counts(partial_sum) >= self._contributor_threshold) & ~opened_groups

    def read_search(self, total: FieldVector, opened_groups: BooleanArray) -> tuple[Search, IntegerArray]:
        """Return the narrowed search, and the counts of the opened lanes with 0 on all others."""
        counts = self.read_counts(total)
        counts[self._lanes[~opened_groups]] = 0
        sums = {name: np.zeros(self.spec.lane_count) for name in self.vector.summands}
        for name, values in self.vector.read_sums(total, opened_groups).items():
            sums[name][self._lanes] = values
        return self.search.narrow(sums, counts), counts

    def _encode_submission(self, submission: Submission, random_seed: bytes, member_secret: bytes) -> Witness:
        randomness = LaneRandomness(random_seed, self.spec)
        inputs = MemberInputs.from_submission(self.spec, submission)
        is_counted = inputs.present & (randomness.draw_fractions("omission") >= self.omission_rate)
        levels = self.search.compute_levels(inputs, randomness)
        values = {name: (values * is_counted)[self._lanes] for name, values in levels.items()}
        return self.vector.build_witness(Levels(is_counted[self._lanes], values))
