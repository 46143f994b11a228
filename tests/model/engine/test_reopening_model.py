"""The rules of `chain.gap_reopening` hold in their model, and each is necessary."""

import pytest

from tests.model.engine.reopening_model import TWO_ANSWERS, ReopeningModel, ReopeningRule
from tests.model.engine.state_search import NO_PROGRESS, check_model


def test_model_is_safe_and_makes_progress():
    result = check_model(ReopeningModel())
    assert result.violation is None, result.trace


@pytest.mark.parametrize("rule", ReopeningRule)
def test_removed_rule_has_a_counterexample(rule):
    expected = NO_PROGRESS if rule is ReopeningRule.CHAIN_REOPENS_THE_GAP else TWO_ANSWERS
    assert check_model(ReopeningModel(removed_rule=rule)).violation == expected
