"""Checks results on small screens and in Firefox, and what the page says when nodes fail."""

import contextlib
import io
import re
import shutil
import signal

import openpyxl
import pytest
from playwright.sync_api import expect

from peermean.errors import UnavailableError
from tests.dashboard.support import (
    click_button,
    create_spec,
    download_file,
    get_rows,
    show_session,
    submit_peer_costs,
)
from tests.node.support import TIMEOUT_SECONDS, wait_until

PERIODS = ("Jan", "Feb", "Mar")
LANES = [
    {
        "lane": f"Minneapolis MN-Jacksonville FL {index}",
        "min": 1_000_000,
        "max": 30_000_000,
        "attributes": {"miles": 1000 + index, "equipment": ("dry van", "reefer")[index % 2]},
    }
    for index in range(20)
]
FIND_CLIPPED_ELEMENTS = """() => {
    const isOverflowing = (element) => element.scrollWidth > element.clientWidth + 1;
    const containers = [document.documentElement, ...document.querySelectorAll(".table-viewport, .tile")];
    const chart = document.querySelector("svg.chart").getBoundingClientRect();
    const labels = [...document.querySelectorAll("svg.chart text")].filter((label) => {
        const { left, right } = label.getBoundingClientRect();
        return left < chart.left || right > chart.right;
    });
    return [...containers.filter(isOverflowing), ...labels].map((element) => element.textContent);
}"""


@pytest.fixture(scope="module")
def session_id(clients):
    """The last of three periods with costs near 13,000,000 that rise by 1% of that each time."""
    for period_index, period in enumerate(PERIODS):
        spec = create_spec(
            "large-costs", period, lanes=LANES, statistics=["trimmed_mean", "mean"], noise=1e-6
        )
        session_id = clients[0].create_session(spec)
        for member_index, client in enumerate(clients):
            cost = 13_000_000 + 130_000 * period_index + 10_000 * member_index
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            client.submit_file(
                session_id, "".join(["lane,cost\n", *(f"{lane['lane']},{cost}\n" for lane in LANES)]).encode()
            )
        clients[0].close_session(session_id)
        clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
    return session_id


def test_result_has_rates_changes_filters_and_a_chronological_history(session_id, page):
    show_session(page, session_id)
    page.get_by_label("Statistic").select_option("mean")
    page.get_by_label("Filter by equipment").select_option("reefer")
    rows = get_rows(page, "Lanes")
    expect(rows).to_have_count(10)
    expect(rows.first.locator("td")).to_contain_text(
        ["FL 1", "13,260,000.00", "13,30", "-0.3%", "market 13,291.", "+1.0%", "10"]
    )
    for period in reversed(PERIODS):
        expect(page.locator(".legend b")).to_have_text(period)
        page.locator("svg.chart").press("ArrowLeft")
    expect(page.locator("main .info")).to_contain_text("Each member added random noise of up to 0.0001%")
    expect(get_rows(page, "Your position")).to_have_text(
        [f"{period}20 lanes-0.3%" for period in PERIODS[::-1]]
    )
    page.get_by_text("Downloads with every column").click()
    history = openpyxl.load_workbook(io.BytesIO(download_file(page, "Download history"))).active
    assert [row[0] for row in history.values][1 :: len(LANES)] == list(PERIODS)


@pytest.mark.parametrize(("width", "height"), [(1366, 768), (1280, 800)])
def test_result_fits_a_laptop(session_id, page, width, height):
    page.set_viewport_size({"width": width, "height": height})
    show_session(page, session_id)
    expect(page.locator("svg.chart")).to_be_in_viewport(ratio=1)
    assert page.evaluate(FIND_CLIPPED_ELEMENTS) == []
    page.get_by_label("Show bounds").check()
    expect(page.get_by_role("columnheader", name="Tolerance")).to_be_visible()
    assert page.evaluate(FIND_CLIPPED_ELEMENTS) == []


def test_bounds_of_a_protected_result_fit_a_laptop(page, clients):
    session_id = clients[0].create_session({"topic": "bounds", "period": "1", "lanes": LANES})
    for index, client in enumerate(clients):
        rows = "".join(f"{lane['lane']},{11_000_000 + 200_000 * index}\n" for lane in LANES)
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        client.submit_file(session_id, f"lane,cost\n{rows}".encode())
    clients[0].close_session(session_id)
    clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
    page.set_viewport_size({"width": 1280, "height": 800})
    show_session(page, session_id)
    page.get_by_label("Show bounds").check()
    expect(page.get_by_role("columnheader", name="Honest upper")).to_be_visible()
    assert page.evaluate(FIND_CLIPPED_ELEMENTS) == []


def test_result_starts_on_the_first_screen_of_a_phone(session_id, page):
    page.set_viewport_size({"width": 390, "height": 844})
    click_button(page, "Menu")
    show_session(page, session_id)
    expect(page.locator("nav")).to_be_hidden()
    expect(get_rows(page, "Lanes").first).to_be_in_viewport()
    expect(page.locator("svg.chart")).to_be_visible()
    assert page.evaluate(FIND_CLIPPED_ELEMENTS) == []


@pytest.mark.skipif(shutil.which("firefox-esr") is None, reason="firefox-esr is not on PATH")
def test_firefox_shows_a_result_and_submits_a_file(session_id, cluster, clients, tmp_path):
    from marionette_driver.marionette import Marionette

    def find_texts(selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.textContent)"
        return firefox.execute_script(script, [selector])

    node = cluster.nodes[0]
    open_id = clients[0].create_session(create_spec("firefox", "1"))
    (tmp_path / "costs.csv").write_text("lane,cost\nDAL-LAX,2345\n")
    firefox = Marionette(
        bin=shutil.which("firefox-esr"),
        port=0,
        headless=True,
        workspace=str(tmp_path),
        gecko_log=str(tmp_path / "firefox.log"),
    )
    try:
        firefox.start_session()
        firefox.timeout.implicit = TIMEOUT_SECONDS
        firefox.set_window_rect(width=1366, height=850)
        firefox.navigate(f"{node.api_url}/#token={node.token}")
        firefox.find_element("css selector", f"main a[href$='{open_id}']").click()
        firefox.find_element("css selector", "[aria-label='Cost file']").send_keys(
            str(tmp_path / "costs.csv")
        )
        firefox.find_element("css selector", "main .toolbar:not([hidden]) button.primary").click()
        wait_until(lambda: find_texts("[aria-label='Your submission'] td") == ["DAL-LAX", "2,345.00"])
        assert clients[0].get_input(open_id)[0].cost == 2345
        firefox.navigate(f"{node.api_url}/#/sessions/{session_id}")
        wait_until(lambda: len(find_texts("svg [data-series=value] circle")) == len(PERIODS))
        assert "13,260,000.00" in find_texts("[aria-label=Lanes] td")
        assert firefox.execute_script(f"return ({FIND_CLIPPED_ELEMENTS})()") == []
    finally:
        firefox.cleanup()


def test_paused_node_is_shown_as_down_until_it_resumes(page, cluster):
    badge = page.get_by_role("banner").locator(".badge")
    cluster.nodes[0].send_signal(signal.SIGSTOP)
    try:
        expect(badge).to_have_text("down")
        expect(page.get_by_role("alert")).to_contain_text("Start or resume the node")
    finally:
        cluster.nodes[0].send_signal(signal.SIGCONT)
    expect(badge).to_have_text("ready")
    expect(page.get_by_role("alert")).to_be_empty()


def test_delayed_session_says_what_to_do(page, cluster, clients):
    delayed_id = clients[0].create_session(create_spec("delayed", "1"))
    submit_peer_costs(clients, delayed_id, 1500)
    show_session(page, delayed_id)
    try:
        for node in cluster.nodes[4:]:
            node.send_signal(signal.SIGSTOP)
        running_names = {node.name for node in cluster.nodes[:4]}
        is_replicated = len(running_names.intersection(cluster.nodes[0].neighbors)) >= 3
        with contextlib.nullcontext() if is_replicated else pytest.raises(UnavailableError):
            clients[0].close_session(delayed_id)
        expect(page.locator("main .warning")).to_contain_text(
            "Waiting for other members. The session continues"
        )
    finally:
        for node in cluster.nodes[4:]:
            node.send_signal(signal.SIGCONT)
    clients[0].wait_until_final(delayed_id, TIMEOUT_SECONDS)


def test_result_after_a_lost_disk_explains_the_missing_costs(session_id, page, cluster, clients):
    node = cluster.nodes[0]
    show_session(page, session_id)
    expect(page.locator(".tiles")).to_contain_text("Your lanes")
    node.send_signal(signal.SIGKILL)
    expect(page.get_by_role("banner").locator(".badge")).to_have_text("down")
    shutil.rmtree(node.state_directory)
    cluster.start()
    clients[0].wait_for_result(session_id, TIMEOUT_SECONDS)
    # Until its next poll, the page can show two other warnings. Only a list of texts is retried then.
    expected_warning = re.compile("were counted, but your node no longer has them")
    expect(page.locator("main .warning")).to_have_text([expected_warning])
    expect(page.locator(".tiles")).not_to_contain_text("Your lanes")
