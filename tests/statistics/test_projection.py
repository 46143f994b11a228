"""Which sessions a standing submission follows when the catalog changes."""

import pytest
from msgspec.structs import replace

from peermean.statistics.catalog import LaneSpec
from peermean.statistics.projection import are_parameters_approved, find_unchanged_lanes
from peermean.statistics.spec import Constraint, Objective, SessionSpec


def create_spec(lane_names, limit=900.0, **fields):
    objective = Objective("quadratic", constraints=(Constraint(dict.fromkeys(lane_names, 1.0), max=limit),))
    lanes = [LaneSpec(name, 100, 900) for name in lane_names]
    return SessionSpec("van", lane_names, lanes, objective=objective, **fields)


def test_constraint_may_gain_and_lose_the_lanes_that_the_catalog_does():
    assert are_parameters_approved(create_spec("ABC"), create_spec("DBA"))


@pytest.mark.parametrize(
    "change", [{"limit": 800.0}, {"mode": "exact"}, {"decimals": 3}, {"statistics": ("mean", "median")}]
)
def test_any_other_change_needs_approval(change):
    assert not are_parameters_approved(create_spec("ABC"), create_spec("ABC", **change))


def test_new_lane_must_not_link_an_approved_one():
    assert not are_parameters_approved(create_spec("A"), create_spec("AB"))
    assert are_parameters_approved(create_spec("AB"), create_spec("A"))


def test_lane_with_another_range_counts_as_new():
    target = create_spec("DCA")
    target = replace(target, lanes=(*target.lanes, LaneSpec("B", 100, 899)))
    assert find_unchanged_lanes(create_spec("ABC"), target).tolist() == [-1, 2, 0, -1]
