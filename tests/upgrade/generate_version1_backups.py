"""Writes `fixtures/version1-backups.tar.xz`. Run it with the Python of release 0.1.0 (a40baf7)."""

import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

from peermean.node.backup import back_up_database
from peermean.node.database import Database

OUTPUT_FILE = Path(__file__).parent / "fixtures" / "version1-backups.tar.xz"


def write_store(directory, value_size):
    """It ends with a checkpoint, like a backup, and like a node whose last commit erased shares."""
    with closing(Database(directory)) as database:
        for values in ({"roster/1/witness/own": b"1"}, {"roster/1/submission/1": bytes(value_size)}):
            database.stage(values, is_checkpoint=True)
            database.commit()


if __name__ == "__main__":
    with tarfile.open(OUTPUT_FILE, "w:xz") as archive:
        for name, size in (("large-values", 1000), ("small-values", 10)):
            with tempfile.TemporaryDirectory() as directory_name:
                write_store(path := Path(directory_name), size)
                back_up_database(path, path / "backup.db")
                archive.add(path / "store.db", f"{name}/store/store.db")
                archive.add(path / "backup.db", f"{name}/backup/store.db")
