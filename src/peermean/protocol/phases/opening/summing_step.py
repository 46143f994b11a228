"""The base class of the steps that turn a manifest into totals."""

from collections import Counter, defaultdict
from functools import partial

from peermean.crypto.field import ELEMENT_SIZE
from peermean.protocol.core.frames import encode
from peermean.protocol.core.step import Callback, Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import MIN_UPLINK_BYTES_PER_SECOND, SOURCE_HEDGE_SHARE
from peermean.protocol.manifest.mixing_graph import REPLICA_COUNT, MixingGraph
from peermean.protocol.manifest.model import Manifest

MAX_EARLY_MESSAGES = 128
"""Per sender. An honest one sends a few per dealer or stage."""
MAX_EARLY_BYTES = 16 * 2**20
MAX_ANSWERS = 4
"""Per requester and request. A requester asks again after a restart, which an idle link does not report."""


class SummingStep(Step):
    """It reveals nothing before `start`. Its messages follow from the manifest, so it stores nothing."""

    message_types: tuple[type[Message], ...]
    manifest: Manifest
    graph: MixingGraph

    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self._started_at_seconds: float | None = None
        self._upload_seconds = (
            REPLICA_COUNT * ELEMENT_SIZE * context.layout.length / MIN_UPLINK_BYTES_PER_SECOND
        )
        """How long the slowest supported uplink takes to send one vector to every replica."""
        self._request_counts: Counter[tuple[int, Message]] = Counter()
        self._early_messages: defaultdict[int, list[tuple[Message, int]]] = defaultdict(list)
        """Per sender, each with its encoded size."""

    def get_handlers(self) -> Handlers:
        return dict.fromkeys(self.message_types, self._receive_message)

    def start(self, manifest: Manifest, graph: MixingGraph) -> None:
        self.manifest, self.graph = manifest, graph
        self._started_at_seconds = self.context.get_monotonic_seconds()
        self.replay_messages()

    def handle_message(self, sender: int, message: Message) -> bool:
        """Return False to get `message` again after the next `replay_messages`."""
        raise NotImplementedError

    def admit_request(self, sender: int, request: Message) -> bool:
        """Return whether to answer the valid `request`."""
        self._request_counts[sender, request] += 1
        return self._request_counts[sender, request] <= MAX_ANSWERS

    def replay_messages(self) -> None:
        self.context.call_soon(self._retry_messages)

    def call_after_hedge(self, hedge_count: float, callback: Callback) -> None:
        """A hedge is a round trip plus a share of the time since `start`, so it follows size and load."""
        context = self.context
        assert self._started_at_seconds is not None
        elapsed_seconds = context.get_monotonic_seconds() - self._started_at_seconds
        hedge_seconds = min(SOURCE_HEDGE_SHARE * elapsed_seconds, self._upload_seconds)
        context.call_later(hedge_count * (hedge_seconds + context.get_round_trip_seconds()), callback)

    def call_after_uploads(self, round_trip_count: int, upload_count: int, callback: Callback) -> None:
        wait_for_uploads = partial(self.context.call_later, upload_count * self._upload_seconds, callback)
        self.context.call_after_round_trips(round_trip_count, wait_for_uploads)

    def _retry_messages(self) -> None:
        for sender, items in self._early_messages.items():
            items[:] = [item for item in items if not self._retry_message(sender, item[0])]

    def _retry_message(self, sender: int, message: Message) -> bool:
        try:
            return self.handle_message(sender, message)
        except ProtocolViolationError as error:
            self.context.record_observation(sender, str(error))
            return True

    def _receive_message(self, sender: int, message: Message) -> None:
        if self._started_at_seconds is not None and self.handle_message(sender, message):
            return
        items, size = self._early_messages[sender], len(encode(message))
        if (message, size) not in items:
            if len(items) >= MAX_EARLY_MESSAGES or size + sum(item[1] for item in items) > MAX_EARLY_BYTES:
                raise ProtocolViolationError(f"member {sender} sent too many early messages")
            items.append((message, size))
