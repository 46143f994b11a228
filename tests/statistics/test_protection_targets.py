"""What protected sessions promise against liars and subtraction. Exact sessions are the positive controls.

A seed fixes the persistent factors of a table's 30 rows, which move all lanes together. So every figure is
pooled over seeds, and its limit is 3 or more standard errors from its mean.
journal/bugs/single-seed-accuracy-tests.md has the means.
"""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from peermean.testing.topic import Topic
from tests.statistics.liars import (
    MAX_INPUT,
    Liar,
    claim_maximum,
    compute_worst_shifts,
    find_max_withheld_share,
    run_periods,
    run_seeds,
)
from tests.statistics.markets import compute_errors, generate_table, split_modes
from tests.statistics.pooling import compute_coverage, copy_topics, create_topics, get_columns, run_sessions
from tests.statistics.subtraction import attack_member, compute_mean_score

ACCURACY_SEED_COUNT = 32
# A shift compares two runs with the same noise, so it varies far less between seeds.
SHIFT_SEED_COUNT = 4
# The median and the 95th percentile of the error of release 0.3.0 without persistent noise, over 40 seeds: in
# a topic's first two periods, and by factor in the two periods after a move.
FORMAT_3_ERRORS = [(1.56, 5.36), (0.85, 3.59)]
FORMAT_3_ERRORS_AFTER_MOVE = {
    0.5: [(2.24, 7.86), (1.02, 4.43)],
    0.75: [(1.16, 4.35), (0.85, 3.42)],
    1.3: [(1.55, 5.02), (0.86, 3.55)],
    1.6: [(2.28, 7.91), (0.87, 3.4)],
}


def run_table(topics, table):
    spec = table.create_spec()
    return run_sessions(topics, spec, table.create_submissions(spec))


@pytest.mark.parametrize(("liar_count", "max_shift"), [(1, 2.4), (2, 4.8), (3, 7.5), (5, 13), (10, 70)])
def test_liars_barely_move_the_mean_in_the_first_and_the_twelfth_period(liar_count, max_shift):
    """Ten liars are 40% of a typical lane. `open_bugs/test_released_limits.py` has their target."""
    for shifts in compute_worst_shifts("mean", liar_count, SHIFT_SEED_COUNT, lane_count=800):
        assert 1 < np.median(shifts) <= max_shift
        assert liar_count > 1 or np.quantile(shifts, 0.95) <= 5


@pytest.mark.parametrize("lane_count", [600, 2000])
@pytest.mark.parametrize(("liar_count", "max_shift"), [(1, 6.8), (2, 14.7)])
def test_liars_have_a_bounded_effect_on_thin_lanes(lane_count, liar_count, max_shift):
    options = {"min_count": 6, "max_count": 9, "lane_count": lane_count, "member_count": 32}
    for shifts in compute_worst_shifts("mean", liar_count, SHIFT_SEED_COUNT, **options):
        assert 1 < np.median(shifts) <= max_shift


@pytest.mark.parametrize("lane_count", [600, 800])  # About 400 and 540 of them have 10 to 30 carriers.
def test_a_liar_barely_moves_a_weighted_price(lane_count):
    assert (len(generate_table(lane_count=lane_count).ranges) > 500) == (lane_count == 800)
    for shifts in compute_worst_shifts("weighted price", 1, SHIFT_SEED_COUNT, lane_count=lane_count):
        assert 1 < np.median(shifts) <= 3.5


@pytest.mark.parametrize("lane_count", [400, 1000])
@pytest.mark.parametrize("factor", [-1, 0.4, 2.3, 3, 100])
def test_ten_liars_cannot_withhold_lanes_by_steering_the_band(lane_count, factor):
    table = generate_table(8, 30, lane_count).replace_ranges(0, 100_000)
    assert find_max_withheld_share(table, factor, 10, period_count=4) <= 0.01


def test_costs_in_the_coarse_lowest_step_of_a_wide_range_get_a_band():
    table, topic = generate_table().replace_ranges(100, 1_000_000), Topic()
    table = table.scale_costs(140 / table.compute_statistic())
    spec = table.create_spec()
    *_, session = (topic.run_session(spec, table.create_submissions(spec)) for _ in range(3))
    assert np.median(compute_errors(session.get_column("mean"), table.compute_statistic())) < 2


def measure_withheld_shares(end_index, liar_count):
    """Return the share of the lanes that liars withhold in the first two periods with carriers."""
    table, topic = generate_table(), Topic()
    spec, liars = table.create_spec(), [Liar(1, references=100.0 * table.ranges[:, end_index])] * liar_count
    topic.run_session(spec, [], liars)
    sessions = [topic.run_session(spec, table.create_submissions(spec), liars) for _ in range(2)]
    assert np.mean([lane.withheld_reason not in (None, "coarse_grid") for lane in sessions[0].lanes]) <= 0.01
    return np.isnan(get_columns(sessions, "mean")).mean(axis=1)


@pytest.mark.parametrize(
    ("end_index", "liar_count", "max_shares"),
    [(0, 5, (0.04, 0.01)), (1, 5, (0.01, 0.01)), (0, 10, (0.36, 0.1)), (1, 10, (0.18, 0.1))],
)
def test_liars_at_an_end_of_the_range_withhold_few_lanes_that_get_their_first_carriers(
    end_index, liar_count, max_shares
):
    assert np.all(measure_withheld_shares(end_index, liar_count) <= max_shares)


@pytest.mark.parametrize(("kind", "min_error"), [("mean", 10), ("weighted price", 50)])
def test_a_liar_steers_an_exact_session(kind, min_error):
    table = generate_table(lane_count=600)
    (values,) = run_periods(table, kind, MAX_INPUT, 1, period_count=1, mode="exact")
    assert np.median(compute_errors(values, table.compute_statistic(kind))) > min_error


@pytest.mark.parametrize(
    ("kind", "max_errors"),
    [
        ("mean", (1.8, 1.3)),
        ("unweighted price", (1.8, 1.3)),
        ("trimmed mean", (1.75, 1.4)),
        ("median", (2.3, 2.1)),
        ("weighted mean", (5.5, 5.35)),
    ],
)
def test_without_liars_a_figure_is_near_the_plain_one_in_the_first_and_the_third_period(kind, max_errors):
    table = generate_table(lane_count=1000)
    runs = run_seeds(ACCURACY_SEED_COUNT, table, kind, period_count=3)
    for values, max_error in zip(runs, max_errors, strict=True):
        assert np.median(compute_errors(values, table.compute_statistic(kind))) <= max_error


def compute_error_ratios(factor):
    """Return the median and the 95th percentile of each period's errors, relative to those of format 3.

    The persistent factors are the same in both formats, and would hide a small loss.
    """
    table, topics = generate_table(), create_topics(16, persistent_noise=0)
    periods = [table] * 2 + [table.scale_costs(factor)] * 2
    errors = (
        compute_errors(get_columns(run_table(topics, period), "mean"), period.compute_statistic())
        for period in periods
    )
    quantiles = np.array([np.quantile(item, (0.5, 0.95)) for item in errors])
    return quantiles / (FORMAT_3_ERRORS + FORMAT_3_ERRORS_AFTER_MOVE[factor])


@pytest.mark.parametrize("factor", FORMAT_3_ERRORS_AFTER_MOVE)
def test_means_are_as_accurate_as_in_format_3_except_in_the_period_of_a_move(factor):
    """`open_bugs/test_released_limits.py` has the target for that period."""
    assert np.all(
        compute_error_ratios(factor).max(axis=1) < (1.04, 1.04, 1.04 if factor == 0.5 else 1.6, 1.04)
    )


@pytest.mark.parametrize("kind", ["mean", "unweighted price"])
def test_a_first_period_is_as_accurate_as_in_format_3(kind):
    table = generate_table()
    values = run_seeds(64, table, kind, period_count=1, persistent_noise=0)
    assert np.median(compute_errors(values, table.compute_statistic(kind))) <= 1.02 * FORMAT_3_ERRORS[0][0]


@pytest.mark.parametrize("kind", ["weighted mean", "weighted price"])
def test_weights_within_the_cap_count_in_full(kind):
    table = generate_table(100, 1000)
    is_cheap = table.costs < np.nanmedian(np.where(table.present, table.costs, np.nan), axis=0)
    table = replace(table, volumes=np.where(is_cheap, 300, 100))
    expected = table.compute_statistic(kind)
    assert (
        np.median(
            compute_errors(replace(table, volumes=table.volumes * 0 + 1).compute_statistic(kind), expected)
        )
        > 4
    )
    for values, max_error in zip(run_seeds(6, table, kind, period_count=3), (1.3, 1), strict=True):
        assert np.median(compute_errors(values, expected)) < max_error


def test_published_changes_follow_the_true_ones():
    table, generator = generate_table(100, 1000), np.random.default_rng(0)
    spec, topic, published, expected = table.create_spec(), Topic(), [], []
    for _ in range(4):
        table = table.scale_costs(generator.normal(1, 0.01, len(table.ranges)))
        published.append(topic.run_session(spec, table.create_submissions(spec)).get_column("mean"))
        expected.append(table.compute_statistic())
    assert np.corrcoef([np.diff(np.log(item), axis=0).ravel() for item in (published, expected)])[0, 1] > 0.9


def check_accuracy(sessions, table, max_errors, min_coverage):
    means = get_columns(sessions, "mean")
    expected = table.compute_statistic()
    assert np.isnan(means).mean() <= 0.01
    assert np.all(np.quantile(compute_errors(means, expected), (0.5, 0.95)) <= max_errors)
    assert compute_coverage(sessions, expected) >= min_coverage


@pytest.mark.parametrize("lane_count", [600, 1000])
def test_the_mean_and_its_margin_follow_a_new_topic_and_market_moves(lane_count):
    table, topics = generate_table(lane_count=lane_count), create_topics(2 * ACCURACY_SEED_COUNT)
    check_accuracy(run_table(topics, table), table, (2, 6.5), 0.9)
    calm = run_table(topics, table)
    check_accuracy(calm, table, (1.3, 4.7), 0.95)
    assert np.nanmedian([item.get_column("margin") / item.get_column("mean") for item in calm]) <= 0.038
    for factor, max_errors, max_next_errors in (
        (0.75, (2.8, 7.5), (1.3, 4.7)),
        (1.3, (2.8, 7.5), (1.3, 4.7)),
        (1.6, (4, 9.2), (1.3, 4.7)),
        (0.5, (4, 9.2), (1.4, 5)),
    ):
        moved, moved_topics = table.scale_costs(factor), copy_topics(topics[:ACCURACY_SEED_COUNT])
        for limits in (max_errors, max_next_errors):
            check_accuracy(run_table(moved_topics, moved), moved, limits, 0.9)


@pytest.mark.parametrize("lane_count", [400, 1600])
def test_a_busy_lane_counts_a_minority_with_twice_the_costs(lane_count):
    table, topics = split_modes(generate_table(100, 200, lane_count, member_count=6000)), create_topics(24)
    for _ in range(3):
        sessions = run_table(topics, table)
        assert sessions[0].plan.layout.encodings[0].lane_class.format.is_folded == (lane_count > 400)
        check_accuracy(sessions, table, (3.2, 6.2), 0.9)


@pytest.mark.parametrize("minimum_factor", [0.45, -0.2])
def test_two_modes_do_not_cancel_each_other_on_the_grid_of_a_narrow_range(minimum_factor):
    table = split_modes(generate_table(100, 200, 1600, member_count=6000))
    ranges = np.outer(table.compute_statistic(), (minimum_factor, 2.2)).astype(int)
    table = replace(table, ranges=ranges).scale_costs(1)
    assert len(table.ranges) > 500
    check_accuracy(run_table(create_topics(ACCURACY_SEED_COUNT), table), table, (3.3, 6), 0.9)


@pytest.mark.parametrize("liar_count", [2, 3, 5])
@pytest.mark.parametrize("factor", [0.15, 8])
def test_liars_cannot_hide_that_all_costs_left_the_knots(factor, liar_count):
    table, topic = generate_table().replace_ranges(0, 500_000), Topic()
    spec, moved = table.create_spec(), table.scale_costs(factor)
    centers = 100 * topic.run_session(spec, table.create_submissions(spec)).get_column("mean")
    for liar in (Liar(0.55, references=centers), Liar(1.65, references=centers)):
        session = replace(topic).run_session(spec, moved.create_submissions(spec), [liar] * liar_count)
        errors = np.abs(session.get_column("mean") - moved.compute_statistic())
        assert np.mean(errors > session.get_column("margin")) < 0.01
        assert liar_count == 5 or np.isnan(errors).mean() > 0.95


@pytest.mark.parametrize(("participation", "skipped_count"), [([1, 0], 0), ([0, 1], 0), ([1, 1, 1, 0], 2)])
def test_subtraction_reveals_little_about_an_absent_or_new_member(participation, skipped_count):
    exact = attack_member(generate_table(), participation, mode="exact", skipped_count=skipped_count)
    protected = compute_mean_score(range(4), participation, skipped_count=skipped_count)
    assert (exact.median_error < 1e-6, exact.lane_accuracy) == (True, 1)
    assert protected.rms_error >= 0.7
    assert protected.lane_accuracy <= 0.7


@pytest.mark.parametrize("kind", ["mean", "median"])
def test_subtraction_gains_no_more_from_any_statistic_than_is_promised(kind):
    score = compute_mean_score(range(40), [1, 1, 1, 0], kind, skipped_count=2)
    assert score.rms_error >= 0.85
    assert score.lane_accuracy <= 0.63


@pytest.mark.parametrize(("member_count", "liar_count"), [(12, 0), (40, 1), (300, 6)])
def test_a_topic_publishes_its_lanes_month_after_month(member_count, liar_count):
    market, generator, topic = (
        generate_market(member_count, 500, 2),
        np.random.default_rng(0),
        Topic(member_count),
    )
    spec = decode_spec(msgspec.json.encode(market.get_spec_document("t", "p", mode="protected")))
    for _ in range(8):
        members = np.flatnonzero(generator.random(member_count - liar_count) >= 0.05).tolist()
        submissions = list(map(market.get_submission, members))
        session = topic.run_session(spec, submissions, [claim_maximum] * liar_count)
        counts, is_published = sum(item.present * 1 for item in submissions), session.get_column("mean") > 0
        assert is_published[counts >= 8].mean() >= 0.97
        assert not is_published[counts + liar_count < 5].any()
        market = market.advance_period()


@pytest.mark.parametrize(
    ("kind", "max_lengths"), [("mean", (6800, 3000)), ("weighted price", (24_800, 7100))]
)
def test_the_vector_of_2000_lanes_is_short_without_and_with_history(kind, max_lengths):
    """Per lane, the histograms of volumes for a weighted `price_margin` take 3 elements, and later 1.

    Over 12 seeds, that price takes about 7,000 elements with history, and a mean 2,837 to 2,857.
    """
    table, topic = generate_table(0, 1000), Topic()
    spec = table.create_spec(kind)
    first = topic.run_session(spec, table.create_submissions(spec)).plan
    for plan, max_length in zip((first, topic.create_plan(spec)), max_lengths, strict=True):
        assert plan.layout.length <= max_length


def test_omissions_rarely_withhold_a_lane_with_five_carriers_and_history():
    table, topic = generate_table(5, 5, 8000, member_count=32), Topic()
    spec = table.create_spec()
    sessions = [topic.run_session(spec, table.create_submissions(spec)) for _ in range(5)]
    assert 0 < np.isnan(sessions[-1].get_column("mean")).mean() < 0.035


@pytest.mark.parametrize(
    ("kind", "liar_count", "minimum", "max_shift"), [("trimmed mean", 5, 0, 15), ("mean", 1, -1, 2.4)]
)
def test_a_wide_range_does_not_serve_liars(kind, liar_count, minimum, max_shift):
    table = generate_table(lane_count=400).replace_ranges(minimum, 100_000)
    runs = (run_periods(table, kind, MAX_INPUT, count, period_count=3) for count in (liar_count, 0))
    for values, honest_values in zip(*runs, strict=True):
        assert np.median(compute_errors(values, honest_values)) < max_shift
