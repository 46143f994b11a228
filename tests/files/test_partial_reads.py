"""No part of a load, a curve or a sheet is lost or counted twice without an error or a report."""

import pytest

from peermean.errors import InvalidInputError
from peermean.files.catalogs import read_catalog
from peermean.files.costs.submissions import parse_file
from peermean.files.options import DEFAULT_OPTIONS, ReadOptions
from peermean.statistics.catalog import LaneSpec
from peermean.statistics.spec import Objective
from tests.files.support import create_spec, create_workbook, preview_file, read_costs

RANGED_SPEC = create_spec(lanes=(LaneSpec("SEA-PDX", 400, 6000),))
BY_LOAD = {"load_column": "load", "date_column": "date", "volume_source": "rows"}


@pytest.mark.parametrize(
    ("second_lane", "merged_ranges"),
    [(None, ["A2:A3", "B2:B3", "C2:C3"]), (None, ["B2:B3", "C2:C3"]), ("DEN-SLC", ["A2:A3", "C2:C3"])],
)
@pytest.mark.parametrize("outliers", ["error", "keep"])
def test_cost_merged_over_one_load_is_an_error_without_load_column(second_lane, merged_ranges, outliers):
    rows = [["Load", "Lane", "Cost", "Stop"], [1001, "SEA-PDX", 2400, "A"], [None, second_lane, None, "B"]]
    data = create_workbook(rows, merged_ranges)
    with pytest.raises(InvalidInputError, match="share a merged cost"):
        read_costs(data, volume_source="rows", outliers=outliers)
    assert list(read_costs(data, filter_column="Stop", filter_value="B").values()) == [2400]


def test_cost_merged_over_several_loads_applies_to_each():
    rows = [["Load", "Lane", "Cost"], [1001, "SEA-PDX", 900], [1002], [1003, "SEA-PDX", 600]]
    assert read_costs(create_workbook(rows, ["B2:B3", "C2:C3"]), volume_source="rows") == {"SEA-PDX": 800}


@pytest.mark.parametrize("other_row", ["101,SEA-PDX,500,2027-04-02", "101,SEA-PDX,-1500,2027-02-27"])
def test_date_range_that_splits_a_load_is_an_error(other_row):
    with pytest.raises(InvalidInputError, match="load '101' has another amount in row 2, outside the date"):
        read_costs(f"load,lane,cost,date\n{other_row}\n101,SEA-PDX,1500,2027-03-31\n", **BY_LOAD)


@pytest.mark.parametrize(
    ("load", "other_row"),
    [
        ("101", "102,SEA-PDX,500"),
        ("101", "101,DEN-SLC,500"),
        ("101", "101,SEA-PDX,0.00"),
        ("N/A", "N/A,SEA-PDX,500"),
    ],
)
def test_date_range_may_exclude_other_loads(load, other_row):
    text = f"load,lane,cost,date\n{load},SEA-PDX,1500,2027-03-31\n{other_row},2027-04-02\n"
    assert read_costs(text, **BY_LOAD) == {"SEA-PDX": 1500}


@pytest.mark.parametrize(
    "text",
    [
        "lane,cost,,return lane,return cost\nSEA-PDX,700,,DEN-SLC,880\n",
        "lane,cost,lane 2,cost 2\nSEA-PDX,700,DEN-SLC,880\n",
        "lane,cost,backhaul,rate\nSEA-PDX,700,DEN-SLC,880\n",
        "route,miles,March,,lane,cost\nDEN-SLC,520,880,,SEA-PDX,700\n",
        "lane,cost,,,\nSEA-PDX,700,,DEN-SLC,880\n",
        "lane,cost,,,\n" + "HOU-MSY,,,,\n" * 300 + "SEA-PDX,700,,DEN-SLC,880\n",
    ],
    ids=range(6),
)
def test_second_table_beside_the_first_is_an_error_or_reported(text):
    workbook = create_workbook([[cell or None for cell in line.split(",")] for line in text.splitlines()])
    for data in (text, workbook):
        with pytest.raises(InvalidInputError, match=r"second table beside the first.*set lane_column"):
            read_costs(data)
        preview = preview_file(data, lane_column="lane")
        assert [(lane.lane, lane.cost) for lane in preview.lanes] == [("SEA-PDX", 700)]
        assert ["second table" in row.reason for row in preview.skipped_rows] == [True]


def test_second_table_with_origins_and_destinations_is_an_error():
    text = "origin,destination,cost,return origin,return destination,return cost\nSEA,PDX,700,DEN,SLC,880\n"
    with pytest.raises(InvalidInputError, match=r"second table beside the first.*set origin_column"):
        read_costs(text)


@pytest.mark.parametrize(
    "text",
    [
        "lane,cost,previous lane,weight,total,driver cost\nSEA-PDX,700,DEN-SLC,40000,810,110\n",
        "lane,cost,return lane,return miles\nSEA-PDX,700,DEN-SLC,520\n",
        "lane,cost,,route,rate\nSEA-PDX,700,,SEA-PDX,650\n",
        "lane,cost,,route,miles\nSEA-PDX,700,,DEN-SLC,520\n",
        "lane,cost,,,\nHOU-MSY,,,route,miles\nSEA-PDX,700,,DEN-SLC,520\n",
        "lane,cost,,Row Labels,Average of cost\nSEA-PDX,700,,DEN-SLC,880\n",
        "origin,destination,cost,,terminal,domicile,weight\nSEA,PDX,700,,DEN,SLC,4000\n",
        "origin,destination,cost,from hub,to hub,total cost\nSEA,PDX,700,DEN,SLC,810\n",
    ],
)
def test_other_columns_with_lanes_are_accepted(text):
    assert read_costs(text) == {"SEA-PDX": 700}


@pytest.mark.parametrize(
    "text",
    [
        "lane,min,max,,return lane,return min,return max\nSEA-PDX,400,6000,,PDX-SEA,400,6000\n",
        "lane,min,max,lane 2,min 2 (USD),max 2 (USD)\nSEA-PDX,400,6000,PDX-SEA,400,6000\n",
        "lane,min,max,,,,\nSEA-PDX,400,6000,,PDX-SEA,400,6000\n",
    ],
)
def test_second_table_beside_a_catalog_is_an_error(text):
    with pytest.raises(InvalidInputError, match="'PDX-SEA' may be a lane of a second table"):
        read_catalog(text.encode(), None, DEFAULT_OPTIONS)


@pytest.mark.parametrize(
    "text",
    [
        "lane,min,max,lane owner,min weight,max weight\nSEA-PDX,400,6000,Kim,100,44000\n",
        "lane,min,max,old lane,old min,old max\nSEA-PDX,400,6000,sea - pdx,300,5000\n",
        "lane,min,max,origin,destination,old min,old max\nSEA-PDX,400,6000,Seattle,Portland,300,5000\n",
        "lane,min,max,,equipment,miles,weight\nSEA-PDX,400,6000,,Van,174,44000\n",
        "lane,min,max,default price source\nSEA-PDX,400,6000,last year\n",
    ],
)
def test_further_columns_of_a_catalog_are_accepted(text):
    assert [lane.lane for lane in read_catalog(text.encode(), None, DEFAULT_OPTIONS)] == ["SEA-PDX"]


def test_default_price_with_a_unit_is_read_or_rejected():
    def read_price(name):
        data = f"Lane,Min (USD),Max (USD),{name}\nSEA-PDX,400,6000,1800\n".encode()
        return read_catalog(data, None, DEFAULT_OPTIONS)[0].default_price

    assert read_price("Default price (USD)") == read_price("default_price in $") == 1800
    with pytest.raises(InvalidInputError, match="currency"):
        read_price("Default price (CAD)")
    with pytest.raises(InvalidInputError, match="rename it to default_price"):
        read_price("Default price per load")


@pytest.mark.parametrize(
    ("name", "distance", "formats"),
    [
        ("RPM", 1000, {"C2": '0" km"'}),
        ("RPM", 1000, {"C2": r"General\ \k\m"}),
        ("RPM", "1000 KM", {}),
        ("Rate per km", 1000, {"C2": '#,##0 "miles"'}),
        ("Rate", 1000, {"B2": '"$"0.00"/mi"', "C2": '0" km"'}),
        ("Rate", 1000, {"B2": '0.00" per cwt"'}),
    ],
)
@pytest.mark.parametrize("distance_column", [None, "Distance"])
def test_rate_is_not_multiplied_by_a_distance_in_another_unit(name, distance, formats, distance_column):
    data = create_workbook([["Lane", name, "Distance"], ["SEA-PDX", 2.5, distance]], **formats)
    with pytest.raises(InvalidInputError, match=r"no positive, unambiguous distance|is marked as a rate"):
        read_costs(data, RANGED_SPEC, cost_column=name, distance_column=distance_column)


@pytest.mark.parametrize(("name", "rate_format"), [("RPM", "0.00"), ("Rate", '"$"0.00"/mi"')])
def test_rate_is_multiplied_by_a_distance_in_its_unit(name, rate_format):
    data = create_workbook([["Lane", name, "Distance"], ["SEA-PDX", 2.5, 1000]], B2=rate_format, C2='0" mi"')
    assert read_costs(data, RANGED_SPEC, cost_column=name) == {"SEA-PDX": 2500}


@pytest.mark.parametrize("cost_format", ['#,##0"/-"', '0" /FTL"', "# ??/100"])
def test_other_text_in_a_format_is_no_unit(cost_format):
    data = create_workbook([["lane", "cost", "fuel"], ["SEA-PDX", 700, 20]], B2=cost_format)
    assert read_costs(data, cost_column=("cost", "fuel")) == {"SEA-PDX": 720}


def test_point_of_a_curve_needs_its_cost():
    lanes = (LaneSpec("SEA-PDX", 400, 6000), LaneSpec("DEN-SLC", 400, 6000))
    spec = create_spec(lanes=lanes, objective=Objective("curve", max_slope=10))
    text = "lane,price,cost\nDEN-SLC,400,\nSEA-PDX,,\nSEA-PDX,400,1400\nSEA-PDX,1800,{}\nSEA-PDX,6000,1000\n"
    assert list(read_costs(text.format(0), spec)) == ["SEA-PDX"]
    with pytest.raises(InvalidInputError, match="row 5, lane 'SEA-PDX': a point of the curve has an empty"):
        read_costs(text.format(""), spec)


@pytest.mark.parametrize("rows", ["SEA-PDX,700,0.4", "SEA-PDX,700,0.5", "SEA-PDX,700,0\nSEA-PDX,750,3"])
def test_standing_file_skips_a_lane_whose_volume_becomes_0(rows):
    spec = create_spec(statistics=("weighted_mean",), max_volume=500)
    data = f"lane,cost,volume\n{rows}\nDEN-SLC,880,3.2\n".encode()
    options = ReadOptions(rounding="nearest", duplicates="first")
    parsed = parse_file(data, spec, options, ranges=spec.catalog.bounds)
    assert parsed.submission.present.tolist() == [False, True, False]
    assert parsed.submission.volumes.tolist() == [0, 3, 0]
    assert {row.reason for row in parsed.report.skipped_rows} == {"a volume of 0"}
    with pytest.raises(InvalidInputError, match="outside the range 1 to 500"):
        parse_file(data, spec, options)


PER_MILE = '"$"0.00"/mi"'


@pytest.mark.parametrize(
    ("parts", "formats"),
    [
        ((450, 2.1), {"C2": PER_MILE}),
        ((30, 2.1), {"C2": PER_MILE}),
        ((1800, 100), {"C2": '0"/hr"'}),
        ((2.1, 0.3), {"B2": PER_MILE, "C2": '0.00"/km"'}),
    ],
)
@pytest.mark.parametrize("distance_column", [None, "Miles"])
def test_displayed_rate_in_a_later_cost_column_is_not_added_to_another_unit(parts, formats, distance_column):
    data = create_workbook([["lane", "Base", "Extra", "Miles"], ["SEA-PDX", *parts, 170]], **formats)
    with pytest.raises(InvalidInputError, match="displays a rate that cannot be added"):
        read_costs(data, cost_column=("Base", "Extra"), distance_column=distance_column)
    assert read_costs(data, cost_column=("Base", "Extra"), unit_rates="keep") == {"SEA-PDX": sum(parts)}


@pytest.mark.parametrize("coordinates", [["B2", "C2"], ["B2"], ["C2"]])
def test_small_rate_is_added_to_a_rate(coordinates):
    rows = [["lane", "Linehaul", "Tolls", "Miles"], ["SEA-PDX", 2.1, 0.05, 700]]
    data = create_workbook(rows, **dict.fromkeys(coordinates, PER_MILE))
    assert read_costs(data, cost_column=("Linehaul", "Tolls"), distance_column="Miles") == {"SEA-PDX": 1505}


@pytest.mark.parametrize("other_row", ["SEA-PDX,400,Fuel lump sum", "SEA-PDX,400,Total", ",400,Fuel"])
def test_label_or_empty_lane_does_not_hide_a_split_load(other_row):
    text = f"load,date,lane,cost,text\n101,2027-03-31,SEA-PDX,1500,Linehaul\n101,2027-04-01,{other_row}\n"
    with pytest.raises(InvalidInputError, match="load '101' has another amount in row 3"):
        read_costs(text, **BY_LOAD)


@pytest.mark.parametrize(("number", "label"), [("L10001", ""), ("10001A", ""), ("AB3XQZ", "Linehaul")])
def test_word_does_not_join_a_large_and_a_small_load(number, label):
    text = f"load,lane,cost,type\n{number},SEA-PDX,1700,{label}\n"
    text += f"MANUAL,SEA-PDX,2500,{label}\nMANUAL,SEA-PDX,1200,{label}\n"
    with pytest.raises(InvalidInputError, match="does not identify one load"):
        read_costs(text, load_column="load", duplicates="mean")


@pytest.mark.parametrize(
    "text",
    [
        "cost,lane,,cost 2,lane 2\n700,SEA-PDX,,880,DEN-SLC\n",
        "cost,lane,cost 2,lane 2\n700,SEA-PDX,880,DEN-SLC\n",
        "origin,destination,cost,,Pickup,Delivery,Rate\nSEA,PDX,700,,DEN,SLC,880\n",
        "lane,cost,,Origin 2,Destination 2,Cost 2\nSEA-PDX,700,,DEN,SLC,880\n",
        "lane,cost,Origin 2,Destination 2,Cost 2\nSEA-PDX,700,DEN,SLC,880\n",
        "lane,cost,,,\nSEA-PDX,700,,DEN-SLC,880\nDEN-SLC,880,,SEA-PDX,650\n",
    ],
)
def test_second_table_with_another_layout_is_an_error(text):
    with pytest.raises(InvalidInputError, match="second table beside the first"):
        read_costs(text)


@pytest.mark.parametrize(
    ("names", "cells"),
    [(",,", "Highest,DEN-SLC,880"), ("Backhaul lane,Weight,", "DEN-SLC,42000,"), (",,", "950,HOU-MSY,")],
)
def test_other_cells_beside_a_table_are_reported(names, cells):
    preview = preview_file(f"lane,cost,,{names}\nSEA-PDX,700,,{cells}\nDEN-SLC,880,,,,\n")
    assert [lane.cost for lane in preview.lanes] == [700, 880]
    assert ["second table" in row.reason for row in preview.skipped_rows] == [True]


@pytest.mark.parametrize(("name", "value"), [("Load", "FTL"), ("Trip", "One way")])
def test_rate_merged_over_lanes_with_one_kind_of_load_applies_to_each(name, value):
    data = create_workbook([[name, "lane", "cost"], [value, "SEA-PDX", 700], [value, "DEN-SLC"]], ["C2:C3"])
    assert read_costs(data) == {"SEA-PDX": 700, "DEN-SLC": 700}
