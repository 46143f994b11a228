"""Tells the owner what damage the store has had."""

from pathlib import Path

from peermean.storage.database import QUARANTINE_DIRECTORY_NAME, Database
from peermean.storage.store import Store

MAX_LISTED_KEYS = 5


def list_store_warnings(directory: Path, database: Database, store: Store) -> list[str]:
    """Damage that has been repaired is reported until the node restarts."""
    warnings = []
    quarantine_directory = directory / QUARANTINE_DIRECTORY_NAME
    if quarantine_directory.exists():
        warnings.append(
            "the store was damaged beyond repair and has been rebuilt from peers, and may lack submissions: "
            f"check the disk and the input of each open session, and delete {quarantine_directory}"
        )
    if database.repair_count:
        warnings.append(
            f"the store had {database.repair_count} damaged records, which were restored from their second "
            "copies; check the disk"
        )
    if store.archive.files.damaged_names or store.archive.files.repair_count:
        state = "is being" if store.archive.files.damaged_names else "has been"
        warnings.append(f"an archive file was damaged or missing, and {state} rebuilt; check the disk")
    if database.lost_keys:
        keys = ", ".join(database.lost_keys[:MAX_LISTED_KEYS])
        warnings.append(
            f"the store had {len(database.lost_keys)} damaged records without an intact copy ({keys}); "
            "check the disk, and the input of each open session"
        )
    for key in store.list_lost_keys(""):
        match key.split("/")[-2:]:
            case ["submission", session_id]:
                warnings.append(f"the submission to session {session_id} is damaged on this node")
            case ["outcome", session_id]:
                warnings.append(f"the outcome of session {session_id} is damaged and is being fetched again")
    return warnings
