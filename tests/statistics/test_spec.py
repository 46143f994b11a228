import json
import tracemalloc

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from peermean.errors import InvalidInputError, LimitExceededError
from peermean.statistics.layout import build_layout
from peermean.statistics.spec import Constraint, Objective, decode_encoded_spec, decode_spec, encode_spec
from peermean.statistics.validation import MAX_LANE_COUNT, MAX_TERM_COUNT, validate_spec, verify_encoded_spec
from tests.statistics.support import create_spec

LANES = [{"lane": "CHI-ATL", "min": 400, "max": 6000}, {"lane": "ATL-CHI", "min": -0.07, "max": 1.1}]
QUADRATIC = {"type": "quadratic"}
ASYMMETRIC = {"type": "quadratic", "below_cost_penalty": 3}


def parse_spec(**fields):
    return decode_spec(json.dumps({"topic": "dry-van", "period": "2027-01", "lanes": LANES, **fields}))


def test_defaults_and_fixed_point_ranges():
    spec = parse_spec()
    validate_spec(spec, 1000)
    assert (spec.decimals, spec.statistics, spec.needs_volumes) == (2, ("mean",), False)
    assert (spec.minimums.tolist(), spec.maximums.tolist()) == ([40_000, -7], [600_000, 110])


@pytest.mark.parametrize("closes_at", [1_800_000_000, "2027-01-15T08:00:00Z", "2027-01-15T02:00:00-06:00"])
def test_closes_at_is_unix_seconds_or_a_time_with_an_offset(closes_at):
    assert parse_spec(closes_at=closes_at).closes_at == 1_800_000_000


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"topic": " "}, "topic ' ' is empty"),
        ({"decimal": 2}, "unknown field `decimal`"),
        ({"decimals": 10}, "decimals must be between 0 and 9, not 10"),
        ({"closes_at": "2027-01-15T08:00"}, "needs a UTC offset"),
        ({"closes_at": "tomorrow"}, "neither Unix seconds nor an ISO 8601 time"),
        ({"lanes": []}, "at least one lane"),
        ({"lanes": LANES * 2}, "'CHI-ATL' is listed 2 times"),
        ({"lanes": [{"lane": "A", "min": 2, "max": 1}]}, "lane 'A'.*is empty"),
        ({"lanes": [{"lane": "A", "min": 0.001, "max": 1}]}, "lane 'A'.*more than 2 decimals"),
        ({"lanes": [{"lane": "A", "min": "1", "max": 2}]}, r"Expected `float`.*\(lane 'A'\)"),
        ({"lanes": [{"lane": "A", "min": 1}]}, r"missing required field `max`.*\(lane 'A'\)"),
        ({"statistics": ["mode"]}, "unknown statistic 'mode'"),
        ({"statistics": []}, "at least one statistic"),
        ({"statistics": ["mean", "mean"]}, "twice"),
        ({"statistics": ["weighted_mean"]}, "needs max_volume"),
        ({"max_volume": 0}, "max_volume must be between"),
        ({"noise": -0.1}, "noise must be between"),
        ({"bucket_count": 1}, "bucket_count must be between"),
        ({"objective": {"type": "curve"}}, "needs max_slope"),
        ({"objective": {"type": "curve", "max_slope": 1}, "noise": 0.1}, "do not apply to a curve"),
        ({"objective": {**QUADRATIC, "max_slope": 1}}, "only to a curve"),
        ({"objective": {**QUADRATIC, "below_cost_penalty": 0}}, "below_cost_penalty must be between"),
        ({"objective": {**QUADRATIC, "constraints": [{"terms": {"X": 1}, "max": 1}]}}, "unknown lane 'X'"),
        ({"objective": {**QUADRATIC, "constraints": [{"terms": {"CHI-ATL": 1}}]}}, "finite min or max"),
        ({"objective": {**QUADRATIC, "constraints": [{"terms": {"CHI-ATL": 0}, "max": 1}]}}, "coefficient"),
        ({"objective": {**QUADRATIC, "couplings": [{"lane": "X", "terms": {"CHI-ATL": 1}}]}}, "lane 'X'"),
    ],
)
def test_invalid_sessions_get_a_message_that_names_the_cause(fields, message):
    with pytest.raises(InvalidInputError, match=message):
        validate_spec(parse_spec(**fields), 1000)


@pytest.mark.parametrize(
    "fields",
    [
        {"statistics": ["mean", "trimmed_mean"], "trim_count": 1},
        {"statistics": ["weighted_mean"], "max_volume": 10, "objective": ASYMMETRIC},
        {"statistics": ["mean"], "objective": ASYMMETRIC},
    ],
)
def test_combinations_that_expose_one_member_are_refused(fields):
    with pytest.raises(InvalidInputError, match="would expose"):
        validate_spec(parse_spec(**fields), 1000)


@pytest.mark.parametrize("data", [b"", b"[]", b"{", b"\xff", b"[" * 100_000])
def test_malformed_json_is_invalid_input(data):
    with pytest.raises(InvalidInputError):
        decode_spec(data)


@pytest.mark.parametrize(
    "spec",
    [
        create_spec([(0, 1)] * 50_001),
        create_spec([(0, 1e12)]),
        create_spec([(0, 1)] * 20_000, statistics=("median",), bucket_count=17),
        create_spec([(0, 1)] * 9231, objective=Objective("curve", max_slope=1)),
    ],
)
def test_limits(spec):
    with pytest.raises(LimitExceededError):
        validate_spec(spec, 1000)


def test_encoding_is_canonical_and_reversible():
    def create_variant(number_type, names):
        constraint = Constraint(dict.fromkeys(names, number_type(1)), max=number_type(9))
        objective = Objective("quadratic", number_type(1), constraints=(constraint,))
        ranges = [(number_type(1), 2.55), (-0.07, number_type(3))]
        return create_spec(ranges, objective=objective, noise=number_type(0), closes_at=number_type(5))

    spec = create_variant(float, ["L0", "L1"])
    assert encode_spec(spec) == encode_spec(create_variant(int, ["L1", "L0"]))
    assert decode_encoded_spec(encode_spec(spec)) == spec
    assert decode_spec(msgspec.json.encode(spec)) == spec


@settings(max_examples=1000, derandomize=True, deadline=None)
@given(st.integers(0), st.binary(max_size=9), st.integers(0, 9))
def test_a_corrupted_encoding_is_rejected_or_canonical(position, replacement, removed_count):
    objective = {**ASYMMETRIC, "constraints": [{"terms": {"CHI-ATL": 1}, "max": 900}]}
    data = encode_spec(parse_spec(objective=objective, max_volume=9, noise=0.1, decimals=3, closes_at=1))
    position %= len(data)
    data = data[:position] + replacement + data[position + removed_count :]
    try:
        spec = verify_encoded_spec(data, 100)
    except (ValueError, InvalidInputError, LimitExceededError):
        return
    assert encode_spec(spec) == data


@pytest.mark.parametrize("maximum", [7.25, 21_474_836.47, 21_474_836.48, 1e11])
def test_a_decoded_catalog_has_the_lanes_and_the_circuit_of_the_original(maximum):
    spec = create_spec([(-maximum, 0), (1, 2), (0, maximum)])
    decoded = verify_encoded_spec(encode_spec(spec), 100)
    assert (list(decoded.lanes), decoded.lanes[-1]) == (list(spec.lanes), spec.lanes[-1])
    expected, actual = (build_layout(variant, 100, 5) for variant in (spec, decoded))
    assert actual.circuit.constraint_system.digest == expected.circuit.constraint_system.digest


@pytest.mark.parametrize(
    "encoded_names",
    [b"\x91\xa5L0xL1", b"\x93\xa1a\xa1b\xa1c", b"\x92\xd9\x01a\xa2L1", b"\x92\xa2\xff0\xa2L1"],
    ids=["too few", "too many", "not canonical", "not UTF-8"],
)
def test_malformed_names_are_rejected(encoded_names):
    data = encode_spec(create_spec([(0, 1)] * 2)).replace(b"\x92\xa2L0\xa2L1", encoded_names)
    with pytest.raises(ValueError, match=r"names for 2 ranges|not canonical|(?i:utf-8)"):
        verify_encoded_spec(data, 100)


@pytest.mark.parametrize("item", [b"{},", b"[],", b'{"a":{}},', b"1.5,"])
def test_malformed_document_of_32_mib_is_rejected_before_it_is_decoded(item):
    document = b'{"lanes":[' + item * (32 * 2**20 // len(item)) + b"0]}"
    tracemalloc.start()
    try:
        with pytest.raises(InvalidInputError):
            decode_spec(document)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 2 * len(document)


def test_document_at_every_limit_is_decoded():
    attributes = dict.fromkeys("abcdefgh", "x")
    names = [f'{index} \\"' + ",{[" * 20 for index in range(MAX_LANE_COUNT)]
    lanes = [
        {"lane": name, "min": 1, "max": 2, "default_price": 1, "attributes": attributes} for name in names
    ]
    constraints = [{"terms": {names[0]: 1}, "min": 1, "max": 2}] * MAX_TERM_COUNT
    assert parse_spec(lanes=lanes, objective=QUADRATIC | {"constraints": constraints}).lane_names == names
