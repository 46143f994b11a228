"""The neighbor filter: W-MSR over the copies that the replicas of a vertex send.

Honest copies are equal, so discarding the F highest and the F lowest of 2F + 1 copies leaves the true state.
The filter accepts a state only if 2F + 1 copies are equal, which also stops 2F cheaters. Digests decide that,
so one replica sends the vector, and another one does on request.

It asks the next vertex that has the state as well, and finally has the state recomputed, in these cases:

- So many replicas differ or fail probes that 2F + 1 equal copies cannot arrive.
- F + 1 replicas have answered, so an honest one has, and a hedge has passed.
- A long timeout has passed.

No short timer runs while a vertex only waits for its own inputs, so one delay causes no cascade of requests.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

from blake3 import blake3

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.certificates import RECEIPT_THRESHOLD
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import ANSWER_ROUND_TRIPS, FETCH_ROUND_TRIPS, SOURCE_ROUND_TRIPS
from peermean.protocol.delivery.fetcher import Fetcher
from peermean.protocol.manifest.mixing_graph import REPLICA_COUNT
from peermean.protocol.phases.mixing.messages import MixingState, StateDigest, StateKey, StateRequest
from peermean.protocol.phases.opening.summing_step import SummingStep

LONG_TIMEOUT_FACTOR = 8
"""The long timeout allows this many times `FETCH_ROUND_TRIPS`, and as many uploads in sequence."""


def hash_state(payload: bytes) -> bytes:
    return blake3(payload).digest()


class StateFilter:
    """Calls `on_state` with the true state. `on_failure` may precede that, if all `vertices` fail."""

    def __init__(
        self,
        step: SummingStep,
        key: StateKey,
        vertices: Sequence[int],
        on_state: Callable[[bytes], None],
        on_failure: Callback,
    ) -> None:
        self.is_active = True
        self._step = step
        self._context = step.context
        self._key = key
        self._replica_sets = [step.graph.list_senders(vertex, step.context.own_index) for vertex in vertices]
        self._payload_sender: int | None = self._replica_sets[0][0]
        """The replica whose payload should arrive without a request."""
        self._on_state = on_state
        self._on_failure = on_failure
        self._attempt = 0
        self._is_probing = False
        self._digests: dict[int, bytes] = {}
        self._payloads: dict[int, tuple[bytes, bytes]] = {}
        """By sender, with their digests."""
        self._accepted_digest: bytes | None = None

    def start(self, needs_requests: bool) -> None:
        """Await the current vertex."""
        context, abandon = self._context, partial(self._abandon_vertex, self._attempt)
        if needs_requests:
            self._payload_sender = None
            context.multicast(self._replica_sets[self._attempt], StateRequest(self._key, False))
        context.call_after_round_trips(FETCH_ROUND_TRIPS, self._start_probing)
        self._step.call_after_uploads(LONG_TIMEOUT_FACTOR * FETCH_ROUND_TRIPS, LONG_TIMEOUT_FACTOR, abandon)
        self.check_progress()

    def stop(self) -> None:
        self.is_active = False
        self._payloads.clear()

    def add_message(self, sender: int, message: StateDigest | MixingState) -> None:
        if not any(sender in replicas for replicas in self._replica_sets):
            return
        if isinstance(message, StateDigest) and sender not in self._digests:
            self._digests[sender] = message.digest[:DIGEST_SIZE]
            self.check_progress()
        elif isinstance(message, MixingState) and self.is_active and sender not in self._payloads:
            self._payloads[sender] = (hash_state(message.payload), message.payload)
        if self._accepted_digest is not None:
            self._apply_verdict()

    def check_progress(self) -> None:
        if not self.is_active or self._accepted_digest is not None:
            return
        # Each vertex is counted by itself, because the cheaters of several could add up to the threshold.
        for attempt, replicas in enumerate(self._replica_sets):
            silent_replicas = [replica for replica in replicas if replica not in self._digests]
            counts = Counter(self._digests[replica] for replica in replicas if replica in self._digests)
            digest, count = counts.most_common(1)[0] if counts else (b"", 0)
            if count >= RECEIPT_THRESHOLD:
                self._accept_digest(digest, replicas)
                return
            if attempt != self._attempt:
                continue
            has_honest_answer = counts.total() > FAULT_BOUND
            is_failed = self._context.is_suspected if has_honest_answer else self._context.is_down
            failed_count = sum(map(is_failed, silent_replicas)) if self._is_probing else 0
            if count + len(silent_replicas) - failed_count < RECEIPT_THRESHOLD:
                self._context.call_soon(partial(self._abandon_vertex, attempt))
            elif has_honest_answer:
                self._context.call_after_round_trips(SOURCE_ROUND_TRIPS / 2, self._start_probing)
                self._step.call_after_hedge(ANSWER_ROUND_TRIPS / 2, partial(self._abandon_vertex, attempt))

    def _start_probing(self) -> None:
        if not self._is_probing:
            self._is_probing = True
            self.check_progress()

    def _abandon_vertex(self, attempt: int) -> None:
        if self.is_active and self._accepted_digest is None and attempt == self._attempt:
            self._attempt += 1
            if self._attempt < len(self._replica_sets):
                self.start(needs_requests=True)
            else:
                self._on_failure()

    def _accept_digest(self, digest: bytes, replicas: tuple[int, ...]) -> None:
        self._accepted_digest = digest
        self._apply_verdict()
        if not self.is_active:
            return
        sources = [peer for peer in (*replicas[1:], replicas[0]) if self._digests.get(peer) == digest]
        if self._payload_sender in sources:
            self._step.call_after_hedge(SOURCE_ROUND_TRIPS, partial(self._fetch_payload, sources))
        elif self._payload_sender is None or self._payload_sender in self._digests:
            self._fetch_payload(sources)
        else:
            self._step.call_after_hedge(SOURCE_ROUND_TRIPS / 4, partial(self._fetch_payload, sources))

    def _fetch_payload(self, sources: list[int]) -> None:
        def choose_sources(attempt: int) -> list[int]:
            if self.is_active and attempt == REPLICA_COUNT:
                self._on_failure()  # All sources may have stopped after their digests.
            return sources[: attempt + 1] if self.is_active else []

        send_request = partial(self._context.multicast, message=StateRequest(self._key, True))
        Fetcher(
            self._step.call_after_hedge, SOURCE_ROUND_TRIPS, choose_sources, send_request, REPLICA_COUNT + 1
        ).start()

    def _apply_verdict(self) -> None:
        """Note the senders of other copies, and deliver the true one if it has arrived."""
        payloads = dict(self._payloads.values())
        digests = [*self._digests.items(), *((sender, item[0]) for sender, item in self._payloads.items())]
        for sender, digest in digests:
            if digest != self._accepted_digest:
                self._context.record_observation(sender, "sent a mixing state that the filter discarded")
        if self._accepted_digest in payloads:
            self.stop()
            self._on_state(payloads[self._accepted_digest])
