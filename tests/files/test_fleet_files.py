"""A member's file for a profit session."""

import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import parse_file
from peermean.files.options import ReadOptions
from peermean.files.reports.export import export_tables
from peermean.files.reports.templates import export_template
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.profit.fleet import Fleet, FleetLane
from peermean.statistics.spec import Objective, SessionSpec

LANES = [LaneSpec(name, 1000, 5000) for name in ("CHI-ATL", "ATL-CHI", "ATL-DAL")]
SPEC = SessionSpec("profit", "2027-01", LANES, max_volume=1000, objective=Objective("profit"))
HEADER = "lane,cost,volume,price,elasticity,miles\n"
ROWS = "CHI-ATL,1500.5,40,2200,3,720\nATL-CHI,1400,20,1800,2.5,720\n"
FILE = HEADER + ROWS + "capacity,0.6,35000,,,\nbalance,450,,,,\nbalance ATL,300,,,,\n"
EXPECTED = Fleet(
    [
        FleetLane("CHI-ATL", 1500.5, 40, 2200, 3, 720, "chi", "atl"),
        FleetLane("ATL-CHI", 1400, 20, 1800, 2.5, 720, "atl", "chi"),
    ],
    35000,
    0.6,
    {"chi": 450, "atl": 300},
)
EUROPEAN_FILE = """Fleet plan;;;;;
Lane;Price;Cost;Volume;Elasticity;Miles
Capacity;;0,60;35.000;;
chi - atl;2.200,00;1.500,50;40;-3;720
;;;;;
ATL-DAL;;;;;
ATL-CHI;1.800,00;1.400,00;20;-2,5;720
Balance: ATL;;300;;;
BALANCE;;450;;;
"""
WITH_MARKETS = (
    "lane,cost,volume,price,elasticity,origin,destination\nCHI-ATL,1500,40,2200,3,Chicago,Atlanta\n"
)
WITH_CURRENCIES = (
    "lane,currency,cost,volume,price,elasticity\nCHI-ATL,USD,1500,40,2200,3\nATL-CHI,CAD,1400,20,1800,3\n"
)


def read_fleet(data, **options):
    data = data.encode() if isinstance(data, str) else data
    return Fleet.from_bytes(parse_file(data, SPEC, ReadOptions(**options)).submission.fleet)


def create_workbook():
    rows = [line.split(",") for line in FILE.splitlines()]
    table = [rows[0], *([row[0], *(float(cell) if cell else None for cell in row[1:])] for row in rows[1:])]
    return export_tables({"Fleet": table}, "xlsx")


@pytest.mark.parametrize(
    "data", [FILE, EUROPEAN_FILE.encode("utf-16"), create_workbook()], ids=["csv", "utf-16", "xlsx"]
)
def test_saved_forms_give_one_fleet(data):
    assert read_fleet(data) == EXPECTED


@pytest.mark.parametrize("filler", ["0", "-", "N/A"])
def test_filler_in_an_unused_cell_counts_as_empty(filler):
    rows = (
        "capacity,0.6,35000,_,_,_\nbalance,450,_,_,_,_\nBalance (ATL),300,_,_,_,_\nATL-DAL,900,0,1100,3,780\n"
    )
    assert read_fleet(HEADER + ROWS + rows.replace("_", filler)) == EXPECTED


def test_filled_template_is_read():
    template = export_template(SPEC).decode().replace("CHI-ATL,,,,,", "CHI-ATL,1500,40,2200,3,720")
    assert [lane.lane for lane in read_fleet(template).lanes] == ["CHI-ATL"]


def test_skipped_lane_counts_only_toward_the_linked_costs():
    options, data = ReadOptions(unknown_lanes="skip"), (FILE + "CHI-NYC,1500,40,2200,3,800\n").encode()
    submission, without = (parse_file(item, SPEC, options).submission for item in (data, FILE.encode()))
    assert submission.present.tolist() == [True, True, False]
    assert submission.costs[0] > without.costs[0]


def test_only_the_first_ranges_reject_a_price():
    data = FILE.replace("2200", "22000").encode()
    with pytest.raises(InvalidInputError, match="row 2: lane 'CHI-ATL': price 22000"):
        parse_file(data, SPEC)
    assert parse_file(data, SPEC, ranges=SPEC.catalog.bounds).submission.present[0]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("lane,cost,volume\nCHI-ATL,1500,40\n", "no header row has the columns"),
        (HEADER, "no lane of the session"),
        (FILE + "CHI-ATL,1500,40,2200,3,720\n", "row 7: lane 'CHI-ATL' has an earlier row"),
        (FILE + "ATL-DAL,1500,40,,3,720\n", "row 7: lane 'ATL-DAL': price is empty"),
        (FILE + "ATL-DAL,1500,40,2000,0,720\n", "row 7: lane 'ATL-DAL': elasticity is 0"),
        (FILE + "ATL-DAL,1500,40,2000,3,\n", "lane 'ATL-DAL': miles is empty"),
        (FILE + "ATL-DAL,x,40,2000,3,700\n", "row 7: cost 'x' is not a number"),
        (FILE + "Total,2900,60,,,\n", "row 7: lane 'Total' is not in the catalog"),
        (FILE + "capacity,1,30000,,,\n", "row 7: expected one row 'capacity'"),
        (FILE + "balance NYC,1,,,,\n", "market 'nyc' has a balance cost, but none of the lanes"),
        (FILE.replace("450", "-450"), "balance cost of market 'chi' is -450"),
        (FILE.replace("0.6,35000", ",35000"), "row 4: expected one row 'capacity'"),
        (HEADER + ROWS + "capacity,,,,,35000\n", "row 4: expected one row 'capacity'"),
        (FILE + "backhaul,450,,,,\n", "row 7: .* is named 'capacity', 'balance' or"),
        (FILE.replace("1500.5", "2.08"), "row 2: .* per load, not per mile"),
        (WITH_MARKETS + "balance,450,,,,Atlanta,\n", "row 3: .* as in 'balance ATL'"),
        (WITH_MARKETS + "ATL-CHI,1400,20,1800,3,,\nbalance,450,,,,,\n", "'ATL-CHI': origin and destination"),
        (WITH_CURRENCIES, "row 3: cost '1400' has currency CAD"),
        (FILE.replace("miles", "length"), "add up to 60 loads, because no column is named miles"),
    ],
)
def test_bad_file_names_its_cause(text, message):
    with pytest.raises(InvalidInputError, match=message):
        read_fleet(text)


def test_option_that_would_be_ignored_is_rejected():
    with pytest.raises(InvalidInputError, match="duplicates does not apply"):
        read_fleet(FILE, duplicates="mean")
