"""The vector that a session adds up: its circuit, which parts get opened, and the results that follow.

Contributor counts are public as soon as the masked sum is. Every other value belongs to a group, whose
lane mask is opened only if the lane has enough contributors and a statistic needs that group.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable
from functools import cached_property, partial

import numpy as np
from numpy.typing import NDArray

from peermean.crypto.circuit import Circuit, CircuitBuilder, Witness
from peermean.crypto.field import FieldVector
from peermean.statistics.contribution import Contribution, Limit
from peermean.statistics.exact.means import Average, MeanSums
from peermean.statistics.exact.ranks import BucketCounts
from peermean.statistics.exact.slopes import SlopeSums
from peermean.statistics.grids import compute_grid
from peermean.statistics.pricing.constraints import (
    PriceConstraints,
    find_exposing_couplings,
    list_binding_constraints,
)
from peermean.statistics.pricing.joint_problem import decode_solution
from peermean.statistics.pricing.prices import PublishedPrices, QuadraticCost, SummedCost, TabulatedCost
from peermean.statistics.results import LaneResult
from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray, SessionSpec
from peermean.statistics.submission import (
    Submission,
    create_extreme_submission,
    limit_submission,
    list_limits,
)
from peermean.statistics.vector.channels import Placement
from peermean.statistics.vector.columns import (
    LIAR_BOUND_COUNT,
    Columns,
    LaneColumns,
    LiarCounts,
    build_lane_results,
    describe_statistic,
)
from peermean.statistics.vector.component import Component, Inputs, LayoutDraft, Totals
from peermean.statistics.vector.gadgets import LaneBlock
from peermean.statistics.vector.randomness import LaneRandomness
from peermean.statistics.vector.threshold import BLINDING_GROUP as BLINDING_GROUP
from peermean.statistics.vector.threshold import NO_LIGHT_MEMBERS, ContributorThreshold, LightPopulation
from peermean.statistics.vector.threshold import PUBLIC_GROUP as PUBLIC_GROUP

# A center locates a band if this many liars cannot have moved it by more than this factor, which knots span.
_CENTER_LIAR_COUNT, _MAX_CENTER_RATIO = 10, 1.5


class Layout(ABC):
    """The vector of a session. `position_groups` has the group of each of its `length` elements.

    `previous_prices` has each lane's substitute from the topic's history in fixed-point units, or NaN.
    A full member proves `circuit`, and a light member `light_circuit`, with the same witness.
    """

    def __init__(
        self,
        spec: SessionSpec,
        circuit: Circuit,
        position_groups: NDArray[np.int32],
        group_count: int,
        previous_prices: FloatArray | None,
        threshold: ContributorThreshold,
    ) -> None:
        self.previous_prices = previous_prices
        self.spec = spec
        self.threshold = threshold
        self.circuit = threshold.extend_circuit(circuit, is_light=False)
        self.light_circuit = threshold.extend_circuit(circuit, is_light=True)
        self.length = self.circuit.output_length
        self.position_groups = threshold.extend_groups(position_groups)
        self.group_count = group_count

    @property
    def needs_price_agreement(self) -> bool:
        """Whether the session ends with prices from a solver, on which the nodes must agree."""
        return self.spec.objective is not None and self._constraints.row_count > 0

    def build_witness(
        self, submission: Submission | None, random_seed: bytes, member_secret: bytes = b""
    ) -> Witness:
        """Encode a valid `submission` for `circuit`, or None for `circuit.empty_circuit`.

        `random_seed` is secret and fresh for each session. `member_secret` is the member's
        long-term secret.
        """
        if submission is None:
            return self.circuit.empty_circuit.create_witness()
        return self._encode_submission(submission, random_seed, member_secret)

    @abstractmethod
    def compute_contribution(
        self, submission: Submission, random_seed: bytes, member_secret: bytes
    ) -> Contribution:
        """Return what `build_witness` encodes for the same arguments."""

    @abstractmethod
    def create_extreme_witness(self) -> Witness:
        """Return the provable witness that raises every statistic of every lane the most."""

    @abstractmethod
    def read_counts(self, partial_sum: FieldVector) -> IntegerArray:
        """Return the public count of each lane. No group needs to be opened."""

    @abstractmethod
    def select_groups(self, partial_sum: FieldVector, opened_groups: BooleanArray) -> BooleanArray:
        """Return the groups to open next, given the sum with `opened_groups` unmasked; none at the end."""

    @abstractmethod
    def decode_lanes(
        self, total: FieldVector, opened_groups: BooleanArray, byzantine_bound: int, prices: bytes = b""
    ) -> list[LaneResult]:
        """Return the results after the last stage.

        `byzantine_bound` full members may lie, besides the light ones that `total` allows for.
        `prices` is the agreed proposal. Without one, the prices of linked lanes are withheld.
        """

    @abstractmethod
    def decode_statistics(
        self, total: FieldVector, opened_groups: BooleanArray, prices: bytes = b""
    ) -> LaneColumns:
        """Return the counts, statistics, margins and withheld reasons of `decode_lanes`."""

    @abstractmethod
    def create_extreme_contribution(self) -> Contribution:
        """Return what `create_extreme_witness` encodes."""

    @abstractmethod
    def list_limits(self, submission: Submission) -> list[Limit]:
        """Return the values of `submission` that this session limits, leaving noise aside."""

    def read_constraints(
        self, total: FieldVector, opened_groups: BooleanArray, prices: bytes = b""
    ) -> PriceConstraints:
        """Return the constraints under which the agreed `prices` are optimal."""
        solution = decode_solution(self._constraints, prices) if prices else None
        return self._read_cost(total, opened_groups).describe_constraints(solution)

    def read_prices(self, total: FieldVector, opened_groups: BooleanArray, prices: bytes) -> PublishedPrices:
        return self._describe_prices(self._read_cost(total, opened_groups), prices)

    def read_binding_constraints(
        self, total: FieldVector, opened_groups: BooleanArray, prices: bytes
    ) -> list[str]:
        """Return the constraints that are at a limit. A withheld lane counts at the solver's price for it."""
        values = self._read_cost(total, opened_groups).compute_prices(None)
        if prices:
            values[self._constraints.lanes] = decode_solution(self._constraints, prices).prices
        return list_binding_constraints(self.spec, values)

    def propose_prices(self, total: FieldVector, opened_groups: BooleanArray) -> bytes:
        """Solve for the linked lanes' prices. The result may differ between machines."""
        return self.prepare_solver(total, opened_groups)()

    def prepare_solver(self, total: FieldVector, opened_groups: BooleanArray) -> Callable[[], bytes]:
        """Return `propose_prices` as a picklable call. Its time and memory have no bound."""
        return partial(_solve_prices, self._read_cost(total, opened_groups))

    def check_prices(self, total: FieldVector, opened_groups: BooleanArray, proposal: bytes) -> bool:
        """Return whether a peer's `proposal` is feasible and optimal. Every machine gives the same answer."""
        try:
            solution = decode_solution(self._constraints, proposal)
        except ValueError:
            return False
        return (
            self._read_cost(total, opened_groups)
            .get_problem(solution.farkas_multipliers)
            .is_optimal(solution)
        )

    @abstractmethod
    def _encode_submission(
        self, submission: Submission, random_seed: bytes, member_secret: bytes
    ) -> Witness: ...

    @abstractmethod
    def _read_cost(self, total: FieldVector, opened_groups: BooleanArray) -> SummedCost: ...

    @cached_property
    def _constraints(self) -> PriceConstraints:
        return PriceConstraints(self.spec, self.previous_prices)

    def _list_solver_failures(self, prices: bytes) -> NDArray[np.object_]:
        """Return `solver_failed` on the linked lanes if there are no agreed `prices`, or else None."""
        is_unsolved = self.needs_price_agreement and not prices
        lanes = self._constraints.is_linked if is_unsolved else np.zeros(self.spec.lane_count, bool)
        return np.where(lanes, "solver_failed", np.array(None))

    def _compute_price_columns(
        self, total: FieldVector, opened_groups: BooleanArray, liar_counts: LiarCounts, prices: bytes
    ) -> Columns:
        if self.spec.objective is None:
            return {}
        cost = self._read_cost(total, opened_groups)
        if self.spec.needs_fleet and isinstance(cost, QuadraticCost):
            weights = cost.weights * self.spec.scale  # Every column is in fixed-point units.
            return {"starting_price": cost.estimate_minimizers(), "starting_weight": weights}
        solution = decode_solution(self._constraints, prices) if prices else None
        return cost.compute_columns(solution, liar_counts)

    def _describe_prices(self, cost: SummedCost, prices: bytes) -> PublishedPrices:
        return cost.describe_prices(decode_solution(self._constraints, prices) if prices else None)


class ExactLayout(Layout):
    """A deterministic function of a valid specification and the roster's parameters."""

    def __init__(
        self,
        spec: SessionSpec,
        member_count: int,
        contributor_threshold: int,
        previous_prices: FloatArray | None = None,
        light: LightPopulation = NO_LIGHT_MEMBERS,
    ) -> None:
        self.spec = spec
        builder = CircuitBuilder()
        self._blocks = [LaneBlock(builder, lanes) for lanes in _partition_lanes(spec)]
        draft = LayoutDraft(spec, member_count, self._blocks)
        self._components = self._add_components(draft)
        channels = [channel for component in self._components for channel in component.channels]
        self._placement = Placement(builder, self._blocks, channels, member_count)
        circuit = builder.build()
        position_groups = np.full(circuit.output_length, PUBLIC_GROUP, np.int32)
        position_groups[circuit.blinding_positions] = BLINDING_GROUP
        for channel in channels:
            position_groups[channel.positions] = channel.slot * spec.lane_count + channel.lanes
        threshold = ContributorThreshold(contributor_threshold, spec.lane_count, member_count, light)
        group_count = draft.slot_count * spec.lane_count
        super().__init__(spec, circuit, position_groups, group_count, previous_prices, threshold)

    def compute_contribution(
        self, submission: Submission, random_seed: bytes, member_secret: bytes
    ) -> Contribution:
        inputs = self._limit_inputs(submission, LaneRandomness(random_seed, self.spec))
        ones = inputs.present.astype(np.float64)
        costs, volumes = inputs.costs.astype(np.float64), inputs.volumes.astype(np.float64)
        prices = None if inputs.slopes is None else compute_grid(self.spec, inputs.slopes.shape[1]).T
        return Contribution(inputs.present, ones, costs, volumes, inputs.slopes, prices)

    def create_extreme_witness(self) -> Witness:
        return self._encode_submission(create_extreme_submission(self.spec), b"", b"")

    def create_extreme_contribution(self) -> Contribution:
        return self.compute_contribution(create_extreme_submission(self.spec), b"", b"")

    def list_limits(self, submission: Submission) -> list[Limit]:
        return list_limits(self.spec, submission)

    def read_counts(self, partial_sum: FieldVector) -> IntegerArray:
        return self._placement.read_counts(partial_sum)

    def select_groups(self, partial_sum: FieldVector, opened_groups: BooleanArray) -> BooleanArray:
        totals = self._read_totals(partial_sum, opened_groups)
        is_needed = np.vstack([component.select_groups(totals) for component in self._components])
        return (is_needed & totals.is_published & ~totals.is_opened).ravel()

    def decode_lanes(
        self, total: FieldVector, opened_groups: BooleanArray, byzantine_bound: int, prices: bytes = b""
    ) -> list[LaneResult]:
        columns = self.decode_statistics(total, opened_groups, prices, byzantine_bound)
        return build_lane_results(self.spec.lane_names, *columns)

    def decode_statistics(
        self, total: FieldVector, opened_groups: BooleanArray, prices: bytes = b"", byzantine_bound: int = 0
    ) -> LaneColumns:
        totals, counts = self._read_totals(total, opened_groups), self.read_counts(total)
        light_liar_counts = self.threshold.count_light_liars(total, counts)
        columns = self._compute_columns(totals, byzantine_bound + light_liar_counts, prices)
        if (mean := self._read_averages(totals).get("mean")) is not None:
            liar_counts = LIAR_BOUND_COUNT + light_liar_counts
            interval = mean.compute_interval(np.minimum(liar_counts, totals.counts - 1))
            columns["liar_bound"] = np.abs(interval - mean.compute_values()).max(axis=0) / self.spec.scale
            columns["margin"] = 2 * self.spec.noise_amplitudes / np.sqrt(3 * totals.counts) / self.spec.scale
        reasons = np.select(
            [counts < self.threshold.minimum, ~self.threshold.find_sufficient_lanes(total, counts)],
            ["too_few_contributors", "too_few_full_members"],
            "exposing_coupling",
        )
        reasons = np.where(totals.is_published, self._list_solver_failures(prices), reasons)
        return LaneColumns(counts, totals.is_published, columns, reasons.tolist())

    def read_weighted_centers(self, total: FieldVector, opened_groups: BooleanArray) -> FloatArray:
        """Return each lane's weighted mean, or else the minimizer of its summed cost, or NaN."""
        totals = self._read_totals(total, opened_groups)
        if (average := self._read_averages(totals).get("weighted_mean")) is not None:
            return np.where(totals.is_published, average.compute_values(), np.nan)
        return np.where(
            totals.is_published, self._read_cost(total, opened_groups).estimate_minimizers(), np.nan
        )

    def read_centers(self, total: FieldVector, opened_groups: BooleanArray) -> FloatArray:
        """Return each lane's most robust typical cost, or NaN. A liar steers weighted figures too far."""
        totals = self._read_totals(total, opened_groups)
        columns = {} if self._buckets is None else self._buckets.compute_columns(totals, 0)
        centers = columns.get("trimmed_mean", columns.get("median"))
        if centers is None and self._means is not None and "mean" in self.spec.statistics:
            centers = self._means.read_mean(totals).compute_values()
        return np.where(totals.is_published, np.nan if centers is None else centers, np.nan)

    def find_unreliable_centers(self, total: FieldVector, opened_groups: BooleanArray) -> BooleanArray:
        """Return the lanes whose center liars may have moved away from the honest costs."""
        totals, centers = self._read_totals(total, opened_groups), self.read_centers(total, opened_groups)
        columns = {} if self._buckets is None else self._buckets.compute_columns(totals, _CENTER_LIAR_COUNT)
        intervals = [
            (columns[f"{name}_lower"], columns[f"{name}_upper"])
            for name in ("trimmed_mean", "median")
            if name in columns
        ]
        if (mean := self._read_averages(totals).get("mean")) is not None:
            intervals.append(mean.compute_interval(np.minimum(_CENTER_LIAR_COUNT, totals.counts - 1)))
        lowest, highest = np.sort([centers / _MAX_CENTER_RATIO, centers * _MAX_CENTER_RATIO], axis=0)
        is_unreliable: BooleanArray = ~np.isnan(centers)
        for lower, upper in intervals:
            is_unreliable &= (lower < lowest) | (highest < upper)
        return is_unreliable

    def _compute_columns(self, totals: Totals, byzantine_bound: LiarCounts, prices: bytes) -> Columns:
        averages = self._read_averages(totals)
        columns: Columns = {}
        for name, average in averages.items():
            values, compute_interval = average.compute_values(), average.compute_interval
            columns |= describe_statistic(
                name, values, compute_interval, totals.counts, byzantine_bound, has_tolerance=False
            )
        if self._buckets is not None:
            columns |= self._buckets.compute_columns(totals, byzantine_bound)
        columns |= self._compute_price_columns(
            totals.vector, totals.is_opened.ravel(), byzantine_bound, prices
        )
        columns = {name: column / self.spec.scale for name, column in columns.items()}
        # One division instead of two, so that a mean is the correctly rounded quotient.
        columns |= {name: average.compute_values(self.spec.scale) for name, average in averages.items()}
        return columns

    def _encode_submission(self, submission: Submission, random_seed: bytes, member_secret: bytes) -> Witness:
        inputs = self._limit_inputs(submission, LaneRandomness(random_seed, self.spec))
        witness = self.circuit.create_witness()
        for block in self._blocks:
            witness[block.presence] = inputs.present[block.lanes]
        for component in self._components:
            component.assign_witness(witness, inputs)
        self.threshold.assign_witness(witness, inputs.present)
        return witness

    def _limit_inputs(self, submission: Submission, randomness: LaneRandomness) -> Inputs:
        limited = limit_submission(self.spec, submission)
        volumes = limited.volumes if self.spec.needs_volumes and limited.volumes is not None else 1
        return Inputs(
            present=limited.present,
            costs=limited.costs.astype(np.int64) + randomness.draw_cost_noise(),
            volumes=np.where(limited.present, volumes, 0).astype(np.int64),
            slopes=limited.slopes,
            randomness=randomness,
        )

    def _add_components(self, draft: LayoutDraft) -> list[Component]:
        spec, objective = self.spec, self.spec.objective
        has_mean = "mean" in spec.statistics
        has_weighted_mean = "weighted_mean" in spec.statistics or bool(
            objective and not objective.is_tabulated
        )
        self._means = MeanSums(draft, has_mean, has_weighted_mean) if has_mean or has_weighted_mean else None
        self._buckets = BucketCounts(draft, self._means if has_mean else None) if spec.needs_buckets else None
        self._slopes = None
        if objective is not None and objective.is_tabulated:
            self._slopes = SlopeSums(draft, objective, PriceConstraints(spec).is_linked)
        return [
            component for component in (self._means, self._buckets, self._slopes) if component is not None
        ]

    def _read_totals(self, vector: FieldVector, opened_groups: BooleanArray) -> Totals:
        counts, threshold = self.read_counts(vector), self.threshold
        is_published = threshold.find_sufficient_lanes(vector, counts)
        light_arguments = threshold.read_full_counts(vector), threshold.read_liar_bound(vector)
        is_published[find_exposing_couplings(self.spec, counts, threshold.minimum, *light_arguments)] = False
        is_opened = opened_groups.reshape(-1, self.spec.lane_count)
        return Totals(vector, is_opened, is_published, np.where(is_published, counts, 1))

    def _read_cost(self, total: FieldVector, opened_groups: BooleanArray) -> SummedCost:
        totals = self._read_totals(total, opened_groups)
        if self._slopes is not None:
            return TabulatedCost(self.spec, self._constraints, totals, self._slopes.read_table(totals))
        if self._means is None:
            raise ValueError("the session has no objective")
        return QuadraticCost(self.spec, self._constraints, totals, self._means.read_weighted_mean(totals))

    def _read_averages(self, totals: Totals) -> dict[str, Average]:
        if self._means is None:
            return {}
        readers = {"mean": self._means.read_mean, "weighted_mean": self._means.read_weighted_mean}
        return {name: read(totals) for name, read in readers.items() if name in self.spec.statistics}


def build_layout(spec: SessionSpec, member_count: int, contributor_threshold: int) -> ExactLayout:
    """Return the layout of an exact session. `spec` must have passed `validate_spec` for `member_count`."""
    return ExactLayout(spec, member_count, contributor_threshold)


def _solve_prices(cost: SummedCost) -> bytes:
    from peermean.statistics.pricing.solver import minimize_cost

    return minimize_cost(cost).to_bytes()


def _partition_lanes(spec: SessionSpec) -> list[IntegerArray]:
    """Return the wider and the narrower half of the lanes, each by descending width.

    The narrower half needs fewer digits, and two blocks let the packed counts lie between their channels.
    """
    order = np.argsort(spec.minimums - spec.maximums, kind="stable")
    return np.array_split(order, min(2, spec.lane_count))
