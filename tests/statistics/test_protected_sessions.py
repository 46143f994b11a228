"""The rules of protected sessions: exact sums of contributions, bounds, passes, history and limits."""

import hashlib
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from peermean.crypto.field import combine_vectors
from peermean.statistics.contribution import Limit
from peermean.statistics.plan import MAX_PASS_COUNT, Plan
from peermean.statistics.protected.history import MAX_AGE
from peermean.statistics.protected.packing import Levels, PackedVector, Summand
from peermean.statistics.results import Protections
from peermean.statistics.spec import STATISTIC_NAMES, Constraint, Objective
from peermean.testing.contributions import check_contributions
from peermean.testing.topic import Topic
from tests.statistics.liars import BandLiar, claim_maximum
from tests.statistics.markets import SESSIONS, generate_table
from tests.statistics.support import create_spec, create_submissions, generate_costs
from tests.statistics.test_forgeries import is_verified

RANGE = (400, 6000)


def create_protected_spec(ranges, **fields):
    return create_spec(ranges, mode="protected", **fields)


def generate_close_costs(member_count, lane_count, center=190_000):
    return np.rint(center * np.random.default_rng(0).uniform(0.94, 1.06, (member_count, lane_count))).astype(
        int
    )


@pytest.mark.parametrize("seed", range(20))
def test_five_carriers_get_exactly_their_mean_in_a_first_session(seed):
    submissions = create_submissions([[180_000 + 5000 * index] for index in range(5)])
    session = Topic(12, seed=seed).run_session(create_protected_spec([RANGE]), submissions)
    assert (session.lanes[0].count, session.lanes[0].mean) == (5, 1900)
    assert session.plan.describe_protections(session.passes) == Protections(
        "protected", has_bands=True, pass_count=2
    )


@pytest.mark.parametrize("member_count", [9, 1000, 100_000])
@pytest.mark.parametrize(
    ("bounds", "decimals", "center"),
    [
        (RANGE, 2, 190_000),
        (RANGE, 9, 1900 * 10**9),
        ((0, 10**9), 2, 190_000),
        ((0, 100), 0, 20),
        ((1780, 2020), 2, 190_000),
        ((-500, 500), 2, -12_000),
        ((-6000, -400), 2, -190_000),
        ((0, 50), 2, 0),
    ],
)
def test_close_costs_give_exactly_their_mean_in_a_first_session(member_count, bounds, decimals, center):
    costs = generate_close_costs(8, 30, center)
    spec = create_protected_spec([bounds] * 30, decimals=decimals)
    session = Topic(member_count).run_session(spec, create_submissions(costs))
    assert session.get_column("mean").tolist() == (costs.sum(axis=0) / (8 * spec.scale)).tolist()


def test_a_first_session_keeps_volumes_within_the_cap_exact():
    spec = create_protected_spec([RANGE], statistics=("weighted_mean",), max_volume=500)
    costs, volumes = [[180_000 + 5000 * index] for index in range(6)], [[20], [21], [22], [18], [19], [22]]
    session = Topic(12).run_session(spec, create_submissions(costs, volumes))
    assert session.lanes[0].weighted_mean == pytest.approx(
        np.average(costs, weights=volumes) / 100, rel=1e-12
    )


@pytest.mark.parametrize("is_first_session", [True, False])
def test_widely_spread_costs_get_wider_bands(is_first_session):
    costs = np.random.default_rng(0).integers(40_000, 600_000, (14, 100))
    spec, topic = create_protected_spec([RANGE] * 100), Topic(20, is_first_session=is_first_session)
    for _ in range(6):
        means = topic.run_session(spec, create_submissions(costs)).get_column("mean")
        assert np.isnan(means).mean() < 0.1
        assert np.nanmedian(np.abs(100 * means / costs.mean(axis=0) - 1)) < 0.05


@pytest.mark.parametrize(("mode", "noise"), [("protected", 0), ("protected", 0.01), ("exact", 0.01)])
@pytest.mark.parametrize("kind", SESSIONS)
def test_every_figure_follows_from_the_contributions(kind, mode, noise):
    table, topic = generate_table(lane_count=100), Topic()
    spec = table.create_spec(kind, mode, noise=0 if kind == "curve price" else noise)
    for _ in range(2):
        session = topic.run_session(spec, table.create_submissions(spec), [claim_maximum])
        liar = session.plan.get_last_layout(session.passes).create_extreme_contribution()
        lanes, contributions = msgspec.to_builtins(session.lanes), [liar, *session.list_contributions()]
        assert list(check_contributions(spec, 1000, lanes, contributions)) == []
        shifted = [
            replace(
                item,
                costs=item.costs * 1.5,
                slope_prices=None if item.slope_prices is None else item.slope_prices * 1.5,
            )
            for item in contributions
        ]
        assert len(list(check_contributions(spec, 1000, lanes, shifted))) > len(lanes) / 2


@pytest.mark.parametrize("liar", [claim_maximum, BandLiar(-1), BandLiar(1, True, True), BandLiar(-1, True)])
@pytest.mark.parametrize("noise", [0, 0.02])
def test_bounds_enclose_the_mean_of_the_honest_true_costs(liar, noise):
    generator = np.random.default_rng(0)
    costs = generate_costs(generator, 60, 200)
    costs[:3] = generator.choice([40_000, 600_000], 200)
    spec, topic = create_protected_spec([RANGE] * 200, noise=noise), Topic(62)
    for _ in range(3):
        session = topic.run_session(spec, create_submissions(costs), [liar] * 2)
        lower, upper, expected = (
            session.get_column("lower"),
            session.get_column("upper"),
            costs.mean(axis=0) / 100,
        )
        assert np.all((lower <= expected) & (expected <= upper))
        assert np.median(upper - lower) < 3000


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("kind", SESSIONS)
def test_influence_covers_what_one_liar_changes_in_a_session(kind, direction):
    table, topic = generate_table(lane_count=300), Topic()
    spec, name = table.create_spec(kind), SESSIONS[kind][0]
    submissions = table.create_submissions(spec)
    topic.run_session(spec, submissions)
    honest, attacked = (
        replace(topic).run_session(spec, submissions, liars) for liars in ([], [BandLiar(direction)])
    )
    shifts = np.abs(attacked.get_column(name) - honest.get_column(name))
    influences = attacked.get_column("influence" if name == "mean" else f"{name}_influence")
    assert np.nanmax(shifts / influences) <= (1.01 if kind in ("penalty price", "curve price") else 1 + 1e-9)
    assert np.nanmedian(influences / attacked.get_column(name)) < 0.08


@pytest.mark.parametrize("kind", ["weighted price", "penalty price", "curve price"])
@pytest.mark.parametrize("share", [0.95, 0.5])
def test_linked_prices_meet_their_constraint_even_outside_the_bands(kind, share):
    table, topic = generate_table(lane_count=40), Topic()
    limit = share * table.compute_statistic(kind).sum()
    constraint = Constraint({f"L{index}": 1 for index in range(len(table.ranges))}, max=limit)
    objective = msgspec.structs.replace(SESSIONS[kind][1]["objective"], constraints=(constraint,))
    spec = table.create_spec(kind, objective=objective)
    for _ in range(2):
        prices = topic.run_session(spec, table.create_submissions(spec)).get_column("price")
        assert prices.sum() == pytest.approx(limit, rel=1e-6)


def test_a_pass_whose_bands_missed_opens_nothing():
    spec, topic, costs = create_protected_spec([RANGE] * 20), Topic(20), generate_close_costs(15, 20)
    topic.run_session(spec, create_submissions(costs))
    costs[1:, 7] *= 2
    session = topic.run_session(spec, create_submissions(costs))
    assert [item.opened_groups.sum() for item in session.passes] == [0, 1, 20]
    assert session.lanes[7].mean == pytest.approx(costs[1:, 7].mean() / 100, rel=0.05)


def test_a_range_that_clamps_all_but_one_member_opens_no_mean():
    costs = generate_close_costs(15, 1)
    costs[0] = 140_000
    session = Topic(20).run_session(create_protected_spec([(400, 1500)]), create_submissions(costs))
    assert session.lanes[0].mean is None
    assert len(session.passes) <= MAX_PASS_COUNT
    assert not any(item.opened_groups.any() for item in session.passes[1:])


def test_a_lane_that_crosses_the_threshold_gets_its_band_without_another_pass():
    spec, topic, costs = create_protected_spec([RANGE] * 20), Topic(20), generate_close_costs(15, 20)
    present = np.ones(costs.shape, bool)
    present[3:, 0] = False
    topic.run_session(spec, create_submissions(costs, present=present))
    sessions = [topic.run_session(spec, create_submissions(costs)) for _ in range(2)]
    assert [len(item.passes) for item in sessions] == [1, 1]
    assert [item.lanes[0].mean for item in sessions] == [None, pytest.approx(1900, rel=0.03)]


def test_history_follows_names_and_ranges_through_other_catalogs_and_modes():
    spec, topic = create_protected_spec([RANGE] * 6), Topic(20)
    centers = np.arange(1, 7) * 80_000

    def list_searched_counts(lanes, costs, **fields):
        changed = msgspec.structs.replace(spec, lanes=tuple(lanes), **fields)
        session = topic.run_session(changed, create_submissions([costs] * 15, np.full((15, len(lanes)), 9)))
        assert session.get_column("mean") == pytest.approx(costs / changed.scale, rel=0.01)
        return [len(item.opened_groups) for item in session.passes[:-1]]

    lanes = spec.lanes
    assert list_searched_counts(lanes[:5], centers[:5], mode="exact") == []
    assert list_searched_counts(lanes[3::-1], centers[3::-1]) == []
    assert list_searched_counts(lanes, centers * 10, decimals=3) == [1]
    assert list_searched_counts([msgspec.structs.replace(lanes[0], max=900), lanes[1]], centers[:2]) == [1]
    assert list_searched_counts(lanes, centers, statistics=("mean", "weighted_mean"), max_volume=99) == [6]
    for _ in range(MAX_AGE):
        assert list_searched_counts(lanes[:4], centers[:4]) == []
    assert list_searched_counts(lanes, centers) == [2]


def test_only_the_first_session_of_an_alliance_has_no_noise():
    spec, submissions = create_protected_spec([RANGE] * 50), create_submissions(generate_close_costs(15, 50))
    plain = Topic(20).run_session(spec, submissions)
    session = Topic(20, is_first_session=False).run_session(spec, submissions)
    assert np.all(session.get_column("mean") != plain.get_column("mean"))
    assert len(set(session.get_column("count"))) > 2
    assert session.plan.describe_protections(session.passes).has_random_weights


def test_averaging_many_sessions_leaves_the_persistent_noise():
    spec, topic = create_protected_spec([RANGE] * 40), Topic(20)
    topic.run_session(spec, create_submissions(np.full((15, 40), 200_000)))
    layout = Plan(spec, 20, 5, topic.history, False).build_next_layout([])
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
    assert Plan(spec, 20, 5, b"", True).preview_limits(submission) == [
        Limit("L2", "cost", 7000, 6000),
        Limit("L0", "volume", 900, 500),
    ]
    topic.run_session(spec, create_submissions(np.full((14, 3), 200_000), np.full((14, 3), 16)))
    plan = Plan(spec, 20, 5, topic.history, False)
    limits = plan.preview_limits(submission)
    assert [(item.lane, item.field) for item in limits] == [("L1", "cost"), ("L2", "cost"), ("L0", "volume")]
    assert [item.limited for item in limits] == [2580, 2580, pytest.approx(20, abs=1)]
    contribution = plan.build_next_layout([]).compute_contribution(submission, bytes(32), b"secret")
    assert contribution.costs[2] == pytest.approx(258_000)
    assert contribution.volumes[0] in (0, pytest.approx(limits[2].limited))


@pytest.mark.parametrize("member_count", [9, 44, 1000, 1402, 100_000])
@pytest.mark.parametrize("end", ["minimum", "maximum"])
def test_no_sum_wraps_when_every_member_claims_an_extreme(member_count, end):
    summands = {
        "a": Summand.create_signed(10),
        "b": Summand(1),
        "c": Summand(9, -77),
        "d": Summand(35, -(5**14)),
    }
    vector = PackedVector(7, member_count, summands)
    values = {name: np.full(7, getattr(summand, end)) for name, summand in summands.items()}
    witness = vector.build_witness(Levels(np.arange(7) != 3, values))
    assert vector.circuit.is_satisfied(witness)
    total = combine_vectors([member_count], [vector.circuit.compute_output(witness)])
    assert vector.read_counts(total).tolist() == [member_count * (lane != 3) for lane in range(7)]
    for name, sums in vector.read_sums(total, np.ones(7, bool)).items():
        assert sums.tolist() == (member_count * values[name]).tolist()


def test_no_digit_can_be_forged():
    spec = create_protected_spec(
        [RANGE] * 3, statistics=STATISTIC_NAMES, max_volume=99, objective=Objective("quadratic", 3)
    )
    topic = Topic()
    topic.run_session(spec, create_submissions(generate_close_costs(9, 3), np.full((9, 3), 5)))
    layout = Plan(spec, 1000, 5, topic.history, False).build_next_layout([])
    witness = layout.create_extreme_witness()
    assert is_verified(layout.circuit, witness)
    for rows in witness.blocks:
        for row in rows:
            digit, row[0] = row[0], 2
            assert not layout.circuit.is_satisfied(witness)
            row[0] = digit
    witness.blocks[0][-2, 0] = 0  # Above the last bucket edge, but not above the one before it.
    assert not is_verified(layout.circuit, witness)


def test_results_and_history_are_bit_identical_on_every_machine():
    """Every node must derive the same layouts, also from stored outcomes, so a change needs a new version."""
    spec = create_protected_spec(
        [(400 - 90 * index, 6000 + index) for index in range(9)],
        statistics=STATISTIC_NAMES,
        max_volume=97,
        objective=Objective("quadratic", below_cost_penalty=3),
    )
    costs, topic, hasher = 160_000 + np.arange(17 * 9).reshape(17, 9) ** 3 % 70_001, Topic(), hashlib.sha256()
    for _ in range(3):
        lanes = topic.run_session(spec, create_submissions(costs, costs % 97 + 1)).lanes
        hasher.update(msgspec.json.encode(lanes) + topic.history)
    assert hasher.hexdigest()[:16] == "aed8eafd619a501c"
