import json

import msgspec
import pytest

from peermean.errors import PeermeanError
from peermean.statistics.ranges import propose_ranges
from peermean.statistics.spec import decode_spec, encode_spec
from peermean.statistics.validation import validate_spec, verify_encoded_spec


def create_spec(attributes):
    lanes = [{"lane": "A", "min": 1, "max": 900, "attributes": attributes}, {"lane": "B", "min": 1, "max": 2}]
    return decode_spec(json.dumps({"topic": "t", "period": "1", "lanes": lanes}).encode("utf-8-sig"))


def test_attributes_survive_the_encoding_and_a_range_proposal():
    attributes = {"miles": 716, "equipment": "reefer"}
    data = encode_spec(create_spec(attributes))
    assert data == encode_spec(create_spec({"equipment": "reefer", "miles": 716.0}))
    spec = propose_ranges(verify_encoded_spec(data, 10), [{"lanes": [{"lane": "A", "mean": 100}]}])
    assert [(lane.max, lane.attributes) for lane in spec.lanes] == [(200, attributes), (2, {})]


def test_catalog_without_attributes_has_no_field_for_them():
    assert len(msgspec.msgpack.decode(encode_spec(create_spec({})))) == 5
    parameters = {"topic": "t", "period": "1", "lanes": []}
    legacy = [1, parameters, b"\x91\xa1A", "<i4", bytes(8)]
    assert verify_encoded_spec(msgspec.msgpack.encode(legacy), 10).lane_names == ["A"]


@pytest.mark.parametrize(
    ("attributes", "message"),
    [
        ({str(index): 1 for index in range(9)}, "exceed the limit of 8"),
        ({"": 1}, "is empty"),
        ({"equipment": "a\nb"}, "unprintable"),
        ({"miles": 1e300}, "must be between"),
        ({"miles": [1]}, "got `array`"),
    ],
)
def test_invalid_attributes_are_rejected(attributes, message):
    with pytest.raises(PeermeanError, match=message):
        validate_spec(create_spec(attributes), 10)


@pytest.mark.parametrize("columns", [{"miles": [1.0]}, {"miles": [1, None]}, {}, [1]])
def test_malformed_attribute_columns_of_a_peer_are_rejected(columns):
    fields = msgspec.msgpack.decode(encode_spec(create_spec({"miles": 1})))
    fields[5] = msgspec.msgpack.encode(columns)
    with pytest.raises(ValueError, match=r"catalog needs|canonical|malformed"):
        verify_encoded_spec(msgspec.msgpack.encode(fields), 10)
