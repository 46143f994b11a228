"""Runs `peermean app` as a process, without the modules that only Unix has."""

import contextlib
import subprocess
import sys

import httpx

from tests.node.support import wait_until

WITHOUT_UNIX_MODULES = """
import select, signal, sys
sys.modules.update(dict.fromkeys(("fcntl", "resource", "uvloop")))
del select.POLLRDHUP, signal.SIGHUP, signal.set_wakeup_fd
from peermean.cli.application import run_application
run_application()
"""


class App:
    def __init__(self, process):
        self.process = process
        self.url = process.stdout.readline().strip()
        self.origin, self.token = self.url.split("/#token=")
        self.http = httpx.Client(
            base_url=self.origin,
            headers={"Authorization": f"Bearer {self.token}"},
            timeout=60,
            trust_env=False,
        )

    def get_document(self, path, **query):
        response = self.http.get(path, params=query)
        assert response.status_code == 200, response.text
        return response.json()

    def wait_for_state(self, state):
        return wait_until(lambda: (info := self.get_document("/v1/app"))["state"] == state and info)

    def wait_for_session(self, session_id, **fields):
        """Poll the list, as the dashboard does, until the session has `fields`."""

        def find_session():
            sessions = self.get_document("/v1/sessions")["sessions"]
            return next(
                (item for item in sessions if item.items() >= (fields | {"id": session_id}).items()), None
            )

        return wait_until(find_session)

    def submit_file(self, session_id, data):
        response = self.http.put(f"/v1/sessions/{session_id}/input", content=data)
        assert response.status_code == 200, response.text


@contextlib.contextmanager
def run_app(config_file, options=("--no-browser",), environment=None):
    command = sys.executable, "-c", WITHOUT_UNIX_MODULES, "app", "--config", config_file, *options
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        try:
            app = App(process)
            with app.http:
                yield app
        finally:
            process.kill()
