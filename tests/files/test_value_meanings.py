"""A load export gives the right costs, or an error that names the values and the option that gives them."""

import random
import re
from typing import NamedTuple

import msgspec
import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.saved_options import SavedOptions
from peermean.files.costs.submissions import parse_file
from peermean.files.options import ReadOptions
from tests.files.support import create_spec, create_workbook, preview_file, read_costs, replace_in_workbook

SPEC = create_spec("A-B", "C-D", period="2027-01", statistics=("weighted_mean",), max_volume=1000)
BY_LOAD, BY_MILES = {"load_column": "Load"}, {"distance_column": "Miles"}
REPEATED = {"load_amounts": "repeated"}


class Export(NamedTuple):
    """`|` separates the rows. `expected` has each lane's cost and volume. An error must contain `cause`."""

    text: str
    options: dict
    expected: list
    cause: str = ""
    remedy: dict | None = None


def declare_meanings(*entries):
    return {"value_meaning": entries}


def read_loads(data, saved=None, **options):
    data = data.replace("|", "\n") if isinstance(data, str) else data
    lanes = preview_file(data, SPEC, saved, volume_source="rows", **options).lanes
    return [(lane.cost, lane.volume) for lane in lanes]


ITEMS = "{},Lane,Item,Cost|L1001,A-B,Paper,1800|L1001,A-B,Toner,1800|L1002,A-B,Paper,2100"
EXPORTS = {
    "repeated total": Export(ITEMS.format("Load"), BY_LOAD, [(1950, 2)], "'Paper', 'Toner'", REPEATED),
    **{
        f"repeated total under {name}": Export(
            ITEMS.format(name), {}, [(1950, 2)], "'L1001'", REPEATED | {"load_column": name}
        )
        for name in ("Load", "Shipment ID", "Invoice", "Job No", "Sendungsnr.", "Zlecenie")
    },
    "total on each stop": Export(
        "Load,Stop,Lane,Cost|71,1,A-B,900|71,2,A-B,900|72,1,A-B,700", BY_LOAD, [(800, 2)], "'71'", REPEATED
    ),
    "total beside each charge": Export(
        "Load,Lane,Charge,Cost|71,A-B,Linehaul,900|71,A-B,Fuel,900", BY_LOAD, [(900, 1)], "'71'", REPEATED
    ),
    "one amount on two legs": Export(
        "Trip,Lane,Cost|71,A-B,900|71,C-D,900",
        {},
        [(900, 1)] * 2,
        "another lane",
        {"load_amounts": "separate"},
    ),
    "two trucks of one order": Export(
        "Order,Lane,Cost|71,A-B,900|71,A-B,1000", {}, [(950, 2)], "'71'", {"load_amounts": "separate"}
    ),
    "unlabelled halves": Export(
        "Load,Lane,Cost|71,A-B,900|71,A-B,700", BY_LOAD, [(1600, 1)], "'71'", {"load_amounts": "add"}
    ),
    "revision": Export(
        "Load,Lane,Charge,Version,Cost|71,A-B,Linehaul,Old,900|71,A-B,Linehaul,New,950",
        BY_LOAD,
        [(950, 1)],
        "'Old', 'New'",
        declare_meanings("Old=skip", "New=count"),
    ),
    **{
        f"unsigned {word}": Export(
            f"Load,Lane,{column},Cost|71,A-B,Linehaul,3000|71,A-B,{word},450|71,A-B,Fuel,250",
            BY_LOAD,
            [(2800, 1)],
            repr(word),
            declare_meanings(f"{column}:{word}=subtract"),
        )
        for column, word in [
            ("Charge", "Discount"),
            ("Description", "Volume rebate"),
            ("Pos", "Remise"),
            ("項目", "値引"),
            ("Charge code", "920"),
        ]
    },
    "credit indicator": Export(
        "Load,Lane,Charge,D/C,Cost|71,A-B,Linehaul,D,900|71,A-B,Fuel,C,50",
        BY_LOAD,
        [(850, 1)],
        "'D', 'C'",
        declare_meanings("D/C:D=count", "D/C:C=subtract"),
    ),
    **{
        f"replaced invoice {void}": Export(
            f"Load,Lane,{column},Cost|71,A-B,{void},1800|71,A-B,{valid},1875",
            BY_LOAD,
            [(1875, 1)],
            repr(void),
            declare_meanings(f"{column}:{void}=skip", f"{column}:*=count"),
        )
        for column, void, valid in [
            ("Status", "Void", "Posted"),
            ("Kennzeichen", "S", "G"),
            ("Flag", "X", ""),
            ("Status code", "99", "40"),
        ]
    },
    **{
        f"cancelled load {void}": Export(
            f"Load,Lane,{column},Cost|71,A-B,{void},1500|72,A-B,{valid},1875",
            {},
            [(1875, 1)],
            repr(void),
            declare_meanings(f"{void}=skip", f"{column}:*=count"),
        )
        for column, void, valid in [
            ("Status", "TONU", "Delivered"),
            ("State", "Quoted", "Delivered"),
            ("Κατάσταση", "Άκυρο", "Παραδόθηκε"),
            ("Result", "Lost", "Won"),
            ("Type", "Avoir", "Facture"),
            ("Durum", "İptal", "Teslim"),
            ("IsVoid", "TRUE", "FALSE"),
            ("Notes", "Cancelled by shipper", ""),
        ]
    },
    "unknown language": Export(
        "Tuyến,Trạng thái,Giá|A-B,Đã hủy,1500|A-B,Đã giao,1875",
        {"lane_column": "Tuyến", "cost_column": "Giá"},
        [(1875, 1)],
        "'Đã hủy', 'Đã giao'",
        declare_meanings("Đã hủy=skip", "Đã giao=count"),
    ),
    "zero without a status": Export(
        "Lane,Leg,Cost|A-B,1,0|A-B,2,1875",
        {},
        [(1875, 1)],
        "cancelled or unbilled",
        {"filter_column": "Leg", "filter_value": "2"},
    ),
    **{
        f"rate per {unit}": Export(
            f"Lane,Cost,{column},Miles,Weight|A-B,2.50,{mile},716,42000|C-D,4.10,{unit},464,21000",
            BY_MILES,
            [(1790, 1), (861, 1)],
            repr(unit),
            declare_meanings(f"{unit}=per 100 Weight", f"{mile}=per Miles"),
        )
        for column, mile, unit in [
            ("Rate Unit", "Mile", "Hundredweight"),
            ("UOM", "MI", "HW"),
            ("Maß", "Meile", "Zentner"),
            ("Rate type", "M", "C"),
        ]
    },
    "rate per pallet in the range": Export(
        "Lane,Cost,Basis,Pallets|A-B,1800,Flat,20|C-D,210,Per pallet,6",
        {},
        [(1800, 1), (1260, 1)],
        "'Per pallet'",
        declare_meanings("Per pallet=per Pallets"),
    ),
    "void outside the dates": Export(
        "Load,Date,Lane,Status,Cost|71,2026-12-30,A-B,Void,900|71,2027-01-04,A-B,Posted,950",
        BY_LOAD | {"date_column": "Date"} | declare_meanings("Void=skip"),
        [(950, 1)],
    ),
    "two orders on one load": Export(
        "Order,Load,Lane,Cost|1,71,A-B,900|2,71,A-B,900", {}, [(900, 1)], "'71'", REPEATED | BY_LOAD
    ),
    "total on the first item": Export(
        "Load,Lane,Item,Cost|71,A-B,Paper,900|71,A-B,Toner,0", BY_LOAD, [(900, 1)]
    ),
    "bare units": Export(
        "Lane,Unit,Cost,Miles|A-B,Mile,2.5,700|C-D,Load,875,300", BY_MILES, [(1750, 1), (875, 1)]
    ),
    "only grouped miles": Export('Lane,Miles,Cost|A-B,"1,016",2', BY_MILES, [(2032, 1)]),
    "grouped kilometers": Export(
        "Lane;km;Cost|A-B;716;2|C-D;1.435;2", {"distance_column": "km"}, [(1432, 1), (2870, 1)]
    ),
    "service codes": Export("Lane,svc_cd,Cost|A-B,DTD,900|A-B,DTP,800", {}, [(850, 2)]),
    "cancelled at zero": Export("Lane,Status,Cost|A-B,Cancelled,0.00|A-B,Delivered,1875", {}, [(1875, 1)]),
    "filtered status": Export(
        "Lane,Status,Cost|A-B,K,900|A-B,L,1000|A-B,X,700",
        {"filter_column": ("Status", "Status"), "filter_value": ("K", "L")},
        [(950, 2)],
    ),
    "reversed and billed again": Export(
        "Load,Lane,Type,Cost|71,A-B,Invoice,900|71,A-B,Credit memo,-900|71,A-B,Invoice,950",
        BY_LOAD,
        [(950, 1)],
    ),
    "known charges": Export(
        "Load,Lane,Charge,Description,Cost|71,A-B,Linehaul,Paper,900|71,A-B,Stop-off,Gary,50|"
        "71,A-B,Stop-off,Macon,50|71,A-B,Discount,Loyalty,-20",
        BY_LOAD,
        [(980, 1)],
    ),
    "ordinary columns": Export(
        "Load,Lane,Customer,PU St,Sales rep,Type,Rate type,Unit,Hazmat,Status,Cost|"
        "71,A-B,Discount Tire,OK,Bill,Van,Spot,T-12,Y,Delivered,900|"
        "72,A-B,Acme,MI,Ann,Step deck,Contract,T-14,N,Paid,1000",
        {},
        [(950, 2)],
    ),
    "consolidated invoice": Export(
        "Invoice,Lane,Cost|41,A-B,900|41,A-B,900|41,C-D,800|42,C-D,700", {}, [(900, 2), (750, 2)]
    ),
    "grouped miles": Export('Lane,Miles,Cost|A-B,716,2|C-D,"1,435",2', BY_MILES, [(1432, 1), (2870, 1)]),
    "adjacent table": Export(
        "Lane,Cost,Relation,Betrag|A-B,700,C-D,880", {}, [(700, 1)], "second table", {"lane_column": "Lane"}
    ),
}


@pytest.mark.parametrize("name", EXPORTS)
def test_export_is_read_correctly_or_its_error_names_the_cause(name):
    text, options, expected, cause, remedy = EXPORTS[name]
    if remedy:
        with pytest.raises(InvalidInputError, match=re.escape(cause)) as error:
            read_loads(text, **options)
        assert next(iter(remedy)).removesuffix("_column") in str(error.value)
    assert read_loads(text, **options | (remedy or {})) == expected


@pytest.mark.parametrize("seed", range(20))
def test_unknown_words_are_never_added_or_multiplied(seed):
    generator = random.Random(seed)
    column, first, second = ("".join(generator.choices("bdgжзλμ运费", k=6)) for _ in range(3))
    rows = f"Load,Lane,Miles,{column},Cost|71,A-B,700,{first},{{}}|71,A-B,700,{second},{{}}"
    for costs, options in (((2000, generator.randrange(-900, 3000)), BY_LOAD), ((2, 4), BY_MILES)):
        with pytest.raises(InvalidInputError, match=f"{first!r}, {second!r} .* value_meaning"):
            read_loads(rows.format(*costs), **options)


@pytest.mark.parametrize(
    ("text", "options", "message"),
    [
        ("Load,Lane,Cost|71,A-B,900|71,A-B,950", BY_LOAD | REPEATED, "different amounts"),
        ("Lane,UOM,Cost|A-B,MI,2.5|C-D,FLAT,875", {}, "'MI'"),
        ("Lane,UOM,Cost,Miles|A-B,MI,2.5,700|C-D,KM,1.5,300", BY_MILES, "'MI', 'KM'"),
        ("Lane,Einheit,Cost|A-B,Tonne,85|C-D,Pauschal,875", {}, "'Tonne', 'Pauschal'"),
        ("Lane,Notes,Cost,Miles|A-B,je Tonne,25,700|C-D,,2,300", BY_MILES, "'je Tonne'"),
        ("Lane,Lage,Cost|A-B,Abgesagt,0|C-D,Geliefert,875", {}, "'Abgesagt'"),
        (
            "Load,Lane,Status,Cost|71,A-B,Void,900|71,A-B,Posted,-900|71,A-B,Posted,950",
            BY_LOAD | declare_meanings("Void=skip"),
            "may reverse",
        ),
        ("Load,Lane,Cost|71,A-B,900", REPEATED, "needs load_column"),
        ("Load,Lane,Note,Cost|71,A-B,,900|71,A-B,Discount,90", BY_LOAD, "may repeat or replace"),
        ("Load,Lane,Cost|AB3XQZ,A-B,1700|MANUAL,A-B,2500|MANUAL,A-B,1200", BY_LOAD, "identify one load"),
        ("Lane,Charge type,Cost|A-B,Haulage,1500|A-B,Floater,520", {}, "'Floater'"),
        ("Lane,Art,Cost|A-B,Maut,90", declare_meanings("Maut=add"), "set load_column"),
        (
            "Load,Lane,Art,Cost|71,A-B,Fracht,900|72,A-B,Maut,90",
            BY_LOAD | declare_meanings("Art:*=add"),
            "partial charge",
        ),
        ("Lane,Status,Cost|A-B,Void,900|A-B,New,950", declare_meanings("Status:*=count"), "'Void'"),
        ("Lane,Basis,Cost|A-B,t,90", declare_meanings("t=per Tons"), "one column 'Tons'"),
        ("Lane,Basis,Tons,Cost|A-B,t,,90", declare_meanings("t=per Tons"), "positive quantity"),
        ("Lane,Cost|A-B,900", declare_meanings("Void=drop"), "is not COLUMN:VALUE=MEANING"),
        ("Lane,Cost|A-B,900", declare_meanings("Void=skip", "VOID=count"), "two meanings"),
    ],
)
def test_unsupported_combination_is_an_error(text, options, message):
    with pytest.raises(InvalidInputError, match=message):
        read_loads(text, **options)


def test_meanings_are_saved_and_a_new_value_extends_them():
    text = "Lane,Status,Cost\nA-B,X,700\nA-B,K,900\n"
    options = ReadOptions(volume_source="rows", value_meaning=("X=skip", "K=count"))
    stored = msgspec.json.encode(parse_file(text.encode(), SPEC, options).options_to_save)
    saved = msgspec.json.decode(stored, type=SavedOptions)
    assert read_loads(text, saved) == [(900, 1)]
    assert read_loads(text, saved, value_meaning="x=count") == [(800, 2)]
    with pytest.raises(InvalidInputError, match="row 4: 'N' in column 'status'"):
        read_loads(text + "A-B,N,1000", saved)
    assert read_loads(text + "A-B,N,1000", saved, value_meaning="N=count") == [(950, 2)]


@pytest.mark.parametrize(
    "name", ["RatePerTruckDay", "RATEPERDAY", "FSCPerMile", "Detention per day", "Maut pro km", "USD/stop"]
)
def test_rate_in_a_header_is_not_added_to_an_amount(name):
    with pytest.raises(InvalidInputError, match="different units"):
        read_loads(f"Lane,Base,{name}|A-B,1800,450", cost_column=("Base", name))


@pytest.mark.parametrize("name", ["TollsPerLoad", "Loading/Unloading", "ShipperLoadFee", "LumperFee"])
def test_amount_in_a_header_is_added(name):
    assert read_loads(f"Lane,Base,{name}|A-B,1800,450", cost_column=("Base", name)) == [(2250, 1)]


def test_cost_merged_over_the_stops_of_a_load_counts_once():
    rows = [["Lane", "Cost", "Stop", "Load"], ["A-B", 900, 1, 71], [None, None, 2, 71], ["A-B", 600, 1, 72]]
    with pytest.raises(InvalidInputError, match="share a merged cost"):
        read_loads(create_workbook([row[:3] for row in rows], ["A2:A3", "B2:B3"]))
    assert read_loads(create_workbook(rows, ["A2:A3", "B2:B3"]), **BY_LOAD, **REPEATED) == [(750, 2)]


def test_zip_codes_from_a_floating_point_column_match():
    text = "origin,destination,cost\n2110.0,60601.00,700\n"
    assert read_costs(text, create_spec("02110-60601")) == {"02110-60601": 700}


def test_five_digit_zip_code_does_not_match_a_three_digit_prefix():
    with pytest.raises(InvalidInputError, match="not in the session's catalog"):
        read_costs("origin,destination,cost\n00606,00901,450\n", create_spec("606-901"))


@pytest.mark.parametrize(
    "formula", ["IF(B2>500,B2*2,900)", "PRODUCT(B2,2)", "ROUNDUP(+B2*2,0)", "IFERROR(ABS(-B2*2),0)"]
)
def test_stale_result_of_a_function_is_an_error(formula):
    data = create_workbook([["Lane", "Miles", "Cost"], ["A-B", 700, 1234]])

    def store_result(value):
        cell = f"<f>{formula}</f><v>{value}</v>".encode()
        return replace_in_workbook(data, "xl/worksheets/sheet1.xml", b"<v>1234</v>", cell)

    assert read_loads(store_result(1400)) == [(1400, 1)]
    with pytest.raises(InvalidInputError, match="stale"):
        read_loads(store_result(1200))
