"""A catalog's text agrees with its decoded names, and spares a plain submission from decoding them."""

import asyncio

import msgspec
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from peermean.crypto.batch_hashing import hash_names
from peermean.errors import InvalidInputError, LimitExceededError
from peermean.files.costs.approved_terms import TermsStore, Upload
from peermean.files.costs.submissions import parse_file
from peermean.files.options import ReadOptions
from peermean.statistics import catalog
from peermean.statistics.catalog import Catalog, LaneSpec
from peermean.statistics.lane_text import LaneText
from peermean.statistics.plan import Plan
from peermean.statistics.repeats.differencing import summarize_submission
from peermean.statistics.spec import SessionSpec, encode_spec
from peermean.statistics.validation import verify_encoded_spec
from tests.files.test_limit_readings import CountingStore

NAMES = st.lists(
    st.text("ab ~\x7f\x1fé", max_size=3) | st.sampled_from([1, 31, 32, 255, 256]).map("x".__mul__),
    max_size=18,
)


def encode_catalog(encoded_names, lane_count):
    return encode_spec(SessionSpec("t", "p", Catalog(encoded_names, np.tile([[0], [9]], lane_count))))


@given(NAMES)
def test_text_has_the_decoded_names(names):
    text = LaneText(msgspec.msgpack.encode(names), len(names))
    assert text.text.decode().split("\0")[:-1] == names
    assert text.is_canonical
    assert text.is_plain == bool(
        names
        and all(
            name.isascii() and name.isprintable() and name[:1].strip() and len(name) < 256 for name in names
        )
    )
    assert text.max_plain_length == (max(map(len, names)) if text.is_plain else 0)
    assert text.keys.tolist() == hash_names(names).tolist()
    assert text.has_distinct_keys() == (len(set(names)) == len(names))


@given(
    st.lists(st.sampled_from(b"\x00\x01\x02\x20a\x91\x92\xa0\xa1\xa2\xc4\xd9\xdc"), max_size=8).map(bytes),
    st.integers(0, 2),
)
def test_only_a_canonical_encoding_is_plain(data, lane_count):
    try:
        text = LaneText(data, lane_count)
    except (ValueError, msgspec.DecodeError):
        return
    names = msgspec.msgpack.decode(data, type=list[str])
    assert (len(names), text.is_canonical) == (lane_count, msgspec.msgpack.encode(names) == data)


@pytest.mark.parametrize(
    ("encoded_names", "error", "message"),
    [
        (b"\xdc\x00\x02\xa1a\xa1b", ValueError, "not canonical"),
        (b"\x92\xd9\x01a\xa1b", ValueError, "not canonical"),
        (b"\x92\xa1a\xa1b\xa1c", ValueError, "malformed"),
        (b"\x92\xa1a\xa2b", ValueError, "malformed"),
        (b"\x92\xa1a\xc4\x01b", ValueError, "malformed"),
        (b"\x91\xa1a", ValueError, "1 names for 2 ranges"),
        (b"\x92\xa1a\xa1a", InvalidInputError, "listed 2 times"),
        (b"\x92\xa1a\xa1 ", InvalidInputError, "empty"),
        (b"\x92\xa1a\xa2b\x00", InvalidInputError, "unprintable"),
        (b"\x92\xa1a\xd9\xc9" + 201 * b"b", LimitExceededError, "longer than 200"),
    ],
)
def test_announcement_with_bad_names_is_rejected(encoded_names, error, message):
    with pytest.raises(error, match=message):
        verify_encoded_spec(encode_catalog(encoded_names, 2), 10)


def test_names_are_found_only_as_spelled():
    text = LaneText(msgspec.msgpack.encode(["b", "a", "A", "é"]), 4)
    assert text.find_indexes(["A", "é", "b", "A"]).tolist() == [2, 3, 0, 2]
    assert text.find_indexes(["a", "B"]) is None


def test_plain_submission_decodes_no_names(monkeypatch):
    encoded_spec = encode_spec(SessionSpec("t", "p", [LaneSpec(f"A-{index}", 0, 9) for index in range(40)]))
    monkeypatch.setattr(catalog, "_names_decoder", None)
    spec, data = verify_encoded_spec(encoded_spec, 10), b"lane,cost\nA-7,5\n"

    async def read_file(terms, options, _):
        return parse_file(data, terms, options)

    parsed = asyncio.run(
        TermsStore(CountingStore()).read_input(spec, Upload("", data, ReadOptions()), read_file)
    )
    assert np.flatnonzero(parsed.submission.present).tolist() == [7]
    assert len(summarize_submission(spec, parsed.submission)) == 16
    layout = Plan(spec, 10, 3, b"", 0.02).layout
    assert layout.circuit.is_satisfied(layout.build_witness(parsed.submission, bytes(32), b"secret"))
