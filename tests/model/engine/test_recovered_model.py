"""The rules for the sessions that a confirmation lists hold in their model, and each is necessary."""

import pytest

from tests.model.engine.recovered_model import REUSING_SESSION, TWO_ANSWERS, RecoveredModel, RecoveryRule
from tests.model.engine.state_search import NO_PROGRESS, check_model

PROGRESS_RULES = (
    RecoveryRule.SKIPPED_OUTCOME_RELEASES_ITS_FORKS,
    RecoveryRule.ONE_PEER_SUPPLIES_A_RECOVERED_OUTCOME,
)


def create_model(has_cheater, removed_rule=None):
    return RecoveredModel(REUSING_SESSION if has_cheater else None, has_cheater, removed_rule)


@pytest.mark.parametrize("has_cheater", [False, True])
def test_model_is_safe_and_makes_progress(has_cheater):
    result = check_model(create_model(has_cheater))
    assert result.violation is None, result.trace


@pytest.mark.parametrize("rule", RecoveryRule)
def test_removed_rule_has_a_counterexample(rule):
    model = create_model(rule is RecoveryRule.CONSUMED_SESSION_NEEDS_MORE_SOURCES, rule)
    assert check_model(model).violation == (NO_PROGRESS if rule in PROGRESS_RULES else TWO_ANSWERS)
