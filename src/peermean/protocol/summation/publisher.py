"""The values that a member has of one session, and the peers that wait for them."""

import math
from collections import defaultdict
from collections.abc import Mapping

from peermean.crypto.sharing.opening import hash_value
from peermean.protocol.summation.exchange import Exchange
from peermean.protocol.summation.frames import Key, Payload, ValueDigest


class Publisher:
    """A subscription may precede the manifest. It only selects among values that are published anyway."""

    def __init__(self, exchange: Exchange, session_id: bytes) -> None:
        self.resend_interval_seconds = 0.0
        """A peer gets one payload at most once in this time, unless its link is lost."""
        self._exchange = exchange
        self._session_id = session_id
        self._payloads: dict[Key, list[Payload]] = {}
        self._digests: dict[Key, ValueDigest] = {}
        self._subscribers: defaultdict[Key, dict[int, bool]] = defaultdict(dict)
        """For each unpublished key, whether each subscriber's latest subscription needs the payload."""
        self._upload_times: defaultdict[int, dict[Key, float]] = defaultdict(dict)

    def list_subscribed_keys(self) -> list[Key]:
        return list(self._subscribers)

    def list_subscribers(self) -> list[int]:
        """Return the peers that wait for an unpublished value."""
        return sorted(set().union(*self._subscribers.values()))

    def add_subscriber(self, peer: int, key: Key, needs_payload: bool) -> None:
        if key in self._payloads:
            self._send_value(peer, key, needs_payload)
        else:
            self._subscribers[key][peer] = needs_payload

    def add_default_subscriber(self, peer: int, key: Key, needs_payload: bool) -> None:
        """Like `add_subscriber` for an unpublished `key`, but an earlier request for the payload holds."""
        self._subscribers[key][peer] = needs_payload or self._subscribers[key].get(peer, False)

    def publish_value(self, key: Key, data: bytes, digest: bytes) -> None:
        self._publish_parts(key, [(0, data)], digest)

    def publish_shares(self, key: Key, shares: Mapping[int, bytes]) -> None:
        """`shares` has the data of each own share index."""
        parts = sorted(shares.items())
        self._publish_parts(key, parts, b"".join(hash_value(data) for _, data in parts))

    def handle_link_loss(self, peer: int) -> None:
        self._upload_times.pop(peer, None)

    def _publish_parts(self, key: Key, parts: list[tuple[int, bytes]], digest: bytes) -> None:
        self._digests[key] = ValueDigest(self._session_id, key, digest)
        self._payloads[key] = [Payload(self._session_id, key, index, data) for index, data in parts]
        for peer, needs_payload in self._subscribers.pop(key, {}).items():
            self._send_value(peer, key, needs_payload)

    def _send_value(self, peer: int, key: Key, needs_payload: bool) -> None:
        self._exchange.send_digest(peer, self._digests[key])
        if needs_payload:
            now_seconds, upload_times = self._exchange.services.clock.get_seconds(), self._upload_times[peer]
            if now_seconds - upload_times.get(key, -math.inf) >= self.resend_interval_seconds:
                upload_times[key] = now_seconds
                self._exchange.send_payloads(peer, self._payloads[key])
