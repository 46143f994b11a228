"""The check of `benchmarks.light_faults` reports each kind of lost request."""

from types import SimpleNamespace

import pytest

from benchmarks.light_faults import check_result

RESULT = SimpleNamespace(
    counted=["first", "second"],
    excluded={"third": "no input"},
    lanes=[SimpleNamespace(mean=2.0, count=2), SimpleNamespace(mean=15.0, count=2)],
)
CANDIDATES = {"first": [(1, 10)], "second": [(5, 50), (3, 20)], "third": [(7, 70), None]}


@pytest.mark.parametrize(
    ("changes", "expected_count"),
    [
        pytest.param({}, 0, id="control"),
        pytest.param({"third": [(7, 70)]}, 1, id="lost input"),
        pytest.param({"second": [(5, 50)]}, 1, id="lost correction"),
        pytest.param({"second": [None]}, 1, id="lost withdrawal"),
        pytest.param({"second": [(3, 50), (5, 20)]}, 1, id="mixed versions"),
    ],
)
def test_result_needs_one_possible_request_of_each_member(changes, expected_count):
    assert len(check_result(RESULT, CANDIDATES | changes)) == expected_count
