"""What the organizers and owners do in a fault run."""

import random
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, ClassVar

from peermean.testing.fault_schedule import Fault, draw_log_uniform
from peermean.testing.recorded_network import RecordedNetwork
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS

POLL_SECONDS = 0.1
UNREACHED_UNIX_SECONDS = 4_000_000_000
GRACE_SECONDS = (0, 0, 0, 0, 1, 10)
SCHEDULE_PROBABILITY = 0.2
CANCELLATION_PROBABILITY = 0.1


class Workload(ABC):
    """Organizers announce sessions, some for one period, and close, schedule or cancel them."""

    excluded_strategies: ClassVar[tuple[str, ...]] = ()
    """Those whose effect on a result the workload's checks cannot represent."""

    def __init__(
        self, network: RecordedNetwork, generator: random.Random, session_fields: dict[str, Any]
    ) -> None:
        self.pending_announcements: Counter[int] = Counter()
        """By organizer."""
        self._network = network
        self._simulation = network.simulation
        self._generator = generator
        self._session_fields = session_fields
        self._session_ids: list[str] = []

    def prepare_network(self, timeout_seconds: float) -> None:
        """Run what precedes the faults."""
        return

    def start_sessions(self, close_times: Sequence[float]) -> None:
        """Start one session for each of `close_times`, which count from now."""
        generator, organizers = self._generator, sorted(self._network.roster.organizers)
        for number, close_seconds in enumerate(close_times):
            organizer = generator.choice(organizers)
            self.pending_announcements[organizer] += 1
            start = partial(
                self._start_session, number, organizer, self._simulation.now_seconds + close_seconds
            )
            self._simulation.call_later(generator.uniform(0.0, 0.5), start)

    def poll_members(self) -> None:
        self._network.client.poll()

    def handle_fault(self, fault: Fault) -> None:
        """Soon after `fault`, the owner of an affected member sends a request to each session."""
        member = self._generator.choice(fault.members)
        for session_id in self._session_ids:
            delay_seconds = fault.duration_seconds + draw_log_uniform(self._generator, 0.01, 1.0)
            self._simulation.call_later(delay_seconds, partial(self._send_request, member, session_id, True))

    @abstractmethod
    def count_events(self) -> Counter[str]: ...

    @abstractmethod
    def _announce_session(
        self, period: str, organizer: int, on_announced: Callable[[str], None], fields: dict[str, Any]
    ) -> None: ...

    @abstractmethod
    def _draw_request_delays(self, open_seconds: float) -> list[float]:
        """Return when one owner sends its requests to a session that closes after `open_seconds`."""

    @abstractmethod
    def _send_request(self, member: int, session_id: str, may_withdraw: bool) -> None: ...

    def _start_session(self, number: int, organizer: int, close_seconds: float) -> None:
        generator, simulation, client = self._generator, self._simulation, self._network.client

        def schedule_requests(session_id: str) -> None:
            self.pending_announcements[organizer] -= 1
            self._session_ids.append(session_id)
            open_seconds = max(close_seconds - simulation.now_seconds, 1.0)
            for member in self._network.members:
                for index, delay_seconds in enumerate(self._draw_request_delays(open_seconds)):
                    simulation.call_later(
                        delay_seconds, partial(self._send_request, member, session_id, index > 0)
                    )
            simulation.call_later(open_seconds, partial(client.close_session, session_id))
            if generator.random() < CANCELLATION_PROBABILITY:
                delay_seconds = open_seconds + simulation.max_delay_seconds * generator.uniform(-5, 15)
                simulation.call_later(delay_seconds, partial(client.cancel_session, session_id))

        is_scheduled = generator.random() < SCHEDULE_PROBABILITY
        closes_at = UNIX_EPOCH_SECONDS + close_seconds if is_scheduled else UNREACHED_UNIX_SECONDS
        # A distinct closes_at keeps a repeated period from being the same session.
        fields = {"closes_at": closes_at + number / 1000, "grace_seconds": generator.choice(GRACE_SECONDS)}
        period = str(generator.choice((0, number, number)))
        self._announce_session(period, organizer, schedule_requests, fields | self._session_fields)
