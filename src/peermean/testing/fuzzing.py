"""Fuzzing of every peer decoder and handler on live engines, throughout a simulated session.

Two members send extra frames: recorded frames of any member with one field mutated, and generated frames of
every declared type. An exception other than ProtocolViolationError propagates out of the simulation. The
session must end exactly, with every other live member counted.
"""

import random
import typing
from collections import Counter, defaultdict
from typing import Any

import msgspec
from msgspec import inspect

from peermean.protocol.core.frames import Direct, Frame, Gossip, Relayed, decode_frame
from peermean.protocol.delivery.relay import MAX_HOPS
from peermean.protocol.instance.endpoint import MESSAGE_TYPES
from peermean.statistics.spec import Constraint, Objective
from peermean.testing.cheaters.corrupt_frames import EXTREME_INTEGERS, corrupt_value
from peermean.testing.freight import MAX_VOLUME
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBER_COUNT = 12
FRAME_TYPES = typing.get_args(Frame)
_LINK = Constraint({"CHI-ATL": 1, "ATL-CHI": 1}, 0, 1_000_000)  # Feasible in every generated market.
SESSION_FIELDS: tuple[dict[str, Any], ...] = (
    {},
    {"statistics": ("mean", "median"), "bucket_count": 25},
    {
        "max_volume": MAX_VOLUME,
        "objective": msgspec.to_builtins(Objective("quadratic", constraints=(_LINK,))),
    },
)
_TYPE_INFOS = {kind: inspect.type_info(kind) for kind in (*FRAME_TYPES, *MESSAGE_TYPES)}
_ENVELOPE_TAGS = [kind.__struct_config__.tag for kind in (Direct, Gossip, Relayed)]
_BYTE_LENGTHS = (0, 1, 2, 16, 32, 32, 32, 48, 64, 128)


class FrameFuzzer:
    """One seeded run. Each frame of the session triggers an extra one with probability `injection_rate`."""

    def __init__(self, seed: int, injection_rate: float = 1.0) -> None:
        self.phase_counts: Counter[str] = Counter()
        """The number of injected frames per phase of the receiver."""
        self.simulation = Simulation(MEMBER_COUNT, seed)
        self._random = random.Random(seed)
        self._injection_rate = injection_rate
        self._session_fields = SESSION_FIELDS[seed % len(SESSION_FIELDS)]
        self._senders = self._random.sample(range(1, MEMBER_COUNT), 2)
        self._corpus: defaultdict[tuple[int, ...], list[Any]] = defaultdict(list)
        self._session_id = b""
        self._is_injecting = False

    def run(self) -> None:
        """Record a session with a crash, then fuzz the next one. Raise AssertionError on a wrong result."""
        simulation = self.simulation
        simulation.frame_listeners.append(self._handle_frame)
        recorded = FreightSession(simulation, 0, **self._session_fields)
        recorded.close()
        simulation.run_for(self._random.uniform(0, 0.1))
        simulation.crash(self._senders[0])
        recorded.wait_for_result(simulation.list_live_members())
        simulation.restart(self._senders[0])
        recorded.wait_for_result(range(MEMBER_COUNT))

        session = FreightSession(simulation, 1, **self._session_fields)
        self._session_id = bytes.fromhex(session.id)
        for _ in range(100):
            self._inject_at_random_member()
        session.close()
        honest_members = [member for member in range(MEMBER_COUNT) if member not in self._senders]
        result = session.wait_for_result(honest_members, timeout_seconds=300)
        assert set(session.list_counted(result)).issuperset(honest_members), result.excluded

    def _handle_frame(self, source: int, destination: int, data: bytes) -> None:
        if self._is_injecting or not _is_original(data):
            return
        frame = msgspec.msgpack.decode(data)
        kind = (frame[0], frame[-1][0]) if frame[0] in _ENVELOPE_TAGS else (frame[0],)
        self._corpus[kind].append(frame)
        if self._session_id:
            if self._random.random() < self._injection_rate:
                self.simulation.call_later(0, self._inject_at_random_member)
            self.simulation.call_later(0, lambda: self._inject_in_uncovered_phase(source))

    def _get_phase(self, member: int) -> str:
        return self.simulation.nodes[member].engine.owner.get_status(self._session_id.hex()).phase

    def _inject_in_uncovered_phase(self, receiver: int) -> None:
        """Cover the phase of `receiver`, even if it is too short for a random injection to hit it."""
        if self._get_phase(receiver) not in self.phase_counts:
            self._inject_frame(next(sender for sender in self._senders if sender != receiver), receiver)

    def _inject_at_random_member(self) -> None:
        sender = self._random.choice(self._senders)
        receiver = self._random.choice([member for member in range(MEMBER_COUNT) if member != sender])
        self._inject_frame(sender, receiver)

    def _inject_frame(self, sender: int, receiver: int) -> None:
        node = self.simulation.nodes[receiver]
        frame = self._mutate_frame() if self._random.random() < 0.6 else self._generate_frame()
        data = msgspec.msgpack.encode(frame)
        if self._random.random() < 0.05:
            index = self._random.randrange(len(data))
            data = data[:index] + self._random.randbytes(self._random.randrange(3)) + data[index + 1 :]
        self.phase_counts[self._get_phase(receiver)] += 1
        node.engine.router.violation_counts.clear()  # A paused sender's frame would meet another phase.
        self._is_injecting = True  # Replies trigger no injections, so the run is finite.
        node.execute(node.host, lambda: node.engine.receive_frames(sender, [data]))
        self._is_injecting = False

    def _mutate_frame(self) -> Any:
        frame = self._random.choice(self._random.choice(list(self._corpus.values()))[-200:])
        if frame[0] not in _ENVELOPE_TAGS:
            return corrupt_value(frame, self._random, MEMBER_COUNT)
        if self._random.random() < 0.2:
            return corrupt_value([frame[0], self._session_id, *frame[2:]], self._random, MEMBER_COUNT)
        return self._wrap_message(corrupt_value(frame[-1], self._random, MEMBER_COUNT))

    def _generate_frame(self) -> Any:
        kind = self._random.choice(list(_TYPE_INFOS))
        value = self._generate_value(_TYPE_INFOS[kind])
        return value if kind in FRAME_TYPES else self._wrap_message(value)

    def _wrap_message(self, message: Any) -> Direct:
        return Direct(self._session_id, msgspec.Raw(msgspec.msgpack.encode(message)))

    def _generate_value(self, info: inspect.Type) -> Any:
        """Return a random value that decodes as `info`."""
        generator, generate = self._random, self._generate_value
        value: Any = None
        match info:
            case inspect.StructType():
                fields = {
                    field.name: self._session_id
                    if field.name in ("session_id", "instance_id")
                    else generate(field.type)
                    for field in info.fields
                }
                value = info.cls(**fields)
            case inspect.UnionType():
                value = generate(generator.choice(info.types))
            case inspect.TupleType():
                value = [generate(item_type) for item_type in info.item_types]
            case inspect.CollectionType():
                value = [generate(info.item_type) for _ in range(generator.choice((0, 1, 2, 5, 8)))]
            case inspect.DictType():
                value = {generate(info.key_type): generate(info.value_type) for _ in range(2)}
            case inspect.EnumType():
                value = generator.choice(list(info.cls))
            case inspect.IntType():
                value = generator.choice((*EXTREME_INTEGERS, 0, 0, 1, *range(MEMBER_COUNT + 1)))
            case inspect.BytesType():
                value = generator.choice((generator.randbytes, bytes))(generator.choice(_BYTE_LENGTHS))
            case inspect.StrType():
                value = generator.choice(("", "manifest", "result", "prices"))
            case inspect.BoolType():
                value = generator.random() < 0.5
        return value


def _is_original(data: bytes) -> bool:
    """A relay forwards the body of an injected frame without decoding it."""
    frame = decode_frame(data)
    return not isinstance(frame, Relayed) or frame.remaining_hops == MAX_HOPS
