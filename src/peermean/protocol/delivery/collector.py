"""A leader's collection of votes, which polls the members that it has not heard from."""

from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.multisignatures import VOTE_SIGNATURE_SIZE
from peermean.protocol.core.quorum import (
    QuorumCertificate,
    Vote,
    encode_bitmap,
    format_member_names,
)
from peermean.protocol.core.step import Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS

MAX_EARLY_VOTES = 4
"""Per member. A further one replaces its oldest."""


@dataclass
class _Tally:
    digest: bytes
    on_certificate: Callable[[QuorumCertificate], None]
    delay_round_trips: float
    signatures: dict[int, bytes] = field(default_factory=dict)
    idle_round_trips: int = 0
    """Since the latest new vote."""
    is_evaluation_queued: bool = False
    polled_members: set[int] = field(default_factory=set)


class VoteCollector(Step):
    """Turns the votes of `role` for one digest at a time into a certificate.

    Signatures are verified in aggregate, and a member whose signature is invalid is ignored from then on.
    """

    def __init__(self, context: Context, role: str) -> None:
        super().__init__(context)
        self.role = role
        self._tally: _Tally | None = None
        self._invalid_voters: set[int] = set()
        self._early_votes: defaultdict[int, deque[Vote]] = defaultdict(lambda: deque(maxlen=MAX_EARLY_VOTES))

    def get_handlers(self) -> Handlers:
        return {Vote: self._handle_vote}

    def collect_votes(
        self, digest: bytes, on_certificate: Callable[[QuorumCertificate], None], delay_round_trips: float = 0
    ) -> None:
        """Replace the current collection. `on_certificate` is called once, and never synchronously.

        The votes are aggregated `delay_round_trips` after their quorum, unless `cancel` comes first.
        """
        tally = self._tally = _Tally(digest, on_certificate, delay_round_trips)
        self.context.call_after_round_trips(1, partial(self._handle_round_trip, tally))
        for sender in list(self._early_votes):
            for vote in self._early_votes.pop(sender):
                self._handle_vote(sender, vote)

    def cancel(self) -> None:
        self._tally = None

    def list_missing_members(self) -> list[int]:
        members, tally = range(self.context.roster.member_count), self._tally
        return [member for member in members if member not in tally.signatures] if tally else []

    def describe_delay(self) -> str | None:
        tally = self._tally
        if tally is None or self._has_quorum(tally) or tally.idle_round_trips < 2 * STALL_ROUND_TRIPS:
            return None
        roster, missing_members = self.context.roster, self.list_missing_members()
        return (
            f"no quorum: {len(tally.signatures)} of the required {roster.quorum} members have answered; "
            f"{format_member_names(roster, missing_members)} may be down, or waiting for their neighbors"
        )

    def _has_quorum(self, tally: _Tally) -> bool:
        return len(tally.signatures) >= self.context.roster.quorum

    def _handle_vote(self, sender: int, vote: Vote) -> None:
        if vote.role != self.role:
            return
        if len(vote.digest) != DIGEST_SIZE or len(vote.signature) > VOTE_SIGNATURE_SIZE:
            raise ProtocolViolationError("a vote has a field of the wrong size")
        tally = self._tally
        if tally is None or vote.digest != tally.digest:
            if vote not in self._early_votes[sender]:
                self._early_votes[sender].append(vote)
        elif sender not in self._invalid_voters and sender not in tally.signatures:
            tally.signatures[sender], tally.idle_round_trips = vote.signature, 0
            if self._has_quorum(tally) and not tally.is_evaluation_queued:
                tally.is_evaluation_queued = True  # One evaluation covers all votes that are already queued.
                self._queue_evaluation(tally)

    def _queue_evaluation(self, tally: _Tally) -> None:
        context, evaluate = self.context, partial(self._evaluate_tally, tally)
        if tally.delay_round_trips:
            context.call_later(tally.delay_round_trips * context.get_round_trip_seconds(), evaluate)
            tally.delay_round_trips = 0
        else:
            context.call_soon(evaluate)

    def _handle_round_trip(self, tally: _Tally) -> None:
        if tally is not self._tally:
            return
        self.context.call_after_round_trips(1, partial(self._handle_round_trip, tally))
        tally.idle_round_trips += 1
        if tally.idle_round_trips >= STALL_ROUND_TRIPS and not self._has_quorum(tally):
            for member in self.list_missing_members():
                if member not in tally.polled_members and member != self.context.own_index:
                    tally.polled_members.add(member)
                    self.context.poll_member(member)

    def _evaluate_tally(self, tally: _Tally) -> None:
        tally.is_evaluation_queued = False
        if tally is not self._tally or not self._has_quorum(tally):
            return
        signers, signature = self.context.roster.vote_keys.select_valid(tally.digest, tally.signatures)
        for voter in sorted(voter for voter in tally.signatures if not signers[voter]):
            del tally.signatures[voter]
            self._invalid_voters.add(voter)
            self.context.record_observation(voter, "sent a vote with an invalid signature")
        if self._has_quorum(tally):
            self.cancel()
            tally.on_certificate(QuorumCertificate(encode_bitmap(signers), signature))
