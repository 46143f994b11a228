"""Commands that read results: show or export one, verify one offline, and propose the next ranges."""

import contextlib
import math
import sys
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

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
    watch_session_by_prefix,
)
from peermean.client import Client, SessionRefusedError, check_not_refused, read_file, retry_requests
from peermean.errors import ConflictError, InvalidInputError, PeermeanError, UnavailableError
from peermean.files.reports.results import describe_protections, export_result, is_export_of
from peermean.statistics.results import WITHHELD_DESCRIPTIONS

if TYPE_CHECKING:
    from peermean.membership.roster import Roster
    from peermean.protocol.sessions.outcome import VerifiedOutcome

_BOUND_SUFFIXES = (
    "_influence",
    "_lower",
    "_upper",
    "_tolerance",
    "_window_min",
    "_window_max",
    "_slope_cap",
    "_liar_bound",
)
_LEADING_COLUMNS = (
    "lane",
    "count",
    "price",
    "price_margin",
    "mean",
    "margin",
    "honest_lower",
    "honest_upper",
    "liar_bound",
    "outside_count",
)
_COLUMN_DESCRIPTIONS = {
    "price_margin": "price_margin: without liars, the optimum of the members' true costs is this close in "
    "about 95% of cases. It says nothing about other carriers.",
    "margin": "margin: without liars, the plain mean of these members' own costs is this close in about 95% "
    "of cases. The market rate is often further away, because few carriers are a small sample.",
    "honest_lower": "honest_lower, honest_upper: with up to two liars on the lane, besides any lying light "
    "members, the mean of the honest contributors' true costs is certainly between them.",
    "liar_bound": "liar_bound: the most that two liars and any lying light members can have moved the mean.",
    "outside_count": "outside_count: the members whose costs were limited.",
    "influence": "influence: the most that one member can have moved the mean.",
    "lower": "lower, upper: worst-case bounds of the honest members' mean if as many members lie as the "
    "network tolerates. They are not the expected error.",
}


class ResultFormat(StrEnum):
    TABLE = "table"
    CSV = "csv"
    XLSX = "xlsx"
    JSON = "json"
    OUTCOME = "outcome"


class VerificationError(PeermeanError):
    """An outcome's certificates are invalid, or a result differs from its outcome."""


def show_result(
    session: SessionArgument,
    file_format: Annotated[
        ResultFormat | None,
        typer.Option(
            "--format", help="Default: the extension of --output, or table. `verify` reads outcome."
        ),
    ] = None,
    output_file: OutputOption = None,
    should_wait: Annotated[bool, typer.Option("--wait", help="Wait until the session is final.")] = False,
    timeout_seconds: TimeoutOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Show or export a session's result."""
    file_format = _choose_format(ResultFormat.JSON if as_json else file_format, output_file)
    with Client.from_config(config_file) as client:
        start_seconds, should_wait = time.monotonic(), should_wait or timeout_seconds is not None
        if should_wait:
            session_id = watch_session_by_prefix(client, session, timeout_seconds).id
        else:
            session_id = resolve_session_id(client, session)

        def fetch_result() -> tuple[bytes, str]:
            """Return the outcome or the JSON result, and this member's name."""
            if file_format is ResultFormat.OUTCOME:
                return client.get_outcome(session_id), ""
            check_not_refused(client.get_session(session_id))
            return client.export_result(session_id), client.get_node().name

        max_seconds = math.inf if timeout_seconds is None else timeout_seconds
        body, member_name = (
            retry_requests(fetch_result, session_id, max_seconds, start_seconds)
            if should_wait
            else fetch_result()
        )
        if file_format is ResultFormat.OUTCOME:
            write_output(body, output_file)
            return
        document = msgspec.json.decode(body)
        if file_format is ResultFormat.TABLE:
            _print_result(document)
        else:
            write_output(export_result(document, file_format), output_file)
        if "starting_price" in document["lanes"][0]:
            print("This is only the first pass; `peermean session prices` has the prices.", file=sys.stderr)
        if reason := document["excluded"].get(member_name):
            print(escape_text(f"Your costs were not counted: {reason}"), file=sys.stderr)
        elif document.get("protections", {}).get("has_bands"):
            _warn_about_limits(client, session_id)


def verify_result(
    outcome_file: Annotated[Path, typer.Argument(help="From `session result --format outcome`.")],
    roster_path: Annotated[Path, typer.Option("--roster", help="A roster file, or a roster directory.")],
    result_file: Annotated[
        Path | None, typer.Option("--result", help="A JSON, CSV or xlsx export that must match.")
    ] = None,
    previous_files: Annotated[
        list[Path] | None, typer.Option("--previous", help="Each outcome from which the bands must derive.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Check an outcome's certificates offline. It needs no node and no key."""
    from peermean.protocol.sessions.outcome import describe_omissions, render_result

    outcome = read_file(outcome_file)
    roster, verified = _verify_outcome(outcome, roster_path)
    if verified.refusal is not None:
        raise SessionRefusedError(f"the outcome is valid, and certifies a refusal: {verified.refusal}")
    if previous_files:
        _verify_history(verified, previous_files, roster_path)
    document = msgspec.json.decode(render_result(roster, outcome))
    if result_file is not None and not is_export_of(read_file(result_file), document):
        raise VerificationError(
            f"{result_file} differs from the certified result, or another program saved it after the export"
        )
    if as_json:
        print_json(document)
        return
    print(f"Valid: certified under roster version {roster.version} ({roster.roster_id.hex()[:16]})")
    for name, value in document.items():
        if name != "protections":
            print(escape_text(f"{name}: {len(value) if isinstance(value, list | dict) else value}"))
    _print_protections(document)
    for name, reason in describe_omissions(roster, outcome).items():
        print(escape_text(f"Proven: {name} had a certified input, but the result says: {reason}"))
    if previous_files:
        names = ", ".join(map(str, previous_files))
        print(escape_text(f"Valid: the session's history is the summary of {names}"))
    elif document.get("history_session") and document["protections"]["has_bands"]:
        print("To check the bands too, pass the outcome of history_session as --previous.")
        for session_id in verified.history_ids[1:]:
            print(f"Also pass that of the concurrent session {session_id.hex()}.")


def propose_next_ranges(
    sessions: Annotated[list[str], typer.Argument(metavar="SESSION...", help="Done sessions, oldest first.")],
    period: Annotated[str, typer.Option(help="The next session's period.")],
    ratio: Annotated[
        float, typer.Option(help="A range extends by this factor around earlier figures.")
    ] = 2.0,
    output_file: OutputOption = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Write the last session's JSON with ranges narrowed around earlier results, for `session create`."""
    from peermean.statistics.ranges import propose_ranges

    with Client.from_config(config_file) as client:
        session_ids = [resolve_session_id(client, session) for session in sessions]
        results = [msgspec.json.decode(client.export_result(session_id)) for session_id in session_ids]
        spec = propose_ranges(client.get_spec(session_ids[-1]), results, ratio)
    spec = msgspec.structs.replace(spec, period=period)
    write_output(msgspec.json.format(msgspec.json.encode(spec)) + b"\n", output_file)


def _choose_format(file_format: ResultFormat | None, output_file: Path | None) -> ResultFormat:
    if output_file is None:
        if file_format in (ResultFormat.XLSX, ResultFormat.OUTCOME):
            raise InvalidInputError(f"format {file_format} is binary and needs --output")
        return file_format or ResultFormat.TABLE
    name = file_format or output_file.suffix.lower().lstrip(".")
    if name not in set(ResultFormat) - {ResultFormat.TABLE}:
        raise InvalidInputError(
            f"--output {output_file} needs the extension or --format csv, xlsx, json or outcome"
        )
    return ResultFormat(name)


def _print_result(document: Mapping[str, Any]) -> None:
    _print_lanes(document["lanes"])
    print(f"\nCounted: {len(document['counted'])} members")
    names_by_reason = defaultdict(list)
    for name, reason in document["excluded"].items():
        names_by_reason[reason].append(name)
    for reason, names in names_by_reason.items():
        print(escape_text(f"Excluded ({reason}): {', '.join(names)}"))
    _print_protections(document)


def _print_lanes(lanes: Sequence[Mapping[str, Any]]) -> None:
    """Print the columns that have a value, except the bounds of statistics other than the mean."""
    fields = [
        field
        for field in dict.fromkeys([*_LEADING_COLUMNS, *lanes[0]])
        if (field in _LEADING_COLUMNS or not field.endswith(_BOUND_SUFFIXES))
        and any(lane.get(field) is not None for lane in lanes)
    ]

    def get_cell(lane: Mapping[str, Any], field: str) -> object:
        return WITHHELD_DESCRIPTIONS.get(lane[field]) if field == "withheld_reason" else lane[field]

    print_table(fields, ([get_cell(lane, field) for field in fields] for lane in lanes))
    if descriptions := [_COLUMN_DESCRIPTIONS[field] for field in fields if field in _COLUMN_DESCRIPTIONS]:
        print("", *descriptions, sep="\n")


def _print_protections(document: Mapping[str, Any]) -> None:
    for sentence in describe_protections(document):
        print(f"Note: {sentence}")
    if document.get("protections", {}).get("mode") == "exact":
        print("Note: This is an exact session, without bands or random omissions.")


def _warn_about_limits(client: Client, session_id: str) -> None:
    """Write to stderr, because the result may be shared and the owner's limits are confidential."""
    with contextlib.suppress(ConflictError, UnavailableError):
        if limit_count := len(client.get_contribution(session_id).limits):
            command = f"peermean session contribution {session_id[:SHORT_ID_LENGTH]}"
            print(f"The result limited {limit_count} of your values; see `{command}`", file=sys.stderr)


def _verify_history(verified: "VerifiedOutcome", previous_files: list[Path], roster_path: Path) -> None:
    """Raise VerificationError unless the history of `verified` summarizes the outcomes `previous_files`."""
    from peermean.frozen.histories import add_version2_prices
    from peermean.protocol.sessions.history import HistoryRecord, merge_records

    if verified.decoded is None or not verified.history_ids:
        raise VerificationError("the session has no history, so no earlier outcome determines its bands")
    description = f"the history is that of session {' and '.join(map(bytes.hex, verified.history_ids))}"
    records = {}
    for file in previous_files:
        roster, previous = _verify_outcome(read_file(file), roster_path, f"the outcome {file}")
        if previous.session_id not in verified.history_ids:
            raise VerificationError(
                f"{description}, but {file} is the outcome of session {previous.session_id.hex()}"
            )
        record = previous.summarize_history(roster)
        if record and previous.outcome is None and record.summary != verified.decoded.progress.history:
            record = HistoryRecord(record.rank, add_version2_prices(roster, previous.encoded, record.summary))
        records[previous.session_id] = record
    if records.keys() != set(verified.history_ids):
        raise VerificationError(f"{description}; pass each outcome with its own --previous")
    usable = [record for session_id in verified.history_ids if (record := records[session_id])]
    history, format_version = verified.decoded.progress.history, verified.decoded.format_version
    if len(usable) < len(verified.history_ids) or merge_records(usable, format_version) != history:
        names = ", ".join(map(str, previous_files))
        raise VerificationError(f"the session's history is not the summary of {names}")


def _verify_outcome(
    outcome: bytes, roster_path: Path, description: str = "the outcome"
) -> tuple["Roster", "VerifiedOutcome"]:
    """Return the roster version that certifies `outcome`, and its content."""
    from peermean.membership.roster import load_roster
    from peermean.membership.roster_directory import load_roster_directory
    from peermean.protocol.core.step import ProtocolViolationError
    from peermean.protocol.sessions.outcome import verify_outcome

    rosters = load_roster_directory(roster_path) if roster_path.is_dir() else [load_roster(roster_path)]
    if not rosters:
        raise InvalidInputError(f"directory {roster_path} holds no roster")
    failures = []
    for roster in reversed(rosters):
        try:
            return roster, verify_outcome(roster, outcome)
        except ProtocolViolationError as error:
            failures.append(f"under roster version {roster.version}: {error}")
    raise VerificationError(f"{description} is invalid {'; '.join(failures)}")
