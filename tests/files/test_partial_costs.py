"""Files that would give a part of a cost, or that of other loads. Each answer gives the right cost."""

from datetime import UTC, date, datetime

import pytest

from peermean.errors import ConflictError, InvalidInputError
from peermean.files.costs.cost_tables import compute_layout_code
from peermean.files.costs.submissions import parse_file
from peermean.files.options import ReadOptions
from peermean.statistics.catalog import LaneSpec
from tests.files.support import create_spec, create_workbook, preview_file, read_costs

TERMS = {"period": "2027-01", "lanes": (LaneSpec("CHI-ATL", 400, 6000), LaneSpec("MEM-IND", 400, 6000))}
SPEC, FUEL_SPEC = create_spec(**TERMS), create_spec(**TERMS, cost_includes="linehaul and fuel")
MEAN = {"duplicates": "mean"}
LOADS = MEAN | {"load_column": "load"}
DELIVERED = {"filter_column": "status", "filter_value": "Delivered"}
MOVES = (
    "load,lane,cost,status\n101,CHI-ATL,1900,Delivered\n102,CHI-ATL,1300,Delivered\n102,CHI-ATL,800,Rolling\n"
)
CHARGES = "load,lane,charge,cost\n101,CHI-ATL,Linehaul,1500\n101,CHI-ATL,Fuel,400\n"
LOAD_ROWS = "load,lane,cost\n101,CHI-ATL,1800\n102,CHI-ATL,2000\n"


def check_answer(data, spec, options, message, answer, expected):
    with pytest.raises(InvalidInputError, match=message):
        read_costs(data, spec, **options)
    assert read_costs(data, spec, **options | answer)["CHI-ATL"] == expected


@pytest.mark.parametrize("name", ["Fuel Surcharge", "Carrier FSC", "Dieselzuschlag", "BAF", "Other Charges"])
@pytest.mark.parametrize("column", ["Linehaul", "cost"])
def test_unread_charge_needs_a_role_if_the_session_defines_its_costs(column, name):
    text, options = f"lane,{column},{name}\nCHI-ATL,1500,400\n", {"cost_column": column}
    check_answer(text, FUEL_SPEC, options, "is not counted", {"cost_column": (column, name)}, 1900)
    assert read_costs(text, FUEL_SPEC, **options, value_meaning=f"{name}:*=count") == {"CHI-ATL": 1500}


@pytest.mark.parametrize(
    ("header", "values", "answer"),
    [
        ("Total", "1900", {"cost_column": "Total"}),
        ("Gross", "1900", {"cost_column": "Gross", "value_meaning": "Linehaul:*=count"}),
        ("Fuel,Total", "400,1900", {"cost_column": "Total"}),
        (
            "Miles,FSC/mi",
            "800,0.50",
            {"cost_column": ("Linehaul", "FSC/mi"), "value_meaning": "FSC/mi=per Miles"},
        ),
        ("Fuel,Tolls", "350,50", {"cost_column": ("Linehaul", "Fuel", "Tolls")}),
    ],
)
def test_linehaul_does_not_dismiss_another_form_of_the_charges(header, values, answer):
    text = f"lane,Linehaul,{header}\nCHI-ATL,1500,{values}\n"
    check_answer(text, FUEL_SPEC, {"cost_column": "Linehaul"}, "is not counted", answer, 1900)


def test_charge_in_the_first_column_needs_a_role():
    text = "fuel,lane,cost\n400,CHI-ATL,1500\n"
    check_answer(text, FUEL_SPEC, {}, "is not counted", {"cost_column": ("cost", "fuel")}, 1900)


def test_charge_after_the_sampled_rows_needs_a_role():
    text = "lane,cost,fuel\n" + "CHI-ATL,1500,\n" * 399 + "CHI-ATL,1500,400\n"
    check_answer(text, FUEL_SPEC, MEAN, "row 401", {"cost_column": ("cost", "fuel")}, 1501)


@pytest.mark.parametrize(
    ("header", "values"),
    [
        ("Linehaul,Fuel", "1500,400"),
        ("Miles,Weight,Pallets,Stops,Origin Zip,PO #", "716,42000,24,2,60632,812"),
        ("Miles,Rate per mile", "760,2.50"),
        ("min,max", "400,6000"),
        ("Min fare,Max fare", "1950,2400"),
        ("Fuel", "0.00"),
    ],
)
def test_parts_and_quantities_need_no_role(header, values):
    assert read_costs(f"lane,cost,{header}\nCHI-ATL,1900,{values}\n", FUEL_SPEC) == {"CHI-ATL": 1900}


def test_filter_does_not_dismiss_a_charge():
    options = LOADS | {"filter_column": "charge", "filter_value": "Linehaul"}
    answer = {"filter_column": ("charge", "charge"), "filter_value": ("Linehaul", "Fuel")}
    check_answer(CHARGES, FUEL_SPEC, options, "removes the charge 'Fuel'", answer, 1900)
    check_answer(CHARGES, SPEC, options, "removes the charge", {"value_meaning": "charge:Fuel=skip"}, 1500)


def test_filter_does_not_dismiss_a_charge_with_an_unknown_code():
    options = LOADS | {"filter_column": "charge", "filter_value": "Linehaul"}
    answer = {"filter_column": ("charge", "charge"), "filter_value": ("Linehaul", "FUE")}
    answer["value_meaning"] = "charge:FUE=add"
    check_answer(CHARGES.replace("Fuel", "FUE"), SPEC, options, "has another amount", answer, 1900)


@pytest.mark.parametrize(
    ("column", "name"),
    [("Linehaul", "Fuel"), ("Fracht", "Dieselzuschlag"), ("cost", "FSC"), ("Rate", "ACC1")],
)
def test_unread_charge_needs_a_role_if_the_session_does_not_define_its_costs(column, name):
    text, options = f"lane,{column},{name}\nCHI-ATL,1500,400\n", {"cost_column": column}
    check_answer(text, SPEC, options, "is not counted", {"cost_column": (column, name)}, 1900)
    assert read_costs(text, SPEC, **options, value_meaning=f"{name}:*=count") == {"CHI-ATL": 1500}
    check_answer(text, SPEC, {"cost_column": name}, "is not counted", {"cost_column": (column, name)}, 1900)


@pytest.mark.parametrize(("header", "values"), [("Linehaul", "1500"), ("Linehaul,Tolls", "1450,50")])
def test_total_whose_terms_omit_a_charge_lacks_it(header, values):
    text = f"lane,{header},Total,Fuel\nCHI-ATL,{values},1500,400\n"
    answer = {"cost_column": ("Total", "Fuel"), "value_meaning": "Total=add"}
    check_answer(text, FUEL_SPEC, {"cost_column": "Total"}, "'fuel' has an amount", answer, 1900)


def test_caption_about_an_included_charge_needs_an_answer():
    text = "lane,cost\nCHI-ATL,1900\nPlus fuel,\n"
    check_answer(text, FUEL_SPEC, {}, "names a charge", {"value_meaning": "caption:Plus fuel=count"}, 1900)


def test_product_of_the_rate_is_no_charge():
    text = "lane,Miles,RPM,Amount\nCHI-ATL,760,2.50,1900\nMEM-IND,400,2.25,900\n"
    assert read_costs(text, FUEL_SPEC, cost_column="RPM") == {"CHI-ATL": 1900, "MEM-IND": 900}


@pytest.mark.parametrize(
    ("name", "outside", "inside"),
    [
        ("Ship Date", "2026-12-04", "2027-01-06"),
        ("Ship Date", "2027-02-01", "2027-01-31"),
        ("Abgang", "14.12.2026", "16.01.2027"),
        ("Picked up", "12/14/2026 8:00 AM", "1/16/2027 9:30 PM"),
        ("Start Date", "14-Dec-26", "16-Jan-27"),
        ("x", "20261204", "20270106"),
        ("Date", "46360", "46393"),
    ],
)
def test_load_of_another_period_does_not_count(name, outside, inside):
    text = f"load,{name},lane,cost\n101,{outside},CHI-ATL,1300\n102,{inside},CHI-ATL,1900\n"
    check_answer(text, SPEC, MEAN, "outside period '2027-01'", {"date_column": name}, 1900)


def test_heading_of_another_period_needs_a_meaning():
    text = "lane,cost\nDecember 2026,\nCHI-ATL,1300\nJanuary 2027,\nCHI-ATL,1900\n"
    check_answer(text, SPEC, MEAN, "'December 2026'", {"value_meaning": "heading:December 2026=skip"}, 1900)


def test_invoice_date_does_not_vouch_for_an_old_load():
    text = "Billed,Ran,lane,cost\n2027-01-03,2026-11-04,CHI-ATL,1300\n2027-01-09,2027-01-06,CHI-ATL,1900\n"
    check_answer(text, SPEC, MEAN, "column 'ran'", {"date_column": "Ran"}, 1900)


@pytest.mark.parametrize(
    ("name", "outside", "inside"),
    [
        ("Month", "Dec-26", "Jan-27"),
        ("Month", "December", "January"),
        ("Month", "202612", "202701"),
        ("Month", "12", "1"),
        ("Monat", "Dezember 2026", "Januar 2027"),
        ("Jahr", "2026", "2027"),
        ("Week", "W50", "W02"),
        ("Quarter", "Q4", "Q1"),
        ("Ran", "12/14", "1/16"),
        ("Ran", "14-Dec", "16-Jan"),
        ("Ran", "14DEC2026", "16JAN2027"),
        ("ts", "1797235200", "1800086400"),
        ("Span", "12/14/2026 - 12/20/2026", "1/11/2027 - 1/17/2027"),
    ],
)
def test_partial_date_selects_the_period(name, outside, inside):
    text = f"{name},lane,cost\n{outside},CHI-ATL,1300\n{inside},CHI-ATL,1900\n"
    check_answer(text, SPEC, MEAN, "outside period", {"filter_column": name, "filter_value": inside}, 1900)


@pytest.mark.parametrize(
    ("header", "first", "second"),
    [
        ("Ordered,Ran", "2027-01-28,2027-02-20", "2027-01-10,2027-01-12"),
        ("Purchased,Ran", "2027-01-28,2027-02-20", "2027-01-10,2027-01-12"),
        ("Invoiced,Ran", "2027-01-03,2026-12-22", "2027-01-14,2027-01-12"),
    ],
)
def test_only_the_pickup_date_vouches_for_other_dates(header, first, second):
    text = f"{header},lane,cost\n{first},CHI-ATL,1300\n{second},CHI-ATL,1900\n"
    check_answer(text, SPEC, MEAN, "column 'ran'", {"date_column": "Ran"}, 1900)


@pytest.mark.parametrize(
    ("name", "value"),
    [("City", "Decatur"), ("Notes", "Margin"), ("Transit days", "3-5"), ("Stop", "2/3"), ("Weekday", "7")],
)
def test_text_that_resembles_a_date_is_none(name, value):
    assert read_costs(f"lane,{name},cost\nCHI-ATL,{value},1900\n", SPEC) == {"CHI-ATL": 1900}


def test_filter_for_an_earlier_month_does_not_pass_unasked():
    text, options = "Month,lane,cost\nDec-26,CHI-ATL,1300\nJan-27,CHI-ATL,1900\n", {"filter_column": "Month"}
    options["filter_value"] = "Dec-26"
    check_answer(text, SPEC, options, "outside period", {"filter_value": "Jan-27"}, 1900)


@pytest.mark.parametrize("title", ["Loads of December 2026", "From 12/01/2026 to 01/31/2027"])
def test_title_of_another_period_needs_an_answer(title):
    answer = {"value_meaning": f"caption:{title}=count"}
    check_answer(f"{title},,\n{LOAD_ROWS}", SPEC, MEAN, "outside period", answer, 1900)


@pytest.mark.parametrize(
    "options",
    [
        {"date_column": "Ran", "date_to": "2027-03-31"},
        {"value_meaning": "Ran:*=count"},
        {"value_meaning": "Ran:2027-03-20=count"},
        {"filter_column": "Ran", "filter_value": "2027-03-20", "value_meaning": "Ran:*=count"},
    ],
)
def test_no_option_admits_a_row_below_the_minimum_age(options, monkeypatch):
    data = b"Ran,lane,cost\n2027-01-06,CHI-ATL,1800\n2027-03-20,CHI-ATL,2000\n"
    parsed = parse_file(data, SPEC, ReadOptions(**MEAN, **options))
    monkeypatch.setattr("time.time", datetime(2027, 4, 20, tzinfo=UTC).timestamp)
    with pytest.raises(ConflictError, match="min_data_age_days to 31"):
        parsed.check_age(SPEC.period, 31)
    parsed.check_age(SPEC.period, 30)


@pytest.mark.parametrize(
    ("header", "values", "options"),
    [
        ("Shipped,Due", "2027-01-06,2070-01-01", {}),
        ("Ran,Due", "2027-01-06,2070-01-01", {"date_column": "Ran"}),
        ("Expires", "2070-01-01", {"date_column": "Expires", "date_to": "9999-12-31"}),
    ],
)
def test_future_deadline_is_no_recent_row(header, values, options):
    data = f"{header},lane,cost\n{values},CHI-ATL,1900\n".encode()
    latest_load = parse_file(data, SPEC, ReadOptions(**options)).latest_load
    assert latest_load is None or latest_load[0] == date(2027, 1, 6)


@pytest.mark.parametrize("period", ["2027-01", "Jan 2027", "Q4 2026"])
def test_export_of_a_later_month_is_rejected(period):
    text = "Shipped,lane,cost\n2027-03-02,CHI-ATL,1300\n2027-03-09,MEM-IND,900\n"
    with pytest.raises(InvalidInputError, match="outside period"):
        read_costs(text, create_spec("CHI-ATL", "MEM-IND", period=period))


def test_date_of_the_export_does_not_vouch_for_its_loads():
    text = (
        "Printed,Shipped,lane,cost\n2027-01-31,2026-11-04,CHI-ATL,1300\n2027-01-31,2027-01-06,CHI-ATL,1900\n"
    )
    check_answer(text, SPEC, MEAN, "column 'shipped'", {"date_column": "Shipped"}, 1900)


@pytest.mark.parametrize(
    ("header", "first", "second"),
    [
        ("Shipped,Due", "2027-01-05,2027-03-06", "2027-01-30,2027-03-31"),
        ("Shipped,Delivered", "2027-01-30,2027-02-02", "2027-01-20,2027-01-22"),
        ("Shipped,Ordered", "2027-01-02,2026-12-28", "2027-01-20,2027-01-15"),
        ("Ordered,Pickup", "2026-11-28,2027-01-02", "2027-01-15,2027-01-20"),
        ("Shipped,Paid", "01/05/2027,1900-01-01", "01/02/2027,"),
    ],
)
def test_export_for_the_period_needs_no_date_option(header, first, second):
    text = f"{header},lane,cost\n{first},CHI-ATL,1800\n{second},CHI-ATL,2000\n"
    assert read_costs(text, SPEC, **MEAN) == {"CHI-ATL": 1900}


@pytest.mark.parametrize(
    "options",
    [
        LOADS | DELIVERED | {"load_amounts": "add"},
        LOADS | DELIVERED,
        MEAN | DELIVERED,
        LOADS | {"load_amounts": "add", "value_meaning": "status:Rolling=skip"},
    ],
)
def test_rest_of_a_load_does_not_count_as_a_whole_one(options):
    check_answer(MOVES, SPEC, options, "load '102' has another amount", {"partial_loads": "skip"}, 1900)
    assert read_costs(MOVES, SPEC, **options, partial_loads="keep") == {"CHI-ATL": 1600}


@pytest.mark.parametrize("options", [MEAN, LOADS])
def test_load_that_the_period_splits_can_be_left_out(options):
    text = "load,day,lane,cost\n101,2027-01-09,CHI-ATL,1900\n"
    text += "102,2027-01-31,CHI-ATL,1300\n102,2027-02-01,CHI-ATL,800\n"
    check_answer(
        text, SPEC, options | {"date_column": "day"}, "outside the date", {"partial_loads": "skip"}, 1900
    )


@pytest.mark.parametrize(
    ("column", "numbers", "rule"),
    [
        ("Type", ("4821", "4821"), "add"),
        ("Driver", ("4821", "4821"), None),
        ("Status", ("4821-1", "4821-2"), "add-related"),
        ("Status", ("4821", ""), "add"),
    ],
)
def test_any_filter_that_splits_a_load_is_detected(column, numbers, rule):
    text = f"load,lane,cost,{column}\n4800,CHI-ATL,1900,A\n{numbers[0]},CHI-ATL,950,A\n"
    text += f"{numbers[1]},CHI-ATL,950,B\n"
    options = LOADS | {"filter_column": column, "filter_value": "A", "load_amounts": rule}
    check_answer(text, SPEC, options, "has another amount", {"partial_loads": "skip"}, 1900)


@pytest.mark.parametrize("name", ["Ref", "Ticket", "Job #"])
def test_split_load_is_detected_by_a_reference(name):
    text = MOVES.replace("load", name)
    check_answer(text, SPEC, MEAN | DELIVERED, "has another amount", {"partial_loads": "skip"}, 1900)


def test_cancelled_row_is_no_part_of_its_load():
    assert read_costs(MOVES.replace("Rolling", "Void"), SPEC, **LOADS, **DELIVERED) == {"CHI-ATL": 1600}


@pytest.mark.parametrize("name", ["Min Charge", "Minimum", "Floor"])
@pytest.mark.parametrize(
    ("column", "options"),
    [("RPM", {}), ("Rate", {"distance_column": "Miles"}), ("Rate", {"value_meaning": "Rate=per Miles"})],
)
def test_minimum_charge_raises_the_product_of_a_rate(column, options, name):
    text = f"lane,Miles,{column},{name}\nMEM-IND,700,2.50,650\nCHI-ATL,180,2.50,650\n"
    options = options | {"cost_column": column}
    check_answer(text, SPEC, options, "may be a minimum", {"minimum_column": name}, 650)
    assert read_costs(text, SPEC, **options, minimum_column=name)["MEM-IND"] == 1750


def test_percentage_applies_to_the_charge_after_its_minimum():
    text = "lane,Miles,RPM,Min,Fuel %\nCHI-ATL,180,2.50,650,20%\nMEM-IND,700,2.50,650,20%\n"
    options = {
        "cost_column": ("RPM", "Fuel %"),
        "value_meaning": "Fuel %=per 100 RPM",
        "minimum_column": "Min",
    }
    assert read_costs(text, SPEC, **options) == {"CHI-ATL": 780, "MEM-IND": 2100}


@pytest.mark.parametrize("footer", ["Minimum charge $650", "All loads at least $650", "MC: 650.00"])
def test_minimum_in_a_footer_is_an_error_if_it_raises_a_cost(footer):
    text = f"lane,Miles,RPM\nCHI-ATL,180,2.50\n{footer},,\n"
    with pytest.raises(InvalidInputError, match="may state a minimum"):
        read_costs(text, SPEC, cost_column="RPM")
    assert read_costs(text.replace("180", "700"), SPEC, cost_column="RPM") == {"CHI-ATL": 1750}


def test_minimum_distance_is_not_ignored():
    with pytest.raises(InvalidInputError, match="'min miles' may be a minimum"):
        read_costs(
            "lane,Distance,RPM,Min Miles\nCHI-ATL,180,2.50,250\n",
            SPEC,
            cost_column="RPM",
            distance_column="Distance",
        )


@pytest.mark.parametrize("name", ["Avg Revenue Per Load", "Schnitt"])
def test_total_beside_its_mean_is_not_one_load(name):
    text = f"lane,Umsatz,{name}\nCHI-ATL,5701.00,1900.33\nMEM-IND,1800.00,900.00\n"
    check_answer(text, SPEC, {"cost_column": "Umsatz"}, "total of several", {"cost_column": name}, 1900.33)


def test_total_beside_a_count_is_not_one_load():
    text, answer = "lane,Anzahl,Umsatz\nCHI-ATL,3,5700\n", {"value_meaning": "Umsatz=total of Anzahl"}
    check_answer(text, SPEC, {"cost_column": "Umsatz"}, "total of several", answer, 1900)


@pytest.mark.parametrize(("name", "value"), [("Linehaul", 1900), ("RPM", 2.5), ("Rate", 1900)])
def test_rate_beside_a_volume_is_one_load(name, value):
    text = f"lane,miles,{name},volume\nCHI-ATL,760,{value},4\n"
    assert read_costs(text, SPEC, cost_column=name) == {"CHI-ATL": 1900}


def test_total_that_grows_with_the_loads_is_not_one_load():
    text = "lane,Loads,Umsatz\nCHI-ATL,3,5700\nMEM-IND,1,900\nMEM-IND,2,1900\n"
    answer = {"value_meaning": "Umsatz=total of Loads"}
    check_answer(text, SPEC, MEAN | {"cost_column": "Umsatz"}, "total of several", answer, 1900)


@pytest.mark.parametrize(
    "footer",
    [
        "Total,,99000",
        "Some data may have been omitted.,,",
        "Note: results were truncated,,",
        "Showing 1-2 of 320 rows,,",
        "Page 1 of 4,,",
        "... 348 more rows,,",
        "Results are limited to the first 2 rows,,",
        "Some loads were dropped,,",
        "Ergebnis gekürzt,,",
        "Count: 320,,",
        "Grand Total (320),,",
        "Report truncated,,",
        "Total,,3800\nSome data may have been omitted.,,",
        "Total loads: 320,,",
    ],
)
def test_export_that_lacks_rows_is_rejected(footer):
    with pytest.raises(InvalidInputError, match="may lack some loads"):
        read_costs(f"{LOAD_ROWS}{footer}\n", SPEC, **MEAN)


def test_title_that_states_a_share_of_the_rows_is_rejected():
    with pytest.raises(InvalidInputError, match="may lack some loads"):
        read_costs(f"Showing 2 of 350 loads,,\n{LOAD_ROWS}", SPEC, **MEAN)


@pytest.mark.parametrize(
    "footer",
    [
        "Total,,3800",
        "Average,,1900",
        "Page 4 of 4,,",
        "2 of 2 rows,,",
        "2 rows,,",
        "Printed 2027-02-03 by dispatch,,",
    ],
)
def test_footer_of_a_complete_export_is_a_note(footer):
    assert read_costs(f"{LOAD_ROWS}{footer}\n", SPEC, **MEAN) == {"CHI-ATL": 1900}


@pytest.mark.parametrize(
    ("value", "code"), [(5, '0"%"'), (5, r"0.0\%"), (5, '"%"0'), (5, '0" %"'), (0.05, "0%")]
)
def test_percentage_is_not_subtracted_as_an_amount(value, code):
    data = create_workbook([["lane", "cost", "discount"], ["CHI-ATL", 2000, value]], C2=code)
    options = {"cost_column": ("cost", "discount"), "value_meaning": "discount=subtract"}
    check_answer(
        data, SPEC, options, "%|percentage", {"value_meaning": "discount=subtract per 100 cost"}, 1900
    )


def test_percentage_that_is_declared_as_a_fraction_names_its_meaning():
    options = {"cost_column": ("cost", "fsc"), "value_meaning": "fsc=per cost"}
    answer = {"value_meaning": "fsc=per 100 cost"}
    check_answer("lane,cost,fsc\nCHI-ATL,1520,25%\n", SPEC, options, "'per 100 cost'", answer, 1900)


def test_percentage_of_a_deduction_is_not_added():
    options = {"cost_column": ("cost", "discount"), "value_meaning": "discount=per 100 cost"}
    answer = {"value_meaning": "discount=subtract per 100 cost"}
    check_answer("lane,cost,discount\nCHI-ATL,2000,5\n", SPEC, options, answer["value_meaning"], answer, 1900)


@pytest.mark.parametrize(
    ("lane", "options"), [("CHI | ATL", {}), ("CHI to ATL", {}), ("CHI :: ATL", {"lane_separator": "::"})]
)
def test_lane_with_another_separator(lane, options):
    assert read_costs(f"lane,cost\n{lane},1900\n", SPEC, **options) == {"CHI-ATL": 1900}


@pytest.mark.parametrize("header", ["", "id,from,to,amount\n", "Rates\n\nid,hub,hub,\n"])
@pytest.mark.parametrize("first_id", [1, 2])
def test_columns_are_named_by_position(header, first_id):
    text = f"{header}{first_id},CHI,ATL,1900\n3,MEM,IND,900\n"
    costs = read_costs(text, SPEC, origin_column="2", destination_column="3", cost_column="4")
    assert costs == {"CHI-ATL": 1900, "MEM-IND": 900}


def test_latest_version_of_a_load_counts():
    text = "load,lane,cost,changed\n101,CHI-ATL,1800,1/15/2027 1:00 PM\n101,CHI-ATL,1700,1/15/2027 9:00 AM\n"
    preview = preview_file(
        text + "102,CHI-ATL,2000,1/15/2027 9:00 AM\n", SPEC, **LOADS, load_amounts="repeated"
    )
    assert (preview.lanes[0].cost, [row.row for row in preview.skipped_rows]) == (1900, [3])


def test_version_replaces_a_lane_and_a_status():
    text = "load,lane,cost,status,v\n101,MEM-IND,900,Delivered,9\n101,CHI-ATL,1900,Delivered,10\n"
    text += "102,CHI-ATL,2500,Delivered,1\n102,CHI-ATL,2500,Void,2\n"
    assert read_costs(text, SPEC, **LOADS, **DELIVERED, version_column="v") == {"CHI-ATL": 1900}


def test_stops_with_times_are_not_taken_for_versions():
    text = (
        "load,lane,cost,stop,time\n101,CHI-ATL,1200,1,2027-01-05 04:00\n101,CHI-ATL,700,2,2027-01-05 09:00\n"
    )
    check_answer(
        text, SPEC, LOADS | {"load_amounts": "repeated"}, "different amounts", {"load_amounts": "add"}, 1900
    )


@pytest.mark.parametrize("options", [{}, {"distance_column": "miles"}])
def test_declared_rate_is_added_to_a_named_one(options):
    text = "lane,miles,rate_per_mile,fuel_rate\nCHI-ATL,700,2.00,0.20\n"
    columns = {"cost_column": ("rate_per_mile", "fuel_rate"), "value_meaning": "fuel_rate=per miles"}
    assert read_costs(text, SPEC, **columns, **options) == {"CHI-ATL": 1540}


def test_word_among_times_is_a_placeholder_unless_it_cancels_the_load():
    text = "lane,cost,eta\nCHI-ATL,1800,07:00\nCHI-ATL,2000,TBD\nCHI-ATL,1900,09:15\n"
    assert read_costs(text, SPEC, **MEAN) == {"CHI-ATL": 1900}
    check_answer(text.replace("TBD", "CXL"), SPEC, MEAN, "'CXL'", {"value_meaning": "eta:CXL=skip"}, 1850)


def test_unknown_boolean_columns_need_an_answer_or_the_confirmation():
    text = "lane,cost,tendered,sandbox\nCHI-ATL,1900,True,False\nCHI-ATL,2600,False,True\n"
    answer = {"value_meaning": ("sandbox:True=skip", "sandbox:False=count")}
    check_answer(text, SPEC, MEAN, "column 'sandbox'", answer, 1900)
    code = compute_layout_code(["lane", "cost", "tendered", "sandbox"])
    check_answer(text, SPEC, MEAN, f"confirm_layout to {code}", {"confirm_layout": code}, 2250)
