"""An endless series of sessions in the simulator, with the clients of `benchmarks.burst` at a fixed rate.

Every member submits to every session, and repeats a request after a 503. So does the organizer, whose
session then opens and closes later.
"""

import json
from dataclasses import dataclass, field
from functools import partial

from peermean.errors import PeermeanError, UnavailableError
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry.frames import Encrypted, Register
from peermean.statistics.spec import SessionSpec, decode_spec
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import Market, generate_market
from peermean.testing.input_call import InputCall
from peermean.testing.resources import CostModel, Resources

ANNOUNCEMENT_LEAD_SECONDS = 2.0
POLL_SECONDS = 0.2
_UINT8_MARKER = 0xCC


def create_slow_processors(entry_frame_seconds: float) -> Resources:
    """Return reproducible costs in which a few members receive as much work as a large alliance's holders.

    Each share, evidence, signature and entry costs its receiver `entry_frame_seconds`, whatever its size.
    """
    frame_types: tuple[type[BaseFrame], ...] = Encrypted, Register
    tags = {bytes((_UINT8_MARKER, int(item.__struct_config__.tag or 0))) for item in frame_types}
    return Resources(
        CostModel(
            measured_factor=0,
            step_seconds=100e-6,
            frame_seconds=200e-6,
            byte_seconds=1e-6,
            get_handler_seconds=lambda frame: entry_frame_seconds * (frame[1:3] in tags),
        )
    )


@dataclass
class SeriesSession:
    """The times are those of the simulation."""

    market: Market
    spec: SessionSpec
    session_id: str = ""
    closed_at_seconds: float | None = None
    finished_at_seconds: float | None = None
    """When the last member had the outcome."""
    is_refused: bool = False
    acknowledgement_seconds: list[float] = field(default_factory=list)
    """From each acknowledged member's first request."""


class SessionSeries:
    def __init__(self, network: CheckedNetwork, lane_count: int = 20, open_seconds: float = 15.0) -> None:
        self.sessions: list[SeriesSession] = []
        """The announced ones."""
        self.unavailable_count = 0
        """The answers with status 503 to submissions."""
        self._network = network
        self._simulation = network.simulation
        self._lane_count = lane_count
        self._open_seconds = open_seconds

    def offer_sessions(self, sessions_per_second: float, duration_seconds: float) -> list[SeriesSession]:
        """Run for `duration_seconds`, and return the sessions that the organizer's node has accepted."""
        simulation, first_index = self._simulation, len(self.sessions)
        started_at_seconds, session = simulation.now_seconds, None
        while (elapsed_seconds := simulation.now_seconds - started_at_seconds) < duration_seconds:
            if len(self.sessions) - first_index <= elapsed_seconds * sessions_per_second:
                session = session or self._create_session()
                if self._announce_session(session):
                    session = None
                    continue
            simulation.run_for(POLL_SECONDS)
        return self.sessions[first_index:]

    def wait_for_outcomes(self, timeout_seconds: float) -> None:
        self._simulation.run_until(
            lambda: all(item.finished_at_seconds for item in self.sessions), timeout_seconds, POLL_SECONDS
        )

    def _create_session(self) -> SeriesSession:
        number, seed = len(self.sessions), self._simulation.random.getrandbits(32)
        market = generate_market(len(self._network.members), self._lane_count, seed, dense=True)
        return SeriesSession(
            market, decode_spec(json.dumps(market.get_spec_document(f"topic-{number}", "1")))
        )

    def _announce_session(self, session: SeriesSession) -> bool:
        """Return False after a 503."""
        simulation, node = self._simulation, self._simulation.nodes[0]
        answers: list[str] = []

        def send_request() -> None:
            try:
                node.engine.owner.announce_session(session.spec, answers.append)
            except UnavailableError:
                answers.append("")

        node.execute(node.host, send_request)
        simulation.run_until(lambda: answers)
        if not answers[0]:
            return False
        session.session_id = answers[0]
        self.sessions.append(session)
        self._network.history.record_session(session.session_id, session.spec, 0)
        self._network.markets[session.session_id] = session.market
        submits_at_seconds = simulation.now_seconds + ANNOUNCEMENT_LEAD_SECONDS
        for member in self._network.members:
            poll = partial(self._poll_submission, session, member, submits_at_seconds, None)
            simulation.call_later(ANNOUNCEMENT_LEAD_SECONDS, poll)
        close_session = partial(self._close_session, session)
        simulation.call_later(ANNOUNCEMENT_LEAD_SECONDS + self._open_seconds, close_session)
        return True

    def _poll_submission(
        self, session: SeriesSession, member: int, started_at_seconds: float, call: InputCall | None
    ) -> None:
        if call and call.is_acknowledged:
            session.acknowledgement_seconds.append(self._simulation.now_seconds - started_at_seconds)
            return
        if call and call.has_ended:
            if not isinstance(call.error, UnavailableError):
                return
            self.unavailable_count, call = self.unavailable_count + 1, None
        if call is None and self._get_status(member, session):
            call = self._network.submit_input(member, session.session_id)
        poll = partial(self._poll_submission, session, member, started_at_seconds, call)
        self._simulation.call_later(POLL_SECONDS, poll)

    def _close_session(self, session: SeriesSession) -> None:
        session.closed_at_seconds = self._simulation.now_seconds
        self._network.close_session(session.session_id)
        self._poll_outcome(session, list(self._network.members))

    def _poll_outcome(self, session: SeriesSession, members: list[int]) -> None:
        while members and self._get_status(members[-1], session) in ("done", "refused"):
            members.pop()
        if members:
            self._simulation.call_later(POLL_SECONDS, partial(self._poll_outcome, session, members))
        else:
            session.finished_at_seconds = self._simulation.now_seconds
            session.is_refused = self._get_status(0, session) == "refused"

    def _get_status(self, member: int, session: SeriesSession) -> str | None:
        try:
            return self._network.get_status(member, session.session_id).status
        except PeermeanError:
            return None
