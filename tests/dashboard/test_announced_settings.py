"""The announcement form sends what it shows, and a session's page shows what was announced."""

import json
from datetime import datetime

import pytest
from playwright.sync_api import expect

from peermean.cluster.plan import create_plan
from peermean.cluster.processes import create_cluster
from tests.dashboard.support import click_button, create_spec, select_file, show_session
from tests.dashboard.test_organizer import fill_fields, open_announcement, submit_announcement
from tests.node.support import MEMBER_COUNT


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    plan = create_plan(MEMBER_COUNT, seed=1, organizer_count=2)
    cluster = create_cluster(tmp_path_factory.mktemp("cluster"), plan)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()


def test_cleared_fields_are_announced_with_the_shown_defaults(page, clients):
    objective = {"type": "quadratic", "below_cost_penalty": 3}
    fields = {"statistics": ["median"], "max_volume": 200, "decimals": 0, "grace_seconds": 30}
    show_session(page, clients[0].create_session(create_spec("cleared", "1", objective=objective, **fields)))
    about = page.get_by_role("region", name="About this session")
    expect(about).to_contain_text("Below cost penalty 3.")
    expect(about).to_contain_text("waits up to 20 s for pending")
    click_button(page, "Announce the next period")
    page.get_by_text("More options").click()
    fill_fields(page, dict.fromkeys(("Max volume", "Below cost penalty", "Decimals", "Grace seconds"), ""))
    spec = clients[0].get_spec(submit_announcement(page, "cleared · 2"))
    assert (spec.max_volume, spec.objective.below_cost_penalty, spec.decimals, spec.grace_seconds) == (
        (1, 1, 2, 0)
    )


def test_new_lanes_keep_the_attribute_columns(page, clients):
    lanes = [{"lane": "A-B", "min": 1, "max": 9, "attributes": {"region": "north"}}]
    show_session(page, clients[0].create_session(create_spec("attributes", "1", lanes=lanes)))
    click_button(page, "Announce the next period")
    expect(page.get_by_label("Session file")).to_be_visible()
    select_file(page, "lane,min,max,region,our cost\nC-D,1,9,south,5\n")
    spec = clients[0].get_spec(submit_announcement(page, "attributes · 2"))
    assert spec.lanes[0].attributes == {"region": "south"}


@pytest.mark.parametrize(("text", "expected"), [("region", {"region": "north"}), ("", {})])
def test_copy_omits_the_removed_attribute_columns(page, clients, text, expected):
    lanes = [{"lane": "A-B", "min": 1, "max": 9, "attributes": {"region": "north", "our cost": 5}}]
    topic = f"removed-{len(expected)}"
    show_session(page, clients[0].create_session(create_spec(topic, "1", lanes=lanes)))
    click_button(page, "Announce the next period")
    page.get_by_text("More options").click()
    fill_fields(page, {"Attributes": text})
    assert clients[0].get_spec(submit_announcement(page, f"{topic} · 2")).lanes[0].attributes == expected


def test_closing_time_survives_a_document_and_a_second_announcement(page, clients):
    open_announcement(page)
    fill_fields(page, {"Closes at": "2090-01-01T12:00"})
    select_file(page, json.dumps(create_spec("closing", "1")), "session.json")
    session_id = submit_announcement(page, "closing · 1")
    expected = datetime(2090, 1, 1, 12).timestamp()
    assert clients[0].get_spec(session_id).closes_at == expected
    clients[0].cancel_session(session_id)
    click_button(page, "Announce this period again")
    expect(page.locator("main h1")).to_have_text("closing · 1 open")
    assert clients[0].get_spec(page.url.rpartition("/")[2]).closes_at == expected


def test_session_of_another_organizer_is_a_duplicate_and_cannot_be_closed(page, clients):
    spec = create_spec("dry-van", "2027-01", mode="protected", statistics=["quartiles"])
    show_session(page, clients[1].create_session(spec))
    about = page.get_by_role("region", name="About this session")
    expect(about).to_contain_text("first quartile, third quartile, mean, and median")
    expect(page.get_by_role("region", name="Organizer")).to_have_count(0)
    open_announcement(page)
    fill_fields(page, {"Topic": "Dry van", "Period": "2027-1"})
    click_button(page, "Announce")
    expect(page.get_by_role("status")).to_contain_text("dry-van · 2027-01 was already announced")
