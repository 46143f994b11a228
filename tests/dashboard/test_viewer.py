"""A viewer's token opens the dashboard, which then shows results without the member's costs."""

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
