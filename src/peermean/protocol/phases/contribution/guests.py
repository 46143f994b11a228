"""Runs the four rounds between a guest and the neighbors of its parent.

Both sides use the ordinary `Dealer` and `Holder`, with the guest ID in place of a member's index. Their
messages travel inside a `GuestMessage`. A holder serves the first guest ID of each member and parent.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import Any, cast

import msgspec

from peermean.decoding import decode_peer_data
from peermean.protocol.core.dealers import (
    get_holders,
    get_linked_holders,
    get_member,
    get_parents,
    get_vertex,
    is_guest,
    remove_nonce,
)
from peermean.protocol.core.step import (
    Context,
    Handlers,
    Message,
    ProtocolViolationError,
    Step,
)
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.phases.contribution import messages
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.messages import (
    Abstention,
    EntryCertified,
    GuestMessage,
    HolderQuery,
    HolderReply,
)

_from_guest_decoder = msgspec.msgpack.Decoder(
    messages.MaskRequest
    | messages.MaskChallenge
    | messages.Dealing
    | EntryRequest
    | EntryCertified
    | Abstention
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

    def __init__(self, context: Context, guest_id: int, live_holders: Collection[int]) -> None:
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
        if isinstance(message, EntryRequest):
            roster, member = self._context.roster, self._context.own_index
            signers = get_linked_holders(roster, member, get_vertex(roster, self.own_index))
            peers = [peer for peer in peers if peer in signers]
        self._context.multicast(peers, GuestMessage(self.own_index, msgspec.msgpack.encode(message)))

    def withdraw(self, message_type: type[Message], peer: int | None = None) -> None:
        """The outbox sees only the envelopes, and keeps them until the instance ends."""


def create_guest_context(context: Context, guest_id: int, live_holders: Collection[int]) -> Context:
    return cast(Context, _GuestContext(context, guest_id, live_holders))


class GuestRouter(Step):
    """Passes the messages of guests to `handlers`, and those for this member to its `guest_dealers`."""

    def __init__(
        self, context: Context, handlers: Handlers, own_dealer: Dealer, guest_dealers: Mapping[int, Dealer]
    ) -> None:
        super().__init__(context)
        self._handlers = handlers
        self._own_dealer = own_dealer
        self._guest_dealers = guest_dealers
        self._guest_ids: dict[int, int] = {}
        self._querying_members: set[int] = set()
        self._is_started = False

    def get_handlers(self) -> Handlers:
        return {HolderQuery: self._handle_query, GuestMessage: self._handle_envelope}

    def start(self) -> None:
        """Answer queries, now that this member knows whether it deals."""
        self._is_started = True
        self._send_replies(sorted(self._querying_members))

    def _send_replies(self, members: Iterable[int]) -> None:
        for member in members:
            self.context.send(member, HolderReply(self._own_dealer.has_spare_mask))

    def _handle_query(self, sender: int, _message: HolderQuery) -> None:
        if set(self.context.neighbors).isdisjoint(get_parents(self.context.roster, sender)):
            raise ProtocolViolationError(f"this member has no part in a dealing of member {sender}")
        if sender not in self._querying_members:
            self._querying_members.add(sender)
            self._send_replies([sender] * self._is_started)

    def _handle_envelope(self, sender: int, envelope: GuestMessage) -> None:
        if get_member(self.context.roster, envelope.guest_id) == sender:
            self._handle_guest_message(sender, envelope.guest_id, envelope.body)
        elif dealer := self._guest_dealers.get(envelope.guest_id):
            message = decode_peer_data(envelope.body, _to_guest_decoder, "message to a guest")
            dealer.get_handlers()[type(message)](sender, message)

    def _handle_guest_message(self, member: int, guest_id: int, body: bytes) -> None:
        roster, own_index = self.context.roster, self.context.own_index
        is_allowed = is_guest(roster, guest_id) and get_vertex(roster, guest_id) in get_parents(
            roster, member
        )
        if not is_allowed or own_index not in get_holders(roster, guest_id) + roster.neighbors[member]:
            raise ProtocolViolationError(f"this member has no part in the dealing of guest {guest_id}")
        if self._guest_ids.setdefault(remove_nonce(roster, guest_id), guest_id) == guest_id:
            message = decode_peer_data(body, _from_guest_decoder, "message of a guest")
            self._handlers[type(message)](guest_id, message)
