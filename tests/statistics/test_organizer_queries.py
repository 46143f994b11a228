"""A specification cannot turn an exact layout into a query. Version 1 layouts are the positive controls."""

import hashlib

import msgspec
import numpy as np
import pytest

from peermean.statistics.catalog import Catalog
from peermean.statistics.spec import Constraint, Objective
from tests.statistics.support import (
    aggregate_submissions,
    compute_vector,
    create_spec,
    create_submissions,
    generate_costs,
    get_column,
)

LANE_COUNT = 200


def convert_to_version_1(spec):
    catalog = Catalog(msgspec.msgpack.encode(spec.lane_names), spec.bounds, spec.scale, is_legacy=True)
    return msgspec.structs.replace(spec, lanes=catalog)


def aggregate_in_version(version, spec, submissions):
    return aggregate_submissions(convert_to_version_1(spec) if version == 1 else spec, submissions)


@pytest.mark.parametrize(
    ("version", "min_correlation", "max_correlation"), [(1, 0.999, 1.001), (2, -0.3, 0.3)]
)
@pytest.mark.parametrize("fields", [{}, {"statistics": ("weighted_mean",), "max_volume": 2}])
def test_a_wide_range_does_not_count_the_members_above_a_price(
    version, min_correlation, max_correlation, fields
):
    price, step = 1_800_000, 2**19
    generator = np.random.default_rng(0)
    costs = price + generator.integers(-50_000, 50_000, (15, LANE_COUNT))
    ranges = [(price - 4 * step, price - 4 * step + 2**39 - 1)] * LANE_COUNT
    spec = create_spec(ranges, decimals=0, **fields)
    result = aggregate_in_version(version, spec, create_submissions(costs, np.ones_like(costs)))
    means = result.layout._means
    channels = means._product_channels or means._cost_channels
    high_sums = np.zeros(LANE_COUNT)
    for channel in channels:
        if np.any(channel.shifts):
            high_sums[channel.lanes] = result.total[channel.positions]
    assert min_correlation < np.corrcoef(high_sums, (costs >= price).sum(axis=0))[0, 1] < max_correlation
    assert get_column(result.decode_lanes(), spec.statistics[0]).tolist() == (costs.sum(axis=0) / 15).tolist()


def read_bends(table):
    """Return where the lines through the two grid prices on each side of a cell intersect."""
    gradients = np.diff(table.slopes, axis=0) / np.diff(table.prices, axis=0)
    left, right, widths = gradients[:-2], gradients[2:], np.diff(table.prices, axis=0)[1:-1]
    with np.errstate(invalid="ignore", divide="ignore"):
        return table.prices[1:-2] + widths * (gradients[1:-1] - right) / (left - right)


@pytest.mark.parametrize(("version", "min_share", "max_share"), [(1, 0.05, 1), (2, 0, 0.01)])
def test_a_vacuous_constraint_does_not_reveal_costs(version, min_share, max_share):
    costs = generate_costs(np.random.default_rng(0), 15, 30)
    vacuous = Constraint({f"L{index}": 1 for index in range(30)}, max=10**9)
    objective = Objective("quadratic", below_cost_penalty=3, grid_size=64, constraints=(vacuous,))
    spec = create_spec([(400, 6000)] * 30, statistics=(), objective=objective)
    result = aggregate_in_version(version, spec, create_submissions(costs))
    bends = read_bends(result.layout._read_cost(result.total, result.opened_groups)._table)
    is_revealed = (np.abs(bends - costs[:, np.newaxis]) < 10).any(axis=1)
    assert min_share <= is_revealed.mean() <= max_share


def test_version_1_layouts_are_those_of_the_first_release():
    """The digest was computed with that release, whose outcomes must still verify."""
    objective = Objective("quadratic", 3, constraints=(Constraint({"L0": 1, "L1": 1}, max=10**9),))
    ranges = [(-7, 2**bit_count) for bit_count in (3, 21, 25, 33, 43)]
    fields = {"statistics": ("mean", "median"), "max_volume": 9999}
    hasher = hashlib.sha256()
    for spec in (
        create_spec(ranges, decimals=0, objective=item, **fields)
        for item in (objective, Objective("quadratic"))
    ):
        submissions = create_submissions([spec.maximums // 3], [[77] * 5])
        layout = aggregate_in_version(1, spec, submissions).layout
        hasher.update(layout.circuit.constraint_system.digest + layout.position_groups.tobytes())
        hasher.update(compute_vector(layout, submissions[0]).tobytes())
    assert hasher.hexdigest()[:16] == "0757ac516106ef1e"
