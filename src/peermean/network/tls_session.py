"""TLS on two memory buffers that all links of one transport share (journal/speed-fan-out.md).

A memory buffer never shrinks, so one pair per link would keep each link's largest read and write. OpenSSL
retains an incomplete record itself. Each method therefore leaves both buffers empty, also when it raises, and
calls no other code in between. No link can then see another's bytes.
"""

import ssl
from typing import NamedTuple

MAX_RECORD_SIZE = 16_384


class TlsBuffers(NamedTuple):
    incoming: ssl.MemoryBIO
    outgoing: ssl.MemoryBIO


def create_tls_buffers() -> TlsBuffers:
    """Return buffers for the sessions of one thread."""
    return TlsBuffers(ssl.MemoryBIO(), ssl.MemoryBIO())


class TlsSession:
    """Its methods raise `ssl.SSLError`. `server_name` is None on the accepting side."""

    __slots__ = ("_incoming", "_outgoing", "connection", "unsent_records")

    def __init__(self, context: ssl.SSLContext, server_name: str | None, buffers: TlsBuffers) -> None:
        self._incoming, self._outgoing = buffers
        self.connection = context.wrap_bio(*buffers, server_name is None, server_name)
        self.unsent_records = b""
        """Handshake messages and alerts. The next result of `encrypt_data` starts with them."""

    def continue_handshake(self, ciphertext: bytes) -> bytes | None:
        """Return the rest of `ciphertext` if it completes the handshake, and otherwise None."""
        self._incoming.write(ciphertext)
        try:
            self.connection.do_handshake()
            return self._incoming.read()
        except ssl.SSLWantReadError:
            return None
        finally:
            self._drain_buffers()

    def decrypt_records(self, ciphertext: bytes) -> list[bytes]:
        """Return the plaintext of each record that `ciphertext` completes."""
        incoming, records = self._incoming, []
        incoming.write(ciphertext)
        try:
            while incoming.pending:
                record = self.connection.read(MAX_RECORD_SIZE)
                if record:
                    records.append(record)
                elif incoming.pending:
                    raise ssl.SSLError("data after the TLS close_notify alert")
        except ssl.SSLWantReadError:
            pass
        finally:
            if incoming.pending or self._outgoing.pending:
                self._drain_buffers()
        return records

    def encrypt_data(self, plaintext: bytes | memoryview = b"") -> bytes:
        try:
            if plaintext:
                self.connection.write(plaintext)
        finally:
            ciphertext = self.unsent_records + self._outgoing.read()
            self.unsent_records = b""
        return ciphertext

    def _drain_buffers(self) -> None:
        self._incoming.read()
        self.unsent_records += self._outgoing.read()
