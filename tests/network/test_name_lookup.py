"""A name server that does not answer delays only the dials to its own names."""

import asyncio
import socket
import threading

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


def test_each_address_is_tried_and_the_last_error_is_raised(looked_up_hosts):
    async def refuse_connection(ip, port):
        addresses.append((ip, port))
        raise ConnectionRefusedError(ip)

    addresses = []
    with pytest.raises(ConnectionRefusedError, match=r"127\.0\.0\.1"):
        asyncio.run(connect_to_address("running.invalid:7400", refuse_connection))
    assert addresses == [("127.0.0.2", 7400), ("127.0.0.1", 7400)]
