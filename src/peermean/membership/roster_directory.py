"""A node's roster directory: one file per version, each authorized by the previous one.

The lowest version is the trust anchor. Other files in the directory are ignored. A version that the chain
decided is stored as a delta, except every `WHOLE_FILE_INTERVAL`th one.
"""

import re
from collections.abc import Iterable
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

from peermean.documents import create_directory, save_document
from peermean.errors import ConflictError, InvalidInputError, PeermeanError
from peermean.membership.roster import Roster, RosterDelta, load_roster, save_roster, verify_succession
from peermean.membership.roster import get_roster_path as get_roster_path

WHOLE_FILE_INTERVAL = 64
"""It bounds the number of deltas that `load_roster` applies to read one version."""


def list_roster_paths(directory: Path) -> list[Path]:
    """Return the roster files in version order. Cheap enough for polling."""
    return sorted(directory.glob("roster-*.json"))


def load_roster_directory(directory: Path) -> list[Roster]:
    """Return the verified chain of versions, oldest first; empty if none is installed."""
    return _verify_chain(map(load_roster, list_roster_paths(directory)))


def load_latest_roster(directory: Path) -> Roster | None:
    """Return the newest version. It is verified from the last periodic whole file on, in bounded time."""
    paths = list_roster_paths(directory)
    versions = (int(match[1]) for path in paths if (match := re.fullmatch(r"roster-([0-9]{6})", path.stem)))
    first_version = max((version for version in versions if version % WHOLE_FILE_INTERVAL == 0), default=0)
    recent = (load_roster(path) for path in paths if path >= get_roster_path(directory, first_version))
    rosters = _verify_chain(roster for roster in recent if roster.version >= first_version)
    return rosters[-1] if rosters else None


def _verify_chain(rosters: Iterable[Roster]) -> list[Roster]:
    copies = {roster.document: roster for roster in rosters}
    rosters = sorted(copies.values(), key=lambda roster: roster.version)
    for previous, roster in pairwise(rosters):
        verify_succession(previous, roster)
    return rosters


def install_roster(directory: Path, roster: Roster) -> bool:
    """Add `roster` at either end of the chain in `directory`. Return False if it is installed already."""
    installed = load_roster_directory(directory)
    for existing in installed:
        if existing.roster_id == roster.roster_id:
            return False
        if existing.version == roster.version:
            raise ConflictError(f"{directory} holds a different roster with version {roster.version}")
    if installed and roster.version < installed[0].version:
        if roster.version != installed[0].version - 1:
            raise InvalidInputError(
                f"cannot install version {roster.version}: install version {installed[0].version - 1} first, "
                f"because {directory} starts with version {installed[0].version}"
            )
        verify_succession(roster, installed[0])
    elif installed:
        if roster.version != installed[-1].version + 1:
            raise InvalidInputError(
                f"cannot install version {roster.version}: the next version in {directory} "
                f"is {installed[-1].version + 1}"
            )
        verify_succession(installed[-1], roster)
    write_roster_file(directory, roster)
    return True


def write_roster_file(directory: Path, roster: Roster) -> None:
    """Store `roster`, which the caller has verified against the versions in `directory`."""
    create_directory(directory)
    path, decision = get_roster_path(directory, roster.version), roster.document.decision
    has_previous = get_roster_path(directory, roster.version - 1).exists()
    if decision and has_previous and roster.version % WHOLE_FILE_INTERVAL:
        save_document(RosterDelta(roster.version, decision), path)
    else:
        save_roster(roster, path)


def repair_roster(directory: Path, roster: Roster) -> bool:
    """Replace a missing or invalid file with `roster` if its successor is installed, and return whether."""
    previous, current, successor = (_find_roster(directory, roster.version + offset) for offset in (-1, 0, 1))
    if successor is None:
        return False
    if current is not None:
        with suppress(InvalidInputError):  # Only a neighboring version shows a damaged signature or draft.
            verify_succession(*((previous, current) if previous else (current, successor)))
            return False
        if current.document == roster.document:
            return False
    verify_succession(roster, successor)
    if previous is not None:
        verify_succession(previous, roster)
    save_roster(roster, get_roster_path(directory, roster.version))
    return True


def _find_roster(directory: Path, version: int) -> Roster | None:
    try:
        return load_roster(get_roster_path(directory, version))
    except PeermeanError:
        return None
