"""Stored outcomes of format version 3 keep their results and their histories."""

import pytest

from peermean.membership.roster import load_roster
from peermean.protocol.sessions.outcome import render_result, verify_outcome


@pytest.mark.parametrize("release", ["version3"], indirect=True)
@pytest.mark.parametrize(("catalog", "outcome_count"), [("small", 16), ("large", 3)])
def test_outcomes_verify_and_give_the_announced_result_and_history(release, catalog, outcome_count):
    roster, histories = load_roster(release / catalog / "roster.json"), {}
    paths = sorted((release / catalog).glob("*.outcome"))
    assert len(paths) == outcome_count
    for path in paths:
        outcome, topic = verify_outcome(roster, path.read_bytes()), path.stem.rpartition(" ")[0]
        assert render_result(roster, path.read_bytes()) == path.with_suffix(".json").read_bytes(), path.name
        assert outcome.decoded.progress.history == histories.get(topic, b""), path.name
        histories[topic] = outcome.summarize_history(roster).summary
