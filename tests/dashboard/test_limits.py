from playwright.sync_api import expect

from tests.dashboard.support import (
    MARKUP_LANE,
    click_button,
    create_spec,
    get_rows,
    select_file,
    show_session,
    submit_peer_costs,
)


def test_page_shows_expected_and_applied_limits(page, clients):
    def submit_outlier(period):
        session_id = clients[0].create_session(create_spec("limits", period, mode="protected"))
        show_session(page, session_id)
        select_file(page, f"lane,cost\n{MARKUP_LANE},4900\n")
        click_button(page, "Submit")
        return session_id

    session_id = submit_outlier("1")
    expect(page.locator("main")).to_contain_text("1 lane without history may be limited")
    submit_peer_costs(clients, session_id, 1000)
    clients[0].close_session(session_id)
    expect(get_rows(page, "Your limited values")).to_contain_text([MARKUP_LANE])
    expect(page.locator("main")).to_contain_text("clamped to a band")
    submit_outlier("2")
    expect(page.locator("main")).to_contain_text("1 value outside this session's limits")
