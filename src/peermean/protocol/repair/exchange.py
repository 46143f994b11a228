"""The keyed requests and replies of the repair and the snapshots, with a budget for each requesting peer."""

from collections import Counter
from collections.abc import Callable
from enum import IntEnum
from typing import Any, NamedTuple

import msgspec

from peermean.crypto.hashing import DIGEST_SIZE
from peermean.crypto.sharing.commitment import Role
from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.delivery.keyed_fetcher import KeyedFetcher
from peermean.protocol.entry.context import EntryContext

MAX_KEYS_PER_FRAME = 256
MAX_SERVED_BYTES_PER_ROUND = 2**20
"""Per peer. The last reply may exceed it."""
LOOKUP_COST_BYTES = 2**9


class Kind(IntEnum):
    INVENTORY = 0
    ENTRY = 1
    LANE_MASK = 2
    DISCLOSURE = 3
    TABLE = 4
    TABLE_ROW = 5
    VERSION_LIST = 6
    BLINDING = 7
    BLINDED_SHARES = 8
    MISSING_DEALERS = 9


class FetchKey(NamedTuple):
    """Each kind uses the fields that it needs."""

    kind: Kind
    session_id: bytes
    shard_index: int
    digest: bytes = b""
    member: int = 0
    role: Role = Role.INPUT


class FetchRequest(BaseFrame, tag=230, frozen=True):
    items: tuple[tuple[FetchKey, bytes], ...]
    """Each key with the result of `Provider.build_argument`."""


class FetchReply(BaseFrame, tag=231, frozen=True):
    items: tuple[tuple[FetchKey, bytes], ...]
    """The keys that the sender can serve, each with its encoded value."""


class Provider(NamedTuple):
    """Both ends of one kind. The callbacks get only keys of open sessions and existing shards."""

    value_type: Any
    serve_value: Callable[[int, FetchKey, bytes], object]
    """Gets the peer, the key and the argument. Returns None if the value is unknown or not for that peer."""
    consume_value: Callable[[int, FetchKey, Any], bool]
    """Validates a peer's value, and returns whether the fetch is complete."""
    build_argument: Callable[[FetchKey], bytes] = lambda key: b""
    is_secret: bool = False
    cost_bytes: int = LOOKUP_COST_BYTES
    """What a request is charged besides its argument and its reply."""


class Exchange:
    def __init__(self, context: EntryContext) -> None:
        services = self._services = context.services
        self.fetcher = KeyedFetcher(
            services.host, services.clock, services.delivery_tracker, services.can_reach, self._send_request
        )
        self.providers: dict[Kind, Provider] = {}
        self._context = context
        self._decoders: dict[Kind, msgspec.msgpack.Decoder[Any]] = {}
        self._served_bytes: Counter[int] = Counter()
        context.channel.add_handlers({FetchReply: self.handle_reply})

    def add_provider(self, kind: Kind, provider: Provider) -> None:
        self.providers[kind] = provider
        self._decoders[kind] = msgspec.msgpack.Decoder(provider.value_type)

    def is_holder(self, member: int, shard_index: int) -> bool:
        return member in self._context.roster.shard_assignment.shards[shard_index].share_indexes

    def list_other_holders(self, shard_index: int) -> list[int]:
        holders = self._context.roster.shard_assignment.shards[shard_index].share_indexes
        return self.rotate_sources([holder for holder in holders if holder != self._services.own_index])

    def rotate_sources(self, sources: list[int]) -> list[int]:
        """Return `sources` in an order that depends on this member, which spreads the requests."""
        start = self._services.own_index % len(sources)
        return sources[start:] + sources[:start]

    def handle_round(self) -> None:
        self._served_bytes.clear()
        self.fetcher.send_due_requests()

    def handle_request(self, peer: int, request: FetchRequest) -> None:
        if len(request.items) > MAX_KEYS_PER_FRAME:
            raise ProtocolViolationError(f"a fetch request has more than {MAX_KEYS_PER_FRAME} keys")
        shard_indexes = range(len(self._context.roster.shard_assignment.shards))
        items = []
        for key, argument in request.items:
            if key.shard_index not in shard_indexes or len(key.digest) > DIGEST_SIZE:
                raise ProtocolViolationError("a fetch key has an invalid shard_index or digest")
            if self._served_bytes[peer] >= MAX_SERVED_BYTES_PER_ROUND:
                self._services.counters["repair_throttled_requests"] += 1
                break
            provider = self.providers[key.kind]
            self._served_bytes[peer] += provider.cost_bytes + len(argument)
            if key.session_id not in self._context.sessions:
                continue
            if (value := provider.serve_value(peer, key, argument)) is not None:
                data = msgspec.msgpack.encode(value)
                self._served_bytes[peer] += len(data)
                items.append((key, data))
        self._send_reply(peer, items)

    def send_value(self, peer: int, key: FetchKey, value: object) -> None:
        """Answer a request for which `Provider.serve_value` has returned None."""
        self._send_reply(peer, [(key, msgspec.msgpack.encode(value))])

    def handle_reply(self, peer: int, reply: FetchReply) -> None:
        for key, data in reply.items[:MAX_KEYS_PER_FRAME]:
            if self.fetcher.accept_reply(peer, key):
                value = decode_peer_data(data, self._decoders[key.kind], "fetched value")
                if self.providers[key.kind].consume_value(peer, key, value):
                    self.fetcher.cancel_key(key)
                    self._services.counters[f"fetched_{key.kind.name.lower()}"] += 1

    def _send_reply(self, peer: int, items: list[tuple[FetchKey, bytes]]) -> None:
        if any(self.providers[key.kind].is_secret for key, _ in items):
            self._context.channel.send_encrypted(peer, FetchReply(tuple(items)))
        elif items:
            self._services.send_frame(peer, FetchReply(tuple(items)))

    def _send_request(self, peer: int, keys: list[FetchKey]) -> None:
        if any(self.providers[key.kind].is_secret for key in keys):
            self._context.channel.offer_key(peer)
        items, byte_count = [], 0
        for key in keys:
            argument = self.providers[key.kind].build_argument(key)
            items.append((key, argument))
            byte_count += len(argument)
            if key == keys[-1] or len(items) == MAX_KEYS_PER_FRAME or byte_count > MAX_SERVED_BYTES_PER_ROUND:
                self._services.send_frame(peer, FetchRequest(tuple(items)))
                items, byte_count = [], 0
