"""A value in a fresh export is rejected only under the first limits that the node met for it."""

import asyncio
import json
from unittest.mock import Mock

import pytest

from peermean.errors import InvalidInputError
from peermean.files.options import ReadOptions
from peermean.files.submissions import parse_file
from peermean.node.checked_values import ValueChecker
from peermean.statistics.spec import decode_spec


def create_spec(minimum=400, maximum=6000, **fields):
    lanes = [{"lane": name, "min": minimum, "max": maximum} for name in "AB"]
    return decode_spec(json.dumps({"topic": "van", "period": "1", "lanes": lanes} | fields))


@pytest.fixture
def store():
    values = {}
    return Mock(read=values.get, write=values.__setitem__, list_keys=lambda _: list(values))


def read_export(store, text, spec, **options):
    """Each call has a new checker, as after a restart."""

    async def parse(ranges):
        return parse_file(text.encode(), spec, ReadOptions(**options), None, ranges)

    return asyncio.run(ValueChecker(store).parse_file(spec, parse, None)).submission


def test_rejected_cost_stays_an_error_under_its_first_range_only(store):
    for cost in (1240, 1241):
        with pytest.raises(InvalidInputError, match="outside the range"):
            read_export(store, f"lane,cost\nA,{cost}", create_spec(maximum=1000))
    assert read_export(store, "lane,cost\na,1242", create_spec(maximum=1100)).costs[0] == 124_200


@pytest.mark.parametrize("row", ["B,18730", "B,-1873", "B,1873\nB,-150", "B,x"])
def test_error_beside_a_known_cost_is_rejected_under_a_changed_range(store, row):
    read_export(store, "lane,cost\nA,1240\nB,1873", create_spec())
    with pytest.raises(InvalidInputError, match="lane 'B'"):
        read_export(store, f"lane,cost\nA,1241\n{row}", create_spec(maximum=1200), duplicates="mean")


def test_cap_cannot_bisect_a_volume(store):
    first, second = (
        create_spec(mode="exact", statistics=["weighted_mean"], max_volume=cap) for cap in (100, 50)
    )
    read_export(store, "lane,cost,volume\nA,1240,70", first)
    assert read_export(store, "lane,cost,volume\nA,1241,70", second).volumes[0] == 70
    with pytest.raises(InvalidInputError, match="max_volume"):
        read_export(store, "lane,cost,volume\nA,1241,700", second)


def test_max_slope_cannot_bisect_a_slope(store):
    first, second = (create_spec(objective={"type": "curve", "max_slope": slope}) for slope in (10, 1))
    text = "lane,price,cost\nA,400,3200\nA,2000,0\nA,6000,"
    read_export(store, text + "8000", first)
    assert read_export(store, text + "8001", second).present[0]
    with pytest.raises(InvalidInputError, match="max_slope"):
        read_export(store, text + "80000", second)


def test_minimum_cannot_bisect_a_rate_per_mile(store):
    for minimum in (400, 6, 4):
        submission = read_export(store, "lane,miles,rpm\nA,716,2.50", create_spec(minimum), cost_column="rpm")
        assert submission.costs[0] == 179_000


def test_encoded_submission_shares_the_record(store):
    submission = read_export(store, "lane,cost\nA,1240", create_spec())
    ValueChecker(store).check_submission(create_spec(maximum=1000), submission, None)
    submission.costs[0] *= 10
    with pytest.raises(InvalidInputError, match="outside the range"):
        ValueChecker(store).check_submission(create_spec(maximum=1000), submission, None)
