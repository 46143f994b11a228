"""A key rotation's files: the new keys wait beside the current ones until a roster version lists them."""

from pathlib import Path

from peermean.membership.identity import Identity
from peermean.membership.versions import Roster


def load_next_identity(key_file: Path) -> Identity | None:
    path = _get_next_key_path(key_file)
    return Identity.load(path) if path.exists() else None


def prepare_next_identity(key_file: Path) -> Identity:
    """Return the pending keys. Generate and store them first if there are none."""
    if (identity := load_next_identity(key_file)) is None:
        identity = Identity.load(key_file).generate_successor()
        identity.save(_get_next_key_path(key_file))
    return identity


def adopt_next_key(key_file: Path, roster: Roster, previous: Identity | None = None) -> Identity | None:
    """If `roster` lists the pending keys, make them the current ones and return them.

    A suspended member adopts them too, and finishes its sessions with the key of its newest record.
    The keys of `previous` remain as retired ones, even if the pending keys do not succeed them.
    """
    identity = load_next_identity(key_file)
    record = identity and roster.draft.map_records().get(identity.name)
    if identity is None or record is None or record.signing_key != identity.signing_key:
        return None
    if previous is not None:
        identity = identity.add_retired_keys(previous)
    identity.save(key_file)
    _get_next_key_path(key_file).unlink(missing_ok=True)
    return identity


def _get_next_key_path(key_file: Path) -> Path:
    return key_file.with_name(f"{key_file.name}.next")
