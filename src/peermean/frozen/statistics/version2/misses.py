"""Decides from the public counts whether bands have missed their lanes' costs.

Another pass costs seconds, so only a deficit that chance and a few liars cannot explain causes one. A lane
that fails alone and is too thin to tell is withheld, and finds its band within the next session's pass.
"""

import numpy as np

from peermean.frozen.statistics.spec import BooleanArray, IntegerArray
from peermean.frozen.statistics.version2.bands import Bands

# One lane has collapsed if its deficit exceeds both this share and this many square roots of its expectation.
_LANE_DEFICIT_SHARE, _LANE_DEFICIT_ROOTS = 0.45, 3.0
# The same for the market, in which a lane counts with at most this many members.
_MARKET_DEFICIT_SHARE, _MARKET_DEFICIT_ROOTS = 0.2, 1.5
_MAX_MARKET_WEIGHT = 25
# Omissions rarely withhold a lane with this many members more than the threshold.
_SAFE_MARGIN = 3
_MAX_LOST_SHARE = 0.08


def find_collapsed_lanes(bands: Bands, counts: IntegerArray) -> BooleanArray:
    """Return the lanes with too few members inside for a meaningful figure, or for the intended noise."""
    expected = bands.inside_counts
    max_deficits = np.maximum(_LANE_DEFICIT_SHARE * expected, _LANE_DEFICIT_ROOTS * np.sqrt(expected))
    return bands.has_band & (expected - counts > max_deficits)


def find_lanes_to_retry(
    bands: Bands, counts: IntegerArray, contributor_threshold: int, is_noisy: bool, is_retriable: BooleanArray
) -> BooleanArray:
    """Return the lanes whose bands need replacing, or none if the pass is good enough to open."""
    has_band, is_openable = bands.has_band, counts >= contributor_threshold
    if is_retriable.any() and _has_market_moved(bands, counts, contributor_threshold):
        return is_retriable & (has_band | is_openable)
    is_collapsed = is_retriable & find_collapsed_lanes(bands, counts)
    is_lost = is_retriable & (has_band != is_openable)
    is_safe = np.where(has_band, bands.counts, counts) >= contributor_threshold + is_noisy * _SAFE_MARGIN
    has_lost_many = np.count_nonzero(is_lost & is_safe) > _MAX_LOST_SHARE * np.count_nonzero(is_safe)
    has_only_new_lanes = not (has_band & is_openable).any() and (is_lost & is_openable).any()
    if is_collapsed.any() or has_lost_many or has_only_new_lanes:
        is_missed: BooleanArray = is_collapsed | (is_lost & (is_safe | is_openable))
        return is_missed
    return np.zeros_like(has_band)


def _has_market_moved(bands: Bands, counts: IntegerArray, contributor_threshold: int) -> bool:
    """Thin lanes count only if there are no others, because their bands come from their luckier sessions."""
    is_safe = bands.counts >= contributor_threshold + _SAFE_MARGIN
    lanes = is_safe if is_safe.any() else bands.has_band
    expected = bands.inside_counts[lanes]
    weights = _MAX_MARKET_WEIGHT / np.maximum(expected, _MAX_MARKET_WEIGHT)
    # Integers, because the order of a floating-point sum can differ between machines.
    total, actual = (
        int(np.rint(values * weights).astype(np.int64).sum()) for values in (expected, counts[lanes])
    )
    return bool(total - actual > max(_MARKET_DEFICIT_SHARE * total, _MARKET_DEFICIT_ROOTS * np.sqrt(total)))
