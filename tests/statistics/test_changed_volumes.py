"""Weighted figures after all volumes have fallen far below the cap from the topic's history."""

from dataclasses import replace

import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.topic import Topic
from tests.statistics.support import create_spec, create_submissions

LANE_COUNT = 400
SPEC = create_spec(
    [(400, 8000)] * LANE_COUNT,
    mode="protected",
    statistics=("weighted_mean",),
    max_volume=20_000,
    objective=Objective("quadratic"),
)


def generate_market(member_count, seed):
    """Return costs and volumes. Larger carriers tend to be cheaper."""
    sizes, residuals = np.random.default_rng(seed).normal(size=(2, member_count, LANE_COUNT))
    return np.rint(180_000 * np.exp(0.1 * (residuals - sizes))), np.minimum(np.exp(5.5 + sizes), 20_000)


def divide_volumes(volumes, divisor):
    return np.maximum(np.rint(volumes / divisor), 1).astype(np.int64)


@pytest.mark.parametrize("member_count", [7, 12, 60])
@pytest.mark.parametrize("divisor", [4, 12, 50])
def test_price_margin_covers_the_optimum_in_every_later_period(member_count, divisor):
    coverages = []
    for seed in range(3):
        (costs, volumes), topic = generate_market(member_count, seed), Topic(seed=seed)
        topic.run_session(SPEC, create_submissions(costs, divide_volumes(volumes, 1)))
        volumes = divide_volumes(volumes, divisor)
        optima = np.average(costs, axis=0, weights=volumes) / 100
        sessions = [topic.run_session(SPEC, create_submissions(costs, volumes)) for _ in range(4)]
        coverages.append(
            [
                np.mean(np.abs(item.get_column("price") - optima) <= item.get_column("price_margin"))
                for item in sessions
            ]
        )
    assert np.mean(coverages, axis=0).min() >= 0.93


@pytest.mark.parametrize("divisor", [1, 12, 50])
def test_no_member_changes_a_weighted_figure_by_more_than_its_influence(divisor):
    (costs, volumes), topic = generate_market(12, 0), Topic()
    topic.run_session(SPEC, create_submissions(costs, divide_volumes(volumes, 1)))
    submissions = create_submissions(costs, divide_volumes(volumes, divisor))
    session = replace(topic).run_session(SPEC, submissions)
    for member in range(len(submissions)):
        reduced = replace(topic).run_session(SPEC, [*submissions[:member], None, *submissions[member + 1 :]])
        for name in ("weighted_mean", "price"):
            shifts = np.abs(session.get_column(name) - reduced.get_column(name))
            assert np.nanmax(shifts - session.get_column(f"{name}_influence")) <= 1e-6
