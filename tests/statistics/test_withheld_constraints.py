"""A constraint holds on the published prices, or the result says that it does not apply."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from peermean.crypto.field import encode_vector, sum_vectors
from peermean.errors import InvalidInputError
from peermean.frozen.statistics.spec import decode_encoded_spec as decode_frozen_spec
from peermean.frozen.statistics.version2.session import FinishedSession
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.plan import PassTotals, Plan
from peermean.statistics.pricing.constraints import PriceConstraints
from peermean.statistics.pricing.joint_problem import decode_solution
from peermean.statistics.protected.history import History
from peermean.statistics.spec import Constraint, Coupling, Objective, SessionSpec, encode_spec
from peermean.statistics.validation import validate_spec, verify_encoded_spec
from peermean.testing.reference import compute_linked_prices
from tests.statistics.support import compute_vector, create_submissions, get_column, open_groups

COSTS = [200_000, 300_000, 250_000, 100_000, 150_000, 400_000]


def create_price_spec(default_prices=(None,) * 3, penalty=1, **objective_fields):
    lanes = [LaneSpec(f"L{index}", 400, 6000, {}, price) for index, price in enumerate(default_prices)]
    objective = Objective("quadratic", penalty, **objective_fields)
    return SessionSpec("topic", "period", lanes, statistics=(), objective=objective, mode="exact")


class PriceSession:
    """Eight members have `COSTS`, but only two serve the `withheld_lanes`."""

    def __init__(self, spec, withheld_lanes=(2,), history=b""):
        plan = Plan(verify_encoded_spec(encode_spec(spec), 1000), 1000, 5, history, 0)
        present = np.ones((8, spec.lane_count), bool)
        present[2:, list(withheld_lanes)] = False
        costs = np.minimum(COSTS[: spec.lane_count], spec.maximums)
        submissions = create_submissions(np.tile(costs, (8, 1)), None, present)
        vectors = [compute_vector(plan.layout, item, seed) for seed, item in enumerate(submissions)]
        opened = open_groups(plan.layout, sum_vectors(vectors))
        self.layout, self.sums = plan.layout, (opened.total, opened.opened_groups)
        self.proposal = plan.layout.propose_prices(*self.sums)
        assert plan.layout.check_prices(*self.sums, self.proposal)
        totals = PassTotals(*self.sums)
        self.lanes = plan.decode_lanes(totals, 2, self.proposal)
        self.prices = get_column(self.lanes, "price")
        self.protections = plan.describe_protections(totals, self.proposal)
        self.history = plan.summarize_history(totals, 8, self.proposal)


def compute_prices(penalty=1, **objective_fields):
    """Lane L2 is withheld. Return the prices of L0 and L1, and the rows that do not apply."""
    session = PriceSession(create_price_spec(penalty=penalty, **objective_fields))
    return session.prices[:2], list(session.protections.unapplied_constraints)


def create_budget(limit):
    return (Constraint({"L0": 1, "L1": 1, "L2": 1}, max=limit),)


@pytest.mark.parametrize("penalty", [1, 3])
def test_constraint_with_a_withheld_lane_is_reported_and_moves_no_price(penalty):
    prices, unapplied = compute_prices(
        penalty, constraints=(Constraint({"L0": 1, "L1": 1, "L2": 1}, max=4000),)
    )
    assert unapplied == ["constraints[0]"]
    assert prices == pytest.approx(compute_prices(penalty)[0], rel=0.01)


def test_other_constraints_still_hold():
    constraints = (Constraint({"L0": 1, "L2": 1}, max=1000), Constraint({"L0": 1, "L1": 1}, max=4800))
    prices, unapplied = compute_prices(constraints=constraints)
    assert unapplied == ["constraints[0]"]
    assert prices == pytest.approx([1900, 2900])


def test_withheld_coupling_lane_has_the_price_of_its_published_terms():
    prices, unapplied = compute_prices(
        couplings=(Coupling("L2", {"L0": 1, "L1": 1}),), constraints=(Constraint({"L2": 1}, max=4800),)
    )
    assert unapplied == []
    assert prices == pytest.approx([1900, 2900])


@pytest.mark.parametrize("penalty", [1, 3])
def test_withheld_lane_enters_at_its_default_price(penalty):
    session = PriceSession(create_price_spec([999, None, 1200], penalty, constraints=create_budget(6000)))
    assert session.prices[:2].sum() == pytest.approx(4800)
    assert np.isnan(session.prices[2])
    assert session.protections.unapplied_constraints == ()
    assert session.protections.substitute_prices == {"L2": 1200}


def test_last_published_price_has_precedence_in_every_later_period():
    spec = create_price_spec([None, None, 1200], constraints=create_budget(7200))
    session = PriceSession(spec, withheld_lanes=())
    assert session.prices == pytest.approx([1900, 2900, 2400])
    for _ in range(3):
        session = PriceSession(spec, history=session.history)
        assert session.prices[:2] == pytest.approx([1900, 2900])
        assert session.protections.substitute_prices == pytest.approx({"L2": 2400})


def test_substitute_is_limited_to_the_bounds_of_its_lane():
    constraints = (*create_budget(6000), Constraint({"L2": 1}, min=1400))
    session = PriceSession(create_price_spec([None, None, 1200], constraints=constraints))
    assert session.prices[:2] == pytest.approx([1800, 2800])


def test_withheld_coupling_lane_with_known_terms_is_not_substituted():
    couplings = (Coupling("L2", {"L0": 1, "L1": 1}),)
    session = PriceSession(create_price_spec([None, None, 1200], couplings=couplings))
    assert session.prices[:2] == pytest.approx([2000, 3000])
    assert session.protections.substitute_prices == {}


NESTED_COUPLINGS = (Coupling("L3", {"L2": 0.5}), Coupling("L2", {"L0": 1, "L1": 1}))


@pytest.mark.parametrize("default_price", [None, 1200])
@pytest.mark.parametrize("couplings", [NESTED_COUPLINGS, NESTED_COUPLINGS[::-1]])
def test_nested_couplings_of_withheld_lanes_apply_in_any_order(couplings, default_price):
    constraints = (Constraint({"L3": 1}, max=2400),)
    spec = create_price_spec([None, None, None, default_price], couplings=couplings, constraints=constraints)
    session = PriceSession(spec, withheld_lanes=(2, 3))
    assert session.prices[:2] == pytest.approx([1900, 2900])
    assert (session.protections.unapplied_constraints, session.protections.substitute_prices) == ((), {})


def test_cyclic_couplings_of_withheld_lanes_do_not_apply():
    couplings = (Coupling("L1", {"L2": 1, "L0": 1}), Coupling("L2", {"L1": 1, "L0": -1}))
    session = PriceSession(create_price_spec(couplings=couplings), withheld_lanes=(1, 2))
    assert session.protections.unapplied_constraints == ("couplings[0]", "couplings[1]")


def test_outcome_format_2_resolves_couplings_in_the_listed_order():
    spec = create_price_spec([None] * 4, couplings=NESTED_COUPLINGS)
    total, opened_groups = PriceSession(spec, withheld_lanes=(2, 3)).sums
    passes = [(encode_vector(total), np.packbits(opened_groups).tobytes())]
    protections = FinishedSession(
        decode_frozen_spec(encode_spec(spec)), 1000, 5, b"", passes, 0
    ).describe_protections()
    assert protections.unapplied_constraints == ("couplings[0]",)


def test_only_the_row_that_a_substitute_makes_infeasible_does_not_apply():
    constraints = (Constraint({"L0": 1, "L2": 1}, max=1500), *create_budget(6000))
    session = PriceSession(create_price_spec([None, None, 1200], constraints=constraints))
    assert session.protections.unapplied_constraints == ("constraints[0]",)
    assert session.prices[:2] == pytest.approx([1900, 2900])


def test_rows_that_are_infeasible_together_do_not_affect_one_that_shares_only_a_substitute():
    constraints = (
        Constraint({"L0": 1, "L2": -1}, min=0),
        Constraint({"L0": 1, "L3": -1}, max=0),
        Constraint({"L0": 1, "L1": 1}, max=4800),
        Constraint({"L2": 1, "L4": 1, "L5": 1}, max=3200),
    )
    spec = create_price_spec([None, None, 1200, 1100, None, 1000], constraints=constraints)
    session = PriceSession(spec, withheld_lanes=(2, 3, 5))
    assert session.protections.unapplied_constraints == ("constraints[0]", "constraints[1]")
    assert session.protections.substitute_prices == {"L2": 1200, "L5": 1000}
    assert session.prices[[0, 1, 4]] == pytest.approx([1900, 2900, 1000])


@pytest.mark.parametrize("multiplier", [None, 0, 1, -1, 1e30, -1e30, 1e-320, -1e-320])
@pytest.mark.parametrize("limits", [{"max": 6000}, {"min": 9000}])
def test_proposal_cannot_drop_a_feasible_row(multiplier, limits):
    constraints = (Constraint({"L0": 1, "L1": 1, "L2": 1}, **limits),)
    spec = create_price_spec([None, None, 1200], constraints=constraints)
    session, unconstrained = PriceSession(spec), PriceSession(create_price_spec(constraints=constraints))
    forged = replace(
        decode_solution(PriceConstraints(spec), unconstrained.proposal),
        farkas_multipliers=None if multiplier is None else np.array([multiplier]),
    )
    assert not session.layout.check_prices(*session.sums, forged.to_bytes())


def test_every_random_row_holds_or_is_named():
    generator, certificate_count = np.random.default_rng(1), 0
    for _ in range(150):
        feasible_prices, constraints = generator.uniform(500, 5900, 6), []
        for _ in range(generator.integers(1, 5)):
            lanes = generator.choice(6, generator.integers(2, 4), replace=False)
            coefficients = generator.choice([-1, 1], len(lanes)) * generator.uniform(0.3, 3, len(lanes))
            value, slack = float(coefficients @ feasible_prices[lanes]), int(generator.choice([0, 50, 2000]))
            terms = dict(zip((f"L{lane}" for lane in lanes), coefficients.tolist(), strict=True))
            constraints.append(Constraint(terms, value - slack, value + slack))
        spec = create_price_spec(generator.uniform(400, 6000, 6).tolist(), constraints=tuple(constraints))
        session = PriceSession(spec, generator.choice(6, 2, replace=False))
        prices = (
            dict(zip(spec.lane_names, session.prices, strict=True)) | session.protections.substitute_prices
        )
        for index, row in enumerate(constraints):
            if f"constraints[{index}]" not in session.protections.unapplied_constraints:
                value = sum(coefficient * prices[name] for name, coefficient in row.terms.items())
                assert row.min - 0.001 <= value <= row.max + 0.001
        expected = compute_linked_prices(spec, 1.0 * ~np.isnan(session.prices), np.array(COSTS, float)) / 100
        if not np.isnan(expected).all():
            assert session.prices == pytest.approx(expected, nan_ok=True)
        solution = decode_solution(PriceConstraints(spec), session.proposal)
        certificate_count += solution.farkas_multipliers is not None
    assert certificate_count >= 10


def test_default_price_survives_encoding_and_must_be_in_the_range():
    spec = create_price_spec([None, 400, 1234.56])
    assert list(verify_encoded_spec(encode_spec(spec), 10).lanes) == list(spec.lanes)
    with pytest.raises(InvalidInputError, match=r"lane 'L1'.* excludes default_price 6001"):
        validate_spec(create_price_spec([None, 6001]), 10)


@pytest.mark.parametrize("prices", [[500.0], [np.nan] * 3, [500.0, 500.0, -np.nan], []])
def test_malformed_default_prices_are_rejected(prices):
    fields = msgspec.msgpack.decode(encode_spec(create_price_spec()))
    with pytest.raises(ValueError, match=r"not canonical|default prices for 3 ranges"):
        verify_encoded_spec(msgspec.msgpack.encode([*fields, b"", np.array(prices).tobytes()]), 10)


def test_cycle_among_other_couplings_leaves_no_feasible_constraint_unapplied():
    terms = {"L5": {"L4": 1, "L3": 1}, "L4": {"L0": 1, "L3": 1}, "L1": {"L2": 1}, "L2": {"L1": 1}}
    couplings = tuple(Coupling(lane, item) for lane, item in terms.items())
    spec = create_price_spec(
        [None] * 6, couplings=couplings, constraints=(Constraint({"L5": 1, "L0": 1}, max=3000),)
    )
    assert 2 * PriceSession(spec, withheld_lanes=(4, 5)).prices[[0, 3]].sum() == pytest.approx(3000)


def test_cycle_of_withheld_lanes_keeps_a_substitute_and_absorbs_no_constraint():
    couplings = (Coupling("L2", {"L3": 1}), Coupling("L3", {"L2": 1}))
    spec = create_price_spec([None, None, 1200, 1200], couplings=couplings, constraints=create_budget(6000))
    assert PriceSession(spec, withheld_lanes=(2, 3)).prices[:2] == pytest.approx([1900, 2900])


@pytest.mark.parametrize(
    ("earlier_maximums", "expected"),
    [([6500], 2500), ([6000, 500], 2500), ([6500, 500], 2500), ([500, 6500], 2500), ([2400], 2400)],
)
def test_substitute_is_the_last_price_that_no_range_has_cut(earlier_maximums, expected):
    history, spec = b"", create_price_spec()
    for maximum in earlier_maximums:
        lanes = (*spec.lanes[:2], LaneSpec("L2", 400, maximum))
        history = PriceSession(msgspec.structs.replace(spec, lanes=lanes), (), history).history
    for _ in range(14):
        session = PriceSession(create_price_spec(constraints=create_budget(6000)), history=history)
        history = session.history
        assert session.protections.substitute_prices == pytest.approx({"L2": expected})


@pytest.mark.parametrize("constraints", [(Constraint({"L2": 1}, max=500),), create_budget(1500)])
def test_substitute_is_free_of_other_constraints(constraints):
    earlier = PriceSession(create_price_spec(constraints=constraints), ())
    session = PriceSession(create_price_spec(constraints=create_budget(6000)), history=earlier.history)
    assert earlier.prices[2] < 501
    assert session.protections.substitute_prices == pytest.approx({"L2": 2500})


@pytest.mark.parametrize(("withheld_count", "unlisted_count"), [(0, 14), (14, 1), (0, 270)])
def test_last_published_price_outlives_the_band_of_its_lane(withheld_count, unlisted_count):
    spec = create_price_spec([None, None, 1200], constraints=create_budget(9000))
    history = PriceSession(spec, ()).history
    for _ in range(withheld_count):
        history = PriceSession(spec, history=history).history
    plan_spec, ones = create_price_spec([None] * 2), np.ones(2, bool)
    for _ in range(unlisted_count):
        stored = History(plan_spec, history)
        history = stored.encode_update(stored.read_bands(), ones)
    assert not History(spec, history).read_bands().has_band[2]
    assert PriceSession(spec, history=history).protections.substitute_prices == pytest.approx({"L2": 2500})


def test_ranges_that_keep_changing_leave_no_growing_history():
    spec, histories = create_price_spec(), [b""]
    for maximum in range(6000, 6020):
        lanes = (*spec.lanes[:2], LaneSpec("L2", 400, maximum))
        histories.append(PriceSession(msgspec.structs.replace(spec, lanes=lanes), (), histories[-1]).history)
    assert len(histories[-1]) == len(histories[-5])
