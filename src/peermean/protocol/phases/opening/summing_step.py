"""The base class of the steps that turn a manifest into totals."""

from collections import Counter
from functools import partial

from peermean.protocol.core.step import Callback, Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import MAX_SOURCE_HEDGE_SECONDS, SOURCE_HEDGE_SHARE
from peermean.protocol.delivery.early_messages import MAX_BYTES_PER_SENDER, EarlyMessageBuffer
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.manifest.model import Manifest

MAX_EARLY_MESSAGES = 128
"""Per sender. An honest one sends a few per dealer or stage."""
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
        self._request_counts: Counter[tuple[int, Message]] = Counter()
        self._early_messages: EarlyMessageBuffer[Message] = EarlyMessageBuffer(
            MAX_EARLY_MESSAGES, MAX_BYTES_PER_SENDER
        )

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
        self.context.call_soon(partial(self._early_messages.remove_messages, self._replay_message))

    def call_after_hedge(self, round_trip_count: float, callback: Callback) -> None:
        """Wait for the round trips plus a share of the time since `start`, which grows with size and load."""
        context = self.context
        assert self._started_at_seconds is not None
        elapsed_seconds = context.get_monotonic_seconds() - self._started_at_seconds
        hedge_seconds = min(SOURCE_HEDGE_SHARE * elapsed_seconds, MAX_SOURCE_HEDGE_SECONDS)
        context.call_later(hedge_seconds + round_trip_count * context.get_round_trip_seconds(), callback)

    def _replay_message(self, sender: int, message: Message) -> bool:
        try:
            return self.handle_message(sender, message)
        except ProtocolViolationError as error:
            self.context.record_observation(sender, str(error))
            return True

    def _receive_message(self, sender: int, message: Message) -> None:
        if self._started_at_seconds is None or not self.handle_message(sender, message):
            self._early_messages.add_message(sender, message)
