"""One version on its way through both phases: its stage, and the holders' verdicts in the current phase."""

from collections import Counter
from enum import Enum, auto

from peermean.protocol.register.records import LocalUsageError
from peermean.protocol.register.replies import Phase, Reply, Verdict
from peermean.protocol.register.shard import RegisterShard
from peermean.protocol.register.versions import Entry, Rank, SignedVersion


class Stage(Enum):
    NUMBERED = auto()
    """The version has its number. The caller builds the sharings and the header."""
    PREPARING = auto()
    CERTIFYING = auto()
    """A read quorum has promised it. The verifiers' signatures go only to the writer, encrypted."""
    REGISTERING = auto()
    """The certificate is stored, and may have left. From here on it can count."""


class WriteResult(Enum):
    """How an attempt ended in one session."""

    COMMITTED = auto()
    """A write quorum has registered it. Only this result may be reported as a success."""
    RETRY = auto()
    """Begin a new attempt with new secrets, if the API call is still live or the rank is automatic."""
    SUPERSEDED = auto()
    """A higher version was begun, and this attempt may not go above it. If pending, it can still count."""
    CLOSED = auto()
    """The session closed, the attempt cannot count, and the input is not pending."""
    UNDECIDED = auto()
    """The attempt can no longer commit. The input stays pending, and the outcome decides."""
    OVER_BUDGET = auto()
    FRAUDULENT = auto()
    """A fraud proof accuses this member, so the holders refuse its sharings."""
    UNAVAILABLE = auto()
    """Too many holders abstain, or refuse for reasons that only cheaters may have given."""


_PREVIOUS_STAGES = {
    Stage.PREPARING: Stage.NUMBERED,
    Stage.CERTIFYING: Stage.PREPARING,
    Stage.REGISTERING: Stage.CERTIFYING,
}
_STAGE_PHASES = {Stage.PREPARING: Phase.PREPARE, Stage.REGISTERING: Phase.REGISTER}
_REFUSAL_RESULTS = {
    Verdict.SUPERSEDED: WriteResult.SUPERSEDED,
    Verdict.FROZEN: WriteResult.CLOSED,
    Verdict.OVER_BUDGET: WriteResult.OVER_BUDGET,
    Verdict.ABSTAINING: WriteResult.UNAVAILABLE,
}


class Attempt:
    """Only its creator changes it."""

    signed: SignedVersion
    """Set from `Stage.PREPARING` on."""
    entry: Entry
    """Set in `Stage.REGISTERING`."""

    def __init__(
        self,
        shard: RegisterShard,
        session_ids: tuple[bytes, ...],
        rank: Rank,
        number: int,
        is_automatic: bool = False,
    ) -> None:
        self.session_ids = session_ids
        self.rank = rank
        self.number = number
        self.stage = Stage.NUMBERED
        self.is_automatic = is_automatic
        """As in `SignedVersion`."""
        self.is_live = rank is Rank.MANUAL and not is_automatic
        """Whether an API call waits for it."""
        self.active_session_ids = set(session_ids)
        """The sessions in which it has no result yet."""
        self.nonce = 0
        """Of the current request. The first repeat makes it random, and each further one adds 1."""
        self._first_nonces: dict[bytes, int] = {}
        """Per repeated session, the lowest nonce whose replies count."""
        self._shard = shard
        self._reset_verdicts()

    @classmethod
    def from_entry(cls, shard: RegisterShard, entry: Entry, active_session_ids: set[bytes]) -> "Attempt":
        """Return the second phase of an earlier process's `entry`, without a live call."""
        attempt = cls(shard, entry.signed.session_ids, entry.signed.rank, entry.signed.number)
        attempt.signed, attempt.entry, attempt.active_session_ids = entry.signed, entry, active_session_ids
        attempt.stage, attempt.is_live = Stage.REGISTERING, False
        return attempt

    def enter_stage(self, stage: Stage) -> None:
        if _PREVIOUS_STAGES[stage] is not self.stage or not self.active_session_ids:
            raise LocalUsageError(
                f"an attempt in stage {self.stage.name} with {len(self.active_session_ids)} active sessions "
                f"cannot enter stage {stage.name}"
            )
        self.stage = stage
        self._reset_verdicts()

    def restart_registration(self, session_ids: set[bytes], nonce: int) -> None:
        """Serve new calls to `session_ids`, for which all earlier verdicts are too old."""
        self.active_session_ids |= session_ids
        self.nonce, self.is_live = (self.nonce or nonce) + 1, True
        for session_id in session_ids:
            self._first_nonces[session_id] = self.nonce
            self._answered[session_id], self._weights[session_id] = set(), Counter()

    def count_reply(self, holder: int, reply: Reply, nonce: int = 0) -> None:
        """Count each holder's first final verdict per session. Ignore a reply of another phase."""
        if reply.phase is not _STAGE_PHASES.get(self.stage):
            return
        counted_verdicts = set(_REFUSAL_RESULTS)
        if reply.phase is Phase.REGISTER or reply.is_accepted:
            counted_verdicts.add(Verdict.ACCEPTED)
        for session_id, verdict in zip(self.session_ids, reply.verdicts, strict=True):
            is_current = self._first_nonces.get(session_id, 0) <= nonce <= self.nonce
            if is_current and verdict in counted_verdicts and holder not in self._answered[session_id]:
                self._answered[session_id].add(holder)
                self._weights[session_id][verdict] += self._shard.holder_weights[holder]

    @property
    def can_count(self) -> bool:
        return self.stage is Stage.REGISTERING

    @property
    def is_promised(self) -> bool:
        """Whether the attempt is in its first phase, and a read quorum has promised it."""
        weight = self._weights[self.session_ids[0]][Verdict.ACCEPTED]
        is_preparing = self.stage is Stage.PREPARING and bool(self.active_session_ids)
        return is_preparing and weight >= self._shard.read_quorum

    def list_unanswered_holders(self) -> list[int]:
        """Return the holders to which the request of the current phase is to be sent, or sent again."""
        answered = [self._answered[session_id] for session_id in self.active_session_ids]
        return [
            holder
            for holder in self._shard.holder_weights
            if any(holder not in holders for holders in answered)
        ]

    def find_result(self, session_id: bytes) -> WriteResult | None:
        """Return the result that the counted verdicts imply. Cheaters alone cannot rule out a quorum."""
        weights, shard = self._weights[session_id], self._shard
        possible_weight = len(shard.holders) - (weights.total() - weights[Verdict.ACCEPTED])
        if self.stage is Stage.REGISTERING:
            if weights[Verdict.ACCEPTED] >= shard.write_quorum:
                return WriteResult.COMMITTED
            return WriteResult.UNDECIDED if possible_weight < shard.write_quorum else None
        if possible_weight < shard.read_quorum:
            verdict = max(_REFUSAL_RESULTS, key=weights.__getitem__)
            return (
                _REFUSAL_RESULTS[verdict] if weights[verdict] > shard.fault_bound else WriteResult.UNAVAILABLE
            )
        return None

    def _reset_verdicts(self) -> None:
        self._answered: dict[bytes, set[int]] = {session_id: set() for session_id in self.session_ids}
        self._weights: dict[bytes, Counter[Verdict]] = {
            session_id: Counter() for session_id in self.session_ids
        }
