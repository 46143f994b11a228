import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from tests.dashboard.port_forwarder import forward_port
from tests.dashboard.support import CARRIER_INDEX
from tests.node.support import TIMEOUT_SECONDS, run_cluster

expect.set_options(timeout=1000 * TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="module")
def clients(cluster):
    return [node.create_client() for node in cluster.nodes]


@pytest.fixture(scope="module")
def browser():
    path = shutil.which("chromium")
    if path is None:
        pytest.skip("chromium is not on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=path)


@contextlib.contextmanager
def open_url(browser, url, token, **context_options):
    """Script errors, policy violations and requests outside `url` fail a test."""
    problems = []
    with browser.new_context(locale="en-US", **context_options) as context:
        context.set_default_timeout(1000 * TIMEOUT_SECONDS)
        page = context.new_page()
        page.on("pageerror", problems.append)
        page.on("console", lambda message: "Security Policy" in message.text and problems.append(message))
        page.on("request", lambda request: url not in request.url and problems.append(request.url))
        page.goto(f"{url}/#token={token}")
        yield page
    assert problems == []


@contextlib.contextmanager
def open_page(browser, node, url, **context_options):
    with open_url(browser, url, node.token, **context_options) as page:
        expect(page.get_by_role("banner")).to_contain_text(node.name)
        yield page


@pytest.fixture
def page(browser, cluster):
    """The organizer's page on a desktop."""
    node = cluster.nodes[0]
    with open_page(browser, node, node.api_url, viewport={"width": 1440, "height": 900}) as desktop_page:
        yield desktop_page


@pytest.fixture
def forwarder(cluster):
    with forward_port(cluster.nodes[CARRIER_INDEX].api_url) as running_forwarder:
        yield running_forwarder


@pytest.fixture
def phone_page(browser, cluster, forwarder):
    """The page of a member that is no organizer, on a touch screen and through a forwarded port."""
    options = {"viewport": {"width": 390, "height": 844}, "has_touch": True, "is_mobile": True}
    with open_page(browser, cluster.nodes[CARRIER_INDEX], forwarder.url, **options) as touch_page:
        yield touch_page
