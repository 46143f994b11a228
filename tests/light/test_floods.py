"""An honest light member gets through a gateway that colluding ones flood."""

import asyncio
import time
from collections import Counter
from itertools import cycle
from types import SimpleNamespace

import pytest

from peermean import recent_usage
from peermean.api import light
from peermean.network import light_links
from peermean.node.light_gateway import LightGateway
from peermean.protocol.core.frames import encode
from peermean.protocol.delivery.tunnel import MAX_SEGMENT_BYTES, Tunneled
from peermean.recent_usage import RecentUsage
from peermean.testing.light_network import LightSimulation
from tests.light.test_gateway_links import MEMBERS, create_gateways, start_gateway
from tests.network.harness import run_with_network

MEMBER_COUNT = 12


@pytest.mark.parametrize("is_reply", [False, True])
def test_gateway_forwards_an_honest_segment_during_a_flood(is_reply):
    network = LightSimulation(MEMBER_COUNT, 3, seed=1)
    gateway_sets = [set(network.roster.list_gateways(member)) for member in network.light_members]
    gateway = min(set.intersection(*gateway_sets))
    holder, (honest, *cheaters) = (gateway + 1) % MEMBER_COUNT, network.light_members
    tunnel, forwarded = network.nodes[gateway].engine.services.tunnel, []
    network.nodes[gateway].host.send_frame = lambda peer, data: forwarded.append(data)

    def send_segment(member, size):
        segment = Tunneled(*((holder, member) if is_reply else (member, holder)), bytes(size))
        tunnel.handle_frame(segment.source, segment)
        return encode(segment)

    for _ in range(2000):
        for cheater in cheaters:
            send_segment(cheater, 1000)
    assert len(forwarded) < 3000
    assert send_segment(honest, MAX_SEGMENT_BYTES) in forwarded


def test_submission_is_acknowledged_while_every_quota_is_flooded():
    network = LightSimulation(MEMBER_COUNT * 4, 200, seed=1)
    session_id, honest = network.open_session("1", network.full_members), network.light_members[0]
    dropped_counts = Counter()

    def flood_gateway(gateway):
        """Use up the quota for its holder right before each honest segment."""
        host, tunnel = network.nodes[gateway].host, network.nodes[gateway].engine.services.tunnel
        others = network.light_members[1:]
        cheaters = cycle([member for member in others if gateway in network.roster.list_gateways(member)])
        forward_frame, send_frame = tunnel._forward_frame, host.send_frame

        def forward_after_flood(peer, frame):
            forwarded = []
            host.send_frame = lambda peer, data: forwarded.append(data)
            for size in (MAX_SEGMENT_BYTES, 2**13, 0) * (peer == honest):
                while True:
                    cheater, count = next(cheaters), len(forwarded)
                    forward_frame(cheater, Tunneled(cheater, frame.destination, bytes(size)))
                    if len(forwarded) == count:
                        break
                dropped_counts[frame.destination] += 1
            host.send_frame = send_frame
            forward_frame(peer, frame)

        tunnel._forward_frame = forward_after_flood

    for gateway in network.roster.list_gateways(honest):
        flood_gateway(gateway)
    network.submit_light_inputs(session_id, [honest])
    assert dropped_counts


@pytest.mark.parametrize("closes_first", [False, True])
@run_with_network
async def test_gateway_admits_a_member_beside_connections_that_are_dialed_again(
    network, monkeypatch, closes_first
):
    monkeypatch.setattr(light_links, "MAX_CONNECTION_COUNT", 2)
    monkeypatch.setattr(light_links, "MIN_LIFETIME_SECONDS", 1.0)
    member, links = await start_gateway(network, "gateway", encode(7))
    clients = []

    async def connect_member(index):
        clients.append(create_gateways(MEMBERS[index]))
        return await clients[-1].poll_gateways([member], light.VersionQuery(), int)

    await asyncio.gather(connect_member(0), connect_member(1))
    await asyncio.sleep(1.1 * light_links.MIN_LIFETIME_SECONDS)
    if closes_first:
        await asyncio.gather(*(client.close() for client in clients))
    await asyncio.gather(connect_member(0), connect_member(1))
    assert await connect_member(2) == [7]
    await asyncio.gather(connect_member(0), connect_member(1))
    assert MEMBERS[2].name in links.connections
    await asyncio.gather(*(client.close() for client in clients))


def test_member_with_cheap_queries_is_answered_before_a_flood():
    links, names = SimpleNamespace(), []
    gateway = LightGateway(SimpleNamespace(transport=SimpleNamespace(light_links=links)), None)
    query = encode(light.LinkFrame(light.QUERY_TAG, [encode(light.Request(0, light.VersionQuery(), 0))]))

    async def answer_request(name, request):
        names.append(name)
        deadline_seconds = time.thread_time() + 0.001
        while name != "honest" and time.thread_time() < deadline_seconds:
            pass
        links.on_frame(name, query)
        if len(names) == 30:
            links.on_frame("honest", query)

    async def run_gateway():
        for index in range(30):
            links.on_frame(f"cheater-{index}", query)
        task = asyncio.create_task(gateway.run())
        while len(names) < 33:
            await asyncio.sleep(0)
        task.cancel()

    gateway._answer_request = answer_request
    asyncio.run(run_gateway())
    assert names[30] == "honest"


def test_usage_decays_and_idle_users_are_deleted():
    usage, half_life_seconds = RecentUsage(), recent_usage.HALF_LIFE_SECONDS
    usage.add_amount("a", 8, 0)
    usage.add_amount("a", 2, half_life_seconds)
    assert usage.get_amount("a", 2 * half_life_seconds) == 3
    usage.add_amount("b", 1, 30 * half_life_seconds)
    assert usage.get_amount("a", 30 * half_life_seconds) == 0
