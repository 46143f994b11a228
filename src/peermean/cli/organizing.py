"""`peermean session`: an organizer's turnout and schedules, and a new member's earlier results."""

from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import typer

from peermean.api.documents import ScheduledRun
from peermean.cli.common import (
    DEFAULT_CONFIG_FILE,
    ConfigOption,
    JsonOption,
    print_json,
    print_table,
)
from peermean.cli.sessions import SHORT_ID_LENGTH, SessionArgument, resolve_session_id
from peermean.client import Client
from peermean.documents import save_document
from peermean.errors import NotFoundError


def show_turnout(
    session: SessionArgument, config_file: ConfigOption = DEFAULT_CONFIG_FILE, as_json: JsonOption = False
) -> None:
    """Show roughly how many members have submitted. Only the session's organizer can."""
    with Client.from_config(config_file) as client:
        turnout = client.get_turnout(resolve_session_id(client, session))
    if as_json:
        print_json(turnout)
        return
    print(
        f"About {turnout.submitted_count} of {turnout.member_count} members have submitted, and about "
        f"{turnout.unreachable_count} did not answer ({turnout.sample_size} were asked)."
    )


def schedule_topic(
    session: SessionArgument,
    every: Annotated[Literal["day", "week", "month", "quarter"], typer.Option(help="The period.")],
    open_hours: Annotated[float, typer.Option(help="From the start of each period, in UTC, to the close.")],
    period_offset: Annotated[
        int, typer.Option(help="-1 announces the previous period. The hours count from the current one.")
    ] = 0,
    delay_hours: Annotated[
        float, typer.Option(help="From the start of each period, in UTC, to the announcement.")
    ] = 0.0,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Announce a session's lanes and parameters again in every period."""
    with Client.from_config(config_file) as client:
        client.schedule_topic(
            resolve_session_id(client, session), every, open_hours, period_offset, delay_hours
        )
    list_schedules(config_file, as_json)


def unschedule_topic(
    topic: str, config_file: ConfigOption = DEFAULT_CONFIG_FILE, as_json: JsonOption = False
) -> None:
    """Stop announcing a topic. Its open session continues."""
    with Client.from_config(config_file) as client:
        client.unschedule_topic(topic)
    list_schedules(config_file, as_json)


def list_schedules(config_file: ConfigOption = DEFAULT_CONFIG_FILE, as_json: JsonOption = False) -> None:
    """List the topics that `session schedule` has made recurring."""
    with Client.from_config(config_file) as client:
        schedules = client.list_schedules()
    if as_json:
        print_json(schedules)
        return
    rows = (
        (
            item.topic,
            item.every,
            f"{item.open_hours:g}",
            item.session[:SHORT_ID_LENGTH],
            item.next_run and _describe_run(item.next_run),
        )
        for item in schedules
    )
    print_table(("topic", "every", "open hours", "repeats session", "next run"), rows)


def _describe_run(run: ScheduledRun) -> str:
    opens_at, closes_at = (datetime.fromtimestamp(seconds, UTC) for seconds in (run.opens_at, run.closes_at))
    return f"period {run.period}, open from {opens_at:%Y-%m-%d %H:%M} to {closes_at:%Y-%m-%d %H:%M} UTC"


def fetch_earlier_results(
    output_directory: Annotated[
        Path | None,
        typer.Option(
            "--rosters", exists=True, file_okay=False, help="Write every roster version here, for `verify`."
        ),
    ] = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Fetch and verify the results from before you joined, if the roster's policy allows it."""
    with Client.from_config(config_file) as client:
        results = client.fetch_earlier_results()
        if output_directory is not None:
            # These modules load numpy, which would slow the start of every session command.
            from peermean.membership.roster import RosterDocument
            from peermean.membership.roster_directory import get_roster_path

            # A node that watches the directory must never see a gap, so the chain grows downward.
            with suppress(NotFoundError):  # Without `share_earlier_results`, a later member lacks the first.
                for version in range(client.get_node().rosters[-1].version, 0, -1):
                    document = msgspec.json.decode(client.get_roster(version), type=RosterDocument)
                    save_document(document, get_roster_path(output_directory, version))
    if as_json:
        print_json(results)
        return
    rows = (
        (item.id[:SHORT_ID_LENGTH], item.topic, item.period, item.roster_version) for item in results.sessions
    )
    print_table(("id", "topic", "period", "roster"), rows)
    print(f"\nFetched and verified: {results.fetched_count}. Unavailable: {results.unavailable_count}.")
