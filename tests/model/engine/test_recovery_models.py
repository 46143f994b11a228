"""The rules for forks after a gap and for stale sessions hold, and each is necessary."""

import pytest

from tests.model.engine.fork_model import REFUSED_RESULT, ForkModel, ForkRule
from tests.model.engine.stale_session_model import UNOPENABLE_MANIFEST, StaleRule, StaleSessionModel
from tests.model.engine.state_search import check_model

MODELS = {ForkRule: ForkModel, StaleRule: StaleSessionModel}
VIOLATIONS = dict.fromkeys(ForkRule, REFUSED_RESULT) | dict.fromkeys(StaleRule, UNOPENABLE_MANIFEST)


@pytest.mark.parametrize("model_class", MODELS.values())
def test_model_is_safe_and_makes_progress(model_class):
    result = check_model(model_class())
    assert result.violation is None, result.trace


@pytest.mark.parametrize("rule", VIOLATIONS)
def test_removed_rule_has_a_counterexample(rule):
    assert check_model(MODELS[type(rule)](removed_rule=rule)).violation == VIOLATIONS[rule]
