"""A name server that does not answer delays only the dials to its own names."""

import asyncio
import socket
import threading
from contextlib import contextmanager

import pytest

from peermean.membership.identity import Identity
from peermean.network.name_lookup import connect_to_address, resolve_host
from tests.network.harness import run_with_network, wait_until

ABSENT_HOSTS = [f"absent{index}.invalid" for index in range(40)]


@pytest.fixture
def looked_up_hosts(monkeypatch):
    """Replace the resolver with one that blocks on ABSENT_HOSTS, and return the names that it gets."""
    hosts, release_event = [], threading.Event()

    def look_up_host(host, port, **options):
        hosts.append(host)
        if host in ABSENT_HOSTS:
            release_event.wait()
        if host != "running.invalid":
            raise socket.gaierror(socket.EAI_AGAIN, "no answer")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (ip, 0)) for ip in ("127.0.0.2", "127.0.0.1")]

    monkeypatch.setattr(socket, "getaddrinfo", look_up_host)
    yield hosts
    release_event.set()
    for thread in threading.enumerate():
        if thread.name == "name lookup":
            thread.join()


@run_with_network
async def test_unanswered_lookups_are_not_repeated_and_delay_no_other_member(network, looked_up_hosts):
    alice = await network.start_endpoint("alice", silence_timeout_seconds=0.1)
    bob = await network.start_endpoint("bob")
    absent = [Identity.generate(host[:-8]).describe_member(f"{host}:7400") for host in ABSENT_HOSTS]
    absent_names = [member.name for member in absent]
    alice.transport.set_members([alice.member, *absent], absent_names)
    await wait_until(lambda: alice.transport.counters.failed_handshakes >= 4 * len(absent))
    assert sorted(looked_up_hosts) == sorted(ABSENT_HOSTS)
    named_bob = bob.identity.describe_member(f"running.invalid:{bob.transport.listen_port}")
    bob.transport.set_members([alice.member, named_bob], [])
    alice.transport.set_members([alice.member, named_bob, *absent], absent_names)
    alice.transport.send_frames("bob", [b"frame"])
    await wait_until(lambda: bob.frames["alice"] == [b"frame"])


def test_failed_lookup_is_reported_and_repeated(looked_up_hosts):
    for _ in range(2):
        with pytest.raises(socket.gaierror, match="no answer"):
            asyncio.run(resolve_host("unknown.invalid"))
    assert looked_up_hosts == ["unknown.invalid"] * 2


def test_error_names_each_address_that_refuses(looked_up_hosts):
    with socket.socket() as unused:
        unused.bind(("0.0.0.0", 0))
        address = f"running.invalid:{unused.getsockname()[1]}"
        with pytest.raises(ConnectionRefusedError, match=r"127\.0\.0\.2.*127\.0\.0\.1"):
            asyncio.run(connect_to_address(address, asyncio.open_connection))


@contextmanager
def drop_connections(ip, port):
    """Fill the accept queue of `ip` and `port`, so that the kernel drops each further SYN."""
    with socket.create_server((ip, port), backlog=0), socket.socket() as queued:
        queued.connect((ip, port))
        yield


@run_with_network
async def test_link_uses_the_second_address_if_the_first_drops_packets(network, looked_up_hosts):
    alice, bob = await network.start_endpoint("alice"), await network.start_endpoint("bob")
    named_bob = bob.identity.describe_member(f"running.invalid:{bob.transport.listen_port}")
    with drop_connections("127.0.0.2", bob.transport.listen_port):
        for endpoint in (alice, bob):
            endpoint.transport.set_members([alice.member, named_bob], [])
        alice.transport.send_frames("bob", [b"frame"])
        await wait_until(lambda: bob.frames["alice"] == [b"frame"])
