"""Runs the sessions of one topic without the protocol: adds the members' vectors and opens masked groups."""

import itertools
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np

from peermean.crypto.circuit import Witness
from peermean.crypto.field import FieldVector, add_vectors, expand_seed, sum_vectors
from peermean.crypto.hashing import compute_digest
from peermean.statistics.contribution import Contribution
from peermean.statistics.layout import PUBLIC_GROUP, Layout
from peermean.statistics.plan import PassTotals, Plan
from peermean.statistics.results import LaneResult
from peermean.statistics.spec import FloatArray, SessionSpec
from peermean.statistics.submission import Submission

Liar = Callable[[Layout], Witness]
"""Chooses a witness for each pass."""


def open_groups(layout: Layout, total: FieldVector) -> tuple[PassTotals, int]:
    """Return what a pass reveals of `total`, and the number of opening stages."""
    masked_total = add_vectors(total, expand_seed(bytes(32), layout.length))
    opened_groups = np.zeros(layout.group_count, bool)
    for stage_count in itertools.count():
        is_visible = np.isin(layout.position_groups, [PUBLIC_GROUP, *np.flatnonzero(opened_groups)])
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
    """`contribution_arguments` are those of each honest member in the last pass."""

    plan: Plan
    passes: list[PassTotals]
    lanes: list[LaneResult]
    contribution_arguments: list[tuple[Submission, bytes, bytes]]

    def get_column(self, name: str) -> FloatArray:
        """Return NaN on the withheld lanes."""
        return np.array([getattr(lane, name) for lane in self.lanes], np.float64)

    def list_contributions(self) -> list[Contribution]:
        layout = self.plan.get_last_layout(self.passes)
        return list(itertools.starmap(layout.compute_contribution, self.contribution_arguments))


@dataclass
class Topic:
    """Copies with the same `seed` give each member the same noise in the same session and pass."""

    member_count: int = 1000
    contributor_threshold: int = 5
    byzantine_bound: int = 2
    seed: int = 0
    is_first_session: bool = True
    history: bytes = b""
    session_count: int = field(default=0, repr=False)

    def derive_secrets(self, pass_index: int, member: int) -> tuple[bytes, bytes]:
        """Return the random seed and the persistent secret of `member`."""
        random_seed = compute_digest("test seed", self.seed, self.session_count, pass_index, member)
        return random_seed, compute_digest("test secret", self.seed, member)

    def run_session(
        self, spec: SessionSpec, submissions: Sequence[Submission | None], liars: Sequence[Liar] = ()
    ) -> FinishedSession:
        """`submissions` has an entry per honest member, which is None while the member is absent."""
        plan = Plan(spec, self.member_count, self.contributor_threshold, self.history, self.is_first_session)
        passes: list[PassTotals] = []
        arguments, prices = [], b""
        while (layout := plan.build_next_layout(passes)) is not None:
            arguments = [
                (submission, *self.derive_secrets(len(passes), member))
                for member, submission in enumerate(submissions)
                if submission is not None
            ]
            witnesses = itertools.chain(
                itertools.starmap(layout.build_witness, arguments),
                (liar(layout) for liar in liars),
                [layout.circuit.create_witness()],
            )
            totals, _ = open_groups(layout, sum_vectors(map(layout.circuit.compute_output, witnesses)))
            passes.append(totals)
            if layout.needs_price_agreement:
                prices = layout.propose_prices(totals.total, totals.opened_groups)
                if not layout.check_prices(totals.total, totals.opened_groups, prices):
                    raise ValueError(f"the proposed prices of pass {len(passes)} are not optimal")
        self.history, self.is_first_session = plan.summarize_history(passes), False
        self.session_count += 1
        return FinishedSession(
            plan, passes, plan.decode_lanes(passes, self.byzantine_bound, prices), arguments
        )
