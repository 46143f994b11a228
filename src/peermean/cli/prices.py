"""`peermean session prices`: the passes of a profit session, and the prices after them."""

import math
import sys
from typing import Annotated

import msgspec
import typer

from peermean.api.passes import PricedLane, PriceReport
from peermean.cli.common import (
    DEFAULT_CONFIG_FILE,
    ConfigOption,
    JsonOption,
    escape_text,
    print_json,
    print_table,
    write_output,
)
from peermean.cli.sessions import (
    SHORT_ID_LENGTH,
    OutputOption,
    SessionArgument,
    TimeoutOption,
    resolve_session_id,
)
from peermean.client import Client, SessionRefusedError
from peermean.errors import ConflictError, UnavailableError
from peermean.files.reports.export import export_tables


def show_prices(
    session: SessionArgument,
    output_file: OutputOption = None,
    should_wait: Annotated[bool, typer.Option("--wait", help="Wait until the last pass has ended.")] = False,
    timeout_seconds: TimeoutOption = None,
    allows_incomplete: Annotated[
        bool, typer.Option("--allow-incomplete", help="Accept the prices of a stopped or stalled session.")
    ] = False,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Show a profit session's passes and final prices. --output writes CSV, xlsx or JSON."""
    with Client.from_config(config_file) as client:
        session_id = resolve_session_id(client, session)
        if should_wait or timeout_seconds is not None:
            report = client.wait_for_prices(
                session_id, math.inf if timeout_seconds is None else timeout_seconds
            )
        else:
            report = client.get_prices(session_id)
    if report.status == "refused":
        raise SessionRefusedError(f"session {session_id} was refused: {report.reason}")
    is_incomplete = report.status in ("stopped", "stalled")
    if output_file is None:
        (print_json if as_json else _print_report)(report)
    elif allows_incomplete or not is_incomplete:
        write_output(
            _export_report(report, "json" if as_json else output_file.suffix.lower()[1:]), output_file
        )
    if not is_incomplete:
        return
    message = _describe_incomplete_report(report)
    # A stalled session can continue, so showing its state is no failure.
    if allows_incomplete or (report.status == "stalled" and output_file is None):
        print(escape_text(f"warning: {message}"), file=sys.stderr)
    else:
        error_class = SessionRefusedError if report.status == "stopped" else UnavailableError
        raise error_class(f"{message}. To use these prices anyway, pass --allow-incomplete")


def _describe_incomplete_report(report: PriceReport) -> str:
    prices = "has only its starting prices" if len(report.passes) == 1 else "has no final prices"
    return (
        f"session {report.id} is {report.status}, and {prices}: only {len(report.passes)} of "
        f"{report.pass_count} passes ran; {report.reason}"
    )


def _export_report(report: PriceReport, file_format: str) -> bytes:
    if not report.lanes:
        raise ConflictError(
            f"session {report.id} is {report.status}, and has no final prices yet; add --wait"
        )
    if file_format == "json":
        return msgspec.json.format(msgspec.json.encode(report)) + b"\n"
    prices = [PricedLane.__struct_fields__, *map(msgspec.structs.astuple, report.lanes)]
    members = [(item.number, item.session, name) for item in report.passes for name in item.counted]
    tables = {"Prices": prices, "Counted": [("pass", "session", "member"), *members]}
    return export_tables(tables, "xlsx" if file_format == "xlsx" else "csv")


def _print_report(report: PriceReport) -> None:
    print(f"Status: {report.status}, {len(report.passes)} of {report.pass_count} passes\n")
    rows = (
        (
            item.number,
            item.session[:SHORT_ID_LENGTH],
            len(item.counted),
            *(None if step is None else f"{step:.2%}" for step in (item.median_step, item.max_step)),
        )
        for item in report.passes
    )
    print_table(("pass", "session", "counted", "median step", "largest step"), rows)
    if report.lanes:
        print()
        print_table(PricedLane.__struct_fields__, map(msgspec.structs.astuple, report.lanes))
        print("\nlast_step: how far the last pass moved the lane. It does not bound the error.")
