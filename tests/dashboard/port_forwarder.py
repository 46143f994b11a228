"""A TCP relay on loopback that stands in for `ssh -L`."""

import contextlib
import selectors
import socket
import socketserver
import threading
from urllib.parse import urlsplit

BUFFER_BYTES = 65536


class _RelayHandler(socketserver.BaseRequestHandler):
    def handle(self):
        with (
            contextlib.suppress(ConnectionError),
            socket.create_connection(self.server.target_address) as target,
            selectors.DefaultSelector() as selector,
        ):
            selector.register(self.request, selectors.EVENT_READ, target)
            selector.register(target, selectors.EVENT_READ, self.request)
            while True:
                for key, _ in selector.select():
                    data = key.fileobj.recv(BUFFER_BYTES)
                    if not data or not self.server.is_forwarding:
                        return
                    key.data.sendall(data)


class PortForwarder(socketserver.ThreadingTCPServer):
    """While `is_forwarding` is false, it closes each connection that carries data."""

    daemon_threads = True
    request_queue_size = 64

    def __init__(self, target_url):
        super().__init__(("127.0.0.1", 0), _RelayHandler)
        self.target_address = (urlsplit(target_url).hostname, urlsplit(target_url).port)
        self.url = f"http://localhost:{self.server_address[1]}"
        self.is_forwarding = True


@contextlib.contextmanager
def forward_port(target_url):
    with PortForwarder(target_url) as forwarder:
        threading.Thread(target=forwarder.serve_forever, daemon=True).start()
        try:
            yield forwarder
        finally:
            forwarder.shutdown()
