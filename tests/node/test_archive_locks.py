"""The node keeps SQLite's locks, without which a backup deletes the live write-ahead log."""

import subprocess
import sys
from contextlib import closing
from unittest.mock import Mock

import psutil
import pytest

from peermean.storage.archive import Archive
from peermean.storage.archive_file import ArchivedValue
from peermean.storage.database import Database
from peermean.storage.store_format import ARCHIVE_FILE_NAMES, GENERATION_KEY, CorruptionError

BACKUP_SCRIPT = """
from pathlib import Path
from peermean.storage.backup import back_up_store
back_up_store(Path("state"), Path("backup.tar"))
"""


@pytest.mark.parametrize("name", ARCHIVE_FILE_NAMES)
def test_backup_after_a_diagnosed_read_error_keeps_the_write_ahead_log(tmp_path, name):
    directory = tmp_path / "state"
    with closing(Database(directory)) as database:
        archive = Archive(directory, 0)
        with closing(archive.files):
            archive.commit_changes({"lock/first": ArchivedValue(b"1")})
            database.stage_transaction({GENERATION_KEY: b"1"})
            database.commit()
            query = archive.files.failed_queries[name] = Mock(side_effect=[CorruptionError("EIO"), None])
            archive.files.diagnose_failures()
            assert query.call_count == 2
            subprocess.run([sys.executable, "-c", BACKUP_SCRIPT], cwd=tmp_path, check=True)
            assert (directory / f"{name}-wal").exists()
    assert not [file for file in psutil.Process().open_files() if file.path.startswith(str(directory))]
