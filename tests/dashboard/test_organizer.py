"""An organizer's announcements and cancellations, and the paged session list."""

import json
import signal

import msgspec
import pytest
from playwright.sync_api import expect

from peermean.statistics.spec import Objective
from tests.dashboard.support import (
    MARKUP_LANE,
    click_button,
    create_spec,
    get_rows,
    select_file,
    show_session,
    submit_peer_costs,
)
from tests.node.support import TIMEOUT_SECONDS

CATALOG = f"lane,min,max\n{MARKUP_LANE},100,5000\n"
PAGE_SIZE = 50


def fill_fields(page, values_by_label):
    for label, value in values_by_label.items():
        page.get_by_label(label, exact=True).fill(value)


def open_announcement(page, file_text=CATALOG):
    page.get_by_role("link", name="Announce a session").click()
    expect(page.get_by_label("Session file")).to_be_visible()
    select_file(page, file_text)


def submit_announcement(page, expected_label):
    """Return the new session's ID."""
    click_button(page, "Announce")
    expect(page.locator("main h1")).to_have_text(f"{expected_label} open")
    return page.url.rpartition("/")[2]


def test_next_period_copies_every_setting_without_a_file(page, clients):
    objective = {"type": "quadratic", "constraints": [{"terms": {"DAL-LAX": 1}, "max": 4000}]}
    fields = {"statistics": ["median", "mean"], "max_volume": 50, "decimals": 0, "trim_count": 4}
    source_id = clients[0].create_session(
        create_spec("next", "2026-12", objective=objective, closes_at=4e9, **fields)
    )
    show_session(page, source_id)
    click_button(page, "Announce the next period")
    expected = msgspec.structs.replace(clients[0].get_spec(source_id), period="2027-01", closes_at=None)
    assert clients[0].get_spec(submit_announcement(page, "next · 2027-01")) == expected
    expect(page.get_by_role("region", name="About this session")).to_contain_text("Subject to 1 constraint")


def test_known_topic_offers_a_copy_whose_lanes_a_file_replaces(page, clients):
    clients[0].create_session(create_spec("known", "2027-Q4", statistics=["mean", "median"]))
    open_announcement(page)
    fill_fields(page, {"Topic": "known", "Period": "next"})
    expect(page.locator("main .info")).to_contain_text("known · 2027-Q4 asked for the mean and median.")
    page.get_by_role("link", name="Copy its lanes and settings").click()
    expect(page.get_by_label("Period", exact=True)).to_have_value("2028-Q1")
    select_file(page, CATALOG)
    spec = clients[0].get_spec(submit_announcement(page, "known · 2028-Q1"))
    assert (spec.lane_names, spec.statistics, spec.mode) == ([MARKUP_LANE], ("mean", "median"), "exact")


def test_suggested_period_follows_the_calendar(page):
    expected = {"2028-02-28": "2028-02-29", "2027-W08": "2027-W09", "2026-W52": "", "2027": "2028", "May": ""}
    script = "async (periods) => periods.map((await import('/dashboard/periods.js')).suggestNextPeriod)"
    assert page.evaluate(script, list(expected)) == list(expected.values())


def test_price_session_from_the_form_publishes_a_price(page, clients):
    open_announcement(page)
    page.get_by_label("Joint prices").select_option("quadratic")
    fill_fields(page, {"Topic": "prices", "Period": "1"})
    session_id = submit_announcement(page, "prices · 1")
    submit_peer_costs(clients, session_id, 1500)
    clients[0].close_session(session_id)
    price = clients[0].wait_for_result(session_id, TIMEOUT_SECONDS).lanes[0].price
    expect(page.get_by_role("columnheader", name="Price")).to_be_visible()
    expect(get_rows(page, "Lanes")).to_contain_text([f"{price:,.2f}"])


@pytest.mark.parametrize(
    ("label", "expected"),
    [
        ("Below cost penalty", Objective("quadratic", below_cost_penalty=2.5)),
        ("Max slope", Objective("curve", max_slope=2.5)),
    ],
)
def test_form_sets_the_parameter_of_each_objective(page, clients, label, expected):
    open_announcement(page)
    expect(page.get_by_label(label)).to_be_hidden()
    page.get_by_label("Joint prices").select_option(expected.type)
    fill_fields(page, {"Topic": expected.type, "Period": "1", "Max volume": "50", label: "2.5"})
    assert clients[0].get_spec(submit_announcement(page, f"{expected.type} · 1")).objective == expected


def test_invalid_field_is_named_and_focused(page, clients):
    open_announcement(page)
    status = page.get_by_role("status")
    for values, label, message in [
        ({"Topic": "  ", "Period": "1"}, "Topic", "“Topic” is required."),
        ({"Topic": "invalid", "Period": ""}, "Period", "“Period” is required."),
        ({"Period": "1", "Max volume": "1.5"}, "Max volume", "“Max volume”: "),
    ]:
        fill_fields(page, values)
        click_button(page, "Announce")
        expect(status).to_contain_text(message)
        expect(page.locator("[aria-invalid=true]:focus")).to_have_accessible_name(label)
    fill_fields(page, {"Max volume": ""})
    page.get_by_label("Closes at").press_sequentially("12")
    click_button(page, "Announce")
    expect(status).to_contain_text("“Closes at”: ")
    select_file(
        page,
        json.dumps(create_spec("invalid", "1", statistics=["mean", "quartile"], closes_at=4e9)),
        "session.json",
    )
    click_button(page, "Announce")
    expect(status).to_contain_text("'quartile'")
    assert "invalid" not in [session.topic for session in clients[0].list_sessions()]


def test_cancellation_is_pending_on_every_node_until_a_quorum_returns(page, phone_page, cluster, clients):
    session_id = clients[0].create_session(create_spec("pending", "1"))
    show_session(page, session_id)
    phone_page.evaluate("(id) => (location.hash = `#/sessions/${id}`)", session_id)
    expect(phone_page.locator("main h1")).to_have_text("pending · 1 open")
    page.once("dialog", lambda dialog: dialog.accept())
    try:
        for node in cluster.nodes[1:6]:
            node.send_signal(signal.SIGSTOP)
        click_button(page, "Cancel the session")
        for member_page in (page, phone_page):
            expect(member_page.locator("main .warning")).to_contain_text("Cancellation pending.")
            member_page.reload()
            expect(member_page.locator("main h1")).to_have_text("pending · 1 cancelling")
            expect(member_page.locator("main")).not_to_contain_text("Loading")
            expect(member_page.locator("main")).not_to_contain_text("The result will appear here")
    finally:
        for node in cluster.nodes[1:6]:
            node.send_signal(signal.SIGCONT)
    expect(page.locator("main h1")).to_have_text("pending · 1 refused")


def test_list_is_polled_by_page_and_older_sessions_stay_reachable(page, clients):
    ids = [clients[0].create_session(create_spec("paged", f"p{index:02}")) for index in range(PAGE_SIZE + 2)]
    links = page.locator(".session-list a")
    expect(links.first).to_contain_text("p51")
    expect(links).to_have_count(PAGE_SIZE)
    request = page.wait_for_event("request", lambda request: "/v1/sessions?" in request.url)
    assert f"limit={PAGE_SIZE}" in request.url
    click_button(page, "Older")
    expect(links.first).to_contain_text("p01")
    show_session(page, ids[0])
    click_button(page, "Newer")
    expect(links.first).to_contain_text("p51")
    clients[0].cancel_session(ids[0])
    expect(page.locator("main h1")).to_have_text("paged · p00 refused")
    page.get_by_placeholder("Search sessions").fill("p01 PAGED")
    expect(links).to_have_count(1)
    expect(links).to_have_attribute("href", f"#/sessions/{ids[1]}")
