"""No row with a lane and an amount is dropped or attributed to another lane, column or direction."""

import pytest

from peermean.errors import InvalidInputError
from tests.files.support import (
    build_workbook,
    create_spec,
    create_workbook,
    preview_file,
    read_costs,
    save_workbook,
)

TWO_WAY_SPEC = create_spec("SEA-PDX", "PDX-SEA")
MATRIX_ROWS = "SEA,,700\nPDX,500,\n"
FIRST_SHEET = [["Lane", "Cost"], ["SEA-PDX", 700]]


@pytest.mark.parametrize(
    ("header", "expected"),
    [
        (",Cost,Cost\nDestination,SEA,PDX\nOrigin,,\n", 700),
        ("origin_city,SEA,PDX\ndest_city,,\n", 500),
        ("To:,SEA,PDX\nFrom:,,\n", 700),
        ('"      To\nFrom",SEA,PDX\n', 700),
    ],
)
def test_axis_directly_above_the_row_names_decides_the_orientation(header, expected):
    assert read_costs(header + MATRIX_ROWS, TWO_WAY_SPEC, value_meaning="cost=count")["SEA-PDX"] == expected


@pytest.mark.parametrize(
    "header",
    ["To/From,SEA,PDX\n", '"From\nTo",SEA,PDX\n', "To →,SEA,PDX\n", "Destination,SEA,PDX\nPickup,,\n"],
)
def test_corner_that_may_name_the_columns_is_ambiguous(header):
    with pytest.raises(InvalidInputError, match="may be origins or destinations"):
        read_costs(header + MATRIX_ROWS, TWO_WAY_SPEC)


@pytest.mark.parametrize("upper_row", [",,Dry,,,Tank,", "Route,,Dry,,,Tank,"])
def test_centered_group_name_is_ambiguous(upper_row):
    text = f"{upper_row}\nLane,Cost,Miles,Loads,Cost,Miles,Loads\nSEA-PDX,700,174,3,900,174,1\n"
    with pytest.raises(InvalidInputError, match="may belong to another group"):
        read_costs(text, cost_column="Dry")


def test_every_requested_column_may_be_subdivided():
    text = "Lane,Base,Extras,\n,,Fuel,Tolls\nSEA-PDX,700,100,20\n"
    with pytest.raises(InvalidInputError, match="column 'Extras' more than once"):
        read_costs(text, cost_column=("Base", "Extras"))
    assert read_costs(text, cost_column=("Base", "Fuel", "Tolls")) == {"SEA-PDX": 820}


@pytest.mark.parametrize("names", ["Q1,Q2", "2026,2027"])
def test_periods_subdivide_a_column(names):
    text = f"Lane,Cost,\n,{names}\nSEA-PDX,700,800\n"
    assert read_costs(text, cost_column=f"Cost {names.split(',')[1]}") == {"SEA-PDX": 800}


def test_row_with_only_a_second_cost_is_an_error():
    with pytest.raises(InvalidInputError, match=r"row 3, .* lane is empty"):
        read_costs("lane,base,extra\nSEA-PDX,700,100\n,,20\n", cost_column=("base", "extra"))


@pytest.mark.parametrize(
    ("title", "rows"),
    [
        ("South", [["Lane", "All-in USD"], ["DEN-SLC", 880]]),
        ("February", [["Lane", "Rate"], ["SEA-PDX", 750]]),
        ("South", [["DEN", "Monday", "SLC", 880]]),
        ("South", [["SLC", "DEN", 880]]),
        ("South", [["DEN to SLC", 880]]),
        ("South", [["Origin", "SLC"], ["DEN", 880]]),
        ("DEN", [["SLC", 880]]),
        ("South", [["Remark"]] * 300 + [["DEN-SLC", 880]]),
    ],
)
def test_further_sheet_in_any_layout_is_an_error(title, rows):
    data = save_workbook(build_workbook(North=FIRST_SHEET, **{title: rows}))
    with pytest.raises(InvalidInputError, match=f"sheet '{title}' has a lane and an amount"):
        read_costs(data)
    assert read_costs(data, sheet="North") == {"SEA-PDX": 700}


def test_further_sheet_with_commas_in_its_places_is_an_error():
    first_sheet = [["Origin", "Destination", "Cost"], ["Bend, OR", "Boise, ID", 700]]
    data = save_workbook(build_workbook(A=first_sheet, B=[["Reno, NV", "Boise, ID", 880]]))
    with pytest.raises(InvalidInputError, match="sheet 'B' has a lane and an amount"):
        read_costs(data, create_spec("Bend, OR-Boise, ID", "Reno, NV-Boise, ID"))


def test_skipped_sheets_and_titles_are_reported():
    workbook = build_workbook(
        North=[["Year", 2027], *FIRST_SHEET],
        Summary=[["Route", "Spend"], ["SEA-PDX", 700]],
        Network=[["Lane", "Miles"], ["DEN-SLC", 520]],
        Contacts=[["Sales", 5550100]],
    )
    assert [(row.sheet, row.reason) for row in preview_file(save_workbook(workbook)).skipped_rows] == [
        (None, "above the header, and without a catalog lane"),
        ("Contacts", "a worksheet without amounts for catalog lanes"),
        ("Network", "a worksheet with other quantities than costs"),
        ("Summary", "a worksheet that summarizes the costs"),
    ]


@pytest.mark.parametrize(
    "data",
    [
        "DEN-SLC,880\nlane,cost\nSEA-PDX,700\n",
        "DEN-SLC,880\n\nOrigin,PDX\nSEA,700.50\n",
        create_workbook([["Lane", "Rate"], ["DEN-SLC", 880], [], *FIRST_SHEET]),
    ],
    ids=["sorted", "above a matrix", "first table"],
)
def test_cost_above_the_header_is_an_error(data):
    with pytest.raises(InvalidInputError, match="has a lane and an amount, but is above the header"):
        read_costs(data)


@pytest.mark.parametrize(
    "text",
    [
        'lane,cost,note\nSEA-PDX,700,"\nDEN-SLC,880,"\n',
        'lane,item,cost\nSEA-PDX,"Hot,700\nBOI-GEG,Pipe 6",880\n',
        'lane,item,cost\nSEA-PDX,"Hot,\nDEN-SLC,Pipe 6",880\n',
        'lane,cost,"note\nSEA-PDX,700,6"\nDEN-SLC,880,\n',
    ],
)
def test_rows_between_stray_quotes_are_an_error(text):
    with pytest.raises(InvalidInputError, match="a quoted field spans 2 lines"):
        read_costs(text)


def test_address_on_several_lines_is_one_field():
    text = 'lane,address,cost\nSEA-PDX,"Acme, Inc\nSeattle, WA, 98101",700\n'
    assert read_costs(text) == {"SEA-PDX": 700}


@pytest.mark.parametrize(
    ("rows", "load_column"),
    [
        ("1,Tank,SEA-PDX,900\n2,Dry,SEA-PDX,700\n3,,DEN-SLC,880\n", None),
        ("1,Dry,SEA-PDX,900\n2,Dry,DEN-SLC,700\n2,,DEN-SLC,180\n", "load"),
    ],
)
def test_empty_filter_cell_that_continues_a_value_is_an_error(rows, load_column):
    with pytest.raises(InvalidInputError, match="row 4: filter_column 'trailer' is empty"):
        read_costs(
            f"load,trailer,lane,cost\n{rows}",
            filter_column="trailer",
            filter_value="Dry",
            load_column=load_column,
        )


def test_empty_cell_of_a_flag_excludes_its_row():
    text = "use,lane,cost\nx,SEA-PDX,700\n,DEN-SLC,880\nx,HOU-MSY,900\n"
    assert read_costs(text, filter_column="use", filter_value="x") == {"SEA-PDX": 700, "HOU-MSY": 900}
