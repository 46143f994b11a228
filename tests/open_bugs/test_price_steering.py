"""Prices and means that another organizer, liars or an unchecked function move."""

import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.fleet_market import FleetMarket
from peermean.testing.profit_passes import run_passes
from peermean.testing.topic import Topic
from tests.open_bugs.support import parametrize_trigger
from tests.protocol.engine.test_admission import MEMBERS, announce_series, run_session
from tests.statistics import test_light_threshold as light
from tests.statistics.support import create_spec, create_submissions
from tests.statistics.test_linked_steering import add_default_prices, create_budget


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


@parametrize_trigger("carrier_count", 3, 4, "no check covers a member's part of a substitute price")
def test_member_does_not_steer_a_later_price_through_a_substitute(carrier_count):
    """L0 and L1 share a budget. The last member joins the carriers of L0 for one period."""
    objective = Objective("quadratic", constraints=create_budget(2, 1800))
    spec = add_default_prices(create_spec([(400, 6000)] * 2, mode="protected", objective=objective), 1900)
    costs = np.rint(190_000 * np.random.default_rng(0).lognormal(0, 0.08, (21, 2))).astype(np.int64)
    costs[-1], present = 40_000, np.arange(21)[:, np.newaxis] < [carrier_count, 20]

    def compute_later_price(has_joined):
        topic, first_present = Topic(), present.copy()
        first_present[-1, 0] = has_joined
        topic.run_session(spec, create_submissions(costs, present=first_present))
        return topic.run_session(spec, create_submissions(costs, present=present)).get_column("price")[1]

    shift = abs(compute_later_price(True) - compute_later_price(False))
    assert not shift > 2 * np.ptp(costs[:20, 1]) / 20 / spec.scale
