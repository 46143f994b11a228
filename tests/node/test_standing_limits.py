"""The stated limits of standing submissions: two histories with the same files, of which one must prevail.

Each test has both sides of its boundary. journal/standing-files.md says why each lies there.
"""

import pytest

from tests.node.test_standing_next_period import run_exports
from tests.node.test_standing_replacements import WEEK, FollowingNode


@pytest.fixture
def node(tmp_path, monkeypatch):
    return FollowingNode(tmp_path / "costs.csv", monkeypatch)


@pytest.mark.parametrize(("earlier_loads", "expected"), [([(3, 500)], 750), ([], 700)])
def test_deleted_first_day_of_the_file_counts_as_a_moved_window(node, earlier_loads, expected):
    node.export_loads(earlier_loads + WEEK)
    assert node.export_loads(earlier_loads + WEEK[1:])[-1] == expected
    assert ("submit the latest yourself" in node.get_warning()) == (not earlier_loads)


def test_day_that_two_exports_split_counts_with_its_larger_part(node):
    node.export_loads([(4, 400), (5, 500), (5, 500)])
    assert node.export_loads([(5, 3000), (6, 600)])[-1] == 500


@pytest.mark.parametrize(("missing_row_count", "expected"), [(4, [700]), (3, [700, 550])])
def test_export_without_up_to_three_final_rows_is_a_correction(node, missing_row_count, expected):
    node.export_loads(WEEK)
    assert node.export_loads(WEEK[:-missing_row_count]) == expected


@pytest.mark.parametrize(("next_time", "expected"), [("11-01 02", [1000]), ("10-15 02", [1000, 1001])])
def test_undated_export_before_the_next_is_due_is_a_correction(node, monkeypatch, next_time, expected):
    assert run_exports(node, monkeypatch, "2026-10", "10-01 09", ["10-01 02", next_time]) == expected


def test_first_export_that_ends_at_a_row_boundary_counts_until_a_longer_one_arrives(node):
    assert node.export_loads(WEEK[:3]) == [500]
    assert node.export_loads(WEEK) == [500, 700]
