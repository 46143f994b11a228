"""Whatever an export shows about void rows, repeated totals and rates is applied, or named in an error."""

import pytest
from openpyxl.styles import Font

from peermean.errors import InvalidInputError
from tests.files.support import build_workbook, create_workbook, replace_in_workbook, save_workbook
from tests.files.test_value_meanings import BY_LOAD, REPEATED, Export, declare_meanings, read_loads

CODED_ITEMS = (
    "Date,Lane,{0},Item,Cost|1/4/27,A-B,{1}1,Ink,1800|1/4/27,A-B,{1}1,Ink,1800|1/5/27,A-B,{1}2,Ink,2600"
)
AMBIGUOUS_EXPORTS = {
    **{
        f"repeated total under {name}": Export(
            CODED_ITEMS.format(name, stem), {}, [(2200, 2)], f"'{stem}1'", REPEATED | {"load_column": name}
        )
        for name, stem in (("Freight Bill", "FB1002"), ("Move", "51002"), ("TripKey", "51002"))
    },
    **{
        f"total on each {name}": Export(
            f"Lane,{name},Cost|A-B,1,1800|A-B,2,1800|A-B,3,1800|A-B,1,2600",
            {},
            [(2200, 2)],
            "rows 2, 3: lines 1 and 2",
            {"filter_column": name, "filter_value": "1"},
        )
        for name in ("Line", "Stop #", "StopSequence", "Item No.")
    },
    "equal rows without load numbers": Export(
        "Load,Lane,Cost|4820,A-B,2100|,A-B,1800|,A-B,1800",
        {},
        [(1900, 3)],
        "neither has a load number",
        {"load_amounts": "separate"},
    ),
    "empty status": Export(
        "Load,Status,Lane,Cost|71,Delivered,A-B,1800|72,,A-B,2600",
        {},
        [(1800, 1)],
        "'' in column 'status'",
        declare_meanings("Status:=skip"),
    ),
    **{
        f"void word in {number},{customer}": Export(
            f"Load,Customer,Lane,Cost|4821,Acme,A-B,1800|{number},{customer},A-B,2600",
            BY_LOAD,
            [(1800, 1)],
            "row 3: ",
            declare_meanings(f"Load:{number}=skip"),
        )
        for number, customer in (
            ("VOID-4822", "Acme"),
            ("4822 (cancelled)", "Acme"),
            ("4822", "***VOID***"),
            ("4822", "Acme - CANCELLED"),
        )
    },
    "rate beside its quantity": Export(
        "Lane,Qty,Rate|A-B,4,450",
        {"cost_column": "Rate"},
        [(1800, 1)],
        "is named as a rate",
        declare_meanings("Rate=per Qty"),
    ),
    "amount beside a quantity": Export(
        "Lane,Qty,Rate|A-B,4,450",
        {"cost_column": "Rate"},
        [(450, 1)],
        "'rate=count'",
        declare_meanings("Rate=count"),
    ),
    "added rate beside its quantity": Export(
        "Lane,Base,Layover Day Rate,Days|A-B,1500,250,3",
        {"cost_column": ("Base", "Layover Day Rate")},
        [(1750, 1)],
        "cannot be added",
        {"unit_rates": "keep"},
    ),
    "unsigned deduction": Export(
        "Lane,Gross,Less Allowed|A-B,3000,1800",
        {"cost_column": ("Gross", "Less Allowed")},
        [(1200, 1)],
        "named as a deduction",
        declare_meanings("Less Allowed=subtract"),
    ),
    "second table with unrelated headers": Export(
        "Origin,Destination,Cost,Pickup,Drop,Pay|A,B,1800,C,D,2400",
        {},
        [(1800, 1)],
        "second table",
        {"origin_column": "Origin", "destination_column": "Destination"},
    ),
}
SKIP_VOID = declare_meanings("Status:Void=skip")
CLEAR_EXPORTS = {
    "status on a load's first charge": Export(
        "Load,Status,Lane,Charge,Cost|71,Void,A-B,Fuel,300|71,,A-B,Linehaul,2600"
        "|72,Delivered,A-B,Fuel,300|72,,A-B,Linehaul,1500",
        BY_LOAD | SKIP_VOID,
        [(1800, 1)],
    ),
    "status only on void invoices": Export(
        "Load,Status,Lane,Cost|71,Void,A-B,2600|71,,A-B,1800", BY_LOAD | SKIP_VOID, [(1800, 1)]
    ),
    "empty status of a payment": Export("Lane,Invoice status,Cost|A-B,Paid,900|A-B,,700", {}, [(800, 2)]),
    "charge that equals the sum of the rows above": Export(
        "Load,Lane,Charge,Cost|71,A-B,Linehaul,1500|71,A-B,Fuel,300|71,A-B,Tolls,40"
        "|72,A-B,Linehaul,1840|72,A-B,Fuel,320",
        BY_LOAD,
        [(2000, 2)],
    ),
    "numbered rows": Export("Line,Lane,Cost|1,A-B,1800|2,A-B,1800|3,A-B,2100", {}, [(1900, 3)]),
    "equal revenues and weights": Export(
        "Lane,Gross,Lbs,Trailer,Cost|A-B,2200,42000,53001,1800|A-B,2200,42000,53001,1800"
        "|A-B,2500,43000,53002,2100",
        {},
        [(1900, 3)],
    ),
    "quantity of 1": Export(
        "Lane,Qty,Rate|A-B,1,1800|C-D,,900", {"cost_column": "Rate"}, [(1800, 1), (900, 1)]
    ),
    "word that contains void": Export("Lane,Customer,Cost|A-B,Avoider Inc,900|A-B,Acme,700", {}, [(800, 2)]),
}


@pytest.mark.parametrize("name", AMBIGUOUS_EXPORTS)
def test_ambiguous_export_is_an_error_until_an_option_resolves_it(name):
    export = AMBIGUOUS_EXPORTS[name]
    with pytest.raises(InvalidInputError) as error:
        read_loads(export.text, **export.options)
    assert export.cause in str(error.value)
    assert read_loads(export.text, **export.options | export.remedy) == export.expected


@pytest.mark.parametrize("name", CLEAR_EXPORTS)
def test_clear_export_needs_no_further_option(name):
    export = CLEAR_EXPORTS[name]
    assert read_loads(export.text, **export.options) == export.expected


@pytest.mark.parametrize(("meaning", "expected"), [("skip", (1800, 1)), ("count", (2200, 2))])
def test_cost_with_strikethrough_needs_a_meaning(meaning, expected):
    workbook = build_workbook(Loads=[["Lane", "Cost"], ["A-B", 1800], ["A-B", 2600]])
    workbook["Loads"]["B2"].font, workbook["Loads"]["B3"].font = Font(strike=False), Font(strike=True)
    data = save_workbook(workbook)
    with pytest.raises(InvalidInputError, match="row 3: 'strikethrough' in column 'cost'"):
        read_loads(data)
    assert read_loads(data, value_meaning=f"Cost:strikethrough={meaning}") == [expected]


@pytest.mark.parametrize(
    "formula",
    [
        "VLOOKUP(A2,Rates!A:B,2,0)",
        "1.1*_xlfn.XLOOKUP(A2,E:E,F:F)",
        "INDEX(F:F,MATCH(A2,E:E,0))",
        "SUMIFS(F:F,E:E,A2)",
    ],
)
def test_lookup_counts_only_in_a_calculated_workbook(formula):
    data = create_workbook([["Lane", "Cost"], ["A-B", 1234]])
    cell = f"<f>{formula}</f><v>1400</v>".encode()
    data = replace_in_workbook(data, "xl/worksheets/sheet1.xml", b"<v>1234</v>", cell)
    with pytest.raises(InvalidInputError, match="recalculate and save"):
        read_loads(data)
    assert read_loads(replace_in_workbook(data, "xl/workbook.xml", b'fullCalcOnLoad="1"', b"")) == [(1400, 1)]
