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
