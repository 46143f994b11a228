"""A file without dates replaces an open session's input only if it cannot be the next period's export."""

import math
from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from peermean.node.automation import standing
from peermean.node.automation.export_periods import check_export_period
from tests.node.test_standing_replacements import FollowingNode

NIGHTS = [f"10-{day:02} 07" for day in range(1, 32)]
TIMELINES = {
    # The period, the announcement, the exports that count, and a later one that does not.
    "monthly, after the month": ("2026-09", "10-02 09", ["10-01 02"], "11-01 02"),
    "monthly, before the month": ("2026-10", "10-01 00", ["09-28 17"], "10-27 17"),
    "late announcement": ("2026-09", "10-28 09", ["10-01 02", "10-29 11"], "11-01 02"),
    "corrections": ("2026-09", "09-30 22", ["09-30 21", "10-02 15", "10-18 11"], "10-31 21"),
    "nightly": ("2026-10", "10-01 08", [*NIGHTS, "11-01 07"], "11-02 07"),
    "nightly, late announcement": ("2026-10", "10-25 08", [*NIGHTS[24:], "11-01 07"], "11-02 07"),
    "weekly": ("2026-W41", "10-12 09", ["10-12 06", "10-14 16"], "10-19 06"),
    "quarterly": ("2026-Q2", "07-02 09", ["07-01 06", "08-14 16"], "10-01 06"),
    "unknown length": ("round 7", "10-02 09", ["10-01 02", "10-09 12"], "11-01 02"),
}


def parse_time(text):
    return datetime.strptime(f"2026-{text}", "%Y-%m-%d %H").replace(tzinfo=UTC).timestamp()


def run_exports(node, monkeypatch, period, announcement, times):
    """Export the cost 1000 plus its index at each of `times`, and return the submitted costs."""
    monkeypatch.setattr(standing, "check_export_period", check_export_period)
    announced_at = parse_time(announcement)
    row = SimpleNamespace(
        period=period, normalized_name="van", announced_at=announced_at, finished_at=math.inf
    )
    node.sessions.find_rows = lambda _: [row]
    node.open_sessions[0].period = period
    for index, text in enumerate(times):
        node.restart_automation(read_options={})
        node.now_seconds = max(announced_at, parse_time(text))
        node.write_file(f"lane,cost\nSEA-PDX,{1000 + index}\n".encode(), parse_time(text))
        node.run_passes()
    return node.submitted_costs


@pytest.mark.parametrize("name", TIMELINES)
def test_corrections_count_and_the_next_export_does_not(tmp_path, monkeypatch, name):
    period, announcement, accepted_times, next_time = TIMELINES[name]
    node = FollowingNode(tmp_path / "costs.csv", monkeypatch)
    costs = run_exports(node, monkeypatch, period, announcement, [*accepted_times, next_time])
    assert costs == list(range(1000, 1000 + len(accepted_times)))
    assert "may be for the next period" in node.get_warning()
