import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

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


@pytest.fixture
def page(browser, cluster):
    """The organizer's page. Script errors, policy violations and outside requests fail a test."""
    node, problems = cluster.nodes[0], []
    with browser.new_context(locale="en-US", viewport={"width": 1440, "height": 900}) as context:
        context.set_default_timeout(1000 * TIMEOUT_SECONDS)
        page = context.new_page()
        page.on("pageerror", problems.append)
        page.on("console", lambda message: "Security Policy" in message.text and problems.append(message))
        page.on("request", lambda request: node.api_url not in request.url and problems.append(request.url))
        page.goto(f"{node.api_url}/#token={node.token}")
        expect(page.get_by_role("banner")).to_contain_text(node.name)
        yield page
    assert problems == []
