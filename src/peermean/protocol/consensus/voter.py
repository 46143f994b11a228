"""The durable state of a voter and the two voting rules, on which all of agreement's safety rests.

The lock is the most recent prepare certificate that the voter has verified.

1. Prepare: at most one value per view, in increasing views, and no value other than that of the lock.
2. Commit: only the value of the lock, in the lock's view, and not after a prepare vote in a later view.

If a value is committed in view v, every quorum contains an honest member that was locked on it before it
voted in a later view. By induction over the views, no other value is prepared after v.

The rules must hold after a restart on any disk that the witnesses accept. A member therefore *reserves* each
view on entering it: it stores a prepare vote for no value, and has that witnessed while the leader is still
collecting. Only the process that made the reservation may replace it by a real vote, which leaves at once.
Any accepted disk has the vote or the reservation, and the rules treat the latter as a vote for another value.
A commit vote waits until its lock is witnessed.
"""

from functools import partial

import msgspec

from peermean.protocol.consensus.decision import compute_vote_statement
from peermean.protocol.consensus.messages import Certificate, CertifiedValue, Phase
from peermean.protocol.core.quorum import get_leader, send_vote
from peermean.protocol.core.step import Callback, Context


class _PrepareVote(msgspec.Struct, array_like=True, frozen=True):
    view: int = -1
    value_digest: bytes = b""


class Voter:
    def __init__(self, context: Context, role: str) -> None:
        self._context = context
        self._role = role
        self._vote_key = f"{role}/prepare-vote"
        self._certificate_key = f"{role}/certificate"
        self._value_key = f"{role}/value"
        stored_vote = context.load(self._vote_key)
        self._last_vote = (
            msgspec.msgpack.decode(stored_vote, type=_PrepareVote) if stored_vote else _PrepareVote()
        )
        self._spent_view = self._last_vote.view
        """The highest view in which this member may have cast a prepare vote."""
        self._witnessed_view = -1
        self._pending_vote: Callback | None = None
        self.lock: CertifiedValue | None = None
        """The certificate of the highest rank that this member has verified, with its value."""
        stored_certificate, stored_value = context.load(self._certificate_key), context.load(self._value_key)
        if stored_certificate is not None and stored_value is not None:
            self.lock = CertifiedValue(
                msgspec.msgpack.decode(stored_certificate, type=Certificate), stored_value
            )

    @property
    def highest_view(self) -> int:
        """The highest view in which this member has reserved, voted or locked."""
        return max(self._last_vote.view, self.lock.certificate.view if self.lock else 0)

    def has_rank(self, rank: tuple[bool, int]) -> bool:
        return self.lock is not None and self.lock.certificate.rank >= rank

    def update_lock(self, lock: CertifiedValue) -> None:
        """Replace the lock by `lock`, which is verified and has a higher rank."""
        if self.lock is None or self.lock.certificate.value_digest != lock.certificate.value_digest:
            self._context.store(self._value_key, lock.value)
        self._context.store(self._certificate_key, msgspec.msgpack.encode(lock.certificate))
        self.lock = lock

    def reserve_view(self, view: int) -> None:
        """Give up the prepare votes of earlier views, so that the one of `view` can leave without delay."""
        if view > self._last_vote.view:
            self._store_vote(_PrepareVote(view))
            self._pending_vote = None
        self._context.call_when_vote_witnessed(partial(self._handle_witnessed_view, view))

    def has_forfeited_vote(self, view: int) -> bool:
        """Return whether this member reserved `view` before a restart, and has no record of a vote in it."""
        return self._last_vote == _PrepareVote(view) and view == self._spent_view

    def vote_to_prepare(self, view: int, phase: Phase, value_digest: bytes) -> None:
        """Vote in the reserved `view` if rule 1 allows it. The proposal's justification is in the lock."""
        vote = _PrepareVote(view, value_digest)
        if not view == self._last_vote.view == self.highest_view:
            return
        if self.lock is not None and self.lock.certificate.value_digest != value_digest:
            return
        if view > self._spent_view:
            self._spent_view = view
            self._store_vote(vote)
        if vote == self._last_vote:
            self._pending_vote = partial(self._send_vote, view, phase, value_digest)
            self._release_pending_vote()

    def vote_to_commit(self) -> None:
        """Vote for the lock if rule 2 allows it."""
        if self.lock is not None and self.lock.certificate.view >= self._spent_view:
            certificate = self.lock.certificate
            send_commit_vote = partial(
                self._send_vote, certificate.view, Phase.COMMIT, certificate.value_digest
            )
            self._context.call_when_vote_witnessed(send_commit_vote)

    def _store_vote(self, vote: _PrepareVote) -> None:
        self._last_vote = vote
        self._context.store(self._vote_key, msgspec.msgpack.encode(vote))

    def _handle_witnessed_view(self, view: int) -> None:
        self._witnessed_view = max(view, self._witnessed_view)
        self._release_pending_vote()

    def _release_pending_vote(self) -> None:
        if self._pending_vote is not None and self._witnessed_view == self._last_vote.view:
            send_prepare_vote, self._pending_vote = self._pending_vote, None
            send_prepare_vote()

    def _send_vote(self, view: int, phase: Phase, value_digest: bytes) -> None:
        context = self._context
        if self.lock is None or self.lock.certificate.phase is not Phase.COMMIT:
            statement = compute_vote_statement(context.consensus_id, self._role, view, phase, value_digest)
            get_collector = partial(get_leader, context.roster, context.rotation_seed, self._role)
            send_vote(context, map(get_collector, (view, view + 1)), self._role, statement)
