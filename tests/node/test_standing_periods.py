"""Automation gives each period its session, and each session all the rows that arrive in time."""

import asyncio
import json
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from peermean.api.documents import Schedule
from peermean.node.automation.runner import Automation
from peermean.node.automation.standing import compute_submission_time
from tests.files.support import create_spec
from tests.node.support import run_cluster, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_standing_rules import announce_session, wait_for_input, wait_for_rejection, write_file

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


def announce_waiting_session(cluster, day_count, costs):
    """Return the ID and the day of a session that is `day_count` days ahead, once its rule waits."""
    day = datetime.now(UTC).date() + timedelta(days=day_count)
    write_file(cluster, "van", "lane,cost,shipped\n" + "".join(f"A,{cost},{day}\n" for cost in costs))
    session_id = announce_session(cluster, "van", str(day), closes_at=time.time() + 20 * DAY_SECONDS)
    assert "wait for a later export" in wait_for_rejection(cluster.nodes[1].create_client(), session_id)
    return session_id, day


@pytest.mark.parametrize(("day_count", "costs"), [(2, [1000]), (4, [])])
def test_waiting_rule_has_not_submitted_whatever_its_rows(cluster, day_count, costs):
    session_id, _ = announce_waiting_session(cluster, day_count, costs)
    assert cluster.nodes[0].create_client().get_turnout(session_id).submitted_count == 0


@pytest.mark.parametrize(
    ("day_count", "later_costs", "expected_cost"),
    [(6, [], 1500), (8, [900], 1500), (10, [1000, 2400], 1700), (12, [900, 700], 800)],
)
def test_latest_export_with_the_most_rows_counts_with_a_notice(
    cluster, day_count, later_costs, expected_cost
):
    member = cluster.nodes[1].create_client()
    session_id, day = announce_waiting_session(cluster, day_count, [1000, 2000])
    text = f"lane,cost,shipped\nB,3000,{day + timedelta(days=1)}\n"
    text += "".join(f"A,{cost},{day}\n" for cost in later_costs)
    write_file(cluster, "van", text, modified_at=time.time() + (day_count + 1) * DAY_SECONDS)
    assert wait_for_input(member, session_id) == [(expected_cost, None)]
    if expected_cost == 1500:
        wait_until(lambda: has_warning(member, f"{session_id}: an earlier export counts"))
    else:
        wait_until(lambda: has_warning(member, f"{session_id}: only the latest export counts"))


def test_schedule_that_is_deleted_during_another_announcement_is_not_announced():
    schedules, announced_topics = [Schedule(topic, topic, "day", 24) for topic in "ab"], []

    async def announce_spec(spec, check_current=lambda: None):
        del schedules[1:]
        await asyncio.sleep(0)
        check_current()
        announced_topics.append(spec.topic)

    sessions = Mock(
        announce_session=announce_spec,
        get_spec=lambda topic: create_spec(topic=topic),
        get_session_policy=lambda: Mock(min_period_hours=0),
        find_rows=lambda _: [],
        lacks_own_sessions=lambda: False,
        periods=Mock(has_unfetched_session=AsyncMock(return_value=False)),
        standing_notices=Mock(list_notices=lambda _: {}),
    )
    engines = Mock(versions=[])
    engines.scheduler.guard.history.is_suspended.return_value = False
    engines.scheduler.guard.store.is_stopped = False
    config = Mock(recurring_sessions=(), standing_submissions=())
    automation = Automation(config, engines, sessions, Mock(list_schedules=schedules.copy))

    async def run_pass():
        await automation.run_due_actions(can_announce=True)
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})

    asyncio.run(run_pass())
    assert announced_topics == ["a"]
