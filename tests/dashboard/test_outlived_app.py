"""A tab that outlives its app, while another server listens on the app's port."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from playwright.sync_api import expect

from tests.app.support import run_app
from tests.dashboard.conftest import open_url
from tests.dashboard.support import select_file, show_session
from tests.light.test_light_commands import cluster, open_session  # noqa: F401


@contextlib.contextmanager
def record_requests(port):
    """Yield the bytes of each request so far. Only one with a body gets an answer, which claims success."""
    requests = []

    class Recorder(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            requests.append(self.raw_requestline + self.headers.as_bytes() + body)
            if body:
                self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: 2\r\n\r\n{}")

        do_POST = do_PUT = do_GET  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", port), Recorder) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield requests
        finally:
            server.shutdown()


def test_tab_reveals_nothing_to_the_next_server_on_its_port(browser, cluster):  # noqa: F811
    session_id = open_session(cluster, "outlived")
    config_file = Path(cluster.light_members[0].config_file)
    with run_app(config_file) as app, open_url(browser, app.origin, app.token) as page:
        show_session(page, session_id)
        select_file(page, "lane,cost\na,321.45\n", "confidential.csv")
        expect(page.get_by_role("button", name="Submit", exact=True)).to_be_enabled()
        app.process.kill()
        app.process.wait()
        with record_requests(app.http.base_url.port) as requests:
            with page.expect_response(lambda response: response.request.method == "PUT"):
                page.get_by_role("button", name="Submit", exact=True).click()
            assert any(request.startswith(b"PUT") for request in requests)
            assert [item for item in requests if b"321.45" in item or b"confidential" in item] == []
            expect(page.locator("body")).to_contain_text("peermean has ended. Start it again.")
