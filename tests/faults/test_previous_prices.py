"""The history checker accepts a substitute price only if the topic's results explain it."""

import json

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.protocol.sessions.contributions import OpenedSession
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.protected.history import History as BandHistory
from peermean.statistics.protected.substitutes import SubstituteRule
from peermean.statistics.spec import Constraint, Objective, decode_spec
from peermean.statistics.submission import Submission
from peermean.testing.history import History
from peermean.testing.lane_checks import PublishedLanes
from peermean.testing.previous_prices import find_previous_prices
from peermean.testing.reference import extract_rows
from peermean.testing.simulator import Simulation
from tests.faults.test_history import ROSTER

SPEC = decode_spec(
    json.dumps(
        {
            "topic": "prices",
            "period": "4",
            "mode": "exact",
            "statistics": [],
            "lanes": [{"lane": name, "min": 100, "max": 5000} for name in ("A", "B")],
            "objective": {"type": "quadratic", "constraints": [{"terms": {"A": 1, "B": 1}, "max": 3000}]},
        }
    ).encode()
)
ROWS = np.array([[0, 2800 * SPEC.scale, 1]] * 5)
EARLIER_RESULTS = [
    ("first", "prices", None, 1100.0),
    ("second", "prices", "first", 1200.0),
    ("concurrent", "prices", "first", 1300.0),
    ("withheld", "prices", "second", None),
    ("unrelated", "prices", None, 1500.0),
    ("first withheld", "prices", None, None),
    ("foreign", "other topic", None, 1400.0),
]


def list_failed_checks(history_id, substitute, concurrent_ids=()):
    """Check a result in which lane B is withheld, and lane A has the price that `substitute` implies."""
    history = History(ROSTER, {})
    for session_id, topic, earlier_id, price in EARLIER_RESULTS:
        lanes = [{"lane": "B", "price": price}]
        earlier = {"id": session_id, "topic": topic, "history_session": earlier_id, "lanes": lanes}
        history.record_session(session_id, SPEC)
        history.record_result(0, session_id, json.dumps(earlier).encode())
    history.record_session("last", SPEC)
    history.sessions["last"].concurrent_ids = concurrent_ids
    protections = {"substitute_prices": {"B": substitute}} if substitute else {}
    result = {"id": "last", "topic": "prices", "history_session": history_id, "protections": protections}
    price = 3000 - substitute if substitute else 2800
    lanes = [{"lane": "A", "count": 5, "price": price, "price_tolerance": 0}, {"lane": "B", "count": 0}]
    published = PublishedLanes(ROSTER, SPEC, lanes, find_previous_prices(history, SPEC, result))
    return [check for check, _ in published.check_exactness(ROWS)]


@pytest.mark.parametrize(("history_id", "substitute"), [(None, None), ("first", 1100), ("withheld", 1200)])
def test_last_published_price_is_accepted(history_id, substitute):
    assert list_failed_checks(history_id, substitute) == []


@pytest.mark.parametrize(
    ("history_id", "substitute"),
    [("second", None), ("second", 1100), ("second", 1250), ("second", 1400), (None, 1200)],
)
def test_other_substitute_is_reported(history_id, substitute):
    assert list_failed_checks(history_id, substitute) == ["exactness"]


@pytest.mark.parametrize(
    ("history_id", "substitute", "is_accepted"),
    [
        ("second", 1300, True),
        ("second", 1200, True),
        ("second", 1100, False),
        ("second", 1500, False),
        ("first", 1100, False),
        ("first withheld", 1300, True),
        ("first withheld", 1100, False),
        ("first withheld", None, False),
    ],
)
def test_only_the_last_prices_of_merged_histories_are_accepted(history_id, substitute, is_accepted):
    assert list_failed_checks(history_id, substitute, ("concurrent",)) == (
        [] if is_accepted else ["exactness"]
    )


@pytest.mark.parametrize("later_mode", ["protected", "exact"])
@pytest.mark.parametrize("substitute", [1500, 1900, 2000, 2100, 2500])
def test_substitute_follows_only_the_median_move_of_a_protected_session(later_mode, substitute):
    names = ["B", *(f"lane {index}" for index in range(11))]
    spec = replace(SPEC, lanes=[LaneSpec(name, 100, 5000) for name in names], mode=later_mode)
    spec = replace(spec, objective=Objective("quadratic"))
    history = History(ROSTER, {})
    for session_id, earlier_id, prices in [
        ("first", None, dict.fromkeys(names, 1000)),
        ("later", "first", dict(zip(names[1:], range(1900, 2101, 20), strict=True))),
    ]:
        lanes = [{"lane": name, "price": price} for name, price in prices.items()]
        earlier = {"id": session_id, "topic": "prices", "history_session": earlier_id, "lanes": lanes}
        history.record_session(session_id, spec)
        history.record_result(0, session_id, json.dumps(earlier).encode())
    history.record_session("last", SPEC)
    protections = {"substitute_prices": {"B": substitute}}
    result = {"id": "last", "topic": "prices", "history_session": "later", "protections": protections}
    expected_price = 2000 if later_mode == "protected" else 1000
    assert find_previous_prices(history, SPEC, result)[1] == expected_price * SPEC.scale


class SimulatedTopic:
    """Runs sessions of 12 members, and records their results and outcomes."""

    def __init__(self, seed):
        self.simulation = Simulation(12, seed=seed)
        self.history = History(self.simulation.roster, {})

    def run_session(self, spec, costs, is_served):
        """Return the result, the checker's substitutes, and the failed checks if `spec` is exact."""
        simulation, spec = self.simulation, replace(spec, period=str(len(self.history.sessions)))
        session_id = simulation.announce(spec)
        offsets = len(self.history.sessions) + np.arange(12)
        submissions = [
            Submission(is_served, (spec.scale * (costs + item)).astype(np.int64)) for item in offsets
        ]
        for member, submission in enumerate(submissions):
            simulation.submit(member, session_id, submission, allow_repeat=spec.mode == "exact")
        simulation.run_for(1)
        simulation.close(session_id)
        simulation.wait_until_final(session_id, range(12))
        body = msgspec.json.encode(simulation.get_result(0, session_id))
        self.history.record_session(session_id, spec)
        self.history.record_result(0, session_id, body)
        self.history.record_outcome(session_id, simulation.nodes[0].engine.owner.get_outcome(session_id))
        result = json.loads(body)
        substitutes = find_previous_prices(self.history, spec, result)
        published = PublishedLanes(simulation.roster, spec, result["lanes"], substitutes)
        failures = published.check_exactness(np.vstack(list(map(extract_rows, submissions))))
        return result, substitutes, [check for check, _ in failures] if spec.mode == "exact" else []


def run_changed_budget(budget):
    """The first budget of 3,000 halves both prices. Lane B is then withheld, and its optimum is 3,005.5."""
    topic, costs = SimulatedTopic(seed=1), np.array([3000, 3000])
    topic.run_session(SPEC, costs, np.array([True, True]))
    objective = Objective("quadratic", constraints=(Constraint({"A": 1, "B": 1}, max=budget),))
    return topic.run_session(replace(SPEC, objective=objective), costs, np.array([True, False]))


def test_constraint_that_the_free_optimum_makes_infeasible_may_be_unapplied():
    result, substitutes, failed_checks = run_changed_budget(2900)
    assert result["protections"]["unapplied_constraints"] == ["constraints[0]"]
    assert substitutes[1] == pytest.approx(3005.5 * SPEC.scale)
    assert failed_checks == []


@pytest.mark.parametrize(("factor", "budget"), [(1, 5000), (1.01, 5000), (1.6, 4500)])
def test_wrong_substitute_after_a_change_of_constraints_is_reported(monkeypatch, factor, budget):
    """The last one makes the budget infeasible, so the result lists no substitute."""
    compute_substitutes = SubstituteRule.compute_substitutes
    monkeypatch.setattr(
        SubstituteRule, "compute_substitutes", lambda *items: factor * compute_substitutes(*items)
    )
    assert run_changed_budget(budget)[2] == ([] if factor == 1 else ["exactness"])


def test_replay_gives_the_substitutes_of_a_random_topic():
    """The market, the budget, the mode and the ranges of two lanes change between the sessions."""
    topic, generator = SimulatedTopic(seed=2), np.random.default_rng(2)
    costs, compared_count = generator.uniform(1500, 2500, 20), 0
    for _ in range(10):
        costs = costs * generator.choice([0.8, 1, 1.25])
        maximums = np.append(generator.choice([1500, 20_000], 2, p=[0.2, 0.8]), [20_000] * 18)
        lanes = [LaneSpec(f"L{index}", 100, maximum) for index, maximum in enumerate(maximums.tolist())]
        budget = Constraint({item.lane: 1 for item in lanes[:6]}, max=int(generator.choice([8000, 14_000])))
        spec = replace(SPEC, lanes=lanes, objective=Objective("quadratic", constraints=(budget,)))
        spec = replace(spec, mode=str(generator.choice(["exact", "protected"], p=[0.25, 0.75])))
        is_served = np.append(generator.random(6) < 0.55, [True] * 14)
        result, substitutes, failed_checks = topic.run_session(
            spec, np.minimum(costs, maximums - 30), is_served
        )
        opened = OpenedSession(topic.simulation.roster, topic.history.sessions[result["id"]].outcome)
        expected = opened.layout.previous_prices[~is_served]
        assert substitutes[~is_served] == pytest.approx(expected, nan_ok=True)
        assert failed_checks == []
        compared_count += np.isfinite(expected).sum()
    assert compared_count >= 10


def test_replay_gives_a_price_that_was_withheld_as_unstable():
    topic, costs = SimulatedTopic(seed=1), np.array([4000] * 5 + [300])
    lanes = [LaneSpec(f"L{index}", 100, 20_000) for index in range(6)]
    budget = Constraint({item.lane: 1 for item in lanes}, max=19_700)
    spec = replace(
        SPEC, lanes=lanes, mode="protected", objective=Objective("quadratic", constraints=(budget,))
    )
    first, *_ = topic.run_session(spec, costs, np.ones(6, bool))
    assert first["lanes"][5]["withheld_reason"] == "unstable_price"
    second, substitutes, _ = topic.run_session(spec, costs, np.arange(6) < 5)
    expected = first["protections"]["substitute_prices"]["L5"]
    assert substitutes[5] / SPEC.scale == pytest.approx(expected)
    assert second["protections"]["substitute_prices"]["L5"] == pytest.approx(expected)


PENALTY_SPEC = replace(SPEC, objective=Objective("quadratic", below_cost_penalty=3))
MEAN_SPEC = replace(SPEC, statistics=("mean",), objective=None)
RANKS_SPEC = replace(SPEC, statistics=("mean", "trimmed_mean"), objective=None)


def run_changed_penalty(*earlier_specs):
    """Run `earlier_specs` with rising costs, and then `SPEC`, which has no penalty, with lane B withheld."""
    topic = SimulatedTopic(seed=1)
    results = [
        topic.run_session(spec, np.array([2800, 1000 + 100 * index]), np.array([True, True]))[0]
        for index, spec in enumerate(earlier_specs)
    ]
    return results[-1]["lanes"][1], *topic.run_session(SPEC, np.array([2800, 0]), np.array([True, False]))


@pytest.mark.parametrize(
    ("earlier_specs", "field"),
    [((PENALTY_SPEC, MEAN_SPEC), "mean"), ((PENALTY_SPEC, MEAN_SPEC, RANKS_SPEC), "trimmed_mean")],
)
def test_last_center_is_accepted_after_a_price_under_another_penalty(earlier_specs, field):
    last_lane, result, substitutes, failed_checks = run_changed_penalty(*earlier_specs)
    expected_price = pytest.approx(last_lane[field], abs=1 / SPEC.scale)
    assert result["protections"]["substitute_prices"]["B"] == expected_price
    assert substitutes[1] / SPEC.scale == expected_price
    assert failed_checks == []


@pytest.mark.parametrize(
    "compute_wrong_prices",
    [
        lambda prices, centers: prices,
        lambda prices, centers: 1.001 * centers,
        lambda prices, centers: np.full_like(prices, 1105.5),
    ],
    ids=["price under the penalty", "inexact center", "outdated center"],
)
def test_other_substitute_after_a_price_under_another_penalty_is_reported(monkeypatch, compute_wrong_prices):
    replace_other_objectives = BandHistory._replace_other_objectives
    monkeypatch.setattr(
        BandHistory,
        "_replace_other_objectives",
        lambda self, prices, origins: compute_wrong_prices(
            prices, replace_other_objectives(self, prices, origins)
        ),
    )
    assert run_changed_penalty(PENALTY_SPEC, MEAN_SPEC, RANKS_SPEC)[3] == ["exactness"]


@pytest.mark.parametrize("default_price", [None, 700])
def test_center_under_another_range_is_no_substitute(default_price):
    topic, costs = SimulatedTopic(seed=1), np.array([2800, 1000])
    first, *_ = topic.run_session(PENALTY_SPEC, costs, np.array([True, True]))
    lanes = [LaneSpec("A", 100, 5000), LaneSpec("B", 100, 4000, default_price=default_price)]
    result, _, failed_checks = topic.run_session(replace(SPEC, lanes=lanes), costs, np.array([True, False]))
    expected_price = default_price or first["lanes"][1]["price"]
    assert result["protections"]["substitute_prices"]["B"] == pytest.approx(expected_price)
    assert failed_checks == []


def test_replay_gives_the_substitutes_of_a_topic_with_changing_penalties():
    topic, generator = SimulatedTopic(seed=3), np.random.default_rng(3)
    lanes = [LaneSpec(f"L{index}", 100, 20_000) for index in range(8)]
    budget = Constraint({item.lane: 1 for item in lanes}, max=15_000)
    compared_count = 0
    for index in range(10):
        objective = Objective("quadratic", constraints=(budget,)) if index % 2 else PENALTY_SPEC.objective
        spec = replace(
            SPEC, lanes=lanes, objective=objective, mode=str(generator.choice(["exact", "protected"]))
        )
        if objective.constraints and generator.random() < 0.5:
            spec = replace(spec, statistics=("mean",))
        is_served = np.append(generator.random(7) < 0.55, True)
        result, substitutes, failed_checks = topic.run_session(
            spec, generator.uniform(1800, 2200, 8), is_served
        )
        assert failed_checks == []
        if objective.constraints:
            opened = OpenedSession(topic.simulation.roster, topic.history.sessions[result["id"]].outcome)
            expected = opened.layout.previous_prices[~is_served]
            assert substitutes[~is_served] == pytest.approx(expected, nan_ok=True)
            compared_count += np.isfinite(expected).sum()
    assert compared_count >= 5
