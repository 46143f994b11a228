"""Follows the roster directory of a running node. A bad file is reported and never stops the node."""

import logging
import time
from pathlib import Path

from peermean.errors import NotFoundError, PeermeanError
from peermean.membership.roster import Roster, cache_delta, load_roster, verify_succession
from peermean.membership.roster_directory import get_roster_path, list_roster_paths, write_roster_file

TIMESTAMP_RESOLUTION_SECONDS = 3.0
"""A directory can change again within this time and keep its timestamp."""

logger = logging.getLogger(__name__)


class RosterWatcher:
    """Loads each file once, and accepts only versions that continue the chain of the earlier ones."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.rosters: list[Roster] = []
        """The accepted versions, oldest first."""
        self.install_times: dict[int, float] = {}
        """The modification time of each accepted version's file, in Unix seconds."""
        self.errors: dict[str, str] = {}
        """The reason for each rejected file, by file name."""
        self._file_states: dict[Path, tuple[int, int]] = {}
        self._accepted_files: set[Path] = set()
        self._has_read_error = False
        self._settled_directory_state: tuple[int, int] | None = None
        """The inode and change time of the directory, if a scan has accepted all of its files."""
        self._versions_without_file: set[int] = set()

    def extend_chain(self, roster: Roster) -> None:
        """Trust `roster` as the next version even without its file, and accept the files that follow it."""
        self.rosters.append(roster)
        cache_delta(roster)
        self.install_times.setdefault(roster.version, time.time())
        self._versions_without_file.add(roster.version)
        self._file_states, self._settled_directory_state = {}, None
        self.refresh()

    def add_roster(self, roster: Roster) -> None:
        """Store a verified neighbor of the accepted versions. A successor runs even if its file fails."""
        self.refresh()
        is_successor = self.rosters[-1].roster_id == roster.draft.previous_id
        if is_successor or self.rosters[0].draft.previous_id == roster.roster_id:
            try:
                write_roster_file(self.path, roster)
            except (OSError, PeermeanError) as error:
                logger.error(
                    "cannot write a roster file", extra={"version": roster.version, "error": str(error)}
                )
            if is_successor:
                self.extend_chain(roster)

    def discard_versions(self, first_roster: Roster) -> None:
        """Rename the files from `first_roster` on, which the directory then ignores."""
        for roster in reversed(self.rosters[self.rosters.index(first_roster) :]):
            path = get_roster_path(self.path, roster.version)
            try:
                if load_roster(path).roster_id == roster.roster_id:
                    path.replace(path.with_suffix(".rejected"))
            except (OSError, PeermeanError) as error:
                logger.error("cannot rename a roster file", extra={"file": path, "error": str(error)})
            self.rosters.pop()
            self.install_times.pop(roster.version, None)
            self._accepted_files.discard(path)
            self._versions_without_file.discard(roster.version)
        self._file_states, self._settled_directory_state = {}, None

    def replace_chain(self, roster: Roster) -> None:
        """Trust `roster` as the first version, and check every file against it again."""
        self.rosters, self.install_times = [], {}
        self._accepted_files, self._versions_without_file = set(), set()
        self.extend_chain(roster)

    def refresh(self) -> None:
        """Accept the versions that have appeared, or have become readable, since the last call."""
        state = self._read_directory_state()
        if state is None or state != self._settled_directory_state:
            self._load_files()
            self._settled_directory_state = None if self.errors else state

    def _read_directory_state(self) -> tuple[int, int] | None:
        """Return None if the directory is unreadable, or has changed too recently."""
        try:
            status = self.path.stat()
        except OSError:
            return None
        is_settled = time.time() - status.st_ctime > TIMESTAMP_RESOLUTION_SECONDS
        return (status.st_ino, status.st_ctime_ns) if is_settled else None

    def _load_files(self) -> None:
        failures: dict[Path, Exception] = {}
        file_states = self._scan_files(failures)
        if file_states == self._file_states and not (failures or self._has_read_error):
            return
        self._file_states = file_states
        candidates = []
        for file in sorted(file_states.keys() - self._accepted_files):
            try:
                candidates.append((load_roster(file), file))
            except PeermeanError as error:
                failures[file] = error
        # The chain grows in both directions, so the versions nearest to its first one come first.
        first_version = self.rosters[0].version if self.rosters else 0
        for roster, file in sorted(candidates, key=lambda item: abs(item[0].version - first_version)):
            try:
                self._accept_roster(roster)
                self._accepted_files.add(file)
                self._versions_without_file.discard(roster.version)
                self.install_times.setdefault(roster.version, file_states[file][0] / 1e9)
            except PeermeanError as error:
                failures[file] = error
        for version in sorted(self._versions_without_file):
            failures.setdefault(
                get_roster_path(self.path, version), NotFoundError("it is missing; install it again")
            )
        self._has_read_error = any(isinstance(item.__cause__ or item, OSError) for item in failures.values())
        for file, failure in failures.items():
            if self.errors.get(file.name) != str(failure):
                logger.error("roster file rejected", extra={"file": file, "error": str(failure)})
        self.errors = {file.name: str(failure) for file, failure in failures.items()}

    def _scan_files(self, failures: dict[Path, Exception]) -> dict[Path, tuple[int, int]]:
        """Return each file's modification time and size. Add the unreadable paths to `failures`."""
        try:
            files = list_roster_paths(self.path)
        except OSError as error:
            files, failures[self.path] = [], error
        file_states = {}
        for file in files:
            try:
                status = file.stat()
                file_states[file] = status.st_mtime_ns, status.st_size
            except OSError as error:
                failures[file] = error
        return file_states

    def _accept_roster(self, roster: Roster) -> None:
        if any(roster.roster_id == accepted.roster_id for accepted in self.rosters):
            return
        if self.rosters and roster.version < self.rosters[0].version:
            verify_succession(roster, self.rosters[0])
            self.rosters.insert(0, roster)
            return
        if self.rosters:
            verify_succession(self.rosters[-1], roster)
        self.rosters.append(roster)
