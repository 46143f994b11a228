"""A member that lacks the close acknowledges no change to its input that the result then ignores."""

import pytest

from peermean.protocol.core.frames import Close
from peermean.protocol.sessions.announcement import sign_close
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.scenario import FreightSession
from tests.protocol.chain_support import MEMBERS, create_simulation, deliver_frames


@pytest.mark.parametrize(("loses_disk", "restarts_again"), [(False, False), (True, False), (True, True)])
def test_withdrawal_after_the_freeze_is_not_acknowledged(loses_disk, restarts_again):
    simulation = create_simulation()
    session, node = FreightSession(simulation, dense=True), simulation.nodes[5]
    informed_host = node.host if loses_disk else None

    def is_dropped(source, destination, data):
        type_name = describe_frame(data).type_name
        is_uninformed = destination == node.index and node.host is not informed_host
        return type_name == "Certificate" or (type_name == "Close" and is_uninformed)

    stop_dropping = simulation.drop_frames(is_dropped)
    session.close()
    simulation.run_for(0.5)
    if loses_disk:
        node.disk = {}
        simulation.restart(node.index)
        simulation.run_for(3.0)
    paused_members = simulation.roster.neighbors[node.index][:3] if restarts_again else ()
    if restarts_again:  # The disk check then lacks one answer.
        for member in paused_members:
            simulation.pause(member)
        simulation.restart(node.index)
        simulation.run_for(5.0)
    call = simulation.start_withdrawal(node.index, session.id)
    simulation.run_until(lambda: call.has_ended)
    for member in paused_members:
        simulation.resume(member)
    stop_dropping()

    assert not call.is_acknowledged
    assert node.index in session.list_counted(session.wait_for_result(MEMBERS))


def test_backup_from_after_the_close_does_not_revive_an_input_withdrawn_on_an_empty_disk():
    """Only the member has the close when it loses its disk."""
    simulation = create_simulation()
    session, node = FreightSession(simulation, dense=True), simulation.nodes[5]
    stop_dropping = simulation.drop_frames(lambda source, *_: source == node.index)
    deliver_frames(
        simulation, node.index, sign_close(simulation.identities[0], Close(bytes.fromhex(session.id)))
    )
    simulation.run_for(0.1)
    assert simulation.get_status(node.index, session.id) == "running"
    backup, node.disk = node.disk, {}
    simulation.restart(node.index)
    stop_dropping()
    simulation.run_for(0.5)
    simulation.withdraw(node.index, session.id)
    node.disk = backup
    simulation.restart(node.index)

    assert node.index not in session.list_counted(session.wait_for_result(MEMBERS))
