"""A lane's history agrees with its session's table, and the search finds only matching rows."""

import pytest
from playwright.sync_api import expect

from peermean.api.documents import DEFAULT_PERIOD_COUNT
from tests.dashboard.support import MARKUP_LANE, create_spec, get_rows, show_session, submit_peer_costs
from tests.node.support import TIMEOUT_SECONDS


def run_period(clients, spec, cost):
    session_id = clients[0].create_session(spec)
    submit_peer_costs(clients, session_id, cost)
    clients[0].close_session(session_id)
    return clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)


def test_old_session_shows_the_history_that_ends_with_it(page, clients):
    result = run_period(clients, create_spec("old", "2020", statistics=["mean", "quartiles"]), 1000)
    for index in range(1, DEFAULT_PERIOD_COUNT + 1):
        run_period(clients, create_spec("old", str(2020 + index)), 1000 + 200 * index)
    show_session(page, result.id)
    expect(page.locator(".legend")).to_contain_text("2020Market 1,000.00")
    page.get_by_label("Statistic").select_option("median")
    expect(page.locator(".legend")).to_contain_text(f"2020Market median {result.lanes[0].median:,.2f}")


def test_history_rounds_like_the_table(page, clients):
    def lower_mean(route):
        document = route.fetch().json()
        document["lanes"][0]["mean"] = 1517.36499
        route.fulfill(json=document)

    def round_benchmark(route):
        document = route.fetch().json()
        document["lanes"][0]["benchmark"] = round(1517.36499, 4)
        route.fulfill(json=document)

    page.route("**/result*", lower_mean)
    page.route(lambda url: "/history?topic=rounding" in url, round_benchmark)
    show_session(page, run_period(clients, create_spec("rounding", "1"), 1517.36).id)
    expect(get_rows(page, "Lanes").first).to_contain_text(f"{MARKUP_LANE}1,517.36")
    expect(page.locator(".legend")).to_contain_text("Market 1,517.36")


@pytest.mark.parametrize(("query", "expected"), [("=", ["A=B"]), ("ガザ", ["ガザ"]), ("koln", ["Köln"])])
def test_search_finds_only_matching_rows(page, query, expected):
    script = """async ([names, query]) => {
        const { searchRows } = await import("/dashboard/search.js");
        return searchRows(names.map((name) => [name]), query, (row) => row).flat();
    }"""
    assert page.evaluate(script, [["A=B", "A-B", "ガザ", "カサ", "Köln"], query]) == expected
