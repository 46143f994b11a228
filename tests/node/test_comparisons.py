"""The fields that a comparison takes from a result."""

import asyncio
from unittest import mock

import numpy as np
import pytest

from peermean.api.documents import ComparisonQuery
from peermean.files.reports.comparisons import tabulate_comparison
from peermean.node.owner.sessions import SessionService
from peermean.owner import result_figures
from peermean.owner.comparisons import ComparisonService
from peermean.owner.result_figures import FIGURES_PREFIX, FigureCache, extract_figures, round_figures
from peermean.session_rows import SessionRow
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.results import LaneResult, SessionResult
from peermean.statistics.spec import SessionSpec
from peermean.storage.database import DATABASE_FILE_NAME
from tests.node.test_archive import open_store
from tests.node.test_database_damage import flip_bit, read_index


def compare_after_restart(directory, spec, period_lanes, query, software_version="1"):
    """Return the history of `spec.topic`, and the number of results that were derived for it."""
    rows = [
        SessionRow(1, index, bytes([index] * 32), spec.topic, str(index), "done", index, str(index))
        for index in range(len(period_lanes))
    ]
    sessions = mock.create_autospec(SessionService, instance=True)
    sessions.find_periods.side_effect = lambda query: query.sort_and_limit(rows)
    sessions.find_rows.side_effect = lambda query: list(filter(query.is_match, rows))
    sessions.get_spec.return_value, sessions.get_outcome.side_effect = spec, bytes.fromhex

    def derive_figures(_roster, outcome):
        return outcome[0], extract_figures(SessionResult("", "", "", [], {}, period_lanes[outcome[0]]), spec)

    async def compare_topic():
        async with open_store(directory) as store:
            service = ComparisonService(sessions, FigureCache(sessions, store, software_version))
            assert store.list_lost_keys("") == []
            return await service.compare_topic(spec.topic, 12, query)

    with mock.patch.object(result_figures, "derive_figures", side_effect=derive_figures) as derivation:
        return asyncio.run(compare_topic()), derivation.call_count


@pytest.mark.parametrize(("statistic", "expected_margins"), [("mean", [12.5, None]), ("median", None)])
def test_table_has_the_margin_of_the_mean_and_the_withheld_reason(tmp_path, statistic, expected_margins):
    lanes = [
        LaneResult("A-B", 9, 1000.0, median=990.0, margin=12.5, withheld_reason=None),
        LaneResult("B-A", 2, None, median=None, margin=None, withheld_reason="too_few_contributors"),
    ]
    spec = SessionSpec(
        "van", "1", [LaneSpec(lane.lane, 100, 5000) for lane in lanes], statistics=("mean", "median")
    )
    query = ComparisonQuery(statistic, own_costs=False)
    table = tabulate_comparison(compare_after_restart(tmp_path, spec, [lanes], query)[0])
    columns = {title: values for title, *values in zip(*table, strict=True)}
    assert columns.get("margin") == expected_margins
    assert columns["withheld_reason"] == [None, "too_few_contributors"]


def count_derivations(directory, period_count, topic="van", software_version="1"):
    """Request a history in which period `n` has the mean `n + 0.25`, and check it."""
    spec, query = SessionSpec(topic, "1", [LaneSpec("A-B", 0, 5000)]), ComparisonQuery(own_costs=False)
    period_lanes = [[LaneResult("A-B", 9, index + 0.25)] for index in range(period_count)]
    history, count = compare_after_restart(directory, spec, period_lanes, query, software_version)
    expected = [(index + 0.25, index - 0.75) for index in range(period_count)][-12:]
    assert [(lane.benchmark, lane.previous_benchmark) for lane in history.lanes] == expected
    return count


def list_figure_keys(directory):
    return [key for key in read_index(directory) if key.startswith(FIGURES_PREFIX)]


def test_store_keeps_the_figures_of_the_latest_periods_and_software_version(tmp_path):
    assert [count_derivations(tmp_path, count) for count in (20, 20, 22, 13, 22)] == [13, 0, 2, 9, 0]
    assert count_derivations(tmp_path, 22, software_version="2") == 13
    assert len(list_figure_keys(tmp_path)) == 13


def test_damaged_figures_are_derived_again(tmp_path):
    count_derivations(tmp_path, 13)
    with mock.patch("peermean.storage.database.is_inline", lambda _, size: size == 0):
        count_derivations(tmp_path, 14)
    flip_bit(tmp_path / DATABASE_FILE_NAME, read_index(tmp_path)[max(list_figure_keys(tmp_path))].offset)
    assert [count_derivations(tmp_path, 14) for _ in range(2)] == [1, 0]


def test_full_store_evicts_another_topic(tmp_path, monkeypatch):
    monkeypatch.setattr(result_figures, "MAX_STORED_RESULTS", 30)
    for topic in "abcd":
        assert [count_derivations(tmp_path, 13, topic) for _ in range(2)] == [13, 0]
    assert len(list_figure_keys(tmp_path)) == 26


def test_figures_are_rounded_as_by_the_builtin():
    values = np.concatenate([np.arange(-4000, 4000) / 800 + offset for offset in (0, 1873, 1e13)])
    expected = [round(value, 4) for value in values.tolist()]
    assert round_figures(values, 4).tolist() == expected != values.round(4).tolist()
