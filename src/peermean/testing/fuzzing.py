"""Fuzzing of every peer decoder and handler on live engines, throughout a simulated session.

Two members send extra frames: recorded frames of any member with one field mutated, and generated frames of
every declared type, also inside the encrypted channel. An exception other than ProtocolViolationError
propagates out of the simulation. The session must end exactly, with every other live member counted.
"""

import random
import typing
from collections import Counter, defaultdict
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.protocol.core.frames import BaseFrame, Direct, Frame, Gossip, Relayed, decode_frame, encode
from peermean.protocol.delivery.relay import MAX_HOPS
from peermean.protocol.entry.channel import EncryptedChannel
from peermean.protocol.instance.endpoint import MESSAGE_TYPES
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.cheaters.corrupt_frames import corrupt_value
from peermean.testing.engine_adapter import find_component_type
from peermean.testing.freight import MAX_VOLUME
from peermean.testing.random_values import ValueGenerator
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 12
_LINK = Constraint({"CHI-ATL": 1, "ATL-CHI": 1}, 0, 1_000_000)  # Feasible in every generated market.
SESSION_FIELDS: tuple[dict[str, Any], ...] = (
    {},
    {"statistics": ("mean", "median"), "bucket_count": 25},
    {
        "max_volume": MAX_VOLUME,
        "objective": msgspec.to_builtins(Objective("quadratic", constraints=(_LINK,))),
    },
)
_ENVELOPE_TAGS = [kind.__struct_config__.tag for kind in (Direct, Gossip, Relayed)]


class _RecordedFrame(NamedTuple):
    source: int
    destination: int
    is_secret: bool
    value: Any


class FrameFuzzer:
    """One seeded run. Each frame of the session triggers an extra one with probability `injection_rate`."""

    def __init__(self, seed: int, injection_rate: float = 1.0) -> None:
        self.frame_counts: Counter[str] = Counter()
        """The number of injected frames per phase of the receiver."""
        self.simulation = Simulation(MEMBER_COUNT, seed)
        self._random = random.Random(seed)
        self._injection_rate = injection_rate
        self._session_fields = SESSION_FIELDS[seed % len(SESSION_FIELDS)]
        self._senders = self._random.sample(range(1, MEMBER_COUNT), 2)
        self._corpus: defaultdict[tuple[Any, ...], list[_RecordedFrame]] = defaultdict(list)
        """By tags, and by whether one of the senders has sent the frame."""
        engine = self.simulation.nodes[0].engine
        channel = engine.chain.pipeline.entry.channel
        self._secret_types = list(channel._handlers)
        self._types = list(
            dict.fromkeys(
                [*typing.get_args(Frame), *engine._control_handlers, *self._secret_types, *MESSAGE_TYPES]
            )
        )
        self._generator = ValueGenerator(self._random, MEMBER_COUNT)
        self._session_id = b""
        self._is_injecting = False

    def run(self) -> None:
        """Record a session with a crash, then fuzz the next one. Raise AssertionError on a wrong result."""
        simulation = self.simulation
        simulation.frame_listeners.append(self._handle_frame)
        for member in range(MEMBER_COUNT):
            self._record_secrets(member)
        recorded = FreightSession(simulation, 0, **self._session_fields)
        recorded.close()
        simulation.run_for(self._random.uniform(0, 0.1))
        simulation.crash(self._senders[0])
        recorded.wait_for_result(simulation.list_live_members())
        simulation.restart(self._senders[0])
        self._record_secrets(self._senders[0])
        recorded.wait_for_result(range(MEMBER_COUNT))

        session = FreightSession(simulation, 1, submitters=(), **self._session_fields)
        simulation.run_until(
            lambda: all(simulation.get_status(member, session.id) for member in range(MEMBER_COUNT))
        )
        self._session_id = bytes.fromhex(session.id)
        self._generator.identifiers = [self._session_id]
        honest_members = [member for member in range(MEMBER_COUNT) if member not in self._senders]
        for sender in self._senders:
            simulation.start_submission(sender, session.id, session.market.get_submission(sender))
        simulation.submit_all(
            session.id, {member: session.market.get_submission(member) for member in honest_members}
        )
        for _ in range(100):
            self._inject_at_random_member()
        session.close()
        result = session.wait_for_result(honest_members, timeout_seconds=300)
        assert set(session.list_counted(result)).issuperset(honest_members), result.excluded

    def _record_secrets(self, member: int) -> None:
        channel = self.simulation.nodes[member].engine.chain.pipeline.entry.channel
        send_encrypted = channel.send_encrypted

        def send_recorded(peer: int, frame: BaseFrame) -> None:
            self._handle_frame(member, peer, encode(frame), is_secret=True)
            send_encrypted(peer, frame)

        channel.send_encrypted = send_recorded  # type: ignore[method-assign]

    def _handle_frame(self, source: int, destination: int, data: bytes, is_secret: bool = False) -> None:
        if self._is_injecting or source == destination or not _is_original(data):
            return
        frame = msgspec.msgpack.decode(data)
        kind = (frame[0], frame[-1][0]) if frame[0] in _ENVELOPE_TAGS else (frame[0],)
        self._corpus[*kind, source in self._senders].append(
            _RecordedFrame(source, destination, is_secret, frame)
        )
        if self._session_id:
            if self._random.random() < self._injection_rate:
                self.simulation.call_later(0, self._inject_at_random_member)
            self.simulation.call_later(0, partial(self._inject_in_uncovered_phase, source))

    def _get_phase(self, member: int) -> str:
        return self.simulation.nodes[member].engine.owner.get_status(self._session_id.hex()).phase

    def _inject_in_uncovered_phase(self, receiver: int) -> None:
        """Cover the phase of `receiver`, even if it is too short for a random injection to hit it."""
        if self._get_phase(receiver) not in self.frame_counts:
            sender = next(sender for sender in self._senders if sender != receiver)
            self._inject_frame(sender, receiver, *self._generate_frame())

    def _inject_at_random_member(self) -> None:
        sender = self._random.choice(self._senders)
        receiver = self._random.choice([member for member in range(MEMBER_COUNT) if member != sender])
        if self._random.random() < 0.4:
            self._inject_frame(sender, receiver, *self._generate_frame())
            return
        recorded = self._random.choice(self._random.choice(list(self._corpus.values()))[-200:])
        if recorded.source in self._senders:  # On its own link, it passes the checks of its sender's role.
            sender, receiver = recorded.source, recorded.destination
        self._inject_frame(sender, receiver, self._mutate_frame(recorded.value), recorded.is_secret)

    def _inject_frame(self, sender: int, receiver: int, frame: Any, is_secret: bool) -> None:
        node, data = self.simulation.nodes[receiver], msgspec.msgpack.encode(frame)
        if self._random.random() < 0.05:
            index = self._random.randrange(len(data))
            data = data[:index] + self._random.randbytes(self._random.randrange(3)) + data[index + 1 :]
        self.frame_counts[self._get_phase(receiver)] += 1
        # A receiver would otherwise ignore the sender, or read its frame in another phase.
        node.engine.router.violation_counts.clear()
        node.engine.chain.pipeline.entry.guard._violation_counts.clear()
        receive = partial(node.engine.receive_frames, sender, [data])
        self._is_injecting = True  # Replies trigger no injections, so the run is finite.
        channel = node.engine.chain.pipeline.entry.channel
        node.execute(node.host, partial(receive_secret, channel, sender, data) if is_secret else receive)
        self._is_injecting = False

    def _mutate_frame(self, frame: Any) -> Any:
        if frame[0] not in _ENVELOPE_TAGS or self._random.random() < 0.2:
            return corrupt_value(frame, self._random, MEMBER_COUNT)
        return self._wrap_message(corrupt_value(frame[-1], self._random, MEMBER_COUNT))

    def _generate_frame(self) -> tuple[Any, bool]:
        """Return a frame, and whether it travels encrypted."""
        kind = self._random.choice(self._types)
        value = self._generator.generate_value(kind)
        return self._wrap_message(value) if kind in MESSAGE_TYPES else value, kind in self._secret_types

    def _wrap_message(self, message: Any) -> Direct:
        instance_id = self._random.choice(list(self.simulation.nodes[0].engine.router.endpoints))
        return Direct(instance_id, msgspec.Raw(msgspec.msgpack.encode(message)))


def receive_secret(channel: EncryptedChannel, sender: int, plaintext: bytes) -> None:
    with suppress(ProtocolViolationError):
        frame = decode_peer_data(plaintext, channel._decoder, "encrypted frame")
        channel._handlers[type(frame)](sender, frame)


def _is_original(data: bytes) -> bool:
    """A relay forwards the body of an injected frame without decoding it."""
    frame = None if find_component_type(data) else decode_frame(data)
    return not isinstance(frame, Relayed) or frame.remaining_hops == MAX_HOPS
