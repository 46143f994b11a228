"""Flags, codes, remarks and headers that change a cost are errors with a remedy. Harmless ones are read."""

import re

import pytest

from peermean.errors import InvalidInputError
from tests.files.test_value_meanings import BY_LOAD, REPEATED, declare_meanings, read_loads


def check_remedy(text, cause, remedy, **options):
    """Each export has two loads on A-B, of 1,800 and 2,100."""
    with pytest.raises(InvalidInputError, match=f"(?i){re.escape(cause)}.*{next(iter(remedy))}"):
        read_loads(text, **options)
    assert read_loads(text, **options | remedy) == [(1950, 2)]


@pytest.mark.parametrize("options", [{}, BY_LOAD])
@pytest.mark.parametrize("lane", ["A-B", "C-D"])
@pytest.mark.parametrize(
    ("column", "valid", "void"),
    [
        ("Cnl", "0", "1"),
        ("Hauled", "Y", "N"),
        ("LOEKZ", "", "X"),
        ("Phase", "5", "9"),
        ("Void date", "", "2027-01-08"),
        ("deleted_at", "NULL", "2027-01-08T10:00:00Z"),
        ("VoidedBy", "", "jsmith"),
        ("Replaced by", "0", "4823"),
        ("Notes", "", "duplicate - do not pay"),
        ("Notes", "", "Load cancelled by shipper"),
    ],
)
def test_void_load_is_not_counted(column, valid, void, lane, options):
    text = f"Load,Lane,{column},Cost|4821,A-B,{valid},1800|4822,{lane},{void},2600|4823,A-B,{valid},2100"
    check_remedy(text, repr(void), declare_meanings(f"{column}:{void}=skip", f"{column}:*=count"), **options)


def test_wildcard_skips_every_date_of_cancellation():
    text = "Lane,Cancelled on,Cost|A-B,,1800|A-B,1/8/27,2600|A-B,1/9/27,2700|A-B,NULL,2100"
    check_remedy(text, "'1/8/27', '1/9/27'", declare_meanings("Cancelled on:*=skip"))


@pytest.mark.parametrize(
    ("column", "charge", "discount"), [("Code", 400, 999), ("GL", 4000, 4900), ("Sign", 1, -1), ("Neg", 0, 1)]
)
def test_numeric_code_of_a_discount_is_not_added(column, charge, discount):
    text = f"Load,Lane,{column},Cost|71,A-B,{charge},2200|71,A-B,{discount},400|72,A-B,{charge},2100"
    remedy = declare_meanings(f"{column}:{charge}=add", f"{column}:{discount}=subtract")
    check_remedy(text, f"'{discount}'", remedy, **BY_LOAD)


def test_unsigned_discount_column_is_not_added():
    text, columns = "Lane,Gross,Discount|A-B,2200,{}|A-B,2100,", ("Gross", "Discount")
    check_remedy(text.format(400), "'discount'", declare_meanings("Discount=subtract"), cost_column=columns)
    assert read_loads(text.format(-400), cost_column=columns) == [(1950, 2)]
    assert read_loads(text.format(400), cost_column=columns, value_meaning="Discount=add") == [(2350, 2)]


@pytest.mark.parametrize(
    ("rate", "quantity"),
    [
        ("Rate/day", "Days"),
        ("RatePerTruckDay", "TruckDays"),
        ("Hourly", "Hours"),
        ("Pallet rate", "Qty"),
        ("EUR/t", "Tonnen"),
        ("Preis je Palette", "Paletten"),
        ("Unit price", "Quantity"),
    ],
)
def test_rate_in_the_header_is_not_the_cost_of_a_load(rate, quantity):
    text = f"Lane,{quantity},{rate}|A-B,4,450|A-B,5,420"
    check_remedy(text, repr(rate), declare_meanings(f"{rate}=per {quantity}"), cost_column=rate)
    assert read_loads(text, cost_column=rate, value_meaning=f"{rate}:*=per {quantity}") == [(1950, 2)]
    assert read_loads(text, cost_column=rate, unit_rates="keep") == [(435, 2)]
    assert read_loads(f"Lane,{rate}|A-B,450", cost_column=rate) == [(450, 1)]


def test_unit_of_a_row_overrides_that_of_the_header():
    text = "Lane,Basis,Days,Rate|A-B,,4,450|A-B,Flat,5,2100"
    assert read_loads(text, cost_column="Rate", value_meaning="Rate=per Days") == [(1950, 2)]


@pytest.mark.parametrize(
    ("column", "unit"), [("Unit", "Day"), ("UOM", "PLT"), ("Einheit", "100 kg"), ("Notes", "rate is per day")]
)
def test_unit_of_all_rows_needs_a_meaning(column, unit):
    text = f"Lane,{column},Qty,Cost|A-B,{unit},2,900|A-B,{unit},3,700"
    check_remedy(text, repr(unit), declare_meanings(f"{column}:{unit}=per Qty"))


@pytest.mark.parametrize(
    ("column", "numbers"),
    [
        ("Load", ("KXQTR", "KXQTR", "KXQTR", "PLMWZ")),
        ("Manifest", (1, 1, 1, 2)),
        ("Load", ("4821-1", "4821-2", "4821-3", "4822-1")),
        ("Load", (4821, "", "", 4822)),
    ],
)
def test_repeated_total_counts_once(column, numbers):
    text = "{},Lane,Cost|{},A-B,1800|{},A-B,1800|{},A-B,1800|{},A-B,2100".format(column, *numbers)
    check_remedy(text, "load '", REPEATED | {"load_column": column})
    assert read_loads(text, load_amounts="separate") == [(1875, 4)]


@pytest.mark.parametrize("options", [{}, BY_LOAD, BY_LOAD | {"load_amounts": "add"}])
def test_rebill_with_a_suffix_is_no_further_load(options):
    text = "Load,Lane,Cost|4821,A-B,1700|4821R,A-B,1800|4822,A-B,2100"
    check_remedy(text, "'4821'", declare_meanings("Load:4821=skip"), **options)


def test_unknown_description_of_small_amounts_needs_a_meaning():
    text = "Lane,Description,Cost|A-B,Paper,1800|A-B,Floater,520|A-B,Paper,2100"
    check_remedy(text, "'Floater'", declare_meanings("Floater=skip", "Description:*=count"))


def test_meaning_of_a_number_applies_only_to_its_column():
    text = "Lane,Stops,Cost|A-B,0,1800|A-B,2,0"
    with pytest.raises(InvalidInputError, match="'cost:0=skip'"):
        read_loads(text)
    assert read_loads(text, value_meaning="cost:0=skip") == [(1800, 1)]


@pytest.mark.parametrize(
    ("column", "values"),
    [
        ("Load", ("20270104-1", "20270104-2", "20270105-1")),
        ("Load", ("STEEL", "STEEL", "PAPER")),
        ("BillTo", ("Acme", "Bolt", "Acme")),
        ("Business unit", ("East", "West", "East")),
        ("Load type", ("Live", "Drop", "Preload")),
        ("Invoice status", ("Sent", "Partial", "Paid")),
        ("On time", ("Y", "N", "Y")),
        ("IsLate", (0, 1, 0)),
        ("Misc", (0, "", 0)),
        ("Miles excluding deadhead", (716, 720, 731)),
        ("Reweighs", (0, 1, 2)),
        ("Cancelled", ("N", "", "N")),
        ("Cancellation fee", (0, 150, 250)),
        ("Notes", ("do not cancel", "prior appt cancelled", "per John")),
    ],
)
def test_harmless_column_needs_no_option(column, values):
    text = "Lane,{},Cost|A-B,{},1800|A-B,{},2100|A-B,{},1950".format(column, *values)
    assert read_loads(text) == [(1950, 3)]
