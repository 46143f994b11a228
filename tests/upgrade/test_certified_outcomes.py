"""Stored outcomes of releases 0.4.0 to 0.6.0 keep their results, histories and contribution reports."""

import json

import msgspec
import numpy as np
import pytest

from peermean.errors import ConflictError
from peermean.frozen.structures import read_format_version
from peermean.membership.roster import load_roster
from peermean.owner.result_figures import derive_figures
from peermean.protocol.sessions.contributions import build_contribution_report
from peermean.protocol.sessions.outcome import (
    compute_result,
    decode_outcome,
    describe_omissions,
    render_result,
    verify_outcome,
)
from peermean.statistics.spec import decode_encoded_spec
from peermean.statistics.submission import Submission
from peermean.testing.simulator import create_members
from peermean.testing.topic import Topic
from tests.cli.support import run_command

pytestmark = pytest.mark.parametrize("release", ["version4", "version5", "version6"], indirect=True)

MEMBER_COUNT = 20
RESULT_COUNTS = {4: 110, 5: 68, 6: 68}
"""Per outcome format."""
IDENTITIES, _ = create_members(MEMBER_COUNT, degree=8, seed=0)


@pytest.fixture
def roster(release):
    return load_roster(release / "roster.json")


@pytest.fixture
def outcome_paths(release):
    """The outcomes that have a result."""
    paths = sorted(path.with_suffix(".outcome") for path in release.glob("*.report"))
    assert len(paths) == RESULT_COUNTS[read_format_version(paths[0].read_bytes())]
    return paths


def test_outcomes_verify_and_give_the_announced_result_and_history(roster, outcome_paths):
    for path in outcome_paths:
        outcome, expected = verify_outcome(roster, path.read_bytes()), path.with_suffix(".json").read_bytes()
        assert outcome.encoded == path.read_bytes(), path.name
        assert render_result(roster, outcome.encoded) == expected, path.name
        assert (
            msgspec.to_builtins(compute_result(roster, outcome.encoded).lanes)
            == json.loads(expected)["lanes"]
        )
        history = msgspec.msgpack.encode(outcome.summarize_history(roster))
        assert history == path.with_suffix(".history").read_bytes(), path.name


def test_comparisons_use_the_announced_figures(roster, outcome_paths):
    for path in outcome_paths:
        _, figures = derive_figures(roster, path.read_bytes())
        lanes = json.loads(path.with_suffix(".json").read_bytes())["lanes"]
        for name in ("margin", *figures.statistics):
            expected = np.array([lane.get(name) for lane in lanes], float)
            np.testing.assert_array_equal(figures.read_column(name), expected, f"{path.name}: {name}")


def test_contribution_reports_are_unchanged(roster, outcome_paths):
    for path in outcome_paths:
        submission = Submission.from_bytes(path.with_suffix(".submission").read_bytes())
        report = build_contribution_report(roster, IDENTITIES[0], path.read_bytes(), submission)
        assert msgspec.json.encode(report) == path.with_suffix(".report").read_bytes(), path.name


@pytest.mark.parametrize(("member", "message"), [(19, "does not count member-0019"), (0, "has lost data")])
def test_report_needs_a_counted_submission(release, roster, member, message):
    outcome = (release / "protected mean 2.outcome").read_bytes()
    with pytest.raises(ConflictError, match=message):
        build_contribution_report(roster, IDENTITIES[member], outcome, None)


def test_refusal_keeps_its_reason(release, roster):
    data, reason = (
        (release / "concurrent 4.outcome").read_bytes(),
        (release / "concurrent 4.refusal").read_text(),
    )
    outcome = verify_outcome(roster, data)
    assert (outcome.refusal, outcome.encoded, outcome.summarize_history(roster)) == (reason, data, None)
    assert describe_omissions(roster, data) == {}
    with pytest.raises(ConflictError, match="the session was refused"):
        render_result(roster, data)


def test_merged_history_verifies_against_its_concurrent_sessions(release, roster):
    first, second, merged = (release / f"concurrent {period}.outcome" for period in (1, 2, 3))
    assert len(verify_outcome(roster, merged.read_bytes()).history_ids) == 2
    options = "--roster", release / "roster.json", "--previous", first, "--previous", second
    run_command("verify", merged, *options)


@pytest.mark.parametrize(
    "topic", ["protected mean", "protected ranks", "protected linked curves", "large mean"]
)
def test_stored_history_and_submission_work_in_a_new_session(release, topic):
    outcome = decode_outcome((release / f"{topic} 1.outcome").read_bytes())
    spec = decode_encoded_spec(outcome.announcement.encoded_spec)
    submission = Submission.from_bytes((release / f"{topic} 1.submission").read_bytes())
    session = Topic(MEMBER_COUNT, history=outcome.progress.history).run_session(
        spec, [submission] * MEMBER_COUNT
    )
    assert session.plan.layout.bands.has_band[submission.present].all()
    means, margins = (session.get_column(name)[submission.present] for name in ("mean", "margin"))
    assert np.all(np.abs(means - submission.costs[submission.present] / spec.scale) <= 2 * margins)
