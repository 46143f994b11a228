"""A node scans its roster directory only while that may have changed."""

from unittest import mock

from peermean.membership.roster_directory import get_roster_path, install_roster
from peermean.node.runtime import roster_watcher
from peermean.node.runtime.roster_watcher import RosterWatcher
from peermean.testing.simulator import Simulation


def test_unchanged_directory_is_not_listed_and_a_new_or_rejected_file_is(tmp_path, monkeypatch):
    install_roster(tmp_path, Simulation(9, seed=1).roster)
    list_paths = mock.Mock(wraps=roster_watcher.list_roster_paths)
    monkeypatch.setattr(roster_watcher, "list_roster_paths", list_paths)
    watcher = RosterWatcher(tmp_path)

    def count_scans(age_seconds):
        list_paths.reset_mock()
        now_seconds = tmp_path.stat().st_ctime + age_seconds
        monkeypatch.setattr(roster_watcher, "time", mock.Mock(time=lambda: now_seconds))
        for _ in range(3):
            watcher.refresh()
        return list_paths.call_count

    assert (count_scans(1), count_scans(10), count_scans(20)) == (3, 1, 0)
    path = get_roster_path(tmp_path, 2)
    path.write_text("{")
    assert count_scans(10) == 3
    assert list(watcher.errors) == [path.name]
    path.unlink()
    assert (count_scans(10), watcher.errors) == (1, {})
