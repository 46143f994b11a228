"""Runs one database through a random sequence of I/O errors, kills and power losses, also during recovery."""

import errno
import os
import random
from contextlib import closing, suppress

import pytest

from peermean.storage import database as database_module
from peermean.storage.database import DATABASE_FILE_NAME, Database
from peermean.storage.store_format import CorruptionError, StorageError

VALUE_SIZES = (0, 400, 513, 4080, 9000)


class ProcessKilledError(Exception):
    pass


class FaultyDisk:
    """The real file at `path` is the page cache, and `_durable_blocks` is the device.

    As on Linux, a failed `fdatasync` marks blocks as clean without writing them, and they stay readable.
    """

    def __init__(self, path, generator, block_size):
        self._path, self._generator, self._block_size = path, generator, block_size
        self._write_to_cache = os.pwrite
        content = path.read_bytes()
        self._durable_blocks = {
            offset: content[offset : offset + block_size] for offset in range(0, len(content), block_size)
        }
        self._dirty_blocks = []

    def write_data(self, descriptor, data, offset):
        self._inject_kill(0.01)
        if self._generator.random() < 0.02:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        size = self._block_size
        if self._generator.random() < 0.2:
            data = data[: size - offset % size]
        self._write_to_cache(descriptor, data, offset)
        for start in range(offset - offset % size, offset + len(data), size):
            self._dirty_blocks.append((start, os.pread(descriptor, size, start)))
        return len(data)

    def sync_data(self, descriptor):
        self._inject_kill(0.05)
        if self._generator.random() < 0.15:
            self._persist_random_blocks()
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        self._durable_blocks.update(self._dirty_blocks)
        self._dirty_blocks.clear()

    def lose_power(self):
        self._persist_random_blocks()
        with self._path.open("wb") as file:
            for offset, block in self._durable_blocks.items():
                self._write_to_cache(file.fileno(), block, offset)

    def read_device(self):
        return b"".join(block for _, block in sorted(self._durable_blocks.items()))

    def _persist_random_blocks(self):
        probability = self._generator.choice((0, 0.5, 0.9, 1))
        self._durable_blocks.update(
            block for block in self._dirty_blocks if self._generator.random() < probability
        )
        self._dirty_blocks.clear()

    def _inject_kill(self, probability):
        if self._generator.random() < probability:
            raise ProcessKilledError


class Workload:
    def __init__(self, directory, disk, generator):
        self.commit_count = 0
        self._directory, self._disk, self._generator = directory, disk, generator
        self._allowed_states = [{}]
        self._secrets = set()

    def run_until_killed(self):
        with closing(self._retry_operation(lambda: Database(self._directory))) as database:
            state = {key: database.read(key) for key in database.list_keys()}
            assert state in self._allowed_states
            # A node acts on the state that it has read, so that state counts as confirmed.
            self._allowed_states = [state]
            while self._generator.random() < 0.9:
                self._run_transaction(database)

    def _run_transaction(self, database):
        generator = self._generator
        values = {
            key: generator.randbytes(generator.choice(VALUE_SIZES)) if generator.random() < 0.7 else None
            for key in generator.sample("abcdefghijkl", generator.randint(1, 5))
        }
        state = {key: value for key, value in (self._allowed_states[0] | values).items() if value is not None}
        self._allowed_states.append(state)
        self._secrets.update(value[:16] for value in values.values() if value)
        is_checkpoint = generator.random() < 0.1
        database.stage_transaction(values, is_checkpoint)
        self._retry_operation(database.commit)
        self._allowed_states = [state]
        self.commit_count += 1
        if is_checkpoint:
            content = self._disk.read_device()
            self._secrets = {secret for secret in self._secrets if secret in content}
            assert self._secrets <= {value[:16] for value in state.values()}

    def _retry_operation(self, operation):
        while True:
            try:
                return operation()
            except CorruptionError:
                raise
            except StorageError:
                if self._generator.random() < 0.3:
                    raise ProcessKilledError from None


@pytest.mark.parametrize("block_size", [512, 4096])
@pytest.mark.parametrize("seed", range(3))
def test_every_restart_finds_the_confirmed_state_or_the_next_one(tmp_path, monkeypatch, seed, block_size):
    Database(tmp_path).close()
    generator = random.Random(seed)
    disk = FaultyDisk(tmp_path / DATABASE_FILE_NAME, generator, block_size)
    monkeypatch.setattr(os, "pwrite", disk.write_data)
    monkeypatch.setattr(database_module, "_sync_data", disk.sync_data)
    monkeypatch.setattr(database_module, "MIN_FREE_LOG_BYTES", 3000)
    workload = Workload(tmp_path, disk, generator)
    for _ in range(300):
        with suppress(ProcessKilledError):
            workload.run_until_killed()
        if generator.random() < 0.5:
            disk.lose_power()
    assert workload.commit_count > 300
