"""The checks for stray delimiters, totals and currencies accept ordinary files, and catch their variants."""

import numpy as np
import pytest

from peermean.errors import InvalidInputError
from peermean.files.options import ReadOptions
from peermean.files.submissions import parse_file
from peermean.files.unit_rates import select_rate_ranges
from peermean.statistics.catalog import LaneSpec
from tests.files.support import build_workbook, create_spec, read_costs, save_workbook

ADDED = {"cost_column": ("linehaul", "fuel")}


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ('lane,cost,notes,miles\nSEA-PDX,700,"Dock 4, Gate B\nCall first",174\nDEN-SLC,880,,520\n', {}),
        ("lane,cost,pallets\nSEA-PDX,700,22\nDEN-SLC,880,26\n", {}),
        ("lane,cost,equipment\nSEA-PDX,700,53 Van\nDEN-SLC,880,48 Van\n", {}),
        ("lane,cost,fsc\nSEA-PDX,700,22%\nDEN-SLC,880,26%\n", {}),
        ("lane,cost,min,max\nSEA-PDX,700,0,6000\nDEN-SLC,880,50,6000\n", {}),
        ("lane,linehaul,fuel,basis\nSEA-PDX,680,20,Per shipment\nDEN-SLC,880,0,\n", ADDED),
        ("lane,Linehaul (CAD),Fuel\nSEA-PDX,$600.00,$100.00\nDEN-SLC,$800.00,$80.00\n", ADDED),
    ],
)
def test_ordinary_file_is_read(text, options):
    assert read_costs(text.encode(), **options) == {"SEA-PDX": 700, "DEN-SLC": 880}


def test_volume_at_one_rate_is_a_load_in_a_full_row_and_ambiguous_in_another():
    def read_volumes(last_week):
        rows = zip(("W1", "W2", "W3", last_week), (1, 2, 1, 4), strict=True)
        text = "lane,week,cost,volume\n" + "".join(f"SEA-PDX,{week},700.00,{count}\n" for week, count in rows)
        spec = create_spec(statistics=("weighted_mean",), max_volume=500)
        submission = parse_file(text.encode(), spec, ReadOptions(duplicates="weighted-mean")).submission
        return submission.volumes[submission.present].tolist()

    assert read_volumes("W4") == [8]
    with pytest.raises(InvalidInputError, match="may be a subtotal"):
        read_volumes("")


def test_one_changed_range_affects_the_rates_of_every_lane_alike():
    first_ranges = np.array([[400.0, 400], [6000, 6000]])
    assert np.isinf(select_rate_ranges(first_ranges, first_ranges * [1, 100])).all()


def test_header_row_in_the_corner_is_no_mark_of_the_rows():
    spec = create_spec("SEA-PDX", "PDX-SEA")
    data = b"Origin (column A) / Destination (row 1),PDX,SEA\nSEA,700,\nPDX,,650\n"
    assert read_costs(data, spec) == {"SEA-PDX": 700, "PDX-SEA": 650}


def test_bare_cents_in_a_column_of_another_name_are_ambiguous():
    with pytest.raises(InvalidInputError, match="decimal comma"):
        read_costs(b"lane,cost,reference\nSEA-PDX,700,25\nDEN-SLC,880,75\n")


@pytest.mark.parametrize(
    "corner",
    [
        "Origin \u2192 / Destination \u2193",
        "From (columns) / To (rows)",
        pytest.param(
            "Origin \u2192 Destination \u2193",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a mark needs a separator"),
        ),
    ],
)
def test_mark_in_the_corner_names_the_axis_of_the_rows(corner):
    spec = create_spec(lanes=(LaneSpec("SEA-PDX", 400, 6000), LaneSpec("PDX-SEA", 400, 6000)))
    data = f"{corner},PDX,SEA\nSEA,650,\nPDX,,700\n".encode()
    assert read_costs(data, spec) == {"SEA-PDX": 700, "PDX-SEA": 650}


def test_currencies_in_lower_case_must_agree():
    with pytest.raises(InvalidInputError, match="has currency cad"):
        read_costs(b"lane,cost,unit\nSEA-PDX,700,usd\nDEN-SLC,880,cad\n")


def test_further_sheet_of_formulas_without_results_is_not_skipped():
    workbook = build_workbook(
        Rates=[["lane", "cost"], ["SEA-PDX", 700]], More=[["lane", "rate"], ["DEN-SLC", "=800+80"]]
    )
    with pytest.raises(InvalidInputError, match="sheet 'More' has a lane and an amount"):
        read_costs(save_workbook(workbook))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a fuel rate without a unit is added as an amount"
)
def test_fuel_rate_without_a_unit_is_not_added_to_an_amount():
    data = b"lane,linehaul,fuel rate,miles\nSEA-PDX,700,0.45,174\n"
    try:
        costs = read_costs(data, cost_column=("linehaul", "fuel rate"))
    except InvalidInputError:
        costs = {}
    assert costs != {"SEA-PDX": 700.45}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a check takes the file for an ambiguous one")
@pytest.mark.parametrize(
    ("text", "options"),
    [
        (
            "load,lane,cost\nAB3XQZ,SEA-PDX,700\nKQWMRT,DEN-SLC,2600\nKQWMRT,DEN-SLC,300\n",
            {"load_column": "load"},
        ),
        ("lane,cost,notes\nSEA-PDX,700,Tarp\nDEN-SLC,2900,\n", {}),
        ("lane,linehaul,fuel,notes\nSEA-PDX,680,20,per contract\nDEN-SLC,2900,0,\n", ADDED),
        ("lane,,cost\nSEA-PDX,Seattle,\nDEN-SLC,Denver,2900\n", {}),
    ],
)
def test_unusual_valid_file_is_read(text, options):
    try:
        costs = read_costs(text.encode(), **options)
    except InvalidInputError:
        costs = {}
    assert costs.get("DEN-SLC") == 2900
