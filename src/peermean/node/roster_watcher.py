"""Follows the roster directory of a running node. A bad file is reported and never stops the node."""

import logging
from pathlib import Path

from peermean.errors import PeermeanError
from peermean.membership.roster import Roster, load_roster, verify_succession
from peermean.membership.roster_directory import list_roster_paths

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

    def refresh(self) -> None:
        """Accept the versions that have appeared since the last call."""
        file_states = self._scan_files()
        if file_states == self._file_states:
            return
        self._file_states = file_states
        self.errors = {}
        candidates = []
        for file in sorted(file_states.keys() - self._accepted_files):
            try:
                candidates.append((load_roster(file), file))
            except (PeermeanError, OSError) as error:
                self._reject_file(file, error)
        # The chain grows in both directions, so the versions nearest to its first one come first.
        first_version = self.rosters[0].version if self.rosters else 0
        for roster, file in sorted(candidates, key=lambda item: abs(item[0].version - first_version)):
            try:
                self._accept_roster(roster)
                self._accepted_files.add(file)
                self.install_times.setdefault(roster.version, file_states[file][0] / 1e9)
            except PeermeanError as error:
                self._reject_file(file, error)

    def _scan_files(self) -> dict[Path, tuple[int, int]]:
        try:
            statuses = {file: file.stat() for file in list_roster_paths(self.path)}
        except FileNotFoundError:
            return self._file_states
        return {file: (status.st_mtime_ns, status.st_size) for file, status in statuses.items()}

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

    def _reject_file(self, file: Path, error: Exception) -> None:
        self.errors[file.name] = str(error)
        logger.error("roster file rejected", extra={"file": file, "error": str(error)})
