"""Several sessions in one slot."""

import msgspec
import numpy as np
import pytest

from peermean.crypto.field import encode_vector
from peermean.protocol.sessions.contributions import OpenedSession
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.testing.contribution_checks import check_figures
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.protocol.chain_support import close_in_one_slot, get_slot_number, record_openings

MEMBERS = range(12)


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def read_outcome(simulation, session):
    return simulation.nodes[0].engine.owner.get_outcome(session.id)


def test_each_session_of_a_slot_counts_its_own_members(simulation):
    submitters = [MEMBERS[:11], MEMBERS[2:9], MEMBERS[1:11:2]]
    sessions = [
        FreightSession(simulation, index, lane_count, members, dense=True)
        for index, (lane_count, members) in enumerate(zip((6, 6, 40), submitters, strict=True))
    ]
    close_in_one_slot(*sessions)
    for index, session in enumerate(sessions):
        result = session.wait_for_result(MEMBERS)
        assert session.list_counted(result) == list(submitters[index])
        assert list(result.excluded.values()) == ["no input"] * (len(MEMBERS) - len(submitters[index]))
    assert len(set(map(get_slot_number, sessions))) == 1


def test_session_with_too_few_inputs_is_refused_alone_and_is_not_opened(simulation, monkeypatch):
    openings = record_openings(monkeypatch)
    refused = FreightSession(simulation, 0, submitters=range(4), dense=True)
    other = FreightSession(simulation, 1, dense=True)
    close_in_one_slot(refused, other)
    assert len(other.wait_for_result(MEMBERS).counted) == len(MEMBERS)
    progress = decode_outcome(read_outcome(simulation, refused)).progress
    assert (progress.refusal, progress.opening) == ("too few inputs: 4 of the required 5", None)
    assert get_slot_number(refused) == get_slot_number(other)
    assert openings.keys() == {other.id}


def test_modes_mix_in_one_batch(simulation):
    protected = [
        FreightSession(simulation, index, lane_count, dense=True, mode="protected")
        for index, lane_count in enumerate((7, 30))
    ]
    exact = FreightSession(simulation, 2, mode="exact")
    close_in_one_slot(*protected, exact)
    exact.wait_for_result(MEMBERS)
    for session in protected:
        simulation.wait_until_final(session.id, MEMBERS)
        result, opened = (
            simulation.get_result(0, session.id),
            OpenedSession(simulation.roster, read_outcome(simulation, session)),
        )
        assert (result.protections.pass_count, opened.counted) == (1, list(MEMBERS))
        contributions = [
            opened.compute_contribution(simulation.identities[member], session.market.get_submission(member))
            for member in MEMBERS
        ]
        assert get_slot_number(session) == get_slot_number(exact)
        assert all(lane.mean for lane in result.lanes)
        assert not list(
            check_figures(simulation.roster, opened, msgspec.to_builtins(result.lanes), contributions)
        )


def test_outcome_discloses_no_other_session(simulation):
    sessions = [
        FreightSession(simulation, index, submitters=MEMBERS[index:], dense=True) for index in range(2)
    ]
    close_in_one_slot(*sessions)
    for session in sessions:
        session.wait_for_result(MEMBERS)
    own, other = (read_outcome(simulation, session) for session in sessions)
    assert len(decode_outcome(own).certificate.digests) == 2
    progress = decode_outcome(other).progress
    total = np.frombuffer(progress.opening.total, "<u4")
    secrets = [progress.session_id, *map(encode_vector, total[total > 2**16])]
    assert all(secret in other and secret not in own for secret in secrets)
