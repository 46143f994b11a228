"""Stored outcomes of format version 2 keep their results.

An outcome holds only sums. Nodes derive its bands and figures with the constants in `statistics`, so a change
to one of those would alter announced results. Such a change needs a new format version.
"""

import tarfile

from peermean.membership.roster import load_roster
from peermean.protocol.sessions.outcome import render_result, verify_outcome
from tests.upgrade.generate_version2_outcomes import ARCHIVE_PATH


def test_outcomes_verify_and_give_the_announced_result(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path)
    roster, paths = load_roster(tmp_path / "roster.json"), sorted(tmp_path.glob("*.outcome"))
    assert len(paths) == 16
    for path in paths:
        verify_outcome(roster, path.read_bytes())
        assert render_result(roster, path.read_bytes()) == path.with_suffix(".json").read_bytes(), path.name
