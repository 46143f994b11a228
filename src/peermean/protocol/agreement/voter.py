"""The durable state of a voter and the two voting rules, on which all of agreement's safety rests.

The lock is the most recent prepare certificate that the voter has verified.

1. Prepare: at most one value per view, in increasing views, and no value other than that of the lock.
2. Commit: only the value of the lock, in the lock's view, and not after a prepare vote in a later view.

If a value is committed in view v, every quorum contains an honest member that was locked on it before it
voted in a later view. By induction over the views, no other value is prepared after v.
"""

import msgspec

from peermean.protocol.agreement.decision import compute_vote_statement
from peermean.protocol.agreement.messages import Certificate, CertifiedValue, Phase
from peermean.protocol.quorum import get_leader, send_vote
from peermean.protocol.step import Context


class _PrepareVote(msgspec.Struct, array_like=True, frozen=True):
    view: int = -1
    value_digest: bytes = b""


class Voter:
    """Every vote is stored first, and is sent only once a rollback of the disk would be detected."""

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
        self.lock: CertifiedValue | None = None
        """The certificate of the highest rank that this member has verified, with its value."""
        stored_certificate, stored_value = context.load(self._certificate_key), context.load(self._value_key)
        if stored_certificate is not None and stored_value is not None:
            self.lock = CertifiedValue(
                msgspec.msgpack.decode(stored_certificate, type=Certificate), stored_value
            )

    @property
    def highest_view(self) -> int:
        """The highest view in which this member has voted or locked."""
        return max(self._last_vote.view, self.lock.certificate.view if self.lock else 0)

    def has_rank(self, rank: tuple[bool, int]) -> bool:
        return self.lock is not None and self.lock.certificate.rank >= rank

    def update_lock(self, lock: CertifiedValue) -> None:
        """Replace the lock by `lock`, which is verified and has a higher rank."""
        if self.lock is None or self.lock.certificate.value_digest != lock.certificate.value_digest:
            self._context.store(self._value_key, lock.value)
        self._context.store(self._certificate_key, msgspec.msgpack.encode(lock.certificate))
        self.lock = lock

    def vote_to_prepare(self, view: int, phase: Phase, value_digest: bytes) -> None:
        """Vote if rule 1 allows it. The caller has passed the proposal's justification to `update_lock`."""
        vote = _PrepareVote(view, value_digest)
        if view < self.highest_view or (view == self._last_vote.view and vote != self._last_vote):
            return
        if self.lock is not None and self.lock.certificate.value_digest != value_digest:
            return
        self._last_vote = vote
        self._context.store(self._vote_key, msgspec.msgpack.encode(vote))
        self._release_vote(view, phase, value_digest)

    def vote_to_commit(self) -> None:
        """Vote for the lock if rule 2 allows it."""
        if self.lock is not None and self.lock.certificate.view >= self._last_vote.view:
            self._release_vote(self.lock.certificate.view, Phase.COMMIT, self.lock.certificate.value_digest)

    def _release_vote(self, view: int, phase: Phase, value_digest: bytes) -> None:
        context = self._context
        leader = get_leader(context.roster, context.rotation_seed, self._role, view)
        statement = compute_vote_statement(context.session_id, self._role, view, phase, value_digest)

        def send_unless_decided() -> None:
            if self.lock is None or self.lock.certificate.phase is not Phase.COMMIT:
                send_vote(context, leader, self._role, statement)

        context.call_when_witnessed(send_unless_decided)
