"""Plain reads of a file that SQLite has open.

Closing any descriptor of a file releases all POSIX locks that the process holds on it. Another process, such
as a backup, would then take itself for the last connection, and delete the write-ahead log.
"""

import os
from pathlib import Path


class RetainedDescriptors:
    """One read-only descriptor for each file that `path` has named. Close it after the connections."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._descriptors: list[int] = []

    def get_descriptor(self) -> int:
        """Return a descriptor of the file that `path` names now. The caller must not close it."""
        if not self._descriptors or not os.path.samestat(os.fstat(self._descriptors[-1]), self._path.stat()):
            self._descriptors.append(os.open(self._path, os.O_RDONLY))
        return self._descriptors[-1]

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.pop())
