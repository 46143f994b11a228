"""`peermean app`: the dashboard and the API of a light member."""

from typing import Annotated

import typer

from peermean.cli.common import DEFAULT_CONFIG_FILE, ConfigOption


def run_app(
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    omits_browser: Annotated[bool, typer.Option("--no-browser", help="Only print the URL.")] = False,
    port: Annotated[int, typer.Option(min=0, max=65535, help="On 127.0.0.1. Default: any free one.")] = 0,
) -> None:
    """Take part in a browser, without a node. With no configuration yet, it asks for an invitation."""
    from peermean.app.launcher import launch_app

    launch_app(config_file, port, opens_browser=not omits_browser)
