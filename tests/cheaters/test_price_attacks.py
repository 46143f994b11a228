"""A coordinator of the prices can neither change them nor have them withheld."""

from functools import partial

import numpy as np
import pytest

from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.phases.prices.phase import FIRST_WITHHOLDING_VIEW, PRICES_ROLE, WITHHELD_PRICES
from peermean.statistics.layout import Layout
from peermean.testing.cheaters import trials
from peermean.testing.cheaters.false_prices import ForgingPriceAgreement
from tests.cheaters.support import list_observed, record_messages, run_exact_session

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 12
PRICE_COORDINATOR = trials.get_first_leader(trials.get_roster(MEMBER_COUNT), PRICES_ROLE)
FORGERIES = {
    "feasible but not optimal": ForgingPriceAgreement.forge_prices,
    "infeasible": lambda _, prices: (np.frombuffer(prices, "<f8") * [1.01, 1, 1]).tobytes(),
    "not a number": lambda _, prices: b"\xff" * len(prices),
    "truncated": lambda _, prices: prices[:-8],
    "withheld": lambda *_: WITHHELD_PRICES,
}


def list_prices(trial):
    """Return the prices of the two linked lanes."""
    lanes = trial.simulation.get_result(0, trial.sessions[-1].id).lanes
    return [lane.price for lane in lanes if lane.lane in trials.LINKED_OBJECTIVE.constraints[0].terms]


def compute_optimal_price(trial):
    """Return the mean cost over both linked lanes, weighted by volume."""
    session = trial.sessions[-1]
    indexes = [session.spec.lane_names.index(name) for name in trials.LINKED_OBJECTIVE.constraints[0].terms]
    submissions = [session.market.get_submission(member) for member in range(MEMBER_COUNT)]
    costs = [submission.costs[indexes] / 100 for submission in submissions]
    return np.average(costs, weights=[submission.volumes[indexes] for submission in submissions])


@pytest.mark.parametrize("forgery", FORGERIES)
def test_forged_prices_are_rejected_and_the_next_coordinator_proposes_the_optimum(monkeypatch, forgery):
    monkeypatch.setattr(ForgingPriceAgreement, "forge_prices", FORGERIES[forgery])
    trial = trials.Trial(MEMBER_COUNT, {PRICE_COORDINATOR: "false-prices"}, seed=0)
    run_exact_session(trial)
    assert list_prices(trial) == pytest.approx([compute_optimal_price(trial)] * 2, abs=0.01)
    assert list_observed(trial, "the proposed prices are not optimal") == [PRICE_COORDINATOR]
    assert trial.get_instance().price_decision.view > 0


def test_prices_are_withheld_if_every_solver_fails(monkeypatch):
    monkeypatch.setattr(Layout, "prepare_solver", lambda *_: partial(bytes, b"not a solution"))
    trial = trials.Trial(MEMBER_COUNT, {}, seed=0)
    trial.spec_fields = trials.PRICE_FIELDS
    proposals = record_messages(trial, Proposal)
    run_exact_session(trial)
    assert {(item.view, item.value) for _, _, item in proposals if item.role == PRICES_ROLE} == {
        (FIRST_WITHHOLDING_VIEW, WITHHELD_PRICES)
    }
    assert list_prices(trial) == [None, None]
    assert not trial.count_observations()
