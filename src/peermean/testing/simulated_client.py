"""The owners of all members in a simulation. They retry like real clients, and record what they see."""

import contextlib
import json
from collections.abc import Callable
from functools import partial
from typing import Any

from peermean.errors import ConflictError, NotFoundError, PeermeanError, UnavailableError
from peermean.protocol.sessions.outcome import render_result, verify_outcome
from peermean.statistics.spec import SessionSpec, decode_spec
from peermean.statistics.submission import Submission
from peermean.testing.freight import Market
from peermean.testing.history import History, compute_report_digest
from peermean.testing.lane_checks import is_exact_session
from peermean.testing.simulated_node import SimulatedHost
from peermean.testing.simulator import Simulation

RETRY_DELAY_SECONDS = 1.0
"""Before a submission that has stayed pending is sent again."""


def create_spec(market: Market, period: str, **extra_fields: Any) -> SessionSpec:
    return decode_spec(json.dumps(market.get_spec_document("freight", period, **extra_fields)))


class SimulatedClient:
    """`poll` reads every status, and retries every request that has no answer."""

    def __init__(self, simulation: Simulation, history: History) -> None:
        self._simulation = simulation
        self._history = history
        self._requests: list[Callable[[], bool]] = []
        """Each sends its request if necessary, and returns whether it is complete."""
        self._closed_ids: list[str] = []
        self._result_hosts: dict[tuple[int, str], SimulatedHost | None] = {}
        self._results: dict[bytes, bytes] = {}

    def announce_session(
        self, spec: SessionSpec, on_announced: Callable[[str], None], organizer: int = 0
    ) -> None:
        node = self._simulation.nodes[organizer]

        def send_request(acknowledge: Callable[[], bool]) -> None:
            def handle_response(session_id: str) -> None:
                self._history.record_session(session_id, spec, organizer)
                if acknowledge():
                    on_announced(session_id)

            node.engine.owner.announce_session(spec, handle_response)

        self._add_request(organizer, send_request)

    def submit_inputs(self, member: int, session_id: str, submissions: list[Submission]) -> None:
        """Send each of `submissions` once the one before it is answered."""
        node = self._simulation.nodes[member]

        def send_request(acknowledge: Callable[[], bool]) -> None:
            attempt = self._history.record_submission(member, session_id, submissions[0])

            def handle_verdict(error: PeermeanError | None) -> None:
                if isinstance(error, UnavailableError):
                    if acknowledge():
                        retry = partial(self.submit_inputs, member, session_id, submissions)
                        self._simulation.call_later(RETRY_DELAY_SECONDS, retry)
                    return
                attempt.response = "rejected" if error else "accepted"
                if acknowledge() and error is None:
                    self.submit_inputs(member, session_id, submissions[1:])

            try:
                node.engine.owner.submit_input(session_id, submissions[0], allow_repeat=False)
            except PeermeanError:
                attempt.response = "rejected"
                raise
            host = node.host
            assert host is not None
            node.engine.owner.call_when_input_confirmed(
                session_id, lambda error: host.call_when_durable(partial(handle_verdict, error))
            )

        if submissions:
            self._add_request(member, send_request)

    def close_session(self, session_id: str) -> None:
        """Close the session now, and again whenever the organizer reports it as open."""
        self._closed_ids.append(session_id)
        self._close_if_open(session_id)

    def cancel_session(self, session_id: str) -> None:
        organizer = self._history.sessions[session_id].organizer

        def send_request(acknowledge: Callable[[], bool]) -> None:
            self._history.record_cancellation(session_id, is_binding=False)
            self._simulation.nodes[organizer].engine.owner.cancel_session(session_id)
            acknowledge()

        self._add_request(organizer, send_request)

    def poll(self) -> None:
        requests, self._requests = self._requests, []
        self._requests += [request for request in requests if not request()]
        for session_id in self._closed_ids:
            self._close_if_open(session_id)
        for member in self._simulation.list_live_members():
            if member in self._history.honest_members:
                self._read_sessions(member)

    def _add_request(self, member: int, send_request: Callable[[Callable[[], bool]], None]) -> None:
        node = self._simulation.nodes[member]
        receiving_host: SimulatedHost | None = None
        is_complete = False

        def acknowledge() -> bool:
            nonlocal is_complete
            was_complete, is_complete = is_complete, True
            return not was_complete

        def send() -> None:
            nonlocal receiving_host
            try:
                send_request(acknowledge)
                receiving_host = node.host
            except ConflictError:
                acknowledge()
            except (NotFoundError, UnavailableError):
                pass

        def retry() -> bool:
            if not is_complete and not node.is_paused and node.host is not receiving_host:
                node.execute(node.host, send)
            return is_complete

        if not retry():
            self._requests.append(retry)

    def _close_if_open(self, session_id: str) -> None:
        simulation = self._simulation
        node = simulation.nodes[self._history.sessions[session_id].organizer]
        is_live = node.host is not None and not node.is_paused
        if is_live and simulation.get_status(node.index, session_id) == "open":
            node.execute(node.host, partial(node.engine.owner.close_session, session_id))

    def _read_sessions(self, member: int) -> None:
        node, roster = self._simulation.nodes[member], self._simulation.roster
        statuses = {status.id: status for status in node.engine.owner.list_sessions()}
        for session_id in sorted(statuses.keys() - self._history.sessions.keys()):
            organizer = roster.get_index(node.engine.owner.get_organizer(session_id))
            self._history.record_session(session_id, node.engine.owner.get_spec(session_id), organizer)
        for session_id in self._history.sessions:
            status = statuses.get(session_id)
            if status is None:
                self._history.record_status(member, session_id, None, None)
                continue
            self._history.record_status(member, session_id, status.status, status.reason, status.has_input)
            for item in status.observations:
                self._history.record_observation(member, session_id, item.member, item.description)
            with contextlib.suppress(UnavailableError):  # A damaged outcome is being fetched again.
                self._read_outcome(member, session_id, status.status)

    def _read_outcome(self, member: int, session_id: str, status: str) -> None:
        node, roster = self._simulation.nodes[member], self._simulation.roster
        if status == "done" and self._result_hosts.get((member, session_id)) is not node.host:
            outcome = node.engine.owner.get_outcome(session_id)
            self._result_hosts[member, session_id] = node.host
            if outcome not in self._results:
                verify_outcome(roster, outcome)
                self._results[outcome] = render_result(roster, outcome)
            self._history.record_result(member, session_id, self._results[outcome])
            self._history.record_outcome(session_id, outcome)
            self._read_contribution(member, session_id)
        elif status == "refused" and self._history.sessions[session_id].outcome is None:
            self._history.record_outcome(session_id, node.engine.owner.get_outcome(session_id))

    def _read_contribution(self, member: int, session_id: str) -> None:
        if not is_exact_session(self._history.sessions[session_id].spec):
            with contextlib.suppress(ConflictError, UnavailableError):
                report = self._simulation.nodes[member].engine.owner.prepare_contribution_report(session_id)()
                self._history.record_contribution(member, session_id, compute_report_digest(report))
