"""The stored state of a batch, and the rule for which sessions share an instance."""

from collections.abc import Iterable
from typing import NamedTuple, TypeVar

import msgspec

from peermean.protocol.core.batch_layout import MAX_SESSION_COUNT
from peermean.protocol.core.frames import Seal
from peermean.protocol.instance.composition import InstanceKey
from peermean.statistics.spec import SessionSpec

MAX_BATCH_SESSIONS = MAX_SESSION_COUNT
MAX_BATCH_WEIGHT = 128_000
"""Bounds the memory of an instance. A heavier session runs alone."""
MIN_EXACT_LANE_COUNT = 2000
"""An exact session shares no rows of the proof, so a small one costs about as much as this many lanes."""

Item = TypeVar("Item")
SessionKind = tuple[bool, float]
"""Whether the session opens in several stages, and its grace period."""


class SessionLoad(NamedTuple):
    """`weight` is 1 per lane for a mean. An instance has sessions of one `kind`, or one with None."""

    weight: int
    kind: SessionKind | None


class Participant(msgspec.Struct, array_like=True, frozen=True):
    """A session of an instance, with the history that this member chose for it."""

    session_id: bytes
    history_id: bytes


class BatchRecord(msgspec.Struct):
    number: int
    instance_index: int = 0
    failure_count: int = 0
    """The number of consecutive instances that advanced no session."""
    failure_reason: str | None = None
    seal: Seal | None = None
    participants: tuple[Participant, ...] = ()
    """The composition of the current instance, once it has started. A restart keeps it."""
    opened_instance_ids: tuple[bytes, ...] = ()
    """From fetched outcomes: those of the current and later instances that have opened a pass."""

    @property
    def key(self) -> InstanceKey:
        return InstanceKey(self.number, self.instance_index)

    @property
    def is_forming(self) -> bool:
        """Whether the sessions of its first instance are still undecided."""
        return not (self.instance_index or self.participants or (self.seal and self.seal.session_ids))


def estimate_load(spec: SessionSpec) -> SessionLoad:
    """Separate the sessions that open in stages, need a solver or wait longer, so they delay no others."""
    objective = spec.objective
    grid_size = objective.grid_size if objective is not None and objective.is_tabulated else 0
    bucket_weight = spec.bucket_count // 3 if spec.needs_buckets else 0
    lane_count = max(spec.lane_count, MIN_EXACT_LANE_COUNT) if spec.mode == "exact" else spec.lane_count
    weight = lane_count * (1 + 2 * spec.needs_volumes + bucket_weight + grid_size)
    is_linked = objective is not None and bool(objective.constraints or objective.couplings)
    return SessionLoad(weight, None if is_linked else (bucket_weight + grid_size > 0, spec.grace_seconds))


def can_share_instance(loads: list[SessionLoad]) -> bool:
    kinds = {load.kind for load in loads}
    return len(loads) == 1 or (
        len(loads) <= MAX_BATCH_SESSIONS
        and sum(load.weight for load in loads) <= MAX_BATCH_WEIGHT
        and len(kinds) == 1
        and None not in kinds
    )


def select_sessions(candidates: Iterable[tuple[Item, SessionLoad]]) -> list[Item]:
    """Return the first candidates that can share an instance. An honest organizer's whole batch can."""
    items: list[Item] = []
    loads: list[SessionLoad] = []
    for item, load in candidates:
        loads.append(load)
        if not can_share_instance(loads):
            break
        items.append(item)
    return items
