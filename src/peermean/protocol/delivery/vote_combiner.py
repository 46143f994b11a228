"""A relay's sum of the votes that it forwards to one collector.

In a large alliance a collector would spend longer on single votes than all other steps of their round take.
So votes climb the collector's broadcast tree. Each member two edges from it holds those of its *branch*
briefly, verifies them, and sends one `VoteSum`. Overlapping sums cannot be added, so each vote is in at most
one. The collector trusts no relay: it verifies the total, and polls the members that it lacks.

A relay cannot authenticate a vote's source or know its digest, so cheaters could make it verify any number.
Beyond a quota of pairings it therefore forwards the votes unchanged.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.membership.roster import Roster
from peermean.protocol.core.frames import Relayed, encode
from peermean.protocol.core.host import Host
from peermean.protocol.core.quorum import MAX_SUMMED_VOTES, Vote, VoteSum, has_valid_sizes
from peermean.protocol.core.slots import INSTANCE_ID_SIZE
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS, MIN_ROUND_TRIP_SECONDS
from peermean.protocol.delivery.broadcast_tree import list_branch_roots, sort_parents
from peermean.protocol.delivery.vote_aggregate import SignedVoters, VoteAggregate

MIN_COMBINING_MEMBER_COUNT = 256
"""In a smaller alliance a relay has too few votes to repay their wait and their pairing."""
HOLD_SECONDS = MIN_ROUND_TRIP_SECONDS / 16
RETENTION_SECONDS = 2 * IDLE_ROUND_SECONDS
"""From the first vote for a digest until its summed voters are forgotten."""
MAX_BATCH_COUNT = 64
MAX_VOTE_BYTES = 256
PAIRINGS_PER_SECOND = 50
PAIRING_BURST_SECONDS = 2.0

_BatchKey = tuple[bytes, int, str, bytes]
"""The instance ID, the collector, the role and the digest."""
_vote_decoder = msgspec.msgpack.Decoder(Vote)


@dataclass
class _Batch:
    held_items: list[SignedVoters] = field(default_factory=list)
    summed_voters: set[int] = field(default_factory=set)


class VoteCombiner:
    """`send_message(instance_id, collector, body)` sends a message of this member."""

    def __init__(
        self, roster: Roster, own_index: int, host: Host, send_message: Callable[[bytes, int, bytes], None]
    ) -> None:
        self._roster = roster
        self._own_index = own_index
        self._host = host
        self._send_message = send_message
        self._is_enabled = roster.member_count >= MIN_COMBINING_MEMBER_COUNT
        self._batches: dict[_BatchKey, _Batch] = {}
        self._refill_time = 0.0
        """The monotonic time at which the quota of pairings is whole again."""

    def find_next_hop(self, collector: int) -> int | None:
        """Return the ancestor through which a vote reaches the root of this member's branch."""
        if not self._is_enabled:
            return None
        parent = sort_parents(self._roster, self._own_index, collector)[0]
        is_root = self._roster.get_distances(collector)[parent] <= 2
        return parent if is_root else sort_parents(self._roster, parent, collector)[0]

    def hold_vote(self, frame: Relayed) -> bool:
        """Return False if the caller must forward `frame` itself."""
        if (
            not self._is_enabled
            or len(frame.body) > MAX_VOTE_BYTES
            or len(frame.instance_id) > INSTANCE_ID_SIZE
            or self._refill_time > self._host.get_monotonic_seconds() + PAIRING_BURST_SECONDS
            or list_branch_roots(self._roster, frame.destination)[frame.source] != self._own_index
        ):
            return False
        try:
            vote = decode_peer_data(frame.body, _vote_decoder, "vote")
        except ProtocolViolationError:
            return False
        if not has_valid_sizes(vote):
            return False
        key = frame.instance_id, frame.destination, vote.role, vote.digest
        if key not in self._batches and len(self._batches) < MAX_BATCH_COUNT:
            self._batches[key] = _Batch()
            self._host.call_later(RETENTION_SECONDS, partial(self._batches.__delitem__, key))
        batch = self._batches.get(key)
        if not batch or frame.source in batch.summed_voters or len(batch.held_items) == MAX_SUMMED_VOTES:
            return False
        if not batch.held_items:
            self._host.call_later(HOLD_SECONDS, partial(self._send_sum, key, batch))
        batch.held_items.append(SignedVoters(frame.source, (frame.source,), vote.signature))
        self._charge_pairings(2)  # The most that a vote adds to a bisection. The rest is refunded.
        return True

    def _charge_pairings(self, count: int) -> None:
        start_time = max(self._refill_time, self._host.get_monotonic_seconds())
        self._refill_time = start_time + count / PAIRINGS_PER_SECOND

    def _send_sum(self, key: _BatchKey, batch: _Batch) -> None:
        instance_id, collector, role, digest = key
        votes, items, batch.held_items = VoteAggregate(self._roster, digest), batch.held_items, []
        for item in items:
            votes.add_item(item)
        while not votes.is_verified:
            votes.verify_next_group()
        self._charge_pairings(votes.pairing_count - 2 * len(items))
        batch.summed_voters.update(votes.valid_voters)
        if votes.valid_voters:
            message = VoteSum(role, digest, votes.compute_valid_sum(), tuple(votes.valid_voters))
            self._send_message(instance_id, collector, encode(message))
