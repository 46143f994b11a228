"""A standing submission has all the rows of its period that arrive before the close, and no others."""

import pytest

from tests.node.test_standing_next_period import run_exports
from tests.node.test_standing_replacements import WEEK, FollowingNode
from tests.open_bugs.support import parametrize_trigger


@pytest.fixture
def node(tmp_path, monkeypatch):
    return FollowingNode(tmp_path / "costs.csv", monkeypatch)


@parametrize_trigger("has_earlier_row", True, False, "a deleted first day looks like a rolling window")
def test_correction_can_delete_all_loads_of_the_first_day(node, has_earlier_row):
    earlier_loads = [(3, 500)] * has_earlier_row
    node.export_loads(earlier_loads + WEEK)
    assert node.export_loads(earlier_loads + WEEK[1:])[-1] == 750


@parametrize_trigger("is_cumulative", True, False, "exports are not combined")
def test_loads_of_all_exports_count(node, is_cumulative):
    node.export_loads(WEEK[:3])
    assert node.export_loads(WEEK[:3] * is_cumulative + WEEK[3:])[-1] == 700


@parametrize_trigger("missing_row_count", 4, 3, "a transfer that aborts near its end looks like a correction")
def test_aborted_transfer_keeps_the_input(node, missing_row_count):
    node.export_loads(WEEK)
    assert node.export_loads(WEEK[:-missing_row_count]) == [700]


@parametrize_trigger("next_time", "11-01 02", "10-15 02", "an early export looks like a correction")
def test_next_export_before_its_announcement_keeps_the_input(node, monkeypatch, next_time):
    assert run_exports(node, monkeypatch, "2026-10", "10-01 09", ["10-01 02", next_time]) == [1000]


@parametrize_trigger(
    "has_earlier_export", True, False, "a topic's first export has nothing to be compared with"
)
def test_transfer_that_aborts_at_a_row_boundary_does_not_count(node, has_earlier_export):
    if has_earlier_export:
        node.export_loads(WEEK)
    assert 500 not in node.export_loads(WEEK[:3])
