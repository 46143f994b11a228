"""A blocked read of a standing file or a session document leaves the event loop running."""

import asyncio
import os

import pytest

from peermean.errors import UnavailableError
from peermean.owner.automation import file_access
from peermean.owner.automation.export_files import ExportWatcher


def test_blocked_read_fails_starts_no_second_one_and_delays_no_other_file(tmp_path, monkeypatch):
    os.mkfifo(blocked_file := tmp_path / "blocked.csv")  # `open` blocks until it has a writer.
    (other_file := tmp_path / "other.csv").write_bytes(b"lane,cost\n")
    for file in (blocked_file, other_file):
        os.utime(file, (0, 0))

    async def read_files():
        watcher = ExportWatcher()
        for timeout_seconds in (0.01, 3600):
            monkeypatch.setattr(file_access, "READ_TIMEOUT_SECONDS", timeout_seconds)
            with pytest.raises(UnavailableError, match="check its file system"):
                await watcher.read_export(blocked_file)
        with pytest.raises(FileNotFoundError):
            await watcher.read_export(tmp_path / "missing.csv")
        return await watcher.read_export(other_file)

    assert asyncio.run(read_files()).data == b"lane,cost\n"
