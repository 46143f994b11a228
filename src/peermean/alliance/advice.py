"""Turns the participation report into the actions that an operator would take."""

from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from peermean.alliance.member_directory import MemberDirectory
from peermean.alliance.survey import MemberState, load_own_roster, survey_members
from peermean.api.documents import MemberRecord

MIN_DELAY_COUNT = 3
"""An honest member is slow now and then."""


class Advice(NamedTuple):
    name: str
    action: str
    cause: str


def advise_on_members(
    config_file: Path, records: Sequence[MemberRecord], timeout_seconds: float
) -> list[Advice]:
    """Probe the persistently absent members, so that the advice names their state."""
    states: dict[str, MemberState] = {}
    if names := {record.name for record in records if record.is_persistently_absent}:
        directory = MemberDirectory(config_file)
        roster = load_own_roster(directory)
        members = [member for member in roster.members if member.name in names]
        states = {
            item.name: item.state for item in survey_members(directory, roster, members, timeout_seconds)
        }
    return [advice for record in records if (advice := advise_on_member(record, states.get(record.name)))]


def advise_on_member(record: MemberRecord, state: MemberState | None) -> Advice | None:
    """`state` is the current one of a persistently absent member that is still in the roster."""
    if record.accusations:
        return Advice(record.name, "propose its expulsion", f"certified: {'; '.join(record.accusations)}")
    if record.observations:
        cause = f"seen by this node only: {'; '.join(record.observations)}"
        return Advice(record.name, "compare with other members' reports", cause)
    if state not in (None, "ready"):
        cause = f"absent from the latest results of three days, and {state} now"
        return Advice(record.name, "contact it, or propose its suspension", cause)
    if sum(record.delays.values()) >= MIN_DELAY_COUNT:
        counts = ", ".join(f"{count} times as {role}" for role, count in record.delays.items())
        return Advice(record.name, "ask it to check its node", f"it stalls or is overloaded: slow {counts}")
    return None
