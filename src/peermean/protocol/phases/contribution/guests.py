"""Runs the four rounds between a guest and the neighbors of its parent.

Both sides use the ordinary `Dealer` and `Holder`, with the guest ID in place of a member's index. Their
messages travel inside a `GuestMessage`. A holder serves the first guest ID of each member.
"""

from collections.abc import Iterable
from typing import Any, cast

import msgspec

from peermean.decoding import decode_peer_data
from peermean.protocol.core.dealers import get_holders, get_member, get_vertex, is_guest
from peermean.protocol.core.step import (
    Callback,
    Context,
    Handlers,
    Message,
    ProtocolViolationError,
    Step,
)
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.phases.contribution import messages
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.messages import Abstention, EntryCertified, GuestMessage

_from_guest_decoder = msgspec.msgpack.Decoder(
    messages.MaskChallenge | messages.Dealing | EntryRequest | EntryCertified | Abstention
)
_to_guest_decoder = msgspec.msgpack.Decoder(
    messages.MaskOffer
    | messages.DealingReceipt
    | messages.DealingCertified
    | messages.EntryReceipt
    | Abstention
)


class _GuestContext:
    """The member's context, except for these attributes."""

    def __init__(self, context: Context, guest_id: int, live_holders: set[int]) -> None:
        self._context = context
        self.own_index = guest_id
        self._live_holders = live_holders
        self.call_when_witnessed = context.call_when_durable

    def __getattr__(self, name: str) -> Any:
        return getattr(self._context, name)

    def is_down(self, peer: int) -> bool:
        return peer not in self._live_holders or self._context.is_down(peer)

    def send(self, peer: int, message: Message) -> None:
        self.multicast((peer,), message)

    def multicast(self, peers: Iterable[int], message: Message) -> None:
        self._context.multicast(peers, GuestMessage(self.own_index, msgspec.msgpack.encode(message)))

    def withdraw(self, message_type: type[Message], peer: int | None = None) -> None:
        """The outbox sees only the envelopes, and keeps them until the instance ends."""


def create_guest_context(context: Context, guest_id: int, live_holders: set[int]) -> Context:
    return cast(Context, _GuestContext(context, guest_id, live_holders))


class GuestRouter(Step):
    """Passes a guest's messages to `handlers`, and calls `on_guest_finished` after its last one."""

    def __init__(self, context: Context, handlers: Handlers, on_guest_finished: Callback) -> None:
        super().__init__(context)
        self.dealer: Dealer | None = None
        """That of this member, if it is a guest."""
        self.finished_guests: set[int] = set()
        self._handlers = handlers
        self._on_guest_finished = on_guest_finished
        self._guest_ids: dict[int, int] = {}

    def get_handlers(self) -> Handlers:
        return {GuestMessage: self._handle_envelope}

    def handle_peer_change(self) -> None:
        if self.dealer is not None:
            self.dealer.handle_peer_change()

    def _handle_envelope(self, sender: int, envelope: GuestMessage) -> None:
        if get_member(self.context.roster, envelope.guest_id) == sender:
            self._handle_guest_message(sender, envelope.guest_id, envelope.body)
        elif self.dealer is not None and envelope.guest_id == self.dealer.context.own_index:
            message = decode_peer_data(envelope.body, _to_guest_decoder, "message to a guest")
            self.dealer.get_handlers()[type(message)](sender, message)

    def _handle_guest_message(self, member: int, guest_id: int, body: bytes) -> None:
        roster, own_index = self.context.roster, self.context.own_index
        holders = get_holders(roster, guest_id) if is_guest(roster, guest_id) else ()
        if not holders or own_index not in (get_vertex(roster, guest_id), *holders):
            raise ProtocolViolationError(f"this member has no part in the dealing of guest {guest_id}")
        if self._guest_ids.setdefault(member, guest_id) != guest_id:
            return
        message = decode_peer_data(body, _from_guest_decoder, "message of a guest")
        self._handlers[type(message)](guest_id, message)
        if isinstance(message, EntryCertified | Abstention):
            self.finished_guests.add(guest_id)
            self._on_guest_finished()
