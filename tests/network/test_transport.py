import asyncio
import random

import pytest

from peermean.network.limits import MAX_FRAME_SIZE
from tests.network.harness import introduce_endpoints, run_with_network, wait_until


@run_with_network
async def test_frames_of_every_size_arrive_in_order(network):
    alice, bob = await network.start_pair()
    generator = random.Random(1)
    sizes = [
        0,
        1,
        16_379,
        16_380,
        16_384,
        65_532,
        65_536,
        MAX_FRAME_SIZE,
        *generator.choices(range(40_000), k=200),
    ]
    frames = [generator.randbytes(size) for size in sizes]
    for frame in frames:
        alice.transport.send_frames("bob", [frame])
    await wait_until(lambda: len(bob.frames["alice"]) == len(frames))
    assert bob.frames["alice"] == frames
    assert alice.losses == bob.losses == []
    assert sum(sizes) < alice.transport.bytes_sent == bob.transport.bytes_received < 1.003 * sum(sizes)


@run_with_network
async def test_frames_of_one_call_share_a_tls_record(network):
    alice, bob = await network.start_pair()
    alice.transport.send_frames("bob", [b"first"])
    await wait_until(lambda: bob.frames["alice"])
    previous_bytes = alice.transport.bytes_sent
    alice.transport.send_frames("bob", [bytes(100)] * 10)
    await wait_until(lambda: len(bob.frames["alice"]) == 11)
    assert alice.transport.bytes_sent - previous_bytes == 10 * 104 + 22


@run_with_network
async def test_oversized_frame_is_refused_and_unknown_name_is_dropped(network):
    alice, _ = await network.start_pair()
    with pytest.raises(ValueError, match="MAX_FRAME_SIZE"):
        alice.transport.send_frames("bob", [bytes(MAX_FRAME_SIZE + 1)])
    alice.transport.send_frames("nobody", [b"frame"])
    assert alice.transport.counters.frames_dropped == 1


@run_with_network
async def test_simultaneous_dials_lose_nothing(network):
    endpoints = [await network.start_endpoint(f"member-{index}") for index in range(6)]
    introduce_endpoints(endpoints)
    pairs = [(sender, receiver) for sender in endpoints for receiver in endpoints if sender is not receiver]
    frames = [bytes([index]) for index in range(30)]
    for frame in frames:
        for sender, receiver in pairs:
            sender.transport.send_frames(receiver.name, [frame])
        await asyncio.sleep(0)
    await wait_until(lambda: all(len(receiver.frames[sender.name]) == 30 for sender, receiver in pairs))
    assert all(receiver.frames[sender.name] == frames for sender, receiver in pairs)
    assert all(endpoint.losses == [] for endpoint in endpoints)


@run_with_network
async def test_restart_reports_a_loss_and_queued_frames_reach_the_new_process(network):
    alice, bob = await network.start_pair(is_pinned=True)
    await wait_until(lambda: alice.transport.is_connected("bob") and bob.transport.is_connected("alice"))
    await bob.transport.close()
    await wait_until(lambda: alice.losses and not alice.transport.is_connected("bob"))
    alice.transport.send_frames("bob", [b"queued"])
    bob = await network.start_endpoint("bob", port=bob.transport.listen_port, identity=bob.identity)
    bob.transport.set_members([alice.member, bob.member], [])
    await wait_until(lambda: bob.frames["alice"])
    assert set(alice.losses) == {"bob"}
    assert bob.frames["alice"] == [b"queued"]


@run_with_network
async def test_idle_link_closes_without_a_loss_and_is_dialed_again(network):
    alice, bob = await network.start_pair(idle_timeout_seconds=0.3)
    for count in (1, 2):
        alice.transport.send_frames("bob", [b"frame"])
        await wait_until(lambda count=count: len(bob.frames["alice"]) == count)
        await wait_until(lambda: alice.transport.connection_count == bob.transport.connection_count == 0)
    assert alice.losses == bob.losses == []
    assert alice.transport.counters.handshakes == 2


@run_with_network
async def test_outbound_only_member_is_reachable_and_never_evicted(network):
    alice = await network.start_endpoint("alice", idle_timeout_seconds=0)
    bob = await network.start_endpoint("bob", port=None, idle_timeout_seconds=0)
    introduce_endpoints([alice, bob])
    for count in (1, 2):
        alice.transport.send_frames("bob", [b"frame"])
        await wait_until(lambda count=count: len(bob.frames["alice"]) == count)
        await asyncio.sleep(0.1)
    assert bob.transport.counters.handshakes == 1


@run_with_network
async def test_queue_of_an_unreachable_peer_expires_with_a_loss(network):
    alice = await network.start_endpoint("alice", queue_timeout_seconds=0.05)
    bob = await network.start_endpoint("bob", port=None)
    alice.transport.set_members([alice.member, bob.member], [])
    alice.transport.send_frames("bob", [b"frame"])
    await wait_until(lambda: alice.losses)
    assert (alice.losses, alice.transport.counters.frames_dropped) == (["bob"], 1)


@run_with_network
async def test_overflow_keeps_a_prefix_and_reports_one_loss_after_draining(network):
    alice, bob = await network.start_pair(max_queued_bytes=2**20)
    alice.transport.send_frames("bob", [b"first"])
    await wait_until(lambda: bob.frames["alice"])
    bob.frames.clear()
    receiving_socket = bob.transport._peers["alice"].links[0]._socket
    receiving_socket.pause_reading()
    frames = []
    while not alice.transport.counters.frames_dropped:
        frames.append(len(frames).to_bytes(4) * 25_000)
        alice.transport.send_frames("bob", [frames[-1]])
        await asyncio.sleep(0.001)
    alice.transport.send_frames("bob", [b"small, but after the gap"])
    assert alice.losses == []
    assert bob.frames["alice"] == []
    receiving_socket.resume_reading()
    await wait_until(lambda: alice.losses)
    alice.transport.send_frames("bob", [b"retransmission"])
    await wait_until(lambda: bob.frames["alice"][-1:] == [b"retransmission"])
    assert bob.frames["alice"][:-1] == frames[:-1]
    assert alice.losses == ["bob"]


@run_with_network
async def test_connection_limit_evicts_links_and_every_peer_is_served(network):
    hub = await network.start_endpoint("hub", max_connections=4)
    spokes = [await network.start_endpoint(f"spoke-{index}") for index in range(12)]
    introduce_endpoints([hub, *spokes])
    for spoke in spokes:
        hub.transport.send_frames(spoke.name, [b"frame"])

    def is_complete():
        assert hub.transport.connection_count <= 4
        return all(spoke.frames["hub"] == [b"frame"] for spoke in spokes)

    await wait_until(is_complete)
    assert hub.losses == []


@run_with_network
async def test_changed_address_takes_effect(network):
    alice, bob = await network.start_pair(is_pinned=True)
    await wait_until(lambda: alice.transport.is_connected("bob"))
    bob.transport.set_members([], [])
    moved_bob = await network.start_endpoint("bob", identity=bob.identity)
    introduce_endpoints([alice, moved_bob], is_pinned=True)
    await wait_until(lambda: alice.losses)
    alice.transport.send_frames("bob", [b"frame"])
    await wait_until(lambda: moved_bob.frames["alice"] == [b"frame"])


@pytest.mark.parametrize("seed", range(3))
@run_with_network
async def test_every_gap_is_reported_when_links_are_evicted_and_members_flap(network, seed):
    """A sender that retransmits only after `on_link_loss` still delivers everything."""
    generator = random.Random(seed)
    endpoints = await network.start_pair(idle_timeout_seconds=0.005)
    directions = [endpoints, endpoints[::-1]]
    frames = [index.to_bytes(2) * generator.choice([1, 100, 30_000]) for index in range(150)]
    for frame in frames:
        for sender, receiver in directions:
            sender.transport.send_frames(receiver.name, [frame])
        if generator.random() < 0.1:
            endpoint, other = generator.choice(directions)
            endpoint.transport.set_members([other.identity.describe_member(None)], [])
            introduce_endpoints(endpoints)
        await asyncio.sleep(generator.choice([0, 0, 0, 0.001, 0.03]))

    def retransmit_until_complete():
        missing_count = 0
        for sender, receiver in directions:
            missing = set(frames).difference(receiver.frames[sender.name])
            missing_count += len(missing)
            if sender.losses:
                sender.losses.clear()
                for frame in missing:
                    sender.transport.send_frames(receiver.name, [frame])
        return missing_count == 0

    await wait_until(retransmit_until_complete)
