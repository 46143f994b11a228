"""Forward secrecy: a second layer of encryption for seeds and roles, under keys that last for one instance.

A member's private key exists only in memory. A peer holds its secrets back until it has the public key, and
sends them again if a restart has changed that. The inner layer, under long-term keys, authenticates them, so
a false public key or ciphertext has the effect of silence.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cached_property, partial

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec.structs import replace

from peermean.crypto.hashing import compute_digest
from peermean.decoding import decode_peer_data
from peermean.protocol.core.frames import encode
from peermean.protocol.core.step import Message, ProtocolViolationError
from peermean.protocol.delivery.outbox import Outbox
from peermean.protocol.phases.contribution.encryption import decrypt_bytes, encrypt_bytes
from peermean.protocol.phases.contribution.messages import (
    BackupReply,
    Dealing,
    GuestMessage,
    MaskOffer,
    RoleBackup,
)

KEY_SIZE = 32
MAX_REPLIES_PER_PEER = 64
MAX_KEYS_PER_PEER = 8
"""Each new key causes a resend, which can include a difference."""

_guest_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(MaskOffer | Dealing)


class KeyOffer(Message, frozen=True, tag=117):
    """From the receiver of a secret, before it. Any member may send one."""

    public_key: bytes
    needs_reply: bool = False


def transform_secrets(message: Message, transform: Callable[[bytes], bytes]) -> Message:
    """Apply `transform` to each encrypted field. Return `message` itself if it has none."""
    if type(message) is MaskOffer:
        return replace(message, encrypted_seeds=transform(message.encrypted_seeds))
    if type(message) is Dealing:
        return replace(message, encrypted_keys=transform(message.encrypted_keys))
    if type(message) is RoleBackup:
        return _transform_backup(message, transform)
    if type(message) is BackupReply and message.backups:
        return replace(message, backups=tuple(_transform_backup(item, transform) for item in message.backups))
    if type(message) is GuestMessage and (inner_message := _decode_guest_secret(message)) is not None:
        return replace(message, body=encode(transform_secrets(inner_message, transform)))
    return message


def has_secrets(message: Message) -> bool:
    return transform_secrets(message, bytes) is not message


class EphemeralKeys:
    """`send` delivers a message to a peer as it is, and keeps it in `outbox`."""

    def __init__(
        self,
        generate_random_bytes: Callable[[int], bytes],
        send: Callable[[int, Message], None],
        outbox: Outbox,
    ) -> None:
        self._outbox = outbox
        self._generate_random_bytes = generate_random_bytes
        self._send = send
        self._informed_peers: set[int] = set()
        self._peer_keys: dict[int, bytes] = {}
        self._shared_keys: dict[int, bytes] = {}
        self._reply_counts: Counter[int] = Counter()
        self._key_counts: Counter[int] = Counter()
        self._messages: defaultdict[int, list[Message]] = defaultdict(list)

    @cached_property
    def _private_key(self) -> X25519PrivateKey:
        return X25519PrivateKey.from_private_bytes(self._generate_random_bytes(KEY_SIZE))

    @cached_property
    def _public_key(self) -> bytes:
        return self._private_key.public_key().public_bytes_raw()

    def offer_key(self, peers: Iterable[int]) -> None:
        """Send the public key ahead to `peers`, to which delivery must be reliable."""
        for peer in peers:
            if peer not in self._informed_peers:
                self._informed_peers.add(peer)
                self._send(peer, KeyOffer(self._public_key))

    def handle_offer(self, peer: int, offer: KeyOffer) -> None:
        if offer.needs_reply and self._reply_counts[peer] < MAX_REPLIES_PER_PEER:
            self._reply_counts[peer] += 1
            self._informed_peers.discard(peer)
        self.offer_key([peer])
        if self._peer_keys.get(peer) == offer.public_key or self._key_counts[peer] == MAX_KEYS_PER_PEER:
            return
        self._key_counts[peer] += 1
        try:
            point = self._private_key.exchange(X25519PublicKey.from_public_bytes(offer.public_key))
        except ValueError as error:
            raise ProtocolViolationError(f"invalid ephemeral key: {error}") from error
        messages = self._messages[peer]
        for kind in dict.fromkeys(map(type, messages)) if peer in self._peer_keys else ():
            if kind is not GuestMessage:  # Other envelopes have no secret, and are not sent again.
                self._outbox.withdraw(kind, peer)
        self._peer_keys[peer] = offer.public_key
        self._shared_keys[peer] = compute_digest("ephemeral key", point)
        for message in messages:
            self._send_encrypted(peer, message)

    def send_message(self, peer: int, message: Message) -> None:
        self._messages[peer].append(message)
        if peer in self._shared_keys:
            self._send_encrypted(peer, message)
        elif peer not in self._informed_peers:
            self._send(peer, KeyOffer(self._public_key, needs_reply=True))

    def withdraw_messages(self, message_type: type[Message], peer: int | None) -> None:
        for receiver, messages in self._messages.items():
            if peer in (None, receiver):
                messages[:] = [message for message in messages if type(message) is not message_type]

    def decrypt_message(self, peer: int, message: Message) -> Message | None:
        """Return None if its secrets are not under the current key, as after a restart of this member."""
        if peer not in self._shared_keys:
            return None if has_secrets(message) else message
        with suppress(ProtocolViolationError):
            return transform_secrets(message, partial(decrypt_bytes, self._shared_keys[peer]))
        return None

    def _send_encrypted(self, peer: int, message: Message) -> None:
        encrypt = partial(encrypt_bytes, self._generate_random_bytes, self._shared_keys[peer])
        self._send(peer, transform_secrets(message, encrypt))


def _transform_backup(backup: RoleBackup, transform: Callable[[bytes], bytes]) -> RoleBackup:
    return replace(backup, encrypted_role=transform(backup.encrypted_role))


def _decode_guest_secret(envelope: GuestMessage) -> Message | None:
    with suppress(ProtocolViolationError):
        return decode_peer_data(envelope.body, _guest_decoder, "message of a guest")
    return None
