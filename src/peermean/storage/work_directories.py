"""Temporary directories for copies of the store, which must not outlive a killed process.

Such a copy has submissions and shares. Its process locks the directory, so an unlocked one is abandoned.
"""

import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from peermean.errors import ConflictError
from peermean.storage.database import lock_directory

_PREFIX = ".peermean-copy-"
_RELEASED_PATTERN = "tmp" + 8 * "?"
"""The directories that release 0.5.0 left in a state directory."""


@contextmanager
def create_work_directory(parent: Path) -> Iterator[Path]:
    """Yield an empty, private directory below `parent`, and remove the abandoned ones there."""
    remove_abandoned_directories(parent)
    with ExitStack() as resources:
        path = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix=_PREFIX, dir=parent)))
        lock_directory(path, resources)
        (path / "copy").mkdir(mode=0o700)  # A `Database` locks its own directory.
        yield path / "copy"


def remove_abandoned_directories(parent: Path) -> None:
    _remove_unlocked_directories(parent, f"{_PREFIX}*")


def remove_released_directories(state_directory: Path) -> None:
    _remove_unlocked_directories(state_directory, _RELEASED_PATTERN)


def _remove_unlocked_directories(parent: Path, pattern: str) -> None:
    """An empty one stays, because its process may be about to lock it."""
    for path in parent.glob(pattern):
        with suppress(ConflictError, OSError), ExitStack() as resources:
            if any(path.iterdir()):
                lock_directory(path, resources)
                shutil.rmtree(path)
