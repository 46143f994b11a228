"""Each heading, caption, format and column of numbers is used, cannot change a cost, or is named in an error.

In the texts, `|` ends a row.
"""

from typing import NamedTuple

import pytest
from msgspec.structs import replace
from openpyxl.cell.rich_text import CellRichText, TextBlock
from openpyxl.cell.text import InlineFont
from openpyxl.styles import Font

from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import parse_file
from peermean.files.options import ReadOptions
from tests.files.support import build_workbook, create_spec, create_workbook, preview_file, save_workbook

SPEC = create_spec(
    "A-B", "C-D", period="2027-01", currency="USD", statistics=("weighted_mean",), max_volume=500
)
UNWEIGHTED_SPEC = create_spec("A-B", "C-D", period="2027-01", currency="USD")
LOADS = {"cost_column": "Amount", "volume_source": "rows"}
BY_LOAD = LOADS | {"load_column": "Load"}
ADDED = {"cost_column": ("Linehaul", "Fuel")}
DEBITS = BY_LOAD | {"cost_column": "Debit"}
LEDGER = {"cost_column": ("Debit", "Credit"), "value_meaning": "Credit=subtract"}


class Case(NamedTuple):
    """With `options`, the file is an error that contains `cause`. With `answer` too, it has `expected`."""

    data: str | bytes
    options: dict
    cause: str
    answer: dict
    expected: list


def declare(*entries, **options):
    return {"value_meaning": entries, **options}


def read_lanes(data, options):
    """Return the costs, or pairs with the volumes if `options` name their column."""
    data = data.replace("|", "\n") if isinstance(data, str) else data
    if "volume_column" in options:
        return [(lane.cost, lane.volume) for lane in preview_file(data, SPEC, **options).lanes]
    return [lane.cost for lane in preview_file(data, UNWEIGHTED_SPEC, **options).lanes]


def create_struck_workbook(rows, *coordinates):
    workbook = build_workbook(Loads=rows)
    for coordinate in coordinates:
        workbook.active[coordinate].font = Font(strike=True)
    return save_workbook(workbook)


def create_rebill_case(original, correction, column="Load", options=BY_LOAD):
    text = f"{column},Lane,Amount|{original},A-B,1800|{correction},A-B,1950|77145,C-D,2400"
    return Case(
        text, options, f"add to load '{original}'", declare(f"{column}:{original}=skip"), [1950, 2400]
    )


def create_pallet_case(text):
    return Case(text, {}, "cost=per COLUMN", declare("Cost=per Pallets"), [1800, 3000])


def create_percentage_case(data, cause="'fuel=per 100 "):
    return Case(data, ADDED, cause, declare("Fuel=per 100 Linehaul"), [1920, 2560])


STRUCK_NUMBERS = [["Load", "Lane", "Amount"], [1001, "A-B", 1800], [1002, "A-B", 2600]]
STRUCK_LANE = CellRichText(TextBlock(InlineFont(strike=True), "A-B"))
PALLETS = "Lane,Pallets,Cost|A-B,4,450|C-D,5,600"

CASES = {
    "heading with a type of charge": Case(
        ",Date,Num,Lane,Amount|Linehaul,,,,|,01/14/2027,1001,A-B,1500|,01/15/2027,1002,C-D,2000|"
        "Total for Linehaul,,,,3500|Fuel Surcharge,,,,|,01/14/2027,1001,A-B,520|,01/15/2027,1002,C-D,700|"
        "Total for Fuel Surcharge,,,,1220|TOTAL,,,,4720",
        LOADS,
        "'Fuel Surcharge' in column 'heading'",
        {"load_column": "Num"},
        [2020, 2700],
    ),
    "heading with a status": Case(
        "Status,Load,Lane,Amount|Delivered,,,|,1001,A-B,1800|,1002,C-D,2400|Cancelled,,,|,1003,A-B,2600",
        LOADS,
        "'Cancelled' in column 'heading'",
        declare("heading:Cancelled=skip"),
        [1800, 2400],
    ),
    "heading with credit memos": Case(
        "Load,Lane,Memo,Amount|Invoices,,,|1001,A-B,,1800|1002,C-D,,2400|Total for Invoices,,,4200|"
        "Credit Memos,,,|1001,A-B,damage,700|Total for Credit Memos,,,700",
        LOADS,
        "'Credit Memos'",
        declare("Credit Memos=subtract", load_column="Load"),
        [1100, 2400],
    ),
    "unknown headings over one lane": Case(
        "Load,Lane,Amount|Gefahren,,|1001,A-B,1800|Abgesagt,,|1003,A-B,2600",
        LOADS,
        "'Abgesagt'",
        declare("Gefahren=count", "Abgesagt=skip"),
        [1800],
    ),
    "unknown heading below rows without one": Case(
        "Load,Lane,Amount|1001,A-B,1800|Scrubbed:,,|1003,A-B,2600",
        LOADS,
        "'Scrubbed'",
        declare("Scrubbed=skip"),
        [1800],
    ),
    "nested headings": Case(
        "Load,Lane,Amount|Voided,,|Acme,,|1001,A-B,2600|Total Acme,,2600|Bolt,,|1002,C-D,2700|Paid,,|"
        "Acme,,|1003,A-B,1800",
        LOADS,
        "'Voided'",
        declare("Voided=skip", "heading:*=count"),
        [1800],
    ),
    "headings above repeated headers": Case(
        "Cancelled|Load,Lane,Amount|1003,A-B,2600||Delivered|Load,Lane,Amount|1001,A-B,1800",
        LOADS,
        "'Cancelled'",
        declare("Cancelled=skip"),
        [1800],
    ),
    "heading with a sum in the lane column": Case(
        "Lane,Amount|Delivered (1),1800|A-B,1800|Cancelled (1),2600|A-B,2600",
        LOADS | {"unknown_lanes": "skip"},
        "'Cancelled'",
        declare("Cancelled=skip"),
        [1800],
    ),
    "heading in a rate sheet": Case(
        "Lane,Cost|A-B,1800|Expired rates,|C-D,2400",
        {},
        "'Expired rates'",
        declare("Expired rates=skip"),
        [1800],
    ),
    "footnote about a load": Case(
        "Load,Lane,Amount|1001,A-B,1800|1002,A-B,2600|Load 1002 was cancelled",
        LOADS,
        "'Load 1002 was cancelled'",
        declare("Load:1002=skip", "heading:Load 1002 was cancelled=count", "footer:Load was cancelled=count"),
        [1800],
    ),
    "credit column with a reversal": Case(
        "Load,Type,Lane,Debit,Credit|1001,Invoice,A-B,2900,|1001,Reversal,A-B,,2900|1003,Invoice,A-B,1900,|"
        "1002,Invoice,C-D,2400,",
        DEBITS,
        "'credit=subtract'",
        LEDGER,
        [1900, 2400],
    ),
    "credit column filled with zeros": Case(
        "Load,Lane,Debit,Credit|1001,A-B,1900.00,0.00|1001,A-B,0.00,150.00|1002,C-D,2400.00,0.00",
        DEBITS,
        "'credit=subtract'",
        LEDGER,
        [1750, 2400],
    ),
    "credit column with an unknown name": Case(
        "Load,Lane,Debit,Ma|1001,A-B,1900,|1001,A-B,,150",
        DEBITS,
        "column 'ma'",
        declare("Ma=subtract", cost_column=("Debit", "Ma")),
        [1750],
    ),
    "deduction in the row of its load": Case(
        "Load,Lane,Amount,Short pay|1001,A-B,1900,150|1002,C-D,2400,",
        LOADS,
        "column 'short pay'",
        declare("Short pay=subtract", cost_column=("Amount", "Short pay")),
        [1750, 2400],
    ),
    "dismissed discount": Case(
        "Lane,Cost,Discount|A-B,1900,150", {}, "'discount:*=count'", declare("Discount:*=count"), [1900]
    ),
    "sum of a pivot table": Case(
        "Row Labels,Count of Load,Sum of Cost|A-B,3,5700|C-D,2,4800|Grand Total,5,10500",
        {"lane_column": "Row Labels", "cost_column": "Sum of Cost", "volume_column": "Count of Load"},
        "'sum of cost=total of count of load'",
        declare("Sum of Cost=total of Count of Load"),
        [(1900, 3), (2400, 2)],
    ),
    "quantity times rate": Case(
        "Lane,Qty,Rate,Amount|A-B,3,1900,5700|C-D,2,2400,4800",
        {"cost_column": "Amount", "volume_column": "Qty"},
        "'amount=total of qty'",
        declare("Amount=total of Qty"),
        [(1900, 3), (2400, 2)],
    ),
    "spend in a session without volumes": Case(
        "Lane,# of Loads,Total Spend|A-B,3,5000",
        {"cost_column": "Total Spend"},
        "total of several loads",
        declare("Total Spend=total of # of Loads"),
        [1666.67],
    ),
    "sum of summed charges": Case(
        "Lane,Loads,Linehaul,Fuel,Total|A-B,3,4500,1200,5700",
        {"cost_column": "Total", "volume_column": "Loads"},
        "total of several loads",
        declare("Total=total of Loads"),
        [(1900, 3)],
    ),
    "revision suffix": create_rebill_case("7714402-00", "7714402-01"),
    "rebill prefix": create_rebill_case("7714402", "R7714402"),
    "rebill word": create_rebill_case("7714402", "7714402-REBILL"),
    "rebill remark": create_rebill_case("L-7714402", "L-7714402 (corrected)"),
    "rebill of a yearly number": create_rebill_case("2027-0142", "2027-0142A"),
    "rebill under Freight Bill": create_rebill_case("48211", "48211R", "Freight Bill", LOADS),
    "rebill under Ref No": create_rebill_case("48211", "48211R", "Ref No", LOADS),
    "legs": Case(
        "Load,Lane,Driver,Amount|50311-01,A-B,Ames,1140|50311-02,A-B,Boyd,760|50320-01,C-D,Cole,1500|"
        "50320-02,C-D,Dunn,900",
        BY_LOAD,
        "add-related",
        {"load_amounts": "add-related"},
        [1900, 2400],
    ),
    "leading zeros": Case(
        "Load,Lane,Amount|0071440,A-B,1900|0071451,A-B,2500|71440,A-B,1900",
        BY_LOAD,
        "load '71440'",
        {"load_amounts": "repeated"},
        [2200],
    ),
    "prefix of a credit memo": Case(
        "Num,Lane,Amount|INV-0011,A-B,1900|CM-0012,A-B,650|INV-0013,C-D,2400",
        LOADS,
        "'num:CM-*=MEANING'",
        declare("Num:CM-*=skip"),
        [1900, 2400],
    ),
    "prefix of a credit memo with its load": Case(
        "Num,Load,Lane,Amount|INV-0011,71,A-B,1900|CM-0012,71,A-B,650|INV-0013,72,C-D,2400",
        BY_LOAD,
        "value_meaning",
        declare("Num:CM-*=subtract"),
        [1250, 2400],
    ),
    "prefix of a quote beside a load number": Case(
        "Load,Document,Lane,Amount|71,INV-0011,A-B,1900|72,QT-0012,A-B,1500|73,INV-0013,C-D,2400",
        BY_LOAD,
        "'document:QT-*=MEANING'",
        declare("Document:QT-*=skip"),
        [1900, 2400],
    ),
    "percentage in a literal format": create_percentage_case(
        create_workbook(
            [["Lane", "Linehaul", "Fuel"], ["A-B", 1500, 28], ["C-D", 2000, 28]], C2='0"%"', C3='0"%"'
        )
    ),
    "percentage in a row of units": create_percentage_case(
        "Lane,Linehaul,Fuel|,USD,%|A-B,1500,28|C-D,2000,28"
    ),
    "percentage by the total": create_percentage_case(
        "Lane,Linehaul,Fuel,Total|A-B,1500,28,1920|C-D,2000,28,2560"
    ),
    "percentage in a footer": create_percentage_case(
        "Lane,Linehaul,Fuel|A-B,1500,28|C-D,2000,28|Fuel is a percentage of linehaul", "'Fuel is a percentage"
    ),
    "percentage by its size": create_percentage_case("Lane,Linehaul,Fuel|A-B,1500,28|C-D,2000,28"),
    "struck text cost": Case(
        create_struck_workbook(
            [["Load", "Lane", "Amount"], [1001, "A-B", "1800.00"], [1002, "A-B", "2600.00"]], "A3", "B3", "C3"
        ),
        LOADS,
        "'amount:strikethrough=MEANING'",
        declare("Amount:strikethrough=skip"),
        [1800],
    ),
    "struck lane": Case(
        create_struck_workbook(STRUCK_NUMBERS, "A3", "B3"),
        LOADS,
        "'lane:strikethrough=MEANING'",
        declare("strikethrough=skip"),
        [1800],
    ),
    "struck characters": Case(
        create_workbook([*STRUCK_NUMBERS[:2], [1002, STRUCK_LANE, 2600]]),
        LOADS,
        "'lane:strikethrough=MEANING'",
        declare("strikethrough=skip"),
        [1800],
    ),
    "struck added cost": Case(
        create_struck_workbook([["Lane", "Linehaul", "Fuel"], ["A-B", 1800, 300]], "C2"),
        ADDED,
        "'fuel:strikethrough=MEANING'",
        declare("Fuel:strikethrough=skip"),
        [1800],
    ),
    "unit in the title": create_pallet_case(f"Rates per pallet|{PALLETS}"),
    "unit in a footer": create_pallet_case(f"{PALLETS}||All prices are in USD/pallet"),
    "unit in a row of units": create_pallet_case("Lane,Pallets,Cost|,,each|A-B,4,450|C-D,5,600"),
    "unit in the sheet's name": create_pallet_case(
        save_workbook(build_workbook(**{"Per pallet": [row.split(",") for row in PALLETS.split("|")]}))
    ),
    "unit in the format": create_pallet_case(
        create_workbook(
            [["Lane", "Pallets", "Cost"], ["A-B", 4, 450], ["C-D", 5, 600]],
            C2='0.00" /pallet"',
            C3='0.00" /pallet"',
        )
    ),
    "unknown unit with its quantity": Case(
        "Price per crate|Lane,Crates,Cost|A-B,4,450",
        {},
        "'Price per crate'",
        declare("Cost=per Crates"),
        [1800],
    ),
    "unknown unit in the format": Case(
        create_workbook([["Lane", "Crates", "Cost"], ["A-B", 4, 450]], C2='0" per crate"'),
        {},
        "'per crate'",
        declare("Cost=per Crates"),
        [1800],
    ),
    "expired rate": Case(
        "Lane,Cost,Effective,Expires|A-B,1500,2026-01-01,2026-12-31|A-B,1900,2027-01-01,2027-12-31|"
        "C-D,2400,2026-07-01,2027-06-30",
        {"duplicates": "mean"},
        "date_from to 2027-01-01 and date_to to 9999-12-31",
        {"date_column": "Expires", "date_from": "2027-01-01", "date_to": "9999-12-31"},
        [1900, 2400],
    ),
    "future rate": Case(
        "Lane,Cost,Valid From|A-B,1900,1/1/2027|A-B,2100,4/15/2027",
        {"duplicates": "last"},
        "column 'valid from'",
        declare("Valid From:4/15/2027=skip"),
        [1900],
    ),
    "replaced rate": Case(
        "Lane,Cost,EffectiveDate|A-B,1500,2026-01-01|A-B,1900,2026-11-01",
        {"duplicates": "mean"},
        "column 'effectivedate'",
        declare("EffectiveDate:2026-01-01=skip"),
        [1900],
    ),
    "status of a whole lane": Case(
        "Lane,Ergebnis,Cost|A-B,Gefahren,1800|A-B,Gefahren,1900|C-D,Abgesagt,2600",
        {"duplicates": "mean"},
        "'Abgesagt' in column 'ergebnis'",
        declare("Gefahren=count", "Abgesagt=skip"),
        [1850],
    ),
    "subtotals that name their rows": Case(
        "Load,Lane,Amount|1001,A-B,1800|Freight total,,1800|2001,A-B,950|Fuel total,,950",
        LOADS,
        "the text 'Fuel'",
        declare("Load:2001=skip", "heading:Fuel=count"),
        [1800],
    ),
    "cancellation without an amount": Case(
        "Load,Type,Lane,Amount|1001,Invoice,A-B,1800|1001,Void,A-B,|1002,Invoice,A-B,1900",
        BY_LOAD,
        "'load:1001=skip'",
        declare("Load:1001=skip"),
        [1900],
    ),
    "unknown column of amounts": Case(
        "Lane,Amount,Abzug|A-B,1900,100.00|C-D,2400,50.00",
        LOADS,
        "column 'abzug'",
        declare("Abzug=subtract", cost_column=("Amount", "Abzug")),
        [1800, 2350],
    ),
    "unit by the total": create_pallet_case("Lane,Pallets,Cost,Total|A-B,4,450,1800|C-D,5,600,3000"),
    "rebill of a short number": create_rebill_case("71", "71R"),
    "revision with three digits": create_rebill_case("55012-001", "55012-002"),
    "cents": Case(
        "lane,amount_cents|A-B,187325|C-D,95000",
        {"cost_column": "amount_cents"},
        "'amount cents=times NUMBER'",
        declare("amount_cents=times 0.01"),
        [1873.25, 950],
    ),
    "thousands in the title": Case(
        "In $000s|Lane,Cost|A-B,1.85", {}, "'In $000s'", declare("Cost=times 1000"), [1850]
    ),
    "total and its part": Case(
        "Lane,Linehaul,Fuel,Total|A-B,1500,373.25,1873.25|C-D,800,150,950",
        {"cost_column": ("Total", "Fuel")},
        "'total' may include column 'fuel'",
        {"cost_column": "Total"},
        [1873.25, 950],
    ),
    "footer about another currency": Case(
        "Lane,Cost|A-B,1800|Tolls paid in CAD were converted",
        {},
        "states the currency CAD",
        declare("caption:Tolls paid in CAD were converted=count"),
        [1800],
    ),
    "currency in a row's note": Case(
        "Lane,Cost,Notes|A-B,1800,|C-D,3300,billed in CAD",
        {},
        "'billed in CAD'",
        declare("billed in CAD=skip"),
        [1800],
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_error_names_the_part_and_its_option_gives_the_right_costs(name):
    data, options, cause, answer, expected = CASES[name]
    with pytest.raises(InvalidInputError) as error:
        read_lanes(data, options)
    assert cause in str(error.value)
    assert read_lanes(data, options | answer) == expected


@pytest.mark.parametrize(
    ("text", "columns", "code"),
    [
        (
            "Lane,Currency,Exchange Rate,Cost,Company Currency|A-B,USD,1,1800,USD|C-D,CAD,0.73,3300,USD",
            "Cost",
            "CAD",
        ),
        ("Lane,Cost,Miles,Currency Name|A-B,1800,716,US Dollar|C-D,3300,1435,Canadian Dollar", "Cost", "CAD"),
        ("Lane,Cost,Miles,CurrencyID|A-B,1800,716,Z-US$|C-D,3300,1435,Z-C$", "Cost", "CAD"),
        ("Lane,Amount (CAD),Currency|A-B,1800,USD|C-D,3300,USD", "Amount (CAD)", "CAD"),
        ("Lane,Amount (USD),Currency|A-B,1800,USD|C-D,3300,CAD", "Amount (USD)", "CAD"),
        (
            "Lane,Linehaul,Currency,Miles,Tolls,Tolls Currency|A-B,1800,USD,716,900,MXN",
            ("Linehaul", "Tolls"),
            "MXN",
        ),
        ("Lane,Cost|A-B,1800|C-D,3300||All amounts in CAD", "Cost", "CAD"),
        ("Lane,Cost|A-B,1800|C-D,3300|Total (CAD),5100", "Cost", "CAD"),
        ("Lane,Cost|A-B,1800|Canada (C$),|C-D,3300", "Cost", "CAD"),
        ("Rates in Canadian dollars|Lane,Cost|A-B,1800", "Cost", "CAD"),
        ("Tarifas en pesos|Lane,Cost|A-B,1800", "Cost", "MXN"),
        ("All amounts in \u20ac|Lane,Cost|A-B,1800", "Cost", "EUR"),
        ("Lane,Miles,Cost|,mi,CAD|A-B,716,1800", "Cost", "CAD"),
        ("Lane,CostCAD|A-B,1800", "CostCAD", "CAD"),
        ("Lane,Cost in Canadian dollars|A-B,1800", "Cost in Canadian dollars", "CAD"),
    ],
)
def test_other_currency_is_an_error_wherever_it_is_stated(text, columns, code):
    with pytest.raises(InvalidInputError, match=f"currency {code}.*, but the session's currency is USD"):
        read_lanes(text, {"cost_column": columns})


GROUP_ROWS = [
    ["Reference", "Lane", "Amount"],
    ["Alder Foods (2)", None, 3800],
    ["S00041", "A-B", 1800],
    ["S00042", "A-B", 2000],
    ["Birch Paper (1)", None, 2400],
    ["S00043", "C-D", 2400],
]


@pytest.mark.parametrize(
    ("data", "options"),
    [
        ("Load,Lane,Debit,Credit|1001,A-B,2050,|1001,A-B,,150|1002,C-D,2400,", DEBITS | LEDGER),
        (
            "Lane,Amount,Currency,Exchange Rate,Amount (USD)|A-B,1900,USD,1,1900|C-D,3200,CAD,0.75,2400",
            {"cost_column": "Amount (USD)"},
        ),
        ("Lane,Cost,Currency|A-B,1900,US Dollar|C-D,2400,US Dollar", {}),
        (create_workbook(GROUP_ROWS), LOADS),
        ('Lane,Cost|="A-B",="1900.00"|="C-D",="2400"', {}),
        (
            "Load,Lane,Charge,Amount|1001,A-B,Linehaul,2000|1001,A-B,Discount,'-100|1002,C-D,Linehaul,2400",
            BY_LOAD,
        ),
        (
            "Acme Freight, Inc.|Rates per load in US dollars, January 2027||Lane,Customer,Cost|"
            "A-B,Bolt,1900|C-D,Cole,2400|Total,,4300",
            {},
        ),
        ("Cost per lane|Lane,Miles,Cost|,mi,$|A-B,716,1900|C-D,1435,2400|Printed 1/31/2027 by J. Can", {}),
        (
            "Lane,Hours,Miles,Cost|A-B,12,716,1900|C-D,24,1435,2400|Detention is $75 per hour|"
            "Fuel: 45 cents per mile",
            {},
        ),
        ("Lane,Cost|Midwest,|A-B,1900|West,|C-D,2400", {}),
        (
            "Load,Lane,Amount|Customer: Acme,,|1001,A-B,1800|Customer: Bolt,,|1002,A-B,2000|1003,C-D,2400",
            LOADS,
        ),
        ("Load,Lane,Amount|Week 1,,|1001,A-B,1800|Week 2,,|1002,A-B,2000|1003,C-D,2400", LOADS),
        (
            "Load report|Load,Lane,Amount|1001,A-B,1800|Page 1 of 2|Load report|Load,Lane,Amount|"
            "1002,A-B,2000|1003,C-D,2400",
            LOADS,
        ),
        (
            "Excludes cancelled loads|Load,Lane,Weight,Stops,Detention,Amount|1001,A-B,41000,1,,1800|"
            "1002,A-B,38000,2,75,2000|1003,C-D,900,1,,2400",
            LOADS | declare("Detention:*=count"),
        ),
        ("Lane,Gross,Discount,Cost|A-B,2000,100,1900|C-D,2400,0,2400", {}),
        ("Lane,Linehaul,Fuel,Total|A-B,1872,28,1900|C-D,2370,30,2400", ADDED),
        ("Lane,Qty,Rate,Amount|A-B,760,2.5,1900|C-D,1200,2,2400", LOADS),
        ("Lane,Cost,Effective,Expires|A-B,1900,2027-01-15,2027-12-31|C-D,2400,2026-07-01,2027-01-01", {}),
        ("Load,Lane,Amount|2027-001,A-B,1800|2027-002,A-B,2000|2027-003,C-D,2400", BY_LOAD),
        ("Load,Lane,Amount|K5500-1,A-B,1800|K5500-2,A-B,2000|K5500-3,C-D,2400", BY_LOAD),
    ],
)
def test_file_needs_no_further_option(data, options):
    assert read_lanes(data, options) == [1900, 2400]


def test_row_without_a_lane_must_have_the_sum_of_its_group():
    with pytest.raises(InvalidInputError, match=r"^row 5, .*lane is empty"):
        read_lanes(create_workbook([*GROUP_ROWS[:-1], ["S00043", "C-D", 2300]]), LOADS)


def test_dismissal_is_saved_and_covers_no_other_heading():
    options = ReadOptions(duplicates="mean", value_meaning="heading:Scrubbed=skip")
    text = "lane,cost\nA-B,1800\nScrubbed\nA-B,2600\n"
    saved = parse_file(text.encode(), UNWEIGHTED_SPEC, options).options_to_save
    next_spec = replace(UNWEIGHTED_SPEC, period="2027-02")
    assert preview_file(text, next_spec, saved).lanes[0].cost == 1800
    with pytest.raises(InvalidInputError, match="'Parked' in column 'heading'"):
        preview_file(text.replace("Scrubbed", "Parked"), next_spec, saved)
