"""The search for similar costs agrees with a plain reference, and reads a fixed number of records."""

import math
import re
from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from peermean.files.costs import limit_readings
from peermean.files.costs.lane_limits import NAMES_ROW, build_limits, compare_limits
from peermean.files.costs.limit_readings import ReadingStore, create_reading
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.names import normalize_name
from peermean.statistics.spec import SessionSpec
from peermean.statistics.submission import Submission

COSTS = st.dictionaries(st.sampled_from("abcdefghijkl"), st.sampled_from([0, 100, 100, 110, 110, 200]))


class CountingStore(dict):
    def __init__(self):
        self.read_counts = Counter()

    def read(self, key):
        self.read_counts[key.split("/")[1]] += 1
        return self.get(key)

    def write(self, key, value):
        self[key] = value

    def list_keys(self, prefix):
        return sorted(key for key in self if key.startswith(prefix))


def create_input(names, costs, maximum=1000, topic="topic"):
    spec = SessionSpec(topic, "1", [LaneSpec(name, 0, maximum + ord(name[0])) for name in names])
    present = np.array([name in costs for name in names])
    submission = Submission(present, np.array([costs.get(name, 0) for name in names]))
    return spec, create_reading(spec, f"{topic} {maximum}".encode(), submission)


def find_expected_lanes(costs, earlier, is_partial):
    shared = costs.keys() & earlier.keys()
    similar = {
        name for name in shared if max(costs[name], earlier[name]) <= 1.2 * min(costs[name], earlier[name])
    }
    is_selection = is_partial or 2 * sum(costs[name] == earlier[name] for name in shared) >= len(shared)
    has_enough_lanes = is_selection or 2 * len(shared) >= min(len(costs), len(earlier))
    return similar if has_enough_lanes and 4 * len(similar) >= 3 * len(shared) else set()


@given(COSTS, COSTS, st.booleans(), st.permutations("abcdefghijklm"))
def test_similar_lanes_get_their_own_earlier_limits(costs, earlier, is_partial, names):
    readings = ReadingStore(CountingStore())
    earlier_spec, earlier_reading = create_input("abcdefghijklz", earlier, 2000)
    readings.save_reading(earlier_spec, build_limits(earlier_spec), earlier_reading)
    matrices = list(readings.list_approved_limits(*create_input(names, costs), is_partial))
    maximums = {
        name: limit for item in matrices for name, limit in zip(names, item[1], strict=True) if limit > 0
    }
    assert maximums == {name: 2000 + ord(name) for name in find_expected_lanes(costs, earlier, is_partial)}


@pytest.mark.parametrize(("max_cached_bytes", "expected_count"), [(2**20, 0), (0, 30)])
def test_only_the_limits_of_similar_costs_are_read(monkeypatch, max_cached_bytes, expected_count):
    monkeypatch.setattr(limit_readings, "MAX_CACHED_BYTES", max_cached_bytes)
    readings = ReadingStore(store := CountingStore())
    for number in range(30):
        spec, reading = create_input("abc", dict.fromkeys("abc", 2**number), 1000 + number, f"topic {number}")
        readings.save_reading(spec, build_limits(spec), reading)
    for _ in range(2):
        store.read_counts.clear()
        (matrix,) = readings.list_approved_limits(*create_input("cb", dict.fromkeys("bc", 2**7)), False)
    assert matrix[1].tolist() == [1007 + ord("c"), 1007 + ord("b")]
    assert store.read_counts == Counter({"approved-limits": 1, "limit-readings": expected_count})


@given(st.lists(st.text("ab1_. -é٣", min_size=1, max_size=7), min_size=2, max_size=4, unique=True))
def test_only_a_name_with_a_number_changes_the_names_digest(names):
    first, second = (
        build_limits(SessionSpec("t", "p", [LaneSpec(name, 0, 1) for name in item]))[NAMES_ROW, 0]
        for item in (names, names[:0:-1])
    )
    assert (first != second) == bool(re.search(r"(?<![^\W_])(?:[a-z]{3})?[0-9]", normalize_name(names[0])))


def test_changed_limit_is_enclosed_by_approved_limits_and_powers_of_two():
    limits = np.array([[100, 100, 100, 100, -100, math.nan, 100]])
    approved = [[100, 90, 300, math.nan, -90, 5, 110], [90, 10, math.nan, math.nan, -1000, 5, 120]]
    changes = compare_limits(limits, np.array(approved)[:, np.newaxis])
    assert changes.is_changed.tolist() == [[False, True, True, False, True, False, True]]
    np.testing.assert_array_equal(changes.lower, [[100, 90, 64, 100, -128, math.nan, 64]])
    np.testing.assert_array_equal(changes.upper, [[100, 128, 128, 100, -90, math.nan, 110]])
