"""When a receiver bypasses the source of a claim, and fetches its self-proving parts as well.

- The claim is invalid, or an earlier claim of the source has failed.
- The notice is missing after twice the time that most notices of the vertex took, plus a round trip.
- Most vectors and certificates of the vertex have arrived, and a hedge has passed.
- In stage 0, the vector could have crossed the slowest supported uplink. Later, three hedges have passed.

A needless bypass costs only traffic, so nothing is remembered across instances.
"""

from collections.abc import Sequence

from peermean.protocol.core.timeouts import ANSWER_ROUND_TRIPS, SOURCE_ROUND_TRIPS
from peermean.protocol.phases.audit.messages import ClaimCertificate, ClaimMessage, ClaimVector
from peermean.protocol.phases.audit.transfer import ClaimReceiver
from peermean.protocol.phases.opening.summing_step import SummingStep

MAX_MISSING_SHARE = 0.25
"""Most claims have arrived if this share of them is missing, or only one."""


class ClaimGroup:
    """The receivers of one vertex and stage. Their progress shows how long a claim takes under the load."""

    def __init__(self, step: SummingStep, receivers: Sequence[ClaimReceiver], needs_requests: bool) -> None:
        self._step = step
        self._receivers = receivers
        self._notice_round_trips = SOURCE_ROUND_TRIPS + needs_requests
        self._started_at_seconds = step.context.get_monotonic_seconds()
        self._has_most_notices = self._has_most_claims = False
        step.context.call_after_round_trips(ANSWER_ROUND_TRIPS, self._bypass_silent_sources)
        if receivers[-1].claim.stage > 0:
            step.call_after_hedge(ANSWER_ROUND_TRIPS, self._bypass_sources)
        else:
            step.call_after_uploads(ANSWER_ROUND_TRIPS, 1, self._bypass_sources)

    def add_message(self, receiver: ClaimReceiver, message: ClaimMessage) -> None:
        if type(message) not in receiver.received_types:
            try:
                receiver.add_message(message)
            finally:
                self.start_hedges()

    def start_hedges(self) -> None:
        """Start those that are due."""
        context = self._step.context
        received = [item.received_types for item in self._receivers if not item.has_failed]
        max_missing_count = max(MAX_MISSING_SHARE * len(received), 1)
        if not self._has_most_notices and received.count(set()) <= max_missing_count:
            self._has_most_notices = True
            delay_seconds = context.get_monotonic_seconds() - self._started_at_seconds
            delay_seconds += self._notice_round_trips * context.get_round_trip_seconds()
            context.call_later(delay_seconds, self._bypass_silent_sources)
        missing_shares = [len({ClaimVector, ClaimCertificate} - types) / 2 for types in received]
        if not self._has_most_claims and len(received) > sum(missing_shares) <= max_missing_count:
            self._has_most_claims = True
            self._step.call_after_hedge(SOURCE_ROUND_TRIPS, self._bypass_sources)

    def _bypass_silent_sources(self) -> None:
        for receiver in self._receivers:
            if not receiver.received_types:
                receiver.bypass_source()
        self.start_hedges()

    def _bypass_sources(self) -> None:
        for receiver in self._receivers:
            receiver.bypass_source()
