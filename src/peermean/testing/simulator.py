"""A seeded simulation of a whole network, running the production engine on a virtual clock, network and disk.

One seed gives one trace. A link delivers in order, like TCP: a partition holds frames back, and a reset or a
crash loses them and is reported to both ends. Delays differ per frame, so links overtake each other.
`resources` has optional limits on processors and uplinks.
"""

import heapq
import itertools
import random
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass, field
from functools import lru_cache, partial

from peermean.membership.identity import Identity
from peermean.membership.protocols import NEWEST_PROTOCOL_VERSION, get_protocol
from peermean.membership.roster import Policy, Roster, create_local_roster
from peermean.network.limits import TransportLimits
from peermean.protocol.engine.engine import Engine
from peermean.protocol.sessions.outcome import compute_result
from peermean.statistics.results import SessionResult
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission
from peermean.testing.input_call import InputCall, start_input_call
from peermean.testing.resources import UNLIMITED_RESOURCES, Machine, Resources, Uplink
from peermean.testing.simulated_node import Callback, SimulatedNode

CHEATER_CALL_SECONDS = 1.0
"""How long `submit_all` waits for a cheater, whose input may never be acknowledged."""

FrameFilter = Callable[[int, int, bytes], bool]
"""Selects frames by source, destination and content."""


class SimulationTimeoutError(Exception):
    """The awaited condition did not hold within the virtual time limit."""


@lru_cache(maxsize=8)
def create_members(
    member_count: int, degree: int, seed: int, organizer_count: int = 1, outbound_only_count: int = 0
) -> tuple[list[Identity], Roster]:
    generator = random.Random(seed)
    names = [f"member-{index:04d}" for index in range(member_count)]
    identities = [Identity.from_seed(name, generator.randbytes(32)) for name in names]
    listener_count = member_count - outbound_only_count
    addresses = [
        f"127.0.0.1:{1024 + index}" if index < listener_count else None for index in range(member_count)
    ]
    policy = Policy(degree=degree, organizers=tuple(names[:organizer_count]))
    return identities, create_local_roster(identities, addresses, policy, generator.randbytes(32))


@lru_cache(maxsize=8)
def override_protocol(roster: Roster, protocol_version: int) -> Roster:
    """Return `roster` with another `protocol`, but the same document.

    Changing the policy would change the ID, graph and shards. This way a seed gives one topology under every
    protocol version. A successor has the protocol version of the document.
    """
    if roster.protocol.version == protocol_version:
        return roster
    overridden = Roster(roster.document, roster.roster_id)
    overridden.protocol = get_protocol(protocol_version)
    return overridden


@dataclass
class _Link:
    """One direction of a connection. Frames of an earlier generation are lost."""

    generation: int = 0
    last_arrival_seconds: float = 0.0
    held_frames: list[bytes] = field(default_factory=list)


class Simulation:
    """Members run `engine_class`, by default the selected engine, unless `cheaters` gives them another."""

    def __init__(
        self,
        member_count: int,
        seed: int,
        degree: int = 8,
        cheaters: Mapping[int, type[Engine]] | None = None,
        roster_seed: int = 0,
        max_delay_seconds: float = 0.005,
        organizer_count: int = 1,
        resources: Resources = UNLIMITED_RESOURCES,
        engine_class: type[Engine] | None = None,
        protocol_version: int = NEWEST_PROTOCOL_VERSION,
    ) -> None:
        self.engine_class = engine_class or Engine
        self.resources = resources
        self.random = random.Random(seed)
        self.now_seconds = 0.0
        self.max_delay_seconds = max_delay_seconds
        self.identities, roster = create_members(
            member_count,
            degree,
            roster_seed,
            organizer_count,
            round(resources.outbound_only_share * member_count),
        )
        self.roster = override_protocol(roster, protocol_version)
        self.frame_listeners: list[Callable[[int, int, bytes], None]] = []
        """Called with source, destination and content of every frame that is sent."""
        self.write_listeners: list[Callable[[int, str], None]] = []
        """Called with the member and the key of every write that is queued."""
        self.commit_listeners: list[Callable[[int, list[str]], None]] = []
        """Called with the member and the written keys of every commit, before the engine learns of it."""
        self.engine_listeners: list[Callable[[Engine], None]] = []
        """Called after every event and job that an engine has handled."""
        self._drop_filters: dict[FrameFilter, set[tuple[int, int]]] = {}
        """Each with the links on which it has dropped a frame."""
        self._delay_filters: dict[FrameFilter, float] = {}
        """Each with the time at which its frames arrive."""
        self._events: list[tuple[float, int, Callback]] = []
        self._event_order = itertools.count()
        self._links: defaultdict[tuple[int, int], _Link] = defaultdict(_Link)
        self._blocked_links: set[tuple[int, int]] = set()
        self._outbound_only_members = {
            index for index, member in enumerate(self.roster.members) if member.address is None
        }
        self._uplinks = [
            Uplink(self.call_later, resources.uplink_bits_per_second, partial(self._propagate_frame, index))
            for index in range(member_count)
            if resources.uplink_bits_per_second
        ]
        self.nodes: list[SimulatedNode] = []
        machine = None
        for index in range(member_count):
            if resources.costs is not None and index % resources.members_per_machine == 0:
                machine = Machine(self.call_later, resources.cores_per_machine)
            member_class = (cheaters or {}).get(index) or self.engine_class
            self.nodes.append(SimulatedNode(self, index, member_class, machine))
        self._start_nodes()

    def _start_nodes(self) -> None:
        for node in self.nodes:
            node.start()

    # Time

    def call_later(self, delay_seconds: float, callback: Callback) -> None:
        heapq.heappush(self._events, (self.now_seconds + delay_seconds, next(self._event_order), callback))

    def run_for(self, duration_seconds: float) -> None:
        end_seconds = self.now_seconds + duration_seconds
        while self._events and self._events[0][0] <= end_seconds:
            self.now_seconds, _, callback = heapq.heappop(self._events)
            callback()
        self.now_seconds = end_seconds

    def run_until(
        self, predicate: Callable[[], object], timeout_seconds: float = 120.0, step_seconds: float = 0.02
    ) -> None:
        deadline_seconds = self.now_seconds + timeout_seconds
        while not predicate():
            if self.now_seconds > deadline_seconds:
                raise SimulationTimeoutError(
                    f"the condition did not hold within {timeout_seconds} virtual seconds"
                )
            self.run_for(step_seconds)

    # Owners

    def list_live_members(self) -> list[int]:
        return [node.index for node in self.nodes if node.host is not None and not node.is_paused]

    def announce(self, spec: SessionSpec, organizer: int = 0) -> str:
        """Announce `spec`, and return its ID once the organizer has stored it."""
        node = self.nodes[organizer]
        session_ids: list[str] = []
        self.run_until(lambda: node.engine.owner.is_ready)
        node.execute(node.host, lambda: node.engine.owner.announce_session(spec, session_ids.append))
        self.run_until(lambda: session_ids, step_seconds=0.002)
        return session_ids[0]

    def get_status(self, member: int, session_id: str) -> str | None:
        """Return the session's status on `member`, or None if it does not know the session."""
        statuses = self.nodes[member].engine.owner.list_sessions()
        return next((status.status for status in statuses if status.id == session_id), None)

    def start_submission(
        self, member: int, session_id: str, submission: Submission, allow_repeat: bool = False
    ) -> InputCall:
        """Wait until `member` is ready and knows the session, then submit without awaiting the answer."""
        node = self.nodes[member]
        self.run_until(lambda: node.engine.owner.accepts_submissions and self.get_status(member, session_id))
        submit = partial(node.engine.owner.submit_input, session_id, submission, allow_repeat)
        return start_input_call(node, session_id, submit)

    def start_withdrawal(self, member: int, session_id: str) -> InputCall:
        node = self.nodes[member]
        return start_input_call(node, session_id, partial(node.engine.owner.withdraw_input, session_id))

    def wait_for_acknowledgement(self, *calls: InputCall) -> None:
        """Raise the first error of `calls`, if one has an error."""
        for call in calls:
            self.run_until(partial(getattr, call, "has_ended"), step_seconds=0.001)
            if call.error is not None:
                raise call.error

    def submit(
        self, member: int, session_id: str, submission: Submission, allow_repeat: bool = False
    ) -> None:
        """Return once the input is acknowledged, or raise the owner's error."""
        self.wait_for_acknowledgement(self.start_submission(member, session_id, submission, allow_repeat))

    def submit_all(
        self, session_id: str, submissions: Mapping[int, Submission], allow_repeat: bool = False
    ) -> None:
        """Submit concurrently, and wait for the acknowledgements of all members but cheaters."""
        calls = {
            member: self.start_submission(member, session_id, submission, allow_repeat)
            for member, submission in submissions.items()
        }
        for member, call in calls.items():
            if self.nodes[member].engine_class is self.engine_class:
                self.wait_for_acknowledgement(call)
        deadline_seconds = self.now_seconds + CHEATER_CALL_SECONDS
        self.run_until(
            lambda: all(call.has_ended for call in calls.values()) or self.now_seconds >= deadline_seconds
        )

    def withdraw(self, member: int, session_id: str) -> None:
        """Return once the withdrawal is acknowledged, or raise the owner's error."""
        self.wait_for_acknowledgement(self.start_withdrawal(member, session_id))

    def close(self, session_id: str, organizer: int = 0) -> None:
        node = self.nodes[organizer]
        node.execute(node.host, lambda: node.engine.owner.close_session(session_id))

    def wait_until_final(
        self, session_id: str, members: Collection[int], timeout_seconds: float = 120.0
    ) -> None:
        pending = set(members)

        def update_pending() -> bool:
            pending.difference_update(
                [member for member in pending if self.get_status(member, session_id) in ("done", "refused")]
            )
            return not pending

        self.run_until(update_pending, timeout_seconds, step_seconds=0.05)

    def get_result(self, member: int, session_id: str) -> SessionResult:
        return compute_result(self.roster, self.nodes[member].engine.owner.get_outcome(session_id))

    # Faults

    def pause(self, member: int) -> None:
        self.nodes[member].is_paused = True

    def resume(self, member: int) -> None:
        self.nodes[member].resume()

    def crash(self, member: int) -> None:
        self.nodes[member].host = None
        for source, destination in list(self._links):
            if source == member:
                self.reset_link(source, destination)

    def restart(self, member: int) -> None:
        self.crash(member)
        self.nodes[member].start()

    def reset_link(self, first: int, second: int) -> None:
        """Lose the frames in flight in both directions."""
        for source, destination in ((first, second), (second, first)):
            link = self._links[source, destination]
            link.generation += 1
            link.held_frames.clear()
            if self._uplinks:
                self._uplinks[source].discard_frames(destination)
            node = self.nodes[source]
            self.call_later(
                0, partial(node.execute, node.host, partial(self._report_loss, node, destination))
            )

    def partition(
        self, sources: Collection[int], destinations: Collection[int], one_way: bool = False
    ) -> None:
        self._blocked_links.update(itertools.product(sources, destinations))
        if not one_way:
            self._blocked_links.update(itertools.product(destinations, sources))

    def heal(self) -> None:
        blocked_links, self._blocked_links = self._blocked_links, set()
        for source, destination in sorted(blocked_links & self._links.keys()):
            link = self._links[source, destination]
            frames, link.held_frames = link.held_frames, []
            for frame in frames:
                self._propagate_frame(source, destination, frame)

    def drop_frames(self, frame_filter: FrameFilter) -> Callback:
        """Lose the selected frames on arrival. The returned function ends that, and reports the losses."""
        self._drop_filters[frame_filter] = set()

        def stop_dropping() -> None:
            for first, second in sorted(self._drop_filters.pop(frame_filter)):
                self.reset_link(first, second)

        return stop_dropping

    def delay_frames(self, frame_filter: FrameFilter, duration_seconds: float) -> None:
        """Hold the selected frames, and those behind them on a link, until `duration_seconds` from now."""
        self._delay_filters[frame_filter] = self.now_seconds + duration_seconds
        self.call_later(duration_seconds, partial(self._delay_filters.__delitem__, frame_filter))

    # Network

    def transmit(self, source: int, destination: int, frame: bytes) -> None:
        if self.nodes[source].host is None:
            return
        for listener in self.frame_listeners:
            listener(source, destination, frame)
        self.nodes[source].sent_bytes += len(frame)
        if self._uplinks:
            self._uplinks[source].send_frame(destination, frame)
        else:
            self._propagate_frame(source, destination, frame)

    def list_peers(self, member: int) -> list[int]:
        """Return the members to which `member` has had a link."""
        return sorted(destination for source, destination in self._links if source == member)

    def _propagate_frame(self, source: int, destination: int, frame: bytes) -> None:
        if source in self._outbound_only_members and destination in self._outbound_only_members:
            # Neither end can connect, so the transport's queue expires.
            held_frames = self._links[source, destination].held_frames
            if not held_frames:
                self.call_later(
                    TransportLimits().queue_timeout_seconds, partial(self.reset_link, source, destination)
                )
            held_frames.append(frame)
        elif (source, destination) in self._blocked_links:
            self._links[source, destination].held_frames.append(frame)
        else:
            self._enqueue_frame(source, destination, frame)

    def _enqueue_frame(self, source: int, destination: int, frame: bytes) -> None:
        link = self._links[source, destination]
        arrival_seconds = self.now_seconds + self.max_delay_seconds * (0.2 + 0.8 * self.random.random())
        for frame_filter, release_seconds in self._delay_filters.items():
            if frame_filter(source, destination, frame):
                arrival_seconds = max(arrival_seconds, release_seconds)
        link.last_arrival_seconds = max(link.last_arrival_seconds, arrival_seconds)
        deliver: Callback = partial(self._deliver_frame, source, destination, link.generation, frame)
        heapq.heappush(self._events, (link.last_arrival_seconds, next(self._event_order), deliver))

    def _deliver_frame(self, source: int, destination: int, generation: int, frame: bytes) -> None:
        if self._links[source, destination].generation != generation:
            return
        node = self.nodes[destination]
        if node.host is None:
            self.reset_link(source, destination)
            return
        for frame_filter, lossy_links in self._drop_filters.items():
            if frame_filter(source, destination, frame):
                lossy_links.add((min(source, destination), max(source, destination)))
                return
        node.execute(node.host, partial(node.engine.receive_frames, source, [frame]), frame)

    @staticmethod
    def _report_loss(node: SimulatedNode, peer: int) -> None:
        node.engine.handle_link_loss(peer)
