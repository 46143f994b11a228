"""Amounts other than a load's cost: surcharges, credit notes, unit rates, subtotals and split numbers."""

import pytest

from peermean.errors import InvalidInputError
from peermean.statistics.catalog import LaneSpec
from tests.files.support import SPEC, create_spec, preview_file, read_costs

WEIGHTED_SPEC = create_spec(statistics=("weighted_mean",), max_volume=1000)


def create_range_spec(minimum, maximum):
    return create_spec(lanes=tuple(LaneSpec(name, minimum, maximum) for name in SPEC.lane_names))


def read_loads(text, **options):
    preview = preview_file(text, WEIGHTED_SPEC, volume_source="rows", **options)
    return [(lane.cost, lane.volume) for lane in preview.lanes]


def test_repeated_cost_column_adds_up_the_columns():
    text = "lane,base,fsc\nSEA-PDX,1200.25,$212.25\nDEN-SLC,880,\nHOU-MSY,,0.00\n"
    assert read_costs(text, cost_column=("Base", "FSC")) == {"SEA-PDX": 1412.5, "DEN-SLC": 880}


@pytest.mark.parametrize(
    ("column", "row", "message"),
    [
        ("fsc", ",212", "base '' is not a number"),
        ("fsc", "1200,18%", "fsc '18%' is not a number"),
        ("fsc %", "1200,18", "different units"),
        ("fsc/mile", "1200,0.42", "different units"),
        ("fsc", "$1200,€200", "has currency"),
    ],
)
def test_cost_columns_that_cannot_be_added_are_an_error(column, row, message):
    with pytest.raises(InvalidInputError, match=message):
        read_costs(f"lane,base,{column}\nSEA-PDX,{row}\n", cost_column=("base", column))


def test_one_cost_column_is_never_added_twice():
    with pytest.raises(InvalidInputError, match="names one column twice"):
        read_costs("lane,cost\nSEA-PDX,700\n", cost_column=("cost", "COST"))


@pytest.mark.parametrize(
    ("header", "rows", "message"),
    [
        ("ref,item", "7,Freight,1200 7,Fuel Surcharge,200", "200 is marked as a partial charge"),
        ("ref,note", "7,A,1500 7,B,(100)", "-100.0 is negative, as in a credit note"),
    ],
)
def test_rows_of_one_load_are_an_error_until_load_column_is_set(header, rows, message):
    text = f"lane,{header},cost\nSEA-PDX,{rows}\nSEA-PDX,8,Freight,1100\n".replace(" 7,", "\nSEA-PDX,7,")
    with pytest.raises(InvalidInputError, match=f"^row 3, .*{message}; set load_column"):
        read_loads(text)
    assert read_loads(text, load_column=header.split(",")[0]) == [(1250, 2)]


def test_unlabelled_rows_of_one_load_are_added_only_with_load_amounts():
    text = "lane,load no,note,cost\nSEA-PDX,7,A,1200\nSEA-PDX,7,A,200\nSEA-PDX,8,Freight,1100\n"
    with pytest.raises(
        InvalidInputError, match=r"^row 3, .*200 and 1200 are charges of load '7'; set load_column"
    ):
        read_loads(text)
    with pytest.raises(InvalidInputError, match="may repeat or replace each other; set load_amounts"):
        read_loads(text, load_column="load no")
    assert read_loads(text, load_column="load no", load_amounts="add") == [(1250, 2)]


def test_load_that_was_credited_in_full_does_not_count():
    text = "lane,ref,cost\nSEA-PDX,7,1500\nSEA-PDX,7,-1500\nSEA-PDX,8,900\n"
    assert read_loads(text, load_column="ref") == [(900, 1)]


@pytest.mark.parametrize("load_column", [None, "ref"])
def test_positive_credit_note_is_an_error(load_column):
    with pytest.raises(InvalidInputError, match="'Credit Memo' in column 'type'"):
        read_loads(
            "lane,ref,type,cost\nSEA-PDX,7,Invoice,1500\nSEA-PDX,7,Credit Memo,1400\n",
            load_column=load_column,
        )


def test_unmarked_row_far_below_the_range_is_not_averaged():
    text, spec = "lane,cost\nSEA-PDX,1400\nSEA-PDX,2.4\n", create_range_spec(300, 5000)
    with pytest.raises(InvalidInputError, match=r"row 3, .* is below the lane's range, and row 2 has 1400"):
        read_costs(text, spec, duplicates="mean")
    assert read_costs(text, spec, duplicates="mean", outliers="keep") == {"SEA-PDX": 701.2}


@pytest.mark.parametrize("remark", ["Detention", "Per mile", "Credit", "Detroit/MI"])
def test_remark_on_a_whole_load_changes_nothing(remark):
    assert read_loads(f"lane,miles,remark,cost\nSEA-PDX,174,Flat,1400\nSEA-PDX,174,{remark},1500\n") == [
        (1450, 2)
    ]


@pytest.mark.parametrize("column", ["Rate per mile", "RPM", "$/mi", "Base/Mile"])
def test_rate_per_mile_is_converted_to_the_unit_of_the_range(column):
    text = f"lane,loaded miles,{column}\nSEA-PDX,174.5,4.05\n"
    assert read_costs(text, create_range_spec(300, 5000), cost_column=column) == {"SEA-PDX": 706.73}
    assert read_costs(text, create_range_spec(0, 10), cost_column=column) == {"SEA-PDX": 4.05}
    with pytest.raises(InvalidInputError, match=r"is marked as a rate per mile; .* set distance_column"):
        read_costs(text, cost_column=column)
    assert read_costs(text, cost_column=column, distance_column="loaded miles") == {"SEA-PDX": 706.73}
    assert read_costs(text, cost_column=column, unit_rates="keep") == {"SEA-PDX": 4.05}


@pytest.mark.parametrize("distance_column", [None, "miles"])
def test_rate_type_selects_the_rows_to_multiply(distance_column):
    text = "lane,miles,basis,cost\nSEA-PDX,175,All in,900\nSEA-PDX,175,PER MILE,4\nDEN-SLC,520,Flat,880\n"
    assert read_loads(text, distance_column=distance_column) == [(800, 2), (880, 1)]


@pytest.mark.parametrize(
    ("columns", "row"),
    [
        ("basis", "Per mile"),
        ("basis,km", "Per mile,280"),
        ("basis,miles", "Per cwt,174"),
        ("basis,miles", "Per mile,0"),
        ("basis,miles,empty miles", "Per mile,174,90"),
    ],
)
def test_unit_rate_without_one_matching_distance_is_an_error(columns, row):
    with pytest.raises(InvalidInputError, match=r"row 2(, .* 4\.5 is marked as a rate per|: 'Per cwt' in)"):
        read_costs(f"lane,{columns},cost\nSEA-PDX,{row},4.5\n", create_range_spec(300, 5000))


@pytest.mark.parametrize("costs", [(700, 800, 1500), (1500, 700, 800), (700, 800, 1500, 900, 750, 1650)])
def test_sum_without_any_mark_is_ambiguous(costs):
    text = "lane,cost\n" + "".join(f"SEA-PDX,{cost}\n" for cost in costs)
    with pytest.raises(
        InvalidInputError, match="1500 is the sum of 2 adjacent rows, so it may be a subtotal"
    ):
        read_loads(text)
    assert read_loads(text, total_rows="keep") == [(sum(costs) / len(costs), len(costs))]


def test_sum_is_a_load_if_it_has_a_load_number_or_is_rare_in_the_file():
    assert read_loads("load,lane,cost\n11,SEA-PDX,700\n12,SEA-PDX,800\n13,SEA-PDX,1500\n") == [(1000, 3)]
    text = "lane,cost\nSEA-PDX,700\nSEA-PDX,800\nSEA-PDX,1500\n" + "DEN-SLC,1000\nHOU-MSY,1000\n" * 3
    assert read_loads(text) == [(1000, 3)] * 3


def test_unlabelled_subtotal_of_one_row_is_skipped_like_the_others():
    text = "lane,ref,cost\nSEA-PDX,1,700\nSEA-PDX,2,800\nSEA-PDX,,1500\nDEN-SLC,3,880\nDEN-SLC,,880\n"
    assert read_loads(text) == [(750, 2), (880, 1)]


@pytest.mark.parametrize(
    ("text", "spec"),
    [
        ("lane,cost,miles\nSEA-PDX,1,412\nDEN-SLC,880,520\n", SPEC),
        ("lane,cost,miles\nSEA-PDX,$1,412.50\nDEN-SLC,880,\n", SPEC),
        ("lane,cost,miles\nSEA-PDX,1,412\nDEN-SLC,2,100\n", SPEC),
        ("lane,cost,volume\nSEA-PDX,1,412\nDEN-SLC,880,12\n", SPEC),
        ("lane,cost,volume\nSEA-PDX,1,412\nDEN-SLC,880,12\n", WEIGHTED_SPEC),
        ("lane,miles,cost,note\nSEA-PDX,1,174,1412\nDEN-SLC,520,880,\n", SPEC),
    ],
)
def test_split_number_among_rows_of_equal_length_is_an_error(text, spec):
    with pytest.raises(InvalidInputError, match=r"^row 2: a stray delimiter may have moved the cost"):
        read_costs(text, spec)


@pytest.mark.parametrize(
    ("rows", "maximum", "expected"),
    [
        ("SEA-PDX,4,174", 10, 4),
        ("SEA-PDX,4,174\nDEN-SLC,1.75,520", 20000, 4),
        ("SEA-PDX,700,174", 20000, 700),
        ('SEA-PDX,"1,412.50",', 20000, 1412.5),
    ],
)
def test_small_cost_before_a_distance_is_no_split_number(rows, maximum, expected):
    assert read_costs(f"lane,cost,miles\n{rows}\n", create_range_spec(0, maximum))["SEA-PDX"] == expected


def test_quoted_thousands_in_the_last_column():
    assert read_costs('lane,cost\nSEA-PDX,"1,412.50"\n') == {"SEA-PDX": 1412.5}


@pytest.mark.parametrize(
    "text",
    [
        "lane,cost,volume\nSEA-PDX,1412,50\nDEN-SLC,880,05\n",
        "lane,cost,stops\nSEA-PDX,1412,5\nDEN-SLC,880\n",
        "lane,cost,miles,weight\nSEA-PDX,1412,50,17\nDEN-SLC,880,5200\n",
    ],
)
def test_unquoted_decimal_comma_before_a_numeric_column_is_an_error(text):
    with pytest.raises(InvalidInputError, match=r"row 2: .* may be one cost with a decimal comma"):
        read_costs(text)
    assert read_costs(text, decimal_separator=".") == {"SEA-PDX": 1412, "DEN-SLC": 880}
    assert read_costs(text.replace("880", "880.00")) == {"SEA-PDX": 1412, "DEN-SLC": 880}


@pytest.mark.parametrize(("column", "value"), [("loads", "5"), ("loads", ""), ("month", "05")])
def test_whole_costs_before_small_numbers_are_read(column, value):
    text = f"lane,cost,{column}\nSEA-PDX,1412,12\nDEN-SLC,880,{value}\n"
    assert read_costs(text, create_spec(period="2027")) == {
        "SEA-PDX": 1412,
        "DEN-SLC": 880,
    }


def test_surcharge_with_an_unknown_label_is_an_error():
    text = "lane,charge code,cost\nSEA-PDX,FRT,1200\nSEA-PDX,BAF,500\nDEN-SLC,FRT,900\nDEN-SLC,BAF,400\n"
    with pytest.raises(InvalidInputError, match="row 3: 'BAF' in column 'charge code'"):
        read_loads(text)
    assert read_loads(text, value_meaning="BAF=count") == [(850, 2), (650, 2)]
    with pytest.raises(InvalidInputError, match="'BAF' in column 'charge code'"):
        read_loads(text.replace("400", "800"))
