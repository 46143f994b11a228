"""How the cores read and change their durable records."""

from typing import Protocol

Writes = dict[str, bytes | None]
"""Values by key, to commit atomically. None deletes the key. No key is a prefix of another one."""


class RecordReader(Protocol):
    """The part of `Host` that the cores use. It must reflect all returned `Writes` before their next call."""

    def read(self, key: str) -> bytes | None: ...

    def list_keys(self, prefix: str) -> list[str]: ...


class LocalUsageError(Exception):
    """The caller used a register class in a state that forbids the call. No peer input raises it."""


def read_record(reader: RecordReader, key: str) -> bytes:
    value = reader.read(key)
    if value is None:
        raise LocalUsageError(f"record {key!r} is missing: the writes of an earlier call were not applied")
    return value
