"""Checks `honest_lower` and `honest_upper` against the costs that the honest members submitted."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from peermean.statistics.contribution import Contribution
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.testing.lane_checks import ROUNDING_TOLERANCE, Failure, find_published_lanes

_MAX_LIAR_COUNT = 2


def check_honest_bounds(
    spec: SessionSpec, lanes: list[dict[str, Any]], honest_inputs: Iterable[tuple[Submission, Contribution]]
) -> Iterator[Failure]:
    """Yield a failure if a lane's bounds exclude its honest members' true mean, omitted ones included.

    Every contributor in a lane's `count` that is not among `honest_inputs` is a liar.
    """
    if spec.mode != "protected":
        return
    counts, present_counts, sums = np.zeros((3, spec.lane_count))
    for submission, contribution in honest_inputs:
        counts += submission.present & (contribution.counts > 0)
        present_counts += submission.present
        sums += submission.present * np.clip(submission.costs, spec.minimums, spec.maximums)
    means = sums / np.maximum(present_counts, 1) / spec.scale
    total_counts, lower, upper = (
        np.array([lane.get(name) for lane in lanes], np.float64)
        for name in ("count", "honest_lower", "honest_upper")
    )
    is_required = find_published_lanes(lanes) & (counts > 0) & (total_counts - counts <= _MAX_LIAR_COUNT)
    margins = ROUNDING_TOLERANCE * np.abs(means)
    is_enclosed = (lower - margins <= means) & (means <= upper + margins)
    for index in np.flatnonzero(is_required & ~is_enclosed)[:1]:
        yield "bound", f"the honest members' mean {means[index]} is outside the bounds in {lanes[index]}"
