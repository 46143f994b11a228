"""Durable files and directories, and the typed JSON of keys, join requests, drafts, approvals and rosters."""

import errno
import os
import tempfile
from pathlib import Path
from typing import TypeVar

import msgspec

from peermean.errors import InvalidInputError, UnavailableError

Document = TypeVar("Document")

_TRANSIENT_ERRNOS = (errno.EIO, errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ESTALE, errno.ETIMEDOUT)


def read_text(path: Path, description: str) -> str:
    """Read UTF-8, with or without a byte order mark. Raise UnavailableError if a retry may succeed."""
    try:
        return path.read_bytes().decode("utf-8-sig")
    except OSError as error:
        error_class = UnavailableError if error.errno in _TRANSIENT_ERRNOS else InvalidInputError
        raise error_class(f"cannot read {description} {path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"cannot read {description} {path}: it is not text in UTF-8") from error


def load_document(path: Path, document_type: type[Document], description: str) -> Document:
    """Read `path`. `description` names the expected kind of file in error messages."""
    try:
        return msgspec.json.decode(read_text(path, f"the {description}"), type=document_type)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InvalidInputError(f"{path} is not a valid {description}: {error}") from error


def save_document(document: msgspec.Struct, path: Path, mode: int = 0o644) -> None:
    try:
        write_file_atomically(path, msgspec.json.format(msgspec.json.encode(document)) + b"\n", mode)
    except OSError as error:
        raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error


def write_file_atomically(path: Path, data: bytes, mode: int = 0o644) -> None:
    """Replace `path` with `data`. Readers see the old or the new content, also after a power loss."""
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, prefix=".", suffix=".partial")
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            os.chmod(temporary_path, mode)
            os.fsync(descriptor)
        os.replace(temporary_path, path)
    except BaseException:
        os.unlink(temporary_path)
        raise
    sync_directory(path.parent)


def create_directory(path: Path, mode: int = 0o777) -> None:
    """Create `path` and its parents if they are missing, so that they survive a power loss.

    Synchronizing a file and its directory does not persist that directory's own entry.
    """
    if not path.is_dir():
        if not path.parent.exists():
            create_directory(path.parent)
        path.mkdir(mode, exist_ok=True)
        sync_directory(path.parent)


def sync_directory(path: Path) -> None:
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except PermissionError:  # Windows opens no directory, and Linux none without read permission.
        return
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
