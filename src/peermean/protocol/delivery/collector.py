"""A leader's collection of votes, which polls the members that it has not heard from."""

from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from peermean.protocol.core.quorum import (
    QuorumCertificate,
    Vote,
    VoteSum,
    encode_bitmap,
    format_member_names,
    has_valid_sizes,
)
from peermean.protocol.core.step import Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS
from peermean.protocol.delivery.broadcast_tree import list_branch_roots
from peermean.protocol.delivery.vote_aggregate import SignedVoters, VoteAggregate

MAX_EARLY_VOTES = 4
"""Per member. A further one replaces its oldest."""
MAX_SUMS_PER_RELAY = 32
"""Per digest, and likewise for the early ones. The voters of a further one are polled if they are needed."""
MAX_BISECTED_VOTES = 64
"""Up to this many votes, a certificate waits until each invalid one is isolated, so it omits no valid one."""
MAX_SURPLUS_VOTES = 16
"""A certificate includes the votes that are already queued at the quorum, but waits for at most this many."""


@dataclass
class _Tally:
    votes: VoteAggregate
    on_certificate: Callable[[QuorumCertificate], None]
    delay_round_trips: float
    item_counts: Counter[tuple[int, bool]] = field(default_factory=Counter)
    """By sender, and by whether the items are sums."""
    idle_round_trips: int = 0
    """Since the latest new vote."""
    is_evaluation_queued: bool = False
    polled_members: set[int] = field(default_factory=set)


class VoteCollector(Step):
    """Turns the votes of `role` for one digest at a time into a certificate.

    Signatures are verified in aggregate, and a member that sends an invalid one is ignored from then on.
    """

    def __init__(self, context: Context, role: str) -> None:
        super().__init__(context)
        self.role = role
        self._tally: _Tally | None = None
        self._invalid_voters: set[int] = set()
        self._early_votes: defaultdict[tuple[int, bool], deque[Vote | VoteSum]] = defaultdict(deque)
        """By sender, and by whether they are sums."""

    def get_handlers(self) -> Handlers:
        return {Vote: self._handle_vote, VoteSum: self._handle_sum}

    def collect_votes(
        self, digest: bytes, on_certificate: Callable[[QuorumCertificate], None], delay_round_trips: float = 0
    ) -> None:
        """Replace the current collection. `on_certificate` is called once, and never synchronously.

        The votes are aggregated `delay_round_trips` after their quorum, unless `cancel` comes first.
        """
        votes = VoteAggregate(self.context.roster, digest)
        tally = self._tally = _Tally(votes, on_certificate, delay_round_trips)
        self.context.call_after_round_trips(1, partial(self._handle_round_trip, tally))
        for sender, is_sum in list(self._early_votes):
            for vote in self._early_votes.pop((sender, is_sum)):
                self._add_vote(sender, vote)

    def cancel(self) -> None:
        self._tally = None

    def list_missing_members(self) -> list[int]:
        members, tally = range(self.context.roster.member_count), self._tally
        return [member for member in members if member not in tally.votes.voters] if tally else []

    def describe_delay(self) -> str | None:
        tally = self._tally
        if tally is None or self._has_quorum(tally) or tally.idle_round_trips < 2 * STALL_ROUND_TRIPS:
            return None
        roster, missing_members = self.context.roster, self.list_missing_members()
        return (
            f"no quorum: {len(tally.votes.voters)} of the required {roster.quorum} members "
            f"have answered; {format_member_names(roster, missing_members)} may be down, "
            "or waiting for their neighbors"
        )

    def _has_quorum(self, tally: _Tally) -> bool:
        return len(tally.votes.voters) >= self.context.roster.quorum

    def _handle_sum(self, sender: int, message: VoteSum) -> None:
        voters, member_count = message.voters, self.context.roster.member_count
        if len(set(voters)) < len(voters) or min(voters) < 0 or max(voters) >= member_count:
            raise ProtocolViolationError("a sum of votes repeats a voter, or names one outside the roster")
        roots = list_branch_roots(self.context.roster, self.context.own_index)
        if any(roots.item(voter) != sender for voter in voters):
            raise ProtocolViolationError(f"member {sender} summed a vote from outside its branch")
        self._handle_vote(sender, message)

    def _handle_vote(self, sender: int, vote: Vote | VoteSum) -> None:
        if vote.role != self.role:
            return
        if not has_valid_sizes(vote):
            raise ProtocolViolationError("a vote has a field of the wrong size")
        tally = self._add_vote(sender, vote)
        if (
            tally
            and not (tally.delay_round_trips or tally.votes.invalid_groups)
            and len(tally.votes.voters) >= self.context.roster.quorum + MAX_SURPLUS_VOTES
        ):
            self._verify_votes(tally)  # The queued evaluation follows all other votes.

    def _add_vote(self, sender: int, vote: Vote | VoteSum) -> _Tally | None:
        """Return the tally if `vote` is added to it."""
        tally, is_sum = self._tally, isinstance(vote, VoteSum)
        if tally is None or vote.digest != tally.votes.digest:
            if vote not in (early_votes := self._early_votes[sender, is_sum]):
                early_votes.append(vote)
                if len(early_votes) > (MAX_SUMS_PER_RELAY if is_sum else MAX_EARLY_VOTES):
                    early_votes.popleft()
            return None
        tally.item_counts[sender, is_sum] += 1
        is_surplus = tally.item_counts[sender, is_sum] > (MAX_SUMS_PER_RELAY if is_sum else 1)
        if is_surplus or sender in self._invalid_voters:
            return None
        voters = vote.voters if isinstance(vote, VoteSum) else (sender,)
        tally.votes.add_item(SignedVoters(sender, voters, vote.signature))
        tally.idle_round_trips = 0
        if self._has_quorum(tally):
            self._queue_evaluation(tally)
        return tally

    def _queue_evaluation(self, tally: _Tally) -> None:
        if tally.is_evaluation_queued:
            return
        tally.is_evaluation_queued = True
        context, evaluate = self.context, partial(self._evaluate_tally, tally)
        if tally.delay_round_trips:
            context.call_later(tally.delay_round_trips * context.get_round_trip_seconds(), evaluate)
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
        tally.is_evaluation_queued, tally.delay_round_trips = False, 0
        if self._needs_evaluation(tally):
            self._verify_votes(tally)

    def _needs_evaluation(self, tally: _Tally) -> bool:
        """Invalid votes are also isolated after the certificate, so that the next collection ignores them."""
        return bool(tally.votes.invalid_groups) or (tally is self._tally and self._has_quorum(tally))

    def _verify_votes(self, tally: _Tally) -> None:
        votes = tally.votes
        for item in votes.verify_next_group():
            self._invalid_voters.add(item.sender)
            self.context.record_observation(item.sender, "sent a vote with an invalid signature")
        if (
            tally is self._tally
            and len(votes.valid_voters) >= self.context.roster.quorum
            and (len(votes.voters) > MAX_BISECTED_VOTES or not votes.invalid_groups)
        ):
            self.cancel()
            signers = encode_bitmap(votes.create_mask(votes.valid_voters))
            tally.on_certificate(QuorumCertificate(signers, votes.compute_valid_sum()))
        if self._needs_evaluation(tally):
            self._queue_evaluation(tally)
