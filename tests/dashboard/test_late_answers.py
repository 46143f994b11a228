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
def delay_answer(page, button_name, method):
    """Click the button, let the node handle its request, and deliver the answer when the block ends."""
    routes = []

    def hold_request(route):
        if route.request.method == method and not routes:
            routes.append(route)
        else:
            route.fallback()

    page.route("**/v1/sessions**", hold_request)
    page.route("**/v1/sessions/**", hold_request)
    click_button(page, button_name)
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
    with delay_answer(page, "Announce", "POST"):
        show_session(page, session_id)
    expect(page.locator("#notices")).to_contain_text("slow · 1 was announced.")
    click_button(page, "Close the session")
    expect(page.locator("main h1")).to_contain_text("refused")
    sessions = {session.topic: session for session in clients[0].list_sessions()}
    assert sessions["slow"].status == "open"
    assert messages[0].startswith(f"{clients[0].get_session(session_id).topic} · 1: ")


@pytest.mark.usefixtures("session_id")
def test_withdrawn_file_is_not_confirmed(page):
    accept_dialogs(page)
    select_file(page, VALID_FILE)
    with delay_answer(page, "Submit", "PUT"):
        click_button(page, "Withdraw")
        expect(page.locator("main")).to_contain_text("You have submitted nothing")
    expect(page.get_by_role("status")).to_have_text("input.csv was stored, but has been withdrawn since.")


def test_replaced_file_is_not_confirmed(page, clients, session_id):
    select_file(page, VALID_FILE)
    with delay_answer(page, "Submit", "PUT"):
        expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX1,200.00"])
        clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,1300\n")
    expect(page.get_by_role("status")).to_contain_text("input.csv was stored, but so was another change.")


def test_rejection_is_shown_after_leaving_its_session(page, clients, session_id):
    select_file(page, INVALID_FILE, "correction.csv")
    with delay_answer(page, "Submit", "PUT"):
        show_session(page, clients[0].create_session(create_spec("other", "1")))
    expect(page.locator("#notices")).to_contain_text(
        f"{clients[0].get_session(session_id).topic} · 1: correction.csv was not submitted. "
        "It replaced no earlier submission. Row 2"
    )
    click_button(page, "Dismiss")
    expect(page.locator("#notices")).to_be_empty()


@pytest.mark.usefixtures("session_id")
def test_answer_names_its_file_or_is_dropped_after_another_choice(page):
    select_file(page, VALID_FILE, "first.csv")
    with delay_answer(page, "Dry run", "POST"):
        select_file(page, VALID_FILE, "second.csv")
    expect(page.get_by_role("button", name="Dry run")).to_be_enabled()
    expect(page.get_by_role("status")).to_be_empty()
    with delay_answer(page, "Submit", "PUT"):
        select_file(page, INVALID_FILE, "third.csv")
    expect(page.get_by_role("status")).to_contain_text("Submitted 1 lane from 1 row of second.csv.")


def test_earlier_submission_does_not_count_after_a_cancellation(page, clients, session_id):
    select_file(page, INVALID_FILE)
    click_button(page, "Submit")
    expect(page.get_by_role("status")).to_contain_text("Your earlier submission still counts.")
    clients[0].cancel_session(session_id)
    expect(page.locator("main h1")).to_contain_text("refused")
    expect(page.locator("main")).to_contain_text("input.csv was not submitted.")
    expect(page.locator("main")).not_to_contain_text("still counts")


@pytest.mark.usefixtures("session_id")
def test_unconfirmed_withdrawal_can_be_retried(page):
    def fail_after_withdrawal(route):
        if route.request.method != "DELETE":
            return route.fallback()
        route.fetch()
        return route.fulfill(status=503, json={"error": "too few neighbors have stored it; retry"})

    messages = accept_dialogs(page)
    page.route("**/input*", fail_after_withdrawal)
    click_button(page, "Withdraw")
    card = page.get_by_role("region", name="Your submission")
    expect(card).to_contain_text("retry")
    expect(card).to_contain_text("You have submitted nothing")
    page.unroute("**/input*")
    page.reload()
    expect(card).to_contain_text("You have submitted nothing")
    click_button(page, "Withdraw")
    expect(card.get_by_role("button", name="Withdraw")).to_be_hidden()
    assert len(messages) == 2
    assert "unconfirmed_withdrawal" in messages[0]


def test_failed_withdrawal_can_be_retried_in_a_new_tab(page, cluster, session_id):
    def fail_after_withdrawal(route):
        if route.request.method != "DELETE":
            return route.fallback()
        route.fetch()
        return route.fulfill(status=503, json={"error": "too few neighbors have stored it; retry"})

    accept_dialogs(page)
    page.route("**/input*", fail_after_withdrawal)
    click_button(page, "Withdraw")
    expect(page.get_by_role("region", name="Your submission")).to_contain_text("retry")
    new_page, node = page.context.new_page(), cluster.nodes[0]
    new_page.goto(f"{page.url.partition('#')[0]}#token={node.token}")
    expect(new_page.get_by_role("banner")).to_contain_text(node.name)
    show_session(new_page, session_id)
    accept_dialogs(new_page)
    click_button(new_page, "Withdraw")
    expect(new_page.get_by_role("button", name="Withdraw")).to_be_hidden()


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
