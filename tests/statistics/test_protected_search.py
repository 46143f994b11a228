"""Where a search puts a lane's band, for any range, with and without liars."""

from dataclasses import replace

import numpy as np
import pytest

from peermean.statistics.protected.search import _compute_turns
from peermean.testing.topic import Topic
from tests.statistics.liars import BandLiar
from tests.statistics.markets import compute_errors, generate_table
from tests.statistics.support import create_spec, create_submissions


def search_centers(spec, submissions, liars=()):
    """Return the centers of the last pass, and the number of passes."""
    session = Topic().run_session(spec, submissions, liars)
    return session.plan.get_last_layout(session.passes).encoding.bands.centers, len(session.passes)


def test_turns_equal_the_arctangent_in_every_quadrant():
    cosines, sines = np.mgrid[-40:41, -40:41].astype(float)
    assert _compute_turns(cosines, sines) == pytest.approx(np.arctan2(sines, cosines) / (2 * np.pi), abs=1e-5)


@pytest.mark.parametrize(("bounds", "pass_count"), [((400, 6000), 2), ((0, 10_000), 2), ((0, 10**11), 3)])
def test_costs_are_found_anywhere_in_the_range(bounds, pass_count):
    costs = np.rint(100 * np.geomspace(max(bounds[0], 1), bounds[1], 200)).astype(int)
    spec = create_spec([bounds] * len(costs), mode="protected")
    centers, actual_pass_count = search_centers(spec, create_submissions([costs] * 12))
    assert compute_errors(centers, costs).max() < 12
    assert actual_pass_count == pass_count


@pytest.mark.parametrize("ratio", [1.5, 2, 2.7, 3.3])
def test_two_groups_of_costs_get_a_center_between_them(ratio):
    costs = np.repeat([[90_000] * 100, [round(90_000 * ratio)] * 100], 8, axis=0)
    centers, _ = search_centers(create_spec([(400, 6000)] * 100, mode="protected"), create_submissions(costs))
    assert np.median(compute_errors(centers, 90_000 * np.sqrt(ratio))) < 8


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("range_factors", [(1, 1), (0.3, 0.5), (2.5, 3)])
def test_a_liar_barely_moves_a_center_wherever_the_costs_lie_in_the_range(range_factors, direction):
    table = generate_table(lane_count=600)
    table = replace(table, ranges=(table.ranges * range_factors).astype(int))
    spec = table.create_spec()
    submissions = table.create_submissions(spec)
    honest, attacked = (
        search_centers(spec, submissions, liars)[0]
        for liars in ([], [BandLiar(direction, submissions=submissions)])
    )
    assert 2 < 100 * direction * np.median(attacked / honest - 1) < 4
