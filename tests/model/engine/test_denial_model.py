"""The rules of `sessions.outcome_poll` and `lineage.signers` hold in their model, and each is necessary."""

import pytest

from tests.model.engine.denial_model import TWO_ANSWERS, Change, DenialModel, DenialRule
from tests.model.engine.state_search import NO_PROGRESS, check_model

EXPULSION, DEMOTION, ROTATION, REPLACEMENT = (
    (change,) for change in (Change.EXPULSION, Change.DEMOTION, Change.ROTATION, Change.REPLACEMENT)
)
PROMOTION = Change.DEMOTION, Change.PROMOTION
COUNTEREXAMPLES = dict.fromkeys(DenialRule, (EXPULSION, TWO_ANSWERS)) | {
    DenialRule.EXPELLED_MEMBER_IS_NOT_AWAITED: (EXPULSION, NO_PROGRESS),
    DenialRule.LIGHT_MEMBER_IS_NOT_AWAITED: (DEMOTION, NO_PROGRESS),
    DenialRule.PROMOTED_MEMBER_IS_AWAITED: (PROMOTION, TWO_ANSWERS),
    DenialRule.PROMOTED_MEMBER_IS_NO_SOURCE: (PROMOTION, TWO_ANSWERS),
    DenialRule.MEMBER_WITH_A_LATER_KEY_IS_AWAITED: (ROTATION, TWO_ANSWERS),
    DenialRule.LATER_KEY_MAY_DENY: (REPLACEMENT, NO_PROGRESS),
    DenialRule.DENIAL_COVERS_THE_KEYS: (REPLACEMENT, TWO_ANSWERS),
    DenialRule.REPLACED_KEY_IS_NO_SOURCE: (REPLACEMENT, TWO_ANSWERS),
    DenialRule.NEW_KEY_NEEDS_SEVERAL_SOURCES: (REPLACEMENT, TWO_ANSWERS),
}


@pytest.mark.parametrize("changes", [EXPULSION, DEMOTION, PROMOTION, ROTATION, REPLACEMENT])
def test_model_is_safe_and_makes_progress(changes):
    result = check_model(DenialModel(changes))
    assert result.violation is None, result.trace


@pytest.mark.parametrize("rule", DenialRule)
def test_removed_rule_has_a_counterexample(rule):
    changes, expected = COUNTEREXAMPLES[rule]
    assert check_model(DenialModel(changes, removed_rule=rule)).violation == expected
