"""A standing rule submits a file only for a period that it is known to be for."""

import pytest

from peermean.files.costs.submissions import parse_file
from peermean.owner.automation.export_decisions import CORRECTION_WINDOW_SECONDS
from tests.files.support import SPEC
from tests.node.test_standing_periods import DAY_SECONDS
from tests.node.test_standing_replacements import FollowingNode


@pytest.fixture
def node(tmp_path, monkeypatch):
    return FollowingNode(tmp_path / "costs.csv", monkeypatch, "2027-01", read_options={})


def encode_cost(cost):
    return b"lane,cost\nSEA-PDX,%d\n" % cost


@pytest.mark.parametrize("status", ["done", "refused"])
@pytest.mark.parametrize("age_days", [0, 0.1, 1, 20, 200])
def test_undated_file_counts_for_no_later_period_whenever_it_was_written(node, status, age_days):
    node.end_sessions(status)
    node.write_file(encode_cost(5000), node.now_seconds - age_days * DAY_SECONDS)
    for month in range(2, 13):
        node.open_session(f"organizer {month}", f"2027-{month:02}")
        assert node.run_passes() == []
        assert node.has_alert()
        assert all(remedy in node.get_warning() for remedy in ("{period}", "date_column", "reuse_file"))
        node.end_sessions("refused")


def test_undated_file_counts_for_neither_of_two_open_periods(node):
    node.open_session("organizer 1", "2027-02")
    assert node.export_data(encode_cost(5000)) == []
    assert len(node.automation.errors) == 2


@pytest.mark.parametrize("reuse_file", [False, True])
@pytest.mark.parametrize("delay_seconds", [CORRECTION_WINDOW_SECONDS, DAY_SECONDS, 14 * DAY_SECONDS])
def test_change_that_may_be_the_next_export_replaces_nothing(node, reuse_file, delay_seconds):
    node.restart_automation(reuse_file=reuse_file)
    node.export_data(encode_cost(1000))
    assert node.export_data(encode_cost(1001)) == [1000, 1001]
    node.now_seconds += delay_seconds
    node.restart_automation()
    node.export_data(encode_cost(1001))
    assert not node.has_alert()
    assert node.export_data(encode_cost(1002)) == [1000, 1001]
    assert "an earlier export counts" in node.get_warning()
    assert "may be for a later period" in node.get_warning()
    assert node.has_alert()


def test_change_of_a_reused_file_goes_only_to_the_latest_period(node):
    node.restart_automation(reuse_file=True)
    latest_id = node.open_session("organizer 1", "2027-02")
    node.export_data(encode_cost(1000))
    assert node.export_data(encode_cost(1200)) == [1000, 1000, 1200]
    assert node.session_id in node.get_warning()
    assert latest_id not in node.get_warning()


def test_file_that_names_its_period_is_followed_at_any_time(tmp_path, monkeypatch):
    node = FollowingNode(tmp_path / "2027-01.csv", monkeypatch, "2027-01", read_options={})
    node.restart_automation(file=tmp_path / "{period}.csv")
    node.export_data(encode_cost(1000))
    node.open_session("organizer 1", "2027-02")
    node.now_seconds += 40 * DAY_SECONDS
    assert node.export_data(encode_cost(1200)) == [1000, 1200]


@pytest.mark.parametrize(("cost", "expected"), [(1000, [1000, 1000]), (1200, [1000])])
def test_replacing_session_gets_only_the_undated_file_of_its_period(node, cost, expected):
    node.export_data(encode_cost(1000))
    node.end_sessions("refused")
    node.now_seconds += 20 * DAY_SECONDS
    node.open_session("organizer 1", "2027-01")
    assert node.export_data(encode_cost(cost)) == expected


@pytest.mark.parametrize("has_export", [False, True])
def test_replacing_session_does_not_get_an_export_that_the_member_has_overridden(node, has_export):
    if has_export:
        node.export_data(encode_cost(5000))
    node.inputs[node.session_id] = parse_file(encode_cost(2000), SPEC).submission
    node.end_sessions("refused")
    node.restart_automation()
    node.open_session("organizer 1", "2027-01")
    assert node.export_data(encode_cost(5000)) == [5000] * has_export
    assert f"your input to session {node.session_id}" in node.get_warning()
    assert node.has_alert()


@pytest.mark.parametrize("has_export", [False, True])
def test_override_holds_although_the_refusal_has_discarded_a_pending_correction(node, has_export):
    refused_id = node.session_id
    if has_export:
        node.export_data(encode_cost(5000))
        node.sessions.manual_input_listeners.append.call_args.args[0](refused_id)
    node.inputs.clear()
    node.sessions.accepts_automatic_input = lambda session_id: session_id != refused_id
    node.sessions.is_withdrawn.return_value = False
    node.end_sessions("refused")
    node.open_session("organizer 1", "2027-01")
    assert node.export_data(encode_cost(5000)) == [5000] * has_export
    assert f"your input to session {refused_id}" in node.get_warning()


@pytest.mark.parametrize(("file_name", "expected"), [("{period}.csv", [2000]), ("2027-01.csv", [])])
def test_input_of_release_0_4_0_follows_a_file_that_states_its_period(
    tmp_path, monkeypatch, file_name, expected
):
    node = FollowingNode(tmp_path / "2027-01.csv", monkeypatch, "2027-01", read_options={})
    node.restart_automation(file=tmp_path / file_name)
    node.inputs[node.session_id] = parse_file(encode_cost(5000), SPEC).submission
    assert node.export_data(encode_cost(2000)) == expected
    assert node.has_alert() == (not expected)
