"""`peermean session`: announce, submit to, close and follow sessions through the member's own node."""

import functools
import inspect
import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Any, Literal, TextIO

import msgspec
import typer

from peermean.api.documents import SessionInfo, SessionListQuery, SubmissionReceipt
from peermean.cli.common import (
    DEFAULT_CONFIG_FILE,
    ConfigOption,
    JsonOption,
    escape_text,
    print_json,
    print_table,
    write_output,
)
from peermean.cli.layouts import describe_layout, explain_rejection
from peermean.cli.progress import describe_state, show_requests, watch_session
from peermean.client import Client, SubmissionsError, check_not_refused, retry_requests
from peermean.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from peermean.files.options import ReadOptions, get_option_descriptions, parse_option_pairs
from peermean.files.previews import ReadReport, SubmissionPreview
from peermean.files.readers.cells import format_row_number
from peermean.protocol.status import RequestStatus
from peermean.statistics.contribution import Limit
from peermean.statistics.repeats.exposure_report import Exposure

SESSION_ID_LENGTH = 64
SHORT_ID_LENGTH = 12
_INPUT_STATE_ADVICE = {
    "none": "no input counts; it is safe to switch off",
    "pending": "the latest submission or withdrawal is not confirmed; do not switch off",
    "committed": "other members hold its shares; it is safe to switch off",
}
_AUTOMATIC_INPUT_ADVICE = "a standing submission or further passes are due; keep the node running"

app = typer.Typer(no_args_is_help=True, help="Run sessions through your node, or as a light member.")

SessionArgument = Annotated[
    str, typer.Argument(metavar="SESSION", help="A session's id, or a unique prefix.")
]
OutputOption = Annotated[Path | None, typer.Option("--output", "-o", help="File to write; default: stdout.")]
AllowRepeatOption = Annotated[
    bool,
    typer.Option(
        "--allow-repeat", help="Repeat data or exceed the exposure budget, although that can reveal it."
    ),
]
TimeoutOption = Annotated[float | None, typer.Option("--timeout", min=0, help="Seconds to wait at most.")]
CommitTimeoutOption = Annotated[
    float | None,
    typer.Option(
        "--timeout",
        min=0,
        help="Seconds to wait for the commit; default: while it can advance. It then stays queued.",
    ),
]


def resolve_session_id(client: Client, prefix: str) -> str:
    if len(prefix) == SESSION_ID_LENGTH and prefix.isalnum():
        return prefix
    query = SessionListQuery(limit=2, id_prefix=prefix)
    matches = [session.id for session in client.get_session_page(query).sessions]
    if not matches:
        raise NotFoundError(f"no known session has an id that starts with {prefix!r}")
    if len(matches) > 1:
        raise InvalidInputError(f"several sessions have an id that starts with {prefix!r}")
    return matches[0]


def watch_session_by_prefix(client: Client, prefix: str, timeout_seconds: float | None) -> SessionInfo:
    """`watch_session`, whose timeout also covers the search for `prefix`."""
    if timeout_seconds is None:
        return watch_session(client, resolve_session_id(client, prefix), None)
    start_seconds, resolve_prefix = time.monotonic(), functools.partial(resolve_session_id, client, prefix)
    session_id = retry_requests(resolve_prefix, prefix, timeout_seconds, start_seconds, (UnavailableError,))
    return watch_session(client, session_id, timeout_seconds, start_seconds)


def _add_read_options(command: Callable[..., None]) -> Callable[..., None]:
    """Replace the keyword parameter `options` of `command` with one flag for each field of ReadOptions."""
    descriptions = get_option_descriptions()

    @functools.wraps(command, assigned=("__name__", "__doc__"))
    def run_command(**arguments: Any) -> None:
        pairs = [(name, value) for name in descriptions for value in arguments.pop(name) or ()]
        command(**arguments, options=parse_option_pairs(pairs))

    parameters = [value for name, value in inspect.signature(command).parameters.items() if name != "options"]
    for name, description in descriptions.items():
        annotation = Annotated[
            list[str] | None, typer.Option(help=description, rich_help_panel="Reading the file")
        ]
        parameters.append(
            inspect.Parameter(name, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=annotation)
        )
    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


@app.command("list")
def list_sessions(
    limit: Annotated[int | None, typer.Option(help="Only this many of the newest sessions.")] = None,
    cursor: Annotated[str | None, typer.Option(help="Continue before the previous page.")] = None,
    topic: Annotated[str | None, typer.Option(help="Only this topic.")] = None,
    period: Annotated[str | None, typer.Option(help="Only this period.")] = None,
    search: Annotated[str, typer.Option(help="Words that all occur in the topic, period or status.")] = "",
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """List the sessions that the node knows, oldest first."""
    with Client.from_config(config_file) as client:
        page = client.get_session_page(SessionListQuery(limit, cursor, topic, period, search))
    (print_json if as_json else _print_session_table)(page.sessions)
    if page.next_cursor:
        print(f"For older sessions, add --cursor {page.next_cursor}", file=sys.stderr)


def _print_session_table(sessions: list[SessionInfo]) -> None:
    rows = (
        (
            item.id[:SHORT_ID_LENGTH],
            item.topic,
            item.period,
            _describe_submission(item),
            describe_state(item),
        )
        for item in sessions
    )
    print_table(("id", "topic", "period", "submitted", "status"), rows)


def _describe_submission(session: SessionInfo) -> str:
    if session.input_state == "pending":
        return "pending"
    return "yes" if session.has_input or session.input_state == "committed" else "no"


def _list_input_state_lines(session: SessionInfo, awaits_node: bool) -> list[str]:
    if awaits_node and session.input_state != "pending":
        return [f"Input:     {session.input_state} ({_AUTOMATIC_INPUT_ADVICE})"]
    if session.is_final or session.input_state is msgspec.UNSET:
        return []
    return [f"Input:     {session.input_state} ({_INPUT_STATE_ADVICE[session.input_state]})"]


def _list_request_lines(session: SessionInfo) -> list[str]:
    latest, committed = session.latest_request, session.committed_request
    lines = [f"Request:   {_describe_request(latest)}"] if latest else []
    if committed and committed != latest:
        lines.append(f"Earlier:   {_describe_request(committed)}")
    return lines


def _describe_request(request: RequestStatus) -> str:
    name = f"{'standing ' if request.is_standing else ''}{request.kind}"
    source = f" of {request.file_name}" if request.file_name else ""
    time_text = f"{datetime.fromtimestamp(request.requested_at, UTC):%Y-%m-%d %H:%M:%S} UTC"
    return (
        f"{name}{source} at {time_text} is {request.state}{f': {request.reason}' if request.reason else ''}"
    )


@app.command("template")
def write_template(
    session: SessionArgument,
    output_file: OutputOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Write a file with the session's lanes and empty costs: CSV, or xlsx if --output ends in .xlsx."""
    is_workbook = output_file is not None and output_file.suffix.lower() == ".xlsx"
    file_format: Literal["csv", "xlsx"] = "xlsx" if is_workbook else "csv"
    with Client.from_config(config_file) as client:
        session_id = resolve_session_id(client, session)
        write_output(client.get_template(session_id, file_format), output_file)
        _print_cost_definition(client, session_id, sys.stderr)


def _print_cost_definition(client: Client, session_id: str, output: TextIO) -> None:
    definition = client.get_cost_definition(session_id)
    for label, text in (("Currency:", definition.currency), ("Includes:", definition.cost_includes)):
        if text is not None:
            print(f"{label:<10} {escape_text(text)}", file=output)


@app.command("submit")
@_add_read_options
def submit_file(
    session: SessionArgument,
    file: Annotated[Path, typer.Argument(help="CSV, TSV or xlsx with the columns lane and cost.")],
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Only show what would be submitted.")] = False,
    allow_repeat: AllowRepeatOption = False,
    timeout_seconds: CommitTimeoutOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
    *,
    options: ReadOptions,
) -> None:
    """Submit your costs. Until the session closes, submitting again replaces them."""
    with Client.connect_for_command(config_file) as client:
        session_id = resolve_session_id(client, session)
        if is_dry_run:
            with explain_rejection(client, session_id, file, options):
                preview = client.preview_file(session_id, file, options, allow_repeat)
            (print_json if as_json else _print_preview)(preview)
            _print_lines([] if as_json else describe_layout(client, session_id, file, options))
            return
        with explain_rejection(client, session_id, file, options), show_requests(client, [session_id]):
            receipt = client.submit_file(session_id, file, options, allow_repeat, timeout_seconds)
    (print_json if as_json else _print_receipt)(receipt)


@app.command("submit-many")
@_add_read_options
def submit_files(
    pairs: Annotated[
        list[str], typer.Argument(metavar="SESSION=FILE...", help="A session's id or prefix, and its file.")
    ],
    allow_repeat: AllowRepeatOption = False,
    timeout_seconds: CommitTimeoutOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
    *,
    options: ReadOptions,
) -> None:
    """Submit to several sessions together, which is faster. A rejected file does not stop the others."""
    with Client.connect_for_command(config_file) as client:
        files = _resolve_files(client, pairs)
        try:
            with show_requests(client, files):
                receipts, errors = client.submit_files(files, options, allow_repeat, timeout_seconds), {}
        except SubmissionsError as failure:
            receipts, errors = failure.receipts, failure.errors
    if as_json:
        print_json({"receipts": receipts, "errors": {key: str(error) for key, error in errors.items()}})
    else:
        for receipt in receipts.values():
            _print_receipt(receipt)
    if errors:
        raise type(next(iter(errors.values())))(str(SubmissionsError(receipts, errors)))


def _resolve_files(client: Client, pairs: list[str]) -> dict[str, Path]:
    """Return the file of each `SESSION=FILE` by session ID."""
    files: dict[str, Path] = {}
    for pair in pairs:
        prefix, _, path = pair.partition("=")
        if not (prefix and path):
            raise InvalidInputError(f"expected SESSION=FILE, got {pair!r}")
        if (session_id := resolve_session_id(client, prefix)) in files:
            raise InvalidInputError(f"session {session_id[:SHORT_ID_LENGTH]} has more than one file")
        files[session_id] = Path(path).expanduser()  # A shell does not expand a tilde after "=".
    return files


def _print_receipt(receipt: SubmissionReceipt) -> None:
    print(f"Submitted {_format_count(receipt.lane_count, 'lane')} to session {receipt.id[:SHORT_ID_LENGTH]}")
    _print_report(receipt)
    _print_exposure(receipt.exposure)
    subject = "first pass" if receipt.pass_count else "session"
    print(f"The input is committed, so you can switch off. It counts if the {subject} gets enough inputs.")


@app.command("withdraw")
def withdraw_input(
    session: SessionArgument,
    timeout_seconds: CommitTimeoutOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Take back your submission before the session closes."""
    with Client.connect_for_command(config_file) as client:
        session_id = resolve_session_id(client, session)
        with show_requests(client, [session_id]):
            info = client.withdraw_input(session_id, timeout_seconds)
        _print_session(client, info, as_json)


@app.command("close")
def close_session(
    session: SessionArgument, config_file: ConfigOption = DEFAULT_CONFIG_FILE, as_json: JsonOption = False
) -> None:
    """End the submission window now, if the policy's min_open_hours allows it. Only the organizer can."""
    with Client.from_config(config_file) as client:
        _print_session(client, client.close_session(resolve_session_id(client, session)), as_json)


@app.command("cancel")
def cancel_session(
    session: SessionArgument,
    timeout_seconds: TimeoutOption = 60.0,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """End a session without a result, and wait until the members agree. Only its organizer can."""
    with Client.from_config(config_file) as client:
        session_id = client.cancel_session(resolve_session_id(client, session)).id
        final_session = watch_session(client, session_id, timeout_seconds)
        if final_session.status == "done":
            raise ConflictError(f"the cancellation came too late, and session {session_id} has a result")
        _print_session(client, final_session, as_json)


@app.command("status")
def show_status(
    session: SessionArgument, config_file: ConfigOption = DEFAULT_CONFIG_FILE, as_json: JsonOption = False
) -> None:
    """Show a session's current status."""
    with Client.from_config(config_file) as client:
        session_id = resolve_session_id(client, session)
        try:
            info = client.get_session(session_id)
            _print_session(client, info, as_json)
            if info.status == "open" and not as_json:
                _print_cost_definition(client, session_id, sys.stdout)
        except NotFoundError:  # The search raises UnavailableError if the node is still fetching sessions.
            client.get_session_page(SessionListQuery(limit=1, id_prefix=session_id))
            raise


@app.command("watch")
def watch_progress(
    session: SessionArgument,
    timeout_seconds: TimeoutOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Show progress until the session is done or refused."""
    with Client.from_config(config_file) as client:
        final_session = watch_session_by_prefix(client, session, timeout_seconds)
        _print_session(client, final_session, as_json)
    check_not_refused(final_session)


def _print_session(client: Client, session: SessionInfo, as_json: bool) -> None:
    if as_json:
        print_json(session)
        return
    lines = [
        f"Session:   {session.id}",
        f"Topic:     {session.topic}, period {session.period}",
        f"Status:    {describe_state(session)}",
        f"Submitted: {_describe_submission(session)}",
        *_list_input_state_lines(session, session.id in client.get_node().pending_inputs),
        *_list_request_lines(session),
    ]
    if session.is_counted is not None:
        reason = f" ({session.exclusion_reason})" if session.exclusion_reason else ""
        lines.append(f"Counted:   {'yes' if session.is_counted else 'no'}{reason}")
    if session.age_seconds is not None:
        awaited_names = ", ".join(session.awaited_members) or "no particular member"
        lines.append(f"Waiting:   {session.age_seconds} s since the close, now for {awaited_names}")
    if session.status == "delayed":
        lines.append("           `peermean alliance status` lists every unreachable member")
    if session.finished_at is not None:
        lines.append(f"Finished:  {datetime.fromtimestamp(session.finished_at, UTC):%Y-%m-%d %H:%M:%S} UTC")
    lines += [f"Observed:  {item.member}: {item.description}" for item in session.observations]
    print(escape_text("\n".join(lines)))


def _format_count(count: int, noun: str) -> str:
    return f"{count} {noun}{'' if count == 1 else 's'}"


def _print_preview(preview: SubmissionPreview) -> None:
    headings = ("preferred price", "volume * elasticity") if preview.pass_count else ("cost", "volume")
    print_table(("lane", *headings), ((lane.lane, lane.cost, lane.volume) for lane in preview.lanes))
    print(
        f"\nDry run: {_format_count(len(preview.lanes), 'lane')} "
        f"from {_format_count(preview.row_count, 'row')} "
        f"({preview.skipped_row_count} skipped, {preview.merged_row_count} merged, "
        f"{preview.rounded_value_count} rounded). Nothing was submitted."
    )
    _print_report(preview)
    _print_exposure(preview.exposure)


def _print_exposure(exposure: Exposure | None) -> None:
    if exposure is not None:
        print(
            f"Exposure budget: {exposure.remaining_count} of {exposure.budget} sessions a year remain for "
            "nearly the same costs."
        )


def _print_report(report: ReadReport) -> None:
    """Print what the owner should check: saved options, and every row that does not count as it stands."""
    lines = []
    if report.saved_options:
        lines.append(f"Used the topic's saved options: {msgspec.json.encode(report.saved_options).decode()}")
    if report.filtered_row_count:
        lines.append(f"Left out {_format_count(report.filtered_row_count, 'row')} by filter or date.")
    if report.empty_row_count:
        lines.append(f"Left out {_format_count(report.empty_row_count, 'row')} with an empty cost.")
    skipped = [
        f"row {format_row_number(item.row, item.sheet)} ({item.text}): {item.reason}"
        for item in report.skipped_rows
    ]
    lines += _format_list(
        f"Skipped {_format_count(report.skipped_row_count, 'row')}", skipped, report.skipped_row_count
    )
    outliers = [
        f"row {format_row_number(item.row, item.sheet)}, lane {item.lane!r}: "
        f"cost {item.cost:,.10g}, median {item.median:,.10g} "
        f"({'counted' if item.is_counted else 'skipped'})"
        for item in report.outliers
    ]
    lines += _format_list(
        f"Check {_format_count(report.outlier_count, 'outlier')}", outliers, report.outlier_count
    )
    if report.pass_count and report.pass_count > 1:
        lines.append(
            f"The session has {report.pass_count} passes, and each takes one session of the exposure budget. "
            "Keep your node, or a light member's app, running until `peermean session prices` shows the last."
        )
    _print_lines(lines)
    print_limits(report.limits)
    if report.lane_count_without_band:
        print(
            f"{_format_count(report.lane_count_without_band, 'lane')} without history may be limited to a "
            "band that the session finds. `peermean session contribution` shows that after the result."
        )


def print_limits(limits: list[Limit]) -> None:
    items = [
        f"lane {item.lane!r}: {item.field} {item.submitted:,.15g} counts as {item.limited:,.15g}"
        for item in limits
    ]
    _print_lines(_format_list(f"Limited {_format_count(len(items), 'value')}", items, len(items)))


def _print_lines(lines: list[str]) -> None:
    for line in lines:
        print(escape_text(line.replace("\n", " ")))


def _format_list(title: str, items: list[str], total_count: int) -> list[str]:
    remainder = [f"and {total_count - len(items):,} more"] if total_count > len(items) else []
    return [f"{title}:", *(f"  {item}" for item in items + remainder)] if items else []
