"""Messages that a step cannot evaluate yet, with a quota per sender."""

from collections import Counter

import msgspec

from peermean.protocol.core.step import Context, Handlers, Message, ProtocolViolationError

MAX_MESSAGES_PER_SENDER = 1024
MAX_BYTES_PER_SENDER = 16 * 2**20


class Backlog:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._messages: dict[int, list[Message]] = {}
        self._byte_counts: Counter[int] = Counter()

    def add_message(self, sender: int, message: Message) -> None:
        messages = self._messages.setdefault(sender, [])
        if message in messages:
            return
        byte_count = self._byte_counts[sender] + len(msgspec.msgpack.encode(message))
        if len(messages) >= MAX_MESSAGES_PER_SENDER or byte_count > MAX_BYTES_PER_SENDER:
            raise ProtocolViolationError(f"member {sender} sent too many early messages")
        messages.append(message)
        self._byte_counts[sender] = byte_count

    def replay_messages(self, handlers: Handlers) -> None:
        """Pass each message to its handler, which may add it again."""
        pending, self._messages = self._messages, {}
        self._byte_counts.clear()
        for sender, messages in pending.items():
            for message in messages:
                try:
                    handlers[type(message)](sender, message)
                except ProtocolViolationError as error:
                    self._context.record_observation(sender, f"sent an invalid opening: {error}")


def require_neighborhood(context: Context, vertex: int, sender: int) -> None:
    """Raise unless `sender` and this member are each `vertex` or one of its neighbors."""
    if not 0 <= vertex < context.roster.member_count:
        raise ProtocolViolationError(f"vertex {vertex} is not a member")
    if not {sender, context.own_index} <= {vertex, *context.roster.neighbors[vertex]}:
        raise ProtocolViolationError(f"member {sender} shares no dealing of vertex {vertex} with this member")
