"""Decides whether an HTTP request is complete and still awaited.

A node that was paused also reads the requests of clients that have timed out, so it asks the kernel.
"""

import gzip
import io
import select
import socket
import zlib

from aiohttp import web

from peermean.errors import ConflictError, InvalidInputError


def check_client_connected(request: web.Request) -> None:
    """Raise ConflictError if the client has closed its connection, even if the event loop is unaware."""
    connection = get_socket(request)
    if hasattr(select, "POLLRDHUP"):  # Only Linux has it, and a light member's app also runs elsewhere.
        poller = select.poll()
        poller.register(connection.fileno(), select.POLLRDHUP)
        if poller.poll(0):
            raise _create_disconnection_error()


def decompress_body(body: bytes, encoding: str, max_length: int) -> bytes:
    """Return at most `max_length` bytes. Raise InvalidInputError for a damaged or truncated stream."""
    try:
        if encoding == "gzip":
            return gzip.GzipFile(fileobj=io.BytesIO(body)).read(max_length)
        if encoding == "deflate":
            decompressor = zlib.decompressobj()
            data = decompressor.decompress(body, max_length)
            if len(data) < max_length and (not decompressor.eof or decompressor.unused_data):
                raise EOFError("the stream does not end with the body")
            return data
    except (EOFError, OSError, zlib.error) as error:
        raise InvalidInputError(f"the {encoding} body is incomplete or damaged: {error}") from error
    raise InvalidInputError(f"Content-Encoding {encoding[:80]!r} is not gzip, deflate or identity")


def get_socket(request: web.Request) -> socket.socket:
    if request.transport is None or request.transport.is_closing():
        raise _create_disconnection_error()
    connection: socket.socket = request.transport.get_extra_info("socket")
    if connection.fileno() < 0:  # uvloop closes the socket of a cancelled accept, but not its transport.
        raise _create_disconnection_error()
    return connection


def _create_disconnection_error() -> ConflictError:
    return ConflictError("the client has closed the connection, so its request changes nothing")
