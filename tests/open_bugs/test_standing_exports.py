"""A standing submission has all the rows of its period that arrive before the close."""

import time
from datetime import UTC, datetime

import pytest

from tests.node.support import run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_standing_periods import DAY_SECONDS, configure_rules
from tests.node.test_standing_rules import announce_session, wait_for_input, write_file
from tests.node.test_standing_stored_rows import FIRST_ROWS, WaitingNode
from tests.open_bugs.support import parametrize_trigger

REPLACEMENT_TIMEOUT_SECONDS = 10


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path, configure_rules) as running_cluster:
        yield running_cluster


@parametrize_trigger("has_deadline", True, False, "a session without closes_at gets the first export")
def test_open_session_gets_the_export_after_the_end_of_its_period(cluster, has_deadline):
    member, today = cluster.nodes[1].create_client(), datetime.now(UTC).date()
    text = f"lane,cost,shipped\nA,1000,{today}\n"
    write_file(cluster, "van", text)
    fields = {"closes_at": time.time() + 3 * DAY_SECONDS} if has_deadline else {}
    session_id = announce_session(cluster, "van", str(today), **fields)
    wait_until(
        lambda: has_warning(member, "wait for a later export") or member.get_session(session_id).has_input
    )
    write_file(cluster, "van", f"{text}A,2000,{today}\n", modified_at=time.time() + DAY_SECONDS)
    deadline = time.monotonic() + REPLACEMENT_TIMEOUT_SECONDS
    while (costs := [cost for cost, _ in wait_for_input(member, session_id)]) != [1500]:
        if time.monotonic() >= deadline:
            break
        time.sleep(0.2)
    assert costs == [1500]


@parametrize_trigger("is_credited", True, False, "a deleted load looks like one that left a rolling window")
def test_load_that_the_final_export_cancels_does_not_count(tmp_path, monkeypatch, is_credited):
    rows = [*FIRST_ROWS, "1,SEA-PDX,-1800"] if is_credited else FIRST_ROWS[1:]
    assert WaitingNode(tmp_path / "costs.csv", monkeypatch).export_rows(rows) == [3000]


@parametrize_trigger("is_cumulative", True, False, "exports are not combined")
def test_loads_of_all_exports_count(tmp_path, monkeypatch, is_cumulative):
    rows = FIRST_ROWS * is_cumulative + ["3,SEA-PDX,1500", "4,SEA-PDX,1700"]
    assert WaitingNode(tmp_path / "costs.csv", monkeypatch).export_rows(rows) == [2000]
