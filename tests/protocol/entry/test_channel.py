"""The nonces of the encrypted channel."""

from unittest import mock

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
