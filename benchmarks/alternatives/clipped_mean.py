"""The alternative to bucket counts: a coarse survey selects a band, and costs are clipped to it.

This is a numerical model without cryptography. In one session a member must contribute its clipped cost
for every candidate band, at one element each. With two sessions the band can be chosen freely, but the
two counted sets differ, which the differencing locks exist to prevent. See journal/trimmed-mean.md.
"""

import numpy as np


def estimate_with_fixed_bands(costs, minimums, maximums, band_count=4):
    """Clip to the band centered nearest the median, of `band_count` half-overlapping geometric bands."""
    steps = np.log(maximums / minimums) / (band_count + 1)
    centers = np.clip(np.rint(np.log(np.nanmedian(costs, axis=0) / minimums) / steps), 1, band_count)
    lower, upper = (minimums * np.exp((centers + offset) * steps) for offset in (-1, 1))
    return np.nanmean(np.clip(costs, lower, upper), axis=0)


def estimate_with_two_sessions(costs, minimums, maximums, bucket_count=16, trim_count=2):
    """Clip to the edges of the geometric buckets that hold the trim points."""
    steps = np.log(maximums / minimums) / bucket_count
    lowest = np.sort(costs, axis=0)[trim_count]
    highest = -np.sort(-costs, axis=0)[trim_count]
    lower = minimums * np.exp(np.floor(np.log(lowest / minimums) / steps) * steps)
    upper = minimums * np.exp(np.ceil(np.log(highest / minimums) / steps) * steps)
    return np.nanmean(np.clip(costs, lower, upper), axis=0)
