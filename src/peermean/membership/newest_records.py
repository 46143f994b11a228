"""The record that decides with which key a name connects, on a link and in a tunnel of any version."""

from collections.abc import Reversible

from peermean.membership.member import Record
from peermean.membership.versions import Roster


def find_newest_record(rosters: Reversible[Roster], name: str) -> Record | None:
    """Return the last record of `name` in `rosters`: full or light, and active or suspended."""
    for roster in reversed(rosters):
        if (index := roster.find_index(name)) is not None:
            return roster.members[index]
        if (index := roster.find_light_index(name)) is not None:
            return roster.light_members[index]
        for record in roster.draft.list_suspended_records():
            if record.name == name:
                return record
    return None
