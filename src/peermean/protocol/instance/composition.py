"""The identity of an instance, and the sessions that it runs.

Organizers close their sessions into numbered batches. A batch runs as consecutive instances, until all of
its sessions are final. One instance adds up one pass of each, or decides that it opens nothing.

The *consensus ID* names the instance, so it has one decision. The *instance ID* appends a digest of the
composition, which every member derives by itself. A manifest names its instance ID, so it needs a quorum with
the same sessions, history and earlier passes. Members that differ still decide together to open nothing.
"""

import math
import struct
from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
from msgspec.structs import replace

from peermean.crypto.field import decode_vector
from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.core.batch_layout import InputRule
from peermean.protocol.core.frames import CONSENSUS_ID_SIZE
from peermean.protocol.instance.results import PassResult, SessionProgress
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

    def count_attempts(self, progress: SessionProgress) -> int:
        """Return how many instances of the batch, with this one, have added no pass to `progress`."""
        return self.instance_index + 1 - len(progress.passes)

    def compute_rotation_seed(self, roster: Roster) -> bytes:
        """The seed omits the composition, so an organizer cannot search for favorable coordinators."""
        return compute_digest("rotation", roster.roster_id, self.instance_index, self.batch_number)


class SessionPart:
    """A session's plan after the passes in `progress`."""

    def __init__(self, roster: Roster, spec: SessionSpec, progress: SessionProgress) -> None:
        self.progress = progress
        self.plan = Plan(
            spec,
            roster.member_count,
            roster.policy.contributor_threshold,
            progress.history,
            progress.is_first_session,
            progress.first_noisy_pass_index,
        )
        history_count = roster.policy.session_policy.min_history_share * roster.member_count
        has_history = spec.mode == "protected" and bool(progress.history)
        self._min_input_count = math.ceil(MIN_HISTORY_INPUT_RATIO * history_count) if has_history else 0
        self.totals: list[PassTotals] = []
        self.layouts: list[Layout] = []
        """One for each of `totals`."""
        for result in progress.passes:
            layout = self.layout
            opened_groups = np.unpackbits(
                np.frombuffer(result.opened_groups, np.uint8), count=layout.group_count
            )
            self._add_totals(
                PassTotals(decode_vector(result.total, layout.length), opened_groups.view(np.bool_))
            )

    @property
    def layout(self) -> Layout:
        """The layout of the next pass."""
        layout = self.plan.build_next_layout(self.totals)
        if layout is None:
            raise ValueError(f"session {self.progress.session_id.hex()} has no further pass")
        return layout

    @property
    def input_rule(self) -> InputRule:
        """Counts reveal the lanes of the few members of an early close, and exact ones can be subtracted."""
        passes = self.progress.passes
        has_exact_counts = bool(passes) and not self.plan.has_noise(len(passes))
        return InputRule(self._min_input_count, passes[-1].counted if has_exact_counts else None)

    def enable_noise(self) -> None:
        """Give the remaining passes noise. They need a new `SessionPart`, as every instance creates."""
        self.progress = replace(self.progress, first_noisy_pass_index=len(self.progress.passes))

    def add_pass(self, result: PassResult, totals: PassTotals) -> None:
        self._add_totals(totals)
        is_final = self.plan.build_next_layout(self.totals) is None
        self.progress = replace(self.progress, passes=(*self.progress.passes, result), is_final=is_final)

    def refuse_session(self, reason: str) -> None:
        self.progress = replace(self.progress, refusal=reason, is_final=True)

    def _add_totals(self, totals: PassTotals) -> None:
        self.layouts.append(self.layout)
        self.totals.append(totals)


def compute_instance_id(consensus_id: bytes, parts: Sequence[SessionPart]) -> bytes:
    digests = [part.progress.compute_digest() for part in parts]
    return consensus_id + compute_digest("composition", consensus_id, digests)
