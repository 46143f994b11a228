"""How a member turns its cost curves into the levels of a table."""

from collections.abc import Callable

import numpy as np

from peermean.statistics.histogram.thresholds import round_to_knots
from peermean.statistics.price_table.curves import Curves
from peermean.statistics.price_table.parameters import EXCESS_CAP, FAR_SLOPE_CAP, TableParameters
from peermean.statistics.price_table.statement import TableLevels
from peermean.statistics.pricing.hidden_weights import round_weights
from peermean.statistics.spec import FloatArray, IntegerArray


def compute_table_levels(
    parameters: TableParameters, curves: Curves, draw_fractions: Callable[[str], FloatArray]
) -> TableLevels:
    """`draw_fractions` returns one uniform value from 0 up to 1 for each lane, given a label."""
    scales = np.clip(curves.steepness, *parameters.steepness_limits) / parameters.caps

    def round_slopes(label: str, slopes: FloatArray) -> IntegerArray:
        """All points share one dither, so the levels are those of a nondecreasing function at every price."""
        levels = (np.clip(slopes, -1, 1) + 1) * parameters.format.level_count + draw_fractions(label)
        return np.maximum.accumulate(levels.astype(np.int64))

    outer_slopes = scales * curves.evaluate_slopes(parameters.excess_points)
    excesses = (outer_slopes - np.clip(outer_slopes, -1, 1)) / EXCESS_CAP
    shapes = {"corner": curves.sharpness, "lower growth": curves.growth[0], "upper growth": curves.growth[1]}
    fractions = draw_fractions("steepness knot rounding")
    return {
        "slope": round_slopes("slope rounding", scales * curves.evaluate_slopes(parameters.points)),
        "excess": round_slopes("excess rounding", excesses),
        "far slope": round_slopes("far slope rounding", scales * curves.far_slopes / FAR_SLOPE_CAP),
        "minimizer": round_to_knots(
            parameters.minimizer_knots, curves.minimizers, draw_fractions("minimizer rounding")
        ),
        "steepness knot": round_weights(parameters.steepness_knots, curves.steepness, fractions),
        **{
            kind: (draw_fractions(f"{kind} rounding") < shares).astype(np.int64)
            for kind, shares in shapes.items()
        },
    }


def create_table_levels(parameters: TableParameters, costs: FloatArray, weight_share: float) -> TableLevels:
    """Return the levels of a liar with the steepest curve around `costs`.

    In the survey it claims the steepness knot at `weight_share` of the way from the lowest to the highest.
    """
    span, knot_count = 2 * parameters.format.level_count, parameters.format.steepness_knot_count
    return {
        "slope": span * (parameters.points > costs),
        "excess": span * (parameters.excess_points > costs),
        "far slope": np.repeat([[0], [span]], len(costs), axis=1),
        "minimizer": round_to_knots(parameters.minimizer_knots, costs, 0.5),
        "steepness knot": np.full(len(costs), round(weight_share * (knot_count - 1))),
        **{kind: np.ones(len(costs), np.int64) for kind in ("corner", "lower growth", "upper growth")},
    }
