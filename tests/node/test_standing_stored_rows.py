"""The longest accepted export counts. Its stored rows replace the file only if no better one can follow."""

from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from peermean.files.costs.submissions import describe_submission, parse_file
from peermean.node.owner.pending_exports import PendingExportStore
from tests.files.support import SPEC
from tests.node.test_standing_passes import Node
from tests.node.test_standing_periods import DAY_SECONDS, MONDAY

FIRST_ROWS = ["1,SEA-PDX,1800", "2,SEA-PDX,3000"]


class WaitingNode(Node):
    """Has read FIRST_ROWS during a week that has just ended. The wait ends a day later."""

    def __init__(self, file, monkeypatch):
        super().__init__(file, monkeypatch)
        self.submitted_costs, values = [], {}
        store = Mock(read=values.get, write=values.__setitem__, list_keys=lambda _: [])
        self.sessions.configure_mock(
            pending_exports=PendingExportStore(store),
            get_spec=lambda _: replace(SPEC, closes_at=MONDAY + 30 * DAY_SECONDS),
            wait_until_durable=AsyncMock(),
            submit_standing_input=self._accept_input,
        )
        self.sessions.uploads.parse_upload.side_effect = lambda *args: parse_file(*args[:3], ranges=args[3])
        self.change_rule(read_options={"date_column": "date", "load_column": "load", "duplicates": "mean"})
        self.open_session("organizer 0")
        self.open_sessions[0].period, self.now_seconds = "2027-W01", MONDAY
        assert self.export_rows(FIRST_ROWS) == []
        self.now_seconds += 7 * DAY_SECONDS

    def change_rule(self, **fields):
        sources = self.automation._standing._sources
        sources["van"] = replace(sources["van"], **fields)

    def export_rows(self, rows, day="2027-01-04"):
        """Write `rows`, or delete the file if they are None. Return all costs that have been submitted."""
        text = "load,lane,cost,date\n" + "".join(f"{row},{day}\n" for row in rows) if rows else ""
        self.write_file(text.encode(), self.now_seconds)
        if rows is None:
            self.file.unlink()
        for _ in range(3):
            self.run_pass()
        return self.submitted_costs

    async def _accept_input(self, _session_id, spec, parsed, *_):
        self.submitted_costs += [lane.cost for lane in describe_submission(spec, parsed.submission)]
        if self.submitted_costs:
            self.open_sessions.clear()


@pytest.fixture
def node(tmp_path, monkeypatch):
    return WaitingNode(tmp_path / "costs.csv", monkeypatch)


UNUSABLE_EXPORTS = [(None,), ([],), (["1,SEA-PDX,18OO"],), (["9,SEA-PDX,700"], "2027-01-03")]


@pytest.mark.parametrize("export", UNUSABLE_EXPORTS)
def test_unusable_export_can_be_corrected(node, export):
    assert node.export_rows(*export) == []
    assert node.export_rows([*FIRST_ROWS, "3,SEA-PDX,1500"]) == [2100]


@pytest.mark.parametrize("export", UNUSABLE_EXPORTS)
def test_stored_rows_count_when_the_wait_ends(node, export):
    node.now_seconds += DAY_SECONDS
    assert node.export_rows(*export) == [2400]


def test_export_with_a_credited_load_counts(node):
    assert node.export_rows(["1,SEA-PDX,1900", "2,SEA-PDX,3000", "2,SEA-PDX,-3000"]) == [1900]


@pytest.mark.parametrize(
    ("fields", "expected"), [({"max_repeats": 53}, [2400]), ({"read_options": {"date_column": "date"}}, [])]
)
def test_stored_rows_count_unless_the_rule_would_read_them_differently(node, fields, expected):
    node.change_rule(**fields)
    assert node.export_rows(["3,SEA-PDX,700"], "2027-01-11") == expected


def test_stored_rows_count_after_a_start_from_another_working_directory(node):
    (working_directory := node.file.with_name("logs")).mkdir()
    node.change_rule(file=working_directory / ".." / node.file.name)
    assert node.export_rows(["3,SEA-PDX,700"], "2027-01-11") == [2400]


@pytest.mark.parametrize("row", ["3,SEA-PDX,900", FIRST_ROWS[1]])
def test_shorter_export_during_the_period_does_not_replace_the_stored_rows(node, row):
    node.now_seconds -= DAY_SECONDS
    assert node.export_rows([row]) == []
    node.now_seconds += DAY_SECONDS
    assert node.export_rows(["4,SEA-PDX,700"], "2027-01-11") == [2400]


def test_rolling_window_without_the_first_day_does_not_replace_the_stored_rows(node):
    node.now_seconds -= DAY_SECONDS
    assert node.export_rows(["1,SEA-PDX,1800,2027-01-04\n3,SEA-PDX,900"], "2027-01-09") == []
    node.now_seconds += DAY_SECONDS
    assert node.export_rows(["3,SEA-PDX,900"], "2027-01-09") == [1350]
