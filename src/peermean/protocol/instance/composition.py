"""The identity of an instance, and the sessions that it runs.

Organizers close their sessions into numbered batches. A batch runs as consecutive instances, until all of
its sessions are final. One instance adds up the vector of each, or decides that it opens nothing.

The *consensus ID* names the instance, so it has one decision. The *instance ID* appends a digest of the
composition, which every member derives by itself. A manifest names its instance ID, so it needs a quorum with
the same sessions, history and earlier passes. Members that differ still decide together to open nothing.
"""

import math
import struct
from collections.abc import Sequence
from typing import NamedTuple, Self

from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import InputRule
from peermean.protocol.core.frames import CONSENSUS_ID_SIZE
from peermean.protocol.instance.results import SessionOpening, SessionProgress
from peermean.statistics.layout import Layout
from peermean.statistics.plan import PassTotals, Plan
from peermean.statistics.spec import SessionSpec

_KEY_FORMAT = struct.Struct(">II")
MIN_HISTORY_INPUT_RATIO = 0.5
"""A protected session with history needs this fraction of the inputs that any history has had."""
MAX_ATTEMPTS_WITH_FEW_INPUTS = 5
"""From this attempt on, a session is refused even if absent members may have more inputs."""


class InstanceKey(NamedTuple):
    """Keys sort in the order in which members admit instances."""

    batch_number: int
    instance_index: int

    def compute_consensus_id(self, roster: Roster) -> bytes:
        return roster.roster_id[: CONSENSUS_ID_SIZE - _KEY_FORMAT.size] + _KEY_FORMAT.pack(*self)

    @classmethod
    def from_consensus_id(cls, consensus_id: bytes) -> Self:
        return cls(*_KEY_FORMAT.unpack(consensus_id[-_KEY_FORMAT.size :]))

    def compute_rotation_seed(self, roster: Roster) -> bytes:
        """The seed omits the composition, so an organizer cannot search for favorable coordinators."""
        return compute_digest("rotation", roster.roster_id, self.instance_index, self.batch_number)


def create_plan(roster: Roster, spec: SessionSpec, history: bytes) -> Plan:
    policy = roster.policy
    return Plan(
        spec,
        roster.member_count,
        policy.contributor_threshold,
        history,
        policy.session_policy.persistent_noise,
    )


class SessionPart:
    """A session's plan, and what has been decided about the session."""

    def __init__(self, roster: Roster, spec: SessionSpec, progress: SessionProgress) -> None:
        self.progress = progress
        self.plan = create_plan(roster, spec, progress.history)
        history_count = roster.policy.session_policy.min_history_share * roster.member_count
        has_history = spec.mode == "protected" and bool(progress.history)
        self.input_rule = InputRule(math.ceil(MIN_HISTORY_INPUT_RATIO * history_count) if has_history else 0)
        """The counts of an early close would reveal the lanes of its few members."""

    @property
    def layout(self) -> Layout:
        return self.plan.layout

    @property
    def opening(self) -> SessionOpening:
        """Raises ConflictError if the session was refused."""
        if self.progress.opening is None:
            raise ConflictError(f"the session was refused: {self.progress.refusal}")
        return self.progress.opening

    @property
    def totals(self) -> PassTotals:
        return PassTotals.from_bytes(self.opening.total, self.opening.opened_groups, self.layout.group_count)

    def add_opening(self, opening: SessionOpening) -> None:
        self.progress = replace(self.progress, opening=opening)

    def refuse_session(self, reason: str) -> None:
        self.progress = replace(self.progress, refusal=reason)


def compute_instance_id(consensus_id: bytes, parts: Sequence[SessionPart]) -> bytes:
    digests = [part.progress.compute_digest() for part in parts]
    return consensus_id + compute_digest("composition", consensus_id, digests)
