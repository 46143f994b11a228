"""Messages that their receiver cannot evaluate yet, with a quota per sender."""

from collections import Counter
from collections.abc import Callable
from typing import Generic, TypeVar

import msgspec

from peermean.protocol.core.step import Context, ProtocolViolationError

MAX_MESSAGES_PER_SENDER = 1024
MAX_BYTES_PER_SENDER = 16 * 2**20

Item = TypeVar("Item")


class EarlyMessageBuffer(Generic[Item]):
    """Keeps each distinct message once. `max_bytes` is None where the caller bounds a message's size.

    A message past its sender's quota is a violation. With `evicts_oldest`, it replaces the sender's oldest.
    """

    def __init__(
        self,
        max_count: int = MAX_MESSAGES_PER_SENDER,
        max_bytes: int | None = None,
        evicts_oldest: bool = False,
    ) -> None:
        self._max_count = max_count
        self._max_bytes = max_bytes
        self._evicts_oldest = evicts_oldest
        self._messages: dict[int, list[Item]] = {}
        self._byte_counts: Counter[int] = Counter()

    def add_message(self, sender: int, message: Item) -> None:
        messages = self._messages.setdefault(sender, [])
        if message in messages:
            return
        if len(messages) >= self._max_count:
            if not self._evicts_oldest:
                raise ProtocolViolationError(f"member {sender} sent too many early messages")
            del messages[0]
        if self._max_bytes is not None:
            byte_count = self._byte_counts[sender] + len(msgspec.msgpack.encode(message))
            if byte_count > self._max_bytes:
                raise ProtocolViolationError(f"member {sender} sent too many early messages")
            self._byte_counts[sender] = byte_count
        messages.append(message)

    def pop_messages(self, sender: int | None = None) -> list[tuple[int, Item]]:
        """Remove and return the messages of `sender`, or of everyone, each with its sender."""
        popped = []
        for peer in list(self._messages) if sender is None else [sender]:
            del self._byte_counts[peer]
            popped += [(peer, message) for message in self._messages.pop(peer, ())]
        return popped

    def remove_messages(self, is_handled: Callable[[int, Item], bool]) -> None:
        """Offer each message to `is_handled`. The others stay, without being compared or encoded again."""
        for sender, messages in self._messages.items():
            for message in list(messages):
                if is_handled(sender, message):
                    messages.remove(message)
                    self._byte_counts[sender] -= len(msgspec.msgpack.encode(message))

    def replay_messages(self, context: Context, handler: Callable[[int, Item], None], subject: str) -> None:
        """Pass each message to `handler`, which may add it again, and record violations as observations."""
        for sender, message in self.pop_messages():
            try:
                handler(sender, message)
            except ProtocolViolationError as error:
                context.record_observation(sender, f"sent an invalid {subject}: {error}")
