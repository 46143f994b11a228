"""The influence on a weighted figure of a first period, if a large group is far from the other members."""

import numpy as np
import pytest

from peermean.testing.topic import Topic
from tests.statistics.liars import Liar
from tests.statistics.markets import generate_table


def check_influence_of_ten_liars(lane_count, seed):
    table = generate_table(lane_count=lane_count)
    spec = table.create_spec("weighted mean")
    submissions = table.create_submissions(spec)
    for factor in (-1, 0.4, 0.6, 1.7, 2.3, 100):
        for weight_share in (0, 1):
            liar = Liar(factor, weight_share, 100 * table.compute_statistic())
            session, reduced = (
                Topic(seed=seed).run_session(spec, submissions, [liar] * count) for count in (10, 9)
            )
            shifts = np.abs(session.get_column("weighted_mean") - reduced.get_column("weighted_mean"))
            assert not np.any(shifts > session.get_column("weighted_mean_influence") + 1e-6)


@pytest.mark.parametrize("seed", range(4))
def test_influence_covers_a_liar_that_changes_the_selected_cap(seed):
    check_influence_of_ten_liars(300, seed)


@pytest.mark.parametrize("seed", range(12))
def test_influence_on_a_folded_grid_covers_one_of_ten_liars(seed):
    check_influence_of_ten_liars(1000, seed)
