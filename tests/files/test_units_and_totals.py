"""An amount is multiplied, added up, counted or skipped only as its row states."""

import pytest

from peermean.errors import InvalidInputError
from peermean.statistics.catalog import LaneSpec
from tests.files.support import SPEC, create_spec, create_workbook, preview_file, read_costs

RANGE_SPEC = create_spec(lanes=tuple(LaneSpec(name, 300, 5000) for name in SPEC.lane_names))
WEIGHTED_SPEC = create_spec(statistics=("weighted_mean",), max_volume=1000)
CHARGES = "load,lane,miles,charge,basis,cost\n"


def read_loads(text, **options):
    lanes = preview_file(text, WEIGHTED_SPEC, **{"volume_source": "rows"} | options).lanes
    return [(lane.cost, lane.volume) for lane in lanes]


@pytest.mark.parametrize(
    ("text", "distance_column"),
    [
        ("lane,practical route miles,empty miles,rpm\nSEA-PDX,174,150,4\n", None),
        ("lane,total miles,rpm\nSEA-PDX,348,4\n", None),
        (",Empty,\nlane,miles,rpm\nSEA-PDX,150,4\n", None),
        ("lane,distance,unit,rpm\nSEA-PDX,280,km,4\n", None),
        ("lane,distance,unit,rpm\nSEA-PDX,280,km,4\n", "distance"),
        ("lane,km,rpm\nSEA-PDX,280,4\n", "km"),
    ],
)
def test_rate_is_not_multiplied_by_another_distance(text, distance_column):
    with pytest.raises(InvalidInputError, match="distance"):
        read_costs(text, RANGE_SPEC, cost_column="rpm", distance_column=distance_column)


@pytest.mark.parametrize("unit", ["Per mile", "Percent"])
def test_rate_is_not_added_to_an_amount(unit):
    text = f"lane,base,fsc,fsc type\nSEA-PDX,1500,0.45,{unit}\n"
    with pytest.raises(InvalidInputError, match=r"0\.45 may be a rate that cannot be added to 1500"):
        read_costs(text, cost_column=("base", "fsc"))
    assert read_costs(text.replace("0.45", "300"), cost_column=("base", "fsc")) == {"SEA-PDX": 1800}


@pytest.mark.parametrize(
    ("rows", "distance_column", "expected"),
    [
        ("1,SEA-PDX,300,Linehaul,Per mile,2.50\n1,SEA-PDX,300,Tolls,Flat,12\n", "miles", 762),
        ("1,SEA-PDX,300,Linehaul,Flat,1500\n1,SEA-PDX,300,Fuel,Per mile,0.40\n", None, 1620),
    ],
)
def test_charge_word_does_not_hide_the_unit(rows, distance_column, expected):
    costs = read_costs(CHARGES + rows, RANGE_SPEC, load_column="load", distance_column=distance_column)
    assert costs == {"SEA-PDX": expected}


@pytest.mark.parametrize(
    "rows",
    [
        "1,SEA-PDX,300,Linehaul,,2.50\n1,SEA-PDX,300,Tolls,,12\n",
        "1,SEA-PDX,300,Linehaul,Per skid,8.50\n",
        "1,SEA-PDX,300,Linehaul,Per hundredweight,8.50\n",
        "1,SEA-PDX,300,Linehaul,Per 100 lbs,8.50\n",
        "1,SEA-PDX,300,Linehaul,Each,8.50\n2,DEN-SLC,520,Linehaul,Per mile,2\n",
    ],
)
def test_amount_in_another_unit_is_not_multiplied(rows):
    with pytest.raises(InvalidInputError, match=r"rate per another unit|distance for rate|in column 'basis'"):
        read_costs(CHARGES + rows, load_column="load", distance_column="miles")


def test_column_in_another_unit_is_not_multiplied():
    with pytest.raises(InvalidInputError, match="rate per another unit"):
        read_costs(
            "lane,miles,rate per skid\nSEA-PDX,174,8.5\n",
            cost_column="rate per skid",
            distance_column="miles",
        )


def test_flat_cell_in_a_column_of_rates_is_ambiguous():
    text = "lane,trailer,miles,rpm\nSEA-PDX,Van,174,4\nDEN-SLC,Flat,520,2.80\n"
    with pytest.raises(InvalidInputError, match=r"row 3, .* may be a flat amount"):
        read_costs(text, cost_column="rpm", distance_column="miles")


def test_rate_among_totals_with_the_same_unit_cell_is_an_error():
    rows = "1,SEA-PDX,9,Base,Per mile,900\n1,SEA-PDX,9,FSC,Per mile,0.4\n2,DEN-SLC,9,Base,Per mile,800\n"
    with pytest.raises(InvalidInputError, match=r"0\.4 is marked as a rate per mile"):
        read_costs(CHARGES + rows, load_column="load")


@pytest.mark.parametrize(
    ("rows", "load_column"),
    [
        ("1,SEA-PDX,Base,,1500\n2,SEA-PDX,Detention,,450\n", "ref"),
        ("1,SEA-PDX,Base,,1500\n2,DEN-SLC,Detention,,450\n", None),
        ("1,SEA-PDX,Base,TAX,1500\n2,SEA-PDX,Fuel,TAX,450\n", None),
        ("1,SEA-PDX,Base,Per mile,1500\n2,SEA-PDX,Fuel,,450\n", None),
        ("1,SEA-PDX,Base,,1500\n2,SEA-PDX,Fuel,,450\n3,SEA-PDX,Base,Tarp,1600\n", None),
    ],
)
def test_surcharge_is_no_load(rows, load_column):
    with pytest.raises(InvalidInputError, match=r"row 3, .* 450 is marked as a partial charge"):
        read_loads(f"ref,lane,service,code,cost\n{rows}", load_column=load_column)


def test_remark_on_the_only_load_of_a_short_lane_changes_nothing():
    text = "lane,remark,cost\nSEA-PDX,Tarp,600\nDEN-SLC,,1500\nDEN-SLC,Tarp,1600\nDEN-SLC,Tarp,1700\n"
    assert read_loads(text) == [(600, 1), (1600, 3)]


def test_rows_of_one_invoice_are_no_loads():
    with pytest.raises(InvalidInputError, match="520 and 1500 are charges of load '41'"):
        read_loads("invoice,lane,note,cost\n41,SEA-PDX,Haulage,1500\n41,SEA-PDX,Floater,520\n")


@pytest.mark.parametrize("cells", ["Base,Credit", "Detention,Credit Memo"])
def test_positive_credit_is_an_error(cells):
    with pytest.raises(InvalidInputError, match=r"row 3: 'Credit( Memo)?' in column 'type'"):
        read_loads(f"lane,charge,type,cost\nSEA-PDX,Base,Invoice,1500\nSEA-PDX,{cells},1400\n")


@pytest.mark.parametrize("load_id", ["N/A", "TBD", "2.02701E+11"])
def test_placeholder_does_not_join_loads(load_id):
    text = f"load,lane,cost\n7,DEN-SLC,880\n{load_id},SEA-PDX,700\n{load_id},SEA-PDX,800\n"
    with pytest.raises(InvalidInputError, match="does not identify one load"):
        read_loads(text, load_column="load")


@pytest.mark.parametrize("cost", [700, "700"])
def test_merged_cost_is_not_added_twice(cost):
    data = create_workbook([["load", "lane", "cost"], [7, "SEA-PDX", cost], [7, "SEA-PDX"]], ["C2:C3"])
    with pytest.raises(InvalidInputError, match="share a merged cost"):
        read_loads(data, load_column="load")


def test_merged_volume_in_text_is_an_error():
    data = create_workbook([["lane", "cost", "volume"], ["SEA-PDX", 700, "9"], ["DEN-SLC", 800]], ["C2:C3"])
    with pytest.raises(InvalidInputError, match="volume '9' is in a merged cell"):
        read_costs(data, WEIGHTED_SPEC)


def test_subtotal_of_rounded_amounts_is_skipped():
    text = "lane,customer,cost\nSEA-PDX,A,800\nSEA-PDX,B,900\nSEA-PDX,C,1000\nSEA-PDX,,2701\n"
    assert read_loads(text) == [(900, 3)]


def test_subtotal_of_volumes_is_skipped():
    text = "lane,customer,cost,volume\nSEA-PDX,A,800,3\nSEA-PDX,B,1200,1\nSEA-PDX,,900,4\n"
    assert read_loads(text, volume_source="column", duplicates="weighted-mean") == [(900, 4)]


@pytest.mark.parametrize(
    "rows",
    [
        "1001,SEA-PDX,A,800\n1002,SEA-PDX,A,900\n1003,SEA-PDX,A,1000\nNULL,SEA-PDX,A,2700\n",
        "11,SEA-PDX,A,800\n12,SEA-PDX,A,900\n23,SEA-PDX,,1700\n"
        "13,DEN-SLC,A,500\n14,DEN-SLC,A,600\n27,DEN-SLC,,1100\n",
        "11,SEA-PDX,A,800\n12,SEA-PDX,Lump sum,800\n",
        ",SEA-PDX,A,800\n,SEA-PDX,B,800\n,SEA-PDX,Total,800\n",
        ",SEA-PDX,A,700\n,SEA-PDX,B,700\n,SEA-PDX,,1400\n,DEN-SLC,A,880\n,DEN-SLC,,880\n,DEN-SLC,B,900\n",
    ],
    ids=["null", "summed load numbers", "own load number", "equal costs", "irregular"],
)
def test_row_that_may_be_a_total_or_a_load_is_an_error(rows):
    text = f"load,lane,customer,cost\n{rows}"
    with pytest.raises(InvalidInputError, match="set total_rows to keep"):
        read_loads(text)
    assert sum(volume for _, volume in read_loads(text, total_rows="keep")) == rows.count("\n")


def test_load_with_its_own_number_and_an_empty_cell_counts():
    text = "load,lane,po,cost\n11,SEA-PDX,A,600\n12,SEA-PDX,B,600\n13,SEA-PDX,,1200\n"
    assert read_loads(text) == [(800, 3)]
