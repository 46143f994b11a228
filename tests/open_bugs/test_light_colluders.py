"""What several colluding light members can do to an honest member. See docs/known-issues.md."""

import asyncio

from peermean.api import light
from peermean.network import light_links
from peermean.protocol.core.frames import encode
from peermean.protocol.delivery.tunnel import MAX_SEGMENT_BYTES, Tunneled
from peermean.testing.light_network import LightSimulation
from tests.light.test_gateway_links import MEMBERS, create_gateways, start_gateway
from tests.network.harness import run_with_network
from tests.open_bugs.support import MEMBER_COUNT, parametrize_trigger


@parametrize_trigger("is_flooding", False, True, "all light members share a gateway's quota for a holder")
def test_gateway_forwards_an_honest_segment_during_a_flood(is_flooding):
    network = LightSimulation(MEMBER_COUNT, 3, seed=1)
    gateway_sets = [set(network.roster.list_gateways(member)) for member in network.light_members]
    gateway = min(set.intersection(*gateway_sets))
    holder, (honest, *cheaters) = (gateway + 1) % MEMBER_COUNT, network.light_members
    tunnel, forwarded = network.nodes[gateway].engine.services.tunnel, []
    network.nodes[gateway].host.send_frame = lambda peer, data: forwarded.append(data)
    for _ in range(1000 * is_flooding):
        for cheater in cheaters:
            tunnel.handle_frame(cheater, Tunneled(cheater, holder, bytes(1000)))
    segment = Tunneled(honest, holder, bytes(MAX_SEGMENT_BYTES))
    tunnel.handle_frame(honest, segment)
    assert encode(segment) in forwarded


@parametrize_trigger("redials", False, True, "a new connection restarts its member's minimum lifetime")
@run_with_network
async def test_gateway_admits_a_member_beside_idle_connections(network, monkeypatch, redials):
    monkeypatch.setattr(light_links, "MAX_CONNECTION_COUNT", 2)
    monkeypatch.setattr(light_links, "MIN_LIFETIME_SECONDS", 2.0)
    member, _ = await start_gateway(network, "gateway", encode(7))
    clients = []

    async def connect_member(index):
        clients.append(create_gateways(MEMBERS[index]))
        return await clients[-1].poll_gateways([member], light.VersionQuery(), int)

    await asyncio.gather(connect_member(0), connect_member(1))
    await asyncio.sleep(light_links.MIN_LIFETIME_SECONDS)
    if redials:
        await asyncio.gather(connect_member(0), connect_member(1))
    answers = await connect_member(2)
    await asyncio.gather(*(client.close() for client in clients))
    assert answers == [7]
