"""Compares checks of linked prices by the shifts that they let through (journal/linked-price-bound.md).

Run from the repository root: python -m benchmarks.alternatives.linked_price_check [CHECK ...]
A ratio is one liar's shift, or half that of two, over the documented bound. No check here changes a vector.
"""

import argparse
import itertools
import sys
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partialmethod, reduce
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from peermean.statistics.price_table import cost, linked_stability
from peermean.statistics.pricing.linked_shifts import MAX_SHIFT_FACTOR, PROPAGATED_SHARE, propagate_shifts
from peermean.statistics.protected import linked_means, price_stability
from tests.statistics.steering import search_shifts

LANE_COUNT, CLAIM_COUNT, BUDGET_SHARE = 200, 6, 0.9
KINDS = "unweighted price", "weighted price", "penalty price", "quadratic curves"


class Check(NamedTuple):
    """The defaults are outcome format 6. All fields but `share` concern only prices from a table."""

    share: float = PROPAGATED_SHARE
    """The factor on the propagated shifts."""
    has_unpriced_jumps: bool = False
    """Whether a lane whose own price is withheld may move anywhere within its price bounds."""
    has_weight_shifts: bool = False
    """Whether a member may also change its lane's distance from the free price, by 1 over the count."""
    has_window_shifts: bool = False
    """Whether a row passes on the estimated shift of every free price, which moves the lane's window."""
    has_edge_shifts: bool = False
    """Whether a price that can be beyond its window moves with the window's edge."""
    checks_flat_sums: bool = False
    """Whether a price is withheld if it is far from the free one in a direction in which no row pushes."""
    has_continuous_slopes: bool = False
    """Whether the solver's slopes grow gradually from the free price, instead of jumping there."""
    tier_share: float = 0.0
    """How much of a member's bound on the weights' shift the estimate on a grid includes."""


CHECKS = {
    "format-6": Check(),
    "share-1": Check(1),
    "share-1.5": Check(1.5),
    "jumps": Check(has_unpriced_jumps=True),
    "weights": Check(has_weight_shifts=True),
    "windows": Check(has_window_shifts=True),
    "windows-1": Check(1, has_window_shifts=True),
    "edges": Check(has_edge_shifts=True),
    "flat": Check(checks_flat_sums=True),
    "continuous": Check(has_continuous_slopes=True),
    "three": Check(has_continuous_slopes=True, has_window_shifts=True, has_weight_shifts=True),
    "three-1": Check(1, has_continuous_slopes=True, has_window_shifts=True, has_weight_shifts=True),
    "three-1.25": Check(1.25, has_continuous_slopes=True, has_window_shifts=True, has_weight_shifts=True),
}
CHECKS |= {f"four-{share}": CHECKS["three-1"]._replace(tier_share=share) for share in (0.25, 1)}
_find_released_lanes = cost.TableCost._find_steerable_lanes


def extend_slopes(table, knots):
    """Replaces `cost._extend_slopes`, whose ramp jumps at the price if the median is far from that."""
    slopes = cost.interpolate_values(table.parameters.points + table.shifts, table.slopes, knots)
    centers = (table.prices + table.median_prices) / 2
    units = 2 * cost.STEEPNESS_DISTANCE * np.maximum(np.abs(centers), table.min_magnitudes)
    offsets, price_offsets = (knots - centers) / units, (knots - table.prices) / units
    for sign, shares, far_slopes in zip((-1, 1), table.survey.growth_shares, table.far_slopes, strict=False):
        ramps = np.clip(5 * np.minimum(sign * offsets, sign * price_offsets) - 1, 0, 1) * (
            sign * far_slopes > 0
        )
        slopes = slopes + sign * shares * ramps * np.maximum(far_slopes * offsets - sign * slopes, 0)
    return slopes


def bound_windows(table):
    """Return the lowest and highest of each window's edges, without one member and without two."""
    bounds = []
    for count, removals in price_stability._REMOVED_QUANTILES.items():
        windows = [
            replace(
                reduce(price_stability._remove_minimizer, quantiles, table), slopes=table.slopes - slope
            ).window
            for quantiles, slope in itertools.product(removals, (-count, count))
        ]
        bounds.append([np.min(windows, axis=0), np.max(windows, axis=0)])
    return np.reshape(bounds, (-1, len(table.prices)))


def estimate_edge_shifts(bounds, window, prices):
    """`bounds` is a result of `bound_windows`. An edge matters only where it can pass the price."""
    lowest, highest = bounds.reshape(2, 2, 2, -1).swapaxes(0, 1)
    lower_shifts = [
        np.maximum(edge[:, 0], prices) - np.maximum(window[0], prices) for edge in (lowest, highest)
    ]
    upper_shifts = [
        np.minimum(edge[:, 1], prices) - np.minimum(window[1], prices) for edge in (lowest, highest)
    ]
    return np.abs(lower_shifts + upper_shifts).max(axis=0)


def find_steerable_lanes(table_cost, solution, check):
    """Replaces `TableCost._find_steerable_lanes`."""

    def read_linked(read):
        return table_cost._merge_columns(read)[..., table_cost._linked]

    def find_unstable_solutions(tables, problem, solution):
        if check.has_unpriced_jumps:
            is_unpriced = read_linked(lambda item: item.table.has_conflict | item.table.is_outside)
            is_unpriced = (is_unpriced | ~table_cost._totals.has_price[table_cost._linked]) & (
                tables.caps > 0
            )
            widths = np.abs(problem.knots[[0, -1]] - solution.prices).max(axis=0)
            tables = replace(tables, jumps=np.maximum(tables.jumps, is_unpriced * widths))
        counts = np.maximum(read_linked(lambda item: item.table.survey.counts), 1)
        free_prices = np.clip(tables.free_prices, *problem.knots[[0, -1]])
        weight_shifts = check.has_weight_shifts * np.abs(solution.prices - free_prices) / counts
        estimates = read_linked(lambda item: item.price_shifts.estimates)
        if check.tier_share:
            tier_shifts = read_linked(lambda item: item.table.shift_influences + 0 * item.table.prices)
            estimates = estimates + check.tier_share * np.outer([1, 2], tier_shifts)
            tables = replace(tables, free_shifts=estimates * (estimates > tables.max_shifts).any(axis=0))
        window_shifts = check.has_window_shifts * estimates
        if check.has_edge_shifts:
            bounds = read_linked(lambda item: bound_windows(item.table))
            window_shifts = np.maximum(
                window_shifts, estimate_edge_shifts(bounds, tables.window, solution.prices)
            )
        member_counts = itertools.count(1)

        def propagate_further_shifts(constraints, prices, shifts, jumps, compliances):
            member_count = next(member_counts)
            shifts = np.maximum(shifts + member_count * weight_shifts, window_shifts[member_count - 1])
            shifts *= tables.caps > 0
            return propagate_shifts(constraints, prices, shifts, jumps, compliances)

        with patch.object(linked_stability, "propagate_shifts", propagate_further_shifts):
            is_unstable = linked_stability.find_unstable_solutions(tables, problem, solution)
        levels = -problem.cost_scales * problem.constraints.multiply_transposed(solution.multipliers)
        distances = solution.prices - free_prices
        is_pushed = levels * np.sign(distances) > linked_stability._MIN_BINDING_SLOPE * tables.caps
        return is_unstable | check.checks_flat_sums & ~is_pushed & (
            np.abs(distances) > tables.max_shifts[0] / 2
        )

    with patch.object(cost, "find_unstable_solutions", find_unstable_solutions):
        return _find_released_lanes(table_cost, solution)


def search_ratios(case):
    """Return the ratios of one liar and of two, which are NaN on the withheld lanes."""
    name, kind, range_name, group_size, has_history, seed = case
    check = CHECKS[name]
    with ExitStack() as patches:
        for module in (linked_means, linked_stability):
            patches.enter_context(patch.object(module, "PROPAGATED_SHARE", check.share))
        if check.has_continuous_slopes:
            patches.enter_context(patch.object(cost, "_extend_slopes", extend_slopes))
        method = partialmethod(find_steerable_lanes, check=check)
        patches.enter_context(patch.object(cost.TableCost, "_find_steerable_lanes", method))
        try:
            results = search_shifts(
                kind, range_name, LANE_COUNT, has_history, seed, CLAIM_COUNT, (group_size, BUDGET_SHARE)
            )
        except ValueError as error:  # The solver has failed, so the market has no price under any check.
            print(f"skipped {case}: {error}", file=sys.stderr)
            return np.empty((2, 0))
    # A linked price has the bound of its lane's mean, in which the range is at least a band's half-width.
    reach_factor = {"unweighted price": 1, "weighted price": 2}.get(kind, 0)
    ratios = [item.compute_ratios(reach_factor * item.band_excesses, item.half_widths) for item in results]
    return np.array(ratios) / MAX_SHIFT_FACTOR


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checks", nargs="*", default=CHECKS, metavar="CHECK")
    parser.add_argument("--kind", action="append", choices=KINDS)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--processes", type=int, default=3)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    print(
        "Session | Check | Withheld | Published | Over the bound: one liar | Two | Largest ratio: one | Two"
    )
    with ProcessPoolExecutor(options.processes) as executor:
        for kind, name in itertools.product(options.kind or KINDS, options.checks):
            cases = itertools.product([name], [kind], ("narrow", "wide"), (2, 10), (False, True), seeds)
            ratios = np.hstack(list(executor.map(search_ratios, cases)))
            published = ratios[:, ~np.isnan(ratios[0])]
            cells = f"{1 - published.size / ratios.size:.1%}", published.shape[1]
            excess_shares = (f"{share:.2%}" for share in np.mean(published > 1, axis=1))
            largest = (f"{ratio:.2f}" for ratio in published.max(axis=1))
            print(kind, name, *cells, *excess_shares, *largest, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
