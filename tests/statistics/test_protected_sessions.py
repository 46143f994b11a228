"""The rules of protected sessions: exact sums of contributions, bounds, history and limits."""

import hashlib
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from peermean.statistics.contribution import Limit
from peermean.statistics.protected.history import MAX_AGE
from peermean.statistics.spec import STATISTIC_NAMES, Constraint, Objective
from peermean.testing.contributions import check_contributions, split_contributions
from peermean.testing.topic import Topic
from tests.statistics.liars import Liar, claim_maximum
from tests.statistics.markets import SESSIONS, generate_table
from tests.statistics.pooling import compute_coverage, create_topics, get_columns, run_sessions
from tests.statistics.support import create_spec, create_submissions, generate_costs

RANGE = (400, 6000)


def create_protected_spec(ranges, **fields):
    return create_spec(ranges, mode="protected", **fields)


def generate_close_costs(member_count, lane_count, center=190_000):
    return np.rint(center * np.random.default_rng(0).uniform(0.94, 1.06, (member_count, lane_count))).astype(
        int
    )


@pytest.mark.parametrize("member_count", [9, 1000, 100_000])
@pytest.mark.parametrize(
    ("bounds", "decimals", "center"),
    [
        (RANGE, 2, 190_000),
        (RANGE, 9, 1900 * 10**9),
        ((0, 10**9), 2, 190_000),
        ((0, 100), 0, 20),
        ((1300, 2600), 2, 190_000),
        ((-500, 500), 2, -12_000),
        ((-6000, -400), 2, -190_000),
        ((0, 50), 2, 0),
    ],
)
def test_close_costs_give_their_mean_within_the_margin_in_any_range(member_count, bounds, decimals, center):
    costs = generate_close_costs(9, 30, center)
    spec = create_protected_spec([bounds] * 30, decimals=decimals)
    topics, expected = create_topics(40, member_count=member_count), costs.mean(axis=0) / spec.scale
    # Winsorizing moves a first mean toward the grid's nearest knot, and few units give coarse steps.
    for max_error in (0.06 if center == 20 else 0.03, 0.03):
        sessions = run_sessions(topics, spec, create_submissions(costs))
        assert compute_coverage(sessions, expected) >= 0.9
        errors = np.abs(get_columns(sessions, "mean") - expected)
        assert np.nanmedian(errors) <= max_error * abs(center) / spec.scale


def test_five_carriers_always_get_an_unbiased_mean_and_its_margin_on_the_only_lane():
    submissions = create_submissions([[180_000 + 5000 * index] for index in range(5)])
    spec = create_protected_spec([RANGE])
    lanes = [Topic(12, seed=seed).run_session(spec, submissions).lanes[0] for seed in range(400)]
    counts, means, margins = np.array([(lane.count, lane.mean, lane.margin) for lane in lanes]).T
    assert (set(counts), means.tolist()) == ({5}, pytest.approx([1900] * 400, rel=0.12))
    assert means.mean() == pytest.approx(1900, rel=0.004)
    assert np.mean(np.abs(means - 1900) <= margins) >= 0.95


@pytest.mark.parametrize("cost", [101_000, 199_000])
def test_costs_at_an_end_of_the_range_are_published_within_the_margin(cost):
    spec, topic = create_protected_spec([(1000, 2000)] * 200), Topic()
    for _ in range(3):
        session = topic.run_session(spec, create_submissions(np.full((12, 200), cost)))
        assert np.mean(np.abs(session.get_column("mean") - cost / 100) <= session.get_column("margin")) >= 0.9


def test_widely_spread_costs_get_a_margin_that_covers_the_error():
    costs = np.random.default_rng(0).integers(40_000, 600_000, (14, 100))
    spec, topics = create_protected_spec([RANGE] * 100), [Topic(20, seed=seed) for seed in range(8)]
    for max_error in [0.073] + [0.06] * 5:
        sessions = [topic.run_session(spec, create_submissions(costs)) for topic in topics]
        means, margins = (
            np.array([item.get_column(name) for item in sessions]) for name in ("mean", "margin")
        )
        errors = np.abs(means - costs.mean(axis=0) / 100)
        assert np.mean(errors <= margins) >= 0.9
        assert np.median(100 * errors / costs.mean(axis=0)) < max_error


@pytest.mark.parametrize("lane_count", [400, 600])
@pytest.mark.parametrize("log_deviation", [0.5, 0.7, 1, 1.5])
def test_the_margin_covers_a_long_tail_beyond_the_highest_knot(lane_count, log_deviation):
    costs = np.minimum(
        200_000 * np.random.default_rng(1).lognormal(0, log_deviation, (14, lane_count)), 10**7
    )
    spec, topics = create_protected_spec([(0, 100_000)] * lane_count), create_topics(12)
    for _ in range(3):
        sessions = run_sessions(topics, spec, create_submissions(costs))
        errors = np.abs(get_columns(sessions, "mean") - costs.mean(axis=0) / 100)
        assert np.mean(errors <= get_columns(sessions, "margin"), where=~np.isnan(errors)) >= 0.9


@pytest.mark.parametrize(
    ("mode", "noise", "lane_count"), [("protected", 0, 100), ("protected", 0.01, 800), ("exact", 0.01, 100)]
)
@pytest.mark.parametrize("kind", SESSIONS)
def test_every_figure_follows_from_the_contributions(kind, mode, noise, lane_count):
    table, topic = generate_table(lane_count=lane_count), Topic()
    spec = table.create_spec(kind, mode, noise=0 if kind == "curve price" else noise)
    for _ in range(2):
        session = topic.run_session(spec, table.create_submissions(spec), [claim_maximum])
        liar = session.plan.layout.create_extreme_contribution()
        lanes, contributions = msgspec.to_builtins(session.lanes), [liar, *session.list_contributions()]
        assert (
            list(
                check_contributions(
                    spec, lanes, split_contributions(session.plan.layout, session.totals, contributions)
                )
            )
            == []
        )
        # The other figures are checked only within their tolerance of about one bucket.
        factor = 1.5 if spec.needs_buckets or (spec.objective and spec.objective.is_tabulated) else 1.05
        shifted = [
            replace(
                item,
                costs=item.costs * factor,
                slope_prices=None
                if item.slope_prices is None
                else {index: item.slope_prices[index] * factor for index in range(len(lanes))},
            )
            for item in contributions
        ]
        assert (
            len(
                list(
                    check_contributions(
                        spec, lanes, split_contributions(session.plan.layout, session.totals, shifted)
                    )
                )
            )
            > len(lanes) / 2
        )


@pytest.mark.parametrize("liar", [claim_maximum, Liar(-1), Liar(1.5), Liar(0.6)])
@pytest.mark.parametrize("noise", [0, 0.02])
@pytest.mark.parametrize("lane_count", [200, 600])
def test_bounds_enclose_the_mean_of_the_honest_true_costs(liar, noise, lane_count):
    generator = np.random.default_rng(0)
    costs = generate_costs(generator, 60, lane_count)
    costs[:3] = generator.choice([40_000, 600_000], lane_count)
    spec, topic = create_protected_spec([RANGE] * lane_count, noise=noise), Topic(62)
    for _ in range(3):
        session = topic.run_session(spec, create_submissions(costs), [liar] * 2)
        lower, upper, expected = (
            session.get_column("lower"),
            session.get_column("upper"),
            costs.mean(axis=0) / 100,
        )
        assert np.all((lower <= expected) & (expected <= upper))
        assert np.median(upper - lower) < (3000 if lane_count == 200 else 4000)


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("kind", SESSIONS)
@pytest.mark.parametrize("lane_count", [300, 800])
def test_influence_covers_what_one_liar_changes_in_a_session(kind, direction, lane_count):
    table, topic = generate_table(lane_count=lane_count), Topic()
    spec, name = table.create_spec(kind), SESSIONS[kind][0]
    submissions = table.create_submissions(spec)
    topic.run_session(spec, submissions)
    honest, attacked = (
        replace(topic).run_session(spec, submissions, liars) for liars in ([], [Liar(100 * direction)])
    )
    shifts = np.abs(attacked.get_column(name) - honest.get_column(name))
    influences = attacked.get_column("influence" if name == "mean" else f"{name}_influence")
    assert np.nanmax(shifts / influences) <= (1.01 if kind in ("penalty price", "curve price") else 1 + 1e-9)
    assert np.nanmedian(influences / attacked.get_column(name)) < 0.08


def test_influence_covers_a_member_in_the_core_of_a_lane_that_is_split_in_half():
    spec, topic = create_protected_spec([(0, 25_000)] * 600), Topic()
    topic.run_session(spec, create_submissions(np.full((11, 600), 190_000)))
    members = [Liar(-1)] * 18 + [Liar(1, references=np.linspace(130_000, 250_000, 600))] * 13
    full, reduced = (replace(topic).run_session(spec, [], liars) for liars in (members, members[:-1]))
    shifts = np.abs(full.get_column("mean") - reduced.get_column("mean"))
    assert np.all(shifts <= full.get_column("influence") + 1e-9)


@pytest.mark.parametrize("kind", ["weighted price", "penalty price", "curve price"])
@pytest.mark.parametrize("share", [0.95, 0.5])
@pytest.mark.usefixtures("publish_unstable_prices")
def test_linked_prices_meet_their_constraint_even_outside_the_bands(kind, share):
    table, topic = generate_table(lane_count=40), Topic()
    limit = share * table.compute_statistic(kind).sum()
    constraint = Constraint({f"L{index}": 1 for index in range(len(table.ranges))}, max=limit)
    objective = msgspec.structs.replace(SESSIONS[kind][1]["objective"], constraints=(constraint,))
    spec = table.create_spec(kind, objective=objective)
    for _ in range(2):
        prices = topic.run_session(spec, table.create_submissions(spec)).get_column("price")
        assert prices.sum() == pytest.approx(limit, rel=1e-6)


def test_a_lane_that_crosses_the_threshold_gets_its_band_without_another_pass():
    spec, topic, costs = create_protected_spec([RANGE] * 20), Topic(20), generate_close_costs(15, 20)
    present = np.ones(costs.shape, bool)
    present[3:, 0] = False
    topic.run_session(spec, create_submissions(costs, present=present))
    assert topic.run_session(spec, create_submissions(costs)).lanes[0].mean == pytest.approx(1900, rel=0.05)


@pytest.mark.parametrize(
    ("member_count", "input_count", "first_mode"),
    [(20, 15, "protected"), (20, 15, "exact"), (250, 250, "exact")],
)
def test_history_follows_names_and_ranges_through_other_catalogs_and_modes(
    member_count, input_count, first_mode
):
    spec, topic = create_protected_spec([RANGE] * 6), Topic(member_count)
    centers = np.arange(1, 7) * 80_000

    def count_new_lanes(lanes, costs, **fields):
        changed = msgspec.structs.replace(spec, lanes=tuple(lanes), **fields)
        submissions = create_submissions([costs] * input_count, np.full((input_count, len(lanes)), 9))
        session = topic.run_session(changed, submissions)
        assert session.get_column("mean") == pytest.approx(costs / changed.scale, rel=0.06)
        return session.plan.count_lanes_without_band(submissions[0])

    lanes = spec.lanes
    assert count_new_lanes(lanes[:5], centers[:5], mode=first_mode) == 5 * (first_mode == "protected")
    assert count_new_lanes(lanes[3::-1], centers[3::-1]) == 0
    assert count_new_lanes(lanes, centers * 10, decimals=3) == 1
    assert count_new_lanes([msgspec.structs.replace(lanes[0], max=900), lanes[1]], centers[:2]) == 1
    assert count_new_lanes(lanes, centers, statistics=("mean", "weighted_mean"), max_volume=99) == 6
    for _ in range(MAX_AGE):
        assert count_new_lanes(lanes[:4], centers[:4]) == 0
    assert count_new_lanes(lanes, centers) == 2


@pytest.mark.parametrize("mode", ["exact", "protected"])
def test_history_keeps_the_last_published_price_of_a_withheld_lane(mode):
    spec, topic = create_spec([RANGE] * 3, mode=mode, objective=Objective("quadratic")), Topic(20)
    costs = generate_close_costs(15, 3)
    first, second = (
        topic.run_session(spec, create_submissions(costs + offset, present=[present] * 15)).lanes
        for offset, present in ((0, [1, 1, 0]), (9000, [1, 0, 0]))
    )
    expected = [second[0].price, first[1].price, np.nan]
    np.testing.assert_allclose(topic.create_plan(spec).layout.previous_prices / 100, expected, rtol=1e-12)


@pytest.mark.parametrize(("moved_count", "reason"), [(30, "contributors_lost"), (21, "outside_band")])
def test_a_lane_that_leaves_its_knots_is_withheld_once(moved_count, reason):
    spec, topic, costs = create_protected_spec([(0, 10**6)]), Topic(40), generate_close_costs(30, 1)
    topic.run_session(spec, create_submissions(costs))
    costs[:moved_count] *= 20
    first, second = (topic.run_session(spec, create_submissions(costs)).lanes[0] for _ in range(2))
    assert (first.mean, first.margin, first.withheld_reason) == (None, None, reason)
    if moved_count == len(costs):
        assert abs(second.mean - costs.mean() / 100) <= second.margin <= 0.035 * second.mean
    else:
        assert costs.mean() / 100 < second.mean < 1.1 * costs.max() / 100


@pytest.mark.parametrize("lane_count", [300, 900])
def test_a_mean_lies_among_its_contributions_and_within_the_liar_bound(lane_count):
    generator, topic = np.random.default_rng(0), Topic()
    spec = create_protected_spec([RANGE] * lane_count)
    present = generator.random((50, lane_count)) < generator.uniform(0.1, 1, lane_count)
    for liar in (Liar(-1), Liar(9), Liar(1.5), Liar(0.6), Liar(9)):
        spreads = generator.choice([0, 0.1, 0.6], lane_count)
        costs = 190_000 * generator.lognormal(generator.normal(0, 0.3, lane_count), spreads, present.shape)
        for liar_count in (2, 0):
            session = topic.run_session(spec, create_submissions(costs, present=present), [liar] * liar_count)
            means = 100 * session.get_column("mean")
            rows = [np.where(item.counts > 0, item.costs, np.nan) for item in session.list_contributions()]
            is_published = ~np.isnan(means)
            contributed, means = np.array(rows)[:, is_published], means[is_published]
            bounds = 100 * session.get_column("liar_bound")[is_published]
            assert np.all(np.abs(means - np.nanmean(contributed, axis=0)) <= bounds + 1e-6)
        assert np.all(np.nanmin(contributed, axis=0) - 1e-6 <= means)
        assert np.all(means <= np.nanmax(contributed, axis=0) + 1e-6)


def test_outside_count_is_the_number_of_limited_contributors():
    spec, topic, costs = create_protected_spec([RANGE] * 50), Topic(30), generate_close_costs(20, 50)
    topic.run_session(spec, create_submissions(costs))
    for liars in ([], [Liar(2), Liar(9), Liar(0.3)]):
        lanes = topic.run_session(spec, create_submissions(costs), liars).lanes
        assert {lane.outside_count for lane in lanes} == {len(liars)}


def test_averaging_many_sessions_leaves_the_persistent_noise():
    spec, topic = create_protected_spec([RANGE] * 40), Topic(20)
    topic.run_session(spec, create_submissions(np.full((15, 40), 200_000)))
    layout = topic.create_plan(spec).layout
    (submission,) = create_submissions(np.full((1, 40), 220_000))

    def average_costs(first_seed, secret):
        seeds = (seed.to_bytes(32) for seed in range(first_seed, first_seed + 400))
        return np.mean(
            [layout.compute_contribution(submission, seed, secret).costs for seed in seeds], axis=0
        )

    first, second, other = average_costs(0, b"a"), average_costs(400, b"a"), average_costs(0, b"b")
    assert np.std(first - 220_000) > 900
    assert np.corrcoef(first, second)[0, 1] > 0.85 > np.corrcoef(first, other)[0, 1]
    with pytest.raises(ValueError, match="member_secret"):
        layout.build_witness(submission, bytes(32))


def test_the_owner_sees_which_values_are_limited():
    spec = create_protected_spec([RANGE] * 3, statistics=("weighted_mean",), max_volume=500)
    topic = Topic(20)
    (submission,) = create_submissions([[200_000, 300_000, 700_000]], [[900, 10, 10]])
    assert topic.create_plan(spec).preview_limits(submission) == [
        Limit("L2", "cost", 7000, 6000),
        Limit("L0", "volume", 900, 500),
    ]
    for _ in range(4):
        means = topic.run_session(
            spec, create_submissions(np.full((14, 3), 200_000), np.full((14, 3), 16))
        ).get_column("mean")
    plan = topic.create_plan(spec)
    limits = plan.preview_limits(submission)
    assert [(item.lane, item.field) for item in limits] == [("L1", "cost"), ("L2", "cost"), ("L0", "volume")]
    assert [item.limited for item in limits[:2]] == pytest.approx(1.3 * means[1:], abs=0.02)
    contribution = plan.layout.compute_contribution(submission, bytes(32), b"secret")
    assert limits[2].limited == pytest.approx(20, abs=2)
    assert contribution.volumes[0] == pytest.approx(limits[2].limited, abs=1)


@pytest.mark.parametrize(
    ("lane_count", "fields", "expected"),
    [
        (9, {"statistics": STATISTIC_NAMES, "objective": Objective("quadratic", 3)}, "3639d65e317a3083"),
        (600, {"objective": Objective("quadratic")}, "5c87fdbcc41e380b"),
    ],
)
def test_results_and_history_are_bit_identical_on_every_machine(lane_count, fields, expected):
    """Every node must derive the same layouts, also from stored outcomes, so a change needs a new version."""
    ranges = [(400 - 90 * (index % 9), 6000 + index) for index in range(lane_count)]
    spec, hasher = create_protected_spec(ranges, max_volume=97, **fields), hashlib.sha256()
    topic = Topic()
    costs = 160_000 + np.arange(40 * lane_count).reshape(40, -1) ** 3 % 170_001
    present = np.arange(40)[:, np.newaxis] < 40 - np.arange(lane_count) % 37
    for _ in range(3):
        lanes = topic.run_session(spec, create_submissions(costs, costs % 97 + 1, present)).lanes
        hasher.update(msgspec.json.encode(lanes) + topic.history)
    assert hasher.hexdigest()[:16] == expected
