"""The connections between a light member and its gateways, and the claims of cheating gateways."""

import asyncio
import time

import msgspec
import pytest

from peermean.api import light
from peermean.api.documents import SessionInfo
from peermean.decoding import ProtocolViolationError
from peermean.light import gateways as gateways_module
from peermean.light.gateways import REDIAL_SECONDS, REPLY_TIMEOUT_SECONDS, Gateways
from peermean.light.listing import merge_pages
from peermean.membership.identity import Identity
from peermean.network import light_links
from peermean.protocol.core.frames import encode
from tests.network.harness import run_with_network, wait_until

MEMBERS = [Identity.from_seed(f"light-{index}", index.to_bytes(32)) for index in range(3)]


async def start_gateway(network, name, reply):
    """Return the gateway's record and links. It answers each query with `reply`, or is silent without."""
    endpoint = await network.start_endpoint(name)
    endpoint.transport._authenticator.update_light_members(
        [], (item.describe_light_member() for item in MEMBERS)
    )
    links = endpoint.transport._listener.guests.light_links

    def answer_request(sender, data):
        request = msgspec.msgpack.decode(msgspec.msgpack.decode(data)[1][0], type=light.Request)
        part = reply[request.offset : request.offset + light.REPLY_PART_BYTES]
        links.send_frames(sender, [encode(light.LinkFrame(b"", [encode(light.Reply(request.number, part))]))])

    if reply:
        links.on_frame = answer_request
    return endpoint.member, links


def create_gateways(identity=MEMBERS[0]):
    return Gateways(identity, lambda *_: None)


@run_with_network
async def test_fetch_passes_silent_and_lying_gateways_and_joins_the_parts(network):
    expected = bytes(2 * light.REPLY_PART_BYTES + 1)
    replies = {"silent": None, "liar": b"forged", "honest": expected}
    members = [(await start_gateway(network, *item))[0] for item in replies.items()]

    def verify_reply(reply):
        if reply != expected:
            raise ProtocolViolationError("forged")
        return reply

    gateways, started_at_seconds = create_gateways(), time.monotonic()
    assert await gateways.fetch_reply(members, light.VersionQuery(), verify_reply) == expected
    assert await gateways.fetch_reply(members[:2], light.VersionQuery(), verify_reply) is None
    assert time.monotonic() - started_at_seconds < REPLY_TIMEOUT_SECONDS
    await gateways.close()


@run_with_network
async def test_only_a_listed_key_connects(network):
    member, links = await start_gateway(network, "gateway", encode(7))
    for identity, expected in ((Identity.generate("light-0"), []), (MEMBERS[0], [7])):
        gateways = create_gateways(identity)
        assert await gateways.poll_gateways([member], light.VersionQuery(), int) == expected
        assert gateways.refusing_names == (set() if expected else {"gateway"})
        await gateways.close()
    await wait_until(lambda: not links.connections)


@run_with_network
async def test_answer_cancels_an_earlier_refusal(network):
    member, _ = await start_gateway(network, "gateway", encode(7))
    outdated_member = msgspec.structs.replace(member, signing_key=MEMBERS[1].signing_key)
    gateways = create_gateways()
    assert await gateways.poll_gateways([outdated_member], light.VersionQuery(), int) == []
    assert gateways.refusing_names == {"gateway"}
    await asyncio.sleep(REDIAL_SECONDS)
    assert await gateways.poll_gateways([member], light.VersionQuery(), int) == [7]
    assert gateways.refusing_names == set()
    await gateways.close()


@run_with_network
async def test_connections_are_bounded_per_member_and_in_total(network, monkeypatch):
    monkeypatch.setattr(light_links, "MAX_CONNECTION_COUNT", 2)
    monkeypatch.setattr(light_links, "MIN_LIFETIME_SECONDS", 1000)
    member, links = await start_gateway(network, "gateway", encode(7))
    clients = [create_gateways(MEMBERS[index]) for index in (0, 0, 1, 2, 2)]
    answers = [await client.poll_gateways([member], light.VersionQuery(), int) for client in clients[:4]]
    assert (answers, list(links.connections)) == ([[7], [7], [7], []], ["light-0", "light-1"])
    monkeypatch.setattr(light_links, "MIN_LIFETIME_SECONDS", 0)
    assert await clients[4].poll_gateways([member], light.VersionQuery(), int) == [7]
    assert list(links.connections) == ["light-1", "light-2"]
    await asyncio.gather(*(client.close() for client in clients))


@run_with_network
async def test_flood_is_slowed_and_a_long_frame_is_never_delivered(network, monkeypatch):
    monkeypatch.setattr(light_links, "BURST_SECONDS", 0.0)
    member, links = await start_gateway(network, "gateway", None)
    sizes, gateways, started_at_seconds = [], create_gateways(), time.monotonic()
    links.on_frame = lambda _, frame: sizes.append(len(frame))
    for _ in range(30):
        gateways.send_frame(member, b"", bytes(2**17))
    await wait_until(lambda: len(sizes) == 30)
    assert time.monotonic() - started_at_seconds > 0.25 * sum(sizes) / light_links.BYTES_PER_SECOND
    gateways.send_frame(member, b"", bytes(16 * light_links.MAX_INBOUND_FRAME_BYTES))
    await wait_until(lambda: not links.connections)
    assert len(sizes) == 30
    await gateways.close()


@run_with_network
async def test_link_expires_only_while_it_is_unused(network):
    member, links = await start_gateway(network, "gateway", encode(7))
    gateways = create_gateways()
    await gateways.poll_gateways([member], light.VersionQuery(), int)
    connection = links.connections["light-0"]
    listener = connection._listener
    due_seconds = time.monotonic() + 1.5 * listener._limits.handshake_timeout_seconds
    assert await gateways.poll_gateways([member], light.VersionQuery(), int) == [7]
    listener.expire_handshakes(due_seconds)
    assert not connection.link.is_closing
    listener.expire_handshakes(due_seconds + 1.5 * listener._limits.handshake_timeout_seconds)
    assert connection.link.is_closing
    await gateways.close()


@pytest.mark.parametrize("is_silent", [False, True], ids=["closed", "silent"])
@run_with_network
async def test_query_is_repeated_on_a_new_link_if_a_working_one_fails(network, monkeypatch, is_silent):
    monkeypatch.setattr(gateways_module, "REDIAL_SECONDS", 0.0)
    member, links = await start_gateway(network, "gateway", encode(7))
    gateways = create_gateways()
    await gateways.poll_gateways([member], light.VersionQuery(), int)
    link = links.connections["light-0"].link
    if is_silent:
        monkeypatch.setattr(gateways_module, "REPLY_TIMEOUT_SECONDS", 2.0)
        link.set_reading(False)
    else:
        link.abort("closed by the test")
    assert await gateways.poll_gateways([member], light.VersionQuery(), int) == [7]
    assert links.connections["light-0"].link is not link
    assert len(gateways._tasks) == 2  # The reader and the writer of the new link.
    await gateways.close()


def create_session(session_id, status="open", reason=None):
    return SessionInfo(session_id, "t", "p", status, reason, "submission", True, None, [], roster_version=1)


@pytest.mark.parametrize(
    "forged",
    [
        [],
        [create_session("b")] * 3,
        [create_session("a", "refused", "forged")],
        [create_session("a", "running")],
    ],
)
def test_two_gateways_cannot_hide_invent_or_end_a_session(forged):
    pages = [light.ListedPage(forged, True)] * 2 + [light.ListedPage([create_session("a")], False)] * 3
    assert merge_pages(pages) == light.ListedPage(
        [light.copy_public_state(create_session("a"))], False, {"a": 0}
    )
