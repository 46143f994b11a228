"""A rule follows complete daily exports whose last line changes, and still holds back a truncated one."""

import pytest

from peermean.owner.automation.export_files import TRANSFER_BLOCK_BYTES
from tests.node.test_standing_replacements import OPTIONS, WEEK, FollowingNode, encode_loads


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


@pytest.mark.parametrize("reads_same_file", [False, True])
def test_corrected_filter_applies_to_the_open_period(node, reads_same_file):
    def encode_export(last_day):
        rows = (
            f"2027-01-{day:02},SEA-PDX,{text}\n"
            for day in range(3, last_day + 1)
            for text in ("Van,2000", "Reefer,3000")
        )
        return ("date,lane,equipment,cost\n" + "".join(rows)).encode()

    assert node.export_data(encode_export(6)) == [2500]
    node.restart_automation(read_options=OPTIONS | {"filter_column": "equipment", "filter_value": "Van"})
    if reads_same_file:
        assert node.run_passes() == [2500, 2000]
    assert node.export_data(encode_export(10)) == [2500, 2000]
    assert not node.has_alert()


def test_changed_options_do_not_admit_a_window(node):
    node.export_loads(WEEK[:4])
    node.restart_automation(read_options=OPTIONS | {"outliers": "keep"})
    assert node.export_loads(WEEK[2:]) == [550, None]
    assert node.has_alert()


def test_exports_that_a_full_volume_cuts_at_the_same_byte_do_not_confirm_each_other(node):
    node.export_loads(WEEK[:2])
    data = encode_loads([*WEEK[:2], (6, 1873.25)])[:-4].rjust(TRANSFER_BLOCK_BYTES)
    for _ in range(2):
        assert node.export_data(data) == [450]
        assert node.has_alert()


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ("2027-01-02,SEA-PDX,500", 800),
        ("2027-01-02,SEA-PDX,", None),
        ("1900-01-01,SEA-PDX,", None),
        ("1900-01-01,SEA-PDX,500", None),
    ],
)
def test_only_a_dated_cost_shows_that_an_export_starts_before_the_period(node, row, expected):
    assert node.export_data(encode_loads(WEEK[2:]) + f"{row}\n".encode()) == [expected]
    assert node.has_alert() == (expected is None)


def test_month_without_rows_has_no_input_before_its_export(tmp_path, monkeypatch):
    """Otherwise the turnout would be complete, and the organizer would close an empty session."""
    node = FollowingNode(tmp_path / "costs.csv", monkeypatch, "2027-01")
    assert node.export_data(b"date,lane,cost\n2026-12-15,SEA-PDX,500\n") == []
    assert node.export_loads([(1, 700), *WEEK]) == [700]


def add_report_date(loads, day):
    header, *rows = encode_loads(loads).splitlines(keepends=True)
    return b"printed," + header + b"".join(b"2027-01-%02d 23:55,%b" % (day, row) for row in rows)


def test_export_whose_rows_start_with_a_changing_value_is_followed(node):
    for day, loads in enumerate((WEEK[:1], WEEK[:4], [*WEEK[:3], WEEK[4]], WEEK), 11):
        costs = node.export_data(add_report_date(loads, day))
    assert costs == [400, 550, 575, 700]
    assert node.export_data(add_report_date([WEEK[0], *WEEK[2:-1], (10, 1400)], 15))[-1] == 800
    assert not node.has_alert()


@pytest.mark.parametrize("loads", [WEEK[:5], [(4, 900)] * 5 + WEEK[:5]])
def test_truncated_export_with_a_report_date_does_not_count(node, loads):
    node.export_data(add_report_date(WEEK, 11))
    assert node.export_data(add_report_date(loads, 12)) == [700]
    assert node.has_alert()


def test_footer_is_no_longer_required_once_an_export_without_it_has_grown(node):
    node.export_data(add_footer(WEEK[:3]))
    assert node.export_loads(WEEK[:5]) == node.export_loads([(4, 450), *WEEK[1:5]]) == [500]
    assert node.export_loads(WEEK) == [500, 700]
    assert not node.has_alert()


def test_last_load_that_is_deleted_after_the_period_no_longer_counts(node):
    node.export_loads(WEEK)
    assert node.export_loads([*WEEK[:-1], (11, 900)]) == [700, 650]
