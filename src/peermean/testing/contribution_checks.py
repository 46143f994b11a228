"""Checks a result with bands or noise in two steps: submissions to contributions, and those to figures.

A contribution is reproduced from the member's key. The first step does not trust that code: it compares the
contribution with the submission, within the documented bounds of the noise.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.statistics.contribution import Contribution
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray
from peermean.statistics.submission import Submission
from peermean.statistics.vector.randomness import derive_persistent_offsets
from peermean.statistics.vector.threshold import MIN_LIGHT_INPUT_FACTOR
from peermean.testing.contributions import LaneContributions, check_contributions, split_contributions
from peermean.testing.lane_checks import Failure, find_published_lanes
from peermean.testing.levels import estimate_levels, is_publishable, list_located_members
from peermean.testing.reference import SOLVER_TOLERANCE, compute_linked_prices

_MARGIN_UNITS = 1e-6
# The largest persistent factor in its standard deviations, and the largest fresh one.
_MAX_PERSISTENT_DEVIATIONS, _MAX_FRESH_AMPLITUDE = 2.45, 0.07
_FALSE_FAILURE_PROBABILITY = 1e-9


def check_submission(
    opened: OpenedSession, submission: Submission, contribution: Contribution
) -> Iterator[Failure]:
    """Yield a failure if `contribution` is not `submission` after noise and limits."""
    spec, layout, signs = opened.spec, opened.layout, np.array([[-1.0], [1.0]])
    volumes = np.ones(spec.lane_count) if submission.volumes is None else submission.volumes
    cost_ends = np.clip(submission.costs, spec.minimums, spec.maximums) + signs * spec.noise_amplitudes
    volume_ends = np.minimum(volumes, spec.max_volume or 1) + 0 * signs
    if isinstance(layout, ProtectedLayout):
        amplitude = _MAX_PERSISTENT_DEVIATIONS * layout.persistent_noise
        errors = np.abs(costs := submission.unrounded_costs) * (
            (1 + amplitude) * (1 + _MAX_FRESH_AMPLITUDE) - 1
        )
        cost_ends = _round_outward(
            layout, costs + signs * (errors + spec.noise_amplitudes + 1), submission.present
        )
        if (caps := contribution.volume_caps) is not None:
            volume_ends = np.minimum(volumes * (1 + signs * amplitude), caps) + signs * caps / 7
            volume_ends = np.where(np.isnan(caps), 1, np.minimum(volume_ends, caps))
    for name, is_wrong in (
        ("presence", contribution.present != submission.present),
        ("cost", submission.present & _is_outside(contribution.costs, cost_ends)),
        ("volume", submission.present & spec.needs_volumes & _is_outside(contribution.volumes, volume_ends)),
    ):
        if is_wrong.any():
            lane = spec.lane_names[is_wrong.argmax()]
            yield "contribution", f"the {name} on lane {lane!r} does not follow from the submission"


def check_bias(
    opened: OpenedSession, inputs: Iterable[tuple[Identity, Submission, Contribution]]
) -> Iterator[Failure]:
    """Yield a failure if the fresh noise of `inputs`, one for each honest member, has a bias.

    Rounding hides a small distortion in each value, but not in the sum over all members and lanes.
    """
    spec, layout, signs = opened.spec, opened.layout, np.array([[-1.0], [1.0]])
    if not isinstance(layout, ProtectedLayout):
        return
    sums = {"cost": np.zeros(2), "volume": np.zeros(2)}

    def add_errors(name: str, errors: FloatArray, widths: FloatArray, is_unbiased: BooleanArray) -> None:
        sums[name] += np.sum((errors / widths)[is_unbiased]), is_unbiased.sum()

    for identity, submission, contribution in inputs:
        common, by_lane = derive_persistent_offsets(identity.noise_secret, spec, submission.present)
        factors = 1 + layout.persistent_noise * math.sqrt(3) * (3 * common + math.sqrt(7) * by_lane) / 4
        costs = np.rint(submission.unrounded_costs * factors[0])
        ends = costs + signs * (np.abs(costs) * _MAX_FRESH_AMPLITUDE + spec.noise_amplitudes)
        lower, upper = _round_outward(layout, ends, submission.present)
        is_inside = (lower < ends[0]) & (ends[1] < upper) & (submission.costs != spec.bounds).all(axis=0)
        add_errors(
            "cost", contribution.costs - costs, np.maximum(upper - lower, 1), submission.present & is_inside
        )
        if (caps := contribution.volume_caps) is not None and submission.volumes is not None:
            errors = contribution.volumes - np.minimum(submission.volumes * factors[1], caps)
            is_below_cap = submission.volumes * factors[1] < caps
            add_errors("volume", errors, caps / 7, submission.present & is_below_cap)
    for name, (total, count) in sums.items():
        # Hoeffding's bound for independent errors within intervals of width 1.
        if abs(total) > math.sqrt(count * math.log(2 / _FALSE_FAILURE_PROBABILITY) / 2):
            yield (
                "contribution",
                f"{count:.0f} {name}s are biased by {total / count:.1%} of their noise's width",
            )


def check_figures(
    roster: Roster, opened: OpenedSession, lanes: list[dict[str, Any]], contributions: Sequence[Contribution]
) -> Iterator[Failure]:
    """Yield a failure for each figure of `lanes` that is not that of the counted members' `contributions`."""
    spec, is_published = opened.spec, find_published_lanes(lanes)
    by_lane = split_contributions(opened.layout, opened.part.totals, contributions)
    yield from check_contributions(spec, lanes, by_lane)
    is_expected = np.array([_is_publishable(lane, roster.policy.contributor_threshold) for lane in by_lane])
    if light_input_count := sum(map(roster.is_light, opened.counted)):
        is_expected &= _find_lanes_beyond_light_liars(
            roster, by_lane, contributions[:-light_input_count], light_input_count
        )
    may_be_withheld = spec.mode == "exact" and spec.objective is not None and bool(spec.objective.couplings)
    for index in np.flatnonzero(is_published & ~is_expected)[:1]:
        yield (
            "threshold",
            f"a lane with {len(by_lane[index].costs)} contributors is published: {lanes[index]}",
        )
    for index in np.flatnonzero(is_expected & ~is_published & (not may_be_withheld))[:1]:
        yield "exactness", f"a lane with {len(by_lane[index].costs)} contributors is withheld: {lanes[index]}"
    if spec.objective is not None and spec.objective.constraints:
        yield from _check_linked_prices(opened, lanes, by_lane, is_published)


def _find_lanes_beyond_light_liars(
    roster: Roster,
    lanes: Sequence[LaneContributions],
    full_contributions: Sequence[Contribution],
    light_input_count: int,
) -> BooleanArray:
    """Return the lanes that reach the threshold without the light members that may lie."""
    threshold, liar_count = (
        roster.policy.contributor_threshold,
        min(roster.light_liar_bound, light_input_count),
    )
    full_counts = np.sum([item.present & (item.counts > 0) for item in full_contributions], axis=0)
    has_full_counters = light_input_count >= MIN_LIGHT_INPUT_FACTOR * threshold
    is_sufficient = np.zeros(len(lanes), np.bool_)
    for index, lane in enumerate(lanes):
        bits = np.ones(len(lane.costs), np.bool_)
        if lane.format is not None and not lane.format.has_public_count:
            bits = ~np.isin(estimate_levels(lane.format, lane.levels), (0, sum(lane.format.steps)))
        full_count = bits[: full_counts[index]].sum() * has_full_counters  # The full members come first.
        is_sufficient[index] = max(full_count, bits.sum() - liar_count) >= threshold
    return is_sufficient


def _is_publishable(lane: LaneContributions, threshold: int) -> bool:
    if lane.format is None:
        return len(lane.costs) >= threshold
    return is_publishable(lane.format, lane.levels, threshold)


def _check_linked_prices(
    opened: OpenedSession,
    lanes: list[dict[str, Any]],
    contributions: Sequence[LaneContributions],
    is_published: BooleanArray,
) -> Iterator[Failure]:
    spec = opened.spec
    weights, minimizers = np.zeros((2, spec.lane_count))
    has_cost = is_published & [len(item.costs) > 0 for item in contributions]
    for index, (lane, item) in enumerate(zip(lanes, contributions, strict=True)):
        if item.format is not None and lane["withheld_reason"] in ("outside_band", "coarse_grid"):
            has_cost[index] = bool(list_located_members(item.format, item.levels))
    for index in np.flatnonzero(has_cost).tolist():
        figures = contributions[index].compute_figures(spec)
        weights[index], minimizers[index] = figures["weight"], figures["weighted_mean"]

    expected = compute_linked_prices(spec, weights, minimizers, opened.layout.previous_prices) / spec.scale
    prices = np.array([lane.get("price") for lane in lanes], np.float64)
    for index in np.flatnonzero(np.abs(prices - expected) > SOLVER_TOLERANCE * np.abs(expected))[:1]:
        yield "exactness", f"price is not {expected[index]}, that of the contributions, in {lanes[index]}"


def _round_outward(layout: ProtectedLayout, ends: FloatArray, is_present: BooleanArray) -> FloatArray:
    """Return the last level at or below the first row of `ends`, and the first at or above the second.

    Only the lanes with `is_present` are rounded.
    """
    rounded = ends.copy()
    for lanes, all_levels in _list_levels(layout):
        levels, lanes = all_levels[:, is_present[lanes]], lanes[is_present[lanes]]
        rounded[0, lanes] = np.where(levels <= ends[0, lanes], levels, levels[0]).max(axis=0)
        rounded[1, lanes] = np.where(levels >= ends[1, lanes], levels, levels[-1]).min(axis=0)
    return rounded


@lru_cache(maxsize=1)
def _list_levels(layout: ProtectedLayout) -> list[tuple[IntegerArray, FloatArray]]:
    """Return the lanes of each class, and the cost of each of their levels."""
    tables = []
    for lane_class in (encoding.lane_class for encoding in layout.encodings):
        segments = zip(lane_class.knots, lane_class.knots[1:], lane_class.format.steps, strict=False)
        levels = np.vstack([np.linspace(start, stop, steps + 1) for start, stop, steps in segments])
        tables.append((lane_class.lanes, levels))
    return tables


def _is_outside(values: FloatArray, ends: FloatArray) -> BooleanArray:
    is_outside: BooleanArray = (values < ends[0] - _MARGIN_UNITS) | (values > ends[1] + _MARGIN_UNITS)
    return is_outside
