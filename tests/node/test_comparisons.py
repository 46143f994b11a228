"""The fields that a comparison takes from a result."""

import asyncio
from unittest import mock

import pytest

from peermean.api.documents import ComparisonQuery
from peermean.files.comparisons import tabulate_comparison
from peermean.node.comparisons import ComparisonService
from peermean.node.sessions import SessionService
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.results import LaneResult, SessionResult
from peermean.statistics.spec import SessionSpec
from peermean.storage.session_table import SessionRow


@pytest.mark.parametrize(("statistic", "expected_margins"), [("mean", [12.5, None]), ("median", None)])
def test_table_has_the_margin_of_the_mean_and_the_withheld_reason(statistic, expected_margins):
    lanes = [
        LaneResult("A-B", 9, 1000.0, median=990.0, margin=12.5, withheld_reason=None),
        LaneResult("B-A", 2, median=None, margin=None, withheld_reason="too_few_contributors"),
    ]
    session = SessionRow(1, 0.0, b"\0", "van", "1", "done", 1.0, "van/1")
    sessions = mock.create_autospec(SessionService, instance=True)
    sessions.find_rows.return_value = [session]
    sessions.compute_result.return_value = SessionResult("00", "van", "1", [], {}, lanes)
    sessions.get_spec.return_value = SessionSpec(
        "van", "1", [LaneSpec(lane.lane, 100, 5000) for lane in lanes], statistics=("mean", "median")
    )
    query = ComparisonQuery(statistic, own_costs=False)
    table = tabulate_comparison(asyncio.run(ComparisonService(sessions).compare_topic("van", 1, query)))
    columns = {title: values for title, *values in zip(*table, strict=True)}
    assert columns.get("margin") == expected_margins
    assert columns["withheld_reason"] == [None, "too_few_contributors"]
