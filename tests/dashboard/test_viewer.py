"""A viewer's token opens the dashboard, which then shows results without the member's costs."""

from msgspec.structs import replace
from playwright.sync_api import expect

from tests.cli.support import run_command
from tests.dashboard.conftest import open_page
from tests.dashboard.support import show_session
from tests.node.support import finish_session, open_session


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
