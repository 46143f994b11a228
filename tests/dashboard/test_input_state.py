"""The dashboard says what has become of a request, which file counts, and whether to keep the node on."""

import contextlib
import re
import signal

import pytest
from playwright.sync_api import expect

from peermean.errors import UnavailableError
from tests.dashboard.support import (
    click_button,
    create_spec,
    get_rows,
    select_file,
    show_session,
    submit_file,
    submit_peer_costs,
)
from tests.node.support import TIMEOUT_SECONDS
from tests.node.test_acknowledged_inputs import pause_nodes
from tests.node.test_recovery import stop_node

TIME_PATTERN = r"\w{3} \d+, \d{4}, \d+:\d\d.[AP]M"


def get_state(page):
    return page.locator(".input-state")


def expect_state(page, template):
    """`TIME` in `template` stands for a request's time, and `...` for any text."""
    pattern = re.escape(template).replace("TIME", TIME_PATTERN).replace(r"\.\.\.", ".*")
    expect(get_state(page)).to_contain_text(re.compile(pattern.replace(r"\ ", " "), re.S))


def open_committed_session(page, clients, topic, cost):
    session_id = clients[0].create_session(create_spec(topic, "1"))
    show_session(page, session_id)
    submit_file(page, f"lane,cost\nDAL-LAX,{cost}\n", "first.csv")
    expect_state(page, "Committed. “first.csv” of TIME counts")
    return session_id


def test_retried_submission_waits_with_its_reason_and_then_counts(page, cluster, clients):
    session_id = open_committed_session(page, clients, "retried", 900)
    with pause_nodes(cluster.nodes[5:]):
        for _ in range(2):
            submit_file(page, "lane,cost\nDAL-LAX,950\n", "<i>März.csv")
            expect(page.locator("main")).to_contain_text("<i>März.csv has 1 lane")
            expect_state(page, "Waiting. “<i>März.csv” of TIME is not confirmed yet. ...“first.csv” of TIME")
        expect(get_state(page)).to_contain_text(clients[0].get_session(session_id).latest_request.reason[1:])
        expect(get_state(page)).to_contain_text("Keep your node running.")
        expect(page.get_by_text("These costs are not confirmed yet.")).to_be_visible()
        expect(get_state(page).get_by_role("progressbar")).to_be_visible()
        expect(page.locator("main .success")).to_have_count(0)
        expect(page.locator("nav [aria-current]")).to_contain_text("pending")
    expect_state(page, "Committed. “<i>März.csv” of TIME counts...You may switch your node off.")
    submit_peer_costs(clients, session_id, 1000)
    clients[0].close_session(session_id)
    expect(get_rows(page, "Lanes").first).to_contain_text("950.00")
    expect_state(page, "“<i>März.csv” of TIME is in this result.")
    expect(page.locator("main :is(.error, .warning)")).to_have_count(0)


def test_dropped_correction_names_the_file_that_counts(page, cluster, clients):
    session_id = open_committed_session(page, clients, "dropped", 1357)
    submit_peer_costs(clients, session_id, 1300)
    with pause_nodes(cluster.nodes[5:]):
        submit_file(page, "lane,cost\nDAL-LAX,2468\n", "correction.csv")
        expect_state(page, "Waiting. “correction.csv” of TIME")
        with contextlib.suppress(UnavailableError):  # Too few neighbors may be running to store the close.
            clients[0].close_session(session_id)
    clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
    for _ in range(2):
        expect(get_rows(page, "Lanes").first).to_contain_text("1,357.00")
        expect_state(
            page, "Too late. “correction.csv” of TIME does not count. ...“first.csv” of TIME is in this"
        )
        expect(page.locator("main .success")).to_have_count(0)
        expect(page.locator("nav [aria-current]")).to_contain_text("last change too late")
        page.reload()


@pytest.mark.parametrize("is_stored", [False, True])
def test_lost_answer_is_an_error_only_until_the_file_is_known_to_be_stored(page, clients, is_stored):
    def lose_answer(route):
        if route.request.method != "PUT":
            return route.fallback()
        if is_stored:
            route.fetch()
        return route.fulfill(status=503, json={"error": "it may or may not count; retry"})

    session_id = open_committed_session(page, clients, f"lost answer {is_stored}", 1700 + is_stored * 400)
    page.route("**/input?*", lose_answer)
    submit_file(page, f"lane,cost\nDAL-LAX,{3300 + is_stored * 400}\n", "second.csv")
    if not is_stored:
        expect(page.get_by_role("status")).to_contain_text("second.csv was not confirmed.")
        expect_state(page, "Committed. “first.csv”")
        page.unroute("**/input?*")
        click_button(page, "Submit")
    expect_state(page, "Committed. “second.csv”")
    submit_peer_costs(clients, session_id, 1100 + is_stored * 400)
    clients[0].close_session(session_id)
    expect_state(page, "“second.csv” of TIME is in this result.")
    assert "may or may not" not in page.locator("main").inner_text()


@pytest.mark.parametrize(
    ("state", "expected"),
    [
        ("queued", "Queued. “b.csv” of TIME is not confirmed yet. Some cause. ...Keep your node running."),
        ("unconfirmed", "Not confirmed. “b.csv” of TIME ...This page will say whether it counts."),
        ("failed", "Failed. “b.csv” of TIME does not count. Some cause. “first.csv” of TIME still counts."),
        ("replaced", "Replaced. “b.csv” of TIME does not count. Some cause."),
    ],
)
def test_request_that_does_not_hold_is_never_green(page, clients, state, expected):
    def replace_request(route):
        session = route.fetch().json()
        fields = {
            "file_name": "b.csv",
            "state": state,
            "reason": "some cause",
            "may_switch_off": state != "queued",
        }
        route.fulfill(json=session | {"latest_request": session["latest_request"] | fields})

    session_id = open_committed_session(page, clients, state, 300 + sum(state.encode()) % 97)
    page.route(re.compile(rf"/sessions/{session_id}\??$"), replace_request)
    expect_state(page, expected)
    expect(page.locator("main .success")).to_have_count(0)
    page.unroute_all(behavior="wait")


def test_report_of_a_file_lasts_only_as_long_as_its_submission(page, clients):
    session_id = open_committed_session(page, clients, "replaced", 2111)
    expect(page.locator("main")).to_contain_text("first.csv has 1 lane")
    clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,2222\n")
    expect_state(page, "Committed. Your correction of TIME counts")
    expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX2,222.00"])
    expect(page.locator("main")).not_to_contain_text("first.csv")
    submit_file(page, "lane,cost\nDAL-LAX,2333\n", "second.csv")
    expect_state(page, "Committed. “second.csv”")
    expect(page.locator("nav [aria-current]")).to_contain_text("1 · submitted")
    for _ in range(2):
        page.wait_for_event("response", lambda response: response.status == 304)
    expect(page.locator("main")).to_contain_text("second.csv has 1 lane")
    clients[0].withdraw_input(session_id)
    expect_state(page, "Withdrawn.")
    expect(page.locator("main")).not_to_contain_text("second.csv")


def test_unconfirmed_withdrawal_does_not_look_final_after_a_reload(page, cluster, clients):
    open_committed_session(page, clients, "unconfirmed", 1900)
    card = page.get_by_role("region", name="Your submission")
    page.once("dialog", lambda dialog: dialog.accept())
    with pause_nodes(cluster.nodes[1:]):
        click_button(page, "Withdraw")
        expect_state(page, "Your withdrawal of TIME is not confirmed yet.")
        page.reload()
        expect_state(page, "Your withdrawal of TIME is not confirmed yet. ...“first.csv”")
        expect(card).not_to_contain_text("Loading")
        expect(card.get_by_text("You have submitted nothing")).to_be_hidden()
    expect_state(page, "Withdrawn. Your withdrawal of TIME holds")
    expect(card.get_by_text("You have submitted nothing")).to_be_visible()
    expect(card.get_by_role("button", name="Withdraw")).to_be_hidden()
    expect(page.locator("nav [aria-current]")).to_contain_text("not submitted")


@pytest.mark.parametrize("next_request", ["withdrawal", "submission"])
def test_error_of_a_withdrawal_ends_with_the_next_request(page, clients, next_request):
    session_id = open_committed_session(page, clients, next_request, 4000 + 400 * (next_request < "t"))
    card = page.get_by_role("region", name="Your submission")
    page.once("dialog", lambda dialog: dialog.accept())
    page.route(
        "**/input?*", lambda route: route.abort() if route.request.method == "DELETE" else route.fallback()
    )
    click_button(page, "Withdraw")
    expect(card).to_contain_text("Your node does not answer")
    if next_request == "withdrawal":
        clients[0].withdraw_input(session_id)
    else:
        submit_file(page, "lane,cost\nDAL-LAX,4900\n")
    expect(card).not_to_contain_text("Your node does not answer")
    expect(card.get_by_role("button", name="Withdraw")).to_be_visible(visible=next_request == "submission")


def test_rejection_follows_the_submission_that_counts(page, clients):
    session_id = open_committed_session(page, clients, "rejection", 3100)
    select_file(page, "lane,cost\nDAL-LAX,99999\n")
    expect(page.get_by_role("status")).to_contain_text(
        re.compile(f"“first.csv” of {TIME_PATTERN} still counts")
    )
    clients[0].withdraw_input(session_id)
    expect(page.get_by_role("status")).to_contain_text(
        "input.csv cannot be submitted. You have no submission."
    )


def test_input_that_was_committed_before_a_restart_is_not_called_lost(page, cluster, clients):
    open_committed_session(page, clients, "restarted", 250)
    with pause_nodes(cluster.nodes[1:]):
        stop_node(cluster.nodes[0], signal.SIGKILL)
        with contextlib.suppress(UnavailableError):  # It cannot become ready without its neighbors.
            cluster.start([cluster.nodes[0].name], timeout_seconds=0)
        expect_state(
            page, "Pending. ...not since your node started. One that they confirmed before still holds"
        )
    expect_state(page, "Committed. “first.csv”")
