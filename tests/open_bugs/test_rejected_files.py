"""A valid file that release 0.3.0 read correctly needs no further read option."""

from peermean.errors import InvalidInputError
from tests.files.support import create_workbook, read_costs
from tests.open_bugs.support import parametrize_trigger


def read_accepted_costs(data, **options):
    """Return None if the file is rejected."""
    try:
        return read_costs(data, **options)
    except InvalidInputError:
        return None


@parametrize_trigger("load_id", "102", "", "a row without a load number may continue the load above")
def test_fee_outside_the_date_range_is_ignored(load_id):
    text = "load,date,lane,cost,type\n101,2027-01-30,SEA-PDX,1900,Invoice\n"
    text += f"{load_id},2027-02-20,,49,Monthly software fee\n"
    dates = {"date_column": "date", "date_from": "2027-01-01", "date_to": "2027-01-31"}
    assert read_accepted_costs(text, load_column="load", **dates) == {"SEA-PDX": 1900}


@parametrize_trigger("kind", "FTL", "Steel", "an unknown kind of load looks like a load's ID")
def test_cost_merged_over_two_lanes_applies_to_both(kind):
    data = create_workbook([["Load", "lane", "cost"], [kind, "SEA-PDX", 1800], [kind, "DEN-SLC"]], ["C2:C3"])
    assert read_accepted_costs(data) == {"SEA-PDX": 1800, "DEN-SLC": 1800}
