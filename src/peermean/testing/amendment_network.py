"""A simulation in which the roster changes. Each member runs the production `EngineSet`.

Members are addressed by their index in `identities`, which includes those that a later version adds. As on
a node, a link admits only the key that the receiver's newest version gives its sender.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import partial
from typing import Any, cast

from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.errors import NotFoundError
from peermean.membership.identity import Identity
from peermean.membership.protocols import IMPLIED_PROTOCOL_VERSION
from peermean.membership.roster import Roster, create_local_roster
from peermean.node.runtime.batches import ROSTER_TAG_SIZE, get_roster_tag
from peermean.node.runtime.host import get_key_prefix
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS
from peermean.protocol.engine.engine import Engine
from peermean.protocol.engine.engine_set import EngineSet
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.lineage.roster_exchange import ROSTER_EXCHANGE_TAG
from peermean.storage.store import NEW_MEMBER_KEY
from peermean.testing.simulated_node import SimulatedHost, SimulatedNode
from peermean.testing.simulator import Simulation


class _VersionHost:
    """One version's view of a member's host: its own keys, its own member indexes, and tagged frames."""

    def __init__(self, host: SimulatedHost, roster: Roster, addresses: Mapping[str, int]) -> None:
        self._host = host
        self._prefix, self._tag = get_key_prefix(roster), get_roster_tag(roster)
        self._addresses = [addresses[member.name] for member in roster.members]
        self.list_keys = self.list_recent_keys = partial(self._list_namespace, host.list_keys)
        self.list_lost_keys = partial(self._list_namespace, host.list_lost_keys)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)

    def send_frame(self, peer: int, frame: bytes) -> None:
        self._host.send_frame(self._addresses[peer], self._tag + frame)

    def write(self, key: str, value: bytes) -> None:
        self._host.write(self._get_namespace(key) + key, value)

    def delete_prefix(self, prefix: str) -> None:
        self._host.delete_prefix(self._get_namespace(prefix) + prefix)

    def read(self, key: str) -> bytes | None:
        return self._host.read(self._get_namespace(key) + key)

    def _list_namespace(self, list_keys: Callable[[str], list[str]], prefix: str) -> list[str]:
        namespace = self._get_namespace(prefix)
        return [key.removeprefix(namespace) for key in list_keys(namespace + prefix)]

    def _get_namespace(self, key: str) -> str:
        return "" if key.startswith(LOCK_PREFIX) else self._prefix


class SimulatedMember(EngineSet):
    """It stands in for the single engine of a `SimulatedNode`."""

    def __init__(self, simulation: "AmendingSimulation", _: Roster, identity: Identity, host: Host) -> None:
        self._simulation = simulation
        self._address = simulation.addresses[identity.name]
        self._host = cast(SimulatedHost, host)
        self._engines_by_tag: dict[bytes, Engine] = {}
        self._dropped_senders: set[int] = set()
        super().__init__(identity, simulation.member_classes.get(self._address, Engine))

    def find_engine(self, session_id: str) -> Engine | None:
        key = bytes.fromhex(session_id)
        return next((item for item in self.engines if item.lifecycle.registry.get_record(key)), None)

    def get_owner(self, session_id: str) -> OwnerApi:
        if (engine := self.find_engine(session_id)) is None:
            raise NotFoundError(f"{self._identity.name} does not know session {session_id}")
        return engine.owner

    def start(self) -> None:
        self.load_rosters()
        self._run_round()

    def load_rosters(self) -> None:
        self.lineage.set_rosters(self._simulation.roster_directories[self._address])
        self.start_engines(is_new_member=self._host.read(NEW_MEMBER_KEY) is not None)
        self._host.delete_prefix(NEW_MEMBER_KEY)
        if self.has_skipped_version:
            self._host.abort()

    def has_jobs(self) -> bool:
        return any(engine.has_jobs() for engine in self.polled_engines)

    def run_job(self) -> bool:
        return sum(engine.run_job() for engine in list(self.polled_engines)) > 0

    def receive_frames(self, sender: int, frames: Iterable[bytes]) -> None:
        identity = self._simulation.identities[sender]
        if not self._admits_key(identity):
            return
        for frame in frames:
            tag, data = frame[:ROSTER_TAG_SIZE], frame[ROSTER_TAG_SIZE:]
            if tag == ROSTER_EXCHANGE_TAG:
                try:
                    self.roster_exchange.receive_frame(identity.name, data)
                except ProtocolViolationError:
                    self._simulation.roster_violation_count += 1
            elif (engine := self._engines_by_tag.get(tag)) is None:
                self._dropped_senders.add(sender)
                self.roster_exchange.handle_unknown_version(identity.name)
            elif (peer := engine.services.roster.find_index(identity.name)) is not None:
                engine.receive_frames(peer, [data])

    def handle_link_loss(self, peer: int) -> None:
        name = self._simulation.identities[peer].name
        self.roster_exchange.handle_link_loss(name)
        for engine in self.engines:
            if (index := engine.services.roster.find_index(name)) is not None:
                engine.handle_link_loss(index)

    def _admits_key(self, identity: Identity) -> bool:
        for roster in reversed(self.lineage.rosters.values()):
            if (index := roster.find_index(identity.name)) is not None:
                return identity.find_identity(roster.members[index].signing_key) is not None
        self._dropped_senders.add(self._simulation.addresses[identity.name])
        return False

    def _run_round(self) -> None:
        self.roster_exchange.handle_round()
        self.prune_polled_engines()
        if rejected := self.find_rejected_roster():
            directory = self._simulation.roster_directories[self._address]
            del directory[directory.index(rejected) :]
            self._host.abort()
        self._host.call_later(IDLE_ROUND_SECONDS, self._run_round)

    def _store_roster(self, roster: Roster) -> None:
        directory = self._simulation.roster_directories[self._address]
        directory.insert(len(directory) if roster.version > directory[0].version else 0, roster)
        self._host.call_later(0.0, self.load_rosters)

    def _send_roster_frame(self, name: str, frame: bytes) -> None:
        self._host.send_frame(self._simulation.addresses[name], ROSTER_EXCHANGE_TAG + frame)

    def _create_host(self, roster: Roster) -> Host:
        return cast(Host, _VersionHost(self._host, roster, self._simulation.addresses))

    def _run_engine(self, engine: Engine, is_first_run: bool) -> None:
        self._engines_by_tag[get_roster_tag(engine.services.roster)] = engine
        engine.start()
        senders, self._dropped_senders = self._dropped_senders, set()
        for sender in sorted(senders):
            self._simulation.reset_link(sender, self._address)


class AmendingSimulation(Simulation):
    """`roster` is version 1. Use `get_member` in place of the inherited methods for owners."""

    def __init__(
        self,
        member_count: int,
        seed: int,
        member_classes: Mapping[int, type[Engine]] | None = None,
        organizer_count: int = 2,
        protocol_version: int = IMPLIED_PROTOCOL_VERSION,
    ) -> None:
        self.member_classes = dict(member_classes or {})
        self.addresses: dict[str, int] = {}
        self.roster_directories: list[list[Roster]] = []
        """Per member. Like the real directory, it survives the loss of the member's disk."""
        self.roster_violation_count = 0
        self._member_class = cast(type[Engine], partial(SimulatedMember, self))
        super().__init__(
            member_count,
            seed,
            organizer_count=organizer_count,
            engine_class=self._member_class,
            protocol_version=protocol_version,
        )

    def _start_nodes(self) -> None:
        if (version := self.roster.protocol.version) != IMPLIED_PROTOCOL_VERSION:
            # Successors inherit only the protocol version of the document.
            addresses = [member.address for member in self.roster.members]
            policy = replace(self.roster.policy, protocol_version=version)
            self.roster = create_local_roster(self.identities, addresses, policy)
        self.identities = list(self.identities)
        for node in self.nodes:
            self.addresses[self.identities[node.index].name] = node.index
            self.roster_directories.append([self.roster])
            node.disk = {NEW_MEMBER_KEY: b""}
        super()._start_nodes()

    def get_member(self, member: int) -> SimulatedMember:
        return cast(SimulatedMember, self.nodes[member].engine)

    def create_member(self, name: str) -> Identity:
        """Return new keys for a member that `start_new_member` starts later."""
        if name not in self.addresses:
            self.addresses[name] = len(self.nodes)
            self.nodes.append(SimulatedNode(self, len(self.nodes), self._member_class, None))
            self.roster_directories.append([])
        identity = Identity.from_seed(name, self.random.randbytes(32))
        self.identities += [identity] * (len(self.nodes) - len(self.identities))
        return identity

    def start_new_member(self, identity: Identity, rosters: Iterable[Roster]) -> int:
        """Run `identity` with an empty disk, in place of any member with its name. Return its index."""
        member = self.addresses[identity.name]
        self.identities[member], self.roster_directories[member] = identity, list(rosters)
        self.nodes[member].disk = {NEW_MEMBER_KEY: b""}
        self.restart(member)
        return member

    def install_file(self, roster: Roster, members: Iterable[int]) -> None:
        """Do what `peermean roster install` does on `members`."""
        for member in members:
            if self.roster_directories[member][-1].version < roster.version:
                self.roster_directories[member].append(roster)
            node = self.nodes[member]
            node.execute(node.host, self.get_member(member).load_rosters)
