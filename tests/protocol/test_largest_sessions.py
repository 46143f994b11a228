"""The dealing and the outcome of the longest sessions that validation accepts fit their limits."""

import json
from bisect import bisect_left

import pytest
from msgspec.structs import replace

from peermean.crypto.field import ELEMENT_SIZE
from peermean.errors import LimitExceededError
from peermean.membership.member import MAX_MEMBER_COUNT
from peermean.node.runtime.batches import MAX_ENGINE_FRAME_SIZE
from peermean.protocol.delivery.downloader import MAX_REPLY_BYTES
from peermean.statistics import validation
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.plan import Plan
from peermean.statistics.spec import decode_spec

HEADER_BYTES = 2**19
"""Far more than the hashes, seeds and fingerprints of a dealing."""
CURVE = {"type": "curve", "max_slope": 5, "grid_size": 2}
AVERAGES = ["mean", "weighted_mean"]


def create_longest_spec(fields, minimum, member_count):
    document = {
        "topic": "t",
        "period": "p",
        "lanes": [],
        "max_volume": validation.MAX_VOLUME,
        "bucket_count": 2,
    }
    spec = decode_spec(json.dumps(document | fields))
    lanes = [LaneSpec(str(index), minimum, 1.7e11) for index in range(validation.MAX_LANE_COUNT)]

    def is_rejected(lane_count):
        try:
            validation.validate_spec(replace(spec, lanes=lanes[:lane_count]), member_count)
        except LimitExceededError:
            return True
        return False

    lane_counts = range(1000, len(lanes) + 1, 1000)
    return replace(spec, lanes=lanes[: lane_counts[bisect_left(lane_counts, True, key=is_rejected) - 1]])


@pytest.mark.parametrize("member_count", [8000, MAX_MEMBER_COUNT])
@pytest.mark.parametrize("minimum", [-1.7e11, 0])
@pytest.mark.parametrize(
    "fields",
    [
        {"statistics": AVERAGES, "objective": CURVE},
        {"statistics": [*AVERAGES, "median"], "objective": CURVE},
        {"statistics": [*AVERAGES, "median"], "objective": {"type": "quadratic"}},
        {"statistics": [*AVERAGES, "median"], "objective": {"type": "quadratic"}, "mode": "exact"},
    ],
)
def test_longest_session_fits_a_frame(fields, minimum, member_count):
    layout = Plan(create_longest_spec(fields, minimum, member_count), member_count, 5, b"", 0).layout
    vector_size = ELEMENT_SIZE * layout.length
    assert layout.length > 500_000
    assert vector_size + layout.circuit.parameters.proof_size + HEADER_BYTES < MAX_ENGINE_FRAME_SIZE
    history_size = 512 * validation.MAX_LANE_COUNT
    assert validation.MAX_ENCODED_SPEC_BYTES + vector_size + history_size < MAX_REPLY_BYTES
