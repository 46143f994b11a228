"""Drives the dashboard of a real cluster in Chromium."""

import csv
import io
import json
import re
import signal

import httpx
import openpyxl
from msgspec import UNSET
from playwright.sync_api import expect

from peermean.testing.freight import generate_market
from tests.dashboard.support import (
    MARKUP_LANE,
    click_button,
    create_spec,
    download_file,
    get_rows,
    select_file,
    show_session,
    submit_peer_costs,
)
from tests.node.support import MEMBER_COUNT, TIMEOUT_SECONDS, finish_session, open_session


def test_sign_in_needs_the_token_and_keeps_it_out_of_the_url(page, cluster):
    assert cluster.nodes[0].token not in page.url
    click_button(page, "Sign out")
    page.get_by_label("API token").fill("wrong-token")
    click_button(page, "Sign in")
    expect(page.get_by_role("alert")).to_have_text(
        "The API token is wrong or revoked. Ask your node's operator for one."
    )
    expect(page.locator("nav")).to_be_hidden()
    page.get_by_label("API token").fill(cluster.nodes[0].token)
    click_button(page, "Sign in")
    expect(page.locator(".neighbor-list span:first-child")).to_have_text(cluster.nodes[0].neighbors)


def test_browser_holds_no_credential_that_another_site_could_use(page, cluster):
    assert page.context.cookies() == []
    with httpx.Client(base_url=cluster.nodes[0].api_url, trust_env=False) as http:
        preflight_headers = {"Origin": "http://other.invalid", "Access-Control-Request-Method": "POST"}
        assert (
            "Access-Control-Allow-Origin"
            not in http.options("/v1/sessions", headers=preflight_headers).headers
        )
        assert http.post("/v1/sessions", json=create_spec("cross-site", "1")).status_code == 401
        assert "frame-ancestors 'none'" in http.get("/").headers["Content-Security-Policy"]


def test_session_from_announcement_to_result(page, clients):
    page.get_by_role("link", name="Announce a session").click()
    expect(page.get_by_label("Session file")).to_be_visible()
    select_file(page, "\ufeff" + json.dumps(create_spec("reefer", "2027-01")), "session.json")
    click_button(page, "Announce")
    expect(page.locator("main h1")).to_have_text("reefer · 2027-01 open")
    session_id = page.url.rpartition("/")[2]
    assert download_file(page, "Template (csv)") == clients[0].get_template(session_id)

    select_file(page, f"lane;rate\n{MARKUP_LANE};1.800,00\nDAL-LAX;9000\n")
    click_button(page, "rate")
    expect(page.get_by_role("status")).to_contain_text(
        "Row 3, lane 'DAL-LAX': rate 9000 is outside the range"
    )
    expect(page.get_by_role("button", name="Submit", exact=True)).to_be_disabled()
    select_file(page, f"lane;rate\n{MARKUP_LANE};1.800,00\nDAL-LAX;900\n")
    expect(page.locator("main")).to_contain_text("2 lanes from 2 rows. Nothing is submitted yet.")
    assert not clients[0].get_session(session_id).has_input
    click_button(page, "Submit")
    expect(get_rows(page, "Your submission")).to_have_text([f"{MARKUP_LANE}1,800.00", "DAL-LAX900.00"])

    submit_peer_costs(clients, session_id, 1000)
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Close the session")
    lane = clients[0].wait_for_result(session_id, TIMEOUT_SECONDS).lanes[0]
    bounds = [
        f"{value:,.2f}"
        for value in (lane.influence, lane.liar_bound, lane.lower, lane.upper)
        if value is not UNSET
    ]
    rows = get_rows(page, "Lanes")
    expect(rows.first.locator("td")).to_have_text([MARKUP_LANE, "1,800.00", "1,100.00", "+63.6%+700.00", "8"])
    page.get_by_label("Show bounds").check()
    expect(rows.first.locator("td")).to_have_text([MARKUP_LANE, "8", "1,100.00", *bounds])
    expect(rows.last).to_contain_text("DAL-LAX1withheld")
    expect(get_rows(page, "Exclusions and evidence")).to_have_text(
        ["member-0008no input", "member-0009no input"]
    )
    workbook = openpyxl.load_workbook(io.BytesIO(download_file(page, "Export to Excel")))
    header, row, _ = workbook["Your lanes"].values
    assert row[:5] == (MARKUP_LANE, 1800, 1100, 700, 63.64)
    assert "Influence" in header
    page.get_by_text("Downloads with every column").click()
    exported_rows = list(csv.DictReader(io.StringIO(download_file(page, "Download csv").decode())))
    assert [row["mean"] for row in exported_rows] == ["1100.0", ""]
    assert download_file(page, "Download certificates") == clients[0].get_outcome(session_id)


def test_announcement_from_a_spreadsheet_needs_a_new_period_and_a_future_close(page, clients):
    def announce(**fields):
        page.get_by_role("link", name="Announce a session").click()
        expect(page.get_by_label("Session file")).to_be_visible()
        select_file(
            page, "lane,min,max,miles,our cost\n" + "".join(f"L{n},1,900,{n},777\n" for n in range(30))
        )
        for label, value in {"Topic": "bulk", **fields}.items():
            page.get_by_label(label, exact=True).fill(value)
        page.get_by_label("Median").check()
        click_button(page, "Announce")

    announce(Period="Jan")
    about = page.get_by_role("region", name="About this session")
    expect(about).to_contain_text("The mean and median")
    about.get_by_text("Ranges of 30 lanes").click()
    about.get_by_placeholder("Search").fill("l27")
    expect(about.locator("tbody td")).to_have_text(["L27", "27", "1.00", "900.00"])
    announce(Period="Jan")
    expect(page.get_by_role("status")).to_contain_text("bulk · Jan was already announced and is open")
    page.get_by_label("Period", exact=True).fill("Feb")
    page.get_by_label("Closes at").fill("2020-01-01T12:00")
    click_button(page, "Announce")
    expect(page.get_by_role("status")).to_contain_text(re.compile("“Closes at” 2020-01-0.* is in the past"))
    assert [session.topic for session in clients[0].list_sessions()].count("bulk") == 1


def test_limited_volume_is_listed_with_the_value_that_counts(page, clients):
    fields = {"mode": "protected", "statistics": ["weighted_mean"], "max_volume": 50}
    show_session(page, clients[0].create_session(create_spec("limits", "1", **fields)))
    select_file(page, "lane,cost,volume\nDAL-LAX,3579,70\n")
    card = page.get_by_role("region", name="Submit your costs")
    expect(card.get_by_role("row").filter(has_text="Volume70")).to_have_text("DAL-LAXVolume70.0050.00")
    click_button(page, "Submit")
    expect(card).to_contain_text("input.csv has 1 lane")
    expect(card.locator("td")).to_have_text(["DAL-LAX", "Volume", "70.00", "50.00"])
    expect(card).to_contain_text("59 of 60 sessions a year remain")


def test_rejection_after_the_close_stays_beside_the_result(page, clients):
    session_id = clients[0].create_session(create_spec("late", "2027-01"))
    clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,1357\n")
    submit_peer_costs(clients, session_id, 1300)
    show_session(page, session_id)
    select_file(page, "lane,cost\nDAL-LAX,2468\n", "corrected.csv")

    def close_before_upload(route):
        if route.request.method == "PUT":
            clients[0].close_session(session_id)
        route.continue_()

    page.route("**/input*", close_before_upload)
    click_button(page, "Submit")
    expect(get_rows(page, "Lanes").first).to_contain_text("1,357.00")
    expect(page.locator("main .error")).to_contain_text(
        re.compile(
            r"corrected.csv was not submitted. Your submission .* is in this result.\sSession late .* closed"
        )
    )


def test_history_follows_a_lane_across_periods_and_statistics(page, clients):
    for period, cost in (("2027-02", 1200), ("2027-01", 1100)):
        session_id = clients[0].create_session(create_spec("flatbed", period, statistics=["mean", "median"]))
        submit_peer_costs(clients, session_id, cost)
        clients[0].close_session(session_id)
        result = clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
    expect(page.locator("nav a", has_text="flatbed").locator(".badge")).to_have_text(["done", "done"])
    show_session(page, session_id)
    points, legend = page.locator("svg [data-series=value] circle"), page.locator(".legend > *")
    expect(points).to_have_count(2)
    expect(legend).to_contain_text(["2027-01", "Market 1,100.00"])
    points.last.hover()
    expect(legend).to_contain_text(["2027-02", "Market 1,200.00"])
    expect(page.locator("main .warning")).to_contain_text("Your costs are not in this result. You had no")
    page.get_by_label("Statistic").select_option("median")
    expect(legend).to_contain_text(["2027-01", f"Market median {result.lanes[0].median:,.2f}"])
    click_button(page, "DAL-LAX")
    expect(page.get_by_role("region", name="History of DAL-LAX")).to_contain_text("withheld in every period")


def test_repeated_data_needs_explicit_consent(page, clients):
    first_id, second_id = (clients[0].create_session(create_spec("tanker", period)) for period in "12")
    clients[0].submit_file(first_id, b"lane,cost\nDAL-LAX,4321\n")
    show_session(page, second_id)
    select_file(page, "lane,cost\nDAL-LAX,4321\n")
    expect(page.get_by_role("status")).to_contain_text("repeats the submission to session tanker · 1")
    expect(page.get_by_role("status")).not_to_contain_text("allow_repeat")
    consent = page.get_by_label("Allow repeated data")
    consent.check()
    select_file(page, "lane,cost\nDAL-LAX,4321.00\n", "other.csv")
    expect(consent).not_to_be_checked()
    consent.check()
    click_button(page, "Submit")
    expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX4,321.00"])


def test_refused_session_shows_its_cause_and_can_be_announced_again(page, clients):
    session_id = clients[0].create_session(create_spec("empty", "2027-01"))
    show_session(page, session_id)
    clients[0].close_session(session_id)
    reason = clients[0].wait_until_final(session_id, TIMEOUT_SECONDS).reason
    expect(page.locator("main .error")).to_contain_text("Nothing was published. Only 0 of the required")
    expect(page.locator("main .error details")).to_contain_text(reason)
    click_button(page, "Announce this period again")
    expect(page.locator("main h1")).to_have_text("empty · 2027-01 open")
    show_session(page, session_id)
    expect(page.get_by_role("link", name="Go to this period's new session")).to_be_visible()


def test_organizer_counts_submissions_and_cancels(page, clients):
    session_id = clients[0].create_session(create_spec("cancelled", "2027-01"))
    submit_peer_costs(clients, session_id, 1777)
    show_session(page, session_id)
    click_button(page, "Count submissions")
    expect(page.locator("main")).to_contain_text("About 7 of 10 members have submitted")
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Cancel the session")
    expect(page.locator("main")).to_contain_text("The organizer cancelled the session.")
    expect(page.get_by_role("button", name="Announce this period again")).to_be_visible()


def test_large_result_renders_one_page_and_can_be_searched_and_sorted(page, clients):
    market = generate_market(MEMBER_COUNT, 20_000, seed=1)
    session_id = clients[0].create_session(market.get_spec_document("large", "2027-01"))
    for index, client in enumerate(clients):
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_input(session_id, market.get_submission(index))
    clients[0].close_session(session_id)
    lanes = clients[0].wait_for_result(session_id, TIMEOUT_SECONDS).lanes
    show_session(page, session_id)
    rows = get_rows(page, "Lanes")
    expect(page.get_by_text("1\u201315 of 20,000")).to_be_visible()
    assert page.locator("main *").count() < 1000
    click_button(page, "Next")
    expect(rows.first).to_contain_text(clients[0].get_input(session_id)[15].lane)
    click_button(page, "Market")
    click_button(page, "Market")
    expect(rows.first).to_contain_text(max(lanes, key=lambda lane: lane.mean or 0).lane)
    page.get_by_placeholder("Search lanes").fill(lanes[-1].lane.lower())
    expect(rows.locator("td:first-child")).to_have_text([lanes[-1].lane])


def test_stopped_neighbor_appears_as_down_and_absent(page, cluster, clients):
    stopped = next(node for node in cluster.nodes if node.name in cluster.nodes[0].neighbors)
    live_clients = [
        client for node, client in zip(cluster.nodes, clients, strict=True) if node is not stopped
    ]
    stopped.send_signal(signal.SIGKILL)
    finish_session(live_clients, *open_session(live_clients, seed=7))
    page.get_by_role("link", name="Participation report").click()
    expect(get_rows(page, "Neighbors").filter(has_text=stopped.name)).to_contain_text("down")
    expect(get_rows(page, "Participation report").filter(has_text=stopped.name)).to_contain_text(
        re.compile("[1-9] of")
    )
