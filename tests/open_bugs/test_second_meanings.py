"""A file whose bytes are also those of a documented form is not read with the wrong one of its meanings."""

from peermean.errors import InvalidInputError
from peermean.statistics.markets import Market
from tests.files.support import create_spec, read_costs
from tests.open_bugs.support import parametrize_trigger


def read_first_cost(text, *arguments):
    """Return None if the file is rejected."""
    try:
        return read_costs(text, *arguments, duplicates="mean")["SEA-PDX"]
    except InvalidInputError:
        return None


@parametrize_trigger("column", "miles", "volume", "whole costs with volumes under 100 have the same bytes")
def test_unquoted_decimal_comma_does_not_lose_its_cents(column):
    assert read_first_cost(f"lane,cost,{column}\nSEA-PDX,1873,25\nDEN-SLC,1450,50\n") in (None, 1873.25)


@parametrize_trigger("note", "voided", "scrubbed", "a free note is read only for known phrases")
def test_load_that_a_note_cancels_does_not_count(note):
    assert read_first_cost(f"lane,notes,cost\nSEA-PDX,,1800\nSEA-PDX,{note},2600\n") in (None, 1800)


@parametrize_trigger("column", "load", "notes", "loads at one contract rate have the same bytes")
def test_repeated_total_counts_once(column):
    text = f"{column},lane,cost\n,SEA-PDX,1800\n,SEA-PDX,1800\n,SEA-PDX,2100\n"
    assert read_first_cost(text) in (None, 1950)


@parametrize_trigger("country", "MX", "", "a postal code without its country has the form of a ZIP code")
def test_mexican_postal_code_matches_no_market(country):
    spec = create_spec("SEA-PDX", markets=(Market("SEA", ("981",)), Market("PDX", ("972",))))
    text = f"origin,origin country,destination,cost\n98100,{country},97201,1800\n"
    assert read_first_cost(text, spec) is None


@parametrize_trigger("amount", "300.00", "1200.00", "a second price of each load has the same form")
def test_deduction_under_an_unknown_name_is_not_ignored(amount):
    text = f"lane,cost,abzug\nSEA-PDX,1900.00,{amount}\nSEA-PDX,2100.00,{amount}\n"
    assert read_first_cost(text) in (None, 2000 - float(amount))


@parametrize_trigger("share", "0.12", "0.125", "a market share has the same form")
def test_fractional_deduction_under_an_unknown_name_is_not_ignored(share):
    assert read_first_cost(f"lane,cost,abzug\nSEA-PDX,2000.00,{share}\n") in (None, 2000 * (1 - float(share)))
