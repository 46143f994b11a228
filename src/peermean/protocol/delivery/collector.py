"""A leader's collection of one answer per member, and of votes in particular."""

import math
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.multisignatures import VOTE_SIGNATURE_SIZE
from peermean.protocol.core.quorum import (
    CoverageRule,
    MemberMask,
    QuorumCertificate,
    Vote,
    describe_missing_quorum,
    encode_bitmap,
)
from peermean.protocol.core.step import Callback, Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS

TOLERATED_VERTICES_PER_ROUND_TRIP = 20
"""Every member verifies the evidence for an uncovered vertex. This many are worth a wait of a round trip."""
MAX_EARLY_VOTES = 4
"""Per member. A further one replaces its oldest."""


class Collector:
    """Tracks who has answered, and polls the others. Answers can be recorded before `start`.

    Until `stop`, it calls `on_round_trip` periodically, and `on_evaluation` after `queue_evaluation`.
    """

    def __init__(self, context: Context) -> None:
        self.has_answered: MemberMask = np.zeros(context.roster.member_count, dtype=np.bool_)
        self.idle_round_trips = 0
        """Counted by the caller's `on_round_trip`, and reset by each new answer."""
        self.polled_members: set[int] = set()
        self._context = context
        self._callbacks: tuple[Callback, Callback | None] | None = None
        self._is_evaluation_queued = False

    @property
    def has_quorum(self) -> bool:
        return int(np.count_nonzero(self.has_answered)) >= self._context.roster.quorum

    def start(
        self, on_round_trip: Callback, on_evaluation: Callback | None = None, interval_round_trips: float = 1
    ) -> None:
        """Replace the callbacks, and keep the answers."""
        callbacks = self._callbacks = (on_round_trip, on_evaluation)
        self.idle_round_trips, self.polled_members = 0, set()
        self._context.call_after_round_trips(
            interval_round_trips, partial(self._handle_round_trip, callbacks, interval_round_trips)
        )

    def stop(self) -> None:
        self._callbacks = None

    def record_answer(self, member: int) -> bool:
        """Return whether this is the first answer of `member`."""
        is_new = not self.has_answered[member]
        if is_new:
            self.has_answered[member], self.idle_round_trips = True, 0
        return is_new

    def queue_evaluation(self) -> None:
        """Evaluate once for all answers that are already queued, if there is a quorum."""
        if self._callbacks is not None and not self._is_evaluation_queued and self.has_quorum:
            self._is_evaluation_queued = True
            self._context.call_soon(self._run_evaluation)

    def list_missing_members(self) -> list[int]:
        members: list[int] = np.flatnonzero(~self.has_answered).tolist()
        return members

    def poll_members(self, members: list[int]) -> None:
        for member in members:
            if member not in self.polled_members and member != self._context.own_index:
                self.polled_members.add(member)
                self._context.poll_member(member)

    def poll_if_stalled(self) -> None:
        if self.idle_round_trips >= STALL_ROUND_TRIPS:
            self.poll_members(self.list_missing_members())

    def _handle_round_trip(
        self, callbacks: tuple[Callback, Callback | None], interval_round_trips: float
    ) -> None:
        if callbacks is self._callbacks:
            self._context.call_after_round_trips(
                interval_round_trips, partial(self._handle_round_trip, callbacks, interval_round_trips)
            )
            callbacks[0]()

    def _run_evaluation(self) -> None:
        self._is_evaluation_queued = False
        if self._callbacks is not None and (on_evaluation := self._callbacks[1]):
            on_evaluation()


@dataclass
class _Tally:
    digest: bytes
    on_certificate: Callable[[QuorumCertificate], None]
    count_uncovered: CoverageRule | None
    votes: Collector
    signatures: dict[int, bytes] = field(default_factory=dict)
    invalid_voters: set[int] = field(default_factory=set)
    quorum_at_seconds: float = math.inf


class VoteCollector(Step):
    """Turns the votes of `role` for one digest at a time into a certificate.

    Signatures are verified in aggregate, and a member whose signature is invalid gets no second attempt.
    """

    def __init__(self, context: Context, role: str) -> None:
        super().__init__(context)
        self.role = role
        self._tally: _Tally | None = None
        self._early_votes: defaultdict[int, deque[Vote]] = defaultdict(lambda: deque(maxlen=MAX_EARLY_VOTES))

    def get_handlers(self) -> Handlers:
        return {Vote: self._handle_vote}

    def collect_votes(
        self,
        digest: bytes,
        on_certificate: Callable[[QuorumCertificate], None],
        count_uncovered: CoverageRule | None = None,
    ) -> None:
        """Replace the current collection. `on_certificate` is called once, and never synchronously.

        After the quorum, the collector waits in proportion to `count_uncovered`, for a bounded time.
        """
        self.cancel()
        tally = self._tally = _Tally(digest, on_certificate, count_uncovered, Collector(self.context))
        tally.votes.start(partial(self._check_progress, tally), partial(self._evaluate_tally, tally))
        for sender in list(self._early_votes):
            for vote in self._early_votes.pop(sender):
                self._handle_vote(sender, vote)

    def cancel(self) -> None:
        if self._tally is not None:
            self._tally.votes.stop()
            self._tally = None

    def list_missing_members(self) -> list[int]:
        return self._tally.votes.list_missing_members() if self._tally else []

    def describe_delay(self) -> str | None:
        tally = self._tally
        if tally is None or tally.votes.has_quorum or tally.votes.idle_round_trips < 2 * STALL_ROUND_TRIPS:
            return None
        return describe_missing_quorum(self.context.roster, tally.votes.has_answered)

    def _handle_vote(self, sender: int, vote: Vote) -> None:
        if vote.role != self.role:
            return
        if len(vote.digest) != DIGEST_SIZE or len(vote.signature) > VOTE_SIGNATURE_SIZE:
            raise ProtocolViolationError("a vote has a field of the wrong size")
        tally = self._tally
        if tally is None or vote.digest != tally.digest:
            if vote not in self._early_votes[sender]:
                self._early_votes[sender].append(vote)
        elif sender not in tally.invalid_voters and tally.votes.record_answer(sender):
            tally.signatures[sender] = vote.signature
            tally.votes.queue_evaluation()

    def _check_progress(self, tally: _Tally) -> None:
        tally.votes.idle_round_trips += 1
        if tally.votes.has_quorum:
            self._evaluate_tally(tally)
        else:
            tally.votes.poll_if_stalled()

    def _evaluate_tally(self, tally: _Tally) -> None:
        if not self._is_complete(tally):
            return
        signers, signature = self.context.roster.vote_keys.select_valid(tally.digest, tally.signatures)
        for voter in np.flatnonzero(tally.votes.has_answered & ~signers).tolist():
            del tally.signatures[voter]
            tally.invalid_voters.add(voter)
            self.context.record_observation(voter, "sent a vote with an invalid signature")
        tally.votes.has_answered &= signers
        if self._is_complete(tally):
            self.cancel()
            tally.on_certificate(QuorumCertificate(encode_bitmap(signers), signature))

    def _is_complete(self, tally: _Tally) -> bool:
        if tally.count_uncovered is None or not tally.votes.has_quorum:
            return tally.votes.has_quorum
        now_seconds = self.context.get_monotonic_seconds()
        tally.quorum_at_seconds = min(tally.quorum_at_seconds, now_seconds)
        round_trip_count = (now_seconds - tally.quorum_at_seconds) / self.context.get_round_trip_seconds()
        tolerated_count = round_trip_count * TOLERATED_VERTICES_PER_ROUND_TRIP
        uncovered_count = tally.count_uncovered(tally.votes.has_answered)
        return uncovered_count <= tolerated_count or round_trip_count > STALL_ROUND_TRIPS
