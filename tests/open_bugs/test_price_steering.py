"""Prices and means that another organizer, liars or an unchecked function move."""

import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.fleet_market import FleetMarket
from peermean.testing.profit_passes import run_passes
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.engine.test_admission import MEMBERS, announce_series, run_session
from tests.statistics import test_light_threshold as light


@parametrize_trigger(
    "liar_count", 0, light.LIAR_BOUND, "the bands limit liars only while they are a minority"
)
def test_light_liars_within_their_bound_do_not_steer_a_mean(liar_count):
    """The first lane has 9 full members, and no light member but the liars."""
    spec, submissions = light.create_spec("protected"), light.create_submissions([(9, liar_count)])
    expected = np.mean([item.costs[0] for item in submissions[:9]]) / spec.scale
    for submission in submissions[light.FULL_COUNT :]:
        submission.costs[0] = min(2 * expected * spec.scale, spec.bounds[1][0])
    assert light.create_topic().run_session(spec, submissions).lanes[0].mean == pytest.approx(
        expected, rel=0.25
    )


@parametrize_trigger("liar_count", 0, 2, "the passes cap each answer, but do not filter it")
def test_two_liars_cost_a_profit_session_under_5_percent(liar_count):
    market = FleetMarket(16, 2000, 0.75, 211)
    spec, fleets = market.create_spec("1", Objective("profit")), list(map(market.create_fleet, range(16)))
    search = run_passes(spec, fleets, 211, [np.ones(2000)] * liar_count)
    assert market.compute_lost_share(search.compute_prices(), market.solve_centrally()) < 0.05


@parametrize_trigger("early_members", [], [5], "the first submission fixes a session's history")
def test_early_submitter_does_not_fix_old_bands_for_all(early_members):
    network = CheckedNetwork(len(MEMBERS), seed=1)
    first_id, second_id = announce_series(network, 2)
    network.commit_inputs(second_id, early_members)
    run_session(network, first_id)
    network.simulation.run_for(1)
    assert run_session(network, second_id) == first_id
