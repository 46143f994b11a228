"""Sessions that 0.5.0 has admitted finish in format 5; see `generate_version5_slots.py`."""

import json

import pytest

from peermean.protocol.sessions.outcome import render_result, verify_outcome
from peermean.statistics.versions import FORMAT_VERSION
from tests.upgrade.generate_version5_slots import (
    EARLY_SUBMITTERS,
    MEMBERS,
    STAGE_KEYS,
    announce_sessions,
    submit_inputs,
)
from tests.upgrade.support import read_disks, restart_from_disks

pytestmark = pytest.mark.parametrize("release", ["version5-slots"], indirect=True)

ABSENT_MEMBERS = EARLY_SUBMITTERS[-2:]


@pytest.fixture
def released_results(release):
    """By session ID, the result that the release gave without an upgrade, or the reason of its refusal."""
    return json.loads((release / "results.json").read_text())


def wait_for_outcome(simulation, session_id):
    members = simulation.list_live_members()
    simulation.wait_until_final(session_id, members)
    encoded_outcomes = (simulation.nodes[member].engine.owner.get_outcome(session_id) for member in members)
    outcome, *others = (verify_outcome(simulation.roster, data) for data in encoded_outcomes)
    assert all(other.decoded.progress == outcome.decoded.progress for other in others)
    return outcome


def assert_released_results(simulation, released_results):
    for session_id, expected in released_results.items():
        outcome = wait_for_outcome(simulation, session_id)
        if outcome.refusal:
            assert outcome.refusal == expected
            continue
        assert outcome.decoded.format_version == 5
        result, expected = json.loads(render_result(simulation.roster, outcome.encoded)), json.loads(expected)
        # A solver's last digits can differ between machines.
        assert result.pop("lanes") == [pytest.approx(lane, abs=0.1) for lane in expected.pop("lanes")]
        assert result == expected


def test_open_session_counts_stored_and_new_inputs(release, released_results):
    simulation = restart_from_disks(read_disks(release / "open"), absent_members=ABSENT_MEMBERS)
    simulation.run_for(10)
    submit_inputs(simulation, released_results, set(MEMBERS) - set(EARLY_SUBMITTERS))
    for session_id in released_results:
        simulation.close(session_id)
    assert_released_results(simulation, released_results)


@pytest.mark.parametrize("stage", STAGE_KEYS)
def test_closed_session_gives_the_released_result(release, released_results, stage):
    simulation = restart_from_disks(read_disks(release / stage), absent_members=ABSENT_MEMBERS)
    assert_released_results(simulation, released_results)


def test_next_session_has_the_current_format_and_the_released_history(release, released_results):
    simulation = restart_from_disks(read_disks(release / "decided"))
    assert_released_results(simulation, released_results)
    session_id, *_ = announce_sessions(simulation, 2)
    submit_inputs(simulation, [session_id], MEMBERS)
    simulation.close(session_id)
    outcome = wait_for_outcome(simulation, session_id)
    assert outcome.decoded.format_version == FORMAT_VERSION
    assert outcome.contributors == set(MEMBERS)
    assert [item.hex() for item in outcome.history_ids] == list(released_results)[:1]
