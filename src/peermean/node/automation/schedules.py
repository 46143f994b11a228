"""Recurring topics that an organizer sets through the API. `automation` announces their sessions."""

from datetime import UTC, datetime

import msgspec

from peermean.api.config import RecurringSession, check_delay
from peermean.api.documents import Schedule, ScheduledRun, ScheduleQuery
from peermean.crypto.hashing import compute_digest
from peermean.errors import ForbiddenError, InvalidInputError, NotFoundError
from peermean.node.automation.schedule_runs import list_runs
from peermean.node.owner.sessions import SessionService
from peermean.protocol.core.frames import encode
from peermean.session_rows import SessionFilter
from peermean.statistics.data_age import check_closing_time
from peermean.statistics.names import normalize_name, normalize_session_name
from peermean.storage.store import Store

SHORTEST_PERIOD_HOURS = {"day": 24, "week": 7 * 24, "month": 28 * 24, "quarter": 90 * 24}
_KEY_PREFIX = "schedule/"


def check_period(every: str, min_period_hours: float) -> None:
    """Reject a schedule to which members' nodes would not submit."""
    if SHORTEST_PERIOD_HOURS[every] < min_period_hours:
        raise InvalidInputError(
            f"a session every {every} is too frequent: the roster's policy sets min_period_hours "
            f"to {min_period_hours:g}"
        )


def check_open_hours(rule: RecurringSession | ScheduleQuery, min_open_hours: float) -> None:
    """Reject a `rule` whose sessions the members would keep open beyond `closes_at`."""
    if rule.open_hours - rule.delay_hours < min_open_hours:
        raise InvalidInputError(
            f"open_hours minus delay_hours is {rule.open_hours - rule.delay_hours:g}, but the roster's "
            f"policy sets min_open_hours to {min_open_hours:g}"
        )


class ScheduleStore:
    """Holds one schedule per topic."""

    def __init__(self, store: Store, sessions: SessionService, own_name: str) -> None:
        self._store = store
        self._sessions = sessions
        self._own_name = own_name

    def list_schedules(self) -> list[Schedule]:
        stored = filter(None, map(self._store.read, self._store.list_keys(_KEY_PREFIX)))
        schedules = (msgspec.msgpack.decode(data, type=Schedule) for data in stored)
        return sorted(schedules, key=lambda schedule: schedule.topic)

    def describe_schedule(self, schedule: Schedule) -> Schedule:
        next_run = self.find_next_run(schedule, schedule.topic, datetime.now(UTC))
        return msgspec.structs.replace(schedule, next_run=next_run)

    def find_next_run(self, rule: RecurringSession | Schedule, topic: str, now: datetime) -> ScheduledRun:
        """Return the first run that has neither closed nor a session with its topic and period."""

        def has_session(run: ScheduledRun) -> bool:
            name = normalize_session_name(topic, run.period)
            return bool(self._sessions.find_rows(SessionFilter(normalized_name=name)))

        return next(run for run in list_runs(rule, now) if not has_session(run))

    async def save_schedule(self, session_id: str, query: ScheduleQuery) -> Schedule:
        session, organizer = self._sessions.get_session(session_id), self._sessions.get_organizer(session_id)
        if organizer != self._own_name:
            raise ForbiddenError(f"only the organizer {organizer} can repeat session {session_id}")
        if query.open_hours > (max_hours := SHORTEST_PERIOD_HOURS[query.every]):
            raise InvalidInputError(f"open_hours is {query.open_hours:g}, expected at most {max_hours}")
        check_delay(query.delay_hours, query.open_hours)
        check_open_hours(query, self._sessions.get_policy().organizer_limits.min_open_hours)
        policy = self._sessions.get_session_policy()
        check_period(query.every, policy.min_period_hours)
        schedule = Schedule(session.topic, session.id, **msgspec.structs.asdict(query))
        run = self.find_next_run(schedule, session.topic, datetime.now(UTC))
        check_closing_time(run.period, run.closes_at, policy.min_data_age_days)
        self._store.write(_get_key(session.topic), encode(schedule))
        await self._sessions.wait_until_durable()
        return self.describe_schedule(schedule)

    async def delete_schedule(self, topic: str) -> None:
        """An empty value remains, so that a repeated request succeeds too, and only once it is durable."""
        if not self._store.list_keys(_get_key(topic)):
            raise NotFoundError(f"topic {topic!r} has no schedule on this node")
        self._store.write(_get_key(topic), b"")
        await self._sessions.wait_until_durable()


def _get_key(topic: str) -> str:
    return _KEY_PREFIX + compute_digest("topic", normalize_name(topic)).hex()
