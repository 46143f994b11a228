"""Alternative TLS layers under the product's framing, for `benchmarks.transport.measure`.

Each has the interface of `Transport` that the benchmark uses, and none of its queues, limits or reconnection.
The product uses neither; journal/transport.md has the numbers.
"""

import asyncio
import socket
import ssl

from peermean.addresses import parse_address
from peermean.crypto.tls_certificates import compute_subject_name
from peermean.network.framing import DATA_FRAME, FrameDecoder, encode_frame
from peermean.network.tls import Authenticator, create_client_context


class _MinimalTransport:
    """Connects to the pinned members."""

    def __init__(self, identity, listen_address, on_frame, on_link_loss):
        self.listen_address = listen_address
        self.on_frame = on_frame
        self.authenticator = Authenticator(identity)
        self.client_context = create_client_context(identity)
        self.subject_name = compute_subject_name(identity.signing_key)
        self.writers = {}
        self._tasks = []

    def set_members(self, members, pinned_names):
        self.authenticator.set_members(members)
        for member in members:
            if member.name in pinned_names:
                self._tasks.append(asyncio.create_task(self.connect(parse_address(member.address))))

    def is_connected(self, name):
        return name in self.writers

    def send_frames(self, name, frames):
        self.writers[name](b"".join(encode_frame(DATA_FRAME, frame) for frame in frames))

    def register_link(self, tls, write):
        name = self.authenticator.find_member(tls.getpeercert(binary_form=True)).name
        self.writers[name] = write
        decoder = FrameDecoder()

        def receive_data(data):
            for _, frame in decoder.decode_frames(data):
                self.on_frame(name, frame)

        return receive_data


class _LoopProtocol(asyncio.Protocol):
    def __init__(self, owner):
        self._owner = owner

    def connection_made(self, transport):
        self._receive_data = self._owner.register_link(
            transport.get_extra_info("ssl_object"), transport.write
        )

    def data_received(self, data):
        self._receive_data(data)


class LoopTlsTransport(_MinimalTransport):
    """The event loop's own TLS."""

    async def start(self):
        self._server = await asyncio.get_running_loop().create_server(
            lambda: _LoopProtocol(self), *parse_address(self.listen_address), ssl=self.authenticator.context
        )
        self.listen_port = self._server.sockets[0].getsockname()[1]

    async def connect(self, address):
        await asyncio.get_running_loop().create_connection(
            lambda: _LoopProtocol(self), *address, ssl=self.client_context, server_hostname=self.subject_name
        )


class _SocketLink:
    def __init__(self, owner, connection):
        self._owner = owner
        self._connection = connection
        self._loop = asyncio.get_running_loop()
        self._unsent = b""
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setblocking(False)
        self._loop.add_reader(connection.fileno(), self._continue_handshake)
        self._continue_handshake()

    def _continue_handshake(self):
        try:
            self._connection.do_handshake()
        except ssl.SSLWantReadError:
            return
        self._receive_data = self._owner.register_link(self._connection, self._write)
        self._loop.add_reader(self._connection.fileno(), self._read)

    def _read(self):
        records = []
        try:
            while not records or len(records[-1]) == 16_384:
                records.append(self._connection.recv(16_384))
        except ssl.SSLWantReadError:
            pass
        self._receive_data(b"".join(records))

    def _write(self, data=b""):
        self._unsent += data
        try:
            self._unsent = self._unsent[self._connection.send(self._unsent) :]
        except ssl.SSLWantWriteError:
            self._loop.call_soon(self._write)


class SslSocketTransport(_MinimalTransport):
    """Non-blocking `SSLSocket`s under `add_reader`: no copies through Python, but more system calls."""

    async def start(self):
        self._server = socket.create_server(parse_address(self.listen_address), backlog=1024)
        self.listen_port = self._server.getsockname()[1]
        asyncio.get_running_loop().add_reader(self._server.fileno(), self._accept)

    def _accept(self):
        connection, _ = self._server.accept()
        context = self.authenticator.context
        _SocketLink(self, context.wrap_socket(connection, server_side=True, do_handshake_on_connect=False))

    async def connect(self, address):
        connection = self.client_context.wrap_socket(
            socket.create_connection(address),
            server_hostname=self.subject_name,
            do_handshake_on_connect=False,
        )
        _SocketLink(self, connection)
