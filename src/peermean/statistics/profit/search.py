"""The prices of a profit session after each pass, and a member's answer to them.

Everything public derives from the first pass's specification and the certified results, with correctly
rounded operations in a fixed order. So every node computes the same prices.

The iterates ignore the constraints, which only clip the loads' prices and the reported ones. An organizer
could otherwise fix a price so far off that every slope is at its cap, and each sum counts the lane's members.

An answer is the slope of the member's profit on each lane, in units of a public cap. It is 0 on a lane that
the member does not serve, and the member still counts there. A later pass thus opens no lane's count. All
answering members add noise to all lanes, with a summed standard deviation of at least `NOISE_CAPS` caps.

Final prices are derived anew at each reading, so a released constant or formula here must never change.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from peermean.statistics.catalog import LaneSpec
from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.profit.fleet import Fleet
from peermean.statistics.protected.inputs import compute_persistent_factors
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import BooleanArray, FloatArray, LaterPass, Objective, SessionSpec
from peermean.statistics.submission import Submission

CAP_LEVEL = 100
"""An answer is an integer of at most this magnitude, which stands for one cap."""
MIN_TURNOUT = 0.75
"""A later pass is refused unless it counts this share of the first pass's full members.

Without `Protocol.has_light_passes`, it is a share of all its members, although only full ones can answer.
"""
NOISE_CAPS = 0.75
_CAP_DISTANCE, _CAP_COUNT = 0.15, 17
"""With 17 contributors, one of average weight reaches the cap at 15% from its preferred price."""
_MAX_RATIO = 1.6
"""No iterate leaves this factor around the first."""
_STEP_SIZE, _STEP_DECAY = 0.8, 0.5
"""A lane's step shrinks with each reversal of its direction (Kesten's rule), which damps stiff costs."""
PASS_TOPIC_MARK = "(pass"
_MAX_TOPIC_LENGTH = 190
_GRACE_SECONDS = 2.0


@dataclass(frozen=True)
class PriceSearch:
    """`iterates` has the unconstrained prices after each finished pass, and NaN on a withheld lane.

    `bounds` has each lane's lowest and highest price under its range and its constraints. Of the first pass's
    `member_count` members, `answering_members` may answer. A later pass needs `min_input_count` inputs of
    `full_members`, which have a node.
    """

    spec: SessionSpec
    session_ids: tuple[str, ...]
    member_count: int
    full_members: tuple[str, ...]
    answering_members: tuple[str, ...]
    min_input_count: int
    counts: FloatArray
    weights: FloatArray
    bounds: FloatArray
    iterates: tuple[FloatArray, ...]

    @classmethod
    def from_first_pass(
        cls,
        spec: SessionSpec,
        result: SessionResult,
        full_members: Sequence[str],
        first_min_count: int,
        has_light_passes: bool = False,
    ) -> Self:
        """`first_min_count` is the number of inputs that the first pass needed.

        No later pass needs fewer, so colluders isolate a member there no more easily than in the first.
        """
        prices, weights, counts = (
            np.array([getattr(lane, name) for lane in result.lanes], np.float64)
            for name in ("starting_price", "starting_weight", "count")
        )
        prices, constraints = np.clip(prices, *spec.bounds / spec.scale), PriceConstraints(spec)
        bounds = np.stack([constraints.min_prices, constraints.max_prices]) / spec.scale
        counts[np.isnan(prices)] = np.nan
        member_count = len(result.counted)
        turnout_base = len(full_members) if has_light_passes else member_count
        min_input_count = max(math.ceil(MIN_TURNOUT * turnout_base), first_min_count)
        answering_members = result.counted if has_light_passes else full_members
        turnout = member_count, tuple(full_members), tuple(answering_members), min_input_count
        return cls(spec, (result.id,), *turnout, counts, weights, bounds, (prices,))

    @property
    def objective(self) -> Objective:
        return self.spec.objective or Objective("profit")

    @property
    def is_complete(self) -> bool:
        return len(self.iterates) >= self.objective.pass_count or not self.is_published.any()

    @property
    def is_published(self) -> BooleanArray:
        return ~np.isnan(self.iterates[0])

    def compute_prices(self) -> FloatArray:
        """Return the mean of the later half of the iterates, in which noise and oscillations cancel."""
        iterates = self.iterates[len(self.iterates) // 2 :]
        return np.clip(sum(iterates[1:], iterates[0]) / len(iterates), *self.bounds)

    def compute_pass_prices(self, index: int) -> FloatArray:
        """Return the iterate with `index`, within the constraints."""
        return np.clip(self.iterates[index], *self.bounds)

    def create_pass_spec(self) -> SessionSpec:
        """Return the only specification of the next pass that a node answers."""
        number, min_input_count = len(self.iterates) + 1, self.min_input_count
        return SessionSpec(
            f"{self.spec.topic[:_MAX_TOPIC_LENGTH]} {PASS_TOPIC_MARK} {number})",
            self.spec.period,
            tuple(LaneSpec(name, -CAP_LEVEL, CAP_LEVEL) for name in self.spec.lane_names),
            decimals=0,
            noise=min(NOISE_CAPS * math.sqrt(3 / min_input_count) / 2, 1.0),
            mode="exact",
            grace_seconds=_GRACE_SECONDS,
            later_pass=LaterPass(
                self.session_ids[0], self.session_ids[-1], number, min_input_count, self.answering_members
            ),
        )

    def apply_pass(self, result: SessionResult) -> Self:
        """Return the state after the pass of `create_pass_spec` has ended with `result`.

        An absent member is taken to prefer the starting price, with the lane's average weight.
        """
        prices = self.iterates[-1]
        sums = np.array([(lane.mean or 0.0) * lane.count for lane in result.lanes]) / CAP_LEVEL
        absent_share = max(1 - len(result.counted) / self.member_count, 0)
        steps = prices * sums * self._compute_caps() / self.weights
        steps += absent_share * (self.iterates[0] - prices)
        directions = np.sign([*np.diff(self.iterates, axis=0), steps])
        reversal_counts = (directions[1:] * directions[:-1] < 0).sum(axis=0)
        iterate = prices + _STEP_SIZE / (1 + _STEP_DECAY * reversal_counts) * steps
        iterate = np.clip(iterate, self.iterates[0] / _MAX_RATIO, self.iterates[0] * _MAX_RATIO)
        return replace(self, session_ids=(*self.session_ids, result.id), iterates=(*self.iterates, iterate))

    def compute_loads(self, fleet: Fleet) -> FloatArray:
        """Return the loads on the lanes of `fleet` at the latest prices."""
        prices = np.append(self.compute_pass_prices(-1), np.nan)[fleet.find_lane_indexes(self.spec)]
        return fleet.compute_loads(np.where(np.isnan(prices), fleet.columns["price"], prices))

    def compute_answer(
        self,
        fleet: Fleet,
        member_secret: bytes,
        persistent_noise: float,
        function_costs: FloatArray | float = 0.0,
    ) -> Submission:
        """Return the input to the next pass, with the same persistent factors as in the first.

        `function_costs` is the gradient of the member's `LinkedCost` at `compute_loads`.
        """
        columns, indexes = fleet.columns, fleet.find_lane_indexes(self.spec)
        linked_costs = fleet.compute_marginal_costs(self.compute_loads(fleet)) + function_costs
        preferred_prices, load_slopes = np.zeros((2, self.spec.lane_count + 1))  # Index -1 is no lane.
        preferred_prices[indexes] = fleet.compute_preferred_prices(linked_costs)
        load_slopes[indexes] = columns["volume"] * columns["elasticity"] / columns["price"]
        price_factors, volume_factors, _ = compute_persistent_factors(
            self.spec, load_slopes[:-1] > 0, member_secret, persistent_noise
        )
        slopes = (
            volume_factors * load_slopes[:-1] * (price_factors * preferred_prices[:-1] - self.iterates[-1])
        )
        levels = CAP_LEVEL * np.clip(np.nan_to_num(slopes / self._compute_caps()), -1, 1)
        return Submission(self.is_published, np.rint(levels).astype(np.int64))

    def _compute_caps(self) -> FloatArray:
        """Return the caps in loads. One liar's share of a lane falls with the root of its count."""
        growths = np.sqrt(np.clip(self.counts / _CAP_COUNT, 0.5, 16))
        caps: FloatArray = _CAP_DISTANCE * growths * self.weights / self.counts
        return caps
