"""Runs a layout without the protocol: adds the members' vectors and opens masked groups stage by stage."""

from dataclasses import dataclass

import numpy as np

from peermean.crypto.field import add_vectors, expand_seed, sum_vectors
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.layout import PUBLIC_GROUP, Layout, build_layout
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission, validate_submission
from peermean.statistics.validation import validate_spec


@dataclass
class Aggregation:
    layout: Layout
    total: np.ndarray
    opened_groups: np.ndarray
    stage_count: int

    def decode_lanes(self, byzantine_bound=2):
        prices = b""
        if self.layout.needs_price_agreement:
            prices = self.layout.propose_prices(self.total, self.opened_groups)
            assert self.layout.check_prices(self.total, self.opened_groups, prices)
        return self.layout.decode_lanes(self.total, self.opened_groups, byzantine_bound, prices)


def create_spec(ranges, **fields):
    lanes = tuple(LaneSpec(f"L{index}", *bounds) for index, bounds in enumerate(ranges))
    return SessionSpec("topic", "period", lanes, **{"mode": "exact", **fields})


def create_submissions(costs, volumes=None, present=None):
    """Each argument has a row per member and a column per lane."""
    costs = np.asarray(costs, np.int64)
    present = np.ones(costs.shape, bool) if present is None else np.asarray(present, bool)
    return [
        Submission(present[index], costs[index], None if volumes is None else np.asarray(volumes[index]))
        for index in range(len(costs))
    ]


def compute_vector(layout, submission, seed=0, check_witness=True):
    validate_submission(layout.spec, submission)
    witness = layout.build_witness(submission, seed.to_bytes(32))
    assert not check_witness or layout.circuit.is_satisfied(witness)
    return layout.circuit.compute_output(witness)


def open_groups(layout, total):
    mask = expand_seed(bytes(32), layout.length)
    opened_groups = np.zeros(layout.group_count, bool)
    stage_count = 0
    while True:
        is_visible = np.isin(layout.position_groups, [PUBLIC_GROUP, *np.flatnonzero(opened_groups)])
        partial_sum = np.where(is_visible, total, add_vectors(total, mask))
        selected_groups = layout.select_groups(partial_sum, opened_groups)
        if not selected_groups.any():
            return Aggregation(layout, partial_sum, opened_groups, stage_count)
        assert not (selected_groups & opened_groups).any()
        opened_groups = opened_groups | selected_groups
        stage_count += 1


def aggregate_submissions(spec, submissions, member_count=1000, threshold=5, check_witness=True):
    validate_spec(spec, member_count)
    layout = build_layout(spec, member_count, threshold)
    vectors = [compute_vector(layout, item, seed, check_witness) for seed, item in enumerate(submissions)]
    return open_groups(layout, sum_vectors(vectors))


def get_column(lanes, field):
    return np.array([getattr(lane, field) for lane in lanes], float)


def generate_costs(generator, member_count, lane_count):
    """Return costs in cents for lanes with the range 400 to 6000."""
    base_costs = generator.uniform(130_000, 240_000, lane_count)
    return np.rint(base_costs * generator.lognormal(0, 0.15, (member_count, lane_count))).astype(np.int64)
