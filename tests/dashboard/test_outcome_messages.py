"""The dashboard says what has become of a request, an input and a constraint."""

import shutil
import signal

from playwright.sync_api import expect

from peermean.statistics.profit.fleet import Fleet, FleetLane
from tests.dashboard.conftest import open_page
from tests.dashboard.support import (
    MARKUP_LANE,
    click_button,
    create_spec,
    get_rows,
    select_file,
    show_session,
    submit_peer_costs,
)
from tests.dashboard.test_organizer import fill_fields, submit_announcement
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_recovery import stop_node

PROFIT_FIELDS = {"mode": "protected", "max_volume": 500, "objective": {"type": "profit", "pass_count": 1}}


def get_submission_card(page):
    return page.get_by_role("region", name="Your submission")


def finish_session(clients, session_id):
    clients[0].close_session(session_id)
    return clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)


def test_submission_to_a_profit_session_shows_the_cost_or_names_the_preferred_price(page, clients):
    session_id = clients[0].create_session(create_spec("own cost", "1", **PROFIT_FIELDS))
    clients[0].submit_fleet(session_id, Fleet([FleetLane("DAL-LAX", 1500, 40, 2200, 3)]))
    show_session(page, session_id)
    expect(card := get_submission_card(page)).to_contain_text("DAL-LAX")
    assert "1,500.00" in card.inner_text() or "preferred" in card.inner_text().lower()


def test_profit_session_says_why_the_member_was_not_counted(page, clients):
    session_id = clients[0].create_session(create_spec("excluded", "1", **PROFIT_FIELDS))
    for client in clients[1:]:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_fleet(session_id, Fleet([FleetLane("DAL-LAX", 1600, 40, 2200, 3)]))
    finish_session(clients, session_id)
    show_session(page, session_id)
    expect(get_rows(page, "Passes")).to_have_count(1)
    assert "You had no committed submission at the close" in page.locator("main").inner_text()


def test_emptied_currency_is_not_announced(page, clients):
    show_session(page, clients[0].create_session(create_spec("currency", "1", currency="USD")))
    click_button(page, "Announce the next period")
    page.get_by_text("More options").click()
    expect(page.get_by_label("Currency", exact=True)).to_have_value("USD")
    fill_fields(page, {"Currency": ""})
    assert not clients[0].get_spec(submit_announcement(page, "currency · 2")).currency


def test_unapplied_constraint_is_marked_in_its_table(page, clients):
    objective = {"type": "quadratic", "constraints": [{"terms": {MARKUP_LANE: 1, "DAL-LAX": 1}, "max": 4000}]}
    session_id = clients[0].create_session(create_spec("unapplied", "1", objective=objective))
    submit_peer_costs(clients, session_id, 1300)
    assert finish_session(clients, session_id).protections.unapplied_constraints
    show_session(page, session_id)
    expect(row := get_rows(page, "Price constraints")).to_have_count(1)
    assert "not applied" in row.inner_text()


def test_sidebar_keeps_the_focus_when_a_session_changes(page, clients):
    show_session(page, session_id := clients[0].create_session(create_spec("focused", "1")))
    page.locator(f"nav a[href$='{session_id}']").focus()
    other_id = clients[0].create_session(create_spec("other", "1"))
    expect(page.locator(f"nav a[href$='{other_id}']")).to_be_visible()
    assert page.evaluate("document.activeElement.hash ?? ''").endswith(session_id)


def test_committed_input_is_not_called_missing_after_a_lost_disk(browser, cluster, clients):
    session_id, node = clients[0].create_session(create_spec("lost disk", "1")), cluster.nodes[1]
    submit_peer_costs(clients, session_id, 1400)
    stop_node(node, signal.SIGKILL)
    shutil.rmtree(node.state_directory)
    cluster.start()
    wait_until(lambda: clients[1].wait_for_announcement(session_id).input_state == "committed")
    with open_page(browser, node, node.api_url) as page:
        show_session(page, session_id)
        expect(page.locator(".input-state")).to_contain_text("Committed.")
        expect(card := get_submission_card(page)).not_to_contain_text("Loading")
        assert "submitted nothing" not in card.inner_text()
        assert "not submitted" not in page.locator("nav [aria-current]").inner_text()
        select_file(page, "lane,cost\nDAL-LAX,99999\n")
        rejection = page.get_by_role("status").filter(has_text="cannot be submitted.")
        assert "Your earlier submission still counts." in rejection.inner_text()
        page.goto(f"{node.api_url}/#/members")
        expect(page.get_by_role("region", name="Neighbors")).to_be_visible()
        assert page.locator(f"#open-session:not([hidden]) a[href$='{session_id}']").count() == 0
