"""Recurring topics that an organizer sets through the API. `automation` announces their sessions."""

import msgspec

from peermean.api.documents import Schedule, ScheduleQuery
from peermean.crypto.hashing import compute_digest
from peermean.errors import ForbiddenError, InvalidInputError, NotFoundError
from peermean.node.owner.sessions import SessionService
from peermean.protocol.core.frames import encode
from peermean.statistics.names import normalize_name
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

    async def save_schedule(self, session_id: str, query: ScheduleQuery) -> Schedule:
        session, organizer = self._sessions.get_session(session_id), self._sessions.get_organizer(session_id)
        if organizer != self._own_name:
            raise ForbiddenError(f"only the organizer {organizer} can repeat session {session_id}")
        if query.open_hours > (max_hours := SHORTEST_PERIOD_HOURS[query.every]):
            raise InvalidInputError(f"open_hours is {query.open_hours:g}, expected at most {max_hours}")
        check_period(query.every, self._sessions.get_session_policy().min_period_hours)
        schedule = Schedule(session.topic, session.id, query.every, query.open_hours)
        self._store.write(_get_key(session.topic), encode(schedule))
        await self._sessions.wait_until_durable()
        return schedule

    async def delete_schedule(self, topic: str) -> None:
        """An empty value remains, so that a repeated request succeeds too, and only once it is durable."""
        if not self._store.list_keys(_get_key(topic)):
            raise NotFoundError(f"topic {topic!r} has no schedule on this node")
        self._store.write(_get_key(topic), b"")
        await self._sessions.wait_until_durable()


def _get_key(topic: str) -> str:
    return _KEY_PREFIX + compute_digest("topic", normalize_name(topic)).hex()
