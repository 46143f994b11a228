"""What a member can read and find: constraints, searches, the sort order and the participation report."""

import pytest
from playwright.sync_api import expect

from peermean.cli.common import ExitCode
from tests.cli.support import run_command
from tests.dashboard.support import (
    MARKUP_LANE,
    click_button,
    create_spec,
    get_rows,
    select_file,
    show_session,
    submit_peer_costs,
)
from tests.node.support import TIMEOUT_SECONDS, wait_until

LANE_COSTS = {"CHI-ATL": 900, "DAL-LAX": 3000, "RNO-PHL": 2000}


@pytest.fixture(scope="module")
def result_id(clients):
    lanes = [{"lane": name, "min": 100, "max": 5000} for name in LANE_COSTS]
    session_id = clients[0].create_session({"topic": "sorted", "period": "1", "lanes": lanes})
    rows = "".join(f"{lane},{cost}\n" for lane, cost in LANE_COSTS.items())
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, f"lane,cost\n{rows}".encode())
    clients[0].close_session(session_id)
    return clients[0].wait_for_result(session_id, TIMEOUT_SECONDS).id


def test_constraints_are_readable_before_and_after_the_result(page, clients):
    constraints = [
        {"terms": {"DAL-LAX": 1}, "max": 4000},
        {"terms": {MARKUP_LANE: 0.5, "DAL-LAX": -1}, "min": -3000.25, "max": 2500},
    ]
    objective = {"type": "quadratic", "constraints": constraints}
    session_id = clients[0].create_session(create_spec("constrained", "1", objective=objective))
    expected = [
        "DAL-LAXat most 4,000",
        f"0.5 \u00d7 {MARKUP_LANE} \u2212 DAL-LAXat least -3,000.25 and at most 2,500",
    ]
    show_session(page, session_id)
    expect(get_rows(page, "Price constraints")).to_have_text(expected)
    submit_peer_costs(clients, session_id, 1234)
    clients[0].close_session(session_id)
    expect(page.get_by_role("region", name="Lanes", exact=True)).to_be_visible()
    expected[1] += " (constraints[1]: not applied)"  # Nobody serves its first lane.
    expect(get_rows(page, "Price constraints")).to_have_text(expected)


def test_open_report_shows_a_session_that_finishes_later(page, clients):
    page.get_by_role("link", name="Participation report").click()
    card, count = (
        page.get_by_role("region", name="Participation report"),
        clients[0].get_report().session_count,
    )
    expect(card).to_contain_text(f"last {count} finished")
    clients[0].cancel_session(clients[0].create_session(create_spec("reported", "1")))
    expect(card).to_contain_text(f"last {count + 1} finished", timeout=30_000)


def test_reversed_lane_has_a_hint(page, result_id):
    show_session(page, result_id)
    hint = page.get_by_role("region", name="Lanes", exact=True).locator(".search-hint")
    for query, has_hint in (("ATL-CHI", True), ("CHI-ATL", False)):
        page.get_by_placeholder("Search lanes").fill(query)
        expect(get_rows(page, "Lanes").get_by_role("button")).to_have_text(["CHI-ATL"])
        expect(hint).to_be_visible(visible=has_hint)
        assert ("opposite direction" in hint.text_content()) == has_hint


@pytest.mark.parametrize("column", ["Market", "Your cost"])
def test_show_bounds_keeps_the_sort(page, result_id, column):
    show_session(page, result_id)
    for _ in range(2):
        click_button(page, column)
    for is_checked in (True, False):
        page.get_by_label("Show bounds").set_checked(is_checked)
        expect(get_rows(page, "Lanes").get_by_role("button")).to_have_text(["DAL-LAX", "RNO-PHL", "CHI-ATL"])
    expect(page.locator("th[aria-sort=descending]")).to_have_text(column)


def test_session_search_finds_displayed_ids_and_labels(page, clients):
    ids = [clients[0].create_session(create_spec("found", f"p{index}")) for index in range(9)]
    clients[0].submit_file(ids[3], b"lane,cost\nDAL-LAX,777\n")
    submit_peer_costs(clients, ids[5], 4321)
    clients[0].close_session(ids[5])
    wait_until(lambda: clients[0].get_session(ids[5]).is_final)
    for query, indexes in [
        (ids[1][:12], [1]),
        (f"found {ids[2].upper()}", [2]),
        ("found submitted", [3]),
        ("found Not counted", [5]),
        ("found not submitted", [8, 7, 6, 4, 2, 1, 0]),
        ("found · p4", [4]),
        ("found cancelling", []),
    ]:
        page.get_by_placeholder("Search sessions").fill(query)
        expect(page.locator(".session-list a")).to_contain_text([f"foundp{index}" for index in indexes])
        expect(page.locator(".session-list a")).to_have_count(len(indexes))


def test_session_search_finds_a_cancelled_session(page, clients):
    ids = [clients[0].create_session(create_spec("ended", f"p{index}")) for index in range(9)]
    clients[0].cancel_session(ids[1])
    clients[0].close_session(ids[2])
    wait_until(lambda: all(clients[0].get_session(item).is_final for item in ids[1:3]))
    for query, indexes in [("ended refused", [2, 1]), ("ended Cancelled", [1])]:
        page.get_by_placeholder("Search sessions").fill(query)
        expect(page.locator(".session-list a")).to_have_count(len(indexes))
        expect(page.locator(".session-list a")).to_contain_text([f"endedp{index}" for index in indexes])


def test_empty_file_does_not_announce_the_copied_lanes(page, cluster, clients, tmp_path):
    session_id = clients[0].create_session(create_spec("emptied", "2027-01"))
    show_session(page, session_id)
    click_button(page, "Announce the next period")
    select_file(page, "")
    click_button(page, "Announce")
    expect(page.locator("main .error")).to_contain_text("The file is empty")
    (file := tmp_path / "empty.csv").touch()
    arguments = (
        file,
        "--copy-from",
        session_id,
        "--period",
        "2027-02",
        "--config",
        cluster.nodes[0].config_file,
    )
    assert "is empty" in run_command("session", "create", *arguments, expected_code=ExitCode.INVALID_INPUT)
    assert [item.period for item in clients[0].list_sessions() if item.topic == "emptied"] == ["2027-01"]
