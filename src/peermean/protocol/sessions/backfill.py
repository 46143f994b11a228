"""Lets a member that is far behind contribute before it has fetched the old sessions (journal/archive.md).

It skips only sequence numbers that a certified checkpoint has consumed, so it knows every session that can
still run. The skipped ones follow in small batches, and then end like any session that the member missed.

Three rules depend on old sessions: a lock forbids a second input to a topic and period, lost contributions
count toward the exposure budget, and a session must use its topic's newest history. So while it lacks any,
the member checks the period of each pending session before it takes an input, proposes it or deals.

1. It asks its neighbors for the topic's newest history, its number of results, and the period's sessions. A
   neighbor answers the last two only if it has every skipped announcement.
2. The check passes when the member has fetched all sessions named in 2F + 1 answers. F + 1 of those are
   honest, so a false answer cannot hide a session, and it delays only its own part in that count.
3. The median number of results lies between two honest ones. Each result that the member has yet to fetch
   counts as a contribution.

A member that has lost its state checks periods also while a cheating organizer may have given it a fork, or
an invalid announcement, in place of a consumed session. An organizer checks a period before announcing it.
"""

from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import filterfalse, islice

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import AnnouncementRequest, ForkRequest, PeriodReply, PeriodRequest, encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.delivery.downloader import Downloader
from peermean.protocol.services import Services
from peermean.protocol.sessions.chain_view import ChainView
from peermean.protocol.sessions.history import compute_topic_digest
from peermean.protocol.sessions.history_exchange import HistoryExchange
from peermean.protocol.sessions.registry import (
    MAX_UNFINISHED_SESSIONS,
    PERIOD_DIGEST_SIZE,
    Registry,
    SessionRecord,
    compute_period_digest,
)

MIN_SKIPPED_COUNT = 256
"""A member fetches fewer consumed sessions in order."""
BATCH_SIZE = 64
ACTIVE_BATCH_SIZE = 2
"""Per maintenance round, while sessions run."""
MAX_CHECKS_PER_ROUND = 64
MAX_SESSIONS_PER_PERIOD = 1024
"""A neighbor with more does not answer, so the check passes only with the last batch."""
MAX_FETCHES_PER_ANSWER = 4


@dataclass
class _PeriodCheck:
    topic: str
    request: PeriodRequest
    answers: dict[int, PeriodReply] = field(default_factory=dict)


class Backfill:
    """Calls `on_checked` when a period has passed its check."""

    def __init__(
        self,
        services: Services,
        registry: Registry,
        history_exchange: HistoryExchange,
        downloader: Downloader,
        chain: ChainView,
        on_checked: Callable[[], None],
    ) -> None:
        self._services = services
        self._host = services.host
        self._registry = registry
        self._skipped = registry.skipped
        self._history_exchange = history_exchange
        self._downloader = downloader
        self._chain = chain
        self._on_checked = on_checked
        self._has_unexplained_sequences = False
        self._announced_topics: dict[bytes, str] = {}
        """Per period that this member is about to announce, the topic."""
        registry.may_lack_counted_session = lambda: (
            self._has_unexplained_sequences and services.rollback_detector.lost_slot_number >= 0
        )
        self._checks: dict[bytes, _PeriodCheck] = {}
        self._check_count = self._round_count = 0
        self._batch_count = self._previous_batch_count = 0
        self._batch_request = AnnouncementRequest(0, 0, 0)

    def handle_round(self, missing_ids: Iterable[bytes], is_chain_active: bool) -> None:
        """Repeat unanswered requests. `missing_ids` are the unknown sessions of decided slots."""
        self._check_count = 0
        if self._registry.needs_period_checks():
            for digest in list(self._checks)[:MAX_CHECKS_PER_ROUND]:
                self._send_check(self._checks.pop(digest))
        if self._skipped and self._batch_count == self._previous_batch_count:
            self._request_batch(missing_ids, ACTIVE_BATCH_SIZE if is_chain_active else BATCH_SIZE)
        self._previous_batch_count = self._batch_count
        self._round_count += 1
        source = self._services.neighbors[self._round_count % len(self._services.neighbors)]
        for organizer, sequence in self._list_consumed_invalid_sequences()[:BATCH_SIZE]:
            self._downloader.send_request(source, AnnouncementRequest(organizer, sequence, 1))

    def check_announced_period(self, topic: str, period: str) -> bool:
        """Return whether the period has passed its check. If not, `check_periods` includes it from now on."""
        digest = compute_period_digest(topic, period)
        if digest not in self._registry.checked_periods:
            self._announced_topics[digest] = topic
        return digest in self._registry.checked_periods

    def continue_batches(self) -> None:
        """Request the next batch at once if the previous one has ended."""
        organizer = self._batch_request.organizer
        is_awaited = self._skipped.find_range(organizer, self._batch_request.first_sequence)
        if self._skipped and not is_awaited and not self._registry.count_unfinished_backfill(organizer):
            self._request_batch((), BATCH_SIZE)

    def check_periods(self, pending_records: Iterable[SessionRecord]) -> None:
        """Start and conclude the checks for the sessions that no slot has consumed."""
        registry = self._registry
        self._has_unexplained_sequences = self._chain.has_unexplained_sequences() or bool(
            self._list_consumed_invalid_sequences()
        )
        if not registry.needs_period_checks():
            return
        topics = {
            item.compute_period_digest(): item.topic for item in pending_records
        } | self._announced_topics
        self._checks = {digest: check for digest, check in self._checks.items() if digest in topics}
        # The ranges of an organizer ascend, so its last one gives the count.
        counts = {item.organizer: item.stop for item in self._skipped.ranges}
        for digest in sorted(topics.keys() - registry.checked_periods):
            check, topic_digest = self._checks.get(digest), compute_topic_digest(topics[digest])
            if check and Counter(counts) <= Counter(check.request.announcement_counts):
                answers = filterfalse(self._list_missing, check.answers.values())
                if len(result_counts := [answer.result_count for answer in answers]) > 2 * FAULT_BOUND:
                    unfetched_count = sorted(result_counts)[len(result_counts) // 2]
                    unfetched_count -= registry.read_result_count(topic_digest)
                    registry.unfetched_result_counts[topic_digest] = unfetched_count
                    registry.checked_periods.add(digest)
                    del self._checks[digest]
                    self._announced_topics.pop(digest, None)
                    self._on_checked()
            elif self._check_count < MAX_CHECKS_PER_ROUND:
                self._check_count += 1
                self._send_check(_PeriodCheck(topics[digest], PeriodRequest(topic_digest, digest, counts)))

    def handle_request(self, peer: int, request: PeriodRequest) -> None:
        if (
            peer not in self._services.neighbors
            or (len(request.topic_digest), len(request.period_digest)) != (DIGEST_SIZE, PERIOD_DIGEST_SIZE)
            or not self._services.roster.organizers.issuperset(request.announcement_counts)
        ):
            raise ProtocolViolationError("period request from a non-neighbor or with an invalid field")
        own_counts = self._registry.announcement_counts
        if self._skipped or any(
            own_counts.get(key, 0) < count for key, count in request.announcement_counts.items()
        ):
            return
        session_ids = tuple(self._registry.list_period_sessions(request.period_digest))
        if len(session_ids) <= MAX_SESSIONS_PER_PERIOD:
            result_count = self._registry.read_result_count(request.topic_digest)
            self._host.send_frame(peer, encode(PeriodReply(request, session_ids, result_count)))

    def handle_reply(self, peer: int, reply: PeriodReply) -> None:
        if peer not in self._services.neighbors or len(reply.session_ids) > MAX_SESSIONS_PER_PERIOD:
            raise ProtocolViolationError("period reply from a non-neighbor or past the limit")
        check = self._checks.get(reply.request.period_digest)
        if check is not None and check.request == reply.request:
            check.answers[peer] = reply
            for session_id in self._list_missing(reply):
                if sum(session_id in item.session_ids for item in check.answers.values()) > FAULT_BOUND:
                    self._registry.attested_ids.add(session_id)
                self._downloader.send_request(peer, ForkRequest(session_id))

    def _list_consumed_invalid_sequences(self) -> list[tuple[int, int]]:
        return [
            (organizer, sequence)
            for organizer, sequence in self._registry.list_invalid_sequences()
            if any(sequence in item for item in self._chain.list_consumed_sequences(organizer))
        ]

    def _list_missing(self, answer: PeriodReply) -> list[bytes]:
        return list(
            islice(filterfalse(self._registry.get_record, answer.session_ids), MAX_FETCHES_PER_ANSWER)
        )

    def _send_check(self, check: _PeriodCheck) -> None:
        self._checks[check.request.period_digest] = check
        self._history_exchange.request_history(check.topic, b"")
        for neighbor in self._services.neighbors:
            self._host.send_frame(neighbor, encode(check.request))

    def _request_batch(self, missing_ids: Iterable[bytes], size: int) -> None:
        states = self._services.failure_detector.peers
        sources = [peer for peer in self._services.neighbors if not states[peer].is_down]
        # A cheating organizer can fill its own limit with announcements that have no outcome.
        count_unfinished = self._registry.count_unfinished_backfill
        ranges = [
            item
            for item in self._skipped.ranges
            if count_unfinished(item.organizer) < MAX_UNFINISHED_SESSIONS
        ]
        if sources and ranges:
            self._batch_count += 1
            source, item = sources[self._batch_count % len(sources)], ranges[0]
            if not self._downloader.is_served(self._batch_request):
                count = min(size, item.stop - item.start)
                self._batch_request = AnnouncementRequest(item.organizer, item.start, count)
            for session_id in missing_ids:
                self._downloader.send_request(source, ForkRequest(session_id))
            self._downloader.send_request(source, self._batch_request)
