"""Checks a result with bands or noise in two steps: submissions to contributions, and those to figures.

A contribution is reproduced from the member's key. The first step does not trust that code: it compares the
contribution with the submission, within the documented bounds of the noise.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from peermean.membership.roster import Roster
from peermean.protocol.sessions.contributions import LastPass
from peermean.statistics.contribution import Contribution
from peermean.statistics.protected.band_layout import BandLayout
from peermean.statistics.protected.bands import PERSISTENT_NOISE_AMPLITUDE
from peermean.statistics.protected.misses import find_collapsed_lanes
from peermean.statistics.spec import BooleanArray, FloatArray
from peermean.statistics.submission import Submission
from peermean.testing.contributions import check_contributions
from peermean.testing.lane_checks import Failure, find_published_lanes
from peermean.testing.reference import SOLVER_TOLERANCE, compute_linked_prices

_MARGIN_UNITS = 1e-6


def check_submission(
    last_pass: LastPass, submission: Submission, contribution: Contribution
) -> Iterator[Failure]:
    """Yield a failure if `contribution` is not `submission` after noise and limits."""
    spec, layout = last_pass.spec, last_pass.layout
    deviations = np.clip(submission.costs, spec.minimums, spec.maximums) - contribution.centers
    ends = np.stack([deviations - spec.noise_amplitudes, deviations + spec.noise_amplitudes])
    volumes = np.minimum(1 if submission.volumes is None else submission.volumes, spec.max_volume or 1)
    volume_ends = np.broadcast_to(volumes, ends.shape)
    is_expected = submission.present
    cost_steps = volume_steps = np.zeros(spec.lane_count)
    if isinstance(layout, BandLayout):
        encoding = layout.encoding
        is_expected = is_expected & encoding.bands.has_band
        signs = encoding.is_noisy * np.array([[-1.0], [1.0]])
        factors = 1 + signs * encoding.bands.compute_noise_amplitudes()
        cost_factors, scale = factors * (1 + signs * PERSISTENT_NOISE_AMPLITUDE), encoding.cost_scale
        ends = np.clip(np.vstack([row * cost_factors for row in ends]), -scale.limits, scale.limits)
        cost_steps = encoding.is_noisy / scale.multipliers
        if spec.needs_volumes and submission.volumes is not None:
            scale = encoding.weight_scales["volume"]
            volume_ends = np.minimum(submission.volumes * factors, scale.limits) * (contribution.counts > 0)
            volume_steps = encoding.is_noisy / scale.multipliers
    is_cost_wrong = _is_outside(contribution.costs - contribution.centers, ends, cost_steps)
    is_volume_wrong = spec.needs_volumes & _is_outside(contribution.volumes, volume_ends, volume_steps)
    for name, is_wrong in (
        ("presence", contribution.present != is_expected),
        ("cost", is_expected & is_cost_wrong),
        ("volume", is_expected & is_volume_wrong),
    ):
        if is_wrong.any():
            lane = spec.lane_names[is_wrong.argmax()]
            yield "contribution", f"the {name} on lane {lane!r} does not follow from the submission"


def check_figures(
    roster: Roster, last_pass: LastPass, lanes: list[dict[str, Any]], contributions: Sequence[Contribution]
) -> Iterator[Failure]:
    """Yield a failure for each figure of `lanes` that is not that of the counted members' `contributions`."""
    spec, is_published = last_pass.spec, find_published_lanes(lanes)
    yield from check_contributions(spec, roster.member_count, lanes, contributions)
    inside_counts = np.zeros(spec.lane_count, np.int64)
    for item in contributions:
        inside_counts += item.present & (item.counts > 0) & (item.weights == item.counts)
    is_expected = inside_counts >= roster.policy.contributor_threshold
    if isinstance(last_pass.layout, BandLayout):
        is_expected &= ~find_collapsed_lanes(last_pass.layout.encoding.bands, inside_counts)
    may_be_withheld = spec.objective is not None and bool(spec.objective.couplings)
    for index in np.flatnonzero(is_published & ~is_expected)[:1]:
        yield "threshold", f"a figure has only {inside_counts[index]} contributors in {lanes[index]}"
    for index in np.flatnonzero(is_expected & ~is_published & (not may_be_withheld))[:1]:
        yield "exactness", f"a lane with {inside_counts[index]} contributors is withheld: {lanes[index]}"
    yield from _check_linked_prices(last_pass, lanes, contributions, is_published)


def _check_linked_prices(
    last_pass: LastPass,
    lanes: list[dict[str, Any]],
    contributions: Sequence[Contribution],
    is_published: BooleanArray,
) -> Iterator[Failure]:
    spec, first = last_pass.spec, contributions[0]
    if spec.objective is None or not spec.objective.constraints:
        return
    weights: FloatArray = np.zeros(spec.lane_count)
    deviation_sums = np.zeros(spec.lane_count)
    for item in contributions:
        weights += item.present * (item.volumes if spec.needs_volumes else item.weights)
        deviations = item.present * (item.costs - item.centers)
        deviation_sums += deviations * item.volumes if spec.needs_volumes else deviations
    weights = np.where(
        is_published, np.maximum(weights, 0 if first.volume_caps is None else first.volume_caps), 0
    )
    minimizers = first.centers + deviation_sums / np.where(is_published, weights, 1)
    expected = compute_linked_prices(spec, weights, minimizers) / spec.scale
    prices = np.array([lane.get("price") for lane in lanes], np.float64)
    for index in np.flatnonzero(np.abs(prices - expected) > SOLVER_TOLERANCE * np.abs(expected))[:1]:
        yield "exactness", f"price is not {expected[index]}, that of the contributions, in {lanes[index]}"


def _is_outside(values: FloatArray, ends: FloatArray, steps: FloatArray) -> BooleanArray:
    margins = steps + _MARGIN_UNITS
    is_outside: BooleanArray = (values < ends.min(axis=0) - margins) | (values > ends.max(axis=0) + margins)
    return is_outside
