"""Everything that fault runs know about the engine's internals, apart from the votes in `frame_recorder`."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import lru_cache
from typing import NamedTuple, cast, get_args
from unittest.mock import patch

from peermean.membership.roster import Roster
from peermean.protocol.chain.slot import Slot, SlotDecision
from peermean.protocol.core.frames import Direct, Frame, Gossip, Relayed, decode_frame
from peermean.protocol.core.quorum import get_leader
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE, compute_rotation_seed
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.engine.base import BaseEngine
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.endpoint import MESSAGE_TYPES, decode_message
from peermean.protocol.instance.state_machine import Instance
from peermean.testing.history import History

FRAME_TYPE_NAMES = tuple(
    sorted(kind.__name__ for kind in {*get_args(Frame), *MESSAGE_TYPES} - {Direct, Gossip, Relayed})
)
LARGE_ALLIANCE_THRESHOLDS = {
    "engine.lifecycle.MIN_SKIPPED_COUNT": 1,
    "phases.mixing.phase.MAX_REDUNDANT_BYTES": 0,
    "delivery.gossip.MAX_FLOODED_BYTES": 256,
}
"""Constants in `peermean.protocol`, with values at which a few members, lanes and sessions are many."""


class FrameDescription(NamedTuple):
    type_name: str
    """That of the message, if the frame carries one."""
    subject_id: bytes
    """The consensus ID or session ID to which the frame is addressed, or `b""`."""


@lru_cache(maxsize=256)
def describe_frame(data: bytes) -> FrameDescription:
    try:
        frame = decode_frame(data)
        content = decode_message(frame.body) if isinstance(frame, Direct | Gossip | Relayed) else frame
    except ProtocolViolationError:
        return FrameDescription("", b"")
    consensus_id = getattr(frame, "instance_id", b"")[:CONSENSUS_ID_SIZE]
    subject_id = consensus_id or getattr(frame, "result_id", b"") or getattr(frame, "session_id", b"")
    return FrameDescription(type(content).__name__, subject_id)


def list_consensus_ids(engine: BaseEngine) -> list[bytes]:
    return [slot.context.consensus_id for slot in engine.chain.slots.values()]


def has_unverified_disk(engine: BaseEngine) -> bool:
    return engine.services.rollback_detector.loss_cause == "unverified-disk"


def get_slot_leader(roster: Roster, slot_number: int, role: str) -> int:
    return get_leader(roster, compute_rotation_seed(roster, slot_number), role, 0)


@contextmanager
def use_large_alliance_paths() -> Iterator[None]:
    with ExitStack() as stack:
        for name, value in LARGE_ALLIANCE_THRESHOLDS.items():
            stack.enter_context(patch(f"peermean.protocol.{name}", value))
        yield


class DecisionRecorder:
    """Records each committed manifest and result certificate, even if only one member has it in memory."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._decided_slots: set[Slot] = set()
        self._certified_instances: set[Instance] = set()

    def inspect_engine(self, engine: BaseEngine) -> None:
        for slot in cast(Engine, engine).chain.slots.values():
            if slot.decided is not None and slot not in self._decided_slots:
                self._decided_slots.add(slot)
                self._record_manifest(f"slot {slot.number}", slot.decided)
            instance = slot.instance
            if instance and instance.certification.certificate and instance not in self._certified_instances:
                self._certified_instances.add(instance)
                self._record_certificate(instance)

    def _record_manifest(self, name: str, decided: SlotDecision) -> None:
        self._history.record_decision("", f"manifest of {name}", decided.decision.value, name)
        for index, session_id in enumerate(decided.consumed_ids):
            self._history.record_decision(session_id.hex(), "opening", (name, index), name)

    def _record_certificate(self, instance: Instance) -> None:
        certificate, name = instance.certification.certificate, f"slot {instance.context.slot_number}"
        assert certificate is not None
        self._history.record_decision("", f"result of {name}", certificate.digests, name)
        for progress in (part.progress for part in instance.parts if part.progress.is_final):
            if (digest := progress.compute_digest()) in certificate.digests:
                self._history.record_decision(progress.session_id.hex(), "result", digest, name)
