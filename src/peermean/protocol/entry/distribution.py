"""A dealer's delivery of one sharing: the shares to the holders, and their receipts to the verifiers.

A share, an offset or a proof is sent again only after a possible loss or on request, never on a timeout
alone: under overload, that would multiply the load.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.sharing.dealer import Dealer
from peermean.crypto.sharing.parameters import GROUP_THRESHOLD, READ_QUORUM, SHARE_COUNT
from peermean.crypto.sharing.receipts import RECEIPT_SIZE, extract_tag
from peermean.crypto.sharing.verifier import Evidence
from peermean.decoding import ProtocolViolationError
from peermean.protocol.core.timeouts import (
    DOWN_ROUND_TRIPS,
    IDLE_ROUND_SECONDS,
    INPUT_CALL_SECONDS,
    MIN_ROUND_TRIP_SECONDS,
    PROBE_INTERVAL_SECONDS,
)
from peermean.protocol.entry.context import EntryContext, estimate_upload_seconds
from peermean.protocol.entry.frames import (
    BUSY_REASON,
    Cause,
    Certify,
    EvidenceRequest,
    Receipt,
    Rejection,
    Share,
)
from peermean.protocol.entry.header import Header, SharingId
from peermean.protocol.liveness.clock import TIMER_PRECISION_SECONDS

MAX_OFFSET_BYTES_PER_FRAME = 8 * 2**20
"""In a `Certify`. The verifier requests the other offsets."""
MIN_RECEIPT_WAIT_SECONDS = MIN_ROUND_TRIP_SECONDS / 4
"""After the 36th receipt, a dealer waits as long again. Each further one saves an offset per verifier."""
MAX_WAIT_FACTOR = 3
"""Times the first 36 receipts' time, for all others. Shares that leave in turn need 1.4 times that."""
MAX_SLOWNESS_FACTOR = 10
"""Of an uplink, against `estimate_upload_seconds`. Latency makes a short sharing look slower."""
MAX_LOAD_SECONDS = INPUT_CALL_SECONDS / 10
"""The most that slow receipts add to a wait, besides the upload. An outage may have delayed them."""
MAX_STALL_SECONDS = INPUT_CALL_SECONDS / 2
"""The most that this member's own stalls add to the time of its sharing. A longer one is a pause."""


@dataclass
class _VerifierState:
    loss_count: int | None = None
    """The channel's count at the last `Certify`, or None if another one is due."""
    has_proof: bool = False
    sent_indexes: set[int] = field(default_factory=set)
    requested_indexes: set[int] = field(default_factory=set)
    request_count: int = 0


class Distribution:
    """`on_complete` is called once a read quorum has given receipts, and the wait for others has ended."""

    def __init__(
        self, context: EntryContext, header: Header, dealer: Dealer, on_complete: Callable[[], None]
    ) -> None:
        self.header = header
        self.sharing_id = SharingId(header.digest, dealer.context.role)
        self.proof = b""
        self.receipts: dict[int, bytes] = {}
        """By share index."""
        self.is_complete = False
        self.quorum_seconds = 0.0
        """The time from the first share until a read quorum had given receipts. It includes short stalls of
        this member, which show the load."""
        self.shard = context.get_shard(header.scope, dealer.context.role)
        self._context = context
        self._dealer = dealer
        self._on_complete = on_complete
        self._fingerprints = dealer.compute_joint_fingerprints(header.create_statement(context.roster))
        self._offset_indexes = set(dealer.offsets)
        self._offset_bytes = ELEMENT_SIZE * sum(dealer.context.column_counts)
        self._stream_holders = {
            holder
            for holder, indexes in self.shard.share_indexes.items()
            if set(indexes).issubset(dealer.commitment.stream_indexes)
        }
        # A busy holder can look absent. Unless it has only streams, its receipt saves 6 offsets.
        self._awaited_holders = self.shard.share_indexes.keys() - filter(
            context.is_absent, self._stream_holders
        )
        self._share_loss_counts: dict[int, int] = {}
        self._answer_times: dict[int, float] = {}
        """By share index, of the first receipt or rejection, the earliest first."""
        self._verifiers: dict[int, _VerifierState] = {}
        self.started_at_seconds = context.services.clock.get_seconds()
        self._receipt_at_seconds = self.started_at_seconds
        """Of the latest one from the read quorum on."""
        self._started_at_monotonic_seconds = context.services.host.get_monotonic_seconds()
        self._probes_at_seconds = self.started_at_seconds + IDLE_ROUND_SECONDS
        """When the holders without a receipt are next asked about losses that only they have seen."""

    def send_frames(self, verifiers: Iterable[int] = ()) -> None:
        """Send what is due, and a `Certify` to `verifiers`. They request whatever they still lack."""
        loss_counts, clock = self._context.channel.loss_counts, self._context.services.clock
        for verifier in verifiers:
            self._verifiers.setdefault(verifier, _VerifierState()).loss_count = None
        needs_receipts = not (self.is_complete and self._verifiers)
        if is_overdue := needs_receipts and clock.get_seconds() >= self._probes_at_seconds:
            self._probes_at_seconds = clock.get_seconds() + PROBE_INTERVAL_SECONDS
        for holder, indexes in self.shard.share_indexes.items():
            if indexes[0] in self.receipts:
                continue
            if self._share_loss_counts.get(holder) != loss_counts[holder]:
                self._share_loss_counts[holder] = loss_counts[holder]
                self._send_share(holder, indexes)
            elif is_overdue:
                self._context.channel.offer_key(holder, needs_reply=True)
        for verifier, state in self._verifiers.items():
            if self.is_complete and state.loss_count != loss_counts[verifier]:
                self._send_evidence(verifier, state)

    def find_answer_time(self, index_count: int) -> float | None:
        """Return the clock's time at which the holders of `index_count` share indexes had answered."""
        return next(islice(self._answer_times.values(), index_count - 1, None), None)

    def handle_receipt(self, holder: int, receipt: Receipt) -> None:
        if tuple(receipt.tags) != self.shard.share_indexes.get(holder) or any(
            len(tags) != RECEIPT_SIZE for tags in receipt.tags.values()
        ):
            raise ProtocolViolationError(f"a receipt must have {RECEIPT_SIZE} bytes per own share index")
        had_quorum = len(self.receipts) >= READ_QUORUM
        self.receipts.update(receipt.tags)
        self._record_answer(holder)
        self._awaited_holders.discard(holder)
        if len(self.receipts) < READ_QUORUM:
            return
        self._receipt_at_seconds = self._context.services.clock.get_seconds()
        if not had_quorum:
            self._handle_quorum()
        if self._awaited_holders <= self._stream_holders & self._context.probes.unanswered_holders:
            self._complete_receipts()
        elif not had_quorum:
            self._await_receipts(self._receipt_at_seconds - self.started_at_seconds)

    def handle_evidence_request(self, verifier: int, request: EvidenceRequest) -> None:
        """Answer a verifier's first request at once, and later ones with the next `send_frames`."""
        if state := self._verifiers.get(verifier):
            state.requested_indexes = self._offset_indexes.intersection(request.offset_indexes[:SHARE_COUNT])
            state.has_proof = not request.needs_proof
            state.loss_count = None
            state.request_count += 1
            if state.request_count == 1 and self.is_complete:
                self._send_evidence(verifier, state)

    def handle_rejection(self, peer: int, rejection: Rejection) -> None:
        self._record_answer(peer)
        if rejection.cause is not Cause.UNAVAILABLE:
            return
        if rejection.frame_name == Share.__name__:
            self._share_loss_counts.pop(peer, None)
        elif peer in self._verifiers:
            self._verifiers[peer] = _VerifierState(request_count=1)

    def _record_answer(self, holder: int) -> None:
        for index in self.shard.share_indexes.get(holder, ()):
            self._answer_times.setdefault(index, self._context.services.clock.get_seconds())

    def _handle_quorum(self) -> None:
        clock = self._context.services.clock
        seconds = clock.get_seconds() - self.started_at_seconds
        with_stalls = self._context.services.host.get_monotonic_seconds() - self._started_at_monotonic_seconds
        self.quorum_seconds = max(seconds, min(with_stalls, MAX_STALL_SECONDS))
        upload_seconds = estimate_upload_seconds(SHARE_COUNT * self._offset_bytes)
        self._context.upload_time_share = min(seconds / upload_seconds, 1.0)

    def _await_receipts(self, quorum_seconds: float) -> None:
        """Wait until no receipt has come for as long as the missing offsets would take to the verifiers.

        A holder that has answered its probe also gets `quorum_seconds` again, within `MAX_LOAD_SECONDS`.
        """
        clock, quorum_at_seconds = self._context.services.clock, self.started_at_seconds + quorum_seconds
        due_seconds = self._receipt_at_seconds + self._estimate_offset_seconds()
        if not self._awaited_holders <= self._context.probes.unanswered_holders:
            min_seconds = min(max(quorum_seconds, MIN_RECEIPT_WAIT_SECONDS), MAX_LOAD_SECONDS)
            due_seconds = max(due_seconds, quorum_at_seconds + min_seconds)
        due_seconds = min(
            due_seconds, quorum_at_seconds + MAX_LOAD_SECONDS + MAX_WAIT_FACTOR * quorum_seconds
        )
        remaining_seconds = due_seconds - clock.get_seconds()
        if self.is_complete or remaining_seconds <= TIMER_PRECISION_SECONDS:
            self._complete_receipts()
        else:  # A further receipt can also shorten the wait.
            delay_seconds = min(remaining_seconds, max(quorum_seconds / 4, MIN_RECEIPT_WAIT_SECONDS))
            clock.call_later(delay_seconds, partial(self._await_receipts, quorum_seconds))

    def _estimate_offset_seconds(self) -> float:
        """Return the upload of the awaited holders' offsets to the verifiers, at the rate observed so far."""
        clock, elapsed_seconds = (
            self._context.services.clock,
            self._receipt_at_seconds - self.started_at_seconds,
        )
        offset_count = GROUP_THRESHOLD * self.shard.count_share_indexes(
            self._awaited_holders - self._stream_holders
        )
        confirmed_count = len(self.receipts.keys() - self._dealer.commitment.stream_indexes)
        upload_seconds = estimate_upload_seconds(offset_count * self._offset_bytes)
        seconds = min(elapsed_seconds * offset_count / confirmed_count, MAX_SLOWNESS_FACTOR * upload_seconds)
        if upload_seconds > clock.round_trip_seconds:  # On a fast uplink, the verifiers still store them.
            return max(seconds, min(upload_seconds, DOWN_ROUND_TRIPS * clock.round_trip_seconds))
        return seconds

    def _complete_receipts(self) -> None:
        if not self.is_complete:
            self.is_complete = True
            self._on_complete()

    def _send_share(self, holder: int, indexes: Iterable[int]) -> None:
        offsets = {index: self._dealer.offsets[index] for index in indexes}
        commitment, paths = self._dealer.abridge_commitment(offsets)
        share = Share(self.header, self.sharing_id.role, commitment, self._fingerprints, offsets, paths)
        self._context.silent_holders.setdefault(holder, self._context.services.clock.count_round_trips())
        self._context.channel.send_encrypted(holder, share)

    def _send_evidence(self, verifier: int, state: _VerifierState) -> None:
        verifier_index = self._context.get_verifier_shard(self.header.scope).share_indexes[verifier][0]
        tags = {index: extract_tag(receipt, verifier_index) for index, receipt in self.receipts.items()}
        indexes = self._offset_indexes - self.receipts.keys() - state.sent_indexes | state.requested_indexes
        max_count = max(MAX_OFFSET_BYTES_PER_FRAME // self._offset_bytes, 1)
        deferred_indexes = sorted(indexes.difference(self._dealer.commitment.stream_indexes))[max_count:]
        offsets = {
            index: self._dealer.offsets[index] for index in sorted(indexes.difference(deferred_indexes))
        }
        prekeys = self._dealer.context.prekeys
        frame = Certify(
            self.header,
            self.sharing_id.role,
            self._dealer.commitment,
            Evidence(self._fingerprints, tags, offsets),
            b"" if state.has_proof else self.proof,
            tuple(dict.fromkeys(prekeys[index].bundle for index in offsets if index in prekeys)),
        )
        state.sent_indexes.update(offsets)
        state.requested_indexes, state.has_proof = set(), True
        state.loss_count = self._context.channel.loss_counts[verifier]
        self._context.channel.send_encrypted(verifier, frame)


class Distributions(dict[SharingId, Distribution]):
    """Routes the answers to one member's running distributions. Whoever adds one also removes it."""

    def __init__(self, context: EntryContext) -> None:
        super().__init__()
        self.busy_listeners: dict[tuple[int, bytes], Callable[[], None]] = {}
        """By the issuer and the ID of an own mask request. Each is called when that issuer is busy."""
        self._context = context

    def start_distribution(
        self, header: Header, dealer: Dealer, on_complete: Callable[[], None]
    ) -> Distribution:
        def call_unless_removed() -> None:
            if (
                sharing_id in self
            ):  # A reference to the distribution would keep its secrets until a collection.
                on_complete()

        sharing_id = SharingId(header.digest, dealer.context.role)
        distribution = self[sharing_id] = Distribution(self._context, header, dealer, call_unless_removed)
        distribution.send_frames()
        return distribution

    def handle_receipt(self, holder: int, receipt: Receipt) -> None:
        self._context.silent_holders.pop(holder, None)
        self._context.probes.record_answer(holder)
        if distribution := self.get(receipt.sharing_id):
            distribution.handle_receipt(holder, receipt)

    def handle_evidence_request(self, verifier: int, request: EvidenceRequest) -> None:
        if distribution := self.get(request.sharing_id):
            distribution.handle_evidence_request(verifier, request)

    def handle_rejection(self, peer: int, rejection: Rejection) -> None:
        if rejection.reason == BUSY_REASON and (
            listener := self.busy_listeners.get((peer, rejection.subject))
        ):
            listener()
        for sharing_id, distribution in self.items():
            if sharing_id.version_digest == rejection.subject:
                distribution.handle_rejection(peer, rejection)
