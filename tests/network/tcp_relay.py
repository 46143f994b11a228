"""A TCP relay on loopback whose connections can be silenced: they stay open, and discard data and closes."""

import contextlib
import socket
import threading

TO_SERVER, TO_CLIENT = DIRECTIONS = ("to server", "to client")


class TcpRelay:
    def __init__(self, target_port, listen_port=0):
        self._target_port = target_port
        self._listener = socket.create_server(("127.0.0.1", listen_port))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.silences_new_connections = False
        self._sockets = [self._listener]
        self._silenced_directions = []
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def silence_connections(self, directions=DIRECTIONS):
        for silenced in list(self._silenced_directions):
            silenced.update(directions)

    def close(self):
        for connection in self._sockets:
            with contextlib.suppress(OSError), connection:
                connection.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                self._connect_client(self._listener.accept()[0])

    def _connect_client(self, client):
        try:
            server = socket.create_connection(("127.0.0.1", self._target_port))
        except OSError:
            client.close()
            return
        silenced = set(DIRECTIONS if self.silences_new_connections else ())
        self._silenced_directions.append(silenced)
        self._sockets += [client, server]
        for arguments in ((client, server, TO_SERVER, silenced), (server, client, TO_CLIENT, silenced)):
            threading.Thread(target=_forward_data, args=arguments, daemon=True).start()


def _forward_data(source, destination, direction, silenced_directions):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65_536):
            if direction not in silenced_directions:
                destination.sendall(data)
    if not silenced_directions:
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
