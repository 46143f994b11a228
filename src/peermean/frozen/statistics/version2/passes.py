"""The order of a protected session's passes.

Lanes that are new to the topic are searched first, in two rounds if their range is very wide. Then
a pass over the bands follows. If it misses, bands from history are searched again, bands that this session
has searched for are widened, and the pass over the bands is repeated.
"""

from dataclasses import dataclass, replace

import numpy as np

from peermean.crypto.field import FieldVector
from peermean.frozen.statistics.spec import BooleanArray, SessionSpec
from peermean.frozen.statistics.version2.band_pass import BandPass
from peermean.frozen.statistics.version2.bands import Bands, list_weight_ranges
from peermean.frozen.statistics.version2.history import History
from peermean.frozen.statistics.version2.search import Search
from peermean.frozen.statistics.version2.search_pass import SearchPass

MAX_PASS_COUNT = 5
# A band that held a share s of its expected members is widened by this factor over s, and at least doubled.
_WIDENING_FACTOR, _MIN_WIDENING = 1.5, 2.0


@dataclass(frozen=True)
class PassState:
    """What is known before pass number `index`. It searches the lanes `is_pending`, if there are any."""

    spec: SessionSpec
    member_count: int
    contributor_threshold: int
    is_noisy: bool
    bands: Bands
    is_pending: BooleanArray
    was_searched: BooleanArray
    index: int = 0
    next_round: Search | None = None

    def build_layout(self) -> SearchPass | BandPass:
        if not self.is_pending.any():
            return self.build_band_layout()
        search = self.next_round or Search.from_ranges(self.spec)
        return SearchPass(search, self.is_pending, self.member_count, self.is_noisy)

    def build_band_layout(self) -> BandPass:
        # Searching again takes two more passes, and widening a band takes one.
        is_retriable = np.where(self.was_searched, self.bands.has_band, self.index + 2 < MAX_PASS_COUNT)
        is_retriable &= self.index + 1 < MAX_PASS_COUNT
        arguments = self.member_count, self.contributor_threshold, self.bands, self.is_noisy, is_retriable
        return BandPass(self.spec, *arguments)

    def advance(
        self, layout: SearchPass | BandPass, total: FieldVector, opened_groups: BooleanArray
    ) -> "PassState | None":
        """Return the state after the pass over `layout`, or None if that pass was the last."""
        if isinstance(layout, SearchPass):
            return self._apply_search(layout, total, opened_groups)
        is_missed = layout.find_missed_lanes(total)
        if not is_missed.any():
            return None
        counts = layout.read_counts(total)
        is_short = (counts < self.bands.inside_counts) | (counts < self.contributor_threshold)
        factors = np.maximum(_WIDENING_FACTOR * self.bands.counts / np.maximum(counts, 0.5), _MIN_WIDENING)
        bands = self.bands.stretch_lanes(is_missed & self.was_searched & is_short, factors)
        return replace(self, bands=bands, is_pending=is_missed & ~self.was_searched, index=self.index + 1)

    def _apply_search(
        self, layout: SearchPass, total: FieldVector, opened_groups: BooleanArray
    ) -> "PassState":
        search, counts = layout.read_search(total, opened_groups)
        found = search.estimate_bands(self.bands, np.floor(counts / (1 - layout.omission_rate)))
        is_first_round = self.next_round is None
        can_repeat = is_first_round and self.index + 2 < MAX_PASS_COUNT
        is_pending = (counts > 0) & layout.search.find_unfinished_lanes() & can_repeat
        return replace(
            self,
            bands=self.bands.replace_lanes(self.is_pending if is_first_round else counts > 0, found),
            is_pending=is_pending,
            was_searched=self.was_searched | self.is_pending,
            index=self.index + 1,
            next_round=search if is_pending.any() else None,
        )


def create_first_state(
    spec: SessionSpec, member_count: int, contributor_threshold: int, history: History, is_noisy: bool
) -> PassState:
    bands, is_new = history.read_bands(), ~history.is_known
    for name in list_weight_ranges(spec):
        is_new |= bands.has_band & (bands.get_caps(name) == 0)
    arguments = is_noisy, bands.remove_lanes(is_new), is_new, np.zeros_like(is_new)
    return PassState(spec, member_count, max(contributor_threshold, 1), *arguments)
