"""The history checker passes sessions with bands or noise, and reports each planted error in them."""

import copy
import json
from dataclasses import replace
from functools import cache

import pytest

from peermean.protocol.sessions.contributions import OpenedSession
from peermean.statistics.curves import tabulate_curves
from peermean.statistics.protected.layout import ProtectedLayout
from peermean.testing.freight import MAX_VOLUME, generate_market
from peermean.testing.history import History
from peermean.testing.history_checks import find_violations
from peermean.testing.simulated_client import SimulatedClient, create_spec
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 10
MARKET = generate_market(MEMBER_COUNT, 3, seed=1, dense=True)
CONSTRAINT = {"terms": dict.fromkeys(MARKET.lane_names[:2], 1), "max": MARKET.base_costs[:2].sum() // 110}
LINKED_PRICES = {"objective": {"type": "quadratic", "constraints": [CONSTRAINT]}, "max_volume": MAX_VOLUME}
SESSION_FIELDS = {
    "protected": {"mode": "protected", "statistics": ["mean", "weighted_mean", "quartiles"], **LINKED_PRICES},
    "protected means": {"mode": "protected", "statistics": ["weighted_mean"], "max_volume": MAX_VOLUME},
    "protected curves": {"mode": "protected", "objective": {"type": "curve", "max_slope": 100_000}},
    "noise": {"mode": "exact", "noise": 0.01},
    "exact curves": {
        "mode": "exact",
        "statistics": ["quartiles"],
        "objective": {"type": "curve", "max_slope": 100_000},
    },
}


def create_submission(spec, market, member):
    submission = market.get_submission(member)
    if not spec.needs_curves:
        return submission
    curves = {
        name: lambda price, cost=cost / spec.scale: 0.5 * (price - cost) ** 2
        for name, cost in zip(spec.lane_names, submission.costs, strict=True)
    }
    return tabulate_curves(spec, curves)


def run_periods(kind, period_count, market=MARKET):
    simulation = Simulation(MEMBER_COUNT, seed=1)
    history = History(simulation.roster, {}, simulation.identities)
    client = SimulatedClient(simulation, history)

    def submit_inputs(session_id):
        for member in range(MEMBER_COUNT):
            client.submit_inputs(member, session_id, [create_submission(spec, market, member)])
        simulation.call_later(1, lambda: client.close_session(session_id))

    def is_finished():
        client.poll()
        sessions = history.sessions.values()
        return sum(len(item.final_generations) == MEMBER_COUNT for item in sessions) > period

    for period in range(period_count):
        spec = create_spec(market, str(period), **SESSION_FIELDS[kind])
        client.announce_session(spec, submit_inputs)
        simulation.run_until(is_finished, 60, 0.1)
        market = market.advance_period()
    return history


@cache
def get_history(kind):
    return run_periods(kind, 2 if "protected" in kind else 1)


def copy_history(kind):
    """Return the history and its last session, which a test may change."""
    history = copy.copy(get_history(kind))
    history.sessions = {key: copy.copy(session) for key, session in history.sessions.items()}
    return history, list(history.sessions.values())[-1]


def list_failed_checks(history):
    return sorted({violation.check for violation in find_violations(history, history.honest_members)})


def change_first_lane(session, **fields):
    (result,) = session.list_results()
    change_result(session, lanes=[result["lanes"][0] | fields, *result["lanes"][1:]])


@pytest.mark.parametrize("kind", SESSION_FIELDS)
def test_correct_sessions_pass(kind):
    assert find_violations(get_history(kind), range(MEMBER_COUNT)) == []


@pytest.mark.parametrize(
    ("kind", "field"),
    [
        *(("protected", field) for field in ("count", "mean", "weighted_mean", "third_quartile", "price")),
        ("protected curves", "price"),
        ("noise", "mean"),
        ("exact curves", "price"),
        ("exact curves", "first_quartile"),
    ],
)
def test_wrong_figure_is_reported(kind, field):
    history, session = copy_history(kind)
    lane = session.list_results()[0]["lanes"][0]
    error = 1 if field == "count" else 0.01 + 2.5 * lane.get(f"{field}_tolerance", 0)
    change_first_lane(session, **{field: lane[field] + error})
    assert list_failed_checks(history) == ["exactness"]


def test_needlessly_withheld_lane_is_reported():
    history, session = copy_history("protected")
    fields = session.list_results()[0]["lanes"][0].keys() - {"lane", "count"}
    change_first_lane(session, **dict.fromkeys(fields))
    assert list_failed_checks(history) == ["exactness"]


@pytest.mark.parametrize("field", ["upper", "honest_upper"])
def test_interval_without_the_true_mean_is_reported(field):
    history, session = copy_history("protected")
    change_first_lane(session, **{field: session.spec.lanes[0].min})
    assert list_failed_checks(history) == ["bound"]


def test_wrong_report_to_the_owner_is_reported():
    history, session = copy_history("protected")
    assert len(session.report_digests) == MEMBER_COUNT
    session.report_digests = {3: session.report_digests[4]}
    assert list_failed_checks(history) == ["contribution"]


@pytest.mark.parametrize("field", ["costs", "volumes"])
def test_encoder_that_distorts_inputs_is_reported_although_the_sums_match(monkeypatch, field):
    compute_levels = ProtectedLayout._compute_levels

    def distort_levels(self, submission, *secrets):
        values = getattr(submission, field)
        return compute_levels(self, replace(submission, **{field: 0.95 * values}), *secrets)

    market = generate_market(MEMBER_COUNT, 400, seed=1, dense=True)
    assert list_failed_checks(run_periods("protected means", 2, market)) == []
    monkeypatch.setattr(ProtectedLayout, "_compute_levels", distort_levels)
    violations = find_violations(run_periods("protected means", 2, market), range(MEMBER_COUNT))
    assert any(f"{field} are biased" in violation.description for violation in violations)


def test_session_without_its_outcome_does_not_pass():
    history, session = copy_history("protected")
    assert OpenedSession(history.roster, session.outcome).layout.persistent_noise
    session.outcome = None
    assert list_failed_checks(history) == ["exactness"]


def change_result(session, **fields):
    (result,) = session.list_results()
    session.answers = {("done", json.dumps(result | fields).encode()): set(range(MEMBER_COUNT))}


@pytest.mark.parametrize("protection", ["has_bands", "has_random_weights"])
def test_second_period_without_bands_or_noise_is_reported(protection):
    history, session = copy_history("protected")
    change_result(session, protections=session.list_results()[0]["protections"] | {protection: False})
    assert list_failed_checks(history) == ["protection"]


def test_history_that_is_no_recorded_result_is_reported():
    history, session = copy_history("protected")
    change_result(session, history_session="00" * 32)
    assert list_failed_checks(history) == ["protection"]


def test_band_that_is_not_centered_on_the_previous_mean_is_reported():
    history, _ = copy_history("protected")
    first_session = next(iter(history.sessions.values()))
    change_first_lane(first_session, mean=1.01 * first_session.list_results()[0]["lanes"][0]["mean"])
    assert list_failed_checks(history) == ["exactness", "protection"]
