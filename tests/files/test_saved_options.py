"""A topic's saved options never select other data than the member meant."""

import pickle

import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.saved_options import SavedOptions
from peermean.files.costs.submissions import parse_file
from peermean.files.options import ReadOptions, parse_option_pairs
from tests.files.support import create_spec, preview_file

WEIGHTED = {"statistics": ("weighted_mean",), "max_volume": 1000}


def save_options(text, spec, saved=None, **options):
    return parse_file(text.encode(), spec, ReadOptions(**options), saved).options_to_save


def read_lanes(text, spec, saved, **options):
    return [(lane.cost, lane.volume) for lane in preview_file(text, spec, saved, **options).lanes]


def test_explicit_default_survives_every_interface():
    expected = {"cost_column": "cost", "duplicates": "error", "lane_separator": "-"}
    for options in (ReadOptions(**expected), parse_option_pairs(expected.items())):
        assert pickle.loads(pickle.dumps(options)).explicit_values == expected
    assert pickle.loads(pickle.dumps(ReadOptions())).explicit_values == {}


def test_explicit_default_overrides_and_replaces_the_saved_value():
    spec, text = create_spec(), "Lane,Customer,Cost\nSEA-PDX,A,700\nSEA-PDX,B,800\n"
    saved = save_options(text, spec, duplicates="first")
    assert read_lanes(text, spec, saved) == [(700, None)]
    with pytest.raises(InvalidInputError, match="duplicate lane"):
        read_lanes(text, spec, saved, duplicates="error")
    assert save_options(text.replace("SEA-PDX,B", "DEN-SLC,B"), spec, saved, duplicates="error").options == {}
    text = "Lane,Linehaul,Cost\nSEA-PDX,600,750\n"
    saved = save_options(text, spec, cost_column="Linehaul", value_meaning="Cost:*=count")
    assert read_lanes(text, spec, saved, cost_column="cost") == [(750, None)]


def test_explicit_unit_rates_overrides_a_saved_distance_column():
    spec, text = create_spec(), "Lane,Cost,Length\nSEA-PDX,2.50,200\n"
    saved = save_options(text, spec, distance_column="Length")
    assert read_lanes(text, spec, saved, unit_rates="keep") == [(2.5, None)]


@pytest.mark.parametrize(
    ("first_text", "second_text", "column"),
    [
        ("Lane,Qtr1,Qtr2\nSEA-PDX,700,800\n", "Lane,Qtr1,Qtr2\nSEA-PDX,700,800\n", "Qtr1"),
        ("Lane,KW40,KW41\nSEA-PDX,700,800\n", "Lane,KW40,KW41\nSEA-PDX,700,800\n", "KW40"),
        ("Lane,1\nSEA-PDX,700\n", "Lane,1\nSEA-PDX,700\n", "1"),
        ("Lane,Januar\nSEA-PDX,700\n", "Lane,Januar,Februar\nSEA-PDX,710,800\n", "Januar"),
        ("Lane,Enero,Febrero\nSEA-PDX,700,\n", "Lane,Enero,Febrero\nSEA-PDX,700,800\n", "Enero"),
    ],
)
def test_column_of_the_previous_period_must_be_named_again(first_text, second_text, column):
    first_spec, second_spec = create_spec(period="2027-01"), create_spec(period="2027-02")
    saved = save_options(first_text, first_spec, cost_column=column)
    assert preview_file(second_text, first_spec, saved).saved_options == {"cost_column": column}
    with pytest.raises(InvalidInputError, match="set cost_column and the other options again"):
        preview_file(second_text, second_spec, saved)


@pytest.mark.parametrize(("first", "second"), [("2027-01", "2027-02"), ("styczeń", "luty")])
def test_filter_on_the_previous_period_must_be_given_again(first, second):
    text = f"Cykl,Lane,Cost\n{first},SEA-PDX,700\n"
    saved = save_options(text, create_spec(period="2027-01"), filter_column="Cykl", filter_value=first)
    with pytest.raises(InvalidInputError, match="set all filters again"):
        preview_file(f"{text}{second},SEA-PDX,800\n", create_spec(period="2027-02"), saved)


@pytest.mark.parametrize(("cost", "other_equipment"), [(700, "Reefer"), (720, "Flatbed")])
def test_other_filters_and_columns_carry_over(cost, other_equipment):
    text = "Equipment,Lane,Miles,Rate\nVan 53,SEA-PDX,170,{}\n{},SEA-PDX,170,900\n"
    options = {"cost_column": "Rate", "filter_column": "Equipment", "filter_value": "Van 53"}
    saved = save_options(text.format(700, "Reefer"), create_spec(period="2027-01"), **options)
    released = SavedOptions(saved.options, saved.header, saved.period)
    for item in (saved, released):
        assert read_lanes(text.format(cost, other_equipment), create_spec(), item) == [(cost, None)]


def test_options_of_a_file_with_only_template_columns_are_saved_and_apply_on_the_fast_path():
    spec, text = create_spec(**WEIGHTED), "Lane,Cost,Price,Volume\nSEA-PDX,600,750,4\n"
    assert read_lanes(text, spec, save_options(text, spec, cost_column="Price")) == [(750, 4)]
    text = "lane,cost,volume\nSEA-PDX,700,9\n"
    saved = save_options(text, spec, volume_source="rows")
    assert read_lanes(text, spec, saved) == read_lanes(f"{text}\n", spec, saved) == [(700, 1)]


def test_saved_row_counts_do_not_replace_the_volumes_of_another_file():
    spec = create_spec(**WEIGHTED)
    saved = save_options("Load,Lane,Cost\nL1,SEA-PDX,700\n", spec, volume_source="rows", cost_column="Cost")
    template = "lane,cost,volume,min,max\nSEA-PDX,710,42,0,20000\n"
    assert read_lanes(template, spec, saved) == [(710, 42)]
    assert save_options(template, spec, saved) is None
    with pytest.raises(InvalidInputError, match="set volume_source"):
        preview_file("Lane,Cost,Volume,Notes\nSEA-PDX,710,42,\n", spec, saved)


@pytest.mark.parametrize(
    ("header", "renamed_header", "cell", "options"),
    [
        ("Fuel", "Diesel", "300", {"cost_column": ("Cost", "Fuel")}),
        ("Equipment", "Trailer", "Van", {"filter_column": "Equipment", "filter_value": "Van"}),
        ("Date", "Ship Date", "2027-03-04", {"date_column": "Date"}),
        ("Miles", "Length", "2", {"distance_column": "Miles"}),
        ("Notes", "Remarks", "round trip", {"value_meaning": "cost=times 0.5"}),
    ],
)
def test_renamed_column_does_not_drop_a_saved_option_that_changes_costs(
    header, renamed_header, cell, options
):
    spec, text = create_spec(), f"Lane,Cost,{renamed_header}\nSEA-PDX,700,{cell}\n"
    saved = save_options(text.replace(renamed_header, header), spec, **options)
    with pytest.raises(InvalidInputError, match=f"set {next(iter(options))} .* saved_options to ignore"):
        preview_file(text, spec, saved)
    assert read_lanes(text, spec, saved, saved_options="ignore") == [(700, None)]
    assert read_lanes("Lane,Cost\nSEA-PDX,700\n", spec, saved) == [(700, None)]


def test_file_with_other_columns_is_read_if_no_dropped_option_changes_costs():
    spec, text = create_spec(), "Lane,Cost,Remarks\nSEA-PDX,700,round trip\n"
    options = {"value_meaning": "cost=times 0.5"}
    saved = save_options(text.replace("Remarks", "Notes"), spec, duplicates="mean", **options)
    assert read_lanes(text, spec, saved, **options) == [(350, None)]
