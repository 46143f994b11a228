"""A member keeps an unconfirmed correction that its own guest entry has contributed."""

import pytest

from peermean.testing.dealing_fault_run import DealingFaultRun as FaultRun
from peermean.testing.engine_adapter import describe_frame
from peermean.testing.fault_run import RunOptions
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.faults.test_guest_inputs import GUEST, NEIGHBORS, lose_guest_dealing
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.absence_support import MEMBER_COUNT, create_retry_engine

pytestmark = pytest.mark.dealing_only


def submit_correction(session, submission):
    """The returned list gets an item once the correction is acknowledged."""
    node, acknowledgements = session.simulation.nodes[GUEST], []

    def send_request():
        node.engine.owner.submit_input(session.id, submission, allow_repeat=False)
        node.engine.owner.call_when_input_witnessed(session.id, lambda: acknowledgements.append(True))

    session.simulation.run_until(lambda: node.engine.owner.accepts_submissions)
    node.execute(node.host, send_request)
    return acknowledgements


@parametrize_trigger("is_restarted", False, True, "only the process that has dealt recognizes its entry")
def test_counted_correction_is_kept_without_answers_of_the_holders(is_restarted):
    engines = dict.fromkeys(range(MEMBER_COUNT), create_retry_engine())
    simulation = Simulation(MEMBER_COUNT, seed=1, cheaters=engines)
    session, node = FreightSession(simulation, dense=True), simulation.nodes[GUEST]
    simulation.drop_frames(lambda _source, _destination, data: describe_frame(data).type_name == "HeadAnswer")
    simulation.restart(GUEST)
    acknowledgements = submit_correction(session, session.market.get_submission(GUEST))
    for member in NEIGHBORS[:4]:
        simulation.crash(member)
    simulation.run_for(10)
    require_condition(not acknowledgements, "the correction is acknowledged before the close")
    session.close()
    simulation.run_until(lambda: node.engine.chain.head.number, step_seconds=0.001)
    if is_restarted:
        simulation.restart(GUEST)
    require_condition(GUEST in session.list_counted(session.wait_for_result([GUEST])), "GUEST is excluded")
    assert node.engine.owner.get_status(session.id).has_input


@pytest.mark.parametrize("is_disk_empty", [False, True])
def test_correction_is_discarded_if_an_earlier_process_has_dealt_the_entry(is_disk_empty):
    session, _, _ = lose_guest_dealing(is_disk_empty)
    simulation = session.simulation
    acknowledgements = submit_correction(session, session.market.get_submission(0))
    simulation.heal()
    simulation.wait_until_final(session.id, [GUEST])
    simulation.run_for(2)
    assert not acknowledgements
    assert not simulation.nodes[GUEST].engine.owner.get_status(session.id).has_input


def test_promises_hold_if_holders_pause_from_a_correction_until_the_result():
    assert FaultRun(4300575, RunOptions(40, absent_share=0.25)).run().violations == []
