"""Backups in the age format. A node needs only the public key, so its host cannot read earlier backups."""

import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import BinaryIO

import pyrage

from peermean.documents import sync_directory, write_file_atomically
from peermean.errors import InvalidInputError
from peermean.storage.backup import back_up_store
from peermean.storage.database import translate_os_errors
from peermean.storage.work_directories import create_work_directory


def create_backup_key(key_file: Path) -> str:
    """Write a new private key, and return its public key."""
    identity = pyrage.x25519.Identity.generate()
    try:
        write_file_atomically(key_file, f"# public key: {identity.to_public()}\n{identity}\n".encode(), 0o600)
    except OSError as error:
        raise InvalidInputError(f"cannot write {key_file}: {error.strerror}") from error
    return str(identity.to_public())


def back_up_encrypted(directory: Path, output_file: Path, public_keys: Sequence[str]) -> list[str]:
    """Like `back_up_store`. The plaintext copy is made in `directory`, so it never reaches another disk."""
    try:
        recipients = list(map(pyrage.x25519.Recipient.from_str, public_keys))
    except pyrage.RecipientError as error:
        raise InvalidInputError(f"a recipient is no age public key (age1...): {error}") from error
    with translate_os_errors(), create_work_directory(directory) as work_directory:
        plaintext_file = work_directory / "plaintext"
        lost_keys = back_up_store(directory, plaintext_file)
        try:
            _convert_file(plaintext_file, output_file, lambda *files: pyrage.encrypt_io(*files, recipients))
        except pyrage.EncryptError as error:
            raise InvalidInputError(f"cannot write {output_file}: {error}") from error
    return lost_keys


def decrypt_backup(input_file: Path, output_file: Path, key_file: Path) -> None:
    """Write nothing unless the whole file is authentic."""
    try:
        lines = [line.strip() for line in key_file.read_text().splitlines()]
        identities = [pyrage.x25519.Identity.from_str(line) for line in lines if line and line[0] != "#"]
        _convert_file(input_file, output_file, lambda *files: pyrage.decrypt_io(*files, identities))
    except (pyrage.IdentityError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{key_file} is no age private key") from error
    except (pyrage.DecryptError, OSError) as error:
        raise InvalidInputError(f"cannot decrypt {input_file} with {key_file}: {error}") from error


def _convert_file(input_file: Path, output_file: Path, convert: Callable[[BinaryIO, BinaryIO], None]) -> None:
    with create_work_directory(output_file.parent) as work_directory:
        path = work_directory / "output"
        path.touch(0o600)
        with input_file.open("rb") as reader, path.open("wb") as writer:
            convert(reader, writer)
            writer.flush()
            os.fsync(writer.fileno())
        path.replace(output_file)
    sync_directory(output_file.parent)
