"""No other site or local user can use an app. Each test sends its requests only to the app that it starts."""

import contextlib
import os
import socket
import stat
from pathlib import Path

import psutil
import pytest

from peermean.api.config import load_config
from peermean.api.tokens import TokenDirectory
from peermean.app.page_encryption import KEY_HEADER, PARAMETERS_HEADER
from peermean.app.server import APP_ENDPOINTS
from peermean.client import Client
from peermean.light.app_address import find_running_app
from peermean.owner.endpoints import ENDPOINTS
from tests.app.support import run_app
from tests.node.support import wait_until


@pytest.fixture(scope="module")
def new_app(tmp_path_factory):
    with run_app(tmp_path_factory.mktemp("new") / "peermean.toml") as app:
        yield app


@pytest.mark.parametrize("authorization", ["", "Bearer", "Bearer " + "0" * 48])
def test_every_route_needs_the_token(new_app, authorization):
    for endpoint in (*ENDPOINTS, *APP_ENDPOINTS):
        if endpoint.path != "/health":
            path, headers = endpoint.path.replace("{id}", "0" * 64), {"Authorization": authorization}
            assert new_app.http.request(endpoint.method, path, headers=headers).status_code == 401, path


@pytest.mark.parametrize("path", ["/", "/dashboard/app.js", "/health", "/v1/app"])
@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("Host", "site.example:{port}"),
        ("Host", "127.0.0.1.site.example:{port}"),
        ("Host", "127.0.0.1"),
        ("Origin", "https://site.example"),
        ("Origin", "http://127.0.0.1:1"),
        ("Origin", "null"),
    ],
)
def test_foreign_host_or_origin_is_refused_even_with_the_token(new_app, path, name, value):
    headers = {name: value.format(port=new_app.http.base_url.port)}
    assert new_app.http.get(path, headers=headers).status_code == 403


def test_responses_set_no_cookie_and_allow_no_other_origin(new_app):
    for method, path, status in (
        ("GET", "/", 200),
        ("GET", "/v1/app", 200),
        ("OPTIONS", "/v1/app/quit", 405),
    ):
        response = new_app.http.request(method, path, headers={"Origin": new_app.origin})
        assert response.status_code == status
        assert not [name for name in response.headers if name.startswith(("set-cookie", "access-control"))]
        assert new_app.token not in response.text
    assert "frame-ancestors 'none'" in new_app.http.get("/").headers["Content-Security-Policy"]


def test_app_listens_only_on_loopback(new_app):
    connections = psutil.Process(new_app.process.pid).net_connections()
    assert [item.laddr.ip for item in connections if item.status == "LISTEN"] == ["127.0.0.1"]


def test_token_is_in_no_argument_of_the_browser_and_only_in_private_files(tmp_path):
    browser, record = tmp_path / "browser", tmp_path / "arguments"
    browser.write_text(f'#!/bin/sh\n(env; echo "$@") > {record}.new && mv {record}.new {record}\n')
    browser.chmod(0o700)
    directory = tmp_path / "member"
    with run_app(directory / "peermean.toml", (), os.environ | {"BROWSER": str(browser)}) as app:
        wait_until(record.exists)
        assert app.token not in record.read_text()
        launch_file = Path(record.read_text().splitlines()[-1].removeprefix("file://"))
        assert f"url={app.url}" in launch_file.read_text()
        paths = [directory, *directory.rglob("*")]
        assert launch_file in paths
        assert [path for path in paths if stat.S_IMODE(path.stat().st_mode) & 0o077] == []
        first_token = app.token
    with run_app(directory / "peermean.toml") as app:
        assert app.http.get("/v1/app", headers={"Authorization": f"Bearer {first_token}"}).status_code == 401


def test_commands_send_nothing_to_the_port_of_a_killed_app(config_file):
    with run_app(config_file) as app:
        app.wait_for_state("running")
    with socket.create_server(("127.0.0.1", app.http.base_url.port)) as listener:
        with Client.from_config(config_file) as client:
            assert client.get_node().is_light
        listener.setblocking(False)
        with pytest.raises(BlockingIOError):
            listener.accept()


def test_stopping_app_keeps_its_port_while_commands_may_use_it(tmp_path):
    """A request with an unfinished body prolongs the shutdown."""
    with run_app(tmp_path / "peermean.toml") as app:
        app.wait_for_state("new")
        address = "127.0.0.1", app.http.base_url.port
        with socket.create_connection(address) as connection:
            head = f"POST /v1/app/invitation HTTP/1.1\r\nHost: {address[0]}:{address[1]}\r\n"
            connection.sendall(
                f"{head}Authorization: Bearer {app.token}\r\nContent-Length: 9\r\n\r\n".encode()
            )
            app.http.post("/v1/app/quit")

            def create_listener():
                with contextlib.suppress(OSError):
                    return socket.create_server(address)

            with wait_until(create_listener):
                assert find_running_app(tmp_path / "state") is None


@pytest.mark.parametrize("value", ["", "not base64", "A" * 64])
def test_invalid_encrypted_parameters_are_rejected(new_app, value):
    assert new_app.http.get("/v1/app", headers={PARAMETERS_HEADER: value}).status_code == 400


def test_page_key_is_secret_from_other_tokens(new_app):
    other = new_app.http.get("/v1/app", headers={"Authorization": "Bearer other"})
    assert new_app.http.get("/v1/app").headers[KEY_HEADER] != other.headers[KEY_HEADER]


def test_named_token_keeps_its_role(config_file, app):
    token = TokenDirectory(load_config(config_file).token_directory).create_token("screen", "viewer")
    headers = {"Authorization": f"Bearer {token}"}
    assert app.http.get("/v1/node", headers=headers).json()["token_role"] == "viewer"
    assert app.http.post("/v1/app/quit", headers=headers).status_code == 403
