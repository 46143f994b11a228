"""A browser cannot authenticate a server of plain HTTP on loopback."""

import pytest

from tests.app.support import run_app
from tests.dashboard.conftest import browser, open_url  # noqa: F401
from tests.dashboard.test_outlived_app import record_requests


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tab's URL is that of the port")
def test_reloaded_tab_takes_no_page_from_the_next_server_on_its_port(browser, tmp_path):  # noqa: F811
    with run_app(tmp_path / "peermean.toml") as app, open_url(browser, app.origin, app.token) as page:
        page.get_by_label("Invitation").wait_for()
        app.process.kill()
        app.process.wait()
        with record_requests(app.http.base_url.port) as requests:
            with page.expect_event("requestfailed", lambda request: request.is_navigation_request()):
                page.evaluate("setTimeout(() => location.reload())")
            assert [item for item in requests if item.startswith(b"GET / ")] == []
