"""The price at which a withheld lane enters constraints, from what its topic last published.

That is the lane's last price, with three corrections. Organizers are competitors, so a price that other
constraints had moved gives way to the lane's optimum without them. An optimum that a range has cut does not
replace a known one. And the price follows a large move of the topic's other lanes.
"""

from itertools import product

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.hashing import compute_digest
from peermean.statistics.pricing.prices import PublishedPrices
from peermean.statistics.protected.price_origins import Origins
from peermean.statistics.spec import BooleanArray, FloatArray, Objective, SessionSpec

# The solver interpolates a table, so a smaller relative distance to the free price shows no constraint.
_MIN_CONSTRAINT_EFFECT = 0.02
# Noise takes the optimum of costs that were limited to the range up to this fraction inward.
_RANGE_END_DISTANCE = 0.05
# A smaller relative move of the market leaves the price as it was published.
_MIN_MARKET_MOVE = 0.1
# A market's move is the median of at least this many lanes, and of this share of those with a price from the
# last `_RECENT_AGE` sessions. An organizer could choose the lanes of a smaller sample.
_MIN_COMPARED_COUNT, _MIN_COMPARED_SHARE, _RECENT_AGE = 10, 0.5, 12
# The product of the moves is limited to this factor in either direction, so that it stays finite.
_MAX_MARKET_FACTOR = 1000


class SubstituteRule:
    """`lane_keys` identify the name and the range of each lane of `spec`. Prices are in units of cost."""

    def __init__(self, spec: SessionSpec, lane_keys: NDArray[np.uint64]) -> None:
        self._spec = spec
        objective = spec.objective or Objective("quadratic")
        names = {name for row in objective.constraints for name in row.terms}
        names |= {name for row in objective.couplings for name in (row.lane, *row.terms)}
        # The range of one lane moves the prices of those that are linked to it.
        keys = np.sort(lane_keys[[spec.lane_indexes[name] for name in names]]).astype("<u8").tobytes()
        self._constraint_key = _compute_key(_list_rows(objective), keys)
        self._shape = objective.type, float(objective.below_cost_penalty)
        self._objective_key = _compute_key(spec.mode, *self._shape, spec.needs_volumes)

    def find_other_objectives(self, origins: Origins) -> BooleanArray:
        """Return the prices of another type of objective or another penalty. Those of 0.4.0 have no key."""
        variants = product(("protected", "exact"), (True, False))
        keys = [np.uint64(0), *(_compute_key(mode, *self._shape, item) for mode, item in variants)]
        return ~np.isin(origins["objective_key"], keys)

    def compute_substitutes(self, prices: FloatArray, origins: Origins) -> FloatArray:
        """Return NaN for a lane that has no last price, or whose `default_price` takes precedence."""
        free_prices, factors = origins["free_price"], origins["market_factor"].astype(np.float64)
        factors[np.abs(factors - 1) < _MIN_MARKET_MOVE] = 1
        was_moved = np.abs(prices - free_prices) > _MIN_CONSTRAINT_EFFECT * np.abs(free_prices)
        has_same_constraints = origins["constraint_key"] == self._constraint_key
        substitutes = np.where(was_moved, free_prices, prices) * factors
        # A binding limit does not follow the market, so neither do the prices under it.
        substitutes = np.where(was_moved & has_same_constraints, prices, substitutes)
        has_default = ~np.isnan(self._spec.catalog.default_prices)
        return np.where(origins["is_at_range_end"] & ~has_same_constraints & has_default, np.nan, substitutes)

    def record_prices(self, published: PublishedPrices, prices: FloatArray, origins: Origins) -> None:
        """Update the last `prices` and their `origins` in place. Their first entries are the catalog's."""
        spec, lanes = self._spec, np.flatnonzero(~np.isnan(published.prices))
        ends, previous = spec.bounds[:, lanes] / spec.scale, origins[lanes]
        free_prices = np.clip(published.free_prices[lanes] / spec.scale, *ends)
        is_at_end = np.abs(free_prices - ends) <= _RANGE_END_DISTANCE * np.abs(ends)
        is_at_any_end = is_at_end[0] | is_at_end[1]
        is_known = ~np.isnan(prices[lanes])
        expected_prices = previous["free_price"] * previous["market_factor"]

        is_compared = (previous["objective_key"] == self._objective_key) & ~previous["is_at_range_end"]
        is_compared &= is_known & ~is_at_any_end & (expected_prices > 0) & (free_prices > 0)
        recent_count = int(np.sum(~np.isnan(prices) & (origins["age"] <= _RECENT_AGE)))
        self._record_market_move(
            origins, free_prices[is_compared] / expected_prices[is_compared], recent_count
        )

        prices[lanes] = published.prices[lanes] / spec.scale
        origins["age"][lanes], origins["constraint_key"][lanes] = 0, self._constraint_key
        is_beyond_end = np.stack([expected_prices < ends[0], expected_prices > ends[1]])
        is_replaced = ~(is_known & (is_at_end & is_beyond_end).any(axis=0))
        replaced = lanes[is_replaced]
        origins["free_price"][replaced] = free_prices[is_replaced]
        origins["is_at_range_end"][replaced] = is_at_any_end[is_replaced]
        origins["objective_key"][replaced], origins["market_factor"][replaced] = self._objective_key, 1

    def _record_market_move(self, origins: Origins, ratios: FloatArray, recent_count: int) -> None:
        """One liar steers every price of an exact session, so only a protected one shows a move."""
        min_count = max(_MIN_COMPARED_COUNT, _MIN_COMPARED_SHARE * recent_count)
        if self._spec.mode == "protected" and len(ratios) >= min_count:
            factors = origins["market_factor"].astype(np.float64) * np.median(ratios)
            origins["market_factor"] = np.clip(factors, 1 / _MAX_MARKET_FACTOR, _MAX_MARKET_FACTOR)


def _list_rows(objective: Objective) -> list[object]:
    """Return the constraints and couplings, independent of the order of terms and the types of numbers."""

    def list_terms(terms: dict[str, float]) -> list[tuple[str, float]]:
        return sorted((name, float(coefficient)) for name, coefficient in terms.items())

    rows: list[object] = [(row.lane, list_terms(row.terms)) for row in objective.couplings]
    for row in objective.constraints:
        rows.append(
            (list_terms(row.terms), [end if end is None else float(end) for end in (row.min, row.max)])
        )
    return rows


def _compute_key(*parts: object) -> np.uint64:
    return np.uint64(int.from_bytes(compute_digest("price conditions", *parts)[:8], "little"))
