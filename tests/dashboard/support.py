"""Actions on the dashboard, and sessions for it to show."""

import tempfile
from pathlib import Path

from playwright.sync_api import expect

from tests.node.support import TIMEOUT_SECONDS

MARKUP_LANE = "<b>CHI</b>-ATL"
CARRIER_INDEX = 8


def show_session(page, session_id):
    page.locator(f"nav a[href='#/sessions/{session_id}']").click()
    expect(page.locator("main")).to_contain_text(session_id[:12])


def click_button(page, name):
    page.get_by_role("button", name=name, exact=True).click()


def select_file(page, text, name="input.csv"):
    file = {"name": name, "mimeType": "text/csv", "buffer": text.encode()}
    page.locator("input[type=file]").set_input_files(file)


def drop_file(page, data, name):
    """Drag a file from outside the browser onto the drop area."""
    area = page.locator(".drop-area")
    area.scroll_into_view_if_needed()
    box, devtools = area.bounding_box(), page.context.new_cdp_session(page)
    with tempfile.TemporaryDirectory() as directory:
        (file := Path(directory, name)).write_bytes(data)
        drag_data = {"items": [], "files": [str(file)], "dragOperationsMask": 1}
        for event_type in ("dragEnter", "dragOver", "drop"):
            event = {"type": event_type, "x": box["x"] + 30, "y": box["y"] + 10, "data": drag_data}
            devtools.send("Input.dispatchDragEvent", event)
        expect(area).to_contain_text(name)
        expect(page.get_by_text("Reading the file")).to_be_hidden()


def submit_file(page, text, name="input.csv"):
    select_file(page, text, name)
    click_button(page, "Submit")


def choose_role(page, column_name, role_label):
    page.get_by_label(f"Column {column_name}", exact=True).select_option(label=role_label)


def download_file(page, button_name):
    with page.expect_download() as download:
        click_button(page, button_name)
    return Path(download.value.path()).read_bytes()


def get_rows(page, card_name):
    return page.get_by_role("region", name=card_name, exact=True).locator("tbody tr")


def create_spec(topic, period, **fields):
    lanes = [{"lane": name, "min": 100, "max": 5000} for name in (MARKUP_LANE, "DAL-LAX")]
    return {"topic": topic, "period": period, "lanes": lanes, "mode": "exact", **fields}


def submit_peer_costs(clients, session_id, cost):
    """Members 1 to 7 serve the first lane at `cost`; the remaining members submit nothing."""
    for client in clients[1:8]:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, f"lane,cost\n{MARKUP_LANE},{cost}\n".encode())
