"""The recovery of a share that its holder cannot derive, because its prekey, offset or value is lost.

    hop  kind            from, to
    1    BLINDED_SHARES  target, all other holders (the helpers)  It names dealers with at least 20 indexes.
    2-3  BLINDING        each helper, each dealer and back        The helper verifies its own shares of it.
    4    BLINDED_SHARES  helpers, target                          Their shares plus those of all blindings.

The target decodes 36 blinded shares with equal commitments, so 20 honest helpers determine its share. It
learns nothing else, unless the dealers collude, and those could interpolate the sharing anyway. So a holder
need not prove a loss. Nothing is stored, and an attempt that times out is replaced by one with other dealers.

It begins once a manifest's opening is overdue, because any 36 complete holders make it unnecessary.
journal/lost-shares.md has the alternatives.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE, compute_digest
from peermean.crypto.sharing.opening import ShareDecoder
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS
from peermean.protocol.entry.component import EntryComponent
from peermean.protocol.entry.header import SharingId
from peermean.protocol.repair.blinded_shares import (
    REQUEST_COST_BYTES,
    BlindedShares,
    RecoveryHelper,
    RecoverySubject,
)
from peermean.protocol.repair.exchange import Exchange, FetchKey, Kind, Provider

MAX_TIMEOUT_FACTOR = 32
"""Each failed attempt lengthens the next one's timeout by `STALL_ROUND_TRIPS`, up to this multiple."""


@dataclass
class _Attempt:
    subject: RecoverySubject
    deadline_round_trips: float
    missing_dealers: dict[int, tuple[int, ...]] = field(default_factory=dict)
    """By helper, from its latest answer."""
    decoders: dict[bytes, ShareDecoder] = field(default_factory=dict)
    """By commitment digest. A cheating dealer can commit to several blindings."""


@dataclass
class _Queue:
    """The missing shares of one session in one shard. They are recovered one at a time."""

    sharing_ids: deque[SharingId] = field(default_factory=deque)
    attempt: _Attempt | None = None
    failure_count: int = 0
    dealer_failure_counts: Counter[int] = field(default_factory=Counter)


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
        provider = Provider(
            BlindedShares,
            self.helper.serve_blinded_shares,
            self._consume_blinded_shares,
            lambda key: msgspec.msgpack.encode(self._get_attempt(key).subject),
            is_secret=True,
            cost_bytes=REQUEST_COST_BYTES,
        )
        exchange.add_provider(Kind.BLINDED_SHARES, provider)

    def add_sharing(self, session_id: bytes, shard_index: int, sharing_id: SharingId) -> None:
        self._queues[session_id, shard_index].sharing_ids.append(sharing_id)

    def finish_session(self, session_id: bytes) -> None:
        self.helper.finish_session(session_id)
        for key in [key for key in self._queues if key[0] == session_id]:
            del self._queues[key]

    def handle_round(self) -> None:
        for (session_id, shard_index), queue in list(self._queues.items()):
            if queue.attempt is None:
                if self.helper.is_opening_overdue(session_id):
                    self._start_attempt(session_id, shard_index)
            elif self._services.clock.count_round_trips() >= queue.attempt.deadline_round_trips:
                self._record_failure(queue, queue.attempt)
                self._start_attempt(session_id, shard_index)

    def _get_attempt(self, key: FetchKey) -> _Attempt:
        attempt = self._queues[key.session_id, key.shard_index].attempt
        assert attempt is not None, "a fetch of blinded shares has outlived its attempt"
        return attempt

    def _list_keys(self, subject: RecoverySubject) -> list[FetchKey]:
        return subject.create_keys(
            Kind.BLINDED_SHARES, self._exchange.list_other_holders(subject.shard_index)
        )

    def _start_attempt(self, session_id: bytes, shard_index: int) -> None:
        """End the queue's attempt, and start one for its next missing share."""
        queue = self._queues[session_id, shard_index]
        for key in self._list_keys(queue.attempt.subject) if queue.attempt else ():
            self._exchange.fetcher.cancel_key(key)
        while queue.sharing_ids and not self._is_required(session_id, queue.sharing_ids[0]):
            queue.sharing_ids.popleft()
        if not queue.sharing_ids:
            del self._queues[session_id, shard_index]
            return
        nonce = self._services.host.generate_random_bytes(DIGEST_SIZE)
        subject = RecoverySubject(
            session_id, shard_index, queue.sharing_ids[0], self._services.own_index, (), nonce
        )
        subject = msgspec.structs.replace(subject, dealers=self._select_dealers(queue, subject))
        timeout_round_trips = STALL_ROUND_TRIPS * min(queue.failure_count + 1, MAX_TIMEOUT_FACTOR)
        queue.attempt = _Attempt(subject, self._services.clock.count_round_trips() + timeout_round_trips)
        queue.sharing_ids.rotate(-1)
        for key in self._list_keys(subject):
            self._exchange.fetcher.fetch_key(key, [key.member], is_required=True)

    def _select_dealers(self, queue: _Queue, subject: RecoverySubject) -> tuple[int, ...]:
        """Return random holders of those that have failed least often."""
        shard = self._shards[subject.shard_index]
        candidates = sorted(
            shard.share_indexes,
            key=lambda holder: (
                queue.dealer_failure_counts[holder],
                compute_digest("share recovery dealer", subject.nonce, holder),
            ),
        )
        dealers: list[int] = []
        while shard.count_share_indexes(dealers) < subject.basis_size:
            dealers.append(candidates[len(dealers)])
        return tuple(dealers)

    def _record_failure(self, queue: _Queue, attempt: _Attempt) -> None:
        """Blame the silent holders, and the dealers that an honest helper still awaits."""
        shard_index, answers = attempt.subject.shard_index, attempt.missing_dealers
        self._services.counters["repair_failed_recoveries"] += 1
        queue.failure_count += 1
        for holder in self._exchange.list_other_holders(shard_index):
            accusers = [helper for helper, dealers in answers.items() if holder in dealers]
            is_accused = self._shards[shard_index].count_share_indexes(accusers) > PRIVACY_THRESHOLD
            queue.dealer_failure_counts[holder] += is_accused or holder not in answers

    def _consume_blinded_shares(self, helper: int, key: FetchKey, answer: BlindedShares) -> bool:
        attempt, share_indexes = self._get_attempt(key), self._shards[key.shard_index].share_indexes
        subject = attempt.subject
        attempt.missing_dealers[helper] = answer.missing_dealers[: len(subject.dealers)]
        if not answer.shares:
            return not answer.missing_dealers
        self._exchange.fetcher.cancel_key(key)  # A malformed answer is also final, which bounds the decoders.
        if tuple(answer.shares) != share_indexes[helper]:
            raise ProtocolViolationError(f"member {helper} does not hold the indexes of its blinded shares")
        if (decoder := attempt.decoders.get(answer.commitment_digest)) is None:
            decoder = attempt.decoders[answer.commitment_digest] = ShareDecoder(
                self._entry.context.get_aligned_length(key.session_id),
                subject.sharing_id.role.row_count,
                self._services.host.generate_random_bytes(DIGEST_SIZE),
            )
        for index, data in answer.shares.items():
            decoder.add_share(index, data)
        if decoder.vector is not None:
            shares = decoder.interpolate_shares(share_indexes[subject.target])
            self._entry.shares.add_recovered_shares(
                key.session_id, key.shard_index, subject.sharing_id, shares
            )
            self._services.counters["repair_recovered_shares"] += 1
            self._on_recovered(key.session_id, subject.sharing_id)
            self._start_attempt(key.session_id, key.shard_index)
        return True
