"""The dashboard says whether it is safe to switch the node off."""

import contextlib
import signal

import pytest
from playwright.sync_api import expect

from peermean.errors import UnavailableError
from tests.dashboard.support import click_button, create_spec, select_file, show_session
from tests.node.test_acknowledged_inputs import pause_nodes
from tests.node.test_recovery import stop_node


def test_submission_is_pending_until_the_holders_confirm_it(page, cluster, clients):
    session_id = clients[0].create_session(create_spec("input-state", "1"))
    show_session(page, session_id)
    state, link = page.locator(".input-state"), page.locator("nav [aria-current]")
    expect(link).to_contain_text("not submitted")
    expect(state).to_be_empty()
    select_file(page, "lane,cost\nDAL-LAX,900\n")
    with pause_nodes(cluster.nodes[1:]):
        click_button(page, "Submit")
        expect(state).to_contain_text("Pending. Other members have not confirmed")
        expect(state).to_contain_text("Keep your node running")
        expect(link).to_contain_text("pending")
    expect(state).to_contain_text("Committed. Other members hold its shares, so it counts even if you switch")
    expect(link).to_contain_text("1 · submitted")
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Withdraw")
    expect(link).to_contain_text("not submitted")
    expect(state).to_be_empty()


def test_unconfirmed_withdrawal_does_not_look_final_after_a_reload(page, cluster, clients):
    session_id = clients[0].create_session(create_spec("unconfirmed", "1"))
    clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,1900\n")
    show_session(page, session_id)
    card = page.get_by_role("region", name="Your submission")
    expect(card).to_contain_text("1,900.00")
    page.once("dialog", lambda dialog: dialog.accept())
    with pause_nodes(cluster.nodes[1:]):
        click_button(page, "Withdraw")
        expect(card).to_contain_text("Pending.")
        page.reload()
        expect(card.get_by_text("Your withdrawal is not confirmed")).to_be_visible()
        expect(card.get_by_text("You have submitted nothing")).to_be_hidden()
    expect(card.get_by_text("You have submitted nothing")).to_be_visible()
    expect(card.get_by_text("Your withdrawal is not confirmed")).to_be_hidden()
    expect(card.get_by_role("button", name="Withdraw")).to_be_hidden()


def test_error_of_a_withdrawal_without_an_answer_ends_with_its_commit(page, clients):
    session_id = clients[0].create_session(create_spec("unanswered", "1"))
    clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,4900\n")
    show_session(page, session_id)
    expect(card := page.get_by_role("region", name="Your submission")).to_contain_text("Committed.")
    page.once("dialog", lambda dialog: dialog.accept())
    page.route("**/input*", lambda route: route.abort())
    click_button(page, "Withdraw")
    expect(card).to_contain_text("Your node does not answer")
    page.unroute("**/input*")
    clients[0].withdraw_input(session_id)
    expect(card).to_contain_text("You have submitted nothing")
    expect(card).not_to_contain_text("Your node does not answer")
    expect(card.get_by_role("button", name="Withdraw")).to_be_hidden()


@pytest.mark.parametrize("client_name", ["dashboard", "script"])
def test_error_of_a_withdrawal_ends_with_the_next_submission(page, clients, client_name):
    def fail_withdrawal(route):
        if route.request.method != "DELETE":
            return route.fallback()
        return route.fulfill(status=503, json={"error": "too few members answered; retry"})

    session_id = clients[0].create_session(create_spec(client_name, "1"))
    text = f"lane,cost\nDAL-LAX,{100 * len(client_name) + 2000}\n"
    clients[0].submit_file(session_id, text.encode())
    show_session(page, session_id)
    card = page.get_by_role("region", name="Your submission")
    expect(card).to_contain_text("DAL-LAX")
    page.once("dialog", lambda dialog: dialog.accept())
    page.route("**/input*", fail_withdrawal)
    click_button(page, "Withdraw")
    expect(card).to_contain_text("Too few members answered")
    if client_name == "script":
        clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,4400\n")
    else:
        select_file(page, text)
        click_button(page, "Submit")
    expect(card).not_to_contain_text("Too few members answered")


def test_rejection_does_not_rely_on_a_poll_from_before_the_acknowledgement(page, clients):
    session_id = clients[0].create_session(create_spec("stale-poll", "1"))
    clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,3100\n")
    methods = []

    def report_pending_until_upload(route):
        if "PUT" in methods:
            return route.fallback()
        return route.fulfill(json=route.fetch().json() | {"input_state": "pending"})

    page.on("request", lambda request: methods.append(request.method))
    page.route(lambda url: f"/v1/sessions/{session_id}?" in url, report_pending_until_upload)
    show_session(page, session_id)
    expect(page.locator(".input-state")).to_contain_text("Pending.")
    select_file(page, "lane,cost\nDAL-LAX,99999\n")
    click_button(page, "Submit")
    rejection = page.get_by_role("status").filter(has_text="was not submitted.")
    assert "Your earlier submission still counts." in rejection.inner_text()


def test_pending_state_allows_for_an_input_that_was_committed_before_a_restart(page, cluster, clients):
    session_id = clients[0].create_session(create_spec("restarted", "1"))
    clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,250\n")
    show_session(page, session_id)
    expect(state := page.locator(".input-state")).to_contain_text("Committed.")
    with pause_nodes(cluster.nodes[1:]):
        stop_node(cluster.nodes[0], signal.SIGKILL)
        with contextlib.suppress(UnavailableError):  # It cannot become ready without its neighbors.
            cluster.start([cluster.nodes[0].name], timeout_seconds=0)
        expect(state).to_contain_text("Pending.")
        assert "not since your node started. One that they confirmed before still holds" in state.inner_text()
    expect(state).to_contain_text("Committed.")
