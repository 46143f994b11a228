import asyncio

import pytest

from peermean.decoding import ProtocolViolationError
from peermean.network.framing import BackgroundPayload
from peermean.network.limits import MAX_FRAME_SIZE
from peermean.node.runtime import batches
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import BackgroundFrame, DeferrableFrame
from peermean.testing.simulator import create_members

_, ROSTER = create_members(9, 8, 0)


def join_parts(payload):
    return b"".join(payload) if isinstance(payload, tuple) else payload


async def collect_batches(frames):
    encoded_batches = []
    batcher = batches.Batcher(
        ROSTER, lambda _, payloads: encoded_batches.extend(map(join_parts, payloads)), lambda: None
    )
    for frame in frames:
        batcher.send_frame(1, frame)
    batcher.flush()
    assert max(map(len, encoded_batches)) <= MAX_FRAME_SIZE
    decoded = [batches.decode_batch(data) for data in encoded_batches]
    assert list(map(encode, decoded)) == encoded_batches
    return [batch.frames for batch in decoded]


@pytest.mark.parametrize(
    ("sizes", "expected_counts"),
    [
        ([1] * (batches.MAX_BATCH_FRAME_COUNT + 1), [batches.MAX_BATCH_FRAME_COUNT, 1]),
        ([batches.MAX_BATCH_BYTES - 1, 1, 1], [2, 1]),
        ([1, batches.MAX_ENGINE_FRAME_SIZE, 2], [1, 1, 1]),
        ([batches.MAX_BATCH_BYTES + 1], [1]),
    ],
)
def test_frames_keep_their_order_and_split_at_the_limits(sizes, expected_counts):
    frames = [bytes([index % 256]) * size for index, size in enumerate(sizes)]
    groups = asyncio.run(collect_batches(frames))
    assert list(map(len, groups)) == expected_counts
    assert [frame for group in groups for frame in group] == frames


def test_deferrable_frame_leaves_with_the_next_frame_to_its_peer_or_after_a_timeout():
    async def send_frames():
        writes = asyncio.Queue()
        batcher = batches.Batcher(
            ROSTER,
            lambda _, payloads: writes.put_nowait(batches.decode_batch(*payloads).frames),
            lambda: asyncio.get_running_loop().call_soon(batcher.flush),
        )
        for _ in range(2):
            batcher.send_frame(1, DeferrableFrame(b"first"))
            batcher.send_frame(2, DeferrableFrame(b"alone"))
            batcher.flush()
            assert writes.empty()
            batcher.send_frame(1, b"second")
            batcher.send_frame(1, DeferrableFrame(b"third"))
            batcher.flush()
            assert (writes.get_nowait(), writes.empty()) == ([b"first", b"second", b"third"], True)
            assert await asyncio.wait_for(writes.get(), 60) == [b"alone"]

    asyncio.run(send_frames())


def test_oversized_frame_is_refused():
    with pytest.raises(ValueError, match="MAX_ENGINE_FRAME_SIZE"):
        asyncio.run(collect_batches([bytes(batches.MAX_ENGINE_FRAME_SIZE + 1)]))


def test_batch_with_too_many_frames_is_rejected():
    with pytest.raises(ProtocolViolationError, match="length"):
        batches.decode_batch(encode([b"", [b""] * (batches.MAX_BATCH_FRAME_COUNT + 1)]))


def test_background_frames_follow_in_batches_of_their_own():
    large_frame, payloads = bytes(batches.MAX_BATCH_BYTES + 1), []

    async def send_frames():
        batcher = batches.Batcher(ROSTER, lambda _, items: payloads.extend(items), lambda: None)
        for frame in (BackgroundFrame(b"a"), b"b", BackgroundFrame(large_frame), b"c"):
            batcher.send_frame(1, frame)
        batcher.flush()
        batcher.send_frame(1, BackgroundFrame(b"d"))
        batcher.flush()

    asyncio.run(send_frames())
    assert [type(item) is BackgroundPayload for item in payloads] == [False, True, True, True]
    frames = [batches.decode_batch(join_parts(item)).frames for item in payloads]
    assert frames == [[b"b", b"c"], [b"a"], [large_frame], [b"d"]]
