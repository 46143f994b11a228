"""How a member's commands find its running app, which holds the lock on the store.

Another local user could listen on the port of an app that has ended. So an address counts only while its app
holds a lock, which the operating system releases. SQLite provides that lock on every platform.
"""

import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import msgspec

from peermean.documents import create_directory, write_file_atomically
from peermean.errors import ConflictError

ADDRESS_FILE_NAME = "app.json"
_LOCK_FILE_NAME = "app.lock"
_PROBE_TIMEOUT_SECONDS = 1.0
"""An app waits this long for the commands that are testing the lock."""


class AppAddress(msgspec.Struct, frozen=True):
    port: int
    token: str
    """It has the role `admin`, and is valid for one run of the app."""

    @property
    def api_url(self) -> str:
        return f"http://127.0.0.1:{self.port}"

    @property
    def dashboard_url(self) -> str:
        """A browser sends the fragment to no server, and the dashboard removes it from the history."""
        return f"{self.api_url}/#token={self.token}"


def find_running_app(state_directory: Path) -> AppAddress | None:
    if _is_locked(state_directory / _LOCK_FILE_NAME):
        with suppress(FileNotFoundError):  # The app is starting or stopping.
            return msgspec.json.decode((state_directory / ADDRESS_FILE_NAME).read_bytes(), type=AppAddress)
    return None


@contextmanager
def publish_address(state_directory: Path, address: AppAddress) -> Iterator[None]:
    """Call it while listening on `address`. Raise ConflictError if another app has `state_directory`."""
    create_directory(state_directory, 0o700)
    lock_file, address_file = state_directory / _LOCK_FILE_NAME, state_directory / ADDRESS_FILE_NAME
    if not lock_file.exists():
        lock_file.touch(0o600)
    with closing(sqlite3.connect(lock_file, timeout=_PROBE_TIMEOUT_SECONDS)) as connection:
        try:
            connection.execute("PRAGMA journal_mode = MEMORY")
            connection.execute("BEGIN IMMEDIATE")  # It excludes other apps, but `_is_locked` is still False.
            write_file_atomically(address_file, msgspec.json.encode(address), 0o600)
            connection.execute("PRAGMA locking_mode = EXCLUSIVE")
            connection.execute("PRAGMA user_version = 1")
            connection.commit()  # It takes the exclusive lock, which this locking mode keeps.
        except sqlite3.OperationalError as error:
            raise ConflictError(f"another app uses {state_directory} ({error})") from error
        try:
            yield
        finally:
            address_file.unlink(missing_ok=True)


def _is_locked(lock_file: Path) -> bool:
    try:
        if lock_file.exists():
            with closing(sqlite3.connect(lock_file, timeout=0)) as connection:
                connection.execute("PRAGMA schema_version")
    except sqlite3.Error as error:
        return error.sqlite_errorcode == sqlite3.SQLITE_BUSY
    except OSError:  # The command reports that it cannot use the directory.
        return False
    return False
