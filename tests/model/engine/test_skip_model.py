"""The rules of `chain.slot_skips` hold in their model, and each is necessary."""

import pytest

from tests.model.engine.skip_model import TWO_ANSWERS, TWO_VERSIONS, SkipModel, SkipRule
from tests.model.engine.state_search import NO_PROGRESS, check_model

VIOLATIONS = dict.fromkeys(SkipRule, TWO_ANSWERS) | {
    SkipRule.NOTICES_SKIP_THE_SLOT: NO_PROGRESS,
    SkipRule.GAP_ACCEPTS_SKIPPED_DECISIONS: NO_PROGRESS,
    SkipRule.CERTIFICATE_ENDS_THE_VOTES_IN_SKIPPED_SLOTS: TWO_VERSIONS,
    SkipRule.LOCKED_AMENDMENT_EXCLUDES_THE_RENEWAL: TWO_VERSIONS,
}


@pytest.mark.parametrize("is_amendment", [False, True])
def test_model_is_safe_and_makes_progress(is_amendment):
    result = check_model(SkipModel(is_amendment))
    assert result.violation is None, result.trace


@pytest.mark.parametrize("rule", SkipRule)
def test_removed_rule_has_a_counterexample(rule):
    model = SkipModel(VIOLATIONS[rule] == TWO_VERSIONS, removed_rule=rule)
    assert check_model(model).violation == VIOLATIONS[rule]
