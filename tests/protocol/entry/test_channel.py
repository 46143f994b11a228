"""The nonces and keys of the encrypted channel."""

from unittest import mock

import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.protocol.entry.channel import EncryptedChannel
from peermean.protocol.entry.frames import KeyOffer, MaskRelease


def create_channel(key_byte):
    services = mock.MagicMock()
    services.host.generate_random_bytes = lambda size: bytes([key_byte]) * size
    return EncryptedChannel(services), services


def test_cloned_process_uses_no_nonce_for_a_second_plaintext():
    """Like a resumed snapshot of a virtual machine, each sender has the same keys and random numbers."""
    (receiver, _), envelopes, received = create_channel(1), [], []
    receiver.add_handlers({MaskRelease: lambda peer, frame: received.append(frame)})
    frames = [MaskRelease(bytes([index]) * 32) for index in range(2)]
    for frame in frames:
        sender, services = create_channel(2)
        sender.handle_key_offer(1, KeyOffer(receiver._get_own_state(2)))
        sender.send_encrypted(1, frame)
        envelopes.append(services.send_frame.call_args.args[1])
        receiver.handle_encrypted(2, envelopes[-1])
    assert received == frames
    assert envelopes[0].sender_state == envelopes[1].sender_state
    assert envelopes[0].nonce != envelopes[1].nonce


def test_ciphertext_is_bound_to_its_sender_its_recipient_and_their_direction():
    (sender, services), (receiver, _), (stranger, _) = map(create_channel, range(1, 4))
    received = []
    for channel in (sender, receiver, stranger):
        channel.add_handlers({MaskRelease: lambda peer, frame: received.append(frame)})
    sender.handle_key_offer(2, KeyOffer(receiver._get_own_state(1)))
    sender.send_encrypted(2, frame := MaskRelease(bytes(32)))
    envelope = services.send_frame.call_args.args[1]
    for source, destination in ((receiver, sender), (stranger, receiver), (sender, stranger)):
        keys = {"sender_state": source._get_own_state(0), "recipient_key": destination._key.public_key}
        with pytest.raises(ProtocolViolationError):
            destination.handle_encrypted(0, replace(envelope, **keys))
    receiver.handle_encrypted(1, envelope)
    assert received == [frame]
