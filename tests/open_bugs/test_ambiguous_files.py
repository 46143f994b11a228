"""A file with two valid meanings is read in the one that its owner intends, or rejected."""

from peermean.errors import InvalidInputError
from tests.files.support import read_costs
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


@parametrize_trigger("header", "status", "sc", "a numeric code under an unknown name looks like a quantity")
def test_numeric_status_of_a_void_load_is_noticed(header):
    text = f"lane,{header},cost\nSEA-PDX,40,1800\nSEA-PDX,99,2600\n"
    assert read_accepted_costs(text, duplicates="mean") in (None, {"SEA-PDX": 1800})


@parametrize_trigger("number", "4821", "", "equal rows without a load number look like equal loads")
def test_repeated_total_counts_once(number):
    text = "load,lane,cost\n4820,SEA-PDX,2100\n" + f"{number},SEA-PDX,1800\n" * 2
    assert read_accepted_costs(text, duplicates="mean") in (None, {"SEA-PDX": 1950})


@parametrize_trigger("header", "unit rate", "rate", "a rate in the lane's range does not state its unit")
def test_rate_is_multiplied_by_its_quantity(header):
    text = f"lane,qty,{header}\nSEA-PDX,4,450\n"
    assert read_accepted_costs(text, cost_column=header) in (None, {"SEA-PDX": 1800})
