"""An owner's choice of verifiers for one header, and the collection of their signatures."""

from collections import defaultdict

from peermean.crypto.sharing.parameters import GROUP_SIZE, GROUP_THRESHOLD, GROUPS_PER_SHARD
from peermean.membership.shards import Group
from peermean.protocol.core.timeouts import DOWN_ROUND_TRIPS, MAX_ROUND_TRIP_SECONDS, REQUEST_ROUND_TRIPS
from peermean.protocol.delivery.receipts import QueueProbe
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.entry.certificates import SignatureCollector
from peermean.protocol.entry.context import CONCURRENT_SHARING_COUNT, EntryContext
from peermean.protocol.entry.distribution import MAX_LOAD_SECONDS, Distribution
from peermean.protocol.entry.frames import Cause
from peermean.protocol.entry.header import compute_certificate_statement

LOAD_FACTOR = 2
"""The verifiers are holders, so a timeout grows by this multiple of the time that their receipts took,
or that the evidence spent in queues."""
MAX_SUSPECTED_GROUP_COUNT = 2
PROBED_COUNT = GROUP_SIZE - GROUP_THRESHOLD + 1
"""Of the first 6 verifiers. One of them is honest, and three may be absent."""


class Certification:
    """Asks 6 members of the most responsive group, and after each timeout 1, 2, 4 and then 8 whole groups.

    `distribution` is the complete one to the verifiers' shard. With `suspects_issuer`, replacing the issuer
    is cheaper than further proofs: nobody is added until an honest member has signed, and then two groups.
    """

    def __init__(
        self, context: EntryContext, distribution: Distribution, suspects_issuer: bool = False
    ) -> None:
        header = distribution.header
        roster, scope = context.roster, header.scope
        statement = compute_certificate_statement(roster, header.digest, scope.is_lane_mask)
        self.collector = SignatureCollector(roster, scope.get_verifier_shard_index(roster), statement)
        self._context = context
        self._suspects_issuer = suspects_issuer
        self._load_seconds = min(LOAD_FACTOR * distribution.quorum_seconds, MAX_LOAD_SECONDS)
        self._max_queue_seconds = (
            MAX_ROUND_TRIP_SECONDS + CONCURRENT_SHARING_COUNT * distribution.quorum_seconds
        )
        self._backoff = Backoff(context.services.clock, DOWN_ROUND_TRIPS)
        self._probe: QueueProbe | None = None
        self._scope = scope
        self._shard = context.get_verifier_shard(scope)
        self._receipt_indexes = distribution.receipts.keys()
        self._rejecting_verifiers: defaultdict[Cause, set[int]] = defaultdict(set)
        self._group_count = 1
        group = self._rank_groups()[0]
        rotation = scope.owner // GROUPS_PER_SHARD % GROUP_SIZE
        members = sorted(group[rotation:] + group[:rotation], key=self._is_responsive, reverse=True)
        self._verifiers = set(members[:GROUP_THRESHOLD])

    @property
    def awaits_other_verifiers(self) -> bool:
        """Whether a suspected issuer has satisfied an honest verifier, and further ones are still due."""
        has_honest_signature = len(self.collector.signatures) > GROUP_SIZE - GROUP_THRESHOLD
        return (
            self._suspects_issuer and has_honest_signature and self._group_count <= MAX_SUSPECTED_GROUP_COUNT
        )

    def list_awaited_verifiers(self) -> tuple[int, ...]:
        return tuple(sorted(self._verifiers - self.collector.signatures.keys()))

    def measure_queue_seconds(self) -> float:
        """Return how long the dealer's evidence has waited for its uplink and for the first verifiers.

        Without it, a burst that fills their queues after the receipts would look like a failure.
        """
        services = self._context.services
        if self._probe is None:
            if self._backoff.elapsed_round_trips < REQUEST_ROUND_TRIPS:
                return 0.0
            self._probe = QueueProbe(services.delivery_tracker, services.clock, self._verifiers, PROBED_COUNT)
        return min(self._probe.poll_delay_seconds(), self._max_queue_seconds)

    def widen_if_due(self) -> bool:
        """Add verifiers if the timeout has passed, and return whether it has."""
        if not self._backoff.consume_expiry(
            max(self._load_seconds, LOAD_FACTOR * self.measure_queue_seconds())
        ):
            return False
        if self._suspects_issuer and not self.awaits_other_verifiers:
            return True
        self._verifiers.update(*self._rank_groups()[: self._group_count])
        if self._group_count == 1:  # Further groups would only delay an issuer that is still uploading.
            max_upload = self._context.estimate_upload_round_trips(sum(self._scope.aligned_lengths))
            round_trip_count = DOWN_ROUND_TRIPS + self._context.upload_time_share * max_upload
            self._backoff = Backoff(self._context.services.clock, round_trip_count)
        self._group_count = min(2 * self._group_count, GROUPS_PER_SHARD)
        self._context.services.counters["entry_verifier_timeouts"] += 1
        return True

    def record_rejection(self, verifier: int, cause: Cause) -> bool:
        """Return whether more members of one group have rejected the header for `cause` than can cheat."""
        self._rejecting_verifiers[cause].add(verifier)
        counts = (len(self._rejecting_verifiers[cause].intersection(group)) for group in self._shard.groups)
        return max(counts) > GROUP_SIZE - GROUP_THRESHOLD

    def _rank_groups(self) -> list[Group]:
        """Break ties by the owner's index, which spreads the proofs over the groups."""
        groups, rotation = self._shard.groups, self._scope.owner % GROUPS_PER_SHARD
        return sorted(
            groups[rotation:] + groups[:rotation],
            key=lambda group: -min(sum(map(self._is_responsive, group)), GROUP_THRESHOLD),
        )

    def _is_responsive(self, member: int) -> bool:
        members, issuer = self._context.roster.members, self._scope.issuer
        needs_no_link = issuer == member or self._context.roster.is_light(issuer)
        has_issuer_link = needs_no_link or bool(members[member].address or members[issuer].address)
        return has_issuer_link and self._shard.share_indexes[member][0] in self._receipt_indexes
