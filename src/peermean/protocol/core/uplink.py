"""How long a live member on the slowest supported uplink may be silent, or take to deal.

A link delivers in order, so a member answers no probe before its queued vectors have left.
"""

from peermean.crypto.field import ELEMENT_SIZE
from peermean.protocol.core import timeouts
from peermean.protocol.core.batch_layout import BatchLayout
from peermean.protocol.core.certificates import ROLE_COUNT

OPENING_VECTOR_COUNT = 35
"""After the manifest, a member's queued claims, states and lane shares take up to about this many vectors."""


def compute_slow_member_seconds(member_count: int) -> float:
    """Return the time that a live member has for a first attempt, beyond its upload."""
    seconds = timeouts.SLOW_MEMBER_SECONDS_PER_PERCENT * 100 / member_count
    return min(seconds, timeouts.MAX_SLOW_MEMBER_SECONDS)


def compute_busy_seconds(member_count: int, upload_seconds: float) -> float:
    """Return how long a live member may be silent. It needs the other half of its time to deal."""
    return upload_seconds + compute_slow_member_seconds(member_count) / 2


def compute_dealing_seconds(layout: BatchLayout) -> float:
    dealing_bytes = ELEMENT_SIZE * layout.length + layout.circuit.parameters.proof_size
    return ROLE_COUNT * dealing_bytes / timeouts.MIN_UPLINK_BYTES_PER_SECOND


class UplinkEstimator:
    """An instance ends on a quorum's signatures, so other members may still be sending its vectors."""

    def __init__(self) -> None:
        self._backlogs: dict[bytes, tuple[float, float]] = {}
        """Per instance ID, the seconds of upload that it may have queued, and the time when those end."""

    def add_instance(self, instance_id: bytes, layout: BatchLayout, now_seconds: float) -> float:
        """Return the seconds to upload a dealing of `layout` behind the vectors of the earlier instances."""
        self._backlogs = {key: item for key, item in self._backlogs.items() if item[1] > now_seconds}
        backlog_seconds = sum(min(seconds, end - now_seconds) for seconds, end in self._backlogs.values())
        vector_seconds = ELEMENT_SIZE * layout.length / timeouts.MIN_UPLINK_BYTES_PER_SECOND
        dealing_seconds = compute_dealing_seconds(layout)
        queued_seconds = max(OPENING_VECTOR_COUNT * vector_seconds, dealing_seconds)
        self._backlogs[instance_id] = (queued_seconds, now_seconds + timeouts.OUTAGE_SECONDS)
        return backlog_seconds + dealing_seconds

    def end_instance(self, instance_id: bytes, now_seconds: float) -> None:
        if instance_id in self._backlogs:
            queued_seconds, _ = self._backlogs[instance_id]
            self._backlogs[instance_id] = (queued_seconds, now_seconds + queued_seconds)
