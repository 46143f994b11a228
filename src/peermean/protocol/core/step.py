"""The contract between a slot or a result run and the state machines of its steps."""

from collections.abc import Callable, Iterable, Mapping
from typing import TYPE_CHECKING, Any, Protocol

import msgspec

from peermean.decoding import ProtocolViolationError as ProtocolViolationError

if TYPE_CHECKING:
    from peermean.membership.identity import Identity
    from peermean.membership.roster import Roster

Callback = Callable[[], None]
Handlers = Mapping[type["Message"], Callable[[int, Any], None]]


class Message(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Base class of peer messages. Each subclass declares a unique integer `tag`."""

    @property
    def is_deferrable(self) -> bool:
        """Whether `Context.send` may use a `DeferrableFrame`."""
        return False


class Context(Protocol):
    """One member's view of one running slot or result run.

    Delivery is at least once and in any order, so handlers are idempotent. Callbacks never run
    synchronously, nor after the slot ends. No timer counts this member's own pauses and long jobs.
    """

    roster: "Roster"
    identity: "Identity"
    own_index: int
    neighbors: tuple[int, ...]
    instance_id: bytes
    consensus_id: bytes
    """Names the slot. `instance_id` adds a result run's sessions, and is the same for the slot itself."""
    rotation_seed: bytes
    """Public randomness that no member can choose. It selects coordinators and collectors."""

    def send(self, peer: int, message: Message) -> None:
        """Deliver `message` to any member, this one included, and resend it after a link loss."""

    def multicast(self, peers: Iterable[int], message: Message) -> None:
        """Like `send` for each of `peers`, but `message` is encoded and retained only once."""

    def send_to_collector(self, collector: int, message: Message) -> None:
        """Deliver a small `message` that most members send to one collector, authenticated end to end.

        It is relayed over standing links and can be lost, until the collector calls `poll_member`.
        """

    def poll_member(self, member: int) -> None:
        """Make `member` use a direct link for its past and future `send_to_collector` calls to this one."""

    def broadcast(self, message: Message, origin: int) -> None:
        """Forward `message` to all members, along the shortest-path tree from member `origin`.

        The originator calls this, and so does each handler that has validated a received copy. The caller's
        own handler is not invoked. A handler's `sender` is the last hop, so the message authenticates itself.
        """

    def start_generation(self) -> None:
        """Stop resending the messages and polls from before the previous call. Repeat any that are needed."""

    def is_down(self, peer: int) -> bool:
        """Return whether `peer` has stopped answering probes. Asking probes a silent peer once.

        A change calls `Step.handle_peer_change`. To keep probing a peer, use `Step.list_awaited_peers`.
        """

    def is_suspected(self, peer: int) -> bool:
        """Like `is_down`, but sooner and more often wrong. For reactions that cost only traffic."""

    def list_down_neighbors(self) -> list[int]:
        """Return the neighbors that have stopped answering probes, busy ones too, without probing any."""

    def get_monotonic_seconds(self) -> float:
        """Return the real time. It includes pauses and outages, so cap any timeout that derives from it."""

    def get_round_trip_seconds(self) -> float:
        """Return how long a live peer may now take to answer a request, queues and long jobs included."""

    def call_later(self, delay_seconds: float, callback: Callback) -> None:
        """Call `callback` after `delay_seconds`, and after the frames that have arrived by then."""

    def call_after_round_trips(self, round_trip_count: float, callback: Callback) -> None:
        """Like `call_later`, in units of `get_round_trip_seconds`, whose changes it follows."""

    def call_soon(self, callback: Callback) -> None:
        """Call `callback` as a separate job, after the messages already queued for this slot."""

    def call_when_solved(self, solve: Callable[[], bytes], callback: Callable[[bytes], None]) -> None:
        """See `Host.call_when_solved`."""

    def store(self, key: str, value: bytes) -> None:
        """Write `value`. It survives restarts and is erased when the slot ends."""

    def load(self, key: str) -> bytes | None:
        """Return the value last stored under `key`, if any."""

    def call_when_durable(self, callback: Callback) -> None:
        """Call `callback` once everything stored so far is on stable storage."""

    def can_vote(self) -> bool:
        """Return whether the disk has passed its check, and lacks no action in this slot."""

    def call_when_vote_witnessed(self, callback: Callback) -> None:
        """Call `callback` once everything stored so far is durable and a rollback of it is detectable.

        It is never called in a slot that this member may have joined before losing its state. Other members
        can stand in for absent neighbors.
        """

    def generate_random_bytes(self, size: int) -> bytes:
        """Return `size` secure random bytes."""

    def record_observation(self, member: int, description: str) -> None:
        """Note misbehavior of `member` for this node's owner. It is neither published nor agreed."""


class Step:
    """Base class of the state machines that make up a slot or a result run."""

    def __init__(self, context: Context) -> None:
        self.context = context

    def get_handlers(self) -> Handlers:
        """Return the method that handles each message type, called as `handler(sender, message)`."""
        raise NotImplementedError

    def handle_peer_change(self) -> None:
        """React to a change of `Context.is_down` or `Context.is_suspected` for some peer."""

    def list_awaited_peers(self) -> Iterable[int]:
        """Return the few peers whose failure this step must notice at once. They are probed while silent."""
        return ()

    def list_missing_members(self) -> Iterable[int]:
        """Return, for the owner, all members from which this step still expects a message."""
        return self.list_awaited_peers()

    def describe_delay(self) -> str | None:
        """Return what this step lacks, naming the members, if it cannot progress until they return."""
        return None
