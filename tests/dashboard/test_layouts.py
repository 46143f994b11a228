"""A member drops its own export, corrects how it is read, and confirms the resulting costs."""

import io

import openpyxl
from playwright.sync_api import expect

from tests.dashboard.carrier import OWN_LANES, compute_own_costs, create_export, create_freight_spec
from tests.dashboard.support import (
    MARKUP_LANE,
    choose_role,
    click_button,
    create_spec,
    drop_file,
    get_rows,
    select_file,
    show_session,
)


def get_submit_button(page):
    return page.get_by_role("button", name="Submit", exact=True)


def test_export_needs_one_answer_and_next_month_none(page, clients):
    for period in ("2026-10", "2026-11"):
        session_id = clients[0].create_session(create_freight_spec("monthly", period))
        clients[0].approve_terms(session_id)
        show_session(page, session_id)
        drop_file(page, create_export(period), "loads.xlsx")
        if period == "2026-10":
            expect(page.locator(".sample")).to_contain_text("<b>Riverside</b> Steel")
            expect(page.locator(".sample th.questioned")).to_contain_text("Fuel Surcharge")
            expect(get_submit_button(page)).to_be_hidden()
            click_button(page, "Add it to the cost")
        expect(get_rows(page, "Your cost per lane")).to_have_count(len(OWN_LANES))
        expect(page.locator(".sample")).to_be_visible(visible=period == "2026-10")
        assert not clients[0].get_session(session_id).has_input
        click_button(page, "Submit")
        expect(page.locator(".input-state")).to_contain_text("Committed.")
        costs = compute_own_costs(period)
        assert all(abs(lane.cost - costs[lane.lane]) < 0.006 for lane in clients[0].get_input(session_id))


def test_menus_change_the_cost_per_lane(page, clients):
    show_session(page, clients[0].create_session(create_spec("menus", "2027-01")))
    select_file(page, "Route,Base,Extra,Rebate\nDAL-LAX,820,130,50\nSEA-PDX,400,0,0\n")
    choose_role(page, "Base", "Cost (added)")
    choose_role(page, "Extra", "Cost (added)")
    choose_role(page, "Rebate", "Deduction (subtracted)")
    expect(get_submit_button(page)).to_be_hidden()
    click_button(page, "Leave them out")
    expect(get_rows(page, "Your cost per lane")).to_have_text(["DAL-LAX900.00"])
    expect(page.locator(".sample tr.omitted")).to_contain_text(["SEA-PDX"])
    page.get_by_label("Column Extra").focus()
    choose_role(page, "Extra", "Deduction (subtracted)")
    expect(get_rows(page, "Your cost per lane")).to_have_text(["DAL-LAX640.00"])
    expect(page.get_by_label("Column Extra")).to_be_focused()
    click_button(page, "Submit")
    expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX640.00"])


def test_worksheet_is_chosen_from_a_menu(page, clients):
    workbook = openpyxl.Workbook()
    workbook.remove(workbook.active)
    for name, row in (("East", [MARKUP_LANE, 1734]), ("West", ["DAL-LAX", 2890])):
        sheet = workbook.create_sheet(name)
        sheet.append(["lane", "cost"])
        sheet.append(row)
    workbook.save(stream := io.BytesIO())
    show_session(page, clients[0].create_session(create_spec("sheets", "2027-01")))
    drop_file(page, stream.getvalue(), "costs.xlsx")
    expect(page.locator(".question")).to_contain_text(["East"])
    page.get_by_label("Worksheet", exact=True).select_option(label="West")
    click_button(page, "Submit")
    expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX2,890.00"])


def test_unreadable_file_is_explained_and_a_corrected_one_with_its_name_is_read(page, clients, tmp_path):
    show_session(page, clients[0].create_session(create_spec("unreadable", "2027-01")))
    (file := tmp_path / "costs.csv").write_text("lane,cost\nDAL-LAX,abc\n")
    page.get_by_label("Cost file").set_input_files(file)
    expect(page.locator(".question")).to_contain_text("abc")
    expect(get_submit_button(page)).to_be_hidden()
    expect(page.get_by_label("Cost file")).to_have_value("")  # Otherwise the same choice fires no event.
    file.write_text("lane,cost\nDAL-LAX,4100\n")
    page.get_by_label("Cost file").set_input_files(file)
    expect(get_rows(page, "Your cost per lane")).to_have_text(["DAL-LAX4,100.00"])
    file.write_text("lane,cost\nDAL-LAX,100\n")
    click_button(page, "Submit")
    expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX4,100.00"])


def test_curves_and_fleets_are_submitted(page, clients):
    files = {
        "curve": (
            {"max_slope": 5000},
            "lane,price,cost\nDAL-LAX,100,9000\nDAL-LAX,1500,0\nDAL-LAX,5000,9000\n",
        ),
        "profit": ({"pass_count": 1}, "lane,cost,volume,price,elasticity\nDAL-LAX,1500,40,2200,3\n"),
    }
    for objective_type, (parameters, text) in files.items():
        fields = {"mode": "protected", "objective": {"type": objective_type, **parameters}}
        volume = {"max_volume": 500} if objective_type == "profit" else {}
        session_id = clients[0].create_session(create_spec(objective_type, "1", **fields, **volume))
        clients[0].approve_terms(session_id)
        show_session(page, session_id)
        select_file(page, text)
        click_button(page, "Submit")
        expect(page.locator(".input-state")).to_contain_text("Committed.")
