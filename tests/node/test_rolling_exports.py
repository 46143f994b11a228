"""An export counts whole. A rolling window that has left the period's start is never taken for the period."""

import random
from datetime import date
from statistics import fmean

import msgspec
import pytest

from peermean.crypto.hashing import compute_digest
from peermean.files.costs.submissions import parse_file
from tests.files.support import SPEC
from tests.node.test_standing_replacements import OPTIONS, WEEK, FollowingNode, encode_loads

REMEDY = "export the whole period"


@pytest.fixture
def node(tmp_path, monkeypatch):
    return FollowingNode(tmp_path / "costs.csv", monkeypatch)


@pytest.mark.parametrize("window_days", [1, 2, 5, 7, 9])
@pytest.mark.parametrize("seed", range(5))
def test_input_has_all_loads_so_far_or_no_lanes(node, window_days, seed):
    generator = random.Random(seed)
    loads = [
        (day, generator.randrange(1000, 2000))
        for day in range(1, 15)
        for _ in range(generator.randrange(1, 4))
    ]
    for today in range(4, 15):
        if generator.random() < 0.3:
            node.restart_automation()
        costs = node.export_loads([load for load in loads if today - window_days < load[0] <= today])
        if min(today, 10) - window_days < 4:
            expected = fmean(cost for day, cost in loads if 4 <= day <= min(today, 10))
            assert costs[-1] == pytest.approx(expected, abs=0.006)
        else:
            assert (costs[-1], costs.count(None), node.has_alert()) == (None, 1, True)


def test_complete_export_fills_the_emptied_input(node):
    node.export_loads(WEEK[:3])
    assert node.export_loads(WEEK[3:]) == [500, None]
    assert "the input has no lanes" in node.get_warning()
    assert REMEDY in node.get_warning()
    assert node.export_loads(WEEK[:3]) == [500, None, 500]
    assert node.export_loads(WEEK) == [500, None, 500, 700]
    assert not node.has_alert()


def test_input_whose_emptying_fails_is_emptied_again(node):
    node.export_loads(WEEK[:3])
    committed_submission = node.inputs[node.session_id]
    node.export_loads(WEEK[3:])
    node.inputs[node.session_id] = committed_submission
    assert node.run_passes() == [500, None, None]


def test_later_charge_does_not_replace_its_load(node):
    node.restart_automation(read_options=OPTIONS | {"load_column": "load", "load_amounts": "add"})
    rows = ["71,2027-01-04,SEA-PDX,2000", "72,2027-01-05,SEA-PDX,2000", "71,2027-01-06,SEA-PDX,500"]
    for window in (rows[:2], rows[1:], rows):
        node.export_data("\n".join(["load,date,lane,cost", *window, ""]).encode())
    assert node.submitted_costs == [2000, None, 2250]


@pytest.mark.parametrize("early_day", [1, 4])
def test_early_row_does_not_make_a_window_complete(node, early_day):
    """An export that selects by another date, such as the invoice's, can repeat an old load."""
    node.export_loads([(4, 400), (4, 400), (5, 700)])
    assert node.export_loads([(early_day, 400), (5, 700), (6, 600)]) == [500, None]


@pytest.mark.parametrize("loads", [WEEK[1:], WEEK[-3:], WEEK[2:4]])
def test_first_export_that_starts_inside_the_period_does_not_count(node, loads):
    assert node.export_loads(loads) == [None]
    assert node.has_alert()
    assert all(remedy in node.get_warning() for remedy in ("earlier rows", "{period}", "reuse_file"))


@pytest.mark.parametrize(("earlier_loads", "reuse_file"), [([(2, 500)], False), ([], True)])
def test_late_first_load_counts_if_the_export_is_known_to_be_complete(node, earlier_loads, reuse_file):
    node.export_loads(WEEK[-3:])
    node.restart_automation(reuse_file=reuse_file)
    assert node.export_loads(earlier_loads + WEEK[-3:]) == [None, 900]
    assert not node.has_alert()


@pytest.mark.parametrize("reuse_file", [False, True])
def test_first_export_that_starts_inside_the_period_and_ends_after_it_does_not_count(node, reuse_file):
    node.restart_automation(reuse_file=reuse_file)
    assert node.export_loads([*WEEK[3:], (11, 900)]) == [None]
    assert REMEDY in node.get_warning()


def test_file_that_names_its_period_may_start_late_and_have_later_rows(tmp_path, monkeypatch):
    node = FollowingNode(tmp_path / "2027-W01.csv", monkeypatch)
    node.restart_automation(file=tmp_path / "{period}.csv")
    assert node.export_loads([*WEEK[3:], (11, 900)]) == [850]


@pytest.mark.parametrize(("loads", "expected"), [(WEEK, 700), (WEEK[3:], None), ([(11, 900)], None)])
def test_replacing_session_takes_only_a_complete_export(node, loads, expected):
    node.export_loads(WEEK)
    node.end_sessions("refused")
    node.now_seconds += 30 * 86_400
    node.export_loads(loads)
    node.restart_automation()
    node.open_session("organizer 1", "2027-W01")
    assert node.run_passes() == [700, expected]
    assert node.has_alert() == (expected is None)


def test_record_of_a_counted_export_is_deleted(node):
    node.export_loads(WEEK)
    node.end_sessions("done")
    assert [key.split("/")[1] for key in node.stored_values] == ["latest-export-use"]


def test_input_that_release_0_5_0_combined_stays_until_the_window_has_a_new_day(node):
    submission = node.inputs[node.session_id] = parse_file(b"lane,cost\nSEA-PDX,600\n", SPEC).submission
    summary = {
        "file_digest": compute_digest("export", encode_loads(WEEK[2:5])),
        "input_digest": compute_digest("standing input", submission.to_bytes()),
        "row_count": 5,
        "opening_date": date(2027, 1, 4),
        "opening_row_count": 1,
        "first_date": date(2027, 1, 4),
        "last_date": date(2027, 1, 8),
    }
    export = {"summary": summary, "file_version": b"v", "version_count": 2, "first_submitted_at": 1.0}
    node.stored_values[f"node/submitted-exports/{node.session_id}"] = msgspec.msgpack.encode(export)
    node.stored_values["node/exported-loads/"] = b"loads"
    assert node.export_loads(WEEK[2:5]) == []
    assert REMEDY in node.get_warning()
    assert "node/exported-loads/" not in node.stored_values
    assert node.export_loads(WEEK[3:]) == [None]
