"""The fields that a comparison takes from a result."""

import asyncio
import random
from unittest import mock

import numpy as np
import pytest

from peermean.api.documents import ComparisonQuery
from peermean.files.comparisons import tabulate_comparison
from peermean.node.comparisons import ComparisonService
from peermean.node.result_figures import FigureCache, round_figures
from peermean.node.sessions import SessionService
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.results import LaneResult, SessionResult
from peermean.statistics.spec import SessionSpec
from peermean.storage import topic_cache
from peermean.storage.compression import TabularValue
from peermean.storage.session_table import SessionRow
from peermean.storage.topic_cache import TopicCache


@pytest.mark.parametrize(("statistic", "expected_margins"), [("mean", [12.5, None]), ("median", None)])
def test_table_has_the_margin_of_the_mean_and_the_withheld_reason(tmp_path, statistic, expected_margins):
    lanes = [
        LaneResult("A-B", 9, 1000.0, median=990.0, margin=12.5, withheld_reason=None),
        LaneResult("B-A", 2, median=None, margin=None, withheld_reason="too_few_contributors"),
    ]
    session = SessionRow(1, 0.0, b"\0", "van", "1", "done", 1.0, "van/1")
    sessions = mock.create_autospec(SessionService, instance=True)
    sessions.find_periods.return_value = [session]
    sessions.compute_result.return_value = SessionResult("00", "van", "1", [], {}, lanes)
    sessions.get_spec.return_value = SessionSpec(
        "van", "1", [LaneSpec(lane.lane, 100, 5000) for lane in lanes], statistics=("mean", "median")
    )
    query = ComparisonQuery(statistic, own_costs=False)
    service = ComparisonService(sessions, FigureCache(sessions, TopicCache(tmp_path, "1")))
    table = tabulate_comparison(asyncio.run(service.compare_topic("van", 1, query)))
    columns = {title: values for title, *values in zip(*table, strict=True)}
    assert columns.get("margin") == expected_margins
    assert columns["withheld_reason"] == [None, "too_few_contributors"]


def create_topic_sessions(period_count):
    """Period `n` has the mean `n + 0.25`."""
    rows = [
        SessionRow(1, index, bytes([index]), "van", str(index), "done", index, "")
        for index in range(period_count)
    ]
    sessions = mock.create_autospec(SessionService, instance=True)
    sessions.find_periods.side_effect = lambda query: query.sort_and_limit(rows)
    sessions.find_finished_rows.return_value = rows
    sessions.get_spec.return_value = SessionSpec("van", "1", [LaneSpec("A-B", 0, 5000)])
    sessions.compute_result.side_effect = lambda key, **_: SessionResult(
        key, "van", "1", [], {}, [LaneResult("A-B", 9, int(key, 16) + 0.25)]
    )
    return sessions


def count_precomputed_results(sessions, disk_cache):
    figures, count = FigureCache(sessions, disk_cache), 0
    while asyncio.run(figures.precompute_next_result()):
        count += 1
    return count


def count_derivations_of_history(period_count, disk_cache):
    """Request a history as after a restart, and check it."""
    sessions = create_topic_sessions(period_count)
    service = ComparisonService(sessions, FigureCache(sessions, disk_cache))
    lanes = asyncio.run(service.compare_topic("van", 12, ComparisonQuery(own_costs=False, lane="A-B"))).lanes
    expected = [(index + 0.25, index - 0.75) for index in range(period_count)][-12:]
    assert [(lane.benchmark, lane.previous_benchmark) for lane in lanes] == expected
    return sessions.compute_result.call_count


def test_history_uses_the_precomputed_figures_of_the_latest_periods(tmp_path):
    disk_cache = TopicCache(tmp_path, "1")
    assert count_precomputed_results(create_topic_sessions(20), disk_cache) == 0  # Nobody has compared yet.
    assert count_derivations_of_history(20, disk_cache) == 13
    assert count_precomputed_results(create_topic_sessions(3), disk_cache) == 0
    assert count_precomputed_results(create_topic_sessions(20), disk_cache) == 13
    assert count_derivations_of_history(20, disk_cache) == 0
    assert count_derivations_of_history(22, disk_cache) == 2
    assert count_precomputed_results(create_topic_sessions(22), disk_cache) == 2
    assert len(disk_cache.read_values([bytes([index]) for index in range(22)])) == 13
    assert count_derivations_of_history(22, TopicCache(tmp_path, "2")) == 13


def test_damaged_or_unwritable_cache_changes_no_answer(tmp_path):
    disk_cache, path = TopicCache(tmp_path, "1"), tmp_path / topic_cache.CACHE_FILE_NAME
    path.touch()
    count_precomputed_results(create_topic_sessions(13), disk_cache)
    content, counts = path.read_bytes(), set()
    for offset in random.Random(1).sample([offset for offset, byte in enumerate(content) if byte], 40):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 4]) + content[offset + 1 :])
        counts.add(count_derivations_of_history(13, disk_cache))
    assert 13 in counts
    path.write_bytes(b"damaged" * 1000)
    assert count_precomputed_results(create_topic_sessions(13), disk_cache) == 13
    path.unlink()
    path.mkdir()
    assert count_precomputed_results(create_topic_sessions(13), disk_cache) == 0
    assert count_derivations_of_history(13, disk_cache) == 13


def test_full_cache_evicts_the_oldest_topic(tmp_path, monkeypatch):
    monkeypatch.setattr(topic_cache, "MAX_CACHE_BYTES", 250_000)
    disk_cache, value = TopicCache(tmp_path, "1"), TabularValue(random.Random(1).randbytes(100_000))
    for topic in "abcd":
        assert disk_cache.write_value(topic, topic.encode(), value)
    assert disk_cache.read_values([b"a", b"b", b"c", b"d"]) == {b"c": value.data, b"d": value.data}


def test_figures_are_rounded_as_by_the_builtin():
    values = np.concatenate([np.arange(-4000, 4000) / 800 + offset for offset in (0, 1873, 1e13)])
    expected = [round(value, 4) for value in values.tolist()]
    assert round_figures(values, 4).tolist() == expected != values.round(4).tolist()
