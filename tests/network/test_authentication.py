import asyncio
import contextlib
import ssl

import pytest

from peermean.crypto.tls_certificates import compute_subject_name
from peermean.membership.identity import Identity
from peermean.network.framing import DATA_FRAME, HEADER, HELLO_FRAME, encode_frame
from peermean.network.limits import MAX_FRAME_SIZE
from peermean.network.probe import Prober, ProbeStatus
from peermean.network.tls import LINK_PROTOCOL, PROBE_NAME_PREFIX, create_client_context
from tests.network.harness import introduce_endpoints, run_with_network, wait_until


async def connect(endpoint, identity, *, server_name=None, context=None):
    reader, writer = await asyncio.open_connection(
        "127.0.0.1",
        endpoint.transport.listen_port,
        ssl=context or create_client_context(identity),
        server_hostname=compute_subject_name(identity.signing_key) if server_name is None else server_name,
    )
    with contextlib.suppress(RuntimeError):
        writer.write(encode_frame(HELLO_FRAME, bytes(8)))
    return reader, writer


async def is_admitted(endpoint, identity, **options):
    try:
        reader, writer = await connect(endpoint, identity, **options)
    except OSError:
        return False
    try:
        writer.write(encode_frame(DATA_FRAME, b"frame"))
        return await reader.readexactly(HEADER.size) == encode_frame(HELLO_FRAME, bytes(8))[: HEADER.size]
    except (OSError, EOFError, RuntimeError):
        return False
    finally:
        writer.transport.abort()


@run_with_network
async def test_only_roster_keys_are_admitted(network):
    alice, bob = await network.start_pair()
    outsider = Identity.generate("alice")
    alice_subject = compute_subject_name(alice.identity.signing_key)
    for server_name in (None, "", alice_subject, PROBE_NAME_PREFIX + "unknown"):
        assert not await is_admitted(bob, outsider, server_name=server_name)
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anonymous.check_hostname, anonymous.verify_mode = False, ssl.CERT_NONE
    anonymous.set_alpn_protocols([LINK_PROTOCOL])
    assert not await is_admitted(bob, alice.identity, context=anonymous)
    assert (bob.frames, bob.transport.counters.handshakes) == ({}, 0)
    assert await is_admitted(bob, alice.identity)


@run_with_network
async def test_old_tls_and_other_protocol_versions_are_rejected(network):
    alice, bob = await network.start_pair()
    old_tls = create_client_context(alice.identity)
    old_tls.minimum_version = old_tls.maximum_version = ssl.TLSVersion.TLSv1_2
    for context in (old_tls, create_client_context(alice.identity, "peermean/1")):
        assert not await is_admitted(bob, alice.identity, context=context)
    assert bob.frames == {}
    assert bob.transport.list_incompatible_members() == ["alice"]
    assert await is_admitted(bob, alice.identity)
    assert bob.transport.list_incompatible_members() == []


@run_with_network
async def test_dialer_and_probe_name_a_peer_with_another_protocol_version(network, caplog):
    alice, bob = await network.start_pair()
    bob.transport._authenticator.context.set_alpn_protocols(["peermean/1", "peermean-probe/1"])
    alice.transport.send_frames("bob", [b"frame"])
    await wait_until(lambda: alice.transport.list_incompatible_members() == ["bob"])
    assert "refused bob: it does not run protocol version 6" in caplog.text
    assert (await Prober(alice.identity, 30).probe_member(bob.member)).status == ProbeStatus.WRONG_VERSION
    assert bob.frames == {}


@run_with_network
async def test_removed_member_is_disconnected_although_its_certificate_was_trusted(network):
    alice, bob = await network.start_pair(is_pinned=True)
    await wait_until(lambda: bob.transport.is_connected("alice"))
    bob.transport.set_members([bob.member], [])
    await wait_until(lambda: alice.losses)
    assert not await is_admitted(bob, alice.identity)
    assert not await is_admitted(
        bob, alice.identity, server_name=compute_subject_name(bob.identity.signing_key)
    )
    assert bob.frames == {}


@run_with_network
async def test_dialer_sends_nothing_to_the_wrong_key(network):
    alice, impostor = await network.start_pair()
    alice.transport.set_members([Identity.generate("bob").describe_member(impostor.member.address)], [])
    alice.transport.send_frames("bob", [b"secret"])
    await wait_until(lambda: alice.transport.counters.failed_handshakes >= 2)
    assert (impostor.frames, alice.transport.counters.frames_sent) == ({}, 0)


@pytest.mark.parametrize(
    "data", [HEADER.pack(MAX_FRAME_SIZE + 1), b"\xff" * 8, encode_frame(HELLO_FRAME, bytes(8))]
)
@run_with_network
async def test_invalid_frame_closes_the_link(network, data):
    alice, bob = await network.start_pair()
    reader, writer = await connect(bob, alice.identity)
    await reader.readexactly(HEADER.size)
    writer.write(data)
    await wait_until(lambda: bob.losses == ["alice"])
    writer.transport.abort()


@run_with_network
async def test_partial_frames_of_unpinned_peers_are_bounded(network):
    alice, bob = await network.start_pair(max_partial_frame_bytes=100_000)
    _, writer = await connect(bob, alice.identity)
    writer.write(HEADER.pack(MAX_FRAME_SIZE) + bytes(100_001))
    await wait_until(lambda: bob.losses == ["alice"])
    writer.transport.abort()


@run_with_network
async def test_new_connection_replaces_the_previous_one(network):
    alice, bob = await network.start_pair()
    writers = [(await connect(bob, alice.identity))[1] for _ in range(5)]
    await wait_until(lambda: len(bob.losses) == 4)
    assert bob.transport.connection_count == 1
    for writer in writers:
        writer.transport.abort()


@run_with_network
async def test_silent_connections_cannot_lock_out_a_member(network):
    alice, bob = await network.start_pair(max_inbound_handshakes=3, handshake_grace_seconds=0.2)
    connections = [await asyncio.open_connection("127.0.0.1", bob.transport.listen_port) for _ in range(10)]
    alice.transport.send_frames("bob", [b"frame"])
    await wait_until(lambda: bob.frames["alice"] == [b"frame"])
    assert bob.transport.connection_count <= 3
    for _, writer in connections:
        writer.transport.abort()


@run_with_network
async def test_handshakes_time_out_on_both_ends(network):
    alice = await network.start_endpoint("alice", handshake_timeout_seconds=0.05)
    accepted = []
    silent = Identity.generate("silent").describe_member(
        await network.start_server(lambda *streams: accepted.append(streams))
    )
    alice.transport.set_members([silent], ["silent"])
    await wait_until(lambda: len(accepted) >= 2)
    reader, writer = await asyncio.open_connection("127.0.0.1", alice.transport.listen_port)
    assert await reader.read() == b""
    for _, stream in (*accepted, (reader, writer)):
        stream.transport.abort()


@run_with_network
async def test_probe_tells_failures_apart_and_leaves_links_alone(network):
    endpoints = alice, bob, stopped = [
        await network.start_endpoint(name) for name in ("alice", "bob", "stopped")
    ]
    introduce_endpoints(endpoints)
    non_member = await network.start_endpoint("non-member")
    await stopped.transport.close()
    alice.transport.send_frames("bob", [b"frame"])
    await wait_until(lambda: bob.frames["alice"])
    http_address = await network.start_server(
        lambda _, writer: writer.write(b"HTTP/1.1 400 Bad Request\r\n\r\n")
    )
    cases = [
        (bob.member, ProbeStatus.REACHABLE),
        (stopped.member, ProbeStatus.UNREACHABLE),
        (non_member.member, ProbeStatus.REJECTED),
        (bob.identity.describe_member(non_member.member.address), ProbeStatus.WRONG_CERTIFICATE),
        (bob.identity.describe_member(http_address), ProbeStatus.WRONG_PROTOCOL),
        (bob.identity.describe_member(None), ProbeStatus.OUTBOUND_ONLY),
    ]
    for member, expected in cases:
        assert (await Prober(alice.identity, 30).probe_member(member)).status == expected
    assert alice.losses == bob.losses == []


async def open_foreign_connection(endpoint):
    return await asyncio.open_connection(
        "127.0.0.1", endpoint.transport.listen_port, local_addr=("127.0.0.2", 0)
    )


async def is_connection_refused(endpoint):
    """An accepted connection stays open until it sends a handshake."""
    reader, writer = await open_foreign_connection(endpoint)
    try:
        async with asyncio.timeout(1):
            return await reader.read() == b""
    except TimeoutError:
        return False
    finally:
        writer.transport.abort()


@run_with_network
async def test_failed_handshakes_block_only_their_own_address(network):
    alice = await network.start_endpoint("alice")
    bob = await network.start_endpoint("bob", max_inbound_handshakes=5, failed_handshakes_per_second=0.001)
    assert not await is_connection_refused(bob)
    for _ in range(6):
        _, writer = await open_foreign_connection(bob)
        writer.transport.abort()
    await wait_until(lambda: bob.transport.counters.failed_handshakes >= 7)
    assert await is_connection_refused(bob)
    for endpoint in (alice, bob):
        endpoint.transport.set_members([alice.member, bob.member], [])
    alice.transport.send_frames("bob", [b"frame"])
    await wait_until(lambda: bob.frames["alice"] == [b"frame"])
