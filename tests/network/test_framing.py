import contextlib
import random

import pytest

from peermean.network.framing import (
    CLOSE_FRAME,
    DATA_FRAME,
    HEADER,
    PING_FRAME,
    FrameDecoder,
    FramingError,
    encode_frame,
)
from peermean.network.limits import MAX_FRAME_SIZE


@pytest.mark.parametrize("seed", range(30))
def test_frames_survive_any_segmentation(seed):
    generator = random.Random(seed)
    frames = [(DATA_FRAME, generator.randbytes(generator.choice([0, 1, 4, 300]))) for _ in range(50)]
    frames += [(PING_FRAME, b""), (CLOSE_FRAME, bytes(8))]
    stream = b"".join(encode_frame(*frame) for frame in frames)
    decoder, decoded = FrameDecoder(), []
    while stream:
        size = generator.choice([0, 1, 2, 7, 500])
        decoded += decoder.decode_frames(stream[:size])
        stream = stream[size:]
    assert (decoded, decoder.buffered_size) == (frames, 0)


@pytest.mark.parametrize("header", [MAX_FRAME_SIZE + 1, PING_FRAME << 28 | 1, CLOSE_FRAME << 28 | 9, 9 << 28])
def test_invalid_header_is_rejected_before_its_payload(header):
    with pytest.raises(FramingError):
        FrameDecoder().decode_frames(HEADER.pack(header))


def test_random_bytes_raise_only_framing_errors_and_buffer_only_what_arrived():
    generator = random.Random(1)
    for _ in range(2000):
        decoder, data = FrameDecoder(), bytes(generator.choices([0, 0, 0, 0, 1, 16, 32, 255], k=40))
        with contextlib.suppress(FramingError):
            frames = decoder.decode_frames(data)
            assert sum(HEADER.size + len(payload) for _, payload in frames) + decoder.buffered_size == 40
