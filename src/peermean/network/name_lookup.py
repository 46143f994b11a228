"""Name lookups that cannot delay each other (journal/bugs/slow-name-lookups.md).

A lookup cannot be cancelled, and the event loop's own run two at a time in one queue. So each host name has
at most one lookup, on a daemon thread of its own, and later callers wait for the same one.
"""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from threading import Thread
from typing import TypeVar

import aiohappyeyeballs

from peermean.addresses import is_ip_address, parse_address

T = TypeVar("T")

CONNECTION_ATTEMPT_DELAY_SECONDS = 0.25
"""After this time without an answer, a host's next IP address is dialed as well. RFC 8305 recommends it."""

_running_lookups: dict[str, Future[list[str]]] = {}
"""By host name. Like its threads, it outlives a restart within the process."""


async def resolve_host(host: str) -> list[str]:
    """Return the IP addresses of `host`. Raise OSError, or UnicodeError if it is malformed."""
    if is_ip_address(host):
        return [host]
    if (lookup := _running_lookups.get(host)) is None:
        lookup = _running_lookups[host] = Future()
        lookup.set_running_or_notify_cancel()  # A cancelled caller then leaves it to the others.
        try:
            Thread(target=_run_lookup, args=(host, lookup), name="name lookup", daemon=True).start()
        except RuntimeError as error:
            del _running_lookups[host]
            raise OSError(f"cannot look up host {host}: {error}") from error
    return await asyncio.wrap_future(lookup)


async def connect_to_address(address: str, connect: Callable[..., Awaitable[T]]) -> T:
    """Connect to whichever IP address of `address` answers first.

    `connect` takes a host and a port, or `sock`, as `asyncio.open_connection` does.
    """
    host, port = parse_address(address)
    ips = await resolve_host(host)
    if len(ips) == 1:
        return await connect(ips[0], port)
    candidates = [
        (get_address_family(ip), socket.SOCK_STREAM, socket.IPPROTO_TCP, "", (ip, port)) for ip in ips
    ]
    connection = await aiohappyeyeballs.start_connection(
        candidates, happy_eyeballs_delay=CONNECTION_ATTEMPT_DELAY_SECONDS
    )
    return await connect(sock=connection)


def get_address_family(ip: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in ip else socket.AF_INET


def _run_lookup(host: str, lookup: Future[list[str]]) -> None:
    try:
        try:
            results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
        finally:
            del _running_lookups[host]
    except Exception as error:
        lookup.set_exception(error)
    else:
        lookup.set_result([str(result[-1][0]) for result in results])
