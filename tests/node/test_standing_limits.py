"""Where two histories give the same file, a standing rule submits none of it and raises an alert."""

import pytest

from peermean.owner.automation.export_files import TRANSFER_BLOCK_BYTES
from tests.node.test_standing_replacements import WEEK, FollowingNode, encode_loads
from tests.open_bugs.support import parametrize_trigger


@pytest.fixture
def node(tmp_path, monkeypatch):
    return FollowingNode(tmp_path / "costs.csv", monkeypatch)


@pytest.mark.parametrize("earlier_loads", [[(3, 500)], []])
def test_deleted_first_day_is_not_added_to_a_later_export(node, earlier_loads):
    node.export_loads(earlier_loads + WEEK[:5])
    assert node.export_loads(earlier_loads + WEEK[1:]) == [600, None]
    assert node.has_alert()


def test_day_that_two_exports_split_does_not_count(node):
    node.export_loads([(4, 400), (5, 500), (5, 600)])
    assert node.export_loads([(5, 3000), (6, 600)]) == [500, None]
    assert node.has_alert()


@pytest.mark.parametrize("missing_row_count", [1, 2, 3, 4])
def test_export_without_its_final_rows_counts_only_when_it_is_saved_again(node, missing_row_count):
    node.export_loads(WEEK)
    assert node.export_loads(WEEK[:-missing_row_count]) == [700]
    assert node.has_alert()
    assert node.export_loads(WEEK[:-missing_row_count]) == [700, 700 - 50 * missing_row_count]


def test_export_that_has_grown_and_lacks_the_last_row_does_not_count(node):
    node.export_loads(WEEK)
    assert node.export_loads([(4, 900)] * 5 + WEEK[:5]) == [700]
    assert node.has_alert()


@pytest.mark.parametrize("missing_byte_count", [2, 4, 5, 12])
@pytest.mark.parametrize("is_first", [False, True])
def test_export_that_is_cut_inside_a_row_does_not_count(node, is_first, missing_byte_count):
    if not is_first:
        node.export_loads([(4, 1000.25)])
    costs = node.export_data(encode_loads([(4, 1000.25), (5, 1873.25)])[:-missing_byte_count])
    assert costs == ([None] if is_first else [1000.25])
    assert "may end inside a row" in node.get_warning()
    assert node.has_alert()


@pytest.mark.parametrize(("missing_byte_count", "has_alert"), [(1, False), (2, True)])
def test_transfer_that_stops_inside_the_only_cost_keeps_the_input(node, missing_byte_count, has_alert):
    node.export_loads([(4, 1873)])
    assert node.export_data(encode_loads([(4, 1873)])[:-missing_byte_count]) == [1873]
    assert node.has_alert() == has_alert


def test_export_that_ends_on_a_block_boundary_without_a_line_break_does_not_count(node):
    data = encode_loads(WEEK)[:-1]
    assert node.export_data(data.rjust(TRANSFER_BLOCK_BYTES)) == [None]
    assert node.export_data(data) == [None, 700]


def test_export_with_a_short_last_value_counts_when_it_is_saved_again(node):
    for _ in range(2):
        node.export_data(encode_loads([(4, 1000), (5, 400)])[:-1])
    node.restart_automation()
    assert node.run_passes() == [None, 700]
    assert not node.has_alert()


@pytest.mark.parametrize("encoding", ["utf-16", "utf-8-sig"])
@pytest.mark.parametrize("line_break", ["\n", "\r\n", "\r"])
def test_final_line_break_is_recognized_in_each_encoding(node, encoding, line_break):
    assert node.export_data(encode_loads(WEEK).decode().replace("\n", line_break).encode(encoding)) == [700]


@parametrize_trigger("row_count", 7, 3, "text that is cut at a line break equals a shorter export")
def test_first_export_that_is_cut_at_a_line_break_does_not_count(node, row_count):
    assert node.export_loads(WEEK[:row_count])[-1] in (700, None)


@parametrize_trigger("cost", "", "500", "a complete export without loads on the first days is equal")
def test_first_window_with_an_older_load_does_not_count(node, cost):
    assert node.export_data(encode_loads(WEEK[2:]) + f"2026-11-20,SEA-PDX,{cost}\n".encode()) == [None]


@parametrize_trigger("row_count", 5, 4, "it equals an export whose last load was deleted")
def test_export_with_later_days_that_is_cut_within_the_previous_last_rows_does_not_count(node, row_count):
    node.export_loads(WEEK[:4])
    assert node.export_loads([*WEEK[:3], WEEK[4], WEEK[3]][:row_count])[-1] in (550, 600)
