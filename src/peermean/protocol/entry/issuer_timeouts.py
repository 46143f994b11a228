"""How long an owner waits for its issuer, in seconds.

The issuer has the same work as the owner, so the owner's own sharing and the queues at its verifiers measure
the load and the uplinks. An issuer that is slower than that costs one attempt, and the next one gets
`GROWTH_FACTOR` times as long besides.
"""

from peermean.crypto.sharing.parameters import READ_QUORUM
from peermean.protocol.core.timeouts import DOWN_ROUND_TRIPS, INPUT_CALL_SECONDS
from peermean.protocol.entry.context import CONCURRENT_SHARING_COUNT, EntryContext
from peermean.protocol.entry.input_dealing import InputDealing

ISSUER_ROUND_TRIPS = DOWN_ROUND_TRIPS + 1
"""For the offer, and again for the certificate. It allows for one repeated request."""
GROWTH_FACTOR = 3
LOAD_FACTOR = 3
"""The issuer's challenge, shares and evidence each wait in a queue."""
SILENCE_FACTOR = 2
"""Times the owner's own sharing. An issuer that is a holder may have a longer queue than most."""
MAX_BASE_SECONDS = INPUT_CALL_SECONDS / 5
"""With long round trips, each call would otherwise end before its issuer is replaced."""


def compute_issuer_timeout(context: EntryContext, dealing: InputDealing, failed_issuer_count: int) -> float:
    round_trip_seconds = context.services.clock.round_trip_seconds
    max_upload = context.estimate_upload_round_trips(sum(dealing.scope.aligned_lengths)) * round_trip_seconds
    # A long sharing takes longer to deal, and its dealer waits longer for late receipts.
    base = ISSUER_ROUND_TRIPS * round_trip_seconds + min(max_upload, DOWN_ROUND_TRIPS * round_trip_seconds)
    own = dealing.distribution.quorum_seconds if dealing.distribution else 0.0
    queue = dealing.certification.measure_queue_seconds() if dealing.certification else 0.0
    load = max(LOAD_FACTOR * max(own, queue), CONCURRENT_SHARING_COUNT * min(own, max_upload))
    return min(base, MAX_BASE_SECONDS) * float(GROWTH_FACTOR**failed_issuer_count) + load


def has_issuer_stopped(context: EntryContext, dealing: InputDealing, failed_issuer_count: int) -> bool:
    """Probe the issuer, and return whether it has been silent for much longer than the holders were.

    An issuer with several sharings to upload still sends a frame within the time of one share, because its
    connections take turns. Only a longer sharing to this member hides that.
    """
    services, scope, distribution = context.services, dealing.scope, dealing.distribution
    if distribution is None:
        return False
    state, clock = services.failure_detector.watch_peer(scope.issuer), services.clock
    if not state.is_down or len(distribution.receipts) < READ_QUORUM:
        return False
    base_seconds = min(ISSUER_ROUND_TRIPS * clock.round_trip_seconds, MAX_BASE_SECONDS)
    base_seconds *= float(GROWTH_FACTOR**failed_issuer_count)
    timeout_seconds = max(base_seconds, SILENCE_FACTOR * distribution.quorum_seconds)
    return clock.get_seconds() - state.heard_at_seconds > timeout_seconds
