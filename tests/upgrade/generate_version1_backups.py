"""Writes `fixtures/version1-backups.tar.xz`. Run it with the Python of release 0.1.0 (a40baf7)."""

import tarfile
import tempfile
from contextlib import closing
from pathlib import Path

from peermean.node.backup import back_up_database
from peermean.node.database import Database

OUTPUT_FILE = Path(__file__).parent / "fixtures" / "version1-backups.tar.xz"
START = {"roster/1/node/started": b"", "roster/1/witness/own": b"1"}
RESULT = {"roster/1/outcome/0": bytes(1000), "roster/1/finished/0": b"1"}
CONTENTS = {
    "large-values": {"roster/1/submission/1": bytes(1000)},
    "small-values": {"roster/1/submission/1": bytes(10)},
    "result": RESULT | {"roster/1/submission/1": bytes(1000)},
}


def write_store(directory, content):
    """It ends with a checkpoint, like a backup, and like a node whose last commit erased shares."""
    with closing(Database(directory)) as database:
        for values in (START, content):
            database.stage(values, is_checkpoint=True)
            database.commit()


if __name__ == "__main__":
    with tarfile.open(OUTPUT_FILE, "w:xz") as archive:
        for name, content in CONTENTS.items():
            with tempfile.TemporaryDirectory() as directory_name:
                write_store(path := Path(directory_name), content)
                back_up_database(path, path / "backup.db")
                archive.add(path / "store.db", f"{name}/store/store.db")
                archive.add(path / "backup.db", f"{name}/backup/store.db")
                (path / "backup.db").replace(path / "store.db")
                write_store(path, {"roster/1/submission/2": bytes(10)})
                archive.add(path / "store.db", f"{name}/restored-store/store.db")
