"""The rate limit per peer, backpressure, and liveness during long transfers."""

import asyncio

import pytest

from peermean.network import link as link_module
from peermean.network.limits import MAX_FRAME_SIZE, TransportLimits
from peermean.network.rate_limiter import RateLimiter
from tests.network.harness import introduce_endpoints, run_with_network, wait_until

LIMITS = TransportLimits(peer_bytes_per_second=1000, peer_frames_per_second=10, peer_burst_seconds=2)


def test_burst_is_free_and_the_excess_waits_for_the_rate():
    limiter = RateLimiter(LIMITS)
    assert limiter.charge_peer("bob", True, 10, 1000, now_seconds=0) == 0
    assert limiter.charge_peer("bob", True, 5, 1000, now_seconds=0) == 1.5
    assert limiter.charge_peer("bob", True, 0, 0, now_seconds=1) == 0.5
    assert limiter.charge_peer("carol", True, 20, 0, now_seconds=1) == 0
    assert limiter.charge_peer("dave", False, 10, 0, now_seconds=1) == 2
    assert limiter.charge_peer("bob", True, 30, 0, now_seconds=1000) == 1


@pytest.mark.parametrize(("frame_size", "max_count"), [(1, 60_000), (100_000, 20)])
@run_with_network
async def test_flooding_peer_is_not_read_even_on_a_new_link(network, frame_size, max_count):
    alice = await network.start_endpoint(
        "alice", peer_bytes_per_second=1000, peer_frames_per_second=1, peer_burst_seconds=1000
    )
    bob, carol = [await network.start_endpoint(name) for name in ("bob", "carol")]
    introduce_endpoints([alice, bob, carol], is_pinned=True)
    bob.transport.send_frames("alice", [bytes(frame_size)] * 3 * max_count)
    await wait_until(lambda: alice.transport.counters.throttled_seconds)
    bob.transport._peers["alice"].abort_links("reconnect")
    alice.transport._peers["bob"].abort_links("reconnect")
    await wait_until(lambda: bob.losses and bob.transport.is_connected("alice"))
    bob.transport.send_frames("alice", [bytes(frame_size)] * 3 * max_count)
    for count in range(1, 50):
        carol.transport.send_frames("alice", [b"frame"])
        await wait_until(lambda count=count: len(alice.frames["carol"]) == count)
    assert len(alice.frames["bob"]) < 2 * max_count


@run_with_network
async def test_throttled_frames_arrive_later_and_in_order(network):
    alice, bob = await network.start_pair(is_pinned=True, peer_burst_seconds=0)
    frames = [bytes([index]) * 100_000 for index in range(20)]
    bob.transport.send_frames("alice", frames)
    await wait_until(lambda: len(alice.frames["bob"]) == len(frames))
    assert alice.frames["bob"] == frames
    assert alice.transport.counters.throttled_seconds > 0
    assert alice.losses == bob.losses == []


@run_with_network
async def test_large_frame_is_encrypted_only_as_the_socket_accepts_it(network):
    alice, bob = await network.start_pair()
    alice.transport.send_frames("bob", [b"first"])
    await wait_until(lambda: bob.frames["alice"])
    alice.transport.send_frames("bob", [(b"prefix", bytes(MAX_FRAME_SIZE - 6))])
    link = alice.transport._peers["bob"].links[0]
    assert 0 < link._socket.get_write_buffer_size() < 2 * link_module.WRITE_SIZE
    link.start_close()
    await wait_until(lambda: alice.transport.connection_count == 0)
    assert bob.frames["alice"] == [b"first", b"prefix" + bytes(MAX_FRAME_SIZE - 6)]
    assert alice.losses == []


@run_with_network
async def test_both_ends_see_progress_before_a_large_frame_is_complete(network):
    alice, bob = await network.start_pair(is_pinned=True, peer_burst_seconds=0, peer_bytes_per_second=2**20)
    await wait_until(lambda: alice.transport.is_connected("bob") and bob.transport.is_connected("alice"))
    await asyncio.sleep(link_module.BULK_PONG_INTERVAL_SECONDS)
    alice.progress.clear()
    alice.transport.send_frames("bob", [bytes(MAX_FRAME_SIZE)])
    await wait_until(lambda: alice.progress and bob.progress)
    assert (set(alice.progress), set(bob.progress), bob.frames["alice"]) == ({"bob"}, {"alice"}, [])


@run_with_network
async def test_queues_of_all_peers_together_are_bounded_and_small_frames_still_pass(network):
    alice = await network.start_endpoint("alice", max_total_queued_bytes=1_000_000)
    *peers, last_peer = [await network.start_endpoint(f"peer-{index}") for index in range(6)]
    introduce_endpoints([alice, *peers, last_peer])
    for peer in peers:  # Nothing leaves before the handshakes.
        alice.transport.send_frames(peer.name, [bytes(100_000)] * 11)
    alice.transport.send_frames(last_peer.name, [b"vote"] * 10)
    await wait_until(lambda: len(alice.losses) == len(peers) and len(last_peer.frames["alice"]) == 10)
    await wait_until(lambda: [len(peer.frames["alice"]) for peer in peers] == [10, 1, 1, 1, 1])
    assert sorted(alice.losses) == [peer.name for peer in peers]
    alice.transport.send_frames(last_peer.name, [bytes(100_000)] * 9)
    await wait_until(lambda: len(last_peer.frames["alice"]) == 19)
