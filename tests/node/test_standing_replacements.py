"""Which export replaces a session's automatic input, with real files and a stub for the sessions."""

from datetime import date

import msgspec
import pytest
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.files.costs.submissions import describe_submission, parse_file
from peermean.files.options import ReadOptions
from peermean.owner.automation.standing import MAX_SILENT_PENDING_SECONDS
from peermean.statistics.spec import encode_spec
from tests.files.support import SPEC, create_workbook
from tests.node.test_standing_passes import Node
from tests.node.test_standing_periods import MONDAY

OPTIONS = {"date_column": "date", "duplicates": "mean"}
WEEK = [(day, 100 * day) for day in range(4, 11)]
"""The day in January and the cost of each load of 2027-W01. The mean is 700."""


def encode_loads(loads):
    return (
        "date,lane,cost\n" + "".join(f"2027-01-{day:02},SEA-PDX,{cost}\n" for day, cost in loads)
    ).encode()


class FollowingNode(Node):
    """Has one open session. `submitted_costs` lists every version of an input, as None if it has no lanes."""

    def __init__(self, file, monkeypatch, period="2027-W01", read_options=OPTIONS):
        super().__init__(file, monkeypatch)
        self.submitted_costs = []
        self.sessions.submit_automatic_input = self._accept_input
        self.sessions.uploads.parse_upload.side_effect = lambda *args: parse_file(*args[:3], ranges=args[3])
        self.restart_automation(read_options=read_options)
        self.session_id, self.now_seconds = self.open_session("organizer 0", period), MONDAY

    def export_loads(self, loads):
        return self.export_data(encode_loads(loads))

    def export_data(self, data):
        self.write_file(data, self.now_seconds)
        return self.run_passes()

    def run_passes(self):
        for _ in range(3):
            self.run_pass()
        assert "internal error" not in self.get_warning()
        return self.submitted_costs

    def get_warning(self):
        return "".join(self.automation.errors.values())

    def has_alert(self):
        return self.alerts.method_calls[-1][0] == "record_failure"

    async def _accept_input(self, session_id, automatic):
        lanes = describe_submission(SPEC, automatic.parsed.submission)
        self.submitted_costs.append(lanes[0].cost if lanes else None)
        self.inputs[session_id] = automatic.parsed.submission
        automatic.on_stored(automatic.parsed.submission)


@pytest.fixture
def node(tmp_path, monkeypatch):
    return FollowingNode(tmp_path / "costs.csv", monkeypatch)


REPLACEMENTS = {
    "growth": (WEEK[:3], WEEK, 700),
    "edited cost": (WEEK, [(4, 1100), *WEEK[1:]], 800),
    "edited last cost": (WEEK, [*WEEK[:-1], (10, 1700)], 800),
    "deleted inner loads": (WEEK, [WEEK[0], WEEK[1], WEEK[2], WEEK[6]], 625),
    "window that still has the first day": ([(2, 500), *WEEK[:3]], [*WEEK, (11, 900)], 700),
}
PARTIAL_EXPORTS = {
    "deleted last loads": (WEEK, WEEK[:5], "incomplete transfer"),
    "deleted first day after earlier rows": ([(2, 500), *WEEK], [(3, 500), *WEEK[1:]], "first rows"),
    "first day replaced by an inner load": (WEEK, [*WEEK[1:], (7, 1100)], "first rows"),
    "window": (WEEK, [*WEEK[1:], (11, 900)], "first rows"),
    "window without new loads": (WEEK, WEEK[1:], "first rows"),
    "window from noon": ([(4, 700), *WEEK], [*WEEK, (11, 900)], "first rows"),
    "window after the period": (WEEK, [(11, 900)], "is rejected"),
    "one late load": ([(4, 600), (4, 800)], [(4, 900)], "first rows"),
    "row boundary": (WEEK, WEEK[:3], "incomplete transfer"),
    "row boundary, newest first": (WEEK[::-1], WEEK[:1:-1], "first rows"),
    "row boundary of a correction": (WEEK, [(4, 450), (5, 550)], "incomplete transfer"),
    "header only": (WEEK, [], "is rejected"),
    "typo": (WEEK, [(4, "4OO"), *WEEK[1:]], "is rejected"),
}


@pytest.mark.parametrize("name", REPLACEMENTS)
def test_complete_export_replaces_the_input(node, name):
    first, second, expected = REPLACEMENTS[name]
    node.export_loads(first)
    assert node.export_loads(second)[1:] == [expected]
    assert not node.get_warning()


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("name", PARTIAL_EXPORTS)
def test_partial_export_keeps_the_input_until_a_complete_one_arrives(node, name, restarts):
    first, second, cause = PARTIAL_EXPORTS[name]
    node.export_loads(first)
    if restarts:
        node.restart_automation()
    assert node.export_loads(second) == [700]
    assert "an earlier export counts" in node.get_warning()
    assert cause in node.get_warning()
    assert node.has_alert()
    assert node.export_loads([(4, 800), *WEEK, (10, 1500)]) == [700, 800]
    assert not node.get_warning()


@pytest.mark.parametrize("restarts", [False, True])
def test_export_whose_call_fails_is_submitted_again(node, restarts):
    node.export_loads(WEEK[:3])
    committed_submission = node.inputs[node.session_id]
    node.sessions.has_automatic_call = lambda _: len(node.submitted_costs) == 2
    assert node.export_loads(WEEK) == [500, 700]
    assert not node.get_warning()
    node.now_seconds += MAX_SILENT_PENDING_SECONDS + 1
    node.run_passes()
    assert "it is pending" in node.get_warning()
    node.sessions.has_automatic_call = lambda _: False
    node.inputs[node.session_id] = committed_submission
    if restarts:
        node.restart_automation()
    assert node.run_passes() == [500, 700, 700]
    assert not node.get_warning()


@pytest.mark.parametrize(("loads", "expected"), [(WEEK[:3], [700, 500]), (WEEK[3:], [700])])
def test_saving_again_confirms_a_deleted_end_but_no_remainder(node, loads, expected):
    for export in (WEEK, loads, loads):
        node.export_loads(export)
    assert node.submitted_costs == expected


@pytest.mark.parametrize("has_outage", [False, True])
def test_export_that_is_moved_back_replaces_the_one_that_followed_it(node, has_outage):
    node.export_loads([(4, 1000)])
    node.file.rename(backup_file := node.file.with_suffix(".bak"))
    node.sessions.has_automatic_call = lambda _: len(node.submitted_costs) == 2
    assert node.export_loads([(4, 5500)]) == [1000, 5500]
    backup_file.replace(node.file)
    if has_outage:
        node.now_seconds += MAX_SILENT_PENDING_SECONDS
        node.run_passes()
    node.sessions.has_automatic_call = lambda _: False
    assert node.run_passes() == [1000, 5500, 1000]


def test_first_export_is_not_read_while_its_writer_stalls_at_a_row_boundary(node):
    with node.file.open("wb", buffering=0) as stream:
        stream.write(prefix := encode_loads(WEEK[:3]))
        assert node.run_passes() == []
        assert "open for writing" in node.get_warning()
        stream.write(encode_loads(WEEK).removeprefix(prefix))
    assert node.run_passes() == [700]


@pytest.mark.parametrize(
    ("keys", "is_truncated"), [(range(15), True), (range(18), False), (range(20, 35), False)]
)
def test_first_export_of_a_session_is_compared_with_that_of_the_previous_one(node, keys, is_truncated):
    def export_table(keys, cost):
        rows = "".join(f"{key},SEA-PDX,{cost}\n" for key in keys)
        return node.export_data(f"id,lane,cost\n{rows}".encode())

    node.restart_automation(read_options={"duplicates": "mean"}, reuse_file=True)
    export_table(range(20), 700)
    node.end_sessions("done")
    node.open_session("organizer 1", "2027-W02")
    node.restart_automation()
    assert export_table(keys, 800) == ([700] if is_truncated else [700, 800])
    assert ("incomplete transfer" in node.get_warning()) == is_truncated
    assert export_table(keys, 800) == [700, 800]


def test_workbook_is_followed_unless_it_is_truncated(node):
    def encode_workbook(loads):
        return create_workbook(
            [["date", "lane", "cost"], *([date(2027, 1, day), "SEA-PDX", cost] for day, cost in loads)]
        )

    node.export_data(data := encode_workbook(WEEK))
    assert node.export_data(data[: len(data) // 2]) == [700]
    assert node.export_data(encode_workbook(WEEK[:3])) == [700, 500]


def test_export_with_a_credited_load_replaces_the_input(node):
    node.restart_automation(read_options=OPTIONS | {"load_column": "load"})
    text = "load,date,lane,cost\n1,2027-01-04,SEA-PDX,{}\n2,2027-01-04,SEA-PDX,3000\n"
    node.export_data(text.format(1800).encode())
    assert node.export_data(f"{text.format(1900)}2,2027-01-04,SEA-PDX,-3000\n".encode()) == [2400, 1900]


def test_missing_file_keeps_the_input(node):
    node.export_loads(WEEK)
    node.file.unlink()
    assert node.run_passes() == [700]


def test_equal_values_are_submitted_once(node):
    for loads in (WEEK, WEEK, WEEK[::-1], [*WEEK, (11, 900)]):
        node.export_loads(loads)
        node.restart_automation()
    assert node.run_passes() == [700]


@pytest.mark.parametrize("first_hour", [0, 30 * 24])
def test_every_hourly_export_counts_at_once_during_and_after_the_period(node, first_hour):
    for hour in range(7 * 24):
        node.now_seconds = MONDAY + 3600 * (first_hour + hour)
        assert node.export_loads([(4, 1000 + hour)])[-1] == 1000 + hour


@pytest.mark.parametrize(
    ("loads", "options", "expected"),
    [
        ([(11, 900)], OPTIONS, [700]),
        (WEEK[3:], OPTIONS, [700]),
        ([*WEEK, (10, 1500)], OPTIONS, [700, 800]),
        ([(11, 900)], OPTIONS | {"duplicates": "min"}, [None]),
    ],
)
def test_rows_that_release_0_4_0_held_back_count_if_the_rule_is_unchanged(node, loads, options, expected):
    terms = replace(SPEC, period="2027-W01")
    selection = msgspec.json.encode([str(node.file), OPTIONS], order="sorted")
    submission = parse_file(encode_loads(WEEK), terms, ReadOptions(**OPTIONS)).submission
    node.stored_values[f"node/pending-exports/{node.session_id}"] = msgspec.msgpack.encode(
        (
            compute_digest("standing rule", selection, encode_spec(terms)),
            submission.to_bytes(),
            {"row_count": 7},
        )
    )
    (working_directory := node.file.with_name("logs")).mkdir()
    node.restart_automation(
        file=working_directory / ".." / node.file.name, read_options=options, max_repeats=53
    )
    assert node.export_loads(loads) == expected


def test_input_of_an_unknown_origin_has_a_warning(node):
    node.sessions.accepts_automatic_input = lambda _: False
    node.sessions.list_inputs_without_origin.return_value = [node.session_id]
    assert node.export_loads(WEEK) == []
    assert "does not follow the file" in node.get_warning()
