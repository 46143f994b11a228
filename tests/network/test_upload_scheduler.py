"""Large frames start a few at a time, small ones pass them, and no peer can hold up the others."""

import asyncio
import socket
from collections import deque

import pytest

from benchmarks.links.network import EmulatedNetwork, Uplink, enter_namespace, get_address
from peermean.membership.identity import Identity
from peermean.network import upload_window
from peermean.network.framing import BackgroundPayload
from peermean.network.limits import TransportLimits
from peermean.network.tcp_state import TcpState, read_tcp_state
from peermean.network.upload_scheduler import MIN_SCHEDULED_SIZE, POLL_SECONDS, UploadScheduler
from peermean.network.upload_window import INITIAL_SIZE, MAX_ROUND_SECONDS, MIN_SIZE, UploadWindow
from tests.benchmarks.support import requires_link_emulation
from tests.network.harness import Endpoint, introduce_endpoints, run_with_network, wait_until

SHARE_SIZE = INITIAL_SIZE // 4


def create_state(queue_ms, acknowledged_bytes=1, is_recovering=False):
    return TcpState(3 * is_recovering, 0, 50, 1000 * (60 + queue_ms), acknowledged_bytes, 60_000)


class FakeLink:
    """A link with its peer's queue. Nothing is acknowledged until the test sets `outstanding_bytes`."""

    is_local = False

    def __init__(self, scheduler, started):
        self.outstanding_bytes, self.state = 0, create_state(1000 * upload_window.TARGET_QUEUE_SECONDS - 1)
        self._scheduler, self._started, self._queue = scheduler, started, deque()

    def read_tcp_state(self):
        return self.state

    def count_outstanding_bytes(self, _):
        return self.outstanding_bytes

    def send_frame(self, name, size=SHARE_SIZE):
        self._queue.append((name, size, self._scheduler.compute_rank(size)))
        self.flush()

    def flush(self):
        while self._queue and self._scheduler.reserve_window(self, *self._queue[0][1:], self.flush):
            name, size, _ = self._queue.popleft()
            self.outstanding_bytes += size
            self._started.append(name)


def create_links(count):
    scheduler, started = UploadScheduler(), []
    scheduler.window.record_sample = lambda *_: None
    return [FakeLink(scheduler, started) for _ in range(count)], started


async def acknowledge_until(links, predicate):
    def acknowledge_and_check():
        for link in links:
            link.outstanding_bytes = 0
        return predicate()

    await wait_until(acknowledge_and_check)


@run_with_network
async def test_frames_start_in_order_as_the_window_is_acknowledged(network):
    links, started = create_links(10)
    for number in range(20):
        links[number % 10].send_frame(number, SHARE_SIZE - number)
    await asyncio.sleep(3 * POLL_SECONDS)
    assert started == [0, 1, 2, 3]
    await acknowledge_until(links, lambda: len(started) == 20)
    assert started == list(range(20))


@run_with_network
async def test_shorter_frames_overtake_but_starve_no_long_one(network):
    links, started = create_links(7)
    for number in range(5):
        links[number].send_frame(number)
    links[5].send_frame("control", MIN_SCHEDULED_SIZE - 1)
    assert started[4:] == ["control"]

    def send_short_frame():
        if len(links[6]._queue) < 2:
            links[6].send_frame("short", SHARE_SIZE // 3)
        return 4 in started

    await acknowledge_until(links, send_short_frame)
    assert started[5] == "short"


@pytest.mark.parametrize("state", [TcpState(unacknowledged_segments=0), TcpState(4, 1, 1)])
@run_with_network
async def test_paused_or_unreachable_peers_do_not_hold_the_window(network, state):
    links, started = create_links(12)
    for number, link in enumerate(links):
        link.state = state if number < 8 else link.state
        link.send_frame(number)
    await wait_until(lambda: len(started) == 12)


@run_with_network
async def test_one_slow_peer_leaves_half_of_the_window_to_the_others(network):
    (slow, *others), started = create_links(3)
    for _ in range(3):
        slow.send_frame("slow", 10 * INITIAL_SIZE)
    for number in range(6):
        others[number % 2].send_frame(number)
    await acknowledge_until(others, lambda: len(started) == 7)
    assert started.count("slow") == 1
    await acknowledge_until([slow], lambda: started.count("slow") == 3)


@run_with_network
async def test_round_trip_of_a_link_that_has_only_started_is_ignored(network):
    (*started_links, sending_link, waiting_link), _ = create_links(5)
    samples = []
    sending_link._scheduler.window.record_sample = lambda *arguments: samples.append(arguments[-1])
    for link in (*started_links, sending_link, waiting_link):
        link.state = create_state(0)
        link.send_frame("share")
    await wait_until(lambda: samples)
    sending_link.state = create_state(200, acknowledged_bytes=SHARE_SIZE // 2)
    await wait_until(lambda: samples[-1] == [sending_link.state])


def test_state_is_unknown_if_the_kernel_refuses_tcp_info():
    with socket.socket(type=socket.SOCK_DGRAM) as connection:
        assert read_tcp_state(connection) == TcpState()


def run_rounds(window, states, count=1, demanded_bytes=None):
    for _ in range(count):
        window.record_sample(0.1, window.size, demanded_bytes or window.size, states)
    return window.size


def test_window_follows_the_queue_that_all_links_have():
    assert run_rounds(UploadWindow(), [create_state(0)]) == 4 * INITIAL_SIZE
    assert INITIAL_SIZE < run_rounds(UploadWindow(), [create_state(20), create_state(900)]) < 2 * INITIAL_SIZE
    assert run_rounds(UploadWindow(), [create_state(100), create_state(200)]) < INITIAL_SIZE


def test_window_competes_with_a_foreign_queue_until_packets_are_lost():
    window = UploadWindow()
    assert run_rounds(window, [create_state(200)], 2) == MIN_SIZE
    assert run_rounds(window, [create_state(200)], 9) == MIN_SIZE
    assert run_rounds(window, [create_state(200)], 5) > INITIAL_SIZE
    assert run_rounds(window, [create_state(200, is_recovering=True)], 10) == MIN_SIZE
    size = run_rounds(window, [create_state(0)])
    assert run_rounds(window, [create_state(200)]) < size


def test_unused_window_does_not_grow_and_follows_an_uplink_that_has_become_slower():
    window = UploadWindow()
    size = run_rounds(window, [create_state(0)], 3)
    assert run_rounds(window, [create_state(0)], demanded_bytes=4 * INITIAL_SIZE) == size
    assert run_rounds(window, [create_state(200)], demanded_bytes=4 * INITIAL_SIZE) == 2 * INITIAL_SIZE


def test_window_grows_past_peers_that_take_their_frames_slowly():
    window = UploadWindow()
    window.record_sample(MAX_ROUND_SECONDS, 3000, window.size, [create_state(2000)] * 4)
    assert window.size == 2 * INITIAL_SIZE


@run_with_network
async def test_local_links_are_not_scheduled(network):
    alice, bob = await network.start_pair(is_pinned=True)
    await wait_until(lambda: alice.transport.is_connected("bob"))
    assert alice.transport._peers["bob"].links[0].is_local
    alice.transport.send_frames("bob", [BackgroundPayload((bytes(INITIAL_SIZE),))] * 4)
    await wait_until(lambda: len(bob.frames["alice"]) == 4)
    assert alice.transport._environment.uploads._outstanding_bytes == {}


@requires_link_emulation
@run_with_network
async def test_control_frames_pass_the_shares_on_a_slow_uplink(network):
    peer_count, share_count = 12, 2
    with EmulatedNetwork(peer_count + 1) as links:
        links.set_uplinks([Uplink(20, round_trip_ms=40)] * (peer_count + 1))
        for index, path in enumerate(links.namespace_paths):
            address = f"{get_address(index)}:7000"
            endpoint = Endpoint(Identity.generate(f"m{index:02}"), address, TransportLimits())
            endpoint.member = endpoint.identity.describe_member(address)
            network.endpoints.append(endpoint)
            with enter_namespace(path):
                await endpoint.transport.start()
        sender, *peers = network.endpoints
        introduce_endpoints(network.endpoints)
        with enter_namespace(links.namespace_paths[0]):  # Only the sender dials.
            for peer in peers:
                sender.transport.send_frames(peer.name, [b"first"])
            await wait_until(lambda: all(peer.frames["m00"] for peer in peers))
        shares = [bytes([number]) * SHARE_SIZE for number in range(share_count)]
        for frame in (
            *(BackgroundPayload((share,)) for share in shares),
            BackgroundPayload((b"query",)),
            b"vote",
        ):
            for peer in peers:
                sender.transport.send_frames(peer.name, [frame])
        await wait_until(lambda: all(len(peer.frames["m00"]) == share_count + 3 for peer in peers))
        await network.close()
    orders = [peer.frames["m00"][1:] for peer in peers]
    assert orders[0] == [shares[0], b"vote", shares[1], b"query"]
    assert orders[-1] == [b"vote", *shares, b"query"]
    assert sender.losses == []
