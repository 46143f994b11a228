"""Spaces the slots that only admit sessions, so that a stream of announcements shares a few of them.

Back to back, such slots take all processor time that the members have, however fast each one is.
"""

from peermean.protocol.chain.values import Agenda
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS
from peermean.protocol.services import Services

MIN_PACED_MEMBER_COUNT = 256
"""The gain is measured only in large alliances (journal/speed-admission-slots.md)."""
PAUSE_FACTOR = 3
"""The pause after an admission, per second from its proposal to its decision."""
MAX_PAUSE_ROUND_TRIPS = STALL_ROUND_TRIPS
"""A third of the timeout for a proposal."""


class AdmissionPacer:
    def __init__(self, services: Services) -> None:
        self._services = services
        self._pause_end_seconds = 0.0

    def record_decision(self, agenda: Agenda, voting_seconds: float) -> None:
        services = self._services
        if agenda.participants and services.roster.member_count >= MIN_PACED_MEMBER_COUNT:
            max_seconds = MAX_PAUSE_ROUND_TRIPS * services.clock.round_trip_seconds
            pause_seconds = min(PAUSE_FACTOR * voting_seconds, max_seconds)
            self._pause_end_seconds = services.host.get_monotonic_seconds() + pause_seconds

    def get_delay_seconds(self, agenda: Agenda) -> float:
        """Return 0 for an agenda with any other item, or with a member's request for an admission."""
        if agenda != Agenda(agenda.participants, exempt_ids=agenda.exempt_ids):
            return 0.0
        return max(self._pause_end_seconds - self._services.host.get_monotonic_seconds(), 0.0)
