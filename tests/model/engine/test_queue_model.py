"""A queued request never replaces a later committed one, and needs each of its rules for that."""

import pytest

from tests.model.engine.instances import SHARD_OF_5, SUBMISSION, WITHDRAWAL
from tests.model.engine.queue_model import QueueModel, QueueRule
from tests.model.engine.register_model import LOST_REQUEST
from tests.model.engine.state_search import check_model


@pytest.mark.parametrize("removed_rule", [None, *QueueRule])
def test_model_is_safe_exactly_with_all_rules(removed_rule):
    result = check_model(QueueModel(SHARD_OF_5, (SUBMISSION, WITHDRAWAL), 3, removed_rule=removed_rule))
    assert result.violation == (LOST_REQUEST if removed_rule else None), result.trace
