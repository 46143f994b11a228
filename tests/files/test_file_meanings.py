"""A file is read in the meaning that its cells prove. Otherwise its error names an option that settles it."""

from typing import NamedTuple

import pytest

from peermean.errors import InvalidInputError
from peermean.statistics.catalog import LaneSpec
from tests.files.support import create_spec, create_workbook, read_costs


class Case(NamedTuple):
    """`|` separates the rows of `data`. With a `remedy`, the error must name its first option."""

    data: str | bytes
    options: dict
    expected: dict
    remedy: dict | None = None


MEAN, KEEP_MERGED = {"duplicates": "mean"}, {"merged_costs": "keep"}
LOADS = MEAN | {"load_column": "Load"}
BOTH = {"CHI-ATL": 1800, "DAL-LAX": 2500}
MILE, LOADED_MILE, LOAD, STOP = (f'"$"0.00"/{unit}"' for unit in ("mi", "loaded mi", "load", "stop"))
KEEP_RATES, BY_LANE, KEEP_OUTLIERS = {"unit_rates": "keep"}, {"lane_column": "lane"}, {"outliers": "keep"}
BY_MILES, BY_BOOKING = {"distance_column": "Miles"}, {"date_column": "Booked"}


def create_merged_case(name, first, second, remedy=None):
    rows = [[name, "lane", "cost"], [first, "CHI-ATL", 1800], [first, "ATL-CHI"], [second, "DAL-LAX", 2500]]
    return Case(create_workbook(rows, ["C2:C3"]), {}, BOTH | {"ATL-CHI": 1800}, remedy)


def create_unit_case(parts, formats, options, expected_cost, remedy=None):
    data = create_workbook([["lane", "Base", "Extra", "Miles"], ["CHI-ATL", *parts, 700]], **formats)
    return Case(data, {"cost_column": ("Base", "Extra")} | options, {"CHI-ATL": expected_cost}, remedy)


def create_split_case(later_rows, expected_cost, remedy=None, label="Linehaul", **options):
    """Load 101 has 1500 in January, and `later_rows` are dated February."""
    text = f"Booked,Date,Load,lane,cost,Type|2027-01-30,2027-01-31,101,CHI-ATL,1500,{label}"
    text += "".join(f"|2027-01-30,2027-02-01,{row}" for row in later_rows.split("|"))
    return Case(text, LOADS | {"date_column": "Date"} | options, {"CHI-ATL": expected_cost}, remedy)


def create_side_case(names, cells, remedy=None):
    padding = "," * (names.count(",") + 1)
    return Case(
        f"lane,cost,{names}|CHI-ATL,1800,{cells}|DAL-LAX,2400{padding}|DAL-LAX,2600{padding}",
        MEAN,
        BOTH,
        remedy,
    )


ONLY_LINEHAUL = {
    "filter_column": "Type",
    "filter_value": "Linehaul",
    "value_meaning": ("Type:Fuel=skip", "Type:Fuel lump sum=skip"),
}
CASES = {
    "merged_kind": create_merged_case("Load", "FTL", "FTL"),
    "merged_kind_with_digit": create_merged_case("Load", "FTL 53ft", "FTL 53ft"),
    "merged_unknown_kind": create_merged_case("Load", "Steel", "Steel", KEEP_MERGED),
    "merged_legs": create_merged_case("Trip", "A", "B", KEEP_MERGED),
    "merged_letter_ids": Case(
        create_workbook(
            [["Load", "lane", "cost"], ["A", "CHI-ATL", 3000], ["A", "CHI-ATL"], ["B", "CHI-ATL", 1800]],
            ["C2:C3"],
        ),
        MEAN,
        {"CHI-ATL": 2600},
        KEEP_MERGED,
    ),
    "unit_per_mile": create_unit_case((1800, 0.45), {"C2": MILE}, {}, 1800.45, KEEP_RATES),
    "unit_linehaul_second": create_unit_case((450, 2.1), {"C2": MILE}, {}, 452.1, KEEP_RATES),
    "unit_small_rate": create_unit_case((2.1, 0.05), {"B2": MILE, "C2": MILE}, BY_MILES, 1505),
    "unit_fraction": create_unit_case((2.5, 0.12), {"B2": MILE}, BY_MILES, 1834),
    "unit_flat_format": create_unit_case(
        (2.5, 2), {"B2": MILE, "C2": LOAD}, BY_MILES, 4.5, KEEP_RATES | {"distance_column": None}
    ),
    "unit_flat_amounts": create_unit_case((1800, 75), {"C2": LOAD}, {}, 1875),
    "unit_loaded_mile": create_unit_case((1800, 0.45), {"C2": LOADED_MILE}, {}, 1800.45, KEEP_RATES),
    "unit_loaded_km": create_unit_case((1800, 0.45), {"C2": '0.00"/loaded km"'}, {}, 1800.45, KEEP_RATES),
    "unit_loaded_miles": create_unit_case((2.5, 0.5), {"B2": LOADED_MILE, "C2": LOADED_MILE}, BY_MILES, 2100),
    **{
        f"unit_compound {unit}": create_unit_case((1800, 45), {"C2": f'0"{unit}"'}, {}, 1845, KEEP_RATES)
        for unit in ("/truck mile", "/load-km", "/truck day", "/truck/day", " per day per truck", "/mi flat")
    },
    **{
        f"unit_flat {unit}": create_unit_case((1800, 45), {"C2": f'0"{unit}"'}, {}, 1845)
        for unit in (
            "/truck load",
            " per truckload",
            " USD / load",
            "/load USD",
            "/load (net)",
            " flat fee",
            "/40HC",
            "/load net",
        )
    },
    **{
        f"unit_remark {remark}": create_unit_case((1800, 45), {"C2": f'0"/load {remark}"'}, {}, 1845)
        for remark in ("flat", "GBP", "incl. fuel", "all-in")
    },
    "unit_per_trailer": create_unit_case((1800, 75), {"B2": '0"/trailer"'}, {}, 1875),
    "unit_per_move": create_unit_case((1800, 75), {"B2": '0" per move"'}, {}, 1875),
    "unit_per_stop": create_unit_case((1800, 75), {"C2": STOP}, {}, 1875, KEEP_RATES),
    "unit_zero_base": create_unit_case((0, 2.1), {"C2": MILE}, {}, 1470, BY_MILES),
    "split_label": create_split_case("101,CHI-ATL,400,Fuel lump sum", 1500, ONLY_LINEHAUL),
    "split_fuel": create_split_case("101,CHI-ATL,400,Fuel", 1900, BY_BOOKING),
    "split_customer_total": create_split_case(
        "101,CHI-ATL,400,Total", 1900, BY_BOOKING, "Total", total_rows="keep", load_amounts="add"
    ),
    "split_equal_amounts": create_split_case(
        "101,CHI-ATL,1500,Total", 3000, BY_BOOKING, "Total", total_rows="keep", load_amounts="add"
    ),
    "split_empty_lane": create_split_case("101,,400,Fuel", 1500, ONLY_LINEHAUL),
    "split_empty_lane_label": create_split_case("101,,400,Fuel lump sum", 1500, ONLY_LINEHAUL),
    "split_empty_load": create_split_case(",,400,Fuel", 1500, ONLY_LINEHAUL),
    "split_after_total": create_split_case(
        "101,CHI-ATL,1500,Subtotal|101,CHI-ATL,400,Fuel", 1500, ONLY_LINEHAUL
    ),
    "continuation_of_later_load": create_split_case("102,CHI-ATL,1700,Linehaul|,,400,Fuel", 1500),
    "total_outside_dates": create_split_case("101,CHI-ATL,1500,Subtotal", 1500),
    "total_without_lane": create_split_case("101,,1500,Total", 1500),
    "payment_outside_dates": create_split_case("101,,-1500,Payment", 1500),
    "word_as_load_code": Case(
        "Load,lane,cost,Type|L10001,CHI-ATL,1700,Linehaul|MANUAL,CHI-ATL,2500,Linehaul|"
        "MANUAL,CHI-ATL,1200,Linehaul",
        LOADS,
        {"CHI-ATL": 2700},
        KEEP_OUTLIERS | {"load_amounts": "add"},
    ),
    "random_codes": Case(
        "Load,lane,cost,Type|XKQZB7,DAL-LAX,2500,Linehaul|QWHZKT,CHI-ATL,1500,Linehaul|"
        "QWHZKT,CHI-ATL,300,Fuel",
        LOADS,
        BOTH,
    ),
    "side_cost_first": create_side_case(",cost 2,lane 2", ",2500,DAL-LAX", BY_LANE),
    "side_two_columns": create_side_case(",Origin 2,Destination 2,Cost 2", ",DAL,LAX,2500", BY_LANE),
    "side_equal_amount": create_side_case(",Lane 2,Cost 2", ",DAL-LAX,2600", BY_LANE),
    "side_backhaul_weight": create_side_case(",Backhaul lane,Weight", ",ATL-CHI,42000"),
    "side_highest": create_side_case(",,,", ",Highest,DAL-LAX,2600"),
    "side_unknown_note": create_side_case(",,,", ",Check,DAL-LAX,2600"),
    "side_average": create_side_case(",,,", ",Average,DAL-LAX,2500"),
    "side_origin_charges": create_side_case(
        "Destination port,Origin port,Origin port charges", "ATL,CHI,120"
    ),
    "side_deadhead": create_side_case("Deadhead from,Deadhead to,Deadhead cost", "ATL,CHI,310"),
    "side_previous": create_side_case("Previous cost,Previous lane", "1650,ATL-CHI"),
    "side_same_lanes": Case(
        "lane,cost,,Lane 2,Cost 2|CHI-ATL,1800,,DAL-LAX,2500|DAL-LAX,2500,,CHI-ATL,1800", {}, BOTH
    ),
    "side_highest_filtered": Case(
        "Date,lane,cost,,,,|2027-01-05,CHI-ATL,1800,,Highest,DAL-LAX,2900|2027-01-06,DAL-LAX,2500,,,,|"
        "2026-12-06,DAL-LAX,2900,,,,",
        {"date_column": "Date"},
        BOTH,
    ),
    "side_pickup_delivery": Case(
        "origin,destination,cost,,Pickup,Delivery,Rate|CHI,ATL,1800,,DAL,LAX,2500",
        {},
        {"CHI-ATL": 1800},
        {"origin_column": "origin", "destination_column": "destination"},
    ),
}
SPEC = create_spec(period="2027-01", lanes=tuple(LaneSpec(name, 0, 6000) for name in (*BOTH, "ATL-CHI")))


@pytest.mark.parametrize("name", CASES)
def test_file_is_read_correctly_or_its_error_names_a_working_option(name):
    data, options, expected, remedy = CASES[name]
    data = data.replace("|", "\n") if isinstance(data, str) else data
    if remedy:
        with pytest.raises(InvalidInputError, match=next(iter(remedy))):
            read_costs(data, SPEC, **options)
    assert read_costs(data, SPEC, **options | (remedy or {})) == expected


@pytest.mark.parametrize("name", ["Extra per truck mile", "Tolls $/truck mile", "Extra per load-km"])
def test_header_with_a_compound_unit_is_not_added_to_an_amount(name):
    with pytest.raises(InvalidInputError, match="different units"):
        read_costs(f"lane,Base,{name}\nCHI-ATL,1800,0.45\n", SPEC, cost_column=("Base", name))


@pytest.mark.parametrize(
    "name", ["Extra per truck day", "rate_per_truck_day", "Extra $/truck/day", "Extra per day per truck"]
)
def test_small_part_under_a_header_with_an_unknown_compound_unit_needs_an_option(name):
    text, columns = f"lane,Base,{name}\nCHI-ATL,1800,45\n", ("Base", name)
    with pytest.raises(InvalidInputError, match="set unit_rates to keep"):
        read_costs(text, SPEC, cost_column=columns)
    assert read_costs(text, SPEC, cost_column=columns, unit_rates="keep") == {"CHI-ATL": 1845}


@pytest.mark.parametrize("name", ["Extra per load", "Extra per load (USD)", "Extra ($/load)", "Flat fee"])
def test_small_part_under_a_header_with_a_flat_unit_is_added(name):
    text = f"lane,Base,{name}\nCHI-ATL,1800,45\n"
    assert read_costs(text, SPEC, cost_column=("Base", name)) == {"CHI-ATL": 1845}


@pytest.mark.parametrize("name", ["Rate per load in USD", "Cost per load 2026", "Flat rate w/ fuel"])
def test_qualified_flat_header_admits_a_small_part(name):
    text = f"lane,{name},Tolls\nCHI-ATL,1800,45\n"
    assert read_costs(text, SPEC, cost_column=(name, "Tolls")) == {"CHI-ATL": 1845}


def test_rate_with_a_compound_unit_is_not_multiplied_by_a_distance():
    text = "lane,USD/truck/day,miles\nCHI-ATL,2.5,700\n"
    with pytest.raises(InvalidInputError, match="rate per another unit"):
        read_costs(text, SPEC, cost_column="USD/truck/day", distance_column="miles")


@pytest.mark.parametrize("separator", ["  ", "\u00a0", "\n"])
def test_compound_unit_is_recognized_with_any_whitespace(separator):
    name = f"Rate per{separator}truck day"
    with pytest.raises(InvalidInputError, match="set unit_rates to keep"):
        read_costs(f'lane,Base,"{name}"\nCHI-ATL,1800,45\n', SPEC, cost_column=("Base", name))


@pytest.mark.parametrize("name", ["Tolls per load\nUSD", "tolls__per_load__usd"])
def test_flat_unit_is_recognized_with_any_whitespace(name):
    text = f'lane,Base,"{name}"\nCHI-ATL,1800,45\n'
    assert read_costs(text, SPEC, cost_column=("Base", name)) == {"CHI-ATL": 1845}
