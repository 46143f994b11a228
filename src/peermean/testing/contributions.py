"""Checks a result against what the counted members contributed, without the code that decodes sums.

This covers both modes, with or without noise. Prices on lanes that constraints link are not checked.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from peermean.statistics.constraints import PriceConstraints
from peermean.statistics.contribution import Contribution
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.testing.lane_checks import ROUNDING_TOLERANCE, Failure

_QUANTILES = {"first_quartile": 0.25, "median": 0.5, "third_quartile": 0.75}


def check_contributions(
    spec: SessionSpec, member_count: int, lanes: list[dict[str, Any]], contributions: Sequence[Contribution]
) -> Iterator[Failure]:
    """Yield a failure for each published figure that does not follow from `contributions`.

    Means and quadratic prices must match up to rounding, and the other figures within their tolerance.
    """
    constraints = PriceConstraints(spec)
    for index, lane in enumerate(lanes):
        if sum(value is not None for value in lane.values()) <= 2:
            continue
        margin = ROUNDING_TOLERANCE * max(np.abs(spec.bounds[:, index]).max() / spec.scale, 1)
        expected = _compute_lane(spec, index, [item for item in contributions if item.present[index]])
        expected["count"] = min(expected["count"], member_count)
        if "price" in expected:
            bounds = constraints.min_prices[index], constraints.max_prices[index]
            expected["price"] = np.clip(expected["price"], *np.divide(bounds, spec.scale))
        for name, value in expected.items():
            if name == "price" and constraints.is_linked[index]:
                continue
            tolerance = lane.get(f"{name}_tolerance") or 0
            if lane.get(name) is None or not abs(lane[name] - value) <= tolerance + margin:
                yield "exactness", f"{name} is not {value}, that of the contributions, in {lane}"


def _compute_lane(spec: SessionSpec, index: int, contributions: list[Contribution]) -> dict[str, float]:
    if not contributions:
        return {"count": 0}
    counts, weights, costs, volumes = (
        np.array([getattr(item, name)[index] for item in contributions])
        for name in ("counts", "weights", "costs", "volumes")
    )
    first, minimum, maximum = contributions[0], spec.minimums[index], spec.maximums[index]
    center, ends = first.centers[index], (minimum, maximum) if spec.mode == "protected" else (None, np.inf)
    mean = weighted_mean = np.clip(center + (costs - center).sum() / weights.sum(), *ends)
    if spec.needs_volumes:
        divisor = max(volumes.sum(), 0 if first.volume_caps is None else first.volume_caps[index])
        weighted_mean = np.clip(center + (volumes * (costs - center)).sum() / divisor, *ends)
    figures = {"mean": mean, "weighted_mean": weighted_mean}
    if spec.needs_buckets:
        ranked = np.sort(np.clip(costs[counts > 0], minimum, maximum))
        trim_count = min(spec.trim_count, (len(ranked) - 1) // 2)
        figures["trimmed_mean"] = ranked[trim_count : len(ranked) - trim_count].mean()
        figures |= {name: np.quantile(ranked, fraction) for name, fraction in _QUANTILES.items()}
    names = [name for item in spec.statistics for name in (_QUANTILES if item == "quartiles" else [item])]
    if spec.objective is not None:
        names.append("price")
        figures["price"] = weighted_mean
        if first.slopes is not None and first.slope_prices is not None:
            slopes = sum(item.slopes[index] for item in contributions if item.slopes is not None)
            figures["price"] = _find_root(first.slope_prices[index], np.asarray(slopes))
        elif spec.objective.is_tabulated:
            prices = np.sort(costs)
            margins = prices[:, np.newaxis] - costs
            slopes = volumes * margins * np.where(margins < 0, spec.objective.below_cost_penalty, 1)
            figures["price"] = _find_root(prices, slopes.sum(axis=1))
    count = np.floor(counts.sum() + 1e-9)
    return {"count": float(count)} | {name: float(figures[name]) / spec.scale for name in names}


def _find_root(prices: FloatArray, slopes: FloatArray) -> float:
    return float(np.interp(0, np.maximum.accumulate(slopes), prices))
