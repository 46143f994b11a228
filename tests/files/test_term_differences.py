"""The differences between two sessions' terms, as a member reads them."""

import msgspec
import pytest

from peermean.files.reports.terms import compare_lanes, compare_markets, compare_settings
from peermean.statistics.spec import SessionSpec, decode_encoded_spec, encode_spec
from tests.files.test_approved_terms import MARKETS, create_spec

CHANGED_SETTINGS = {
    "decimals": 0,
    "statistics": ["median"],
    "max_volume": 50,
    "objective": {"type": "quadratic"},
    "noise": 1e-9,
    "trim_count": 2,
    "bucket_count": 9,
    "mode": "exact",
    "grace_seconds": 5,
    "currency": "CAD",
    "cost_includes": "fuel",
}


def test_every_field_of_a_specification_is_classified():
    other_fields = {"topic", "period", "closes_at", "later_pass", "lanes", "markets"}
    assert set(SessionSpec.__struct_fields__) == other_fields | CHANGED_SETTINGS.keys()


@pytest.mark.parametrize("name", CHANGED_SETTINGS)
def test_changed_setting_is_listed(name):
    assert compare_settings(create_spec(), create_spec(**{name: CHANGED_SETTINGS[name]}))


def test_next_period_has_no_difference():
    old = decode_encoded_spec(encode_spec(create_spec(markets=MARKETS)))
    new = msgspec.structs.replace(old, period="2027-02", closes_at=2e9)
    assert compare_settings(old, new) == list(compare_lanes(old, new)) == []
    assert all(row.old == row.new for row in compare_markets(old, new))


def test_constraint_is_listed_with_its_terms():
    specs = (
        create_spec(objective={"type": "quadratic", "constraints": [{"terms": {"CHI-ATL": 2}, "max": limit}]})
        for limit in (4000, 3999.5)
    )
    assert compare_settings(*specs) == [
        ("Constraint 1", "2 * CHI-ATL: at most 4,000", "2 * CHI-ATL: at most 3,999.5")
    ]


def test_lanes_are_listed_with_old_and_new_values():
    old = create_spec({"attributes": {"miles": 716}})
    changed = create_spec({"max": 5999.99, "attributes": {"miles": 720}})
    assert list(compare_lanes(old, changed)) == [
        ("CHI-ATL", ("Allowed cost", "400 to 6,000", "400 to 5,999.99")),
        ("CHI-ATL", ("Attribute miles", "716", "720")),
    ]
    assert list(compare_lanes(old, create_spec({"lane": "SEA-PDX"}))) == [
        ("SEA-PDX", ("Allowed cost", None, "400 to 6,000")),
        ("CHI-ATL", ("Allowed cost", "400 to 6,000", None)),
    ]


def test_changed_locations_come_first():
    new = create_spec(markets=[MARKETS[0], {"market": "DAL", "locations": ["303", "752"]}])
    assert compare_markets(create_spec(markets=MARKETS), new) == [
        ("303", "ATL", "DAL"),
        ("752", None, "DAL"),
        ("606", "CHI", "CHI"),
    ]
