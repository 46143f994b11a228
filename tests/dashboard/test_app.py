"""A carrier without a node or a command line, from its invitation to its position over three periods."""

import contextlib
import io
import re
import statistics
import time

import openpyxl
import pytest
from playwright.sync_api import expect

from peermean.errors import UnavailableError
from tests.app.support import run_app
from tests.dashboard.carrier import (
    MILES,
    OWN_LANES,
    compute_own_costs,
    create_export,
    create_freight_spec,
    submit_market_costs,
)
from tests.dashboard.conftest import open_url
from tests.dashboard.support import (
    click_button,
    create_spec,
    download_file,
    drop_file,
    get_rows,
    submit_file,
    submit_peer_costs,
)
from tests.light.test_light_commands import approve_changes, approve_proposal
from tests.node.pauses import pause_nodes
from tests.node.support import TIMEOUT_SECONDS, wait_until

MEMBER_NAME = "small-carrier"
PERIODS = ("2026-09", "2026-10", "2026-11")


def join_alliance(page, cluster, organizer):
    invitation = organizer.create_invitation(MEMBER_NAME).invitation
    page.get_by_label("Invitation").fill(invitation[:-9])
    click_button(page, "Join")
    expect(page.locator("#setup .error")).to_be_visible()
    page.get_by_label("Invitation").fill(f"  {invitation}\n")
    click_button(page, "Join")
    expect(page.get_by_role("heading", name="Waiting for the approval")).to_be_visible()
    (proposal,) = wait_until(
        lambda: [item for item in organizer.list_proposals() if item.status == "pending"]
    )
    assert page.locator("#setup code").inner_text() in " ".join(proposal.changes)
    approve_proposal(cluster, proposal.id)
    expect(page.get_by_role("region", name="Open sessions")).to_contain_text("No session is open")
    wait_until(lambda: organizer.get_node().rosters[-1].version == 2)


def fetch_earlier_results(page, cluster):
    def request_results():
        with page.expect_response("**/earlier-results*") as response:
            click_button(page, "Fetch the results from before you joined")
        return response.value.ok

    card = page.get_by_role("region", name="Latest results")
    assert not request_results()
    expect(card).to_contain_text("Your alliance does not share them")
    approve_changes(cluster, "--policy", "share_earlier_results=true")
    wait_until(request_results)
    expect(card).to_contain_text("earlier · 2026-08")


def answer_first_questions(page):
    expect(get_rows(page, "Markets").first).to_have_text("606xxChicago")
    click_button(page, "Approve these terms")
    expect(page.get_by_role("button", name="Submit", exact=True)).to_be_hidden()
    click_button(page, "Add it to the cost")


def submit_export(page, period):
    page.get_by_role("link", name="Overview").click()
    row = page.get_by_role("region", name="Open sessions").get_by_role("link", name=period)
    expect(row).to_contain_text(re.compile("Closes in 2 days, on .*not submitted"))
    row.click()
    drop_file(page, create_export(period), f"loads {period}.xlsx")
    if period == PERIODS[0]:
        answer_first_questions(page)
    costs = compute_own_costs(period)
    expect(get_rows(page, "Your cost per lane").locator("td:first-child")).to_have_text(list(OWN_LANES))
    shown_costs = get_rows(page, "Your cost per lane").locator("td:nth-child(2)").all_inner_texts()
    assert [float(re.sub("[$,]", "", text)) for text in shown_costs] == pytest.approx(
        list(costs.values()), abs=0.006
    )
    if period != PERIODS[0]:
        expect(page.locator(".question, .attention")).to_have_count(0)
        expect(page.get_by_text("The columns are read as you confirmed before")).to_be_visible()
    click_button(page, "Submit")
    expect(page.locator(".input-state")).to_contain_text(
        re.compile("Committed.*You may switch this computer off.")
    )


def close_during_correction(page, cluster, organizer, session_id):
    with pause_nodes(cluster.nodes[5:]):
        submit_file(page, f"lane,cost\n{OWN_LANES[0]},2500\n", "correction.csv")
        expect(page.locator(".input-state")).to_contain_text(re.compile("Waiting.*Keep this computer on"))
        with contextlib.suppress(UnavailableError):  # Too few neighbors may be running to store the close.
            organizer.close_session(session_id)
        expect(page.locator(".input-state")).to_contain_text(re.compile("may be too late|Too late"))
    expect(page.locator(".input-state")).to_contain_text("Too late. “correction.csv”")


def test_carrier_joins_submits_its_exports_and_reads_its_position(browser, cluster, clients, tmp_path):
    organizer, differences = clients[0], {}
    submit_peer_costs(
        clients, earlier_id := organizer.create_session(create_spec("earlier", "2026-08")), 4800
    )
    organizer.close_session(earlier_id)
    organizer.wait_for_result(earlier_id, TIMEOUT_SECONDS)
    with run_app(tmp_path / "peermean.toml") as app, open_url(browser, app.origin, app.token) as page:
        join_alliance(page, cluster, organizer)
        fetch_earlier_results(page, cluster)
        assert not re.search(
            "Neighbors|Participation|Announce|Sign out|roster", page.locator("body").inner_text()
        )
        for period in PERIODS:
            spec = create_freight_spec("dry-van", period, closes_at=time.time() + 2.5 * 86_400)
            session_id = organizer.create_session(spec)
            submit_export(page, period)
            submit_market_costs(clients, session_id, period)
            if period == PERIODS[-1]:
                close_during_correction(page, cluster, organizer, session_id)
            organizer.close_session(session_id)
            result = organizer.wait_for_result(session_id, TIMEOUT_SECONDS)
            assert MEMBER_NAME in result.counted
            means = {lane.lane: lane.mean for lane in result.lanes if lane.mean is not None}
            costs = compute_own_costs(period)
            differences[period] = [
                100 * (costs[lane] / means[lane] - 1) for lane in OWN_LANES if lane in means
            ]

        expect(get_rows(page, "Lanes").get_by_role("button").nth(len(OWN_LANES) - 1)).to_have_text(
            OWN_LANES[-1]
        )
        expect(page.locator(".input-state")).to_contain_text(
            re.compile("loads 2026-11.xlsx.* in this result")
        )
        lane = next(name for name in OWN_LANES if name in means)
        cells = get_rows(page, "Lanes").filter(has_text=lane).locator("td")
        expect(cells).to_contain_text([lane, f"${means[lane]:,.2f}", f"${costs[lane] / MILES[lane]:.2f}"])
        expect(page.locator("svg [data-series=ownCost] circle")).to_have_count(len(PERIODS))
        expect(get_rows(page, "Your position").get_by_role("link")).to_have_text(list(PERIODS[::-1]))
        percents = get_rows(page, "Your position").locator("td:last-child").all_inner_texts()
        assert [float(text.rstrip("%")) for text in percents[::-1]] == pytest.approx(
            list(map(statistics.median, differences.values())), abs=0.06
        )
        workbook = openpyxl.load_workbook(io.BytesIO(download_file(page, "Export to Excel")))
        header, *rows = workbook["Your lanes"].values
        assert len(header) <= 11
        assert {row[0]: row[1] for row in rows} == pytest.approx(costs, abs=0.006)
        assert workbook["History"].max_row == 1 + len(PERIODS) * len(OWN_LANES)

        click_button(page, "Quit")
        expect(page.get_by_role("heading", name="This page is closed")).to_be_visible()
        assert app.process.wait(TIMEOUT_SECONDS) == 0
