"""Everything that fault runs know about the engine's internals, apart from the votes in `frame_recorder`."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import cache, lru_cache
from typing import NamedTuple, get_args
from unittest.mock import patch

import msgspec

from peermean.membership.roster import Roster
from peermean.protocol.chain.result_run import ResultRun
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.frames import BaseFrame, Direct, Frame, Gossip, Relayed, decode_frame, encode
from peermean.protocol.core.quorum import get_leader
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE, compute_rotation_seed
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.endpoint import MESSAGE_TYPES, decode_message
from peermean.protocol.liveness.witness import compute_thresholds
from peermean.testing.history import History

LARGE_ALLIANCE_THRESHOLDS = {
    "engine.lifecycle.MIN_SKIPPED_COUNT": 1,
    "summation.exchange.SMALL_BATCH_BYTES": 0,
    "delivery.gossip.MAX_FLOODED_BYTES": 256,
    "delivery.vote_combiner.MIN_COMBINING_MEMBER_COUNT": 0,
}
"""Constants in `peermean.protocol`, with values at which a few members, lanes and sessions are many."""


class FrameDescription(NamedTuple):
    type_name: str
    """That of the message, if the frame carries one."""
    subject_id: bytes
    """The consensus ID or session ID to which the frame is addressed, or `b""`."""


class _Envelope(msgspec.Struct, array_like=True):
    """The first item of any frame."""

    tag: int


@cache
def _get_component_types() -> dict[object, type[BaseFrame]]:
    """Return, by tag, the frame types that components declare outside of `core.frames`."""
    types = {kind for kind in BaseFrame.__subclasses__() if kind.__module__ != BaseFrame.__module__}
    return {kind.__struct_config__.tag: kind for kind in types}


def find_component_type(data: bytes) -> type[BaseFrame] | None:
    try:
        return _get_component_types().get(msgspec.msgpack.decode(data, type=_Envelope).tag)
    except ValueError:
        return None


def list_frame_type_names(engine: Engine) -> list[str]:
    types = {*get_args(Frame), *MESSAGE_TYPES, *engine._control_handlers} - {Direct, Gossip, Relayed}
    return sorted(kind.__name__ for kind in types)


@lru_cache(maxsize=256)
def describe_frame(data: bytes) -> FrameDescription:
    """A component's frame has no `subject_id`, and an encrypted one has the type `Encrypted`."""
    if component_type := find_component_type(data):
        return FrameDescription(component_type.__name__, b"")
    try:
        frame = decode_frame(data)
        content = decode_message(frame.body) if isinstance(frame, Direct | Gossip | Relayed) else frame
    except ProtocolViolationError:
        return FrameDescription("", b"")
    consensus_id = getattr(frame, "instance_id", b"")[:CONSENSUS_ID_SIZE]
    subject_id = consensus_id or getattr(frame, "result_id", b"") or getattr(frame, "session_id", b"")
    return FrameDescription(type(content).__name__, subject_id)


def list_consensus_ids(engine: Engine) -> list[bytes]:
    return [slot.context.consensus_id for slot in engine.chain.slots.values()]


def has_unverified_disk(engine: Engine) -> bool:
    return engine.services.rollback_detector.loss_cause == "unverified-disk"


def lacks_witnesses(engine: Engine, absent_members: set[int]) -> bool:
    """Return whether a disk check of `engine` is incomplete, and needs one of `absent_members`."""
    return any(
        not detector.is_checked
        and len(set(detector.witnesses) - absent_members)
        < compute_thresholds(engine.services.roster, len(detector.witnesses)).read_count
        for detector in engine.services.vote_witnesses.detectors
    )


def get_slot_leader(roster: Roster, slot_number: int, role: str) -> int:
    return get_leader(roster, compute_rotation_seed(roster, slot_number), role, 0)


@contextmanager
def use_large_alliance_paths() -> Iterator[None]:
    with ExitStack() as stack:
        for name, value in LARGE_ALLIANCE_THRESHOLDS.items():
            stack.enter_context(patch(f"peermean.protocol.{name}", value))
        yield


class DecisionRecorder:
    """Records each decided value and result certificate, even if only one member has it in memory."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._recorded: set[object] = set()

    def inspect_engine(self, engine: Engine) -> None:
        for slot in engine.chain.slots.values():
            if slot.decided is not None and slot not in self._recorded:
                self._recorded.add(slot)
                self._record_slot(slot)
            for run in slot.runs:
                if run.certification.certificate and run not in self._recorded:
                    self._recorded.add(run)
                    self._record_results(run)

    def _record_slot(self, slot: Slot) -> None:
        name = f"slot {slot.number}"
        self._history.record_decision("", f"value of {name}", encode(slot.decided), name)
        for session_id in slot.session_ids:
            self._history.record_decision(session_id.hex(), "opening", name, name)

    def _record_results(self, run: ResultRun) -> None:
        certificate, name = run.certification.certificate, f"slot {run.context.slot_number}"
        assert certificate is not None
        for session_id, digest in zip(run.session_ids, certificate.digests, strict=True):
            self._history.record_decision(session_id.hex(), "result", digest, name)
