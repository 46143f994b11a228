"""A simulated alliance whose owners' requests and answers the history checker records."""

import json
from collections.abc import Collection, Iterable, Mapping
from typing import Any

from peermean.protocol.engine.engine import Engine
from peermean.protocol.status import SessionStatus
from peermean.statistics.spec import decode_spec
from peermean.statistics.submission import Submission
from peermean.testing.cheaters import get_engine_class
from peermean.testing.freight import Market, generate_market
from peermean.testing.history import History, Violation
from peermean.testing.history_checks import find_violations
from peermean.testing.input_call import InputCall, start_input_call
from peermean.testing.simulated_client import SimulatedClient
from peermean.testing.simulator import Simulation


class CheckedNetwork:
    """`engines` replaces the class of some members, and `strategies` makes some cheat.

    `options` are those of `Simulation`.
    """

    def __init__(
        self,
        member_count: int,
        seed: int,
        engines: Mapping[int, type[Engine]] | None = None,
        strategies: Mapping[int, str] | None = None,
        **options: Any,
    ) -> None:
        self.members = range(member_count)
        strategies = strategies or {}
        classes = {member: get_engine_class(name) for member, name in strategies.items()} | dict(
            engines or {}
        )
        simulation = Simulation(member_count, seed, cheaters=classes, **options)
        self.simulation, self.roster = simulation, simulation.roster
        self.history = History(self.roster, strategies, simulation.identities)
        self.client = SimulatedClient(simulation, self.history)
        self.markets: dict[str, Market] = {}

    def get_engine(self, member: int) -> Engine:
        return self.simulation.nodes[member].engine

    def get_status(self, member: int, session_id: str) -> SessionStatus:
        return self.get_engine(member).owner.get_status(session_id)

    def count_events(self, counter_name: str) -> int:
        return sum(self.get_engine(member).counters[counter_name] for member in self.members)

    def announce_session(
        self,
        period: str | None = None,
        market: Market | None = None,
        organizer: int = 0,
        topic: str = "freight",
        **fields: Any,
    ) -> str:
        """Announce a session with fresh data, by default for a new period, and return its ID."""
        market = market or generate_market(len(self.members), 4, self.simulation.random.getrandbits(32), True)
        document = market.get_spec_document(topic, period or str(len(self.markets)), **fields)
        spec = decode_spec(json.dumps(document))
        session_id = self.simulation.announce(spec, organizer)
        self.history.record_session(session_id, spec, organizer)
        self.markets[session_id] = market
        return session_id

    def open_session(self, submitters: Iterable[int] | None = None, **fields: Any) -> str:
        """Announce a session, and commit the inputs of `submitters`, by default of all live members."""
        session_id = self.announce_session(**fields)
        self.commit_inputs(
            session_id, self.simulation.list_live_members() if submitters is None else submitters
        )
        return session_id

    def wait_until_known(self, session_id: str, members: Collection[int]) -> None:
        self.simulation.run_until(
            lambda: all(
                self.get_engine(member).owner.accepts_submissions
                and self.simulation.get_status(member, session_id)
                for member in members
            )
        )

    def commit_inputs(self, session_id: str, members: Iterable[int], allow_repeat: bool = False) -> None:
        members = list(members)
        self.wait_until_known(session_id, members)
        calls = [self.submit_input(member, session_id, allow_repeat=allow_repeat) for member in members]
        for call in calls:
            self.wait_for_acknowledgement(call)

    def wait_for_acknowledgement(self, call: InputCall) -> None:
        self.simulation.wait_for_acknowledgement(call)

    def get_submission(self, member: int, session_id: str, revision: int = 0) -> Submission:
        market = self.markets[session_id]
        for _ in range(revision):
            market = market.advance_period()
        return market.get_submission(member)

    def submit_input(
        self, member: int, session_id: str, revision: int = 0, allow_repeat: bool = False
    ) -> InputCall:
        submission, owner = self.get_submission(member, session_id, revision), self.get_engine(member).owner
        attempt = self.history.record_submission(member, session_id, submission, allow_repeat)

        def record_response(is_accepted: bool) -> None:
            attempt.response = "accepted" if is_accepted else "rejected"

        return start_input_call(
            self.simulation.nodes[member],
            session_id,
            lambda: owner.submit_input(session_id, submission, allow_repeat),
            record_response,
        )

    def withdraw_input(self, member: int, session_id: str) -> InputCall:
        owner = self.get_engine(member).owner
        self.history.record_withdrawal(member, session_id, is_acknowledged=False)
        attempt_count = len(self.history.sessions[session_id].attempts[member])

        def record_response(is_accepted: bool) -> None:
            if is_accepted:
                self.history.record_withdrawal(member, session_id, True, attempt_count)
            else:
                self.history.record_rejected_withdrawal(member, session_id, attempt_count)

        node = self.simulation.nodes[member]
        return start_input_call(node, session_id, lambda: owner.withdraw_input(session_id), record_response)

    def replace_disk(self, member: int, disk: Mapping[str, bytes]) -> None:
        """Restart `member` on an old or empty `disk`."""
        self.simulation.crash(member)
        self.simulation.nodes[member].disk = dict(disk)
        self.history.record_disk_loss(member)
        self.simulation.restart(member)

    def close_session(self, session_id: str) -> None:
        self.simulation.close(session_id, self.history.sessions[session_id].organizer)

    def wait_for_result(self, session_id: str, timeout_seconds: float = 60.0) -> list[int]:
        """Return the counted members once all live members have the outcome, and assert every promise."""
        members = self.simulation.list_live_members()
        self.simulation.wait_until_final(session_id, members, timeout_seconds)
        violations = self.find_violations()
        assert not violations, violations
        if self.get_status(members[0], session_id).status == "refused":
            return []
        return list(map(self.roster.get_index, self.simulation.get_result(members[0], session_id).counted))

    def find_violations(self, live_members: Collection[int] = ()) -> list[Violation]:
        self.client.poll()
        return find_violations(self.history, live_members)
