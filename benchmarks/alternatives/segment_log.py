"""An append-only log for a holder's records, as a lower bound on their cost (journal/holder-log.md).

It has one copy of each record, a checksum, and one `fdatasync` per commit. It neither deletes nor erases.
"""

import asyncio
import os
import struct
import zlib
from queue import SimpleQueue
from threading import Thread

RECORD_PREFIX = struct.Struct("<HII")
"""The sizes of the key and the value, and the CRC-32 of the value."""


class SegmentLog:
    """The methods of `Store` that a holder needs. With `is_blocking`, the event loop itself commits."""

    def __init__(self, directory, is_blocking=False):
        directory.mkdir(parents=True, exist_ok=True)
        self.commit_count = 0
        self._descriptor = os.open(directory / "segment", os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600)
        self._loop = asyncio.get_running_loop()
        self._locations, self._size = {}, 0
        self._unwritten_values, self._parts, self._callbacks = {}, [], []
        self._is_blocking, self._is_committing = is_blocking, False
        self._requests = SimpleQueue()
        while prefix := os.pread(self._descriptor, RECORD_PREFIX.size, self._size):
            key_size, value_size, checksum = RECORD_PREFIX.unpack(prefix)
            key = os.pread(self._descriptor, key_size, self._size + RECORD_PREFIX.size).decode()
            self._index_record(key, value_size, checksum)
            self.read(key)
        Thread(target=self._run_writer, daemon=True).start()

    def write(self, key, value):
        checksum = zlib.crc32(value)
        self._parts += [RECORD_PREFIX.pack(len(key), len(value), checksum), key.encode(), value]
        self._unwritten_values[key] = value
        self._index_record(key, len(value), checksum)

    def read(self, key):
        if key in self._unwritten_values:
            return self._unwritten_values[key]
        offset, size, checksum = self._locations[key]
        value = os.pread(self._descriptor, size, offset)
        if zlib.crc32(value) != checksum:
            raise ValueError(f"the value of key {key!r} is damaged")
        return value

    def list_keys(self, prefix):
        return sorted(key for key in self._locations if key.startswith(prefix))

    def call_when_durable(self, callback):
        self._callbacks.append(callback)
        if not self._is_committing:
            self._is_committing = True
            self._loop.call_soon(self._start_commit)

    async def close(self):
        self._requests.put(None)
        os.close(self._descriptor)

    def _index_record(self, key, value_size, checksum):
        offset = self._size + RECORD_PREFIX.size + len(key)
        self._locations[key], self._size = (offset, value_size, checksum), offset + value_size

    def _start_commit(self):
        data, callbacks, values = b"".join(self._parts), self._callbacks, dict(self._unwritten_values)
        self._parts, self._callbacks = [], []
        if self._is_blocking:
            self._append_data(data)
            self._finish_commit(callbacks, values)
        else:
            self._requests.put((data, callbacks, values))

    def _append_data(self, data):
        while data:
            data = data[os.write(self._descriptor, data) :]
        os.fdatasync(self._descriptor)

    def _run_writer(self):
        for data, callbacks, values in iter(self._requests.get, None):
            self._append_data(data)
            self._loop.call_soon_threadsafe(self._finish_commit, callbacks, values)

    def _finish_commit(self, callbacks, values):
        self.commit_count += 1
        for key, value in values.items():
            if self._unwritten_values.get(key) is value:
                del self._unwritten_values[key]
        for callback in callbacks:
            callback()
        self._is_committing = bool(self._callbacks)
        if self._is_committing:
            self._loop.call_soon(self._start_commit)
