"""A status, an exclusion reason and an observation are true."""

import pytest

from peermean.testing.engine_adapter import describe_frame
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_guest_inputs import GUEST, NEIGHBORS
from tests.faults.test_guest_waivers import waive_guest_entries
from tests.open_bugs.support import (
    create_simulation,
    parametrize_trigger,
    require_condition,
    set_commit_latency,
    wait_for_status,
)
from tests.protocol.absence_support import MEMBER_COUNT, create_retry_engine

pytestmark = pytest.mark.dealing_only


@parametrize_trigger("is_organizer_removed", False, True, "a waived input is not dealt as a guest")
def test_member_with_absent_neighbors_is_counted(is_organizer_removed):
    engines = dict.fromkeys(range(MEMBER_COUNT), create_retry_engine())
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=engines)
    session = FreightSession(simulation, dense=True)
    if is_organizer_removed:
        waive_guest_entries(session)
    simulation.partition(NEIGHBORS[:6], set(range(MEMBER_COUNT)) - set(NEIGHBORS[:6]))
    simulation.run_for(10)
    session.close()
    assert GUEST in session.list_counted(session.wait_for_result([0]))


@parametrize_trigger("is_disk_lost", False, True, "a proposer without its disk signs a second composition")
def test_restarted_proposer_is_not_blamed(is_disk_lost):
    simulation = create_simulation()
    sessions = [FreightSession(simulation, number, dense=True) for number in range(2)]
    slot = simulation.nodes[0].engine.chain.head
    proposer = slot.exchange.clock.leader
    require_condition(proposer != 0, "the proposer is the organizer")
    other_members = [member for member in simulation.list_live_members() if member != proposer]
    for member in other_members[1:]:  # The slot stays undecided during the proposer's restart.
        set_commit_latency(simulation, member, 2)
    sessions[0].close()
    simulation.run_until(lambda: slot.exchange.proposals, step_seconds=0.001)
    simulation.crash(proposer)
    if is_disk_lost:
        simulation.nodes[proposer].disk = {}
    sessions[1].close()
    stop_dropping = simulation.drop_frames(  # The closes reach the proposer before its own proposal does.
        lambda _, receiver, data: receiver == proposer and describe_frame(data)[0] == "CompositionProposal"
    )
    simulation.call_later(5, stop_dropping)
    simulation.restart(proposer)
    require_condition(slot.decided is None, "the slot was decided before the restart")
    statuses = [wait_for_status(session, member) for session in sessions for member in other_members]
    require_condition(all(status.status == "done" for status in statuses), "a session is not done")
    assert [observation for status in statuses for observation in status.observations] == []
