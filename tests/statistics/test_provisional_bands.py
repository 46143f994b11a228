"""A lane keeps its history after an exact session or with a new weight, and liars gain nothing from that."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from peermean.statistics.spec import Objective
from peermean.testing.contributions import check_contributions, split_contributions
from peermean.testing.topic import Topic
from tests.statistics.liars import Liar, claim_maximum
from tests.statistics.markets import SESSIONS, compute_errors, generate_table
from tests.statistics.pooling import compute_coverage, copy_topics, create_topics, get_columns, run_sessions
from tests.statistics.subtraction import read_observations, score_attack
from tests.statistics.support import create_spec, create_submissions


@pytest.mark.parametrize("has_earlier_band", [False, True])
@pytest.mark.parametrize(
    "fields",
    [
        {"statistics": ("mean",)},
        {"statistics": ("median",)},
        {"statistics": ("weighted_mean",), "max_volume": 9},
        {"statistics": (), "objective": Objective("quadratic", 3)},
    ],
)
@pytest.mark.parametrize("bounds", [(400, 6000), (0, 100_000), (-50_000, 50_000), (1500, 2300)])
def test_every_lane_that_an_exact_session_opened_has_a_band(bounds, fields, has_earlier_band):
    costs = np.linspace([185_000] * 40, 190_000, 12).round()
    submissions, topic = create_submissions(costs, np.ones(costs.shape, int)), Topic()
    spec = create_spec([bounds] * 40, mode="protected")
    if has_earlier_band:
        topic.run_session(spec, submissions)
    topic.run_session(create_spec([bounds] * 40, **fields), submissions)
    assert topic.create_plan(spec).count_lanes_without_band(submissions[0]) == 0
    session = topic.run_session(spec, submissions)
    assert session.get_column("mean") == pytest.approx(1875, rel=0.08)
    assert topic.create_plan(spec).layout.bands.has_core.all()


def test_provisional_band_is_at_least_as_accurate_as_a_grid():
    table, topics = generate_table(), create_topics(24)
    spec, expected = table.create_spec(), table.compute_statistic()
    submissions = table.create_submissions(spec)
    run_sessions(topics, table.create_spec(mode="exact"), submissions)
    bands, grids = (run_sessions(item, spec, submissions) for item in (topics, create_topics(len(topics))))
    errors = [np.median(compute_errors(get_columns(item, "mean"), expected)) for item in (bands, grids)]
    assert errors[0] <= errors[1] < 2
    assert compute_coverage(bands, expected) >= 0.93


@pytest.mark.parametrize(("liar_count", "max_shift"), [(1, 2.5), (2, 5)])
@pytest.mark.parametrize("maximum", [None, 100_000])
def test_liars_that_displace_a_provisional_band_shift_its_mean_no_further(maximum, liar_count, max_shift):
    table = generate_table().replace_ranges(0, maximum) if maximum else generate_table()
    spec, topics, references = table.create_spec(), create_topics(8), 100 * table.compute_statistic()
    submissions = table.create_submissions(spec)
    run_sessions(topics, table.create_spec(mode="exact"), submissions, [claim_maximum] * liar_count)
    honest = get_columns(run_sessions(copy_topics(topics), spec, submissions), "mean")
    assert np.median(compute_errors(honest, table.compute_statistic())) < 2
    centers = topics[0].create_plan(spec).layout.bands.centers
    for liar in (Liar(1.3, references=centers), Liar(1.5, references=references), Liar(-1), claim_maximum):
        means = get_columns(run_sessions(copy_topics(topics), spec, submissions, [liar] * liar_count), "mean")
        assert np.median(compute_errors(means, honest)) <= max_shift


@pytest.mark.parametrize("kind", ["weighted mean", "weighted price", "penalty price", "curve price"])
@pytest.mark.parametrize(("lane_count", "seed_count"), [(200, 12), (2000, 2)])
def test_lanes_keep_their_history_if_a_session_adds_a_weight(kind, lane_count, seed_count):
    table, topics = generate_table(lane_count=lane_count), create_topics(seed_count)
    first, *_ = run_sessions(topics, table.create_spec(), table.create_submissions(table.create_spec()))
    spec, name = table.create_spec(kind), SESSIONS[kind][0]
    submissions, is_published = table.create_submissions(spec), ~np.isnan(first.get_column("mean"))
    assert topics[0].create_plan(spec).layout.bands.has_band[is_published].mean() > 0.99
    sessions, grids = (run_sessions(item, spec, submissions) for item in (topics, create_topics(seed_count)))
    session = sessions[0]
    by_lane = split_contributions(session.plan.layout, session.totals, session.list_contributions())
    assert list(check_contributions(spec, msgspec.to_builtins(session.lanes), by_lane)) == []
    expected = Topic().run_session(
        table.create_spec(kind, "exact"), table.create_submissions(table.create_spec(kind, "exact"))
    )
    errors = [
        np.median(compute_errors(get_columns(item, name), expected.get_column(name)))
        for item in (sessions, grids)
    ]
    assert errors[0] <= 1.1 * errors[1]
    assert topics[0].create_plan(spec).layout.bands.has_core[is_published].mean() > 0.99


def test_provisional_band_has_the_fresh_noise_of_a_grid_and_omits_every_cost_alike():
    costs, topic = np.geomspace(900, 4000, 60), Topic(persistent_noise=0)
    topic.run_session(create_spec([(400, 6000)] * 60), create_submissions(np.full((16, 60), 190_000)))
    layout = topic.create_plan(create_spec([(400, 6000)] * 60, mode="protected")).layout
    (submission,) = create_submissions([100 * costs])
    samples = [layout.compute_contribution(submission, seed.to_bytes(32), b"secret") for seed in range(1500)]
    values, rates = (
        np.array([item.costs for item in samples]),
        1 - np.mean([item.counts for item in samples], axis=0),
    )
    assert np.min(np.std(values, axis=0) / submission.costs) >= 0.82 * 0.04
    assert np.mean(values, axis=0) == pytest.approx(submission.costs, rel=0.01)
    assert rates == pytest.approx(0.089, abs=0.025)


def attack_provisional_band(participation, first_mode, last_kind, seed=0):
    table, topic = generate_table(lane_count=8000), Topic(seed=seed)
    present = table.present.copy()
    is_served = present[0] = np.random.default_rng(0).random(present.shape[1]) < 0.5
    table, observations = replace(table, present=present), []
    references = np.mean(table.costs[1:], axis=0, where=present[1:])
    spec = table.create_spec(mode=first_mode)
    topic.run_session(spec, table.create_submissions(spec))
    for kind, participates in zip(("mean", last_kind), participation, strict=True):
        victim, *others = table.create_submissions(spec := table.create_spec(kind))
        session = topic.run_session(spec, [victim if participates else None, *others])
        observations.append(read_observations(session, references))
    return score_attack(
        np.stack(observations), np.array(participation), is_served, table.costs[0] / references - 1
    )


@pytest.mark.parametrize("participation", [[True, False], [False, True]])
@pytest.mark.parametrize(("first_mode", "last_kind"), [("protected", "weighted mean"), ("exact", "mean")])
def test_subtracting_a_provisional_band_from_a_band_reveals_no_more_than_promised(
    participation, first_mode, last_kind
):
    score = attack_provisional_band(participation, first_mode, last_kind)
    assert (score.rms_error >= 0.85, score.lane_accuracy <= 0.63) == (True, True)


def test_adding_a_weight_reveals_no_more_about_a_new_member_on_average():
    scores = [
        attack_provisional_band([False, True], "protected", "weighted mean", seed) for seed in range(1, 25)
    ]
    assert np.mean([score.rms_error for score in scores]) >= 0.85


def test_count_of_a_provisional_band_is_about_2_too_low():
    table, topic = generate_table(), Topic()
    submissions = table.create_submissions(spec := table.create_spec())
    topic.run_session(table.create_spec(mode="exact"), submissions)
    counts = topic.run_session(spec, submissions).get_column("count")
    assert np.mean(table.present.sum(axis=0) - counts) == pytest.approx(2, abs=0.2)
