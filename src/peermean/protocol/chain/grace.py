"""When a session with a long grace period is left for a later slot (journal/grace-period.md).

A member can appear absent for `max_absence_seconds`, which is the period plus the time to resume its links.

| The attempt began                  | It is deferred if an unaccused member lacks an entry, and that member |
|------------------------------------|-----------------------------------------------------------------------|
| Within `max_absence_seconds`       | Was up at some time from one period before the close                  |
| Later                              | Went down within that time, and has been down for less than it        |
| Within `recovery_seconds`          | Is up, or had an entry in an earlier attempt                          |
| Within the period's *extension*    | Is up, and has not been missed while up in an earlier such attempt    |
|                                    | Or has been down for less than `max_absence_seconds`                  |

If absences overlap, every short attempt lacks someone. So from `recovery_seconds` on, an attempt stays open
for the members of the last row, while no other session waits for a slot.

Cheaters can use up only the extension and two such waits. Each coordinator applies this by its own monotonic
clock, and voters accept any deferral.
"""

from collections.abc import Collection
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
REDIAL_SECONDS = 5.0
"""However long an outage was, the transport has replaced a silent link this long after it."""
MIN_SHORTFALL_SECONDS = 2 * MAX_DEFERRAL_SECONDS
"""From the close to the first attempt that may refuse a session while absent members may have inputs."""
MAX_SHORTFALL_SECONDS = 8 * MAX_DEFERRAL_SECONDS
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

    @property
    def in_slot_seconds(self) -> float:
        """How long a slot awaits absent members. A longer period is covered by further attempts instead."""
        if self.duration_seconds > MAX_IN_SLOT_GRACE_SECONDS:
            return MAX_IN_SLOT_GRACE_SECONDS
        return 2 * self.duration_seconds + RETRANSMISSION_TIMEOUT_SECONDS if self.duration_seconds else 0.0

    @property
    def max_absence_seconds(self) -> float:
        resume_seconds = min(self.duration_seconds + RETRANSMISSION_TIMEOUT_SECONDS, REDIAL_SECONDS)
        return self.duration_seconds + resume_seconds

    @property
    def recovery_seconds(self) -> float:
        """From the close. In a large roster some member is always down, so later attempts await fewer."""
        return self.duration_seconds + min(self.duration_seconds, MAX_DEFERRAL_SECONDS / 2)

    @property
    def extension_end_seconds(self) -> float:
        last_return_seconds = 2 * self.max_absence_seconds
        return max(self.duration_seconds + MAX_DEFERRAL_SECONDS, last_return_seconds + REDIAL_SECONDS)

    @property
    def is_extended(self) -> bool:
        """Whether the latest attempt began within the extension."""
        return (
            MAX_IN_SLOT_GRACE_SECONDS
            < self.duration_seconds
            <= self.attempt_seconds
            < self.extension_end_seconds
        )

    @property
    def return_timeout_seconds(self) -> float:
        """How long the latest attempt may stay open for absent members."""
        if self.duration_seconds <= MAX_IN_SLOT_GRACE_SECONDS or self.attempt_seconds < self.recovery_seconds:
            return 0.0
        last_start_seconds = self.extension_end_seconds + self.max_absence_seconds
        return self.max_absence_seconds if self.attempt_seconds < last_start_seconds else 0.0

    def get_closed_seconds(self) -> float:
        return self.host.get_monotonic_seconds() - self.closed_at_seconds

    def start_attempt(self, duration_seconds: float) -> None:
        self.duration_seconds, self.attempt_seconds = duration_seconds, self.get_closed_seconds()

    def should_defer(self, manifest: Manifest, downtimes: Collection[float]) -> bool:
        """`downtimes` has the seconds for which each unaccused member without an entry has been down."""
        if self.duration_seconds <= MAX_IN_SLOT_GRACE_SECONDS:
            return False
        if self.attempt_seconds < self.recovery_seconds:
            members = self.present_members - {item.accused for item in manifest.columns.accusations}
            if find_missed_members(manifest) or not manifest.input_mask[list(members)].all():
                return True
        if self.is_extended and any(0 < seconds < self.max_absence_seconds for seconds in downtimes):
            return True
        return any(map(self._is_absence_covered, downtimes)) or (
            self.is_extended and not find_missed_members(manifest) <= self.missed_members
        )

    def should_await_inputs(self, wait_seconds: float) -> bool:
        return self.attempt_seconds < wait_seconds

    def allows_refusal(self, wait_seconds: float) -> bool:
        """Each voter checks this, so no restart, proposer or coordinator can shorten the wait."""
        return self.get_closed_seconds() >= wait_seconds

    def record_deferral(self, manifest: Manifest) -> float:
        """Return the seconds until the next attempt."""
        self.present_members.update(np.flatnonzero(manifest.input_mask).tolist())
        missed_members, closed_seconds = find_missed_members(manifest), self.get_closed_seconds()
        is_first_miss = not missed_members <= self.missed_members
        if self.is_extended:
            self.missed_members |= missed_members
        if closed_seconds < self.duration_seconds:
            delay_seconds, end_seconds = closed_seconds / 2, self.duration_seconds
        elif is_first_miss or (missed_members and self.attempt_seconds < self.recovery_seconds):
            return RETRY_DELAY_SECONDS
        else:
            delay_seconds = max(closed_seconds - self.duration_seconds, REDIAL_SECONDS) / 2
            end_seconds = 2 * self.max_absence_seconds
        remaining_seconds = end_seconds + RETRY_DELAY_SECONDS - closed_seconds  # Clocks differ.
        return max(min(delay_seconds, remaining_seconds, MAX_DEFERRAL_SECONDS), RETRY_DELAY_SECONDS)

    def _is_absence_covered(self, downtime_seconds: float) -> bool:
        start_seconds = self.get_closed_seconds() - downtime_seconds
        if self.attempt_seconds < self.max_absence_seconds:
            return start_seconds > -self.duration_seconds
        return self.attempt_seconds - self.max_absence_seconds < start_seconds < self.max_absence_seconds


def find_missed_members(manifest: Manifest) -> set[int]:
    """Return the members that `manifest` lacks, although they are neither down nor accused."""
    columns = manifest.columns
    return set(np.flatnonzero(~manifest.input_mask).tolist()).difference(
        (member for member, cause in columns.absences if cause is AbsenceCause.UNRESPONSIVE),
        (accusation.accused for accusation in columns.accusations),
    )
