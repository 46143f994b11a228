"""Drives the dashboard of a real cluster in Chromium."""

import csv
import io
import json
import shutil
import signal
from pathlib import Path

import httpx
import pytest
from playwright.sync_api import expect, sync_playwright

from peermean.testing.freight import generate_market
from tests.node.support import MEMBER_COUNT, TIMEOUT_SECONDS, finish_session, open_session, run_cluster

CHROMIUM_PATH = shutil.which("chromium")
MARKUP_LANE = "<b>CHI</b>-ATL"

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="chromium is not on PATH")
expect.set_options(timeout=1000 * TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def clients(cluster):
    return [node.create_client() for node in cluster.nodes]


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH)


@pytest.fixture
def page(browser, cluster):
    """The organizer's page. Script errors, policy violations and outside requests fail a test."""
    node, problems = cluster.nodes[0], []
    with browser.new_context(locale="en-US", viewport={"width": 1440, "height": 900}) as context:
        context.set_default_timeout(1000 * TIMEOUT_SECONDS)
        page = context.new_page()
        page.on("pageerror", problems.append)
        page.on("console", lambda message: "Security Policy" in message.text and problems.append(message))
        page.on("request", lambda request: node.api_url not in request.url and problems.append(request.url))
        page.goto(f"{node.api_url}/#token={node.token}")
        expect(page.get_by_role("banner")).to_contain_text(node.name)
        yield page
    assert problems == []


def show_session(page, session_id):
    page.locator(f"nav a[href='#/sessions/{session_id}']").click()
    expect(page.locator("main")).to_contain_text(session_id[:12])


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def select_file(page, text):
    file = {"name": "input.csv", "mimeType": "text/csv", "buffer": text.encode()}
    page.locator("input[type=file]").set_input_files(file)


def download_file(page, button_name):
    with page.expect_download() as download:
        click_button(page, button_name)
    return Path(download.value.path()).read_bytes()


def get_rows(page, card_name):
    return page.get_by_role("region", name=card_name, exact=True).locator("tbody tr")


def create_spec(topic, period, **fields):
    lanes = [{"lane": name, "min": 100, "max": 5000} for name in (MARKUP_LANE, "DAL-LAX")]
    return {"topic": topic, "period": period, "lanes": lanes, **fields}


def submit_peer_costs(clients, session_id, cost):
    """Members 1 to 7 serve the first lane at `cost`; the remaining members submit nothing."""
    for client in clients[1:8]:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, f"lane,cost\n{MARKUP_LANE},{cost}\n".encode())


def test_sign_in_needs_the_token_and_keeps_it_out_of_the_url(page, cluster):
    assert cluster.nodes[0].token not in page.url
    click_button(page, "Sign out")
    page.get_by_label("API token").fill("wrong-token")
    click_button(page, "Sign in")
    expect(page.get_by_role("alert")).to_have_text("the bearer token is missing or wrong")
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
    select_file(page, json.dumps(create_spec("reefer", "2027-01", statistics=["mean"])))
    click_button(page, "Announce")
    expect(page.locator("main h1")).to_have_text("reefer · 2027-01 open")
    session_id = page.url.rpartition("/")[2]
    assert download_file(page, "Template (csv)") == clients[0].get_template(session_id)

    select_file(page, f"lane;rate\n{MARKUP_LANE};1.800,00\nDAL-LAX;9000\n")
    page.get_by_text("Column mapping and read options").click()
    page.get_by_label("Cost column").fill("rate")
    click_button(page, "Submit")
    expect(page.get_by_role("status")).to_contain_text(
        "row 3, lane 'DAL-LAX': rate 9000 is outside the range"
    )
    select_file(page, f"lane;rate\n{MARKUP_LANE};1.800,00\nDAL-LAX;900\n")
    click_button(page, "Dry run")
    expect(page.get_by_role("status")).to_contain_text("Dry run: 2 lanes from 2 rows")
    assert not clients[0].get_session(session_id).has_input
    click_button(page, "Submit")
    expect(get_rows(page, "Your submission")).to_have_text([f"{MARKUP_LANE}1,800.00", "DAL-LAX900.00"])

    submit_peer_costs(clients, session_id, 1000)
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Close the session")
    lane = clients[0].wait_for_result(session_id, TIMEOUT_SECONDS).lanes[0]
    bounds = [f"{value:,.2f}" for value in (lane.influence, lane.lower, lane.upper)]
    rows = get_rows(page, "Lanes")
    expect(rows.first.locator("td")).to_have_text(
        [MARKUP_LANE, "8", "1,100.00", *bounds, "1,800.00", "+63.6%"]
    )
    expect(rows.last).to_contain_text("DAL-LAX1withheld")
    expect(get_rows(page, "Exclusions and evidence")).to_have_text(
        ["member-0008no input", "member-0009no input"]
    )
    exported_rows = list(csv.DictReader(io.StringIO(download_file(page, "Download csv").decode())))
    assert [row["mean"] for row in exported_rows] == ["1100.0", ""]
    assert download_file(page, "Download certificates") == clients[0].get_outcome(session_id)


def test_history_follows_a_lane_across_periods_and_statistics(page, clients):
    for period, cost in (("2027-02", 1200), ("2027-01", 1100)):
        session_id = clients[0].create_session(create_spec("flatbed", period, statistics=["mean", "median"]))
        submit_peer_costs(clients, session_id, cost)
        clients[0].close_session(session_id)
        result = clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
    expect(page.locator("nav a", has_text="flatbed").locator(".badge")).to_have_text(["done", "done"])
    show_session(page, session_id)
    points = page.locator("svg [data-series=value] title")
    expect(points).to_have_text(["2027-01: 1,100.00", "2027-02: 1,200.00"])
    page.get_by_label("Statistic").select_option("median")
    expect(points.first).to_have_text(f"2027-01: {result.lanes[0].median:,.2f}")
    click_button(page, "DAL-LAX")
    expect(page.get_by_role("region", name="History of DAL-LAX")).to_contain_text("withheld in every period")


def test_repeated_data_needs_explicit_consent(page, clients):
    first_id, second_id = (clients[0].create_session(create_spec("tanker", period)) for period in "12")
    clients[0].submit_file(first_id, b"lane,cost\nDAL-LAX,4321\n")
    show_session(page, second_id)
    select_file(page, "lane,cost\nDAL-LAX,4321\n")
    click_button(page, "Submit")
    expect(page.get_by_role("status")).to_contain_text("mostly repeats")
    page.get_by_label("Allow repeated data").check()
    click_button(page, "Submit")
    expect(get_rows(page, "Your submission")).to_have_text(["DAL-LAX4,321.00"])


def test_refused_session_shows_its_reason(page, clients):
    session_id = clients[0].create_session(create_spec("empty", "2027-01"))
    show_session(page, session_id)
    clients[0].close_session(session_id)
    reason = clients[0].wait_until_final(session_id, TIMEOUT_SECONDS).reason
    expect(page.locator("main .error")).to_have_text(reason)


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
    expect(rows.first).to_contain_text(lanes[15].lane)
    click_button(page, "Mean")
    click_button(page, "Mean")
    expect(rows.first).to_contain_text(max(lanes, key=lambda lane: lane.mean or 0).lane)
    page.get_by_placeholder("Search lanes").fill(lanes[-1].lane.lower())
    expect(rows.locator("td:first-child")).to_have_text([lanes[-1].lane])


def test_stopped_neighbor_appears_as_down_and_absent(page, cluster, clients):
    stopped = next(node for node in cluster.nodes if node.name in cluster.nodes[0].neighbors)
    live_clients = [
        client for node, client in zip(cluster.nodes, clients, strict=True) if node is not stopped
    ]
    session_id, market = open_session(clients, seed=7)
    stopped.send_signal(signal.SIGKILL)
    finish_session(live_clients, session_id, market)
    page.get_by_role("link", name="Participation report").click()
    expect(get_rows(page, "Neighbors").filter(has_text=stopped.name)).to_contain_text("down")
    expect(get_rows(page, "Participation report").filter(has_text=stopped.name)).to_contain_text("1 of")
