"""Silent links, and two processes with one key."""

import asyncio

import pytest

from tests.network.harness import introduce_endpoints, run_with_network, wait_until
from tests.network.tcp_relay import DIRECTIONS, TO_CLIENT, TO_SERVER, TcpRelay

SHORT_SILENCE = {"silence_timeout_seconds": 0.4}


def add_relay(network, endpoint):
    relay = TcpRelay(endpoint.transport.listen_port)
    network.servers.append(relay)
    endpoint.member = endpoint.identity.describe_member(relay.address)
    return relay


async def deliver_frame(sender, receiver, frame):
    """Send `frame`, and again only after a reported loss, until it arrives."""
    sender.losses.append(receiver.name)

    def resend_after_loss():
        if sender.losses:
            sender.losses.clear()
            sender.transport.send_frames(receiver.name, [frame])
        return frame in receiver.frames[sender.name]

    await wait_until(resend_after_loss)


@pytest.mark.parametrize("directions", [DIRECTIONS, [TO_SERVER], [TO_CLIENT]])
@pytest.mark.parametrize("dialer_port", [0, None])
@run_with_network
async def test_silent_or_half_open_link_is_replaced(network, directions, dialer_port):
    alice = await network.start_endpoint("alice", port=dialer_port, **SHORT_SILENCE)
    bob = await network.start_endpoint("bob", **SHORT_SILENCE)
    relay = add_relay(network, bob)
    introduce_endpoints([alice, bob])
    await deliver_frame(alice, bob, b"first")
    await deliver_frame(bob, alice, b"first")
    relay.silence_connections(directions)
    await asyncio.gather(deliver_frame(alice, bob, b"second"), deliver_frame(bob, alice, b"second"))
    assert alice.transport.counters.handshakes > 1


@run_with_network
async def test_unused_link_is_replaced_after_another_one_was_silent(network):
    alice = await network.start_endpoint("alice", port=None, keepalive_seconds=1e9, **SHORT_SILENCE)
    peers = [await network.start_endpoint(name, keepalive_seconds=1e9) for name in ("bob", "carol")]
    relays = [add_relay(network, peer) for peer in peers]
    introduce_endpoints([alice, *peers])
    for peer, relay in zip(peers, relays, strict=True):
        await deliver_frame(peer, alice, b"first")
        relay.silence_connections()
    await deliver_frame(alice, peers[0], b"second")
    await wait_until(lambda: peers[1].transport.counters.handshakes > 1)


@run_with_network
async def test_keepalive_finds_a_silent_link_that_this_end_does_not_use(network):
    alice = await network.start_endpoint("alice", port=None, keepalive_seconds=0.5, **SHORT_SILENCE)
    bob = await network.start_endpoint("bob")
    relay = add_relay(network, bob)
    introduce_endpoints([alice, bob])
    await deliver_frame(bob, alice, b"first")
    relay.silence_connections()
    await deliver_frame(bob, alice, b"second")


@pytest.mark.parametrize(("neighbor_count", "is_believed"), [(2, False), (3, True)])
@run_with_network
async def test_second_process_is_refused_until_the_first_stops(network, neighbor_count, is_believed):
    original = await network.start_endpoint("alice")
    neighbors = [await network.start_endpoint(f"neighbor-{index}") for index in range(neighbor_count)]
    introduce_endpoints([original, *neighbors], is_pinned=True)
    for neighbor in neighbors:
        await deliver_frame(original, neighbor, b"original")
    copy = await network.start_endpoint("alice", identity=original.identity)
    copy.transport.set_members([item.member for item in neighbors], [item.name for item in neighbors])
    copy.transport.send_frames(neighbors[0].name, [b"copy"])
    await wait_until(lambda: len(copy.transport.key_conflicts._refusal_times) == neighbor_count)
    for endpoint in (original, copy):
        assert endpoint.transport.key_conflicts.list_duplicate_members() == ["alice"] * is_believed
    assert copy.transport.key_conflicts.is_refused == is_believed
    assert not original.transport.key_conflicts.is_refused
    assert neighbors[0].transport.key_conflicts.list_duplicate_members() == ["alice"]
    assert (neighbors[0].frames["alice"], neighbors[0].losses, original.losses) == ([b"original"], [], [])

    await original.transport.close()
    for neighbor in neighbors:
        await deliver_frame(neighbor, copy, b"admitted")
    assert not copy.transport.key_conflicts.is_refused


@run_with_network
async def test_restart_behind_a_silent_link_is_no_key_conflict(network):
    alice = await network.start_endpoint("alice", port=None)
    bob = await network.start_endpoint("bob", **SHORT_SILENCE)
    relay = add_relay(network, bob)
    introduce_endpoints([alice, bob], is_pinned=True)
    await deliver_frame(alice, bob, b"first")
    relay.silence_connections()
    await alice.transport.close()
    alice = await network.start_endpoint("alice", port=None, identity=alice.identity)
    introduce_endpoints([alice, bob], is_pinned=True)
    await deliver_frame(alice, bob, b"second")
    assert bob.transport.key_conflicts.list_duplicate_members() == []


@run_with_network
async def test_dial_that_a_relay_swallows_is_repeated(network):
    alice = await network.start_endpoint("alice", port=None, handshake_timeout_seconds=1e9, **SHORT_SILENCE)
    bob = await network.start_endpoint("bob")
    relay = add_relay(network, bob)
    relay.silences_new_connections = True
    introduce_endpoints([alice, bob])
    await wait_until(lambda: bob.transport.connection_count)
    relay.silence_connections()
    relay.silences_new_connections = False
    await deliver_frame(alice, bob, b"frame")


@run_with_network
async def test_request_and_its_reply_cause_no_ping(network):
    alice, bob = await network.start_pair(silence_timeout_seconds=2)
    await deliver_frame(alice, bob, b"connect")
    await deliver_frame(bob, alice, b"connected")
    await deliver_frame(alice, bob, b"request")
    await deliver_frame(bob, alice, b"reply")
    await wait_until(lambda: not alice.transport._environment.active_peers)
    await deliver_frame(alice, bob, b"second request")
    await deliver_frame(bob, alice, b"second reply")
    byte_counts = alice.transport.bytes_sent, bob.transport.bytes_sent
    await wait_until(lambda: not any(item.transport._environment.active_peers for item in (alice, bob)))
    assert (alice.transport.bytes_sent, bob.transport.bytes_sent) == byte_counts


@run_with_network
async def test_loss_of_a_reply_is_found_by_the_end_that_awaits_it(network):
    alice, bob = await network.start_pair(**SHORT_SILENCE)
    relay = add_relay(network, bob)
    introduce_endpoints([alice, bob])
    await deliver_frame(alice, bob, b"connect")
    await wait_until(lambda: not alice.transport._environment.active_peers)
    await deliver_frame(alice, bob, b"request")
    relay.silence_connections()
    await deliver_frame(bob, alice, b"reply")
    assert alice.transport.counters.replaced_links == 1


@pytest.mark.parametrize("is_reversed", [False, True])
@run_with_network
async def test_end_that_starts_later_dials_the_standby_link(network, is_reversed):
    endpoints = [await network.start_endpoint(name) for name in ("alice", "bob")]
    first, second = reversed(endpoints) if is_reversed else endpoints
    members = [endpoint.member for endpoint in endpoints]
    first.transport.set_members(members, [], standby_names=[second.name])
    await wait_until(lambda: first.transport.counters.failed_handshakes)
    await asyncio.sleep(0.5)  # Ten of the longest backoffs.
    assert first.transport.counters.failed_handshakes <= 4  # Two each for `start` and `set_members`.
    second.transport.set_members(members, [], standby_names=[first.name])
    await wait_until(lambda: first.transport.is_connected(second.name))


@run_with_network
async def test_dials_to_a_silent_peer_become_rarer_and_still_find_it(network):
    alice = await network.start_endpoint("alice", port=None, silence_timeout_seconds=0.04)
    bob = await network.start_endpoint("bob", silence_timeout_seconds=1e9)  # It must not end the link itself.
    relay = add_relay(network, bob)
    introduce_endpoints([alice, bob])
    await deliver_frame(alice, bob, b"first")
    await wait_until(lambda: not alice.transport._environment.active_peers)
    relay.silences_new_connections = True
    relay.silence_connections()
    link, failed_count = alice.transport._peers["bob"].links[0], alice.transport.counters.failed_handshakes
    alice.transport.send_frames("bob", [b"lost"])
    await wait_until(lambda: link.silent_seconds > 2)
    assert 2 <= alice.transport.counters.failed_handshakes - failed_count <= 5
    relay.silences_new_connections = False
    await deliver_frame(alice, bob, b"second")


@pytest.mark.parametrize(("is_pinned", "min_seconds", "max_seconds"), [(True, 0.1, 0.8), (False, 0.8, 60)])
@run_with_network
async def test_only_a_pinned_peer_is_dialed_during_a_short_silence(
    network, is_pinned, min_seconds, max_seconds
):
    alice = await network.start_endpoint("alice", port=None, silence_timeout_seconds=0.1)
    bob = await network.start_endpoint("bob")
    relay = add_relay(network, bob)
    introduce_endpoints([alice, bob], is_pinned)
    await deliver_frame(alice, bob, b"first")
    peer = alice.transport._peers["bob"]
    await wait_until(lambda: peer.is_settled and len(peer.links) == 1 and not peer._dial_task)
    relay.silence_connections()
    link, start_dial, silences = peer.links[0], peer._dial_once, []
    peer._dial_once = lambda: silences.append(link.silent_seconds) or start_dial()
    await deliver_frame(alice, bob, b"second")
    assert min_seconds <= round(silences[0], 6) < max_seconds
