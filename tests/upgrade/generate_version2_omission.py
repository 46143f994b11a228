"""Writes `fixtures/version2-omission.tar.xz`: an outcome that proves the omission of a member.

    python -m tests.upgrade.generate_version2_omission

Run it only in a checkout of release 0.2.0.
"""

import tarfile
import tempfile
from pathlib import Path

from tests.protocol.test_omissions import omission

from peermean.membership.roster import save_roster

ARCHIVE_PATH = Path(__file__).parent / "fixtures" / "version2-omission.tar.xz"

if __name__ == "__main__":
    roster, member_name, outcome = omission.__wrapped__()
    with tempfile.TemporaryDirectory() as name, tarfile.open(ARCHIVE_PATH, "w:xz") as archive:
        save_roster(roster, Path(name) / "roster.json")
        (Path(name) / f"{member_name}.outcome").write_bytes(outcome)
        for path in sorted(Path(name).iterdir()):
            archive.add(path, path.name)
