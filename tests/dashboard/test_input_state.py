"""The dashboard says whether it is safe to switch the node off."""

import pytest
from playwright.sync_api import expect

from tests.dashboard.support import click_button, create_spec, select_file, show_session
from tests.node.test_acknowledged_inputs import pause_nodes

pytestmark = pytest.mark.sharded_only


def test_submission_is_pending_until_the_holders_confirm_it(page, cluster, clients):
    session_id = clients[0].create_session(create_spec("input-state", "1"))
    show_session(page, session_id)
    state, link = page.locator(".input-state"), page.locator("nav [aria-current]")
    expect(link).to_contain_text("not submitted")
    expect(state).to_be_empty()
    select_file(page, "lane,cost\nDAL-LAX,900\n")
    with pause_nodes(cluster.nodes[1:]):
        click_button(page, "Submit")
        expect(state).to_contain_text("Pending. Other members have not confirmed")
        expect(state).to_contain_text("Keep your node running")
        expect(link).to_contain_text("pending")
    expect(state).to_contain_text("Committed. Other members hold its shares, so it counts even if you switch")
    expect(link).to_contain_text("1 · submitted")
    page.once("dialog", lambda dialog: dialog.accept())
    click_button(page, "Withdraw")
    expect(link).to_contain_text("not submitted")
    expect(state).to_be_empty()
