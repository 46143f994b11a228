"""Frames under ephemeral keys, so that no key file decrypts a recorded offset or seed.

A process has one X25519 key, only in memory. The link authenticates the public keys. Each direction has
its own cipher key. The nonce is a keyed hash of the plaintext, because a cloned process, as in a resumed
snapshot of a virtual machine, repeats a counter and may repeat its random numbers.
"""

import operator
from collections import Counter
from functools import reduce
from typing import NamedTuple

import msgspec
from blake3 import blake3

from peermean.crypto.hashing import compute_digest
from peermean.crypto.sharing.encryption import NONCE_SIZE, Cipher
from peermean.crypto.sharing.key_exchange import KEY_SIZE, ExchangeKey
from peermean.decoding import decode_peer_data
from peermean.protocol.components.component import FrameHandler, FrameHandlers
from peermean.protocol.core.frames import BackgroundMixin, BaseFrame, encode
from peermean.protocol.entry.frames import BackgroundEncrypted, ChannelState, Encrypted, KeyOffer
from peermean.protocol.services import Services

MAX_QUEUED_FRAMES_PER_PEER = 16
QUEUE_TIMEOUT_SECONDS = 30.0


class _PeerKey(NamedTuple):
    state: ChannelState
    send_key: bytes
    receive_key: bytes
    nonce_key: bytes


class _Queue(NamedTuple):
    created_at_seconds: float
    frames: list[BaseFrame]


class EncryptedChannel:
    def __init__(self, services: Services) -> None:
        self.loss_counts: Counter[int] = Counter()
        """Per peer. While its count is unchanged, no frame to or from it is lost, so none is sent again."""
        self._services = services
        self._key = ExchangeKey(services.host.generate_random_bytes(KEY_SIZE))
        self._link_loss_counts: Counter[int] = Counter()
        self._peer_keys: dict[int, _PeerKey] = {}
        self._queues: dict[int, _Queue] = {}
        """The frames that wait for a requested key."""
        self._handlers: dict[type[BaseFrame], FrameHandler] = {}

    def add_handlers(self, handlers: FrameHandlers) -> None:
        self._handlers.update(handlers)
        self._decoder: msgspec.msgpack.Decoder[BaseFrame] = msgspec.msgpack.Decoder(
            reduce(operator.or_, self._handlers)
        )

    def offer_key(self, peer: int, needs_reply: bool = False) -> None:
        """Send the own key ahead of an unencrypted request. A reply reveals losses that only `peer` saw."""
        self._services.send_frame(peer, KeyOffer(self._get_own_state(peer), needs_reply))

    def request_key(self, peer: int) -> None:
        if peer not in self._peer_keys and peer not in self._queues:
            self._queues[peer] = _Queue(self._services.clock.get_seconds(), [])
            self.offer_key(peer, needs_reply=True)

    def send_encrypted(self, peer: int, frame: BaseFrame) -> None:
        """Send `frame` at most once, as soon as the key of `peer` is known."""
        if peer_key := self._peer_keys.get(peer):
            plaintext = encode(frame)
            nonce = blake3(plaintext, key=peer_key.nonce_key).digest(NONCE_SIZE)
            ciphertext = Cipher(peer_key.send_key).encrypt_message(nonce, plaintext)
            self._services.counters[f"encrypted_bytes_{type(frame).__name__}"] += len(ciphertext)
            is_background = isinstance(frame, BackgroundMixin) and peer != self._services.own_index
            envelope_type = BackgroundEncrypted if is_background else Encrypted
            envelope = envelope_type(self._get_own_state(peer), peer_key.state.public_key, nonce, ciphertext)
            self._services.send_frame(peer, envelope)
        else:
            if peer in self._queues and len(self._queues[peer].frames) == MAX_QUEUED_FRAMES_PER_PEER:
                self.handle_link_loss(peer)
            self.request_key(peer)
            self._queues[peer].frames.append(frame)

    def handle_key_offer(self, peer: int, offer: KeyOffer) -> None:
        if offer.needs_reply:
            self.offer_key(peer)
        self._learn_key(peer, offer.sender_state)

    def handle_encrypted(self, peer: int, envelope: Encrypted) -> None:
        peer_key = self._learn_key(peer, envelope.sender_state)
        if envelope.recipient_key != self._key.public_key:
            self.offer_key(peer)  # The frame was for an earlier process.
            return
        plaintext = Cipher(peer_key.receive_key).decrypt_message(envelope.nonce, envelope.ciphertext)
        frame = decode_peer_data(plaintext, self._decoder, "encrypted frame")
        self._handlers[type(frame)](peer, frame)

    def handle_link_loss(self, peer: int) -> None:
        self.loss_counts[peer] += 1
        self._link_loss_counts[peer] += 1
        self._peer_keys.pop(peer, None)
        self._queues.pop(peer, None)

    def handle_round(self) -> None:
        for peer, queue in list(self._queues.items()):
            if self._services.clock.get_seconds() - queue.created_at_seconds > QUEUE_TIMEOUT_SECONDS:
                self.handle_link_loss(peer)

    def _get_own_state(self, peer: int) -> ChannelState:
        return ChannelState(self._key.public_key, self._link_loss_counts[peer])

    def _learn_key(self, peer: int, state: ChannelState) -> _PeerKey:
        known = self._peer_keys.get(peer)
        if known is None or known.state != state:
            secret = self._key.compute_shared_secret(state.public_key)
            senders = self._key.public_key, state.public_key
            send_key, receive_key = (compute_digest("entry channel", secret, key) for key in senders)
            nonce_key = compute_digest("entry channel nonce", send_key)
            self._peer_keys[peer] = _PeerKey(state, send_key, receive_key, nonce_key)
            self.loss_counts[peer] += known is not None
            if queue := self._queues.pop(peer, None):
                for frame in queue.frames:
                    self.send_encrypted(peer, frame)
        return self._peer_keys[peer]
