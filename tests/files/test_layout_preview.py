"""A member answers a preview's questions once, and the next period's file needs no answer."""

import pickle
import random

import msgspec
import pytest

from peermean.errors import InvalidInputError
from peermean.files.costs.submissions import describe_submission, parse_file
from peermean.files.layouts import apply_changes
from peermean.files.options import ReadOptions, parse_option_values
from peermean.files.review.preview import preview_layout
from tests.files import realistic_exports as exports
from tests.files.realistic_exports import create_freight_spec
from tests.files.support import build_workbook, save_workbook

ANSWERS = {
    exports.create_dispatch_export: [
        "Leave them out",
        "Add it to the cost",
        "It does not belong",
        "Leave out the rows with 'Void'",
        "Only rows with 'Van'",
    ],
    exports.create_revenue_report: ["Linehaul", "Add it to the cost", "No load is missing"],
    exports.create_invoice_lines: [],
    exports.create_german_export: ["Add it to the cost"],
    exports.create_database_dump: ["Leave them out", "Add it to the cost"],
    exports.create_change_log: ["take the latest by 'revision'"],
    exports.create_stop_list: ["Each repeats the load's total"],
    exports.create_mileage_rates: ["Rate/Mile", "Add it to the cost", "It is a minimum charge"],
    exports.create_percentage_rates: ["Add it to the cost", "A percentage"],
    exports.create_bid_workbook: ["Read 'Dry'"],
    exports.create_lane_summary: ["Divide it by 'loads'"],
    exports.create_broker_export: [
        "Customer Rate",
        "Leave them out",
        "Leave out the rows with 'N'",
        "Count the rows with 'Y'",
    ],
}
SPEC, NEXT_SPEC = create_freight_spec(1), create_freight_spec(2)
RATES = b"Route,Linehaul,Fuel\nCHI-ATL,1500,400\nMEM-IND,800,150\n"


def apply_choice(data, spec, preview, choice, saved=None):
    return preview_layout(
        data, spec, parse_option_values(apply_changes(preview.options, choice.changes)), saved
    )


def answer_questions(data, labels, spec=SPEC, saved=None):
    preview = preview_layout(data, spec, saved=saved)
    for label in labels:
        choice = next(
            answer for question in preview.questions for answer in question.answers if label in answer.label
        )
        preview = apply_choice(data, spec, preview, choice, saved)
    return preview


def select_role(data, preview, name, label):
    column = next(column for column in preview.columns if column.name == name)
    return apply_choice(
        data, SPEC, preview, next(item for item in column.choices if item.label.startswith(label))
    )


def confirm_layout(data, labels):
    """Return the saved options, as a store returns them."""
    options = parse_option_values(answer_questions(data, labels).confirmation)
    saved = parse_file(data, SPEC, options).options_to_save
    return msgspec.json.decode(msgspec.json.encode(saved), type=type(saved))


def get_costs(lanes):
    return {lane.lane: lane.cost for lane in lanes}


@pytest.mark.parametrize("create_export", ANSWERS, ids=lambda function: function.__name__)
def test_answers_give_the_right_costs_and_the_next_period_needs_none(create_export):
    data, expected = create_export(1)
    assert get_costs(answer_questions(data, ANSWERS[create_export]).lanes) == pytest.approx(
        expected, abs=0.011
    )
    saved = confirm_layout(data, ANSWERS[create_export])
    data, expected = create_export(2)
    preview = preview_layout(data, NEXT_SPEC, saved=saved)
    assert (preview.source, preview.questions) == ("saved", [])
    assert get_costs(preview.lanes) == pytest.approx(expected, abs=0.011)
    for options in (ReadOptions(), parse_option_values(preview.confirmation)):
        parsed = parse_file(data, NEXT_SPEC, options, saved)
        assert describe_submission(NEXT_SPEC, parsed.submission) == preview.lanes
        assert parsed.options_to_save.layout_code == saved.layout_code


@pytest.mark.parametrize("create_export", ANSWERS, ids=lambda function: function.__name__)
def test_any_choices_give_a_preview_whose_confirmation_submits_its_costs(create_export):
    data, generator = create_export(1)[0], random.Random(create_export.__name__)
    preview = answer_questions(data, ANSWERS[create_export])
    for _ in range(12):
        menus = [item.choices for item in (*preview.columns, *preview.settings)]
        assert preview.columns
        assert all(sum(item.is_selected for item in menu) == 1 for menu in menus)
        answers = [question.answers for question in preview.questions if question.answers]
        preview = apply_choice(data, SPEC, preview, generator.choice(generator.choice(menus + 5 * answers)))
        if preview.confirmation:
            parsed = parse_file(
                data, SPEC, parse_option_values(preview.confirmation), None, SPEC.catalog.bounds
            )
            assert describe_submission(SPEC, parsed.submission) == preview.lanes


def test_unreadable_file_has_rows_roles_and_reasons():
    preview = preview_layout(exports.create_dispatch_export(1)[0], SPEC)
    roles = {column.name: column.role for column in preview.columns}
    assert (preview.source, preview.confirmation, preview.header_row) == ("proposal", None, 1)
    assert (roles["Shipper St"], roles["Ship Date"], roles["FSC"]) == ("origin", "date", "unused")
    assert preview.rows[0].omission_reason == "outside the date range"
    assert [row.omission_reason is None for row in preview.rows] == [False] * 5 + [True] * 15
    assert len(preview.rows[0].cells) == len(preview.columns)
    assert pickle.loads(pickle.dumps(preview)) == preview


def test_fuel_is_asked_for_although_the_session_does_not_define_its_costs():
    preview = preview_layout(RATES, create_freight_spec(cost_includes=None))
    assert [(question.column, question.text) for question in preview.questions] == [
        (2, "Row 2: column 'fuel' has an amount that is not counted")
    ]


def test_menus_assign_the_roles():
    data = b"a,b,c,d\nATL,CHI,2000,100\n"
    preview = select_role(data, preview_layout(data, SPEC), "b", "Origin")
    for name, label in (("a", "Destination"), ("d", "Deduction")):
        preview = select_role(data, preview, name, label)
    assert [column.role for column in preview.columns] == ["destination", "origin", "cost", "deduction"]
    assert get_costs(preview.lanes) == {"CHI-ATL": 1900}


def test_new_column_is_reviewed_again():
    saved = confirm_layout(RATES, ["Add it"])
    data = b"Route,Linehaul,Fuel,Remark\nCHI-ATL,1600,400,ok\n"
    with pytest.raises(InvalidInputError, match=r"not the one that you have confirmed \(new: 'remark'\)"):
        parse_file(data, NEXT_SPEC, ReadOptions(), saved)
    preview = preview_layout(data, NEXT_SPEC, saved=saved)
    assert [question.is_optional for question in preview.questions] == [True]
    assert parse_file(data, NEXT_SPEC, parse_option_values(preview.confirmation), saved).report.row_count == 1


def test_renamed_charge_is_asked_for_again():
    data, saved = RATES.replace(b"Fuel", b"FSC"), confirm_layout(RATES, ["Add it"])
    assert preview_layout(data, NEXT_SPEC, saved=saved).confirmation is None
    assert get_costs(answer_questions(data, ["Add it"], NEXT_SPEC, saved).lanes)["CHI-ATL"] == 1900


def test_charge_that_was_empty_is_asked_for_once_it_has_an_amount():
    saved = confirm_layout(b"Route,Linehaul,Fuel\nCHI-ATL,1500,\n", [])
    with pytest.raises(InvalidInputError, match="column 'fuel' has an amount"):
        parse_file(RATES, create_freight_spec(2, cost_includes=None), ReadOptions(), saved)


def test_column_of_the_previous_period_is_not_confirmed_unasked():
    data = b"Route,Jan-27,Feb-27\nCHI-ATL,1500,1600\n"
    preview = preview_layout(data, NEXT_SPEC, saved=confirm_layout(data, ["Jan-27"]))
    assert preview.confirmation is None
    assert "read column 'Jan-27'" in preview.questions[0].text


@pytest.mark.parametrize("titles", [("Jan", "Feb"), ("Enero", "Febrero")])
def test_worksheet_of_the_previous_period_is_not_read_again(titles):
    sheets = {title: [["lane", "cost"], ["CHI-ATL", 1500 + index]] for index, title in enumerate(titles)}
    data = save_workbook(build_workbook(**sheets))
    saved = confirm_layout(data, [f"Read {titles[0]!r}"])
    assert preview_layout(data, NEXT_SPEC, saved=saved).confirmation is None
    with pytest.raises(InvalidInputError, match="set sheet"):
        parse_file(data, NEXT_SPEC, ReadOptions(), saved)


def test_template_keeps_the_saved_layout():
    data, saved = b"lane,cost\nCHI-ATL,1900\n", confirm_layout(RATES, ["Add it"])
    preview = preview_layout(data, SPEC, saved=saved)
    assert parse_file(data, SPEC, parse_option_values(preview.confirmation), saved).options_to_save is None


def test_preview_does_not_check_the_ranges():
    assert get_costs(preview_layout(b"lane,cost\nCHI-ATL,9000\n", SPEC).lanes) == {"CHI-ATL": 9000}


@pytest.mark.parametrize(
    "data", [b"", b"\n\n", b"lane,cost\n", b"<html>", b"PK\x03\x04", b"\xff\xfe\x00", b'a,"b\n1,2\n', b"7\n"]
)
def test_bad_file_is_a_question(data):
    preview = preview_layout(data, SPEC)
    assert preview.questions
    assert preview.confirmation is None


@pytest.mark.parametrize(
    "text",
    [
        "lane,cost,abzug\nCHI-ATL,1900.00,1200.00\nCHI-ATL,2100.00,1200.00\n",
        "lane,cost,abzug\nCHI-ATL,2000.00,0.125\n",
        "lane,cost,loads\nCHI-ATL,3800,2\n",
    ],
)
def test_preview_asks_about_what_an_unconfirmed_layout_passes(text):
    options = ReadOptions(duplicates="mean")
    spec = create_freight_spec(cost_includes=None)
    assert parse_file(text.encode(), spec, options).report.row_count
    assert len(preview_layout(text.encode(), spec, options).questions) == 1


def test_confirmation_dismisses_the_doubts_about_unknown_columns():
    data = b"Load,Lane,Cost,MPG,Pool\n48211,CHI-ATL,1800,6.49,red\n48215,CHI-ATL,2000,6.12,blue\n"
    preview = preview_layout(data, SPEC)
    assert [(question.column, question.is_optional) for question in preview.questions] == [
        (3, True),
        (4, True),
    ]
    with pytest.raises(
        InvalidInputError, match=f"set confirm_layout to {preview.confirmation['confirm_layout'][0]}"
    ):
        parse_file(data, SPEC, parse_option_values(preview.options))
    assert parse_file(data, SPEC, parse_option_values(preview.confirmation)).report.merged_row_count == 1


@pytest.mark.parametrize(("name", "labels"), [("Shipped", []), ("Ran", ["by column 'ran'"])])
def test_first_of_several_date_columns_is_not_proposed(name, labels):
    text = (
        f"Ordered,{name},Lane,Cost\n2027-01-28,2027-02-20,CHI-ATL,1300\n2027-01-10,2027-01-12,CHI-ATL,1900\n"
    )
    assert get_costs(answer_questions(text.encode(), labels).lanes) == {"CHI-ATL": 1900}
