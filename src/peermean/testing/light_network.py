"""A simulation with light members. Each of their requests runs in a new process on the same disk."""

import json
from collections.abc import Iterable
from functools import partial
from typing import Any, cast

from peermean.errors import PeermeanError
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster
from peermean.protocol.light.engine import LightEngine
from peermean.protocol.light.proofs import build_admission_proof
from peermean.protocol.sessions.registry import SessionRecord
from peermean.statistics.spec import decode_spec
from peermean.statistics.submission import Submission
from peermean.testing.freight import Market, generate_market
from peermean.testing.input_call import InputCall
from peermean.testing.resources import Uplink
from peermean.testing.simulated_node import SimulatedNode
from peermean.testing.simulator import Simulation, override_protocol


class LightSimulation(Simulation):
    """Light members have the indexes after the full ones. `options` are those of `Simulation`."""

    def __init__(self, member_count: int, light_count: int, seed: int, **options: Any) -> None:
        self.full_members = range(member_count)
        self.light_members = range(member_count, member_count + light_count)
        self.markets: dict[str, Market] = {}
        super().__init__(member_count, seed, **options)
        self.frame_listeners.append(self._check_link)

    def _start_nodes(self) -> None:
        light_identities = [
            Identity.from_seed(f"light-{member:04d}", member.to_bytes(32)) for member in self.light_members
        ]
        addresses = [member.address for member in self.roster.members]
        roster = create_local_roster(self.identities, addresses, self.roster.policy, 0, light_identities)
        self.roster = override_protocol(roster, self.roster.protocol.version)
        self.identities = [*self.identities, *light_identities]
        super()._start_nodes()
        self.nodes += [
            SimulatedNode(self, member, cast(Any, LightEngine), None) for member in self.light_members
        ]
        if rate := self.resources.uplink_bits_per_second:
            self._uplinks += [self._create_uplink(member, rate) for member in self.light_members]

    def set_uplink(self, member: int, bits_per_second: float) -> None:
        """Replace the idle uplink of `member`. `resources` must have a rate."""
        self._uplinks[member] = self._create_uplink(member, bits_per_second)

    def _create_uplink(self, member: int, bits_per_second: float) -> Uplink:
        return Uplink(self.call_later, bits_per_second, partial(self._propagate_frame, member))

    def get_light_engine(self, member: int) -> LightEngine:
        return cast(LightEngine, self.nodes[member].engine)

    def open_session(
        self, period: str, full_members: Iterable[int], lane_count: int = 4, **fields: Any
    ) -> str:
        """Announce a session with fresh data, and commit the inputs of `full_members`."""
        market = generate_market(len(self.nodes), lane_count, self.random.getrandbits(32), True)
        session_id = self.announce(
            decode_spec(json.dumps(market.get_spec_document("freight", period, **fields)))
        )
        self.markets[session_id] = market
        self.submit_all(session_id, {member: market.get_submission(member) for member in full_members})
        return session_id

    def start_process(self, member: int, session_id: str) -> SessionRecord:
        """Start the light `member`, with the announcement from the organizer."""
        self.restart(member)
        return self._add_announcement(member, session_id)

    def _add_announcement(self, member: int, session_id: str) -> SessionRecord:
        registry = self.nodes[0].engine.lifecycle.registry
        record = registry.read_required_record(bytes.fromhex(session_id))
        return self.get_light_engine(member).add_announcement(
            registry.read_announcement(record), record.announced_at
        )

    def open_light_session(self, member: int, session_id: str) -> SessionRecord:
        """Start the light `member`, and wait until it can deal."""
        return self.open_light_sessions(member, [session_id])[0]

    def open_light_sessions(self, member: int, session_ids: Iterable[str]) -> list[SessionRecord]:
        self.restart(member)
        engine, lifecycle = self.get_light_engine(member), self.nodes[0].engine.lifecycle
        records = [self._add_announcement(member, session_id) for session_id in session_ids]
        for record in records:
            build_proof = partial(build_admission_proof, self.roster, lifecycle, record.session_id)
            self.run_until(build_proof)
            engine.open_session(record, cast(Any, build_proof()))
        self.run_until(lambda: engine.is_ready)
        return records

    def start_light_request(self, member: int, session_id: str, submission: Submission | None) -> InputCall:
        """Submit, or withdraw if `submission` is None. The process ends with the answer."""
        record, call = self.open_light_session(member, session_id), InputCall()
        engine, host = self.get_light_engine(member), self.nodes[member].host
        assert host is not None

        def end_process(error: PeermeanError | None) -> None:
            call.has_ended, call.error = True, error
            self.crash(member)

        def handle_verdict(error: PeermeanError | None) -> None:
            host.call_when_durable(partial(end_process, error))

        if submission is None:
            engine.withdraw_input(record, handle_verdict)
        else:
            engine.submit_input(record, submission, False, handle_verdict)
        return call

    def submit_light_inputs(self, session_id: str, members: Iterable[int]) -> None:
        get_submission = self.markets[session_id].get_submission
        calls = [self.start_light_request(member, session_id, get_submission(member)) for member in members]
        self.wait_for_acknowledgement(*calls)

    def finish_session(self, session_id: str) -> list[int]:
        """Close the session, and return the counted members. A refusal counts none."""
        self.close(session_id)
        self.wait_until_final(session_id, set(self.list_live_members()).intersection(self.full_members))
        if self.get_status(0, session_id) == "refused":
            return []
        return list(map(self.roster.get_any_index, self.get_result(0, session_id).counted))

    def _check_link(self, source: int, destination: int, frame: bytes) -> None:
        gateway, member = sorted((source, destination))
        assert not self.roster.is_light(member) or gateway in self.roster.list_gateways(member)
