"""Answers that arrive after the user has moved on stay tied to their session and file."""

import contextlib

import pytest
from playwright.sync_api import expect

from peermean.owner.automation.standing import get_action_name
from tests.dashboard.support import click_button, create_spec, get_rows, select_file, show_session
from tests.dashboard.test_organizer import fill_fields, open_announcement
from tests.node.support import wait_until

VALID_FILE, INVALID_FILE = "lane,cost\nDAL-LAX,1200\n", "lane,cost\nDAL-LAX,99999\n"


@contextlib.contextmanager
def delay_answer(page, method, start_request):
    """Call `start_request`, let the node handle its request, and deliver the answer when the block ends."""
    routes = []

    def hold_request(route):
        if route.request.method == method and not routes:
            routes.append(route)
        else:
            route.fallback()

    page.route("**/v1/sessions**", hold_request)
    page.route("**/v1/sessions/**", hold_request)
    start_request()
    while not routes:
        page.wait_for_timeout(20)
    response = routes[0].fetch()
    yield
    routes[0].fulfill(response=response)


def accept_dialogs(page):
    """Return the list to which their messages are appended."""
    messages = []
    page.on("dialog", lambda dialog: (messages.append(dialog.message), dialog.accept()))
    return messages


@pytest.fixture
def session_id(request, page, clients):
    """An open session with a submission, which `page` shows."""
    session_id = clients[0].create_session(create_spec(request.node.name[5:45], "1"))
    clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,700\n")
    show_session(page, session_id)
    expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX700.00"])
    yield session_id
    clients[0].cancel_session(session_id)  # The next test may then submit the same costs.
    wait_until(lambda: clients[0].get_session(session_id).is_final)


def test_late_announcement_does_not_change_the_session_to_close(page, clients, session_id):
    messages = accept_dialogs(page)
    open_announcement(page)
    fill_fields(page, {"Topic": "slow", "Period": "1"})
    with delay_answer(page, "POST", lambda: click_button(page, "Announce")):
        show_session(page, session_id)
    expect(page.locator("#notices")).to_contain_text("slow · 1 was announced.")
    click_button(page, "Close the session")
    expect(page.locator("main h1")).to_contain_text("refused")
    sessions = {session.topic: session for session in clients[0].list_sessions()}
    assert sessions["slow"].status == "open"
    assert messages[0].startswith(f"{clients[0].get_session(session_id).topic} · 1: ")


@pytest.mark.usefixtures("session_id")
def test_withdrawal_whose_answer_is_lost_shows_its_state_and_no_error(page):
    def fail_after_withdrawal(route):
        if route.request.method != "DELETE":
            return route.fallback()
        route.fetch()
        return route.fulfill(status=503, json={"error": "it may or may not count; retry"})

    messages = accept_dialogs(page)
    page.route("**/input*", fail_after_withdrawal)
    with page.expect_response(lambda response: response.status == 503):
        click_button(page, "Withdraw")
    expect(page.locator(".input-state")).to_contain_text("Withdrawn.")
    expect(page.get_by_role("button", name="Withdraw")).to_be_hidden()
    expect(page.locator("main")).not_to_contain_text("may or may not count")
    assert len(messages) == 1
    assert "withdrawal_whose_answer_is_lost" in messages[0]


def test_rejection_is_shown_after_leaving_its_session(page, clients, session_id):
    page.route("**/preview*", lambda route: route.abort())  # Otherwise it rejects the file first.
    select_file(page, INVALID_FILE, "correction.csv")
    with delay_answer(page, "PUT", lambda: click_button(page, "Submit")):
        show_session(page, clients[0].create_session(create_spec("other", "1")))
    expect(page.locator("#notices")).to_contain_text(
        f"{clients[0].get_session(session_id).topic} · 1: correction.csv was not submitted. "
        "It replaced no earlier submission. Row 2"
    )
    click_button(page, "Dismiss")
    expect(page.locator("#notices")).to_be_empty()


@pytest.mark.usefixtures("session_id")
def test_answer_names_its_file_or_is_dropped_after_another_choice(page):
    with delay_answer(page, "POST", lambda: select_file(page, INVALID_FILE, "first.csv")):
        select_file(page, VALID_FILE, "second.csv")
        expect(page.locator("main")).to_contain_text("Nothing is submitted yet")
    with delay_answer(page, "PUT", lambda: click_button(page, "Submit")):
        expect(get_rows(page, "Your cost per lane")).to_have_text(["DAL-LAX1,200.00"])
        select_file(page, "lane,cost\nDAL-LAX,1400\n", "third.csv")
    expect(page.locator("main")).to_contain_text("second.csv has 1 lane from 1 row.")
    expect(get_rows(page, "Your cost per lane")).to_have_text(["DAL-LAX1,400.00"])
    expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX1,200.00"])


def test_earlier_submission_does_not_count_after_a_cancellation(page, clients, session_id):
    select_file(page, INVALID_FILE)
    expect(page.get_by_role("status")).to_contain_text("still counts.")
    clients[0].cancel_session(session_id)
    expect(page.locator("main h1")).to_contain_text("refused")
    expect(page.locator("main")).to_contain_text("input.csv was not submitted.")
    expect(page.locator("main")).not_to_contain_text("still counts")


def test_pending_standing_submission_can_be_withdrawn(page, cluster, session_id):
    def add_warning(route):
        warnings = [f"{get_action_name(session_id)}: its rows wait for a later export"]
        route.fulfill(json=route.fetch().json() | {"warnings": warnings})

    cluster.nodes[0].create_client().withdraw_input(session_id)
    card = page.get_by_role("region", name="Your submission")
    expect(card).to_contain_text("You have submitted nothing")
    expect(card.get_by_text("is pending")).to_be_hidden()
    page.route("**/v1/node?*", add_warning)
    expect(card.get_by_text("is pending")).to_be_visible()
    accept_dialogs(page)
    with page.expect_response(lambda response: response.request.method == "DELETE" and response.ok):
        click_button(page, "Withdraw")
    page.unroute_all(behavior="wait")
