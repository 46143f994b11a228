"""The workbook of a member's position."""

import io

import openpyxl
from msgspec.structs import replace

from peermean.files.reports.comparisons import ComparedLane, ComparedPeriod, Comparison
from peermean.files.reports.positions import Position, count_history_periods, export_position

FORMULA_LANE = "=HYPERLINK(1)"
PERIOD = ComparedPeriod("00", "2027-02", "2027-01", "", [], "USD")
OWN_LANE = ComparedLane(
    "2027-02",
    FORMULA_LANE,
    12,
    benchmark=1000.0,
    margin=25.0,
    benchmark_per_unit=2.0,
    change_percent=1.5,
    own_cost=1100.0,
    own_cost_per_unit=2.2,
    difference=100.0,
    difference_percent=10.0,
)
WITHHELD_LANE = ComparedLane("2027-02", "DAL-LAX", 2, withheld_reason="too_few_contributors")
COMPARISON = Comparison("van", "mean", "miles", True, [PERIOD], [WITHHELD_LANE, OWN_LANE])


def load_workbook(position):
    return openpyxl.load_workbook(io.BytesIO(export_position(position)))


def test_own_lanes_come_first_in_plain_columns():
    workbook = load_workbook(Position(COMPARISON, None, 2, "fuel"))
    assert workbook.sheetnames == ["Your lanes", "Other lanes", "Notes"]
    assert dict(zip(*workbook["Your lanes"].values, strict=True)) == {
        "Lane": FORMULA_LANE,
        "Your cost": 1100,
        "Market": 1000,
        "Difference": 100,
        "Difference (%)": 10,
        "Your cost per mile": 2.2,
        "Market per mile": 2,
        "Market change (%)": 1.5,
        "Members": 12,
        "Currency": "USD",
    }
    assert workbook["Your lanes"]["A2"].data_type == "s"
    assert workbook["Your lanes"]["B2"].number_format == "#,##0.00"
    assert list(workbook["Other lanes"].values)[1] == (
        "DAL-LAX",
        None,
        2,
        "USD",
        "Withheld: too few contributors",
    )
    assert ("Costs include: fuel",) in workbook["Notes"].values


def test_bounds_are_added_on_request_and_the_margin_is_explained():
    result_lanes = [
        {"lane": "DAL-LAX", "margin": None, "lower": None},
        {"lane": FORMULA_LANE, "margin": 25.0, "lower": 900.0},
    ]
    workbook = load_workbook(Position(COMPARISON, None, 0, None, result_lanes))
    assert [row[-2:] for row in workbook["Your lanes"].values] == [("Margin", "Lower"), (25, 900)]
    (note,) = (text for (text,) in workbook["Notes"].values if text.startswith("Margin"))
    assert "contributors" in note
    assert "not the distance to the rate of the whole market" in note


def test_history_has_each_period_in_its_own_currency():
    periods = [replace(PERIOD, period="2027-01", currency="CAD"), PERIOD]
    history = replace(COMPARISON, periods=periods, lanes=[replace(OWN_LANE, period="2027-01"), OWN_LANE])
    _, *rows = load_workbook(Position(COMPARISON, history, 2, None))["History"].values
    assert [(row[1], row[-1]) for row in rows] == [("2027-01", "CAD"), ("2027-02", "USD")]


def test_member_with_many_lanes_gets_a_shorter_history():
    comparisons = (replace(COMPARISON, lanes=[OWN_LANE] * count) for count in (0, 2000, 10_000, 50_000))
    assert [count_history_periods(comparison, 12) for comparison in comparisons] == [12, 12, 3, 0]
