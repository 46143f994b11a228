"""What a member may do while a session's cancellation or result lacks a quorum."""

from functools import partial

import pytest
from msgspec.structs import replace

from peermean.errors import ConflictError
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.faults.test_stale_inputs import change_input
from tests.open_bugs.support import parametrize_trigger

pytestmark = pytest.mark.dealing_only

MEMBER = 5
MEMBERS = range(12)
ABSENT_MEMBERS = range(7, 12)


def call_owner(session, member, method_name):
    node = session.simulation.nodes[member]
    node.execute(node.host, partial(getattr(node.engine.owner, method_name), session.id))


def cancel_without_quorum(is_closed, has_witnesses=False):
    """Return the cancelled session, and a function that submits to a second one of its period."""
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True)
    second_id = simulation.announce(replace(session.spec, grace_seconds=1))
    simulation.run_for(5)
    others = sorted(set(MEMBERS) - {0, MEMBER}, key=lambda item: item in simulation.roster.neighbors[MEMBER])
    for member in others[: len(ABSENT_MEMBERS)] if has_witnesses else ABSENT_MEMBERS:
        simulation.pause(member)
    if is_closed:
        session.close()
        simulation.run_for(5)
    call_owner(session, 0, "cancel_session")
    simulation.run_for(30)
    assert simulation.nodes[MEMBER].engine.owner.get_status(session.id).is_cancellation_pending
    return session, partial(simulation.submit, MEMBER, second_id, session.market.get_submission(MEMBER))


@parametrize_trigger("is_closed", False, True, "the absent members may have counted the dealing")
def test_withdrawal_frees_the_period_of_a_pending_cancellation(is_closed):
    session, submit_to_second = cancel_without_quorum(is_closed, has_witnesses=True)
    with pytest.raises(ConflictError, match="already have a submission"):
        submit_to_second()
    errors = []
    try:
        acknowledgements = change_input(session, None)
        session.simulation.run_until(lambda: acknowledgements, 1, step_seconds=0.001)
        submit_to_second()
    except ConflictError as error:
        errors.append(error)
    assert errors == []


@pytest.mark.parametrize("has_lost_input", [False, True])
def test_old_disk_is_never_marked_as_closed_without_input(has_lost_input):
    """The disk is from before the submission, and its check lacks the paused neighbors."""
    simulation = Simulation(len(MEMBERS), seed=1)
    session = FreightSession(simulation, dense=True, submitters=[item for item in MEMBERS if item != MEMBER])
    simulation.run_for(5)
    old_disk = dict(simulation.nodes[MEMBER].disk)
    if has_lost_input:
        simulation.submit(MEMBER, session.id, session.market.get_submission(MEMBER))
    for member in ABSENT_MEMBERS:
        simulation.pause(member)
    session.close()
    simulation.run_for(5)
    replace_disk(simulation, MEMBER, old_disk if has_lost_input else dict(simulation.nodes[MEMBER].disk))
    simulation.run_for(200)
    record = simulation.nodes[MEMBER].engine.lifecycle.registry.unfinished[bytes.fromhex(session.id)]
    assert not record.has_input
    assert record.is_closed_without_input != has_lost_input
