"""The rules for forks after a gap, stale sessions and disk checks hold, and each is necessary."""

import pytest

from tests.model.engine.fork_model import REFUSED_RESULT, ForkModel, ForkRule
from tests.model.engine.inconclusive_check_model import (
    FORGOTTEN_ANSWER,
    INTACT_ABSTENTION,
    SECOND_VOTE,
    CheckRule,
    InconclusiveCheckModel,
)
from tests.model.engine.stale_session_model import UNOPENABLE_MANIFEST, StaleRule, StaleSessionModel
from tests.model.engine.state_search import NO_PROGRESS, check_model

MODELS = {ForkRule: ForkModel, StaleRule: StaleSessionModel, CheckRule: InconclusiveCheckModel}
VIOLATIONS = dict.fromkeys(ForkRule, REFUSED_RESULT) | dict.fromkeys(StaleRule, UNOPENABLE_MANIFEST)
VIOLATIONS |= {
    CheckRule.BOUND_INCLUDES_THE_ACTIVE_HEAD: SECOND_VOTE,
    CheckRule.HOLDER_COMPARES_THE_ADMISSION_WITH_THE_BOUND: FORGOTTEN_ANSWER,
    CheckRule.UNPROVEN_LOSS_AWAITS_OPEN_SESSIONS: INTACT_ABSTENTION,
    CheckRule.PROVEN_LOSS_AWAITS_NO_OPEN_SESSION: NO_PROGRESS,
}


@pytest.mark.parametrize("model_class", MODELS.values())
def test_model_is_safe_and_makes_progress(model_class):
    result = check_model(model_class())
    assert result.violation is None, result.trace


@pytest.mark.parametrize("rule", VIOLATIONS)
def test_removed_rule_has_a_counterexample(rule):
    assert check_model(MODELS[type(rule)](removed_rule=rule)).violation == VIOLATIONS[rule]
