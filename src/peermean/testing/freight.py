"""Seeded generator of realistic freight costs for the demo, tests and benchmarks.

- Lane popularity follows a Zipf law and carrier size a Pareto law: a few carriers serve much of the catalog,
  and most serve a few dozen lanes. The median lane is served by 2% of the members, and by at least 8 of them
  (or 40% of a smaller alliance).
- A cost is the lane's base rate, times the carrier's efficiency, times Student-t noise.
- A lane's public maximum is about three times its base rate, up to 80,000.00 (23 bits in cents).

A member's data depends only on the market's parameters and its index, and is generated on demand.
"""

import itertools
import math
import string
from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from peermean.statistics.submission import Submission

DECIMALS = 2
CENTS_PER_DOLLAR = 10**DECIMALS
MAX_COST_DOLLARS = 80_000
MAX_VOLUME = 10_000
ZIPF_EXPONENT = 0.8
PARETO_SHAPE = 1.3
HUBS = (
    "CHI ATL DAL LAX NYC HOU MEM IND CMH PHX SEA DEN KCI STL CLT MIA "
    "JAX BNA DTW MSP SLC OAK PDX PHL BAL BOS CVG SDF SAV LRD ELP OKC"
)


@dataclass(frozen=True)
class ExpectedTotals:
    """Exact totals per lane, in catalog order. Costs are in cents."""

    counts: NDArray[np.int64]
    sums: NDArray[np.int64]
    volume_sums: NDArray[np.int64]
    weighted_sums: NDArray[np.int64]

    def get_mean(self, lane_index: int) -> float | None:
        """Return the mean in dollars, or None if no member serves the lane."""
        count = int(self.counts[lane_index])
        return int(self.sums[lane_index]) / (count * CENTS_PER_DOLLAR) if count else None


@dataclass(frozen=True)
class Market:
    seed: int
    lane_names: list[str]
    base_costs: NDArray[np.float64]
    minimum_costs: NDArray[np.int64]
    maximum_costs: NDArray[np.int64]
    lane_popularity: NDArray[np.float64]
    carrier_sizes: NDArray[np.float64]
    period: int = 0

    def advance_period(self) -> "Market":
        """Return the next period: lanes drift by about 2%, and each cost by another 1.5%."""
        generator = np.random.default_rng([self.seed, 2, self.period])
        drift = generator.normal(0.003, 0.01) + generator.normal(0, 0.02, len(self.lane_names))
        return replace(self, base_costs=self.base_costs * np.exp(drift), period=self.period + 1)

    def get_spec_document(self, topic: str, period: str, **extra_fields: Any) -> dict[str, Any]:
        """Return the body of `POST /v1/sessions`: an exact mean, unless `extra_fields` override it."""
        minimums = (self.minimum_costs // CENTS_PER_DOLLAR).tolist()
        maximums = (self.maximum_costs // CENTS_PER_DOLLAR).tolist()
        lanes = [
            {"lane": name, "min": minimum, "max": maximum}
            for name, minimum, maximum in zip(self.lane_names, minimums, maximums, strict=True)
        ]
        document = {
            "topic": topic,
            "period": period,
            "decimals": DECIMALS,
            "statistics": ["mean"],
            "mode": "exact",
        }
        return {**document, "lanes": lanes, **extra_fields}

    def get_csv(self, member_index: int) -> bytes:
        present, costs, volumes = self._generate_member(member_index)
        lines = ["lane,cost,volume\n"]
        for index, cost, volume in zip(
            np.flatnonzero(present).tolist(), costs[present].tolist(), volumes[present].tolist(), strict=True
        ):
            dollars, cents = divmod(cost, CENTS_PER_DOLLAR)
            lines.append(f"{self.lane_names[index]},{dollars}.{cents:02},{volume}\n")
        return "".join(lines).encode()

    def get_submission(self, member_index: int) -> Submission:
        present, costs, volumes = self._generate_member(member_index)
        return Submission(present=present, costs=costs, volumes=volumes)

    def compute_expected(
        self, counted_indexes: Iterable[int], max_input_indexes: Iterable[int] = ()
    ) -> ExpectedTotals:
        """Add the counted members' data directly.

        A counted member that is also in `max_input_indexes` claims the maximum cost and volume on every lane.
        """
        max_input_set = set(max_input_indexes)
        totals = np.zeros((4, len(self.lane_names)), dtype=np.int64)
        for member_index in counted_indexes:
            if member_index in max_input_set:
                present = np.ones(len(self.lane_names), dtype=np.bool_)
                costs, volumes = self.maximum_costs, np.full_like(self.maximum_costs, MAX_VOLUME)
            else:
                present, costs, volumes = self._generate_member(member_index)
            totals += np.stack([present, costs, volumes, costs * volumes])
        return ExpectedTotals(*totals)

    def _generate_member(
        self, member_index: int
    ) -> tuple[NDArray[np.bool_], NDArray[np.int64], NDArray[np.int64]]:
        """Return presence, costs in cents and volumes. Both are zero on lanes that are not served."""
        generator = np.random.default_rng([self.seed, 1, member_index])
        size = self.carrier_sizes[member_index]
        lane_count = len(self.lane_names)
        present = generator.standard_exponential(lane_count) < size * self.lane_popularity
        present[0] |= not present.any()  # A file without any cost is no submission.
        served_count = int(present.sum())
        deviations = generator.normal(0, 0.12) + 0.08 * generator.standard_t(3, served_count)
        if self.period:
            changes = np.random.default_rng([self.seed, 3, member_index, self.period])
            deviations += changes.normal(0, 0.015, served_count)
        costs, volumes = np.zeros((2, lane_count), dtype=np.int64)
        costs[present] = np.clip(
            self.base_costs[present] * np.exp(np.clip(deviations, -5, 5)),
            self.minimum_costs[present],
            self.maximum_costs[present],
        )
        volumes[present] = np.clip(generator.lognormal(math.log(20 * size), 1.2, served_count), 1, MAX_VOLUME)
        return present, costs, volumes


def generate_market(
    member_count: int, lane_count: int, seed: int, dense: bool = False, median_count: int | None = None
) -> Market:
    """With `dense`, every member serves every lane. `median_count` sets the median lane's carriers."""
    generator = np.random.default_rng([seed, 0])
    carrier_sizes = np.minimum(1 + generator.pareto(PARETO_SHAPE, member_count), 200)
    base_dollars = np.clip(generator.lognormal(math.log(1800), 0.75, lane_count), 150, 25_000)
    base_dollars[-1] = 25_000  # Every catalog includes the widest range.
    minimum_dollars = (base_dollars / 4).astype(np.int64)
    maximum_dollars = np.minimum(np.ceil(base_dollars * 3.3 / 100).astype(np.int64) * 100, MAX_COST_DOLLARS)
    relative_popularity = (2 * np.arange(1, lane_count + 1) / lane_count) ** -ZIPF_EXPONENT
    return Market(
        seed=seed,
        lane_names=_generate_lane_names(lane_count),
        base_costs=base_dollars * CENTS_PER_DOLLAR,
        minimum_costs=minimum_dollars * CENTS_PER_DOLLAR,
        maximum_costs=maximum_dollars * CENTS_PER_DOLLAR,
        lane_popularity=relative_popularity
        * (math.inf if dense else _solve_median_popularity(carrier_sizes, median_count)),
        carrier_sizes=carrier_sizes,
    )


def _solve_median_popularity(carrier_sizes: NDArray[np.float64], median_count: int | None) -> float:
    """Bisect for the popularity that gives the median lane its expected number of carriers."""
    member_count = len(carrier_sizes)
    target_count = median_count or max(0.02 * member_count, min(8, 0.4 * member_count))
    lower, upper = 0.0, 1.0
    for _ in range(30):
        middle = (lower + upper) / 2
        expected_count = -np.expm1(-carrier_sizes * middle).sum()
        lower, upper = (middle, upper) if expected_count < target_count else (lower, middle)
    return upper


def _generate_lane_names(lane_count: int) -> list[str]:
    """Return distinct ORIGIN-DESTINATION names, with the pairs of the largest hubs first."""
    codes = map("".join, itertools.product(string.ascii_uppercase, repeat=3))
    hub_count = math.isqrt(lane_count) + 2
    hubs = list(dict.fromkeys(itertools.chain(HUBS.split(), itertools.islice(codes, hub_count))))
    names = []
    for index in range(hub_count):
        for larger_hub in hubs[:index]:
            names += [f"{larger_hub}-{hubs[index]}", f"{hubs[index]}-{larger_hub}"]
    return names[:lane_count]
