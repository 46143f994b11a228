"""The first view lists the open sessions by deadline, below the node's warnings."""

import time

from playwright.sync_api import expect

from tests.dashboard.support import create_spec


def test_open_sessions_are_ordered_by_deadline(page, clients):
    deadlines = {"undated": None, "later": time.time() + 9.5 * 86_400, "<b>soon": time.time() + 3.5 * 3600}
    ids = [
        clients[0].create_session(create_spec(topic, "1", closes_at=end)) for topic, end in deadlines.items()
    ]
    clients[0].cancel_session(clients[0].create_session(create_spec("opened", "1")))
    clients[0].submit_file(ids[1], b"lane,cost\nDAL-LAX,700\n")
    rows = page.get_by_role("region", name="Open sessions").get_by_role("link")
    expect(rows).to_contain_text(
        ["<b>soon · 1Closes in 3 hours", "later · 1Closes in 9 days", "undated · 1Closes when the organizer"]
    )
    expect(rows.locator(".badge")).to_have_text(["not submitted", "submitted", "not submitted"])
    rows.first.click()
    expect(page.locator("main h1")).to_have_text("<b>soon · 1 open")


def test_warning_is_shown_above_every_view(page):
    def add_warning(route):
        route.fulfill(json=route.fetch().json() | {"warnings": ["this release is <b>outdated</b>; upgrade"]})

    page.route("**/v1/node?*", add_warning)
    expect(page.get_by_role("alert")).to_have_text(
        "Needs attention. This release is <b>outdated</b>; upgrade"
    )
    page.get_by_role("link", name="Participation report").click()
    expect(page.get_by_role("alert")).to_be_in_viewport()
    page.unroute_all(behavior="wait")
