"""Stored outcomes of format version 2 keep their results.

An outcome holds only sums. Its figures derive from the constants in `statistics.version2`, so a change
to one of those would alter announced results. Such a change needs a new format version.
"""

import tarfile

import numpy as np
import pytest

from peermean.membership.roster import load_roster
from peermean.protocol.instance.session_part import create_plan
from peermean.protocol.sessions.outcome import (
    compute_result,
    describe_omissions,
    render_result,
    verify_outcome,
)
from peermean.statistics.spec import decode_encoded_spec
from tests.upgrade.generate_version2_outcomes import ARCHIVE_PATH


@pytest.fixture
def roster(tmp_path):
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path)
    return load_roster(tmp_path / "roster.json")


def test_outcomes_verify_and_give_the_announced_result(roster, tmp_path):
    paths = sorted(tmp_path.glob("*.outcome"))
    assert len(paths) == 16
    for path in paths:
        verify_outcome(roster, path.read_bytes())
        assert render_result(roster, path.read_bytes()) == path.with_suffix(".json").read_bytes(), path.name


@pytest.mark.parametrize("kind", ["mean", "weighted price", "curve price"])
def test_histories_are_reproduced_and_give_bands_to_new_sessions(roster, tmp_path, kind):
    first, second = (
        verify_outcome(roster, (tmp_path / f"{kind} {period}.outcome").read_bytes()) for period in (0, 1)
    )
    history = second.decoded.progress.history
    assert first.summarize_history(roster).summary == history
    bands = create_plan(
        roster, decode_encoded_spec(second.decoded.announcement.encoded_spec), history
    ).layout.bands
    figures = np.array([lane.mean or lane.price or 0 for lane in compute_result(roster, first.encoded).lanes])
    centers = (bands.centers * bands.has_band / 100)[figures > 0]
    assert len(centers) > 15
    assert centers == pytest.approx(figures[figures > 0], rel=1e-4 if kind == "mean" else 0.15)


@pytest.mark.parametrize("release", ["version2-omission"], indirect=True)
def test_stored_proof_of_an_omission_stays_valid(release):
    (path,) = release.glob("*.outcome")
    assert list(describe_omissions(load_roster(release / "roster.json"), path.read_bytes())) == [path.stem]
