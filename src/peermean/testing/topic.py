"""Runs the sessions of one topic without the protocol: adds the members' vectors and opens masked groups."""

import itertools
import pickle
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from peermean.crypto.circuit import Witness
from peermean.crypto.field import FieldVector, add_vectors, expand_seed, sum_vectors
from peermean.crypto.hashing import compute_digest
from peermean.membership.policy import SessionPolicy
from peermean.statistics.contribution import Contribution
from peermean.statistics.layout import Layout
from peermean.statistics.plan import PassTotals, Plan
from peermean.statistics.results import LaneResult
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.statistics.submission import Submission
from peermean.statistics.vector.threshold import FULL_COUNTER_GROUP, NO_LIGHT_MEMBERS, LightPopulation

Liar = Callable[[Layout], Witness]
"""Chooses a witness for a session."""


def open_groups(layout: Layout, total: FieldVector, light_input_count: int = 0) -> tuple[PassTotals, int]:
    """Return what a session reveals of `total`, and the number of opening stages."""
    masked_total = add_vectors(total, expand_seed(bytes(32), layout.length))
    masked_total[layout.position_groups == FULL_COUNTER_GROUP] = 0
    layout.threshold.record_light_inputs(masked_total, light_input_count)
    public_groups = layout.threshold.list_public_groups(light_input_count)
    opened_groups = np.zeros(layout.group_count, bool)
    for stage_count in itertools.count():
        is_visible = np.isin(layout.position_groups, [*public_groups, *np.flatnonzero(opened_groups)])
        partial_sum = np.where(is_visible, total, masked_total)
        selected_groups = layout.select_groups(partial_sum, opened_groups)
        if not selected_groups.any():
            break
        if (selected_groups & opened_groups).any():
            raise ValueError(f"stage {stage_count} selects a group that is open already")
        opened_groups = opened_groups | selected_groups
    return PassTotals(partial_sum, opened_groups), stage_count


@dataclass(frozen=True)
class FinishedSession:
    """`contribution_arguments` are those of each honest member."""

    plan: Plan
    totals: PassTotals
    lanes: list[LaneResult]
    contribution_arguments: list[tuple[Submission, bytes, bytes]]

    def get_column(self, name: str) -> FloatArray:
        """Return NaN on the withheld lanes."""
        return np.array([getattr(lane, name) for lane in self.lanes], np.float64)

    def list_contributions(self) -> list[Contribution]:
        return list(itertools.starmap(self.plan.layout.compute_contribution, self.contribution_arguments))


@dataclass
class Topic:
    """Copies with the same `seed` give each member the same noise in the same session."""

    member_count: int = 1000
    contributor_threshold: int = 5
    byzantine_bound: int = 2
    seed: int = 0
    persistent_noise: float = SessionPolicy().persistent_noise
    history: bytes = b""
    session_count: int = field(default=0, repr=False)
    light: LightPopulation = NO_LIGHT_MEMBERS
    """The last of the `member_count` members are the light ones."""

    def derive_secrets(self, member: int) -> tuple[bytes, bytes]:
        """Return the random seed and the persistent secret of `member`."""
        random_seed = compute_digest("test seed", self.seed, self.session_count, member)
        return random_seed, compute_digest("test secret", self.seed, member)

    def create_plan(self, spec: SessionSpec) -> Plan:
        arguments = self.member_count, self.contributor_threshold, self.history, self.persistent_noise
        return Plan(spec, *arguments, self.light)

    def run_session(
        self, spec: SessionSpec, submissions: Sequence[Submission | None], liars: Sequence[Liar] = ()
    ) -> FinishedSession:
        """`submissions` has None for an absent member. Those beyond its end are counted on no lane."""
        plan, prices = self.create_plan(spec), b""
        layout = plan.layout
        arguments = [
            (submission, *self.derive_secrets(member))
            for member, submission in enumerate(submissions)
            if submission is not None
        ]
        full_submissions = submissions[: self.member_count - self.light.member_count]
        full_count = sum(submission is not None for submission in full_submissions)
        full_witnesses = itertools.chain(
            itertools.starmap(layout.build_witness, arguments[:full_count]),
            (liar(layout) for liar in liars),
            [layout.circuit.create_witness()],
        )
        light_witnesses = itertools.starmap(layout.build_witness, arguments[full_count:])
        outputs = itertools.chain(
            map(layout.circuit.compute_output, full_witnesses),
            map(layout.light_circuit.compute_output, light_witnesses),
        )
        totals, _ = open_groups(layout, sum_vectors(outputs), len(arguments) - full_count)
        if layout.needs_price_agreement:
            solve = layout.prepare_solver(totals.total, totals.opened_groups)
            prices = pickle.loads(pickle.dumps(solve))()  # As in a node's worker.
            if not layout.check_prices(totals.total, totals.opened_groups, prices):
                raise ValueError("the proposed prices are not optimal")
        absent_count = len(submissions) - len(arguments)
        self.history = plan.summarize_history(totals, self.member_count - absent_count, prices)
        self.session_count += 1
        return FinishedSession(
            plan, totals, plan.decode_lanes(totals, self.byzantine_bound, prices), arguments
        )
