"""Sessions that an earlier release had closed but not finished when the members upgraded."""

import msgspec
import pytest

from peermean.errors import ConflictError
from peermean.protocol.core.frames import encode
from peermean.protocol.instance.context import get_scratch_prefix
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

MEMBERS = range(12)


def store_released_close(session, version, locked_members=(), lock_value=(0, None)):
    """Stop the members, and write to their disks what that protocol version stored for a closed session."""
    simulation, session_id = session.simulation, bytes.fromhex(session.id)
    consensus_id = session_id if version == 1 else simulation.roster.roster_id[:16] + bytes(7) + b"\1"
    close = (
        {"close_signature": bytes(64)}
        if version == 1
        else {"close": (9, session_id, 0, b"", False, bytes(64), False)}
    )
    for node in simulation.nodes:
        simulation.crash(node.index)
        key = f"unfinished/{session.id}"
        node.disk[key] = encode(msgspec.msgpack.decode(node.disk[key]) | close)
        del node.disk["chain-started"]
        if version == 2:
            batch = {"number": 0, "instance_index": 1, "participants": [(session_id, b"", False)]}
            node.disk["batch/0"] = encode(batch)
        if node.index in locked_members:
            node.disk[f"{get_scratch_prefix(consensus_id)}manifest/certificate"] = b"certificate"
            node.disk[f"{get_scratch_prefix(consensus_id)}manifest/value"] = encode(lock_value)


@pytest.mark.parametrize(("version", "locked_members"), [(1, ()), (2, ()), (2, MEMBERS)])
def test_session_without_a_manifest_finishes_even_without_its_organizer(version, locked_members):
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation)
    store_released_close(session, version, locked_members, lock_value=(0, (3, ())))
    for member in MEMBERS[1:]:
        simulation.restart(member)
    assert session.list_counted(session.wait_for_result(MEMBERS[1:])) == list(MEMBERS[1:])


@pytest.mark.parametrize("version", [1, 2])
def test_session_with_a_final_manifest_never_runs_again_and_blocks_no_later_period(version):
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation)
    store_released_close(session, version, MEMBERS[simulation.roster.quorum - 1 :])
    simulation.nodes[1].disk = {}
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


def test_session_with_a_decided_cancellation_gets_no_result_while_its_organizer_is_away():
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation)
    cancellation = (9, bytes.fromhex(session.id), 0, b"", False, bytes(64), True)
    store_released_close(session, 2, MEMBERS, lock_value=(0, (len(MEMBERS), [cancellation]), b""))
    for member in MEMBERS[1:]:
        simulation.restart(member)
    simulation.run_for(25.0)
    assert {simulation.get_status(member, session.id) for member in MEMBERS[1:]} == {"delayed"}
