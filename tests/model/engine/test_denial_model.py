"""The rules of `sessions.outcome_poll` hold in their model, and each is necessary."""

import pytest

from tests.model.engine.denial_model import TWO_ANSWERS, DenialModel, DenialRule
from tests.model.engine.state_search import NO_PROGRESS, check_model


def test_model_is_safe_and_makes_progress():
    result = check_model(DenialModel())
    assert result.violation is None, result.trace


@pytest.mark.parametrize("rule", DenialRule)
def test_removed_rule_has_a_counterexample(rule):
    expected = NO_PROGRESS if rule is DenialRule.EXPELLED_MEMBER_IS_NOT_AWAITED else TWO_ANSWERS
    assert check_model(DenialModel(removed_rule=rule)).violation == expected
