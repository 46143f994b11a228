"""How long an owner waits for its issuer, in round trips.

The issuer has the same work as the owner, so the owner's own sharing measures the load and the uplinks. An
issuer that is slower than that costs one attempt, and the next one gets `GROWTH_FACTOR` times as long.
"""

from peermean.protocol.core.timeouts import DOWN_ROUND_TRIPS, INPUT_CALL_SECONDS
from peermean.protocol.entry.context import CONCURRENT_SHARING_COUNT, EntryContext
from peermean.protocol.entry.header import Scope

ISSUER_ROUND_TRIPS = DOWN_ROUND_TRIPS + 1
"""For the offer, and again for the certificate. It allows for one repeated request."""
GROWTH_FACTOR = 3
MAX_BASE_SECONDS = INPUT_CALL_SECONDS / 5
"""With long round trips, each call would otherwise end before its issuer is replaced."""


def compute_issuer_timeout(
    context: EntryContext, scope: Scope, quorum_seconds: float, failed_issuer_count: int
) -> float:
    """`quorum_seconds` is the time that the owner's sharing took, or 0 before the offer."""
    round_trip_seconds = context.services.clock.round_trip_seconds
    max_upload = context.estimate_upload_round_trips(sum(scope.aligned_lengths))
    # A long sharing takes longer to deal, and its dealer waits longer for late receipts.
    base = min(ISSUER_ROUND_TRIPS + min(max_upload, DOWN_ROUND_TRIPS), MAX_BASE_SECONDS / round_trip_seconds)
    own = quorum_seconds / round_trip_seconds
    timeout: float = base + max(own, CONCURRENT_SHARING_COUNT * min(own, max_upload))
    return timeout * float(GROWTH_FACTOR**failed_issuer_count)
