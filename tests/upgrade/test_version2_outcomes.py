"""Stored outcomes of format version 2 keep their results.

An outcome holds only sums. Its figures derive from the constants in `frozen.statistics.version2`, so a change
to one of those would alter announced results. Such a change needs a new format version.
"""

import tarfile
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from peermean.cli.results import VerificationError, _verify_history
from peermean.frozen.statistics.protected.history import append_prices
from peermean.membership.roster import load_roster
from peermean.protocol.chain.parts import PartLoader
from peermean.protocol.instance.session_part import create_plan
from peermean.protocol.sessions.history import HistoryStore
from peermean.protocol.sessions.outcome import (
    compute_result,
    describe_omissions,
    render_result,
    verify_outcome,
)
from peermean.protocol.sessions.outcome_store import OutcomeStore
from peermean.statistics.spec import decode_encoded_spec
from peermean.testing.simulator import Simulation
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


@pytest.mark.parametrize("kind", ["weighted price", "penalty price", "curve price"])
def test_prices_of_the_last_outcome_are_substitutes_in_the_next_session(roster, tmp_path, kind):
    first, second = (
        verify_outcome(roster, (tmp_path / f"{kind} {period}.outcome").read_bytes()) for period in (0, 1)
    )
    stores, record = [], first.summarize_history(roster)
    for index in (0, 1):
        host = Simulation(12, seed=1, protocol_version=6).nodes[index].host
        stores.append(HistoryStore(host, 1))
        stores[-1].add_history("topic", record)
        OutcomeStore(roster, host, None, stores[-1]).write_whole_outcome(first)
    proposer, voter = stores
    session = SimpleNamespace(topic="topic", session_id=second.session_id)
    (reference,) = PartLoader(roster, None, proposer, None).create_participant(session).list_histories()
    history = voter.read_history("topic", *reference).summary
    spec = decode_encoded_spec(second.decoded.announcement.encoded_spec)
    prices = {lane.lane: lane.price for lane in compute_result(roster, first.encoded).lanes}
    expected = np.array([prices.get(name) for name in spec.lane_names], float)
    assert not np.isnan(expected).all()
    substitutes = create_plan(roster, spec, history).layout.previous_prices / spec.scale
    assert substitutes == pytest.approx(expected, nan_ok=True)
    assert voter.read_history("topic", first.session_id) == record

    def verify_history(summary):
        progress = msgspec.structs.replace(second.decoded.progress, history=summary)
        outcome = replace(second, decoded=msgspec.structs.replace(second.decoded, progress=progress))
        _verify_history(outcome, [tmp_path / f"{kind} 0.outcome"], tmp_path / "roster.json")

    verify_history(record.summary)
    verify_history(history)
    with pytest.raises(VerificationError, match="not the summary"):
        verify_history(append_prices(record.summary, dict.fromkeys(prices, 1000.0)))


@pytest.mark.parametrize("release", ["version2-omission"], indirect=True)
def test_stored_proof_of_an_omission_stays_valid(release):
    (path,) = release.glob("*.outcome")
    assert list(describe_omissions(load_roster(release / "roster.json"), path.read_bytes())) == [path.stem]
