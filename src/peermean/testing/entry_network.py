"""A simulated network that runs only the entry protocol, with a check that opens single inputs."""

import json
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Any, cast

from peermean.crypto.circuit import Witness
from peermean.crypto.field import FieldVector, encode_vector, subtract_vectors
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.layout import BatchCircuit
from peermean.crypto.sharing.opening import ShareDecoder
from peermean.crypto.sharing.parameters import ROW_COUNT, WRITE_QUORUM
from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.components.runtime import Runtime
from peermean.protocol.components.session import AdmittedSession
from peermean.protocol.core.host import Host
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import SharingId
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import Rank, Version
from peermean.statistics.layout import ExactLayout, Layout
from peermean.statistics.spec import decode_spec
from peermean.testing.freight import generate_market
from peermean.testing.resources import Resources
from peermean.testing.simulator import Simulation


class EntryEngine(Runtime):
    def __init__(
        self,
        component_class: type[EntryComponent],
        sessions: Mapping[bytes, AdmittedSession],
        roster: Roster,
        identity: Identity,
        host: Host,
    ) -> None:
        super().__init__(roster, identity, host)
        self.entry = component_class(self.services)
        self.add_components(self.entry)
        for session in sessions.values():
            self.entry.open_session(session)


@dataclass
class Request:
    """One call of `submit_input`, or of `withdraw_input` if `witness` is None."""

    member: int
    session_id: bytes
    witness: Witness | None
    results: list[WriteResult] = field(default_factory=list)
    end_call: Callable[[], None] = field(init=False)


class EntryNetwork:
    """All sessions have one layout. `cheaters` maps members to subclasses of the component."""

    def __init__(
        self,
        member_count: int,
        seed: int = 0,
        cheaters: Mapping[int, type[EntryComponent]] | None = None,
        lane_count: int = 3,
        outbound_only_share: float = 0.0,
        layout: Layout | None = None,
        uplink_bits_per_second: float | None = None,
    ) -> None:
        self.sessions: dict[bytes, AdmittedSession] = {}
        self._session_count = 0
        self._market = generate_market(member_count, lane_count, seed, dense=True)
        spec = decode_spec(json.dumps(self._market.get_spec_document("freight", "1")))
        self.layout = layout or ExactLayout(spec, member_count, 5)
        self._batch = BatchCircuit([self.layout.circuit])
        engines: dict[int, Any] = {
            member: partial(EntryEngine, (cheaters or {}).get(member, EntryComponent), self.sessions)
            for member in range(member_count)
        }
        resources = Resources(
            outbound_only_share=outbound_only_share, uplink_bits_per_second=uplink_bits_per_second
        )
        self.simulation = Simulation(member_count, seed, cheaters=engines, resources=resources)
        self.roster = self.simulation.roster
        self.assignment = self.roster.shard_assignment
        witnesses = [node.engine.services.vote_witnesses for node in self.simulation.nodes]
        self.simulation.run_until(lambda: all(item.can_vote for item in witnesses))

    def get_component(self, member: int) -> EntryComponent:
        return cast(EntryEngine, self.simulation.nodes[member].engine).entry

    def run_on_member(self, member: int, action: Callable[[EntryComponent], object]) -> None:
        node = self.simulation.nodes[member]
        node.execute(node.host, lambda: action(self.get_component(member)))

    def sum_counter(self, name: str) -> int:
        return sum(node.engine.counters[name] for node in self.simulation.nodes)

    def open_session(self, members: Iterable[int] | None = None, rotation: int = 0) -> bytes:
        """Admit a session on `members`, by default on all. A restart opens it on any member."""
        self._session_count += 1
        session_id = compute_digest("test session", self._session_count)
        session = AdmittedSession(
            session_id, self._session_count, session_id[::-1], lambda: self.layout, rotation
        )
        self.sessions[session_id] = session
        for member in range(self.roster.member_count) if members is None else members:
            self.run_on_member(member, lambda entry: entry.open_session(session))
        return session_id

    def finish_session(self, session_id: bytes) -> None:
        del self.sessions[session_id]
        for member in range(self.roster.member_count):
            self.run_on_member(member, lambda entry: entry.finish_session(session_id))

    def build_witness(self) -> Witness:
        """Return the valid witness of a random member's data."""
        member = self.simulation.random.randrange(self.roster.member_count)
        return self.layout.build_witness(self._market.get_submission(member), bytes(DIGEST_SIZE))

    def submit_input(
        self, member: int, session_id: bytes, rank: Rank = Rank.MANUAL, witness: Witness | None = None
    ) -> Request:
        chosen = witness or self.build_witness()
        request = Request(member, session_id, chosen)

        def begin_call(entry: EntryComponent) -> None:
            request.end_call = entry.submit_input(session_id, lambda: chosen, rank, request.results.append)

        self.run_on_member(member, begin_call)
        return request

    def withdraw_input(self, member: int, session_id: bytes) -> Request:
        request = Request(member, session_id, None)

        def begin_call(entry: EntryComponent) -> None:
            request.end_call = entry.withdraw_input(session_id, request.results.append)

        self.run_on_member(member, begin_call)
        return request

    def wait_for_results(self, requests: Sequence[Request], timeout_seconds: float = 60) -> list[WriteResult]:
        self.simulation.run_until(
            lambda: all(request.results for request in requests), timeout_seconds, 0.002
        )
        return [result for request in requests for result in request.results]

    def check_committed(self, *requests: Request) -> None:
        """Wait for the results. Raise AssertionError unless each write holds, with shares of its input."""
        results = self.wait_for_results(requests)
        assert results == [WriteResult.COMMITTED] * len(requests), results
        for request in requests:
            version = self.find_committed_version(request.member, request.session_id)
            assert version is not None
            assert version.is_withdrawal == (request.witness is None)
            if request.witness is not None:
                masked_input, mask = (
                    self.open_sharing(request.session_id, SharingId(version.digest, role))
                    for role in (Role.INPUT, Role.MASK)
                )
                witness = self._batch.merged_circuit.merge_witnesses([request.witness])
                (expected,) = self._batch.split_vector(self._batch.circuit.compute_output(witness))
                assert subtract_vectors(masked_input, mask).tolist() == expected[: len(mask)].tolist()

    def find_committed_version(self, member: int, session_id: bytes) -> Version | None:
        """Return the highest registered version if a write quorum has it."""
        shard_index = self.assignment.placements[member].home_shard_index
        registers = (
            self.get_component(holder).registers.holders[shard_index]
            for holder in self.assignment.shards[shard_index].holders
        )
        versions = [
            holder.get_registers(session_id).get_registered(member)
            for holder in registers
            if session_id in holder.list_sessions()
        ]
        return max(versions) if versions.count(max(versions)) >= WRITE_QUORUM else None

    def collect_shares(self, session_id: bytes, sharing_id: SharingId) -> dict[int, FieldVector]:
        shares: dict[int, FieldVector] = {}
        for member in range(self.roster.member_count):
            shares |= self.get_component(member).shares.read_shares(session_id, sharing_id) or {}
        return shares

    def open_sharing(self, session_id: bytes, sharing_id: SharingId) -> FieldVector:
        """Return the shared vector. Raise AssertionError unless 36 stored shares agree on it."""
        row_count = 1 if sharing_id.role is Role.UNPACKED_LANE_MASK else ROW_COUNT
        decoder = ShareDecoder(self._batch.aligned_lengths[0], row_count, bytes(DIGEST_SIZE))
        for index, share in self.collect_shares(session_id, sharing_id).items():
            decoder.add_share(index, encode_vector(share))
        assert decoder.vector is not None, f"{sharing_id} cannot be opened"
        return decoder.vector

    def has_lane_masks(self, session_id: bytes) -> bool:
        """Return whether each live holder knows three lane masks of one group for each of its shards."""
        return all(
            self.get_component(member).lane_masks.find_selection(session_id, shard_index)
            for member in self.simulation.list_live_members()
            for shard_index in self.assignment.list_held_shard_indexes(member)
        )
