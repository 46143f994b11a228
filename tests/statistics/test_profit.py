"""Profit sessions without the protocol: accuracy, the answers' privacy, and the rules for a specification."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.errors import InvalidInputError
from peermean.membership.policy import SessionPolicy
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.policy import check_policy
from peermean.statistics.profit.fleet import Fleet, FleetLane, differentiate_cost
from peermean.statistics.profit.search import CAP_LEVEL, NOISE_CAPS, PriceSearch
from peermean.statistics.results import LaneResult, SessionResult
from peermean.statistics.spec import Constraint, Objective, SessionSpec, encode_spec
from peermean.statistics.submission import Submission, validate_submission
from peermean.statistics.validation import validate_spec, verify_encoded_spec
from peermean.testing.fleet_market import FleetMarket
from peermean.testing.profit_passes import run_passes
from peermean.testing.topic import Topic

LANES = [LaneSpec(name, 1000, 5000) for name in ("A-B", "B-A", "A-C")]
SPEC = SessionSpec("profit", "2027-01", LANES, max_volume=1000, objective=Objective("profit", pass_count=4))
FLEET = Fleet([FleetLane("A-B", 1500, 40, 2200, 3)])


def create_search(spec=SPEC, member_count=20):
    """The last lane is withheld."""
    lanes = [
        LaneResult("A-B", 17, starting_price=2000.0, starting_weight=1700.0),
        LaneResult("B-A", 17, starting_price=3000.0, starting_weight=1700.0),
        LaneResult("A-C", 2, starting_price=None, starting_weight=None),
    ]
    names = [f"member-{index}" for index in range(member_count)]
    return PriceSearch.from_first_pass(spec, SessionResult("0" * 64, "", "", names, {}, lanes), names, 1)


def apply_sums(search, caps, member_count=20):
    lanes = [LaneResult("", member_count, CAP_LEVEL * value / member_count) for value in caps]
    return search.apply_pass(SessionResult("1" * 64, "", "", [""] * member_count, {}, lanes))


def test_passes_lose_under_3_percent_of_the_profit_with_absent_members():
    losses = []
    for seed in range(201, 205):
        market = FleetMarket(16, 2000, 0.75, seed)
        spec, optimum = market.create_spec("1", Objective("profit", pass_count=6)), market.solve_centrally()
        search = run_passes(spec, list(map(market.create_fleet, range(16))), seed, absent_share=0.05)
        prices = market.compute_unlinked_prices(), search.iterates[0], search.compute_prices()
        losses.append([market.compute_lost_share(item, optimum) for item in prices])
    unlinked, first, last = np.mean(losses, axis=0)
    assert unlinked > 0.15
    assert last <= 0.03 < first


def test_preferred_prices_give_the_gradient_of_the_independent_profit():
    market = FleetMarket(3, 20, 0.75, seed=1)
    spec, prices, gradient = (
        market.create_spec("1", Objective("profit")),
        1.1 * market.current_prices,
        np.zeros(20),
    )
    for fleet in map(market.create_fleet, range(3)):
        indexes, columns = fleet.find_lane_indexes(spec), fleet.columns
        preferred = fleet.compute_preferred_prices(
            fleet.compute_marginal_costs(fleet.compute_loads(prices[indexes]))
        )
        slopes = columns["volume"] * columns["elasticity"] / columns["price"]
        gradient[indexes] += 2 * slopes * (preferred - prices[indexes])
    assert gradient == pytest.approx(market.compute_profit(prices)[1])


def test_function_gives_the_input_of_the_equal_rows():
    fleet = Fleet([FleetLane("A-B", 1500, 40, 2200, 3, 700), FleetLane("B-A", 1400, 20, 1900, 2, 700)])
    with_rows = replace(fleet, capacity=41_000, capacity_cost=0.6).create_submission(SPEC)
    with_function = fleet.create_submission(
        SPEC, lambda loads: 0.6 * 1230 * np.logaddexp(0, (700 * loads.sum() - 41_000) / 1230)
    )
    assert with_function.unrounded_costs == pytest.approx(with_rows.unrounded_costs)
    assert (with_rows.costs > fleet.create_submission(SPEC).costs)[:2].all()
    assert Fleet.from_bytes(Submission.from_bytes(with_function.to_bytes()).fleet).has_function
    with pytest.raises(InvalidInputError, match="not finite"):
        differentiate_cost(lambda loads: np.nan, [1.0])


def test_first_pass_claims_no_price_and_no_margin():
    lane = Topic().run_session(SPEC, [FLEET.create_submission(SPEC)] * 12).lanes[0]
    assert lane.starting_price == pytest.approx((1500 + 2200 * 4 / 3) / 2, rel=0.08)
    assert not [name for name in msgspec.to_builtins(lane) if name.startswith("price")]


def test_later_pass_opens_the_same_count_on_served_and_unserved_lanes():
    search = create_search()
    answer = search.compute_answer(FLEET, b"secret", 0.04)
    assert answer.costs[0] > 0
    assert not answer.costs[1:].any()
    lanes = Topic().run_session(search.create_pass_spec(), [answer] * 15).lanes
    assert [lane.count for lane in lanes] == [15, 15, 0]


@pytest.mark.parametrize("member_count", [5, 20, 900])
def test_noise_of_the_fewest_members_reaches_its_deviation_on_unserved_lanes(member_count):
    spec = create_search(member_count=member_count).create_pass_spec()
    spec = replace(spec, lanes=[LaneSpec(str(index), -CAP_LEVEL, CAP_LEVEL) for index in range(1000)])
    answers = [Submission(np.ones(1000, bool), np.zeros(1000, np.int64))] * spec.later_pass.min_input_count
    means = Topic(contributor_threshold=1).run_session(spec, answers).get_column("mean")
    assert np.std(len(answers) * means) > 0.92 * NOISE_CAPS * CAP_LEVEL


def test_answer_is_capped_and_has_the_persistent_factor():
    search, large_fleet = create_search(), Fleet([FleetLane("A-B", 1500, 4e6, 2200, 3)])
    assert search.compute_answer(large_fleet, b"secret", 0.04).costs[0] == CAP_LEVEL
    levels = [search.compute_answer(FLEET, bytes([index // 2]), 0.04).costs[0] for index in range(20)]
    assert levels[::2] == levels[1::2]
    assert len(set(levels)) > 5


def test_steps_are_pinned_because_stored_sessions_derive_their_prices_from_them():
    search = apply_sums(apply_sums(create_search(), [8.5, 17, 0]), [-8.5, 17, 0])
    assert np.array(search.iterates)[:, :2] == pytest.approx(
        np.array([[2000, 3000], [2120, 3360], [2035.2, 3763.2]])
    )
    assert not search.is_complete
    search = apply_sums(search, [0, 1000, 0], member_count=15)  # The absent quarter prefers 2,000.
    assert search.is_complete
    assert search.compute_prices() == pytest.approx(
        [2035.2 - 2.3466667, (3763.2 + 4800) / 2, np.nan], nan_ok=True
    )


def test_prices_keep_a_constraint_on_one_lane():
    objective = Objective("profit", constraints=(Constraint({"A-B": 1}, max=2050),), pass_count=2)
    assert (
        apply_sums(create_search(replace(SPEC, objective=objective)), [17, 0, 0]).compute_prices()[0] == 2050
    )


def test_constraint_cannot_turn_the_answers_into_a_count_of_members():
    """At the fixed price, every member that serves the lane would answer with a whole cap."""
    objective = Objective("profit", constraints=(Constraint({"A-B": 1}, max=1000),))
    spec, free_spec = replace(SPEC, objective=objective), replace(SPEC, objective=Objective("profit"))
    search, free_search = (run_passes(item, [FLEET] * 12, seed=1) for item in (spec, free_spec))
    answer, free_answer = (item.compute_answer(FLEET, b"secret", 0.0) for item in (search, free_search))
    assert answer.costs[0] == free_answer.costs[0]
    assert abs(answer.costs[0]) < CAP_LEVEL / 2
    assert search.compute_prices()[0] == 1000
    assert search.compute_loads(FLEET) == FLEET.compute_loads(np.array([1000.0]))


def test_price_leaves_a_constraint_that_binds_only_at_the_start():
    objective = Objective("profit", constraints=(Constraint({"A-B": 1}, min=2100),), pass_count=2)
    search = create_search(replace(SPEC, objective=objective))
    assert search.compute_pass_prices(0)[0] == 2100
    assert apply_sums(search, [17, 0, 0]).compute_prices()[0] == pytest.approx(2240)


def test_lane_with_one_answering_member_still_moves():
    """The contributor threshold applies only to the first pass. The noise hides the answer instead."""
    search = create_search()
    others = [search.compute_answer(Fleet([FleetLane("B-A", 1500, 40, 2200, 3)]), b"", 0.04)] * 14
    lanes = (
        Topic()
        .run_session(search.create_pass_spec(), [search.compute_answer(FLEET, b"", 0.04), *others])
        .lanes
    )
    assert (lanes[0].count, lanes[0].withheld_reason or None) == (15, None)


def test_one_liar_raises_the_lost_profit_to_under_5_percent():
    losses = []
    for seed in (211, 212):
        market = FleetMarket(16, 2000, 0.75, seed)
        spec, fleets = market.create_spec("1", Objective("profit")), list(map(market.create_fleet, range(16)))
        search = run_passes(spec, fleets, seed, [np.ones(2000)], absent_share=0.05)
        losses.append(market.compute_lost_share(search.compute_prices(), market.solve_centrally()))
    assert max(losses) < 0.05


def test_default_policy_allows_a_later_pass_but_no_other_exact_session():
    spec = verify_encoded_spec(encode_spec(create_search().create_pass_spec()), 20)
    check_policy(spec, SessionPolicy(), 20)
    with pytest.raises(InvalidInputError, match="allow_exact"):
        check_policy(replace(spec, later_pass=None), SessionPolicy(), 20)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"objective": Objective("profit", pass_count=31)}, "pass_count must be between 1 and 30"),
        ({"objective": Objective("profit", pass_seconds=0)}, "pass_seconds"),
        ({"objective": Objective("quadratic", pass_count=3)}, "only to a profit objective"),
        (
            {"objective": Objective("profit", constraints=(Constraint({"A-B": 1, "B-A": 1}, max=9),))},
            "one lane",
        ),
        ({"mode": "exact"}, "needs a protected session"),
        ({"max_volume": None}, "needs max_volume"),
        ({"lanes": [LaneSpec("A-B", 0, 10)]}, "positive min"),
        (
            {"later_pass": replace(create_search().create_pass_spec().later_pass, first_session="x")},
            "session ids",
        ),
        (
            {"later_pass": replace(create_search().create_pass_spec().later_pass, members=())},
            "number of members",
        ),
    ],
)
def test_invalid_specification_is_rejected(fields, message):
    with pytest.raises(InvalidInputError, match=message):
        validate_spec(replace(SPEC, **fields), 20)


def test_input_needs_a_fleet_and_no_range_rejects_its_preferred_price():
    submission = Fleet([FleetLane("A-B", 4900, 40, 4950, 0.5)]).create_submission(SPEC)
    assert submission.costs[0] > SPEC.maximums[0]
    validate_submission(SPEC, submission)
    with pytest.raises(InvalidInputError, match="must derive from a Fleet"):
        validate_submission(SPEC, Submission(submission.present, submission.costs, submission.volumes))
