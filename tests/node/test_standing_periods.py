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
from peermean.node.automation.schedules import ScheduleStore
from tests.files.support import create_spec
from tests.node.support import TIMEOUT_SECONDS, run_cluster, wait_until
from tests.node.test_standing_rules import announce_session, wait_for_input, write_file

DAY_SECONDS = 86_400
MONDAY = datetime(2027, 1, 4, tzinfo=UTC).timestamp()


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


@pytest.mark.parametrize("has_deadline", [True, False])
def test_period_in_progress_gets_the_export_after_its_end(cluster, has_deadline):
    day = datetime.now(UTC).date() + timedelta(days=has_deadline)
    write_file(cluster, "van", text := f"lane,cost,shipped\nA,1000,{day}\n")
    closes_at = time.time() + 3 * DAY_SECONDS if has_deadline else None
    session_id = announce_session(cluster, "van", str(day), closes_at=closes_at)
    member = cluster.nodes[1].create_client()
    assert wait_for_input(member, session_id) == [(1000, None)]
    write_file(cluster, "van", f"{text}A,2000,{day}\n", modified_at=time.time() + 2 * DAY_SECONDS)
    wait_until(lambda: wait_for_input(member, session_id) == [(1500, None)])


def test_two_recurring_rules_share_a_spec_file(cluster):
    organizer = cluster.nodes[0].create_client()

    def list_period_kinds():
        return {"W" in session.period for session in organizer.list_sessions() if session.topic == "reefer"}

    wait_until(lambda: list_period_kinds() == {False, True})


def announce_future_day(cluster, day_count, costs):
    """Export `costs` for the day that is `day_count` days ahead, and return the ID of its session."""
    day = datetime.now(UTC).date() + timedelta(days=day_count)
    write_file(cluster, "van", "lane,cost,shipped\n" + "".join(f"A,{cost},{day}\n" for cost in costs))
    return announce_session(cluster, "van", str(day), closes_at=time.time() + 20 * DAY_SECONDS)


@pytest.mark.parametrize(("day_count", "costs"), [(2, [1100]), (4, [])])
def test_period_in_progress_has_an_input_whatever_its_rows(cluster, day_count, costs):
    session_id = announce_future_day(cluster, day_count, costs)
    assert wait_for_input(cluster.nodes[1].create_client(), session_id) == [(cost, None) for cost in costs]


def test_session_that_is_closed_early_counts_the_rows_so_far(cluster):
    session_id = announce_future_day(cluster, 6, [1200])
    assert wait_for_input(cluster.nodes[1].create_client(), session_id) == [(1200, None)]
    for node in cluster.nodes[2:7]:
        with node.create_client() as client:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            client.submit_file(session_id, b"lane,cost\nA,1000\n")
    with cluster.nodes[0].create_client() as organizer:
        organizer.close_session(session_id)
        assert cluster.nodes[1].name in organizer.wait_for_result(session_id, TIMEOUT_SECONDS).counted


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
    schedule_store = ScheduleStore(Mock(), sessions, "organizer")
    schedule_store.list_schedules = schedules.copy
    clock = Mock(describe_wrong_clock=lambda: None)
    automation = Automation(config, engines, sessions, schedule_store, Mock(), Mock(), clock)

    async def run_pass():
        await automation.run_due_actions(can_announce=True)
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})

    asyncio.run(run_pass())
    assert announced_topics == ["a"]
