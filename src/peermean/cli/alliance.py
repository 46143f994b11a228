"""`peermean alliance`: the state of all members."""

from collections import Counter
from typing import TYPE_CHECKING, Annotated

import typer

from peermean.api.monitoring import MAX_CLOCK_OFFSET_SECONDS, describe_clock_offset
from peermean.cli.common import (
    DEFAULT_CONFIG_FILE,
    ConfigOption,
    ExitCode,
    JsonOption,
    escape_text,
    print_json,
    print_table,
)
from peermean.cli.doctor import DEFAULT_PROBE_SECONDS, ProbeTimeoutOption

if TYPE_CHECKING:
    from peermean.alliance.survey import AllianceStatus, MemberStatus

MAX_LISTED_MEMBER_COUNT = 40
"""In a larger alliance, the table lists only the members that need attention."""

app = typer.Typer(no_args_is_help=True, help="Inspect the whole alliance.")


@app.command("status")
def show_status(
    lists_all_members: Annotated[
        bool, typer.Option("--all", help="List every member, also in a large alliance.")
    ] = False,
    timeout_seconds: ProbeTimeoutOption = DEFAULT_PROBE_SECONDS,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
    as_json: JsonOption = False,
) -> None:
    """Show who is reachable, their releases and clocks, and each quorum's margin (exit code 1 below 0)."""
    from peermean.alliance.member_directory import MemberDirectory
    from peermean.alliance.survey import survey_alliance

    status = survey_alliance(MemberDirectory(config_file), timeout_seconds)
    if as_json:
        print_json(status)
    else:
        _print_status(status, lists_all_members or len(status.members) <= MAX_LISTED_MEMBER_COUNT)
    if any(quorum.is_missing for quorum in status.quorums):
        raise typer.Exit(ExitCode.FAILURE)


def _print_status(status: "AllianceStatus", lists_all_members: bool) -> None:
    members = status.members
    print(f"Roster:    version {status.roster_version}, {len(members):,} full members")
    if status.light_member_count:
        print(f"Light:     {status.light_member_count:,} members, which run no node and are in no quorum")
    print(f"Members:   {_format_counts(Counter(member.state for member in members))}")
    print(f"Releases:  {_format_counts(Counter(f'on {item.release}' for item in members if item.release))}")
    progress = f"; {status.activation.describe_progress()}" if status.activation else ""
    print(f"Protocol:  version {status.protocol_version}{progress}")
    wrong_count = sum(map(_has_wrong_clock, members))
    print(f"Clocks:    {wrong_count:,} differ from this host's by over {MAX_CLOCK_OFFSET_SECONDS:g} s\n")
    print_table(
        ("quorum", "available", "required", "margin", ""),
        (
            (item.name, item.available_count, item.required_count, item.margin, "missing" * item.is_missing)
            for item in status.quorums
        ),
    )
    print("The vote counts members, and a shard counts its 64 share indexes.")
    print("A result needs the vote and each read quorum. An acknowledgement needs a write quorum.")
    rows = [
        (item.name, item.state, item.release, _format_clock(item), item.detail)
        for item in members
        if lists_all_members or item.state != "ready" or item.detail or _has_wrong_clock(item)
    ]
    if rows:
        print()
        print_table(("member", "state", "release", "clock", "detail"), rows)


def _format_counts(counts: Counter[str]) -> str:
    return escape_text(", ".join(f"{count:,} {label}" for label, count in counts.most_common())) or "-"


def _has_wrong_clock(member: "MemberStatus") -> bool:
    return abs(member.clock_offset_seconds or 0) > MAX_CLOCK_OFFSET_SECONDS


def _format_clock(member: "MemberStatus") -> str | None:
    if (offset_seconds := member.clock_offset_seconds) is None:
        return None
    return "ok" if abs(offset_seconds) < 1 else describe_clock_offset(offset_seconds)
