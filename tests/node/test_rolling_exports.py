"""The exports of a rolling window are combined, so the input has the loads of the whole period."""

import random
from statistics import fmean
from types import SimpleNamespace

import pytest

from peermean.files.costs import daily_loads
from peermean.node.automation import export_decisions
from peermean.node.automation.standing import LOAD_RETENTION_SECONDS
from tests.node.test_standing_replacements import OPTIONS, WEEK, FollowingNode


@pytest.fixture
def node(tmp_path, monkeypatch):
    return FollowingNode(tmp_path / "costs.csv", monkeypatch)


@pytest.mark.parametrize("window_days", [1, 2, 5, 9])
@pytest.mark.parametrize("seed", range(5))
def test_daily_windows_give_the_mean_of_one_cumulative_export(node, window_days, seed):
    generator = random.Random(seed)
    loads = [(4, 1500)] + [
        (day, generator.randrange(1000, 2000)) for day in range(1, 15) for _ in range(generator.randrange(4))
    ]
    for today in range(4, 15):
        window = [index for index, (day, _) in enumerate(loads) if today - window_days < day <= today]
        if window:  # Any load of the window may be corrected.
            index = generator.choice(window)
            loads[index] = loads[index][0], generator.randrange(1000, 2000)
        if generator.random() < 0.3:
            node.restart_automation()
        expected = fmean(cost for day, cost in loads if 4 <= day <= min(today, 10))
        costs = node.export_loads(sorted(loads[index] for index in window))
        assert costs[-1] == pytest.approx(expected, abs=0.006)


def test_day_that_the_window_starts_within_keeps_all_its_loads(node):
    node.export_loads([(4, 300), (5, 600), (5, 1300)])
    assert node.export_loads([(5, 1300), (6, 600)])[-1] == 700
    node.restart_automation()
    assert node.export_loads([(5, 1300), (6, 1000)])[-2:] == [700, 800]


def test_load_whose_date_is_corrected_counts_once(node):
    text = "load,date,lane,cost\n71,2027-01-{:02},SEA-PDX,400\n72,2027-01-05,SEA-PDX,{}\n"
    node.export_data(text.format(4, 800).encode())
    assert node.export_data(text.format(6, 1000).encode()) == [600, 700]
    assert not node.get_warning()


def test_complete_export_replaces_the_combined_ones(node):
    for loads in (WEEK[:3], WEEK[3:], [(4, 1100), *WEEK[1:]]):
        node.export_loads(loads)
    assert node.submitted_costs == [500, 700, 800]


def test_transfer_of_a_moved_window_that_aborts_keeps_the_input(node):
    loads = [(day, 600) for day in (4, 5, 5, 6, 6, 7, 7)]
    node.export_loads(loads)
    assert node.export_loads([(5, 900), (5, 900)]) == [600]
    assert "incomplete transfer" in node.get_warning()


def test_loads_of_a_deferred_export_count(node, monkeypatch):
    monkeypatch.setattr(export_decisions, "IMMEDIATE_VERSION_COUNT", 1)
    node.export_loads(WEEK[:2])
    assert node.export_loads(WEEK[2:5]) == [450]
    node.now_seconds += 7 * export_decisions.DAY_SECONDS
    assert node.export_loads(WEEK[5:]) == [450, 700]


def test_loads_that_another_rule_has_read_are_not_combined(node):
    node.export_loads(WEEK[:3])
    node.restart_automation(read_options=OPTIONS | {"outliers": "keep"})
    assert node.export_loads(WEEK[3:]) == [500, 850]


def test_window_with_too_many_loads_to_store_replaces_no_longer_export(node, monkeypatch):
    monkeypatch.setattr(daily_loads, "MAX_COMBINED_LOAD_COUNT", 3)
    node.export_loads(WEEK[:4])
    assert node.export_loads(WEEK[4:]) == [550]
    assert "lacks the period's first rows" in node.get_warning()


@pytest.mark.parametrize("early_day", [1, 4])
def test_window_with_one_early_row_keeps_the_dropped_days(node, early_day):
    """An export that selects by another date, such as the invoice's, can repeat an old load."""
    loads = [(day, 100 * day) for day in range(4, 11) for _ in range(6)]
    for today in range(5, 11):
        window = [load for load in loads if today - 2 < load[0] <= today]
        costs = node.export_loads([(early_day, 400)] * (today > 6 or early_day < 4) + window)
        assert costs[-1] == fmean(cost for day, cost in loads if day <= today)


def end_session(node, status):
    node.open_sessions.clear()
    ended = SimpleNamespace(status=status, is_final=True, finished_at=node.now_seconds)
    node.sessions.get_session = lambda _: ended
    node.run_passes()


def test_session_that_replaces_a_refused_one_has_its_loads(node):
    node.export_loads(WEEK[:3])
    node.export_loads(WEEK[3:5])
    end_session(node, "refused")
    node.open_session("organizer 1")
    node.open_sessions[0].period = "2027-W01"
    assert node.run_passes() == [500, 600, 600]
    assert node.export_loads(WEEK[5:])[-1] == 700


@pytest.mark.parametrize(("status", "retention_seconds"), [("done", 0), ("refused", LOAD_RETENTION_SECONDS)])
def test_loads_are_deleted_after_their_session(node, status, retention_seconds):
    node.export_loads(WEEK)
    end_session(node, status)
    node.now_seconds += retention_seconds
    node.run_passes()
    assert [key.split("/")[1] for key in node.stored_values] == ["latest-export-use"]


def test_surplus_sessions_of_one_period_share_the_stored_loads(node):
    for index in range(1, 20):
        node.open_session(f"organizer {index}")
        node.open_sessions[-1].period = "2027-W01"
    node.export_loads(WEEK[:3])
    assert node.export_loads(WEEK[3:]) == [500] * 20 + [700] * 20
    assert sum(key.startswith("node/exported-loads/") for key in node.stored_values) == 1
