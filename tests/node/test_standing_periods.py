"""Automation gives each period its session, and each session all the rows that arrive in time."""

import json
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from peermean.node.standing import compute_submission_time
from tests.node.support import run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_standing_rules import announce_session, write_file

DAY_SECONDS = 86_400
MONDAY = datetime(2027, 1, 4, tzinfo=UTC).timestamp()


@pytest.mark.parametrize(
    ("closing_day", "export_day", "expected_day"),
    [(5, 0.5, 5 - 1 / 24), (30, 6.9, 8), (30, 7, None), (0, -3, None), (None, 0.5, None)],
)
def test_rows_wait_only_while_a_later_export_can_add_some(closing_day, export_day, expected_day):
    closes_at = None if closing_day is None else MONDAY + closing_day * DAY_SECONDS
    expected = 0 if expected_day is None else MONDAY + round(expected_day * DAY_SECONDS)
    assert compute_submission_time("2027-W01", closes_at, MONDAY + export_day * DAY_SECONDS) == expected


def configure_rules(cluster):
    config_file = Path(cluster.nodes[0].config_file)
    spec = {"topic": "reefer", "lanes": [{"lane": "A", "min": 400, "max": 6000}]}
    config_file.with_name("reefer.json").write_text(json.dumps(spec))
    with config_file.open("a") as file:
        for every, hours in (("week", 200), ("month", 800)):
            file.write('\n[[recurring_sessions]]\nspec_file = "reefer.json"\n')
            file.write(f'every = "{every}"\nopen_hours = {hours}\n')
    with Path(cluster.nodes[1].config_file).open("a") as file:
        file.write('\n[[standing_submissions]]\ntopic = "van"\nfile = "van.csv"\n')
        file.write('read_options = { date_column = "shipped", duplicates = "mean" }\n')


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), configure_rules) as running_cluster:
        yield running_cluster


def test_period_in_progress_waits_for_the_export_after_its_end(cluster):
    member, today = cluster.nodes[1].create_client(), datetime.now(UTC).date()
    text = f"lane,cost,shipped\nA,1000,{today}\n"
    write_file(cluster, "van", text)
    session_id = announce_session(cluster, "van", str(today), closes_at=time.time() + 3 * DAY_SECONDS)
    wait_until(
        lambda: has_warning(member, "wait for a later export") or member.get_session(session_id).has_input
    )
    write_file(cluster, "van", f"{text}A,2000,{today}\n", modified_at=time.time() + DAY_SECONDS)
    lanes = wait_until(lambda: member.get_session(session_id).has_input and member.get_input(session_id))
    assert [lane.cost for lane in lanes] == [1500]


def test_two_recurring_rules_share_a_spec_file(cluster):
    organizer = cluster.nodes[0].create_client()

    def list_period_kinds():
        return {"W" in session.period for session in organizer.list_sessions() if session.topic == "reefer"}

    wait_until(lambda: list_period_kinds() == {False, True})
