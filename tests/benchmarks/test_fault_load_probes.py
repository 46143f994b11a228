"""`session_kinds` selects sessions of the fault load without changing them."""

import pytest

from benchmarks.fault_load.settings import Settings
from benchmarks.fault_load.workload import plan_sessions


def test_selected_sessions_are_unchanged_and_numbered_by_their_index():
    kinds = "burst", "linked prices"
    all_sessions = plan_sessions(Settings(lanes=12, sessions=2))
    sessions = plan_sessions(Settings(lanes=12, sessions=2, session_kinds=kinds))
    assert [item.document for item in sessions] == [
        item.document for item in all_sessions if item.kind in kinds
    ]
    assert [item.number for item in sessions] == list(range(3 * Settings().waves))


def test_unknown_session_kind_is_an_error():
    with pytest.raises(ValueError, match="linked-prices"):
        plan_sessions(Settings(lanes=12, sessions=2, session_kinds=("linked-prices",)))
