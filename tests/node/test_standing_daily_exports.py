"""A rule follows complete daily exports whose last line changes, and still holds back a truncated one."""

import pytest

from tests.node.test_standing_replacements import WEEK, FollowingNode, encode_loads


@pytest.fixture
def node(tmp_path, monkeypatch):
    return FollowingNode(tmp_path / "costs.csv", monkeypatch)


def add_footer(loads, hour=23):
    return encode_loads(loads) + f"Generated on January {loads[-1][0]} at {hour}:55\n".encode()


def test_window_with_the_newest_row_first_is_followed(node):
    loads = [(1, 900), (2, 900), (3, 900), *WEEK]
    for start in range(4):
        costs = node.export_loads(loads[start : start + 7][::-1])
    assert costs == [550, 600, 650, 700]


def test_export_with_a_changing_footer_is_followed(node):
    for end in (1, 3, 7):
        costs = node.export_data(add_footer(WEEK[:end]))
    assert costs == [400, 500, 700]
    assert node.export_data(add_footer([*WEEK[:2], *WEEK[3:]], hour=22))[-1] == pytest.approx(
        4300 / 6, abs=0.01
    )


def test_export_whose_last_load_was_deleted_is_followed_once_it_has_later_days(node):
    node.export_loads(WEEK[:4])
    assert node.export_loads([*WEEK[:3], WEEK[4]]) == [550, 575]


def test_export_that_ends_before_its_footer_does_not_count(node):
    node.export_data(add_footer(WEEK[:3]))
    assert node.export_loads(WEEK[:5]) == [500]
    assert node.has_alert()


def test_unsorted_export_with_later_days_that_ends_early_does_not_count(node):
    node.export_loads(WEEK[:6])
    assert node.export_loads([WEEK[0], *[(10, 900)] * 6, WEEK[1]]) == [650]
    assert node.has_alert()
