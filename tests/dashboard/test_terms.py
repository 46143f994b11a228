"""A member reviews changed terms side by side, and approves them with a button."""

from playwright.sync_api import expect

from tests.dashboard.carrier import create_freight_spec
from tests.dashboard.support import click_button, create_spec, get_rows, select_file, show_session

LOAD_FILE = "origin,destination,cost\n60601,30303,1900\n"


def get_review(page):
    return page.get_by_role("region", name="Review the terms")


def test_changed_terms_are_shown_side_by_side_and_approved_for_their_session(page, clients):
    first_id = clients[0].create_session(create_freight_spec("changed", "2027-01"))
    clients[0].approve_terms(first_id)
    clients[0].submit_file(first_id, LOAD_FILE.encode())
    show_session(page, clients[0].create_session(create_freight_spec("changed", "2027-02")))
    expect(page.get_by_label("Cost file")).to_be_attached()
    expect(get_review(page)).to_have_count(0)

    spec = create_freight_spec("changed", "2027-03", cost_includes="<b>tolls</b>")
    spec["lanes"][0]["max"] = 2000
    spec["markets"][0]["locations"], spec["markets"][4]["locations"] = ["606", "604"], ["432", "430", "605"]
    show_session(page, session_id := clients[0].create_session(spec))
    expect(get_review(page).locator("table").first.locator("tr")).to_have_text(
        [
            "TermLaneBefore (2027-01)Now (2027-03)",
            "Costs includeAll laneslinehaul and fuel<b>tolls</b>",
            "Allowed costChicago-Atlanta300 to 6,000300 to 2,000",
        ]
    )
    expect(get_rows(page, "Markets").first).to_have_text("605xxChicagoColumbus")
    for query, expected in (("30303", ["303xx"]), ("dallas", ["752xx", "750xx", "761xx"])):
        page.get_by_placeholder("Search ZIP codes").fill(query)
        expect(get_rows(page, "Markets").locator("td:first-child")).to_have_text(expected)

    click_button(page, "Show all terms")
    expect(get_review(page).get_by_role("columnheader", name="Before")).to_have_count(0)
    get_review(page).get_by_text("All other terms").click()
    expect(get_review(page).get_by_role("row").filter(has_text="Currency")).to_contain_text("USD")

    select_file(page, LOAD_FILE)
    expect(page.get_by_role("status")).to_contain_text("Review the terms above")
    expect(page.get_by_role("button", name="Submit", exact=True)).to_be_disabled()
    assert "approve_terms" not in page.locator("main").inner_text()
    assert not clients[0].get_terms(session_id).is_approved
    click_button(page, "Approve these terms")
    click_button(page, "Submit")
    expect(get_rows(page, "Your submission")).to_contain_text(["Chicago-Atlanta$1,900.00"])
    page.reload()
    expect(page.get_by_label("Cost file")).to_be_attached()
    expect(get_review(page)).to_have_count(0)


def test_range_that_differs_from_another_topic_is_reviewed_when_a_file_needs_it(page, clients):
    text = "lane,cost\nSEA-PDX,2579\n"
    first_id, second_id = (
        clients[0].create_session(
            create_spec(f"topic {limit}", "1", lanes=[{"lane": "SEA-PDX", "min": 100, "max": limit}])
        )
        for limit in (6000, 3000)
    )
    clients[0].submit_file(first_id, b"lane,cost\nSEA-PDX,2500\n")
    show_session(page, second_id)
    select_file(page, text)
    expect(get_review(page)).to_contain_text("max of lane 'SEA-PDX'")
    expect(get_review(page)).to_contain_text("SEA-PDX100 to 3,000")
    click_button(page, "Approve these terms")
    click_button(page, "Submit")
    expect(get_rows(page, "Your submission")).to_have_text(["SEA-PDX2,579.00"])
