"""A viewer's token opens the dashboard, which then shows results without the member's costs."""

import re

from msgspec.structs import replace
from playwright.sync_api import expect

from tests.cli.support import run_command
from tests.dashboard.conftest import open_page
from tests.dashboard.support import create_spec, show_session
from tests.node.support import finish_session, open_session, read_log_events


def test_viewer_sees_a_result_without_own_costs(browser, cluster, clients):
    session_id, market = open_session(clients, seed=1)
    finish_session(clients, session_id, market)
    node, lane = cluster.nodes[1], clients[1].get_input(session_id)[0]
    token = run_command(
        "token", "create", "analyst", "--role", "viewer", "--config", node.config_file
    ).strip()
    for page_token, has_cost in ((node.token, True), (token, False)):
        with open_page(browser, replace(node, token=page_token), node.api_url) as page:
            show_session(page, session_id)
            row = page.get_by_role("row").filter(has_text=lane.lane).first
            expect(row).to_be_visible()
            assert (f"{lane.cost:,.2f}" in row.inner_text()) == has_cost
            expect(page.get_by_text("has the role viewer")).to_have_count(0)
            expect(page.get_by_text("no longer has them")).to_have_count(0)


def test_viewer_of_an_open_session_gets_no_control_that_it_cannot_use(browser, cluster, clients):
    session_id, node = clients[0].create_session(create_spec("viewed", "1")), cluster.nodes[0]
    token = run_command("token", "create", "reader", "--role", "viewer", "--config", node.config_file).strip()
    with open_page(browser, replace(node, token=token), node.api_url) as page:
        show_session(page, session_id)
        card = page.get_by_role("region", name="Your submission")
        expect(card).to_contain_text("Your company has not submitted its costs")
        expect(page.get_by_role("region", name="About this session")).to_be_visible()
        clients[0].submit_file(session_id, b"lane,cost\nDAL-LAX,700\n")
        expect(card).to_contain_text("Your company has submitted its costs")
        expect(page.locator("main input[type=file], main button")).to_have_count(0)
        expect(page.get_by_text("Announce a session")).to_have_count(0)
    assert "request denied" not in read_log_events(node)


def test_viewer_is_offered_neither_own_costs_nor_an_announcement(browser, cluster, clients):
    session_id, market = open_session(clients, seed=2)
    finish_session(clients, session_id, market)
    node = cluster.nodes[0]
    token = run_command("token", "create", "guest", "--role", "viewer", "--config", node.config_file).strip()
    with open_page(browser, replace(node, token=token), node.api_url) as page:
        show_session(page, session_id)
        expect(card := page.get_by_role("region", name="Lanes", exact=True)).to_contain_text("Show bounds")
        assert not re.search("Only my lanes|Confidential|Your cost|Difference", card.inner_text())
        for route in ("#/announce", f"#/announce/{session_id}"):
            page.goto(f"{node.api_url}/{route}")
            expect(page.locator("main")).to_contain_text("needs the admin token of an organizer")
            expect(page.locator("main input, main button")).to_have_count(0)


def test_holder_of_a_revoked_token_is_not_sent_to_the_admin_token(browser, cluster):
    node = cluster.nodes[0]
    token = run_command("token", "create", "former", "--role", "viewer", "--config", node.config_file).strip()
    with open_page(browser, replace(node, token=token), node.api_url) as page:
        run_command("token", "revoke", "former", "--config", node.config_file)
        expect(page.get_by_label("API token")).to_be_visible()
        text = page.get_by_role("alert").inner_text()
    assert "revoked" in text
    assert "peermean.toml" not in text
