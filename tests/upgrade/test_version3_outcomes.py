"""Stored outcomes of format version 3 keep their results, their histories and their contribution reports."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from peermean.frozen import structures
from peermean.frozen.sessions import read_slot_session
from peermean.membership.roster import load_roster
from peermean.protocol.core.frames import encode
from peermean.protocol.core.step import ProtocolViolationError
from peermean.protocol.instance.session_part import create_plan
from peermean.protocol.sessions.contributions import build_contribution_report
from peermean.protocol.sessions.outcome import decode_outcome, render_result, verify_outcome
from peermean.statistics.protected.bands import has_price_table
from peermean.statistics.spec import decode_encoded_spec
from peermean.statistics.submission import Submission
from peermean.testing.simulator import Simulation
from peermean.testing.topic import Topic
from tests.upgrade.generate_version3_prices import MEMBER_COUNT, SERVED_LANE_COUNT, TOPICS

uses_price_fixtures = pytest.mark.parametrize("release", ["version3-prices"], indirect=True)


@pytest.mark.parametrize(
    ("release", "catalog", "outcome_count"),
    [("version3", "small", 16), ("version3", "large", 3), ("version3-prices", "prices", 18)],
    indirect=["release"],
)
def test_outcomes_verify_and_give_the_announced_result_and_history(release, catalog, outcome_count):
    roster, histories = load_roster(release / catalog / "roster.json"), {}
    paths = sorted((release / catalog).glob("*.outcome"))
    assert len(paths) == outcome_count
    for path in paths:
        outcome, topic = verify_outcome(roster, path.read_bytes()), path.stem.rpartition(" ")[0]
        assert outcome.encoded == path.read_bytes(), path.name
        assert render_result(roster, outcome.encoded) == path.with_suffix(".json").read_bytes(), path.name
        assert outcome.decoded.progress.history == histories.get(topic, b""), path.name
        histories[topic] = outcome.summarize_history(roster).summary


@uses_price_fixtures
def test_contribution_reports_are_unchanged(release):
    roster, identity = (
        load_roster(release / "prices/roster.json"),
        Simulation(MEMBER_COUNT, seed=1, protocol_version=6).identities[0],
    )
    paths = list(release.glob("prices/*.report"))
    assert len(paths) == 18
    for path in paths:
        submission = Submission.from_bytes(path.with_suffix(".submission").read_bytes())
        report = build_contribution_report(
            roster, identity, path.with_suffix(".outcome").read_bytes(), submission
        )
        assert msgspec.json.encode(report) == path.read_bytes(), path.name


@uses_price_fixtures
@pytest.mark.parametrize(("progress_version", "message"), [(3, "format version"), (4, "its certificate")])
def test_an_outcome_cannot_be_relabeled_as_format_version_4(release, progress_version, message):
    outcome = decode_outcome((release / "prices/curves 1.outcome").read_bytes())
    forged = replace(
        outcome, format_version=4, progress=replace(outcome.progress, format_version=progress_version)
    )
    with pytest.raises(ProtocolViolationError, match=message):
        verify_outcome(load_roster(release / "prices/roster.json"), encode(forged))


@uses_price_fixtures
@pytest.mark.parametrize("topic", [name for name in TOPICS if name != "exact"])
def test_a_stored_history_and_submission_work_in_a_new_session(release, topic):
    roster = load_roster(release / "prices/roster.json")
    outcome = structures.decode_outcome((release / f"prices/{topic} 1.outcome").read_bytes())
    (old_plan, _), history = read_slot_session(roster, outcome), outcome.progress.history
    spec = decode_encoded_spec(outcome.announcement.encoded_spec)
    bands = create_plan(roster, spec, history).layout.bands
    assert bands.has_band.any()
    expected_bands = vars(old_plan.layout.bands).copy()
    if has_price_table(spec):  # An old history lacks the unit of the table's cap.
        expected_bands["is_provisional"] = np.ones(spec.lane_count, bool)
    np.testing.assert_equal(vars(bands), expected_bands)
    submission = Submission.from_bytes((release / f"prices/{topic} 1.submission").read_bytes())
    session = Topic(MEMBER_COUNT, history=history).run_session(spec, [submission] * MEMBER_COUNT)
    expected = submission.costs[:SERVED_LANE_COUNT] / spec.scale
    means, margins = (session.get_column(name)[:SERVED_LANE_COUNT] for name in ("mean", "margin"))
    assert np.all(np.abs(means - expected) <= 2 * margins)
