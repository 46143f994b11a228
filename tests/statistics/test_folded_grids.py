"""Members that cancel on a folded grid: the margin covers them, and a few liars withhold no lanes."""

import msgspec
import numpy as np
import pytest

from peermean.statistics.spec import decode_spec
from peermean.testing.contributions import split_contributions
from peermean.testing.freight import generate_market
from peermean.testing.levels import is_publishable
from peermean.testing.topic import Topic
from tests.statistics.liars import claim_maximum
from tests.statistics.pooling import create_topics, get_columns, run_sessions
from tests.statistics.steering import generate_cancelling_costs, generate_costs, search_shifts
from tests.statistics.support import create_spec, create_submissions

MEMBER_COUNT, LANE_COUNT = 950, 2000


@pytest.mark.parametrize("liar_count", [3, 5])
def test_liars_withhold_few_lanes_of_a_new_topic_in_a_large_alliance(liar_count):
    market, topic = generate_market(MEMBER_COUNT, LANE_COUNT, 11), Topic()
    spec = decode_spec(msgspec.json.encode(market.get_spec_document("t", "p", mode="protected")))
    submissions = list(map(market.get_submission, range(MEMBER_COUNT)))
    session = topic.run_session(spec, submissions, [claim_maximum] * liar_count)
    is_common = sum(item.present * 1 for item in submissions) >= 8
    is_published = ~np.isnan(session.get_column("mean"))
    assert 1 - is_published[is_common].mean() <= 0.01
    assert topic.create_plan(spec).layout.bands.has_core[is_common].mean() >= 0.9

    layout = session.plan.layout
    contributions = session.list_contributions() + [layout.create_extreme_contribution()] * liar_count
    lanes = split_contributions(layout, session.totals, contributions)
    assert [is_publishable(lane.format, lane.levels, 5) for lane in lanes] == is_published.tolist()


@pytest.mark.parametrize(("majority_cost", "minority_cost"), [(1100, 4900), (1300, 5780), (5780, 1300)])
@pytest.mark.parametrize(("member_count", "minority_count"), [(24, 4), (60, 6), (60, 12)])
def test_margin_covers_a_minority_that_cancels(member_count, minority_count, majority_cost, minority_cost):
    centers = np.where(np.arange(member_count) < minority_count, minority_cost, majority_cost)
    factors = np.random.default_rng(0).lognormal(0, 0.05, (member_count, 501))
    costs = np.minimum(np.rint(100 * centers[:, np.newaxis] * factors), 600_000)
    spec = create_spec([(500, 6000)] * 501, mode="protected")
    sessions = run_sessions(create_topics(4), spec, create_submissions(costs))
    errors = np.abs(get_columns(sessions, "mean") - costs.mean(axis=0) / 100)
    assert np.mean(errors <= get_columns(sessions, "margin")) >= 0.93


def search_weighted_ratios(seed, generate):
    results = search_shifts("weighted price", "narrow", 1500, False, seed, generate=generate)
    return np.concatenate([item.compute_adjusted_ratios("weighted price") for item in results])


@pytest.mark.parametrize("generate", [generate_costs, generate_cancelling_costs])
@pytest.mark.parametrize("seed", range(100, 103))
def test_members_that_cancel_give_no_member_a_jump_in_a_weighted_price(seed, generate):
    assert np.nanmax(search_weighted_ratios(seed, generate)) <= 4


def test_one_member_does_not_choose_between_two_thin_groups_if_a_pair_cancels():
    spec = create_spec([(500, 6000)] * 501, mode="protected", statistics=("weighted_mean",), max_volume=100)
    costs = np.tile([[160_000], [160_000], [188_000], [600_000], [600_000], [600_000]], 501)
    submissions = create_submissions(costs, np.full(costs.shape, 20))
    honest, attacked = (
        Topic().run_session(spec, submissions, liars).get_column("weighted_mean")
        for liars in ([], [claim_maximum])
    )
    assert np.mean(np.abs(attacked - honest) > 2 * 4400 / 6) <= 0.02
