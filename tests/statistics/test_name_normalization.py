"""The functions on whole catalogs agree with their definitions on single names."""

import numpy as np
import pytest
from blake3 import blake3
from hypothesis import given
from hypothesis import strategies as st

from peermean.crypto.batch_hashing import hash_strings
from peermean.frozen.statistics.names import normalize_name as normalize_released_name
from peermean.frozen.statistics.vector import randomness as released_randomness
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.names import join_names, normalize_name, normalize_names
from peermean.statistics.spec import SessionSpec
from peermean.statistics.vector.randomness import derive_persistent_offsets

CHARACTERS = st.one_of(
    st.sampled_from("00 1aZ'-,/>._\t\x1c"),
    st.sampled_from("\xad\u200b\u2192\u2013\xa0\u0301\u0130\xdf\u13f8\uff10\u1161\u1100\u03a3"),
    st.characters(codec="utf-8", min_codepoint=1),
)
NAME_LISTS = st.lists(st.text(CHARACTERS, max_size=12), max_size=6) | st.lists(
    st.text("001a' -A", max_size=9)
)


@given(NAME_LISTS)
def test_joined_names_are_normalized_like_single_ones(names):
    expected = [normalize_released_name(name) for name in names]
    assert list(map(normalize_name, names)) == expected
    assert normalize_names(join_names(names)).decode().split("\0")[:-1] == expected


def test_name_with_a_terminator_is_rejected():
    with pytest.raises(ValueError, match="NUL"):
        join_names(["a\0b"])


@pytest.mark.parametrize("key", [None, bytes(range(32))])
def test_strings_of_every_length_have_the_library_digest(key):
    strings = [bytes(range(1, length + 1)) for length in range(70)]
    digests = hash_strings(b"".join(item + b"\0" for item in strings), 3, key)
    assert digests.tobytes() == b"".join(blake3(item, key=key).digest(12) for item in strings)


def test_persistent_offsets_are_those_of_the_releases():
    names = ["CHI-ATL", "'00501 > 0604", "Köln\u2192Genève", "x" * 64, "y" * 200, "unserved"]
    spec = SessionSpec("topic", "period", [LaneSpec(name, 0, 10) for name in names])
    arguments = b"secret", spec, np.array([name != "unserved" for name in names])
    actual, expected = (
        derive_persistent_offsets(*arguments),
        released_randomness.derive_persistent_offsets(*arguments),
    )
    assert [item.tobytes() for item in actual] == [item.tobytes() for item in expected]
