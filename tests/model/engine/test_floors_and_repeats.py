"""The register stays safe with floors, repeats and raised automatic ranks, and needs each of their rules."""

from functools import partial

import pytest

from tests.model.engine.automatic_model import AutomaticModel, AutomaticRule
from tests.model.engine.floor_model import DELETED_VERSION, FloorModel, FloorRule
from tests.model.engine.instances import (
    AUTOMATIC,
    NEW_KEY_AUTOMATIC,
    SHARD_OF_4,
    SHARD_OF_5,
    SUBMISSION,
    THREE_CALLS,
    TWO_CALLS,
    WITHDRAWAL,
)
from tests.model.engine.register_model import LOST_REQUEST
from tests.model.engine.repeat_model import RepeatModel, RepeatRule
from tests.model.engine.state_search import check_model

create_floor_model = partial(FloorModel, SHARD_OF_5, TWO_CALLS, 2, has_freeze=True)
create_repeat_model = partial(RepeatModel, SHARD_OF_4, THREE_CALLS, 3)
create_automatic_model = partial(
    AutomaticModel, SHARD_OF_5, (WITHDRAWAL, NEW_KEY_AUTOMATIC), 2, has_freeze=True
)
create_copies_model = partial(AutomaticModel, SHARD_OF_5, (AUTOMATIC, SUBMISSION), 2, has_copies=True)


@pytest.mark.parametrize(
    ("create_model", "removed_rule", "expected_violation"),
    [
        (create_floor_model, None, None),
        *((create_floor_model, rule, DELETED_VERSION) for rule in FloorRule),
        (create_repeat_model, None, None),
        *((create_repeat_model, rule, LOST_REQUEST) for rule in RepeatRule),
        (create_automatic_model, None, None),
        (create_copies_model, None, None),
        *((create_automatic_model, rule, LOST_REQUEST) for rule in AutomaticRule),
    ],
)
def test_model_is_safe_exactly_with_all_rules(create_model, removed_rule, expected_violation):
    result = check_model(create_model(removed_rule=removed_rule))
    assert result.violation == expected_violation, result.trace
