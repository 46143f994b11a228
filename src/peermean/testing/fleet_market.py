"""A generated market of carriers with fleet capacities and backhaul costs, and a central solver for it.

The profit is written independently of `statistics.profit`, so it also checks that package's formulas.
"""

import itertools

import numpy as np
from scipy import optimize, sparse, special

from peermean.statistics.catalog import LaneSpec
from peermean.statistics.profit.fleet import Fleet, FleetLane
from peermean.statistics.spec import FloatArray, Objective, SessionSpec

PREMIUM_PER_MILE, REPOSITIONING_COST = 0.6, 450.0
MAX_VOLUME = 5000


class FleetMarket:
    """Each member serves a lane with probability `density`, and has a capacity of 70% of today's miles."""

    def __init__(self, member_count: int, lane_count: int, density: float, seed: int) -> None:
        generator, shape = np.random.default_rng(seed), (member_count, lane_count)
        market_count = int(np.ceil(np.sqrt(lane_count))) + 1
        pairs = list(itertools.combinations(range(market_count), 2))[: lane_count // 2]
        origins, destinations = np.array([lane for pair in pairs for lane in (pair, pair[::-1])]).T
        self._ends = [(f"M{a:02}", f"M{b:02}") for a, b in zip(origins, destinations, strict=True)]
        self.lane_names = ["-".join(ends) for ends in self._ends]
        coordinates = generator.uniform(0, [2000, 1100], (market_count, 2))
        self.miles = 100 + np.linalg.norm(coordinates[origins] - coordinates[destinations], axis=1)
        positions = np.tile(np.arange(lane_count), 2), np.r_[origins, destinations]
        self._incidence = sparse.csr_array((np.repeat([1.0, -1.0], lane_count), positions))
        usual_costs = 300 + 1.7 * self.miles
        self.current_prices = 1.2 * usual_costs * generator.lognormal(0, 0.06, lane_count)
        self.costs = usual_costs * generator.lognormal(0, 0.05, (member_count, 1))
        self.costs *= generator.lognormal(0, 0.08, shape)
        outbound_factors = generator.lognormal(0, 0.2, market_count)
        self.volumes = 6.0 * (generator.random(shape) < density) * generator.lognormal(0, 0.7, shape)
        self.volumes *= generator.lognormal(0, 0.8, (member_count, 1))
        self.volumes *= outbound_factors[origins] / outbound_factors[destinations]
        self.elasticities = generator.uniform(2.5, 4, shape)
        self._load_slopes = self.volumes * self.elasticities / self.current_prices
        self.capacities = 0.7 * self.volumes @ self.miles

    def create_spec(self, period: str, objective: Objective) -> SessionSpec:
        lanes = [
            LaneSpec(name, round(0.5 * price), round(2.2 * price))
            for name, price in zip(self.lane_names, self.current_prices.tolist(), strict=True)
        ]
        return SessionSpec("profit", period, lanes, max_volume=MAX_VOLUME, objective=objective)

    def create_fleet(self, member: int) -> Fleet:
        columns = self.costs[member], self.volumes[member], self.current_prices, self.elasticities[member]
        rows: list[tuple[float, float, float, float, float]] = np.column_stack(
            [*columns, self.miles]
        ).tolist()
        lanes = [
            FleetLane(self.lane_names[index], *rows[index], *self._ends[index])
            for index in np.flatnonzero(self.volumes[member]).tolist()
        ]
        markets = sorted({market for lane in lanes for market in (lane.origin, lane.destination)})
        balance_costs = dict.fromkeys(markets, REPOSITIONING_COST)
        return Fleet(lanes, self.capacities.item(member), PREMIUM_PER_MILE, balance_costs)

    def create_file(self, member: int) -> bytes:
        fleet = self.create_fleet(member)
        rows = [
            f"{lane.lane},{lane.cost:.2f},{lane.volume:.4f},{lane.price:.2f},{lane.elasticity:.2f},{lane.miles:.0f}"
            for lane in fleet.lanes
        ]
        rows += [f"capacity,{PREMIUM_PER_MILE},{fleet.capacity:.0f},,,", f"balance,{REPOSITIONING_COST},,,,"]
        return "\n".join(["lane,cost,volume,price,elasticity,miles", *rows]).encode()

    def compute_profit(self, prices: FloatArray) -> tuple[float, FloatArray]:
        """Return the members' summed profit, and its gradient."""
        loads = self.volumes - self._load_slopes * (prices - self.current_prices)
        capacity_scales = 0.03 * self.capacities
        excesses = (loads @ self.miles - self.capacities) / capacity_scales
        imbalances, balance_scales = loads @ self._incidence, 1 + 0.05 * self.volumes @ abs(self._incidence)
        magnitudes = np.hypot(imbalances, balance_scales)
        profit = ((prices - self.costs) * loads).sum()
        profit -= PREMIUM_PER_MILE * capacity_scales @ np.logaddexp(0, excesses)
        profit -= REPOSITIONING_COST * (magnitudes - balance_scales).sum()
        marginal_costs = self.costs + PREMIUM_PER_MILE * np.outer(special.expit(excesses), self.miles)
        marginal_costs += REPOSITIONING_COST * (imbalances / magnitudes) @ self._incidence.T
        return float(profit), (loads - self._load_slopes * (prices - marginal_costs)).sum(axis=0)

    def compute_unlinked_prices(self) -> FloatArray:
        """Return the exact optimum without the costs of capacity and balance."""
        sums = (self._load_slopes * (self.costs + self.current_prices) + self.volumes).sum(axis=0)
        prices: FloatArray = sums / (2 * self._load_slopes.sum(axis=0))
        return prices

    def solve_centrally(self) -> FloatArray:
        scales = 1 / np.sqrt(self._load_slopes.sum(axis=0))

        def compute_loss(scaled_prices: FloatArray) -> tuple[float, FloatArray]:
            profit, gradient = self.compute_profit(scaled_prices * scales)
            return -profit, -gradient * scales

        start, options = self.current_prices / scales, {"ftol": 1e-14, "gtol": 1e-8}
        solution = optimize.minimize(compute_loss, start, jac=True, method="L-BFGS-B", options=options)
        prices: FloatArray = solution.x * scales
        return prices

    def compute_lost_share(self, prices: FloatArray, optimum: FloatArray) -> float:
        """Return the share of the profit at `optimum` that `prices` lose. A lane with NaN keeps its price."""
        prices = np.where(np.isnan(prices), self.current_prices, prices)
        return 1 - self.compute_profit(prices)[0] / self.compute_profit(optimum)[0]
