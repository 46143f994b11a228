"""Several sessions in one instance."""

import pytest

from peermean.protocol.sessions.outcome import decode_outcome
from peermean.testing.instance_recorder import InstanceRecorder
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBERS = range(12)


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def close_sessions(*sessions):
    for session in sessions:
        session.close()


def read_outcome(simulation, session):
    return simulation.nodes[0].engine.owner.get_outcome(session.id)


def test_each_session_of_an_instance_counts_its_own_members(simulation):
    recorder = InstanceRecorder(simulation)
    submitters = [MEMBERS[:11], MEMBERS[2:9], MEMBERS[1:11:2]]
    sessions = [
        FreightSession(simulation, index, lane_count, members, dense=True)
        for index, (lane_count, members) in enumerate(zip((6, 6, 40), submitters, strict=True))
    ]
    close_sessions(*sessions)
    for index, session in enumerate(sessions):
        result = session.wait_for_result(MEMBERS)
        assert session.list_counted(result) == list(submitters[index])
        assert list(result.excluded.values()) == ["no input"] * (len(MEMBERS) - len(submitters[index]))
        (pass_result,) = decode_outcome(read_outcome(simulation, session)).progress.passes
        assert pass_result.session_index == index
    (instance,) = recorder.list_instances(sessions[0].id)
    assert len(instance.parts) == len(sessions)
