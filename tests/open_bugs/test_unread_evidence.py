"""A file that shows its costs to be incomplete, totals or of another period is not read without a question.

Each control has the same evidence in a form that the reader recognizes.
"""

from openpyxl.comments import Comment

from peermean.errors import InvalidInputError
from tests.files.support import build_workbook, read_costs, save_workbook
from tests.open_bugs.support import parametrize_trigger


def read_first_cost(data, **options):
    """Return None if the file is rejected. The session's period is 2027-03."""
    try:
        return read_costs(data, **options)["SEA-PDX"]
    except InvalidInputError:
        return None


@parametrize_trigger("column", "Spend", "Cost", "a column named cost is taken for the cost of one load")
def test_lane_total_beside_a_count_is_not_the_cost_of_one_load(column):
    text = f"Lane,Loads,{column}\nSEA-PDX,3,5400\nDEN-SLC,12,18000\n"
    assert read_first_cost(text, cost_column=column) in (None, 1800)


@parametrize_trigger("volume_source", "rows", "column", "only a load export's title is compared")
def test_file_with_another_period_in_its_title_is_rejected(volume_source):
    text = "Rates for November 2025\nlane,cost\nSEA-PDX,1800\nDEN-SLC,1500\n"
    assert read_first_cost(text, volume_source=volume_source) is None


@parametrize_trigger("date", "20261214", "261214", "six digits are not parsed as a date")
def test_loads_of_another_period_are_rejected(date):
    text = f"date,lane,cost\n{date},SEA-PDX,1800\n{date},SEA-PDX,1900\n"
    assert read_first_cost(text, volume_source="rows") is None


@parametrize_trigger("column", "fuel", "zuschlag", "a fraction under an unknown name is no charge")
def test_fractional_surcharge_is_not_ignored(column):
    text = f"lane,cost,{column}\nSEA-PDX,2000.00,0.185\nDEN-SLC,1500.00,0.185\n"
    assert read_first_cost(text) in (None, 2370)


@parametrize_trigger("is_note", False, True, "a row's note is not read for charges")
def test_minimum_charge_above_the_computed_cost_is_not_ignored(is_note):
    column, value = ("notes", "minimum charge 650") if is_note else ("minimum charge", "650")
    text = f"lane,miles,rate per mile,{column}\nSEA-PDX,174,2.50,{value}\n"
    assert read_first_cost(text, cost_column="rate per mile", distance_column="miles") in (None, 650)


@parametrize_trigger("is_comment", False, True, "a cell's comment is not read")
def test_voided_load_does_not_count(is_comment):
    workbook = build_workbook(Loads=[["lane", "cost", "notes"], ["SEA-PDX", 1800], ["SEA-PDX", 2600]])
    if is_comment:
        workbook["Loads"]["B3"].comment = Comment("voided", "billing")
    else:
        workbook["Loads"]["C3"] = "voided"
    assert read_first_cost(save_workbook(workbook), volume_source="rows") in (None, 1800)
