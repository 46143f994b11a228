"""The checks for stray delimiters, totals and currencies accept ordinary files, and catch their variants."""

import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import parse_file
from peermean.files.options import ReadOptions
from peermean.statistics.catalog import LaneSpec
from tests.files.support import build_workbook, create_spec, read_costs, save_workbook

ADDED = {"cost_column": ("linehaul", "fuel")}


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ('lane,cost,notes,miles\nSEA-PDX,700,"Dock 4, Gate B\nCall first",174\nDEN-SLC,880,,520\n', {}),
        ("lane,cost,pallets\nSEA-PDX,700,22\nDEN-SLC,880,26\n", {}),
        ("lane,cost,equipment\nSEA-PDX,700,53 Van\nDEN-SLC,880,48 Van\n", {}),
        ("lane,cost,fsc\nSEA-PDX,700,22%\nDEN-SLC,880,26%\n", {"value_meaning": "fsc:*=count"}),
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


def test_header_row_in_the_corner_is_no_mark_of_the_rows():
    spec = create_spec("SEA-PDX", "PDX-SEA")
    data = b"Origin (column A) / Destination (row 1),PDX,SEA\nSEA,700,\nPDX,,650\n"
    assert read_costs(data, spec, value_meaning="cost=count") == {"SEA-PDX": 700, "PDX-SEA": 650}


def test_bare_cents_in_a_column_of_another_name_are_ambiguous():
    with pytest.raises(InvalidInputError, match="decimal comma"):
        read_costs(b"lane,cost,reference\nSEA-PDX,700,25\nDEN-SLC,880,75\n")


@pytest.mark.parametrize(
    "corner",
    [
        "Origin \u2192 / Destination \u2193",
        "From (columns) / To (rows)",
        "Origin \u2192 Destination \u2193",
        "To \u2193 From \u2192",
        "Destination \u2193 / Origin",
        "From/To (across/down)",
        "From (column) / To (row)",
        "Origins across and destinations down",
    ],
)
def test_mark_in_the_corner_names_the_axis_of_the_rows(corner):
    spec = create_spec(lanes=(LaneSpec("SEA-PDX", 400, 6000), LaneSpec("PDX-SEA", 400, 6000)))
    data = f"{corner},PDX,SEA\nSEA,650,\nPDX,,700\n".encode()
    assert read_costs(data, spec, value_meaning="cost=count") == {"SEA-PDX": 700, "PDX-SEA": 650}


def test_currencies_in_lower_case_must_agree():
    with pytest.raises(InvalidInputError, match="has currency cad"):
        read_costs(b"lane,cost,unit\nSEA-PDX,700,usd\nDEN-SLC,880,cad\n")


def test_further_sheet_of_formulas_without_results_is_not_skipped():
    workbook = build_workbook(
        Rates=[["lane", "cost"], ["SEA-PDX", 700]], More=[["lane", "rate"], ["DEN-SLC", "=800+80"]]
    )
    with pytest.raises(InvalidInputError, match="sheet 'More' has a lane and an amount"):
        read_costs(save_workbook(workbook))


def read_matrix(corner):
    return read_costs(
        f"{corner},PDX,SEA\nSEA,650,\nPDX,,700\n".encode(),
        create_spec("SEA-PDX", "PDX-SEA"),
        value_meaning="cost=count",
    )


@pytest.mark.parametrize(
    "corner", ["From \u2193 To", "Origin \u2192 / Destination", "From (>100 loads) / To", "O/D (rows/col.)"]
)
def test_single_mark_that_may_have_another_meaning_is_ambiguous(corner):
    with pytest.raises(InvalidInputError, match="may be origins or destinations"):
        read_matrix(corner)


@pytest.mark.parametrize(
    "corner",
    [
        "Origin x Destination (rows x cols)",
        "To/From \u2192/\u2193",
        "O/D (rows/columns)",
        "From/To (down/across)",
    ],
)
def test_marks_after_both_axes_apply_in_order(corner):
    assert read_matrix(corner) == {"SEA-PDX": 650, "PDX-SEA": 700}


def test_load_code_without_a_digit_joins_its_rows():
    text = "load,lane,cost,type\nAB3XQZ,SEA-PDX,700,Base\nKQWMRT,DEN-SLC,2600,Base\nKQWMRT,DEN-SLC,300,Fuel\n"
    assert read_costs(text, load_column="load")["DEN-SLC"] == 2900


def test_load_code_without_a_digit_joins_similar_amounts_on_request():
    text = "load,lane,cost\nAB3XQZ,SEA-PDX,700\nKQWMRT,DEN-SLC,1700\nKQWMRT,DEN-SLC,1200\n"
    with pytest.raises(InvalidInputError, match="set outliers to keep to add them up"):
        read_costs(text, load_column="load")
    assert read_costs(text, load_column="load", outliers="keep", load_amounts="add")["DEN-SLC"] == 2900


@pytest.mark.parametrize(("number", "word"), [("AB3XQZ", "TBD"), ("100234", "MANUAL"), ("AB3XQZ", "000000")])
def test_word_without_the_form_of_a_load_code_never_joins_rows(number, word):
    text = f"load,lane,cost\n{number},SEA-PDX,700\n{word},DEN-SLC,2600\n{word},DEN-SLC,300\n"
    with pytest.raises(InvalidInputError, match="does not identify one load"):
        read_costs(text, load_column="load", outliers="keep")


def test_word_with_the_length_of_a_load_code_does_not_join_loads():
    text = "load,lane,cost\nAB3XQZ,SEA-PDX,700\nMANUAL,DEN-SLC,1400\nMANUAL,DEN-SLC,1500\n"
    with pytest.raises(InvalidInputError, match="does not identify one load"):
        read_costs(text, load_column="load")


@pytest.mark.parametrize(("name", "value"), [("fuel rate", 0.45), ("FSC rate", 45), ("fuel", 0.45)])
def test_fuel_rate_without_a_unit_is_not_added_to_an_amount(name, value):
    data = f"lane,linehaul,{name},miles\nSEA-PDX,700,{value},174\nDEN-SLC,880,180,520\n"
    with pytest.raises(InvalidInputError, match="may be a rate that cannot be added to 700"):
        read_costs(data, cost_column=("linehaul", name))
    assert read_costs(data, cost_column=("linehaul", name), unit_rates="keep")["SEA-PDX"] == 700 + value


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("lane,,cost\nSEA-PDX,Seattle,\nDEN-SLC,Denver,2900\n", {}),
        ("lane,linehaul,tolls\nSEA-PDX,700,1.75\nDEN-SLC,2900,0\n", {"cost_column": ("linehaul", "tolls")}),
        ("lane,base rate,fuel rate\nDEN-SLC,2780,120\n", {"cost_column": ("base rate", "fuel rate")}),
    ],
)
def test_unusual_valid_file_is_read(text, options):
    assert read_costs(text.encode(), **options)["DEN-SLC"] == 2900


@pytest.mark.parametrize(
    ("text", "options", "option_name"),
    [
        ("lane,cost,notes\nSEA-PDX,700,Tarp\nDEN-SLC,2900,\n", {}, "outliers"),
        ("lane,linehaul,fuel,notes\nSEA-PDX,680,20,per contract\nDEN-SLC,2900,0,\n", ADDED, "unit_rates"),
    ],
)
def test_remark_that_may_be_a_charge_or_a_unit_names_the_deciding_option(text, options, option_name):
    """The first row may be a tarp fee alone, or have a fuel rate for each of several contracts."""
    with pytest.raises(InvalidInputError, match=f"set {option_name} to keep"):
        read_costs(text, **options)
    assert read_costs(text, **options, **{option_name: "keep"}) == {"SEA-PDX": 700, "DEN-SLC": 2900}


def test_error_about_a_summed_volume_names_the_volume():
    text = "lane,cost,volume,notes\nSEA-PDX,1800,1,a\nSEA-PDX,1800,1,b\nSEA-PDX,1800,2,\n"
    with pytest.raises(InvalidInputError, match=r"volume 2(\.0)? is the sum of 2 adjacent rows"):
        read_costs(text, duplicates="weighted-mean")
