"""A repeated deletion of a schedule is acknowledged like the first: only once it is durable."""

import asyncio
from unittest import mock

import pytest

from peermean.api.documents import ScheduleQuery
from peermean.errors import UnavailableError
from peermean.node.automation.schedules import ScheduleStore
from tests.node.test_store import open_store


def test_repeated_deletion_waits_for_the_disk(tmp_path):
    sessions = mock.Mock(wait_until_durable=mock.AsyncMock(), get_organizer=lambda _: "organizer")
    sessions.get_session.return_value = mock.Mock(topic="van", id="01")
    sessions.get_session_policy.return_value = mock.Mock(min_period_hours=0, min_data_age_days=0)
    sessions.get_policy.return_value.organizer_limits.min_open_hours = 0
    sessions.find_rows.return_value = []

    async def run():
        async with open_store(tmp_path) as store:
            schedules = ScheduleStore(store, sessions, "organizer")
            await schedules.save_schedule("01", ScheduleQuery(every="month", open_hours=1))
            sessions.wait_until_durable.side_effect = UnavailableError
            for _ in range(2):
                with pytest.raises(UnavailableError):
                    await schedules.delete_schedule("van")
            sessions.wait_until_durable.side_effect = None
            await schedules.delete_schedule("van")
            assert schedules.list_schedules() == []

    asyncio.run(run())
