"""Starts the app, or shows the one that is running. It prints the URL before it loads the kernels."""

import asyncio
import logging
import socket
import sys
import threading
import webbrowser
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from peermean.alliance.member_directory import STATE_DIRECTORY_NAME
from peermean.api.config import generate_token, load_config
from peermean.documents import create_directory, write_file_atomically
from peermean.errors import ConflictError, InvalidInputError, UnavailableError
from peermean.kernel_cache import import_kernels
from peermean.light.app_address import AppAddress, find_running_app, publish_address
from peermean.node.runtime.logs import JsonFormatter

LAUNCH_FILE_NAME = "open-app.html"


def launch_app(config_file: Path, port: int, opens_browser: bool) -> None:
    """Return once the app has stopped, or at once if the member's app is already running."""
    state_directory = _find_state_directory(config_file)
    if _show_running_app(state_directory, opens_browser):
        return
    with ExitStack() as resources:
        try:
            listener = resources.enter_context(socket.create_server(("127.0.0.1", port)))
            address = AppAddress(listener.getsockname()[1], generate_token())
            create_directory(config_file.absolute().parent, 0o700)
            resources.enter_context(publish_address(state_directory, address))
            resources.enter_context(_write_launch_file(state_directory, address))
        except (ConflictError, OSError) as error:
            if _show_running_app(state_directory, opens_browser):  # Two have started at once.
                return
            raise UnavailableError(f"cannot start the app: {error}") from error
        print(address.dashboard_url, flush=True)
        if opens_browser:  # Some browsers return only at their exit.
            threading.Thread(target=_open_browser, args=(state_directory,), daemon=True).start()
        _configure_logging()
        import_kernels("peermean.app.server")
        from peermean.app.server import AppServer

        asyncio.run(AppServer(config_file, address).serve(listener))


def _show_running_app(state_directory: Path, opens_browser: bool) -> bool:
    if address := find_running_app(state_directory):
        print(address.dashboard_url, flush=True)
        if opens_browser:
            _open_browser(state_directory)
    return address is not None


def _find_state_directory(config_file: Path) -> Path:
    if not config_file.exists():
        return config_file.absolute().with_name(STATE_DIRECTORY_NAME)
    if not (config := load_config(config_file)).light:
        raise InvalidInputError(
            f"{config_file} belongs to a member with a node, which serves the dashboard at {config.api_url}"
        )
    return config.state_directory


@contextmanager
def _write_launch_file(state_directory: Path, address: AppAddress) -> Iterator[None]:
    """Other users can read a browser's arguments. So it gets a private file that redirects to the URL."""
    path, url = state_directory / LAUNCH_FILE_NAME, address.dashboard_url
    page = (
        f'<!doctype html><meta http-equiv="refresh" content="0;url={url}"><a href="{url}">Open peermean</a>'
    )
    write_file_atomically(path, page.encode(), 0o600)
    try:
        yield
    finally:
        path.unlink(missing_ok=True)


def _open_browser(state_directory: Path) -> None:
    if not webbrowser.open((state_directory / LAUNCH_FILE_NAME).resolve().as_uri()):
        print("warning: no browser was found; open the URL yourself", file=sys.stderr)


def _configure_logging() -> None:
    """`JsonFormatter` omits the message of an exception, which could quote a cost."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter())
    handler.setLevel(logging.WARNING)
    logging.getLogger().addHandler(handler)
