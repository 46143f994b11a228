"""Hidden cells, several worksheets, stacked tables, two header rows, matrices and other file formats."""

import io
import re
import zipfile
from datetime import date

import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import parse_file
from peermean.files.options import ReadOptions
from peermean.statistics.catalog import LaneSpec
from tests.files.support import (
    SPEC,
    build_workbook,
    create_spec,
    create_workbook,
    preview_file,
    read_costs,
    replace_in_workbook,
    save_workbook,
)

HEADER, SEATTLE, DENVER = ["Lane", "Cost"], ["SEA-PDX", 1412.5], ["DEN-SLC", 880]
EXPECTED_COSTS = {"SEA-PDX": 1412.5, "DEN-SLC": 880}


def create_sheets(**sheets):
    return save_workbook(build_workbook(**sheets))


def test_hidden_row_needs_a_rule_only_if_it_would_count():
    workbook = build_workbook(Rates=[[*HEADER, "Trailer"], [*SEATTLE, "Dry"], [*DENVER, "Tank"]])
    workbook["Rates"].row_dimensions[3].hidden = True
    data = save_workbook(workbook)
    with pytest.raises(InvalidInputError, match=r"^row 3: hidden or filtered out"):
        read_costs(data)
    assert read_costs(data, hidden_cells="keep") == EXPECTED_COSTS
    assert read_costs(data, filter_column="Trailer", filter_value="Dry") == {"SEA-PDX": 1412.5}
    preview = preview_file(data, hidden_cells="skip")
    assert (len(preview.lanes), preview.skipped_rows[0].reason) == (1, "a hidden row")


def test_hidden_cost_column_is_read_only_on_request():
    workbook = build_workbook(Rates=[["Lane", "Note", "Cost", "New"], ["SEA-PDX", "x", 1300, 1412.5]])
    workbook["Rates"].column_dimensions.group("B", "C", hidden=True)
    data = save_workbook(workbook)
    for rule in ("error", "skip"):
        with pytest.raises(InvalidInputError, match="column 'cost' is hidden"):
            read_costs(data, hidden_cells=rule)
    assert read_costs(data, cost_column="New") == {"SEA-PDX": 1412.5}
    assert read_costs(data, hidden_cells="keep") == {"SEA-PDX": 1300}


def test_formula_result_of_zero_counts_only_in_a_calculated_workbook():
    data = create_workbook([HEADER, ["SEA-PDX", 0]])
    data = replace_in_workbook(data, "xl/worksheets/sheet1.xml", b't="n"><v>0', b't="n"><f>C2+D2</f><v>0')
    calculation = re.search(b"<calcPr.*?>", zipfile.ZipFile(io.BytesIO(data)).read("xl/workbook.xml"))[0]
    for exported in (data, replace_in_workbook(data, "xl/workbook.xml", calculation, b"")):
        with pytest.raises(InvalidInputError, match=r"row 2, .* is a formula without a calculated result"):
            read_costs(exported)
    assert read_costs(replace_in_workbook(data, "xl/workbook.xml", b'fullCalcOnLoad="1"', b"")) == {
        "SEA-PDX": 0
    }


@pytest.mark.parametrize(
    "second_rows", [[HEADER, DENVER], [HEADER[::-1], DENVER[::-1]], [DENVER], [["Page 2"], DENVER]]
)
def test_second_worksheet_is_read_if_named_and_never_dropped_silently(second_rows):
    data = create_sheets(West=[HEADER, SEATTLE], Mountain=second_rows)
    with pytest.raises(InvalidInputError, match=r"'Mountain'.* set sheet, once for each"):
        read_costs(data)
    assert read_costs(data, sheet=("Mountain", "West")) == EXPECTED_COSTS
    assert read_costs(data, sheet="West") == {"SEA-PDX": 1412.5}


def test_worksheet_with_another_header_is_an_error_if_it_has_further_costs():
    other_sheets = {
        "Distances": [["Lane", "Miles"], ["DEN-SLC", 520]],
        "Pivot": [["Row Labels", "Average of Cost"], SEATTLE],
    }
    assert read_costs(create_sheets(West=[HEADER, SEATTLE], **other_sheets)) == {"SEA-PDX": 1412.5}
    with pytest.raises(InvalidInputError, match=r"sheet 'Distances', row 1 .* header of a second table"):
        read_costs(create_sheets(West=[HEADER, SEATTLE], **other_sheets), sheet=("West", "Distances"))
    with pytest.raises(InvalidInputError, match="sheet 'Mountain' has a lane and an amount in row 2"):
        read_costs(create_sheets(West=[HEADER, SEATTLE], Mountain=[["Lane", "Rate"], DENVER]))


def test_messages_and_report_name_the_worksheet():
    data = create_sheets(A=[HEADER, SEATTLE], B=[HEADER, SEATTLE, ["Total", 1412.5]])
    with pytest.raises(InvalidInputError, match=r"rows 2 of sheet 'A', 2 of sheet 'B', .* duplicate lane"):
        read_costs(data, sheet=("A", "B"))
    [skipped] = preview_file(data, sheet=("A", "B"), duplicates="mean").skipped_rows
    assert (skipped.sheet, skipped.row) == ("B", 3)


@pytest.mark.parametrize("unknown_lanes", ["error", "skip"])
@pytest.mark.parametrize(
    "second_table",
    [
        "lane,cost,miles\nDEN-SLC,880,520",
        "lane,cost,\nDEN-SLC,880,",
        "cost,miles,lane\n880,520,DEN-SLC",
        "route,rate,distance\nDEN-SLC,880,520",
        "lane,2027,2026\nDEN-SLC,880,850",
        "lane,miles,cost (CAD)\nDEN-SLC,520,880",
    ],
)
def test_second_table_with_other_columns_is_an_error(second_table, unknown_lanes):
    with pytest.raises(InvalidInputError, match=r"row 4 \(.*\) is the header of a second table"):
        read_costs(f"lane,miles,cost\nSEA-PDX,174,1412.5\n\n{second_table}\n", unknown_lanes=unknown_lanes)


def test_second_table_without_lanes_is_skipped():
    assert read_costs("lane,cost\nSEA-PDX,700\nContact,Office\nSales,Tacoma\n") == {"SEA-PDX": 700}


def test_two_header_rows_name_city_and_state():
    rows = [
        ["Cost", "Origin", None, "Destination"],
        [None, "State", "City", "State", "City"],
        [900, "OR", "Bend", "ID", "Boise"],
    ]
    text = "Cost,Origin,,Destination,\n,State,City,State,City\n900,OR,Bend,ID,Boise\n"
    for data in (text, create_workbook(rows, ["A1:A2", "B1:C1", "D1:E1"])):
        assert read_costs(data, create_spec("Bend, OR-Boise, ID")) == {"Bend, OR-Boise, ID": 900}


def test_group_name_selects_the_cost_below_it():
    header = "Lane,Dry,,Tank,\n,Loads,Cost,Loads,Cost\n"
    text = f"{header}SEA-PDX,31,1412.5,4,2000\n{header}DEN-SLC,12,880,9,1500\n"
    assert read_costs(text, cost_column="Dry") == read_costs(text, cost_column="Dry Cost") == EXPECTED_COSTS
    with pytest.raises(InvalidInputError, match=r"more than once \('dry cost', 'tank cost'\)"):
        read_costs(text)
    with pytest.raises(InvalidInputError, match=r"more than once \('dry loads', 'dry rate'\)"):
        read_costs(text.replace("Cost", "Rate"), cost_column="Dry")
    with pytest.raises(InvalidInputError, match=r"row 4 .* header of a second table"):
        read_costs(text.replace("Dry,,Tank", "Tank,,Dry", 1), cost_column="Dry")


@pytest.mark.parametrize(
    ("code", "column"),
    [
        ("mmm-yy", "Mar-27"),
        ("[$-409]mmmm\\ yyyy;@", "March 2027"),
        ("mm-dd-yy", "3/1/2027"),
        ("mmm-yy", "2027-03-01 00:00:00"),
    ],
)
def test_date_header_is_named_as_displayed_and_not_reused_in_the_next_period(code, column):
    data = create_workbook([["Lane", date(2027, 3, 1), date(2027, 4, 1)], [*SEATTLE, 1500]], B1=code, C1=code)
    saved = parse_file(data, SPEC, ReadOptions(cost_column=column)).options_to_save
    assert read_costs(data, saved=saved) == {"SEA-PDX": 1412.5}
    with pytest.raises(InvalidInputError, match=f"read column '{column}'; set cost_column"):
        read_costs(data, create_spec(period="2027-04"), saved=saved)


@pytest.mark.parametrize("column", ["Cost 2027", "Market rate"])
def test_saved_cost_column_carries_over_unless_it_names_another_period(column):
    data = f"lane,{column}\nSEA-PDX,700\n".encode()
    saved = parse_file(data, SPEC, ReadOptions(cost_column=column)).options_to_save
    assert read_costs(data, create_spec(period="2027-04"), saved=saved) == {"SEA-PDX": 700}


@pytest.mark.parametrize(
    "data",
    [
        "From/To,PDX,SLC,SEA\nSEA,1412.5,,0\nDEN,-,880,\n",
        "SLC,Remarks,PDX,Origin\n,new,1412.5,SEA\nSLC,Remarks,PDX,Origin\n880,,,DEN\n",
        "Rates\n;SEA;DEN\nPDX;1412,50;\nSLC;;880\n",
        "Origin,PDX,SLC,Grand Total\nSEA,1412.5,,1412.5\nDEN,,880,880\nGrand Total,1412.5,880,2292.5\n",
        create_workbook(
            [["Rates"], [None, None, "PDX", "SLC"], [None, "SEA", 1412.5], [None, "DEN", None, 880]]
        ),
    ],
    ids=["origin rows", "remarks and pages", "destination rows", "pivot table", "xlsx"],
)
def test_matrix_of_origins_by_destinations(data):
    assert read_costs(data, value_meaning="cost=count") == EXPECTED_COSTS


def test_matrix_with_both_directions_needs_its_orientation():
    spec, text = create_spec("SEA-PDX", "PDX-SEA"), ",SEA,PDX\nSEA,,$700\nPDX,$500,\n"
    with pytest.raises(InvalidInputError, match="may be origins or destinations"):
        read_costs(text, spec)
    assert read_costs("Origin" + text, spec) == {"SEA-PDX": 700, "PDX-SEA": 500}
    assert read_costs("Destination" + text, spec) == {"SEA-PDX": 500, "PDX-SEA": 700}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (",PDX,SLC\nSEA,700,\n,SLC,PDX\nDEN,,1900\n", "row 3 may be the header of a second matrix"),
        ("Miles,PDX\nSEA,174\n", "has 'Miles' in its title"),
        ("Origin,PDX,SLC\nSEA,1,412.5,\n", "row 2: the header has 3 fields"),
        ("Origin,PDX,SLC\nSEA,$700,$900\n", "lane 'SEA-SLC'.* not in the session's catalog"),
        ("O,D,Rate\nSEA,PDX,700\nSEA,PDX,800\n", "no header row has the column"),
    ],
)
def test_matrix_error_names_the_cause(text, message):
    with pytest.raises(InvalidInputError, match=message):
        read_costs(text)


def test_strict_open_xml_workbook():
    stream = io.BytesIO()
    with (
        zipfile.ZipFile(io.BytesIO(create_workbook([HEADER, SEATTLE, DENVER]))) as source,
        zipfile.ZipFile(stream, "w") as destination,
    ):
        for name in source.namelist():
            content = source.read(name)
            for schema in (b"spreadsheetml", b"officeDocument"):
                content = content.replace(
                    b"schemas.openxmlformats.org/%s/2006" % schema, b"purl.oclc.org/ooxml/" + schema
                )
            destination.writestr(name, content)
    assert read_costs(stream.getvalue()) == EXPECTED_COSTS


@pytest.mark.parametrize(
    "text", ["\n<HTML><table><tr><td>lane", '<?xml version="1.0"?><Workbook/>', "MIME-Version: 1.0"]
)
def test_markup_saved_as_xls_is_named(text):
    with pytest.raises(InvalidInputError, match="the file is HTML or XML"):
        read_costs(text)


def create_formula_workbook(formula, result, calculation):
    data = create_workbook([["Lane", "Base", "Extra", "Cost"], ["SEA-PDX", 1200, 212.5, 7]])
    data = replace_in_workbook(
        data, "xl/worksheets/sheet1.xml", b"<v>7", f"<f>{formula}</f><v>{result}".encode()
    )
    return replace_in_workbook(data, "xl/workbook.xml", b'fullCalcOnLoad="1"', calculation)


@pytest.mark.parametrize(
    "calculation", [b'fullCalcOnLoad="1"', b'calcMode="manual" calcOnSave="0"', b'calcCompleted="0"']
)
@pytest.mark.parametrize(
    "formula", ["B2+$C2", "SUM(B2:C2,E2)", "ROUND(B2*(1+C2/B2),2)", "MAX(B2+C2,MIN(B2:C2))"]
)
def test_stale_formula_result_is_an_error(formula, calculation):
    assert read_costs(create_formula_workbook(formula, 1412.5, calculation)) == {"SEA-PDX": 1412.5}
    with pytest.raises(InvalidInputError, match=r"row 2, .* or with a stale one"):
        read_costs(create_formula_workbook(formula, 1410, calculation))


@pytest.mark.parametrize(
    "formula", ["B2*C1", "Fuel!B2", "B2*10%", "SQRT(B2)", "A2+B2", "B2/0", "B2*rate", "SUM(B:C)", "B2^2"]
)
def test_result_that_cannot_be_confirmed_needs_a_calculated_workbook(formula):
    with pytest.raises(InvalidInputError, match="or with a stale one"):
        read_costs(create_formula_workbook(formula, 1410, b'fullCalcOnLoad="1"'))
    assert read_costs(create_formula_workbook(formula, 1410, b'calcMode="auto"')) == {"SEA-PDX": 1410}


def test_matrix_without_a_sign_of_money_is_an_error():
    symmetric = "Origin,SEA,PDX,DEN\nSEA,0,174,1316\nPDX,174,0,1242\nDEN,1316,1242,0\n"
    for text in (symmetric, symmetric.replace("PDX,174", "PDX,190")):
        with pytest.raises(InvalidInputError, match="may hold distances"):
            read_costs(text, unknown_lanes="skip")
    for text in (
        "Costs\n" + symmetric,
        symmetric.replace("1316", "$1316"),
        symmetric.replace("1242", "1242.50"),
    ):
        assert read_costs(text, unknown_lanes="skip") == {"SEA-PDX": 174}


@pytest.mark.parametrize("miles", [174.0, 474.0])
def test_matrix_is_not_compared_with_the_distances_of_the_catalog(miles):
    spec = create_spec(lanes=[LaneSpec("SEA-PDX", 0, 9000, {"Miles": miles})])
    with pytest.raises(InvalidInputError, match="'cost=count'"):
        read_costs(",SEA\nPDX,174\n", spec)
    assert read_costs(",SEA\nPDX,174\n", spec, value_meaning="cost=count") == {"SEA-PDX": 174}
