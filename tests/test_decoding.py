"""Peer data with too many values for its size is rejected before it is decoded."""

import tracemalloc
from typing import get_args

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.msgpack import Ext, encode

from peermean.decoding import BYTES_PER_VALUE, ProtocolViolationError, check_value_count, decode_peer_data
from peermean.network.limits import MAX_FRAME_SIZE
from peermean.protocol.core.frames import Frame, decode_frame
from peermean.protocol.instance.endpoint import MESSAGE_TYPES, decode_message
from peermean.statistics.catalog import MAX_ATTRIBUTE_COUNT, LaneSpec
from peermean.statistics.spec import Constraint, Objective, SessionSpec, encode_spec
from peermean.statistics.validation import MAX_LANE_COUNT, MAX_TERM_COUNT, verify_encoded_spec

SCALARS = st.one_of(
    st.none(),
    st.booleans(),
    st.floats(),
    st.builds(lambda sign, bits: sign * 2**bits, st.sampled_from([1, -1]), st.integers(0, 63)),
    st.builds(
        lambda create_value, size: create_value(b"\x7f" * size),
        st.sampled_from([bytes, bytes.decode, lambda data: Ext(1, data)]),
        st.sampled_from([0, 1, 2, 4, 8, 16, 31, 32, 256, 65_536]),
    ),
    st.sampled_from(
        [b"\x9f" * 3, "\u071f" * 200, Ext(1, b"\xdd" * 65_536), [0] * 16, dict.fromkeys(range(16))]
    ),
)
DOCUMENTS = st.recursive(SCALARS, lambda items: st.lists(items) | st.dictionaries(st.text(), items))


def count_values(document):
    if isinstance(document, dict):
        return count_values([*document, *document.values()])
    return 1 + sum(map(count_values, document)) if isinstance(document, list) else 1


@settings(derandomize=True, deadline=None, max_examples=300)
@given(DOCUMENTS)
def test_limit_applies_to_the_exact_value_count(document):
    document = [document, [1.5]]
    data = encode(document)
    base_value_count = count_values(document) - len(data) // BYTES_PER_VALUE
    check_value_count(data, base_value_count)
    with pytest.raises(ValueError, match="values"):
        check_value_count(data, base_value_count - 1)


@pytest.mark.parametrize(
    "create_value",
    [lambda: [-32] * 2**20, lambda: [[[-32] * 15] * 255] * 255, lambda: [dict.fromkeys(range(100))] * 5000],
    ids=["flat", "nested", "maps"],
)
def test_no_frame_or_message_type_decodes_too_many_values(create_value):
    value = msgspec.Raw(encode(create_value()))
    for decode, types in ((decode_frame, get_args(Frame)), (decode_message, MESSAGE_TYPES)):
        for kind in types:
            data = encode([kind.__struct_config__.tag, *[None] * (len(kind.__struct_fields__) - 1), value])
            with pytest.raises(ProtocolViolationError, match="bytes hold more than"):
                decode(data)


def test_rejection_allocates_nothing_per_value():
    data = encode([-32] * 2**22)
    tracemalloc.start()
    try:
        with pytest.raises(ProtocolViolationError, match="malformed list"):
            decode_peer_data(data, msgspec.msgpack.Decoder(tuple[int, ...]), "list")
        assert tracemalloc.get_traced_memory()[1] < 100_000
    finally:
        tracemalloc.stop()


def test_largest_frame_may_consist_of_digests():
    digests = [bytes(16)] * (MAX_FRAME_SIZE // 18)
    assert decode_peer_data(encode(digests), msgspec.msgpack.Decoder(list[bytes]), "digests") == digests


@pytest.mark.parametrize("field", ["parameters", "names", "attributes"])
def test_every_part_of_a_specification_is_bounded(field):
    lanes = (LaneSpec("SEA-PDX", 0, 100, {"miles": 174.0}),)
    fields = msgspec.msgpack.decode(encode_spec(SessionSpec(topic="van", period="2027", lanes=lanes)))
    texts = ["ab"] * 1_300_000
    index, value = {
        "parameters": (1, fields[1] | {"statistics": texts}),
        "names": (2, encode(texts)),
        "attributes": (5, encode({"miles": texts})),
    }[field]
    fields[index] = value
    with pytest.raises(ValueError, match="bytes hold more than"):
        verify_encoded_spec(encode(fields), 10)


def test_largest_specifications_are_within_the_limit():
    attributes = dict.fromkeys("abcdefghijklmnop"[:MAX_ATTRIBUTE_COUNT], "x")
    lanes = tuple(LaneSpec(f"L{index}", 0, 100, attributes) for index in range(MAX_LANE_COUNT))
    objective = Objective("quadratic", constraints=(Constraint({"L0": 1.0}, 1.0, 99.0),) * MAX_TERM_COUNT)
    for fields in ({"lanes": lanes}, {"lanes": lanes[:1], "objective": objective}):
        data = encode_spec(SessionSpec(topic="van", period="2027", mode="exact", **fields))
        assert encode_spec(verify_encoded_spec(data, 10)) == data


@pytest.mark.parametrize(
    "data",
    [b"", b"\xc1", b"\xa1\xff", b"\x91" * 200_000 + b"\0"],
    ids=["empty", "reserved", "not UTF-8", "nested"],
)
def test_malformed_peer_data_is_a_protocol_violation(data):
    with pytest.raises(ProtocolViolationError, match="malformed frame"):
        decode_peer_data(data, msgspec.msgpack.Decoder(), "frame")
