"""A wildcard `listen_address` accepts both IP versions."""

import socket

import pytest

from peermean.membership.identity import Identity
from peermean.network.probe import Prober, ProbeStatus
from tests.network.harness import FAST_LIMITS, Endpoint, introduce_endpoints, run_with_network


def find_free_port():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
        with socket.create_server(("::", 0), family=socket.AF_INET6, dualstack_ipv6=True) as server:
            return server.getsockname()[1]
    except (OSError, ValueError):
        pytest.skip("this host has no IPv6 loopback address")


@pytest.mark.parametrize("wildcard", ["0.0.0.0", "[::]"])
@run_with_network
async def test_wildcard_listener_accepts_ipv4_and_ipv6(network, wildcard):
    alice, port = await network.start_endpoint("alice"), find_free_port()
    bob = Endpoint(Identity.generate("bob"), f"{wildcard}:{port}", FAST_LIMITS)
    network.endpoints.append(bob)
    await bob.transport.start()
    for host in ("127.0.0.1", "[::1]"):
        bob.member = bob.identity.describe_member(f"{host}:{port}")
        introduce_endpoints([alice, bob])
        assert (await Prober(alice.identity, 30).probe_member(bob.member)).status == ProbeStatus.REACHABLE
