"""`peermean node`: run a node and inspect it."""

from datetime import UTC, datetime
from importlib.metadata import version
from typing import Annotated

import typer

from peermean.api.config import load_config
from peermean.cli.common import (
    DEFAULT_CONFIG_FILE,
    ConfigOption,
    JsonOption,
    escape_text,
    print_json,
    print_table,
)
from peermean.cli.doctor import DEFAULT_PROBE_SECONDS
from peermean.cli.host_check import check_node_host
from peermean.cli.sessions import SHORT_ID_LENGTH
from peermean.client import Client
from peermean.errors import ForbiddenError, UnavailableError

app = typer.Typer(no_args_is_help=True, help="Run and inspect your node.")


@app.command("run")
def run_configured_node(config_file: ConfigOption = DEFAULT_CONFIG_FILE) -> None:
    """Run the node in the foreground until SIGTERM or SIGINT. It logs JSON lines to stderr."""
    config = load_config(config_file)
    check_node_host()
    from peermean.kernel_cache import import_kernels

    import_kernels("peermean.node.process")
    from peermean.node.process import run_node

    run_node(config)


@app.command("status")
def show_status(
    own_costs: Annotated[
        bool, typer.Option("--own-costs", help="Let warnings quote your files. Do not share that output.")
    ] = False,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Show the node's readiness, roster, warnings, alerts and neighbors."""
    with Client.from_config(config_file) as client:
        node, health = client.get_node(own_costs), client.get_health()
        try:
            alerts = [] if node.is_light else client.list_alerts()
        except UnavailableError:  # A starting node has not loaded its sessions.
            alerts = []
    if as_json:
        print_json(node)
        return
    roster = node.rosters[-1]
    print(f"Member:  {node.name}{' (organizer)' if node.is_organizer else ''}")
    print(f"Health:  {health.status}")
    print(f"Roster:  version {roster.version}, {roster.member_count} members")
    print(f"Inputs:  {_describe_pending_inputs(node.pending_inputs)}")
    for warning in filter(None, (node.storage_error, *node.warnings)):
        print(f"Warning: {escape_text(warning)}")
    for alert in alerts:
        print(escape_text(f"Alert:   {alert.kind}: {alert.topic} {alert.period}: {alert.reason}"))
    if not node.is_light:
        print()
        print_table(("neighbor", "health"), node.neighbors.items())


def _describe_pending_inputs(session_ids: list[str]) -> str:
    if not session_ids:
        return "none is pending, so it is safe to switch the node off"
    return f"pending in {', '.join(item[:SHORT_ID_LENGTH] for item in session_ids)}; keep the node running"


@app.command("report")
def show_report(
    session_count: Annotated[
        int, typer.Option("--sessions", help="Number of latest sessions to cover.")
    ] = 20,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """List the members that cheated, were slow or stayed off, and what to do about each."""
    with Client.from_config(config_file) as client:
        report = client.get_report(session_count)
    if as_json:
        print_json(report)
        return
    from peermean.alliance.advice import advise_on_members

    rows = advise_on_members(config_file, report.members, DEFAULT_PROBE_SECONDS)
    print(f"Sessions covered: {report.session_count}. Members that need attention: {len(rows)}")
    if rows:
        print_table(("member", "action", "cause"), rows)
    if other_count := len(report.members) - len(rows):
        print(
            f"{other_count} others missed a session or were slow, which needs no action; --json lists them."
        )


@app.command("exposure")
def show_exposure(config_file: ConfigOption = DEFAULT_CONFIG_FILE, as_json: JsonOption = False) -> None:
    """Show to how many more protected sessions each set of your costs may go."""
    with Client.from_config(config_file) as client:
        report = client.get_exposure()
    if as_json:
        print_json(report)
        return
    print(f"Exposure budget: {report.budget} protected sessions a year for nearly the same costs")
    rows = [
        (
            ", ".join(item.topics),
            item.lane_count,
            item.used_count,
            item.remaining_count,
            f"{datetime.fromtimestamp(item.renews_at, UTC):%Y-%m-%d}",
        )
        for item in report.cost_sets
    ]
    if rows:
        print_table(("topics", "lanes", "used", "remaining", "next renewal"), rows)


@app.command("dashboard")
def print_dashboard_url(config_file: ConfigOption = DEFAULT_CONFIG_FILE) -> None:
    """Print the dashboard's URL. It contains the API token."""
    config = load_config(config_file)
    if config.light:
        raise ForbiddenError(f"{config_file} belongs to a light member, and the dashboard needs a node")
    print(f"{config.api_url}/#token={config.token}")


@app.command("openapi")
def print_openapi() -> None:
    """Print the OpenAPI description of the HTTP API."""
    from peermean.node.http.openapi import build_openapi_document  # aiohttp takes 0.2 s to import.

    print_json(build_openapi_document(version("peermean")))
