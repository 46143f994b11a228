"""The register stays safe with floors and with continued attempts, and each of their rules is necessary."""

from functools import partial

import pytest

from tests.model.engine.floor_model import DELETED_VERSION, FloorModel, FloorRule
from tests.model.engine.instances import SHARD_OF_4, SHARD_OF_5, THREE_CALLS, TWO_CALLS
from tests.model.engine.register_model import LOST_REQUEST
from tests.model.engine.repeat_model import RepeatModel, RepeatRule
from tests.model.engine.state_search import check_model

create_floor_model = partial(FloorModel, SHARD_OF_5, TWO_CALLS, 2, has_freeze=True)
create_repeat_model = partial(RepeatModel, SHARD_OF_4, THREE_CALLS, 3)


@pytest.mark.parametrize(
    ("create_model", "removed_rule", "expected_violation"),
    [
        (create_floor_model, None, None),
        *((create_floor_model, rule, DELETED_VERSION) for rule in FloorRule),
        (create_repeat_model, None, None),
        *((create_repeat_model, rule, LOST_REQUEST) for rule in RepeatRule),
    ],
)
def test_model_is_safe_exactly_with_all_rules(create_model, removed_rule, expected_violation):
    result = check_model(create_model(removed_rule=removed_rule))
    assert result.violation == expected_violation, result.trace
