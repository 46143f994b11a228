"""A member that lacks the close acknowledges no change to its input that the result then ignores."""

import contextlib

import pytest

from peermean.errors import ConflictError, UnavailableError
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.scenario import FreightSession
from tests.protocol.chain_support import MEMBERS, create_simulation

pytestmark = pytest.mark.dealing_only


@pytest.mark.parametrize(("loses_disk", "restarts_again"), [(False, False), (True, False), (True, True)])
def test_acknowledged_withdrawal_is_not_counted(loses_disk, restarts_again):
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
    is_withdrawn = False
    with contextlib.suppress(ConflictError, UnavailableError):
        node.engine.owner.withdraw_input(session.id)
        is_withdrawn = True
    for member in paused_members:
        simulation.resume(member)
    stop_dropping()

    assert (node.index in session.list_counted(session.wait_for_result(MEMBERS))) != is_withdrawn


def test_backup_from_after_the_close_does_not_revive_an_input_withdrawn_on_an_empty_disk():
    simulation = create_simulation()
    session, node = FreightSession(simulation, dense=True), simulation.nodes[5]
    first_host = node.host

    def is_dropped(source, destination, data):
        type_name = describe_frame(data).type_name
        return type_name == "CompositionProposal" or (type_name == "Close" and node.host is not first_host)

    stop_dropping = simulation.drop_frames(is_dropped)
    session.close()
    simulation.run_for(0.1)
    backup, node.disk = node.disk, {}
    simulation.restart(node.index)
    simulation.run_for(0.5)
    node.engine.owner.withdraw_input(session.id)
    simulation.run_for(0.1)
    node.disk = backup
    simulation.restart(node.index)
    stop_dropping()

    assert node.index not in session.list_counted(session.wait_for_result(MEMBERS))
