"""An owner's choice of its issuer. The roster fixes the order, since each further issuer adds exposure."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from peermean.crypto.sharing.parameters import READ_QUORUM
from peermean.protocol.core.timeouts import DOWN_ROUND_TRIPS, IDLE_ROUND_SECONDS
from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.header import Scope

OUTAGES_PER_DEMOTION = 2


class IssuerOrder:
    def __init__(self, context: EntryContext) -> None:
        self._context = context
        self._own_index = context.services.own_index
        self._failed_issuers: defaultdict[bytes, set[int]] = defaultdict(set)
        """Per session. A cheating issuer would otherwise waste a version of the budget at each correction."""
        self._outage_counts: defaultdict[bytes, Counter[int]] = defaultdict(Counter)
        """Per session and issuer. Two cheaters that go down in turn would otherwise be chosen forever."""

    def find_failed_issuers(self, session_ids: Iterable[bytes]) -> set[int]:
        return {issuer for key in session_ids for issuer in self._failed_issuers.get(key, ())}

    def record_failure(self, scope: Scope) -> None:
        for session_id in scope.session_ids:
            self._failed_issuers[session_id].add(scope.issuer)

    def record_outage(self, scope: Scope) -> None:
        """Note that the issuer went down before its offer. This member may have been offline itself."""
        for session_id in scope.session_ids:
            self._outage_counts[session_id][scope.issuer] += 1

    def finish_session(self, session_id: bytes) -> None:
        self._outage_counts.pop(session_id, None)
        self._failed_issuers.pop(session_id, None)

    def select_issuer(self, session_ids: tuple[bytes, ...]) -> int | None:
        """Return the first usable neighbor, or else this member. Return None while it is offline itself."""
        roster = self._context.roster
        placement = roster.placements[self._own_index]
        failed_issuers = self.find_failed_issuers(session_ids) | self._context.fraudulent_dealers

        def count_demotions(issuer: int) -> int:
            return max(self._outage_counts[key][issuer] for key in session_ids) // OUTAGES_PER_DEMOTION

        for issuer in sorted(placement.issuers, key=count_demotions):
            if issuer not in failed_issuers and not self._context.is_down(issuer):
                return issuer
        shard = roster.shard_assignment.shards[placement.home_shard_index]
        is_online = shard.count_share_indexes(filter(self._is_heard, shard.share_indexes)) >= READ_QUORUM
        return self._own_index if is_online else None

    def are_most_silent(self) -> bool:
        """Probe the issuers. If most are late, the cause is the load or this member's own uplink."""
        issuers = self._context.roster.placements[self._own_index].issuers
        return 2 * sum(map(self._is_heard, issuers)) <= len(issuers)

    def _is_heard(self, holder: int) -> bool:
        services, clock = self._context.services, self._context.services.clock
        if holder == self._own_index or not services.can_reach(holder):
            return holder == self._own_index
        state = services.failure_detector.watch_peer(holder)
        max_age_seconds = IDLE_ROUND_SECONDS + DOWN_ROUND_TRIPS * clock.round_trip_seconds
        return not state.is_suspected and clock.get_seconds() - state.heard_at_seconds < max_age_seconds
