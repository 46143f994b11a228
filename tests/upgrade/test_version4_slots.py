"""A slot that 0.4.0 had locked ends with that release's result. An unlocked one runs again."""

import json

import msgspec
import pytest

from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.sessions.outcome import render_result, verify_outcome
from peermean.statistics.versions import FORMAT_VERSION
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

pytestmark = [pytest.mark.dealing_only, pytest.mark.parametrize("release", ["version4-slots"], indirect=True)]

MEMBERS = range(9)


@pytest.fixture
def encoded_inputs(monkeypatch):
    """Receives each submission that a member encodes for a dealing."""
    submissions, build_witness = [], Dealer.build_witness

    def record_submission(dealer, session_index, submission):
        submissions.append(submission)
        return build_witness(dealer, session_index, submission)

    monkeypatch.setattr(Dealer, "build_witness", record_submission)
    return submissions


def restart_from_disks(path):
    simulation = Simulation(len(MEMBERS), seed=2)
    for node, disk in zip(simulation.nodes, msgspec.msgpack.decode(path.read_bytes()), strict=True):
        simulation.crash(node.index)
        node.disk = disk
    for member in MEMBERS:
        simulation.restart(member)
    return simulation


def wait_for_outcomes(simulation, session_id):
    simulation.wait_until_final(session_id, MEMBERS)
    return [
        verify_outcome(simulation.roster, node.engine.owner.get_outcome(session_id))
        for node in simulation.nodes
    ]


def assert_next_session_counts_everyone(simulation):
    session = FreightSession(simulation, dense=True)
    session.close()
    assert len(session.wait_for_result(MEMBERS).counted) == len(MEMBERS)


@pytest.mark.parametrize(
    ("scenario", "stage"),
    [
        *(
            (scenario, stage)
            for scenario in ("curves", "batch", "refusal")
            for stage in ("locked", "decided")
        ),
        ("curves", "priced"),
    ],
)
def test_locked_slot_ends_as_in_its_release_without_a_second_dealing(
    release, encoded_inputs, scenario, stage
):
    simulation = restart_from_disks(release / scenario / stage)
    for session_id, expected in json.loads((release / scenario / "results.json").read_text()).items():
        for outcome in wait_for_outcomes(simulation, session_id):
            assert (outcome.refusal or render_result(simulation.roster, outcome.encoded).decode()) == expected
    assert not encoded_inputs
    assert_next_session_counts_everyone(simulation)
    assert encoded_inputs


@pytest.mark.parametrize("scenario", ["curves", "batch"])
def test_unlocked_slot_counts_the_stored_submissions_in_the_current_format(release, scenario):
    simulation = restart_from_disks(release / scenario / "dealt")
    for session_id in json.loads((release / scenario / "results.json").read_text()):
        outcomes = wait_for_outcomes(simulation, session_id)
        assert len({outcome.decoded.progress for outcome in outcomes}) == 1
        assert (outcomes[0].decoded.format_version, outcomes[0].contributors) == (
            FORMAT_VERSION,
            set(MEMBERS),
        )
    assert_next_session_counts_everyone(simulation)
