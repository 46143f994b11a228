"""When a session with a long grace period is left for a later slot (journal/grace-period.md).

| The attempt began         | It is deferred if an unaccused member lacks an entry, and that member      |
|---------------------------|----------------------------------------------------------------------------|
| Within the period         | Was up at some time from one period before the close                       |
| Within its *extension*    | Is up, and has not been missed while up in an earlier such attempt         |
| Before `recovery_seconds` | Is up, or had an entry in an earlier attempt                               |
| of the extension ended    |                                                                            |

Cheaters can use up only the extension. Each coordinator applies this by its own monotonic clock, and voters
accept any deferral.
"""

from dataclasses import dataclass, field

import numpy as np

from peermean.protocol.core.host import Host
from peermean.protocol.core.timeouts import (
    MAX_DEFERRAL_SECONDS,
    MAX_IN_SLOT_GRACE_SECONDS,
    RETRY_DELAY_SECONDS,
)
from peermean.protocol.manifest.model import AbsenceCause, Manifest

RETRANSMISSION_TIMEOUT_SECONDS = 0.3
"""TCP's first. It doubles, so a link resumes at most this plus an outage's length after the outage."""
MIN_SHORTFALL_SECONDS = 2 * MAX_DEFERRAL_SECONDS
"""From the close to the first attempt that may refuse a session while absent members may have inputs."""
MAX_SHORTFALL_SECONDS = 20 * MAX_DEFERRAL_SECONDS
"""The same, if its attempts together have shown enough inputs."""


@dataclass
class GracePeriod:
    """That of one session. It counts from when this process first saw the session closed."""

    host: Host
    closed_at_seconds: float
    duration_seconds: float = 0.0
    attempt_seconds: float = 0.0
    """From the close to the start of the latest attempt."""
    missed_members: set[int] = field(default_factory=set)
    present_members: set[int] = field(default_factory=set)
    """Those with an entry in a deferred attempt."""
    submitters: set[int] = field(default_factory=set)
    """Those with an input in any attempt."""

    @property
    def allows_refusal(self) -> bool:
        """Each voter checks this, so no restart, proposer or coordinator can shorten the wait."""
        return self.get_closed_seconds() >= MIN_SHORTFALL_SECONDS

    @property
    def in_slot_seconds(self) -> float:
        """How long a slot awaits absent members. A longer period is covered by further attempts instead."""
        if self.duration_seconds > MAX_IN_SLOT_GRACE_SECONDS:
            return MAX_IN_SLOT_GRACE_SECONDS
        return 2 * self.duration_seconds + RETRANSMISSION_TIMEOUT_SECONDS if self.duration_seconds else 0.0

    @property
    def recovery_seconds(self) -> float:
        """In a large roster some member is always down, so half of the extension is left for live ones."""
        is_deferrable = self.duration_seconds > MAX_IN_SLOT_GRACE_SECONDS
        return min(self.duration_seconds, MAX_DEFERRAL_SECONDS / 2) if is_deferrable else 0.0

    @property
    def is_extended(self) -> bool:
        """Whether the latest attempt began within the extension."""
        extension_seconds = self.attempt_seconds - self.duration_seconds
        return (
            self.duration_seconds > MAX_IN_SLOT_GRACE_SECONDS
            and 0 <= extension_seconds < MAX_DEFERRAL_SECONDS
        )

    def get_closed_seconds(self) -> float:
        return self.host.get_monotonic_seconds() - self.closed_at_seconds

    def start_attempt(self, duration_seconds: float) -> None:
        self.duration_seconds, self.attempt_seconds = duration_seconds, self.get_closed_seconds()

    def should_defer(self, manifest: Manifest, downtime_seconds: float) -> bool:
        """`downtime_seconds` is the shortest time for which a member without an entry has been down."""
        if self.attempt_seconds < self.duration_seconds + self.recovery_seconds:
            members = self.present_members - {item.accused for item in manifest.columns.accusations}
            if find_missed_members(manifest) or not manifest.input_mask[list(members)].all():
                return True
        if self.attempt_seconds < self.duration_seconds:
            return downtime_seconds < self.get_closed_seconds() + self.duration_seconds
        return self.is_extended and not find_missed_members(manifest) <= self.missed_members

    def should_await_inputs(self, counted_members: list[int], min_input_count: int) -> bool:
        has_enough_inputs = len(self.submitters.union(counted_members)) >= min_input_count
        return self.attempt_seconds < (MAX_SHORTFALL_SECONDS if has_enough_inputs else MIN_SHORTFALL_SECONDS)

    def record_deferral(self, manifest: Manifest) -> float:
        """Return the seconds until the next attempt."""
        self.present_members.update(np.flatnonzero(manifest.input_mask).tolist())
        if self.is_extended:
            self.missed_members |= find_missed_members(manifest)
        closed_seconds = self.get_closed_seconds()
        remaining_seconds = self.duration_seconds + RETRY_DELAY_SECONDS - closed_seconds  # Clocks differ.
        return max(min(closed_seconds / 2, remaining_seconds, MAX_DEFERRAL_SECONDS), RETRY_DELAY_SECONDS)


def find_missed_members(manifest: Manifest) -> set[int]:
    """Return the members that `manifest` lacks, although they are neither down nor accused."""
    columns = manifest.columns
    return set(np.flatnonzero(~manifest.input_mask).tolist()).difference(
        (member for member, cause in columns.absences if cause is AbsenceCause.UNRESPONSIVE),
        (accusation.accused for accusation in columns.accusations),
    )
