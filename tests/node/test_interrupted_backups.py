"""The plaintext copy of a killed backup is removed, and only a real backup omits the prekeys."""

import asyncio
import subprocess
import sys
from contextlib import closing

import pytest

from peermean.storage import migrations
from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME
from peermean.storage.encrypted_backup import back_up_encrypted, create_backup_key
from peermean.storage.migrations import open_database
from peermean.storage.work_directories import create_work_directory, remove_abandoned_directories
from tests.node.test_store import open_store, write_values

PREKEY = "roster/0011223344556677/prekeys/ephemeral/3/"
KILLED_BACKUP_SOURCE = """
import os, pathlib, signal, sys
from peermean.storage import encrypted_backup
encrypted_backup.pyrage.encrypt_io = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
encrypted_backup.back_up_encrypted(pathlib.Path(sys.argv[1]), pathlib.Path(sys.argv[2]), [sys.argv[3]])
"""


def list_copies(directory):
    return [path for path in directory.rglob("*") if path.is_file() and path.parent != directory]


async def run_checkpoint(directory):
    async with open_store(directory):
        pass


@pytest.mark.parametrize("next_step", ["start", "checkpoint", "backup"])
def test_copy_of_a_killed_backup_is_removed(tmp_path, next_step):
    write_values(directory := tmp_path / "state", {"submission/1": b"secret"})
    recipient = create_backup_key(tmp_path / "key")
    subprocess.run([sys.executable, "-c", KILLED_BACKUP_SOURCE, directory, tmp_path / "first", recipient])
    assert any(b"secret" in path.read_bytes() for path in list_copies(directory))
    if next_step == "start":
        open_database(directory).close()
    elif next_step == "checkpoint":
        asyncio.run(run_checkpoint(directory))
    else:
        back_up_encrypted(directory, tmp_path / "second", [recipient])
    assert list_copies(directory) == []


def test_start_removes_the_copy_that_release_5_has_left(tmp_path):
    write_values(tmp_path, {})
    write_values(tmp_path / "tmpab12cd_4/tmp56ef78gh", {"submission/1": b"secret"})
    write_values(tmp_path / "tmp", {"key": b"of the operator"})
    open_database(tmp_path).close()
    assert list_copies(tmp_path) == [tmp_path / "tmp" / DATABASE_FILE_NAME]


def test_copy_of_a_running_backup_stays(tmp_path):
    with create_work_directory(tmp_path) as directory:
        (directory / "plaintext").touch()
        remove_abandoned_directories(tmp_path)
        assert (directory / "plaintext").exists()
    assert list(tmp_path.iterdir()) == []


def test_compaction_keeps_the_prekeys_that_a_backup_omits(tmp_path, monkeypatch):
    write_values(directory := tmp_path / "state", {PREKEY: b"secret"})
    back_up_database(directory, tmp_path / DATABASE_FILE_NAME)
    with closing(open_database(tmp_path)) as backup:
        assert backup.read(PREKEY) is None
    inode = (directory / DATABASE_FILE_NAME).stat().st_ino
    monkeypatch.setattr(migrations, "_is_mostly_unused", lambda *_: True)
    with closing(open_database(directory)) as database:
        assert database.path.stat().st_ino != inode
        assert database.read(PREKEY) == b"secret"
