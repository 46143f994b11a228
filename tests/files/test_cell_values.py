"""Formulas, display formats, currencies and dates give the value that the member saw, or an error."""

from datetime import date

import pytest

from peermean.errors import InvalidInputError
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import Objective
from tests.files.support import (
    build_workbook,
    create_spec,
    create_workbook,
    read_costs,
    replace_in_workbook,
    save_workbook,
)

ROWS = [["lane", "cost"], ["SEA-PDX", 700], ["DEN-SLC", 7]]
SHEET = "xl/worksheets/sheet1.xml"


def test_text_formula_without_a_result_is_an_error():
    def create_data(value_element):
        return replace_in_workbook(
            create_workbook(ROWS), SHEET, b't="n"><v>7</v>', b't="str"><f>C3</f>' + value_element
        )

    with pytest.raises(InvalidInputError, match="formula without a calculated result"):
        read_costs(create_data(b""))
    assert read_costs(create_data(b"<v></v>")) == {"SEA-PDX": 700}


@pytest.mark.parametrize("row", [["DEN-SLC", 880, "=C2"], ["=D3", 880, "Dry"]])
def test_lane_or_filter_formula_without_a_result_is_an_error(row):
    data = create_workbook([["lane", "cost", "trailer"], ["SEA-PDX", 700, "Dry"], row])
    with pytest.raises(InvalidInputError, match=r"row 3: .* formula without a calculated result"):
        read_costs(data, filter_column="trailer", filter_value="Dry", unknown_lanes="skip")


def test_stale_result_of_any_function_does_not_count():
    data = create_workbook([["lane", "base", "cost"], ["SEA-PDX", 800, 7]])
    try:
        costs = read_costs(replace_in_workbook(data, SHEET, b"<v>7<", b"<f>IF(B2,B2,0)</f><v>1000<"))
    except InvalidInputError:
        costs = {}
    assert costs != {"SEA-PDX": 1000}


def test_result_that_contradicts_a_parameter_above_is_an_error():
    def create_data(factor):
        data = create_workbook([["Factor", factor], ["lane", "base", "cost"], ["SEA-PDX", 800, 7]])
        return replace_in_workbook(data, SHEET, b"<v>7<", b"<f>B3*$B$1</f><v>1000<")

    with pytest.raises(InvalidInputError, match="or with a stale one"):
        read_costs(create_data(1.5))
    assert read_costs(create_data(1.25)) == {"SEA-PDX": 1000}


@pytest.mark.parametrize("code", ['0.00;-0.00;"\u2013"', '[=0]"-";0.00', "0.00;-0.00;"])
def test_zero_that_is_not_displayed_as_a_number_is_no_cost(code):
    assert read_costs(create_workbook([*ROWS[:2], ["DEN-SLC", 0]], B3=code)) == {"SEA-PDX": 700}


def test_dash_among_the_points_of_a_curve_is_an_error():
    spec = create_spec(objective=Objective("curve", max_slope=10))
    text = "lane,price,cost\nSEA-PDX,500,900\nSEA-PDX,1500,$-\nSEA-PDX,3000,700\nDEN-SLC,500,-\n"
    with pytest.raises(InvalidInputError, match=r"row 3, .* may stand for 0"):
        read_costs(text, spec)
    assert read_costs(text.replace("$-", "0"), spec) == {"SEA-PDX": 1500}


def test_failed_lookup_is_no_zero():
    with pytest.raises(InvalidInputError, match="fuel '#N/A' is not a number"):
        read_costs("lane,base,fuel\nSEA-PDX,700,#N/A\n", cost_column=("base", "fuel"))


@pytest.mark.parametrize(
    ("data", "options"),
    [
        ("lane,CurrencyCode,cost\nSEA-PDX,USD,700\nDEN-SLC,CAD,880\n", {}),
        ("billed in,lane,cost\nUSD,SEA-PDX,700\nCAD,DEN-SLC,880\n", {}),
        ("lane,base (USD),fuel (CAD)\nSEA-PDX,700,90\n", {"cost_column": ("base", "fuel")}),
        (create_workbook(ROWS, B2="0 [$kr-41D]", B3="0 [$kr.-406]"), {}),
        (
            save_workbook(
                build_workbook(A=[["lane", "cost (USD)"], ROWS[1]], B=[["lane", "cost (CAD)"], ROWS[2]])
            ),
            {"sheet": ("A", "B")},
        ),
    ],
    ids=["camel case", "any name", "two columns", "formats", "two sheets"],
)
def test_two_currencies_are_an_error(data, options):
    with pytest.raises(InvalidInputError, match="has currency"):
        read_costs(data, **options)


@pytest.mark.parametrize(
    ("part_name", "old", "new"),
    [
        ("xl/styles.xml", b"<fill>", b"<fill/><fill>"),
        ("xl/styles.xml", b'<family val="2"', b'<family val="34"'),
        (
            "xl/workbook.xml",
            b"</sheets>",
            b'</sheets><definedNames><definedName name="_xlnm.Print_Titles" localSheetId="0">#N/A'
            b"</definedName></definedNames>",
        ),
        (SHEET, b">cost<", b">cost_x000D_\n(USD)<"),
    ],
    ids=["fill", "font", "print titles", "escaped return"],
)
def test_workbook_details_do_not_affect_the_costs(part_name, old, new):
    data = replace_in_workbook(create_workbook(ROWS[:2]), "xl/workbook.xml", b"<definedNames", b"<unused")
    assert read_costs(replace_in_workbook(data, part_name, old, new)) == {"SEA-PDX": 700}


def test_byte_order_marks_and_capitals_do_not_matter():
    text = "\ufeffLane,Cost\nSEA-PDX,2.615\n\ufeffLane,Cost\nDEN-SLC,1.707\n"
    assert read_costs(text, create_spec(decimals=3)) == {"SEA-PDX": 2.615, "DEN-SLC": 1.707}


def test_template_minimum_is_no_digit_group():
    spec = create_spec(lanes=(LaneSpec("SEA-PDX", 100, 1000000),))
    assert read_costs("lane,cost,min,max\nSEA-PDX,950,100.00,1000000.00\n", spec) == {"SEA-PDX": 950}


def test_cents_in_an_unused_column_are_ambiguous():
    text = "lane,cost,miles\nSEA-PDX,700,25\nDEN-SLC,880,5\n"
    with pytest.raises(InvalidInputError, match="may be one cost with a decimal comma"):
        read_costs(text)
    assert read_costs(text, decimal_separator=".") == {"SEA-PDX": 700, "DEN-SLC": 880}


def test_nearly_symmetric_matrix_may_hold_distances():
    text = "Origin,SEA,PDX,DEN\nSEA,,174,1316\nPDX,175,,1242\nDEN,1319,1240,\n"
    with pytest.raises(InvalidInputError, match="may hold distances"):
        read_costs(text, unknown_lanes="skip")


@pytest.mark.parametrize("text", ["3/14/27 0800", "14-MAR-27 08.00.00.000000 AM", "20270314 08:00"])
def test_time_of_day_is_ignored(text):
    assert read_costs(f"lane,cost,day\nSEA-PDX,700,{text}\n", date_column="day") == {"SEA-PDX": 700}


@pytest.mark.parametrize(
    ("cells", "message"),
    [
        ([date(2027, 5, 3), "19/03/2027"], "day and month swapped"),
        (["27-03-05", "27-03-27"], "may start with its year"),
    ],
)
def test_dates_with_another_reading_are_an_error(cells, message):
    data = create_workbook([["lane", "cost", "day"], ["SEA-PDX", 700, cells[0]], ["DEN-SLC", 880, cells[1]]])
    with pytest.raises(InvalidInputError, match=message):
        read_costs(data, date_column="day")


@pytest.mark.parametrize("bound", [{"date_from": "2027-03-10"}, {"date_to": "2027-03-25"}])
def test_each_end_of_the_date_range_defaults_to_the_period(bound):
    text = "lane,cost,day\nHOU-MSY,900,2026-04-20\nSEA-PDX,700,2027-03-20\nDEN-SLC,880,2027-04-20\n"
    assert read_costs(text, date_column="day", **bound) == {"SEA-PDX": 700}
    with pytest.raises(InvalidInputError, match="set both date_from and date_to"):
        read_costs(text, date_column="day", date_from="2027-04-01")
