"""Sessions that share their memory buffers never see each other's bytes."""

import random
import ssl

import pytest

from peermean.crypto.tls_certificates import compute_subject_name
from peermean.membership.identity import Identity
from peermean.network.tls import Authenticator, create_client_context
from peermean.network.tls_session import TlsSession, create_tls_buffers


def connect_sessions(buffers):
    dialer, authenticator = Identity.generate("alice"), Authenticator(Identity.generate("bob"))
    authenticator.set_members([dialer.describe_member(None)])
    client = TlsSession(create_client_context(dialer), compute_subject_name(dialer.signing_key), buffers)
    server = TlsSession(authenticator.context, None, buffers)
    assert client.continue_handshake(b"") is None
    assert server.continue_handshake(client.encrypt_data()) is None
    assert client.continue_handshake(server.encrypt_data()) == b""
    assert server.decrypt_records(server.continue_handshake(client.encrypt_data(b"hello"))) == [b"hello"]
    return client, server


def test_interleaved_partial_records_reach_their_own_sessions():
    generator, buffers = random.Random(1), create_tls_buffers()
    pairs = [connect_sessions(buffers) for _ in range(3)]
    plaintexts = [generator.randbytes(200_000) for _ in pairs]
    streams = [client.encrypt_data(data) for (client, _), data in zip(pairs, plaintexts, strict=True)]
    received = [b""] * len(pairs)
    while any(streams):
        index, size = generator.randrange(len(pairs)), generator.choice((1, 4, 5, 1000, 40_000))
        received[index] += b"".join(pairs[index][1].decrypt_records(streams[index][:size]))
        streams[index] = streams[index][size:]
    assert received == plaintexts


@pytest.mark.parametrize("fault", ["forged record", "data after close", "invalid handshake"])
def test_failed_session_leaves_nothing_for_the_next_one(fault):
    buffers = create_tls_buffers()
    (client, server), (other_client, other_server) = connect_sessions(buffers), connect_sessions(buffers)
    receive_data, data = server.decrypt_records, client.encrypt_data(b"frame")
    if fault == "forged record":
        data = data[:-1] + bytes([data[-1] ^ 1])
    elif fault == "data after close":
        with pytest.raises(ssl.SSLWantReadError):
            client.connection.unwrap()
        data += client.encrypt_data()
    else:
        receive_data = TlsSession(server.connection.context, None, buffers).continue_handshake
    with pytest.raises(ssl.SSLError):
        receive_data(data + bytes(50_000))
    assert other_server.decrypt_records(other_client.encrypt_data(b"request")) == [b"request"]
    assert other_client.decrypt_records(other_server.encrypt_data(b"reply")) == [b"reply"]
