"""Two cheating gateways that choose when they answer."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from peermean.api import light
from peermean.api.documents import SessionListQuery
from peermean.light.gateways import HEDGE_SECONDS, REPLY_TIMEOUT_SECONDS
from peermean.light.rosters import LightRosters
from peermean.light.sessions import LightSessions
from peermean.protocol.core.frames import encode
from tests.light.test_gateway_links import create_gateways, create_session, start_gateway
from tests.network.harness import run_with_network


async def start_gateways(network, behaviors):
    """Each behavior maps a type of query to a delay in seconds and a reply. Other queries get no answer."""
    members = []
    for index, behavior in enumerate(behaviors):
        member, links = await start_gateway(network, f"gateway-{index}", None)

        def answer_request(sender, data, behavior=behavior, links=links):
            request = msgspec.msgpack.decode(msgspec.msgpack.decode(data)[1][0], type=light.Request)
            if answer := behavior.get(type(request.query)):
                frame = encode(light.LinkFrame(b"", [encode(light.Reply(request.number, answer[1]))]))
                asyncio.get_running_loop().call_later(answer[0], links.send_frames, sender, [frame])

        links.on_frame = answer_request
        members.append(member)
    return members


def create_sessions(gateways, members):
    rosters = SimpleNamespace(list_gateways=lambda: members, latest=SimpleNamespace(version=1))
    return LightSessions(SimpleNamespace(gateways=gateways, rosters=rosters, store=None))


@pytest.mark.parametrize("forged", [[], [create_session("a")]], ids=["hidden", "unfinished"])
@run_with_network
async def test_fast_cheaters_hide_no_result_from_slow_honest_gateways(network, forged):
    page, forged_page = (
        encode(light.ListedPage(item, False)) for item in ([create_session("a", "done")], forged)
    )
    answers = [(0, forged_page)] * 2 + [(0, page)] + [(4 * HEDGE_SECONDS, page)] * 2
    members = await start_gateways(network, [{light.ListQuery: answer} for answer in answers])
    gateways = create_gateways()
    merged = await create_sessions(gateways, members)._lister.poll_sessions(SessionListQuery())
    assert [(item.id, item.status) for item in merged.sessions] == [("a", "done")]
    await gateways.close()


@run_with_network
async def test_cheater_that_claims_a_later_roster_and_withholds_it_blocks_no_command(network):
    honest = {light.VersionQuery: (0.2, encode(1)), light.RosterQuery: (0, None)}
    members = await start_gateways(network, [{light.VersionQuery: (0, encode(2))}] * 2 + [honest] * 3)
    rosters = LightRosters.__new__(LightRosters)
    rosters.latest, rosters._rosters, rosters._gateways = SimpleNamespace(version=1), {}, create_gateways()
    rosters._write_cache = lambda roster: None
    async with asyncio.timeout(0.8 * REPLY_TIMEOUT_SECONDS):
        assert await rosters._follow_nodes(members) == len(members)
    await rosters._gateways.close()


@run_with_network
async def test_silent_cheaters_delay_no_request_for_an_admission(network):
    cheater = {light.VersionQuery: (0, encode(1))}
    members = await start_gateways(network, [cheater] * 2 + [cheater | {light.AdmissionQuery: (0, None)}] * 3)
    gateways = create_gateways()
    await gateways.poll_gateways(members, light.VersionQuery(), int)
    session = SimpleNamespace(
        record=SimpleNamespace(session_id=bytes(32)), engine=SimpleNamespace(roster=None)
    )
    async with asyncio.timeout(0.8 * REPLY_TIMEOUT_SECONDS):
        assert await create_sessions(gateways, members)._fetch_admission(session) is None
    await gateways.close()
