"""The tree that spreads a close, and the compression of large broadcasts."""

import random

import msgspec
import pytest
import zstandard

from peermean.protocol.consensus.messages import Proposal
from peermean.protocol.core.frames import Direct, encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.delivery.broadcast_tree import split_recipients
from peermean.protocol.delivery.compression import (
    MAX_PLAIN_BYTES,
    CompressedMessage,
    compress_message,
    read_plain_size,
)
from peermean.protocol.instance.endpoint import decode_message
from peermean.testing.simulator import create_members
from tests.protocol.transfer_support import create_simulation, inject_frames

MEMBER_COUNT = 200


@pytest.mark.parametrize("origin", [0, 77])
def test_urgent_copies_cover_two_edges_per_hop_and_every_neighbor_gets_a_copy(origin):
    _, roster = create_members(MEMBER_COUNT, 8, 0)
    hop_counts, senders, frame_count = {origin: 0}, [origin], 0
    for sender in senders:
        urgent_peers, other_neighbors = split_recipients(roster, sender, origin)
        assert set(roster.neighbors[sender]) <= {*urgent_peers, *other_neighbors}
        frame_count += len(urgent_peers)
        for peer in urgent_peers:
            if peer not in hop_counts:
                hop_counts[peer] = hop_counts[sender] + 1
                senders.append(peer)
    distances = roster.get_distances(origin).tolist()
    assert [hop_counts[member] for member in range(MEMBER_COUNT)] == [(item + 1) // 2 for item in distances]
    assert frame_count <= 2 * MEMBER_COUNT


def test_outbound_only_member_sends_no_copy_to_a_grandchild_that_it_cannot_dial():
    _, roster = create_members(40, 8, 0, 1, 10)
    for origin in range(30, 40):
        urgent_peers, _ = split_recipients(roster, origin, origin)
        assert all(roster.members[peer].address for peer in set(urgent_peers) - set(roster.neighbors[origin]))


def create_proposal(value):
    return Proposal("manifest", 0, value, None, bytes(64))


def test_repetitive_message_is_compressed_and_decoded():
    proposal = create_proposal(8 * random.Random(1).randbytes(2000))
    data = encode(compress_message(proposal))
    assert len(data) < 2500
    assert decode_message(data) == proposal


@pytest.mark.parametrize(
    "value", [b"small", random.Random(1).randbytes(9000), bytes(2**20)], ids=["small", "random", "zeros"]
)
def test_message_that_a_recipient_would_reject_is_not_compressed(value):
    proposal = create_proposal(value)
    assert compress_message(proposal) is proposal


@pytest.mark.parametrize(
    "create_data",
    [
        lambda: b"no frame",
        lambda: zstandard.compress(bytes(2**20)),
        lambda: zstandard.compress(random.Random(1).randbytes(2**16) * (MAX_PLAIN_BYTES // 2**16 + 1)),
        lambda: zstandard.ZstdCompressor(write_content_size=False).compress(bytes(1000)),
        lambda: zstandard.compress(2 * random.Random(1).randbytes(1000))[:-9],
    ],
    ids=["malformed", "ratio", "size", "no size", "truncated"],
)
def test_invalid_compressed_message_is_rejected(create_data):
    with pytest.raises(ProtocolViolationError, match="compressed message"):
        decode_message(encode(CompressedMessage(create_data())))


def test_compressed_messages_wait_for_their_senders_quota_of_plain_bytes():
    simulation, received = create_simulation(), []
    slot = simulation.nodes[0].engine.chain.head
    slot.dispatch = lambda sender, message: received.append(sender)
    body = encode(compress_message(create_proposal(128 * random.Random(1).randbytes(2**13))))
    frame = Direct(slot.context.instance_id, msgspec.Raw(body))
    assert len(body) < 2**14
    inject_frames(simulation, 1, 0, *[frame] * 20)
    inject_frames(simulation, 2, 0, frame)
    simulation.run_for(0.5)
    assert (received.count(1), received.count(2)) == (5, 1)
    simulation.run_for(16)
    assert received.count(1) == 20


@pytest.mark.parametrize(
    "body",
    [
        b"",
        encode(create_proposal(b"")),
        encode(CompressedMessage(b"no frame")),
        b"\x93\x2f\xc4\x00" + b"\x91" * 10**5,
    ],
    ids=["empty", "plain", "malformed", "nested"],
)
def test_body_that_is_not_decompressed_has_no_plain_size(body):
    assert read_plain_size(msgspec.Raw(body)) == 0
