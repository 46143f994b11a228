"""The delivery of frames to the steps that share one context: those of a slot, or of a result run."""

import operator
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import reduce
from typing import Any

import msgspec

from peermean.decoding import decode_peer_data
from peermean.protocol.consensus import messages as consensus_messages
from peermean.protocol.core.frames import (
    Direct,
    Gossip,
    GossipOffer,
    GossipRequest,
    InstanceFrame,
    Poll,
    Relayed,
)
from peermean.protocol.core.step import Message, Step
from peermean.protocol.delivery.compression import CompressedMessage
from peermean.protocol.instance.certificate import ResultAnnouncement
from peermean.protocol.instance.context import InstanceContext

MESSAGE_TYPES: tuple[type[Message], ...] = (*consensus_messages.MESSAGE_TYPES, ResultAnnouncement)
MAX_RESENDS_PER_PEER = 16

_MESSAGE_FRAMES = (Direct, Relayed)
_message_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
    reduce(operator.or_, (*MESSAGE_TYPES, CompressedMessage))
)


def decode_message(body: msgspec.Raw | bytes) -> Message:
    message = decode_peer_data(body, _message_decoder, "message")
    if isinstance(message, CompressedMessage):  # A nested one has no handler.
        return decode_peer_data(message.decompress(), _message_decoder, "message")
    return message


class Endpoint:
    def __init__(self, context: InstanceContext) -> None:
        self.context = context
        self._steps: list[Step] = []
        self._handlers: defaultdict[type[Message], list[Callable[[int, Any], None]]] = defaultdict(list)
        self._resend_counts: Counter[int] = Counter()
        self._is_peer_change_queued = False

    def handle_frame(self, peer: int, frame: InstanceFrame | Relayed) -> None:
        broadcaster = self.context.broadcaster
        if isinstance(frame, _MESSAGE_FRAMES):
            self.dispatch(peer, decode_message(frame.body))
        elif isinstance(frame, Gossip):
            if broadcaster.accept_gossip(peer, frame):
                self.dispatch(peer, decode_message(frame.body))
        elif isinstance(frame, GossipOffer):
            broadcaster.handle_offer(peer, frame)
        elif isinstance(frame, GossipRequest):
            broadcaster.handle_request(peer, frame)
        elif isinstance(frame, Poll):
            self.context.handle_poll(peer)
        elif self._resend_counts[peer] < MAX_RESENDS_PER_PEER:
            self._resend_counts[peer] += 1
            self.context.outbox.rewind(peer)
            self.context.outbox.flush(peer)

    def dispatch(self, sender: int, message: Message) -> None:
        for handler in self._handlers.get(type(message), ()):
            handler(sender, message)

    def handle_peer_change(self, peer: int) -> None:
        self.context.outbox.flush(peer)
        if not self._is_peer_change_queued:
            self._is_peer_change_queued = True
            self.context.call_soon(self._notify_peer_change)

    def list_awaited_peers(self) -> list[int]:
        peers = {peer for step in self._steps for peer in step.list_awaited_peers()}
        return sorted(peers - {self.context.own_index})

    def describe_delay(self) -> str | None:
        return next(filter(None, (step.describe_delay() for step in self._steps)), None)

    def list_missing_members(self) -> list[int]:
        return [member for step in self._steps for member in step.list_missing_members()]

    def _notify_peer_change(self) -> None:
        self._is_peer_change_queued = False
        self.context.broadcaster.handle_peer_change()
        for step in list(self._steps):
            step.handle_peer_change()

    def _add_steps(self, *steps: Step) -> None:
        self._steps.extend(steps)
        for step in steps:
            for message_type, handler in step.get_handlers().items():
                self._handlers[message_type].append(handler)
