"""The rules for abridged commitments hold, and each is necessary."""

import pytest

from tests.model.engine.fingerprint_root_model import (
    FALSE_ACCUSATION,
    FALSE_SHARE,
    FingerprintRootModel,
    RootRule,
)
from tests.model.engine.state_search import check_model


def test_model_is_safe_and_makes_progress():
    result = check_model(FingerprintRootModel())
    assert result.violation is None, result.trace


@pytest.mark.parametrize("rule", RootRule)
def test_removed_rule_has_a_counterexample(rule):
    expected = FALSE_ACCUSATION if rule is RootRule.HELPER_CHECKS_THE_ROOT else FALSE_SHARE
    assert check_model(FingerprintRootModel(removed_rule=rule)).violation == expected
