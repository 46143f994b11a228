"""The upload card shows no outdated report, and no rejection outside the viewport."""

# ruff: noqa: F811

import pytest
from playwright.sync_api import expect

from tests.dashboard.support import click_button, get_rows, select_file
from tests.dashboard.test_late_answers import INVALID_FILE, VALID_FILE, delay_answer, session_id  # noqa: F401


@pytest.mark.parametrize("is_withdrawn", [True, False])
def test_late_answer_shows_no_report_of_a_superseded_file(page, clients, session_id, is_withdrawn):
    select_file(page, VALID_FILE, "superseded.csv")
    with delay_answer(page, "PUT", lambda: click_button(page, "Submit")):
        expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX1,200.00"])
        if is_withdrawn:
            clients[0].withdraw_input(session_id)
        else:
            clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,1300\n")
        expected_state = "Withdrawn." if is_withdrawn else "Committed. Your correction"
        expect(page.locator(".input-state")).to_contain_text(expected_state)
    expect(page.get_by_role("button", name="Submit", exact=True)).to_be_hidden()
    assert "superseded.csv has 1 lane" not in page.locator("main").inner_text()


@pytest.mark.usefixtures("session_id")
def test_rejection_is_visible_in_a_short_window(page):
    page.set_viewport_size({"width": 1280, "height": (viewport_height := 600)})
    select_file(page, INVALID_FILE)
    expect(error := page.locator("main .error")).to_be_visible()
    box = error.bounding_box()
    assert 0 <= box["y"] <= viewport_height - box["height"] + 1
