"""A file with two valid meanings is read in the one that its owner intends, or rejected."""

from peermean.errors import InvalidInputError
from tests.files.support import create_workbook, read_costs
from tests.open_bugs.support import parametrize_trigger


def read_accepted_costs(data, **options):
    """Return None if the file is rejected."""
    try:
        return read_costs(data, **options)
    except InvalidInputError:
        return None


@parametrize_trigger("header", "miles", "volume", "the cents are also a valid volume")
def test_unquoted_decimal_comma_keeps_its_cents(header):
    text = f"lane,cost,{header}\nSEA-PDX,1873,25\nDEN-SLC,1450,50\n"
    assert read_accepted_costs(text) in (None, {"SEA-PDX": 1873.25, "DEN-SLC": 1450.5})


@parametrize_trigger("label", "Fuel surcharge", "Floater", "an unknown surcharge looks like a second load")
def test_surcharge_is_no_load(label):
    text = f"lane,charge type,cost\nSEA-PDX,Haulage,1500\nSEA-PDX,{label},520\n"
    assert read_accepted_costs(text, volume_source="rows") in (None, {"SEA-PDX": 2020})


@parametrize_trigger("column_count", 4, 3, "without a load column, the stops look like loads at one rate")
def test_cost_merged_over_the_stops_of_a_load_counts_once(column_count):
    rows = [
        ["Lane", "Cost", "Stop", "Load"],
        ["SEA-PDX", 900, "A", 1001],
        [None, None, "B", 1001],
        ["SEA-PDX", 600, "A", 1002],
    ]
    data = create_workbook([row[:column_count] for row in rows], ["A2:A3", "B2:B3"])
    assert read_accepted_costs(data, volume_source="rows") in (None, {"SEA-PDX": 750})


@parametrize_trigger("headers", "lane 2,cost 2", "Previous lane,Total", "it looks like a row's details")
def test_second_table_beside_the_first_is_not_dropped(headers):
    text = f"lane,cost,{headers}\nSEA-PDX,700,DEN-SLC,880\n"
    assert read_accepted_costs(text) in (None, {"SEA-PDX": 700, "DEN-SLC": 880})


@parametrize_trigger("code", "L10001", "AB3XQZ", "the word looks like a random code without a digit")
def test_loads_that_share_a_word_are_not_added_up(code):
    text = f"load,lane,cost\n{code},SEA-PDX,1700\nMANUAL,SEA-PDX,2500\nMANUAL,SEA-PDX,1200\n"
    assert read_accepted_costs(text, load_column="load", duplicates="mean") in (None, {"SEA-PDX": 1800})


@parametrize_trigger("name", "Rate per truck day", "RatePerTruckDay", "a unit must begin a word")
def test_rate_in_a_header_is_not_added_to_an_amount(name):
    assert read_accepted_costs(f"lane,Base,{name}\nSEA-PDX,1800,45\n", cost_column=("Base", name)) is None
