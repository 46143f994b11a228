"""The recovery of a share that its holder cannot derive, because its prekey, offset or value is lost.

    hop  kind            from, to
    1    BLINDED_SHARES  target, all other holders (the helpers)  It names dealers with at least 20 indexes.
    2-3  BLINDING        each helper, each dealer and back        The helper verifies its own shares of it.
    4    BLINDED_SHARES  helpers, target                          Their shares plus those of all blindings.

The target decodes 36 blinded shares with equal commitments, so 20 honest helpers determine its share. It
learns nothing else, unless the dealers collude, and those could interpolate the sharing anyway. So a holder
need not prove a loss. Nothing is stored, and no share is sent twice. An attempt that times out is replaced by
one without the dealers that the helpers have reported as `MISSING_DEALERS`.

It begins once a manifest's opening is overdue, because any 36 complete holders make it unnecessary. A target
has one attempt at a time, which bounds every uplink's load. journal/lost-shares.md has the alternatives.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.opening import ShareDecoder
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, SHARE_COUNT
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.context import estimate_upload_seconds
from peermean.protocol.entry.header import SharingId
from peermean.protocol.repair.blinded_shares import (
    REQUEST_COST_BYTES,
    BlindedShares,
    RecoveryHelper,
    RecoverySubject,
)
from peermean.protocol.repair.exchange import Exchange, FetchKey, Kind, Provider

UPLOAD_FACTOR = 2
"""Of an attempt's timeout, over the mean upload of a holder while all holders are targets."""
MAX_TIMEOUT_FACTOR = 32
"""The nth attempt after a success gets n timeouts, up to this many."""
COMMITMENT_LENGTH = SHARE_COUNT * DIGEST_SIZE // ELEMENT_SIZE
"""The elements that would take as many bytes as a blinding's digests."""


@dataclass
class _Queue:
    """The missing shares of one session in one shard."""

    sharing_ids: deque[SharingId] = field(default_factory=deque)
    failure_count: int = 0


@dataclass
class _Attempt:
    subject: RecoverySubject
    queue: _Queue
    deadline_round_trips: float
    missing_dealers: dict[int, frozenset[int]] = field(default_factory=dict)
    """By helper, from its latest report."""
    decoders: dict[bytes, ShareDecoder] = field(default_factory=dict)
    """By commitment digest. A cheating dealer can commit to several blindings."""


class LostShareRecovery:
    """`is_required` tells whether a share is still missing, and `on_recovered` gets each recovered one."""

    def __init__(
        self,
        entry: EntryComponent,
        exchange: Exchange,
        is_required: Callable[[bytes, SharingId], bool],
        on_recovered: Callable[[bytes, SharingId], None],
    ) -> None:
        self.helper = RecoveryHelper(entry, exchange)
        self._entry = entry
        self._services = entry.services
        self._shards = entry.services.roster.shard_assignment.shards
        self._exchange = exchange
        self._is_required = is_required
        self._on_recovered = on_recovered
        self._queues: defaultdict[tuple[bytes, int], _Queue] = defaultdict(_Queue)
        """By session and shard index."""
        self._attempt: _Attempt | None = None
        self._dealer_failure_counts: Counter[int] = Counter()
        share_provider = Provider(
            BlindedShares,
            self.helper.serve_blinded_shares,
            self._consume_blinded_shares,
            lambda _: msgspec.msgpack.encode(self._get_attempt().subject),
            is_secret=True,
            cost_bytes=REQUEST_COST_BYTES,
        )
        exchange.add_provider(Kind.BLINDED_SHARES, share_provider)
        exchange.add_provider(
            Kind.MISSING_DEALERS,
            Provider(frozenset[int], self.helper.serve_missing_dealers, self._consume_missing_dealers),
        )

    def add_sharing(self, session_id: bytes, shard_index: int, sharing_id: SharingId) -> None:
        self._queues[session_id, shard_index].sharing_ids.append(sharing_id)

    def finish_session(self, session_id: bytes) -> None:
        self.helper.finish_session(session_id)
        for key in [key for key in self._queues if key[0] == session_id]:
            del self._queues[key]
        if self._attempt and self._attempt.subject.session_id == session_id:
            self._end_attempt()

    def handle_round(self) -> None:
        if self._attempt and self._services.clock.count_round_trips() >= self._attempt.deadline_round_trips:
            self._record_failure(self._attempt)
            self._end_attempt()
        if self._attempt is None:
            self._start_next_attempt()

    def _get_attempt(self) -> _Attempt:
        assert self._attempt is not None, "a fetch has outlived its attempt"
        return self._attempt

    def _list_keys(self, subject: RecoverySubject, kind: Kind) -> list[FetchKey]:
        return subject.create_keys(kind, self._exchange.list_other_holders(subject.shard_index))

    def _end_attempt(self) -> None:
        subject, self._attempt = self._get_attempt().subject, None
        for kind in (Kind.BLINDED_SHARES, Kind.MISSING_DEALERS):
            for key in self._list_keys(subject, kind):
                self._exchange.fetcher.cancel_key(key)

    def _start_next_attempt(self) -> None:
        """A queue that cannot succeed yields to the others."""
        due_keys = [key for key in self._queues if self.helper.is_opening_overdue(key[0])]
        for session_id, shard_index in sorted(due_keys, key=lambda key: self._queues[key].failure_count):
            queue = self._queues[session_id, shard_index]
            while queue.sharing_ids and not self._is_required(session_id, queue.sharing_ids[0]):
                queue.sharing_ids.popleft()
            if queue.sharing_ids:
                self._start_attempt(session_id, shard_index, queue)
                return
            del self._queues[session_id, shard_index]

    def _start_attempt(self, session_id: bytes, shard_index: int, queue: _Queue) -> None:
        services = self._services
        nonce = services.host.generate_random_bytes(DIGEST_SIZE)
        subject = RecoverySubject(
            session_id, shard_index, queue.sharing_ids[0], services.own_index, (), nonce
        )
        subject = msgspec.structs.replace(subject, dealers=self._select_dealers(subject))
        round_trips = min(queue.failure_count + 1, MAX_TIMEOUT_FACTOR) * self._estimate_round_trips(subject)
        self._attempt = _Attempt(subject, queue, services.clock.count_round_trips() + round_trips)
        for kind, delay_round_trips in ((Kind.BLINDED_SHARES, 0), (Kind.MISSING_DEALERS, round_trips / 2)):
            for key in self._list_keys(subject, kind):
                self._exchange.fetcher.fetch_key(key, [key.member], True, delay_round_trips=delay_round_trips)

    def _estimate_round_trips(self, subject: RecoverySubject) -> float:
        """Each dealer, and the helpers together, upload one sharing."""
        share_length = self.helper.create_context(subject).column_count + COMMITMENT_LENGTH
        byte_count = (len(subject.dealers) + 1) * SHARE_COUNT * ELEMENT_SIZE * share_length
        upload_seconds = UPLOAD_FACTOR * estimate_upload_seconds(byte_count)
        return STALL_ROUND_TRIPS + upload_seconds / self._services.clock.round_trip_seconds

    def _select_dealers(self, subject: RecoverySubject) -> tuple[int, ...]:
        """Return random holders of those that have failed least often."""
        shard = self._shards[subject.shard_index]
        candidates = sorted(
            shard.share_indexes,
            key=lambda holder: (
                self._dealer_failure_counts[holder],
                self._entry.context.is_down(holder),
                compute_digest("share recovery dealer", subject.nonce, holder),
            ),
        )
        dealers: list[int] = []
        while shard.count_share_indexes(dealers) < subject.basis_size:
            dealers.append(candidates[len(dealers)])
        return tuple(dealers)

    def _record_failure(self, attempt: _Attempt) -> None:
        """Blame the silent holders, and the dealers that an honest helper still awaits."""
        shard_index, reports = attempt.subject.shard_index, attempt.missing_dealers
        self._services.counters["repair_failed_recoveries"] += 1
        attempt.queue.failure_count += 1
        attempt.queue.sharing_ids.rotate(-1)
        for holder in self._exchange.list_other_holders(shard_index):
            accusers = [helper for helper, dealers in reports.items() if holder in dealers]
            is_accused = self._shards[shard_index].count_share_indexes(accusers) > PRIVACY_THRESHOLD
            self._dealer_failure_counts[holder] += is_accused or holder not in reports

    def _consume_missing_dealers(self, helper: int, key: FetchKey, dealers: frozenset[int]) -> bool:
        attempt = self._get_attempt()
        attempt.missing_dealers[helper] = dealers.intersection(attempt.subject.dealers)
        return not dealers

    def _consume_blinded_shares(self, helper: int, key: FetchKey, answer: BlindedShares) -> bool:
        attempt, share_indexes = self._get_attempt(), self._shards[key.shard_index].share_indexes
        session_id, sharing_id = key.session_id, attempt.subject.sharing_id
        self._exchange.fetcher.cancel_key(key)  # A malformed answer is also final, which bounds the decoders.
        if tuple(answer.shares) != share_indexes[helper]:
            raise ProtocolViolationError(f"member {helper} does not hold the indexes of its blinded shares")
        if (decoder := attempt.decoders.get(answer.commitment_digest)) is None:
            decoder = attempt.decoders[answer.commitment_digest] = ShareDecoder(
                self._entry.context.get_aligned_length(session_id),
                sharing_id.role.row_count,
                self._services.host.generate_random_bytes(DIGEST_SIZE),
            )
        for index, data in answer.shares.items():
            decoder.add_share(index, data)
        if decoder.vector is not None:
            shares = decoder.interpolate_shares(share_indexes[self._services.own_index])
            self._entry.shares.add_recovered_shares(session_id, key.shard_index, sharing_id, shares)
            self._services.counters["repair_recovered_shares"] += 1
            attempt.queue.failure_count = 0
            self._end_attempt()
            self._on_recovered(session_id, sharing_id)
            self._start_next_attempt()
        return True
