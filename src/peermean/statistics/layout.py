"""The vector that a session adds up: its circuit, which parts get opened, and the results that follow.

Contributor counts are public as soon as the masked sum is. Every other value belongs to a group, whose
lane mask is opened only if the lane has enough contributors and a statistic needs that group.
"""

from functools import cached_property

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from peermean.crypto.circuit import CircuitBuilder, Witness
from peermean.crypto.field import FieldVector
from peermean.statistics.channels import Placement
from peermean.statistics.columns import Columns, build_lane_results, describe_statistic
from peermean.statistics.component import Component, Inputs, LayoutDraft, Totals
from peermean.statistics.constraints import PriceConstraints, find_exposing_couplings
from peermean.statistics.contribution import Contribution
from peermean.statistics.gadgets import LaneBlock
from peermean.statistics.joint_problem import decode_solution
from peermean.statistics.means import Average, MeanSums
from peermean.statistics.prices import QuadraticCost, SummedCost, TabulatedCost
from peermean.statistics.ranks import BucketCounts
from peermean.statistics.results import LaneResult
from peermean.statistics.slopes import SlopeSums
from peermean.statistics.spec import BooleanArray, IntegerArray, SessionSpec
from peermean.statistics.submission import Submission, create_extreme_submission, limit_submission

PUBLIC_GROUP = -1
BLINDING_GROUP = -2


class Layout:
    """A deterministic function of a valid specification and the roster's parameters."""

    def __init__(self, spec: SessionSpec, member_count: int, contributor_threshold: int) -> None:
        self.spec = spec
        self._contributor_threshold = max(contributor_threshold, 1)
        builder = CircuitBuilder()
        self._blocks = [LaneBlock(builder, lanes) for lanes in _partition_lanes(spec)]
        draft = LayoutDraft(spec, member_count, self._blocks)
        self._components = self._add_components(draft)
        channels = [channel for component in self._components for channel in component.channels]
        self._placement = Placement(builder, self._blocks, channels, member_count)
        self.circuit = builder.build()
        self.length = self.circuit.output_length
        self.group_count = draft.slot_count * spec.lane_count
        self.position_groups: NDArray[np.int32] = np.full(self.length, PUBLIC_GROUP, np.int32)
        self.position_groups[self.circuit.blinding_positions] = BLINDING_GROUP
        for channel in channels:
            self.position_groups[channel.positions] = channel.slot * spec.lane_count + channel.lanes

    @property
    def needs_price_agreement(self) -> bool:
        """Whether `decode_lanes` needs `prices` from a solver, on which the nodes must agree first."""
        return self.spec.objective is not None and self._constraints.row_count > 0

    def build_witness(
        self, submission: Submission | None, random_seed: bytes, member_secret: bytes = b""
    ) -> Witness:
        """Encode a valid `submission` for `circuit`, or None for `circuit.empty_circuit`.

        `random_seed` is secret and fresh for each session and pass. `member_secret` is the member's
        long-term secret.
        """
        if submission is None:
            return self.circuit.empty_circuit.create_witness()
        contribution = self.compute_contribution(submission, random_seed, member_secret)
        inputs = Inputs(contribution.present, contribution.costs, contribution.volumes, contribution.slopes)
        witness = self.circuit.create_witness()
        for block in self._blocks:
            witness[block.presence] = inputs.present[block.lanes]
        for component in self._components:
            component.assign_witness(witness, inputs)
        return witness

    def compute_contribution(
        self, submission: Submission, random_seed: bytes, member_secret: bytes
    ) -> Contribution:
        """Return what `build_witness` encodes for the same arguments."""
        submission = limit_submission(self.spec, submission)
        volumes = submission.volumes if self.spec.needs_volumes and submission.volumes is not None else 1
        return Contribution(
            present=submission.present,
            weights=submission.present.astype(np.float64),
            costs=submission.costs.astype(np.int64) + self._generate_noise(random_seed),
            volumes=np.where(submission.present, volumes, 0).astype(np.int64),
            slopes=submission.slopes,
        )

    def create_extreme_witness(self) -> Witness:
        """Return the provable witness that raises every statistic of every lane the most."""
        return self.build_witness(create_extreme_submission(self.spec), b"", b"")

    def read_counts(self, partial_sum: FieldVector) -> IntegerArray:
        """Return the number of contributors on each lane. No group needs to be opened."""
        return self._placement.read_counts(partial_sum)

    def select_groups(self, partial_sum: FieldVector, opened_groups: BooleanArray) -> BooleanArray:
        """Return the groups to open next, given the sum with `opened_groups` unmasked; none at the end."""
        totals = self._read_totals(partial_sum, opened_groups)
        is_needed = np.vstack([component.select_groups(totals) for component in self._components])
        return (is_needed & totals.is_published & ~totals.is_opened).ravel()

    def propose_prices(self, total: FieldVector, opened_groups: BooleanArray) -> bytes:
        """Solve for the linked lanes' prices. The result may differ between machines."""
        from peermean.statistics.solver import solve_problem

        return solve_problem(self._read_cost(self._read_totals(total, opened_groups)).problem).to_bytes()

    def check_prices(self, total: FieldVector, opened_groups: BooleanArray, proposal: bytes) -> bool:
        """Return whether a peer's `proposal` is feasible and optimal. Every machine gives the same answer."""
        try:
            solution = decode_solution(self._constraints, proposal)
        except ValueError:
            return False
        return self._read_cost(self._read_totals(total, opened_groups)).problem.is_optimal(solution)

    def decode_lanes(
        self, total: FieldVector, opened_groups: BooleanArray, byzantine_bound: int, prices: bytes = b""
    ) -> list[LaneResult]:
        """Return the results after the last stage.

        `prices` is the agreed proposal. Without one, the prices of linked lanes are withheld.
        """
        totals = self._read_totals(total, opened_groups)
        averages = self._read_averages(totals)
        columns: Columns = {}
        for name, average in averages.items():
            values, compute_interval = average.compute_values(), average.compute_interval
            columns |= describe_statistic(
                name, values, compute_interval, totals.counts, byzantine_bound, has_tolerance=False
            )
        if self._buckets is not None:
            columns |= self._buckets.compute_columns(totals, byzantine_bound)
        if self.spec.objective is not None:
            solution = decode_solution(self._constraints, prices) if prices else None
            columns |= self._read_cost(totals).compute_columns(solution, byzantine_bound)
        columns = {name: column / self.spec.scale for name, column in columns.items()}
        # One division instead of two, so that a mean is the correctly rounded quotient.
        columns |= {name: average.compute_values(self.spec.scale) for name, average in averages.items()}
        return build_lane_results(self.spec.lane_names, self.read_counts(total), totals.is_published, columns)

    @cached_property
    def _constraints(self) -> PriceConstraints:
        return PriceConstraints(self.spec)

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
            self._slopes = SlopeSums(draft, objective, self._constraints.is_linked)
        return [
            component for component in (self._means, self._buckets, self._slopes) if component is not None
        ]

    def _generate_noise(self, random_seed: bytes) -> IntegerArray | int:
        """Return uniform integers of at most each lane's noise amplitude, in either direction."""
        if not self.spec.noise:
            return 0
        stream = blake3(random_seed, derive_key_context="peermean cost noise").digest(
            8 * self.spec.lane_count
        )
        amplitudes = self.spec.noise_amplitudes
        noise: IntegerArray = np.frombuffer(stream, "<i8") % (2 * amplitudes + 1) - amplitudes
        return noise

    def _read_totals(self, vector: FieldVector, opened_groups: BooleanArray) -> Totals:
        counts = self.read_counts(vector)
        is_published = counts >= self._contributor_threshold
        is_published[find_exposing_couplings(self.spec, counts, self._contributor_threshold)] = False
        is_opened = opened_groups.reshape(-1, self.spec.lane_count)
        return Totals(vector, is_opened, is_published, np.where(is_published, counts, 1))

    def _read_cost(self, totals: Totals) -> SummedCost:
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


def build_layout(spec: SessionSpec, member_count: int, contributor_threshold: int) -> Layout:
    """Return the layout of `spec`, which must have passed `validate_spec` for `member_count`."""
    return Layout(spec, member_count, contributor_threshold)


def _partition_lanes(spec: SessionSpec) -> list[IntegerArray]:
    """Return the wider and the narrower half of the lanes, each by descending width.

    The narrower half needs fewer digits, and two blocks let the packed counts lie between their channels.
    """
    order = np.argsort(spec.minimums - spec.maximums, kind="stable")
    return np.array_split(order, min(2, spec.lane_count))
