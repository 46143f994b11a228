"""`honest_lower` and `honest_upper` enclose the honest members' true mean with up to two liars."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from peermean.statistics.protected import inputs
from peermean.statistics.vector.randomness import LaneRandomness
from peermean.testing.honest_bound_checks import check_honest_bounds
from peermean.testing.topic import Topic
from tests.statistics.liars import Liar, claim_maximum
from tests.statistics.markets import generate_table, split_modes
from tests.statistics.support import create_spec, create_submissions

# The range in dollars, the first period's cost in cents, and the other fields of the specification.
CATALOGS = {
    "ordinary": ((400, 6000), 190_000, {}),
    "with tails": ((0, 100_000), 190_000, {}),
    "band cut at the maximum": ((400, 2000), 190_000, {}),
    "band cut at the minimum": ((1800, 6000), 190_000, {}),
    "both signs": ((-3000, 3000), 20_000, {}),
    "negative": ((-60_000, -400), -190_000, {}),
    "few units": ((0, 1), 20, {}),
    "additive noise": ((400, 6000), 190_000, {"noise": 0.02}),
    "ranks": ((400, 6000), 190_000, {"statistics": ("quartiles",)}),
}


def list_failures(session):
    submissions = [arguments[0] for arguments in session.contribution_arguments]
    honest_inputs = zip(submissions, session.list_contributions(), strict=True)
    return list(check_honest_bounds(session.plan.spec, msgspec.to_builtins(session.lanes), honest_inputs))


def force_extreme_noise(monkeypatch, direction, cost_signs):
    """Make every kind of noise move every cost as far as it can in `direction`, which is 1 or -1."""
    offsets = np.tile(direction * cost_signs, (3, 1))
    fractions = {
        "cost": (1 + offsets[0]) / 2,
        "cost rounding": np.full(len(cost_signs), 0.999 * (direction > 0)),
    }
    draw_fractions = LaneRandomness.draw_fractions
    monkeypatch.setattr(inputs, "derive_persistent_offsets", lambda *_: (offsets, offsets))
    monkeypatch.setattr(
        LaneRandomness,
        "draw_fractions",
        lambda self, label: fractions.get(label, draw_fractions(self, label)),
    )
    monkeypatch.setattr(
        LaneRandomness, "draw_cost_noise", lambda self: direction * self._spec.noise_amplitudes
    )


@pytest.mark.parametrize("direction", [-1, 1])
@pytest.mark.parametrize("history", ["none", "protected", "exact"])
@pytest.mark.parametrize("lane_count", [500, 1500])
@pytest.mark.parametrize("catalog", CATALOGS)
def test_the_bounds_hold_under_the_worst_noise_and_liars(
    monkeypatch, catalog, lane_count, history, direction
):
    (bounds, center, fields), generator, topic = CATALOGS[catalog], np.random.default_rng(0), Topic()
    spec = create_spec([bounds] * lane_count, mode="protected", **fields)
    if history != "none":
        costs = center * generator.uniform(0.95, 1.05, (16, lane_count))
        topic.run_session(create_spec([bounds] * lane_count, mode=history), create_submissions(costs))
    # Each lane has two groups of members with equal costs, which are the extreme points of a bound.
    cost_signs = generator.choice([-1, 1], lane_count) if catalog == "both signs" else np.ones(lane_count)
    pairs = (
        cost_signs
        * center
        * generator.lognormal(0, generator.choice([0.3, 1.5], lane_count), (2, lane_count))
    )
    costs = np.where(np.arange(9)[:, np.newaxis] < generator.integers(-3, 9, lane_count), *pairs)
    force_extreme_noise(monkeypatch, direction, np.sign(pairs[0]))
    claims = direction * np.inf, -direction * np.inf, center * generator.lognormal(0, 1, lane_count)
    for liars in ([], *([Liar(1, references=claim)] * 2 for claim in claims)):
        session = replace(topic).run_session(spec, create_submissions(costs), liars)
        assert np.mean(~np.isnan(session.get_column("honest_upper"))) > 0.3
        assert list_failures(session) == []


@pytest.mark.parametrize(("direction", "field"), [(1, "honest_lower"), (-1, "honest_upper")])
@pytest.mark.parametrize("seed", range(8))
def test_the_worst_case_nearly_reaches_the_bound_of_a_band(monkeypatch, seed, direction, field):
    """The alliance has only the 20 carriers and 2 liars, so a count can show that nobody is omitted."""
    spec = create_spec([(400, 6000)] * 500, mode="protected", statistics=("quartiles",))
    topic = Topic(member_count=22, seed=seed)
    topic.run_session(spec, create_submissions(np.full((20, 500), 190_000)))
    force_extreme_noise(monkeypatch, direction, np.ones(500))
    costs, liars = np.linspace(1500, 2300, 500), [Liar(1, references=direction * np.inf)] * 2
    session = topic.run_session(spec, create_submissions([100 * costs] * 20), liars)
    is_complete = session.get_column("count") == topic.member_count  # Nobody can have omitted itself.
    assert 0 <= np.nanmin(direction * (1 - session.get_column(field) / costs)[is_complete]) < 0.03


@pytest.mark.parametrize("period_count", [1, 2])
@pytest.mark.parametrize("outlier_count", [1, 3])
def test_the_bounds_enclose_outliers_that_omit_themselves(period_count, outlier_count):
    costs = np.outer([190_000] * 13 + [5_000_000] * outlier_count, np.ones(400))
    spec, topic = create_spec([(0, 100_000)] * 400, mode="protected"), Topic()
    *_, session = (topic.run_session(spec, create_submissions(costs)) for _ in range(period_count))
    assert not session.list_contributions()[-1].counts.all()
    assert list_failures(session) == []


@pytest.mark.parametrize("lane_count", [600, 1000])
def test_the_bounds_of_an_ordinary_lane_are_narrower_than_its_range(lane_count):
    table, topics = generate_table(lane_count=lane_count), [Topic(seed=seed) for seed in range(4)]
    spec = table.create_spec()
    for _ in range(2):
        sessions = [topic.run_session(spec, table.create_submissions(spec)) for topic in topics]
        lower, upper, means = (
            np.array([session.get_column(name) for session in sessions])
            for name in ("honest_lower", "honest_upper", "mean")
        )
        assert 0.47 < np.nanmedian(lower / means) < np.nanmedian(upper / means) < 2.35


@pytest.mark.parametrize(
    "liar", [claim_maximum, Liar(-1), Liar(0.5), Liar(1.7)], ids=["max", "min", "0.5", "1.7"]
)
@pytest.mark.parametrize("lane_count", [600, 1000])
def test_two_liars_that_steer_the_band_cause_no_miss(lane_count, liar):
    table, topic = generate_table(lane_count=lane_count), Topic()
    liar = replace(liar, references=100 * table.compute_statistic()) if isinstance(liar, Liar) else liar
    spec = table.create_spec()
    for period in (*[table] * 4, table.scale_costs(1.6), table.scale_spread(3), split_modes(table)):
        session = topic.run_session(spec, period.create_submissions(spec), [liar] * 2)
        assert np.isnan(session.get_column("honest_lower")).mean() < 0.02
        assert list_failures(session) == []


def test_the_checker_reports_a_false_or_missing_bound():
    spec = create_spec([(400, 6000)], mode="protected")
    session = Topic().run_session(spec, create_submissions([[190_000]] * 8), [claim_maximum] * 2)
    for fields in ({"honest_lower": 1900.01}, {"honest_upper": 1899.99}, {"honest_upper": msgspec.UNSET}):
        lanes = [msgspec.structs.replace(session.lanes[0], **fields)]
        assert [check for check, _ in list_failures(replace(session, lanes=lanes))] == ["bound"]
