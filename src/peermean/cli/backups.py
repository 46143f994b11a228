"""`peermean node backup`, and the commands for its encryption."""

from pathlib import Path
from typing import Annotated

import typer

from peermean.api.config import load_config
from peermean.cli.common import DEFAULT_CONFIG_FILE, ConfigOption
from peermean.errors import ConflictError, InvalidInputError, UnavailableError


def write_backup(
    output_file: Annotated[Path, typer.Argument(help="The file to create.")],
    recipients: Annotated[
        list[str] | None, typer.Option("--recipient", help="Encrypt for this age public key; repeatable.")
    ] = None,
    config_file: ConfigOption = DEFAULT_CONFIG_FILE,
) -> None:
    """Copy the store, also while the node runs. Unencrypted, the copy is as secret as your costs."""
    from peermean.storage.backup import back_up_store
    from peermean.storage.store_format import StorageError

    state_directory = load_config(config_file).state_directory
    _check_output_file(output_file)
    try:
        if recipients:
            from peermean.storage.encrypted_backup import back_up_encrypted

            lost_keys = back_up_encrypted(state_directory, output_file, recipients)
        else:
            lost_keys = back_up_store(state_directory, output_file)
    except StorageError as error:
        raise UnavailableError(f"cannot copy {state_directory} to {output_file}: {error}") from error
    if lost_keys:
        raise UnavailableError(
            f"{output_file} was written, but lacks {len(lost_keys)} values that fail their integrity check, "
            f"such as {lost_keys[0]}; keep the previous backup, check the disk, and restart the node"
        )


def write_backup_key(key_file: Annotated[Path, typer.Argument(help="The private key to create.")]) -> None:
    """Create an age key for backups, and print its public key. Keep the file on another machine."""
    from peermean.storage.encrypted_backup import create_backup_key

    _check_output_file(key_file)
    print(create_backup_key(key_file))


def write_decrypted_backup(
    input_file: Annotated[Path, typer.Argument(help="The encrypted backup.")],
    output_file: Annotated[Path, typer.Argument(help="The file to create, such as state/store.db.")],
    key_file: Annotated[Path, typer.Option("--key", help="The private key from `node backup-key`.")],
) -> None:
    """Decrypt a backup for a restore."""
    from peermean.storage.encrypted_backup import decrypt_backup

    _check_output_file(output_file)
    decrypt_backup(input_file, output_file, key_file)


def _check_output_file(output_file: Path) -> None:
    if output_file.exists():
        raise ConflictError(f"{output_file} already exists")
    if not output_file.parent.is_dir():
        raise InvalidInputError(f"cannot write {output_file}: {output_file.parent} is not a directory")
