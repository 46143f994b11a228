"""A carrier's use of the dashboard with touch input, through a forwarded port."""

import re
import signal

import pytest
from playwright.sync_api import expect

from peermean.statistics.results import WITHHELD_DESCRIPTIONS
from tests.dashboard.support import CARRIER_INDEX, create_spec, get_rows, select_file, submit_peer_costs
from tests.node.support import TIMEOUT_SECONDS

SERVED_LANES = ("RNO-PHL", "PHL-RNO", "Montréal QC → St. Louis MO")
THIN_LANE = "SAT-LAX"
LANES = [
    {"lane": name, "min": 100, "max": 5000, "attributes": {"equipment": equipment}}
    for name, equipment in zip((*SERVED_LANES, THIN_LANE), ("van", "reefer", "van", "van"), strict=True)
]
COSTS_BY_PERIOD = {"2027-01": 1000, "2027-02": 1200, "2027-03": 1100}


@pytest.fixture(scope="module")
def result_id(clients):
    """The last period. Member `index` has the period's cost plus `index`, so the mean is 4.5 above that."""
    for period, cost in COSTS_BY_PERIOD.items():
        session_id = clients[0].create_session(create_spec("phone", period, lanes=LANES))
        for index, client in enumerate(clients):
            lanes = (*SERVED_LANES, THIN_LANE) if index < 4 else SERVED_LANES
            text = "lane,cost\n" + "".join(f"{lane},{cost + index}\n" for lane in lanes)
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            client.submit_file(session_id, text.encode())
        clients[0].close_session(session_id)
        clients[CARRIER_INDEX].wait_for_result(session_id, TIMEOUT_SECONDS)
    return session_id


def tap_button(page, name):
    page.get_by_role("button", name=name, exact=True).tap()


def tap_session(page, session_id):
    tap_button(page, "Menu")
    page.locator(f"nav a[href='#/sessions/{session_id}']").tap()
    expect(page.locator("main")).to_contain_text(session_id[:12])


def submit_cost(page, cost, file_name="costs.csv"):
    select_file(page, f"lane,cost\nDAL-LAX,{cost}\n", file_name)
    tap_button(page, "Submit")


def test_tap_near_a_history_point_shows_its_values(result_id, phone_page):
    tap_session(phone_page, result_id)
    tap_button(phone_page, "PHL-RNO")
    legend = phone_page.get_by_role("region", name="History of PHL-RNO").locator(".legend > *")
    expect(legend.last).to_be_in_viewport()
    for index, (period, cost) in enumerate(COSTS_BY_PERIOD.items()):
        marker = phone_page.locator("svg [data-series=value] circle").nth(index).bounding_box()
        phone_page.touchscreen.tap(marker["x"] - 15, marker["y"] + 15)
        expect(legend).to_have_text(
            [period, f"Market {cost + 4.5:,.2f}", f"Your cost {cost + CARRIER_INDEX:,.2f}"]
        )


def test_withheld_lane_and_columns_are_explained_without_a_tooltip(result_id, phone_page):
    tap_session(phone_page, result_id)
    expect(get_rows(phone_page, "Lanes").last.get_by_text("too few contributors")).to_be_visible()
    phone_page.get_by_label("Show bounds").tap()
    phone_page.get_by_text("What the columns mean").tap()
    expect(phone_page.get_by_text("The most that one member can have moved")).to_be_visible()


def test_margin_and_bounds_appear_in_the_table_and_the_chart(result_id, phone_page):
    def add_lane_fields(route):
        document = route.fetch().json()
        for lane in document["lanes"]:
            if lane["lane"] == THIN_LANE:
                lane["withheld_reason"] = "outside_band"
            else:
                lane.update(
                    margin=12.5, liar_bound=34.5, outside_count=7, honest_lower=820, honest_upper=1650
                )
        route.fulfill(json=document)

    phone_page.route(re.compile(r"/(result|history)\?"), add_lane_fields)
    phone_page.reload()
    tap_session(phone_page, result_id)
    rows = get_rows(phone_page, "Lanes")
    expect(rows.first).to_contain_text("1,104.50")
    expect(rows.first).not_to_contain_text("12.50")
    expect(rows.last).to_contain_text(WITHHELD_DESCRIPTIONS["outside_band"])
    expect(phone_page.locator(".legend")).to_contain_text("Contributors' true mean: ± 12.50")
    assert phone_page.locator("svg .margin").get_attribute("d").count("V") == len(COSTS_BY_PERIOD)
    phone_page.get_by_label("Show bounds").tap()
    for text in ("12.50", "34.50", "820.00", "1,650.00"):
        expect(rows.first).to_contain_text(text)
    expect(rows.first.locator("td").last).to_have_text("7")
    phone_page.unroute_all(behavior="wait")


def test_search_ignores_separators_case_and_accents(result_id, phone_page):
    tap_session(phone_page, result_id)
    for query, expected in [
        ("RNO PHL", ["RNO-PHL"]),
        (" phl \u2013 rno", ["PHL-RNO"]),
        ("rno to phl", ["RNO-PHL"]),
        ("reefer rno", ["PHL-RNO"]),
        ("rno", ["RNO-PHL", "PHL-RNO"]),
        ("montreal st louis", [SERVED_LANES[2]]),
        ("ATL", []),
    ]:
        phone_page.get_by_placeholder("Search lanes").fill(query)
        expect(get_rows(phone_page, "Lanes").get_by_role("button")).to_have_text(expected)


def test_rejection_says_which_submission_counts(phone_page, clients):
    clients[0].create_session(create_spec("rejection", "1"))
    phone_page.get_by_role("link", name="rejection · 1 awaits your costs").tap()
    expect(phone_page.locator("main h1")).to_contain_text("rejection")
    status = phone_page.get_by_role("status")
    select_file(phone_page, "lane,cost\nDAL-LAX,23\n", "<i>first.csv")
    expect(status).to_contain_text("<i>first.csv cannot be submitted. You have no submission. Row 2")
    submit_cost(phone_page, 2333)
    expect(phone_page.locator(".input-state")).to_contain_text("Committed.")
    select_file(phone_page, "lane,cost\nDAL-LAX,23330\n", "correction.csv")
    expect(status).to_contain_text(re.compile("correction.csv cannot be submitted. .* still counts."))
    expect(get_rows(phone_page, "Your submission")).to_have_text(["DAL-LAX2,333.00"])
    assert phone_page.evaluate("document.documentElement.scrollWidth <= innerWidth")


def test_page_recovers_from_an_interrupted_tunnel(phone_page, forwarder, clients):
    session_id = clients[0].create_session(create_spec("tunnel", "1"))
    tap_session(phone_page, session_id)
    select_file(phone_page, "lane,cost\nDAL-LAX,2444\n")
    expect(phone_page.locator("main")).to_contain_text("Nothing is submitted yet")
    forwarder.is_forwarding = False
    expect(phone_page.get_by_role("alert")).to_contain_text("check your tunnel")
    tap_button(phone_page, "Submit")
    expect(phone_page.get_by_role("status")).to_contain_text("input.csv was not confirmed")
    forwarder.is_forwarding = True
    expect(phone_page.get_by_role("alert")).to_be_empty()
    tap_button(phone_page, "Submit")
    expect(get_rows(phone_page, "Your submission")).to_have_text(["DAL-LAX2,444.00"])
    with phone_page.expect_download() as download:
        tap_button(phone_page, "Template (csv)")
    assert download.value.path().read_bytes() == clients[CARRIER_INDEX].get_template(session_id)


def test_excluded_member_sees_the_reason_in_the_list_and_the_result(phone_page, cluster, clients):
    node = cluster.nodes[CARRIER_INDEX]
    session_id = clients[0].create_session(create_spec("excluded", "1"))
    tap_session(phone_page, session_id)
    submit_peer_costs(clients, session_id, 2666)
    node.send_signal(signal.SIGKILL)
    clients[0].close_session(session_id)
    reason = clients[0].wait_for_result(session_id, TIMEOUT_SECONDS).excluded[node.name]
    cluster.start()
    warning = phone_page.locator("main .warning")
    expect(warning).to_contain_text("Your costs are not in this result. You had no committed")
    warning.get_by_text("Technical reason").tap()
    expect(warning.locator("details[open]")).to_contain_text(reason)
    expect(phone_page.locator("nav [aria-current]")).to_contain_text("not counted")
