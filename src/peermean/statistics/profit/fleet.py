"""A member's private profit model. It stays on the member's node, and no announcement changes it.

At a lane's price `p`, the member carries `volume * (1 - elasticity * (p / price - 1))` loads and earns
`p - cost` on each. It also pays its linked costs, which are convex in the loads:

- Capacity: `capacity_cost * s * log(1 + exp(x / s))` for `x` miles above `capacity`, where `s` is 3% of that.
- Balance: `cost * sqrt(x^2 + s^2)` for a market's `x` loads out minus in, where `s` is 1 + 5% of its volumes.

The scale `s` rounds each corner, because a member's loads vary anyway and a corner makes passes oscillate.
"""

import itertools
import math
from collections.abc import Callable
from functools import cached_property
from typing import Self

import msgspec
import numpy as np
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.submission import Submission

LinkedCost = Callable[[FloatArray], float]
"""A convex cost of the loads on each lane of `Fleet.lanes`, in that order."""

MAX_AMOUNT = 1e9
MIN_ELASTICITY, MAX_ELASTICITY = 0.1, 100.0
MAX_FLEET_LANE_COUNT = 50_000
_CAPACITY_SCALE, _BALANCE_SCALE = 0.03, 0.05
_DIFFERENCE_STEP = 1e-4
"""The relative change of a lane's loads over which a `LinkedCost` is differentiated."""
_CHORD_COUNT, _CONVEXITY_TOLERANCE = 16, 1e-6
"""The tolerance is relative to the function's values, which may come from an iterative solver."""
_STARTING_SHARE = 0.25
"""Of the marginal linked costs at today's loads. Higher prices relieve them, so the full ones overshoot."""


class FleetLane(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    """The member carries `volume` loads at `price`, and `elasticity` percent fewer per percent more."""

    lane: str
    cost: float
    volume: float
    price: float
    elasticity: float
    miles: float = 1.0
    """What one load takes of the capacity, in any unit."""
    origin: str = ""
    destination: str = ""


class Fleet(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, dict=True):
    """A lane that a session lacks or withholds keeps its `price`, and counts toward the linked costs."""

    lanes: list[FleetLane]
    capacity: float | None = None
    capacity_cost: float = 0.0
    """Per unit of `miles` above `capacity`."""
    balance_costs: dict[str, float] = {}
    """For each market, the cost per load of its imbalance."""
    has_function: bool = False
    """Whether a `LinkedCost` in the member's own process adds to these. The node then awaits its values."""

    def __repr__(self) -> str:
        """Omit the private values, so that they cannot reach a log."""
        return f"Fleet(lane_count={len(self.lanes)})"

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        try:
            fleet = msgspec.msgpack.decode(data, type=cls)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"malformed fleet: {error}") from error
        fleet.validate()
        return fleet

    @cached_property
    def columns(self) -> dict[str, FloatArray]:
        names = "cost", "volume", "price", "elasticity", "miles"
        return {name: np.array([getattr(lane, name) for lane in self.lanes], np.float64) for name in names}

    def validate(self) -> None:
        """Raise InvalidInputError at the first value outside its limits."""
        if not 0 < len(self.lanes) <= MAX_FLEET_LANE_COUNT:
            raise InvalidInputError(f"a fleet needs 1 to {MAX_FLEET_LANE_COUNT:,} lanes")
        if len({lane.lane for lane in self.lanes}) < len(self.lanes):
            raise InvalidInputError("the fleet lists a lane twice")
        for lane in self.lanes:
            validate_fleet_lane(lane)
            if self.balance_costs and not (lane.origin and lane.destination):
                raise InvalidInputError(
                    f"lane {lane.lane!r}: a balance cost needs its origin and destination"
                )
        if self.capacity is not None:
            _check_amount("capacity", self.capacity, 1 / MAX_AMOUNT)
        elif self.capacity_cost:
            raise InvalidInputError("capacity_cost needs capacity")
        _check_amount("capacity_cost", self.capacity_cost, 0)
        markets = {market for lane in self.lanes for market in (lane.origin, lane.destination)}
        for market, cost in self.balance_costs.items():
            _check_amount(f"the balance cost of market {market!r}", cost, 0)
            if market not in markets:
                raise InvalidInputError(f"market {market!r} has a balance cost, but none of the lanes")

    def find_lane_indexes(self, spec: SessionSpec) -> IntegerArray:
        """Return each lane's index in the catalog, or -1."""
        return np.array([spec.lane_indexes.get(lane.lane, -1) for lane in self.lanes], np.int64)

    def restrict_lanes(self, spec: SessionSpec, is_submitted: BooleanArray) -> Self:
        """Return the fleet without the names of its lanes outside `is_submitted`, so no catalog has them."""
        names = set(itertools.compress(spec.lane_names, is_submitted.tolist()))
        lanes = [lane if lane.lane in names else replace(lane, lane="") for lane in self.lanes]
        return replace(self, lanes=lanes)

    def compute_loads(self, prices: FloatArray) -> FloatArray:
        columns = self.columns
        return columns["volume"] * (1 - columns["elasticity"] * (prices / columns["price"] - 1))

    def compute_marginal_costs(self, loads: FloatArray) -> FloatArray:
        """Return what one more load on each lane adds to the costs of capacity and balance."""
        miles, costs = self.columns["miles"], np.zeros(len(loads))
        if self.capacity is not None:
            excess = (loads @ miles - self.capacity) / (_CAPACITY_SCALE * self.capacity)
            costs += self.capacity_cost * miles * (1 + math.tanh(excess / 2)) / 2
        if self.balance_costs:
            names = [[lane.origin for lane in self.lanes], [lane.destination for lane in self.lanes]]
            markets, ends = np.unique(names, return_inverse=True)
            imbalances = np.bincount(ends.ravel(), np.concatenate([loads, -loads]))
            scales = 1 + _BALANCE_SCALE * np.bincount(ends.ravel(), np.tile(self.columns["volume"], 2))
            slopes = imbalances / np.hypot(imbalances, scales)
            slopes *= [self.balance_costs.get(market, 0.0) for market in markets.tolist()]
            costs += slopes[ends[0]] - slopes[ends[1]]
        return costs

    def compute_preferred_prices(self, linked_costs: FloatArray) -> FloatArray:
        """Return the price that maximizes each lane's profit, if a load also costs `linked_costs`."""
        columns = self.columns
        return (columns["cost"] + linked_costs + columns["price"] * (1 + 1 / columns["elasticity"])) / 2

    def create_submission(self, spec: SessionSpec, linked_cost: LinkedCost | None = None) -> Submission:
        """Return the input to the first pass: each lane's preferred price, weighted by its lost loads."""
        if not spec.needs_fleet:
            raise InvalidInputError('the session has no objective of type "profit"')
        self.validate()
        volumes, indexes = self.columns["volume"], self.find_lane_indexes(spec)
        linked_costs = self.compute_marginal_costs(volumes)
        if linked_cost is not None:
            linked_costs += differentiate_cost(linked_cost, volumes)
            _check_convexity(linked_cost, volumes)
        units = np.clip(self.compute_preferred_prices(_STARTING_SHARE * linked_costs), 0, MAX_AMOUNT)
        units *= spec.scale
        weights = np.maximum(np.rint(volumes * self.columns["elasticity"]), 1)

        def arrange_column(values: FloatArray) -> FloatArray:
            column = np.zeros(spec.lane_count)
            column[indexes[indexes >= 0]] = values[indexes >= 0]
            return column

        return Submission(
            arrange_column(weights) > 0,
            arrange_column(np.rint(units)).astype(np.int64),
            arrange_column(weights).astype(np.int64),
            remainders=arrange_column(units - np.rint(units)),
            fleet=msgspec.msgpack.encode(replace(self, has_function=linked_cost is not None)),
        )


def validate_fleet_lane(lane: FleetLane) -> None:
    prefix = f"lane {lane.lane!r}: "
    _check_amount(prefix + "cost", lane.cost, 0)
    _check_amount(prefix + "volume", lane.volume, 1 / MAX_AMOUNT)
    _check_amount(prefix + "price", lane.price, 1 / MAX_AMOUNT)
    _check_amount(prefix + "elasticity", lane.elasticity, MIN_ELASTICITY, MAX_ELASTICITY)
    _check_amount(prefix + "miles", lane.miles, 0)


def differentiate_cost(linked_cost: LinkedCost, loads: FloatArray | list[float]) -> FloatArray:
    """Return the gradient of `linked_cost` at `loads`, from two calls per lane."""
    loads, gradient = np.asarray(loads, np.float64), np.empty(len(loads))
    for index, step in enumerate(_DIFFERENCE_STEP * np.maximum(np.abs(loads), 1)):
        upper, lower = loads.copy(), loads.copy()
        upper[index] += step
        lower[index] -= step
        gradient[index] = (float(linked_cost(upper)) - float(linked_cost(lower))) / (2 * step)
    if not np.isfinite(gradient).all():
        raise InvalidInputError("linked_cost is not finite near the loads, which can also be negative")
    return gradient


def _check_convexity(linked_cost: LinkedCost, loads: FloatArray) -> None:
    """Raise InvalidInputError if `linked_cost` at `loads` lies above one of its chords through them.

    The chords change each lane, and then all lanes together, by half. Finitely many cannot prove convexity.
    """
    center = float(linked_cost(loads.copy()))
    unit_vectors = (np.eye(1, len(loads), index)[0] for index in range(len(loads)))
    signs = np.random.default_rng(0).choice([-1.0, 1.0], (_CHORD_COUNT, len(loads)))
    for direction in itertools.chain(unit_vectors, [np.ones(len(loads))], signs):
        ends = [float(linked_cost(loads * (1 + share * direction))) for share in (-0.5, 0.5)]
        if center - sum(ends) / 2 > _CONVEXITY_TOLERANCE * max(1, abs(center), *map(abs, ends)):
            raise InvalidInputError(
                f"linked_cost is not convex: it is {center:g} at today's loads, above the mean of "
                f"{ends[0]:g} and {ends[1]:g} at equal distances on both sides"
            )


def _check_amount(name: str, value: float, minimum: float, maximum: float = MAX_AMOUNT) -> None:
    if not minimum <= value <= maximum:
        raise InvalidInputError(f"{name} is {value:g}, expected {minimum:g} to {maximum:g}")
