"""CPU and bytes of a full and of a resumed handshake, both ends in memory (journal/transport.md).

python -m benchmarks.alternatives.tls_resumption
"""

import ssl
import time
from contextlib import suppress

from peermean.crypto.tls_certificates import compute_subject_name
from peermean.membership.identity import Identity
from peermean.network.tls import Authenticator, create_client_context

HANDSHAKE_COUNT = 300
VARIANTS = [("prime256v1", False), ("prime256v1", True), ("X25519", False), ("X25519", True)]
"""Key exchange group, and whether sessions are resumed."""


def measure_handshakes(group, is_resumed):
    """Return the milliseconds and bytes per handshake. Both ends check the pinned certificate each time."""
    dialer, acceptor = Identity.generate("dialer"), Identity.generate("acceptor")
    dialer_member, acceptor_certificate = dialer.describe_member(None), acceptor.certificate
    client_context, authenticator = create_client_context(dialer), Authenticator(acceptor)
    authenticator.set_members([dialer_member])
    authenticator.context.num_tickets = int(is_resumed)
    for context in (client_context, authenticator.context):
        context.set_ecdh_curve(group)
    server_name = compute_subject_name(dialer.signing_key)
    session, byte_count, start_seconds = None, 0, time.process_time()
    for _ in range(HANDSHAKE_COUNT):
        to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = client_context.wrap_bio(to_client, to_server, False, server_name, session)
        server = authenticator.context.wrap_bio(to_server, to_client, True)
        for connection, outgoing in [(client, to_server), (server, to_client)] * 3:
            with suppress(ssl.SSLWantReadError):
                connection.read()
            byte_count += outgoing.pending
        assert client.session_reused == (session is not None)
        assert client.getpeercert(binary_form=True) == acceptor_certificate
        assert authenticator.find_member(server.getpeercert(binary_form=True)) == dialer_member
        session = client.session if is_resumed else None
    return (time.process_time() - start_seconds) / HANDSHAKE_COUNT * 1e3, byte_count // HANDSHAKE_COUNT


def main():
    for group, is_resumed in VARIANTS * 3:
        milliseconds, byte_count = measure_handshakes(group, is_resumed)
        print(f"{group}, {'resumed' if is_resumed else 'full'}: {milliseconds:.2f} ms, {byte_count} bytes")


if __name__ == "__main__":
    main()
