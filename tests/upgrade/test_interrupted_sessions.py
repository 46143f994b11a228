"""Sessions that release 0.1.0 had closed but not finished when the members upgraded."""

import pytest

from peermean.errors import ConflictError
from peermean.protocol.core.frames import encode
from peermean.protocol.instance.context import get_scratch_prefix
from peermean.protocol.sessions.registry import Registry
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBERS = range(12)


def store_version1_close(session, has_final_manifest):
    """Stop the members, and write to their disks what release 0.1.0 stored for a closed session."""
    simulation, session_id = session.simulation, bytes.fromhex(session.id)
    for node in simulation.nodes:
        record = Registry(simulation.roster, node.host).unfinished[session_id]
        record.close_signature = bytes(64)
        simulation.crash(node.index)
        node.disk[f"unfinished/{session.id}"] = encode(record)
        if has_final_manifest:
            node.disk[f"{get_scratch_prefix(session_id)}manifest/certificate"] = b"certificate"


def test_session_without_a_final_manifest_finishes_once_its_organizer_is_upgraded():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation)
    store_version1_close(session, has_final_manifest=False)
    for member in MEMBERS[1:]:
        simulation.restart(member)
    simulation.run_for(5.0)
    status = simulation.nodes[1].engine.owner.get_status(session.id)
    assert status.status == "delayed"
    assert "its organizer's upgraded node" in status.reason
    simulation.restart(session.organizer)
    assert session.list_counted(session.wait_for_result(MEMBERS)) == list(MEMBERS)


def test_session_with_a_final_manifest_never_runs_again_and_blocks_no_later_period():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation)
    store_version1_close(session, has_final_manifest=True)
    for member in MEMBERS:
        simulation.restart(member)
    later_session = FreightSession(simulation, number=1)
    later_session.close()
    later_session.wait_for_result(MEMBERS)
    simulation.run_for(10.0)
    for node in simulation.nodes:
        status = node.engine.owner.get_status(session.id)
        assert status.status == "delayed"
        assert "must announce another period" in status.reason
    with pytest.raises(ConflictError, match="cannot be cancelled"):
        simulation.nodes[session.organizer].engine.owner.cancel_session(session.id)
