"""A guest's keys get one request and one reply, and nothing that a member gets."""

import time

import pytest

from peermean.errors import ForbiddenError, UnavailableError
from peermean.membership.identity import Identity
from peermean.network.guests import MAX_REQUEST_BYTES, MIN_INTERVAL_SECONDS, send_guest_request
from peermean.network.probe import Prober, ProbeStatus
from tests.network.harness import run_with_network, wait_until

GUEST = Identity.from_seed("guest", b"g" * 32)


async def start_host(network, reply_size=3):
    host, requests = await network.start_endpoint("alice"), []

    def handle_request(guest, request, send_reply):
        requests.append((guest.name, request))
        send_reply(bytes(reply_size))

    host.transport.set_guests([GUEST.describe_member(None)], handle_request)
    return host, requests


def send_request(host, identity=GUEST, request=b"request"):
    return send_guest_request(identity, host.member.address, host.member.signing_key, request)


@run_with_network
async def test_a_guest_gets_a_large_reply_but_not_more_often_than_the_interval(network):
    host, requests = await start_host(network, reply_size=3_000_000)
    start_seconds = time.monotonic()
    for _ in range(2):
        assert await send_request(host) == bytes(3_000_000)
    assert time.monotonic() - start_seconds >= MIN_INTERVAL_SECONDS
    assert requests == [("guest", b"request")] * 2
    await wait_until(lambda: host.transport.connection_count == 0)


@run_with_network
async def test_other_keys_and_long_requests_never_reach_the_handler(network):
    host, requests = await start_host(network)
    member = Identity.generate("bob")
    host.transport.set_members([member.describe_member(None)], [])
    with pytest.raises(ForbiddenError, match="does not know the invitation"):
        await send_request(host, Identity.generate("guest"))
    with pytest.raises(UnavailableError):
        await send_request(host, member)
    with pytest.raises(UnavailableError):
        await send_request(host, request=bytes(4 * MAX_REQUEST_BYTES))
    with pytest.raises(ForbiddenError, match="another key"):
        await send_guest_request(GUEST, host.member.address, member.signing_key, b"request")
    assert requests == []


@run_with_network
async def test_a_guest_opens_no_link_and_no_probe(network):
    host, _ = await start_host(network)
    assert (await Prober(GUEST, 10).probe_member(host.member)).status is ProbeStatus.REJECTED
    guest = await network.start_endpoint("guest", identity=GUEST)
    guest.transport.set_members([host.member], ["alice"])
    guest.transport.send_frames("alice", [b"frame"])
    await wait_until(lambda: host.transport.counters.failed_handshakes >= 3)
    assert not host.frames
