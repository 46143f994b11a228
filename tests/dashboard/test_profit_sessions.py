"""A profit session in the dashboard."""

from playwright.sync_api import expect

from peermean.statistics.profit.fleet import Fleet, FleetLane
from tests.dashboard.support import MARKUP_LANE, create_spec, get_rows, show_session
from tests.node.support import TIMEOUT_SECONDS


def test_final_prices_and_passes_are_shown(page, clients):
    objective = {"type": "profit", "pass_count": 3}
    spec = create_spec("profit", "1", mode="protected", max_volume=500, objective=objective)
    session_id = clients[0].create_session(spec)
    show_session(page, session_id)
    expect(page.get_by_text("rows of lane, cost, volume, price and elasticity")).to_be_visible()
    for client in clients:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_fleet(session_id, Fleet([FleetLane(MARKUP_LANE, 1500, 40, 2200, 3)]))
    clients[0].close_session(session_id)
    report = clients[0].wait_for_prices(session_id, TIMEOUT_SECONDS)
    expect(get_rows(page, "Passes")).to_have_count(3)
    expect(get_rows(page, "Prices").first).to_contain_text(
        f"{MARKUP_LANE}your lane{report.lanes[0].price:,.2f}"
    )
    expect(get_rows(page, "Prices").last).to_contain_text("Withheld: too few contributors")
    assert clients[0].get_comparison(session_id).statistic == "mean"
    show_session(page, report.passes[1].session)
    page.get_by_role("region", name="Later pass").get_by_role("link").click()
    expect(get_rows(page, "Passes")).to_have_count(3)
