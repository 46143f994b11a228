"""The reset of a damaged store keeps a readable copy of each submission, which may be out of date."""

from peermean.protocol.engine.status import UNKNOWN_INPUT_REASON
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import DAMAGED_VALUE
from peermean.testing.simulator import Simulation
from tests.faults.test_recovery import replace_disk
from tests.protocol.engine.support import MEMBER, MEMBER_COUNT


def test_replaced_submission_on_an_old_and_damaged_disk_is_not_shown_as_committed():
    simulation = Simulation(MEMBER_COUNT, seed=1)
    session, node = FreightSession(simulation, dense=True), simulation.nodes[MEMBER]
    simulation.run_for(1)
    old_disk, correction = dict(node.disk), session.market.get_submission(MEMBER + 1)
    simulation.submit(MEMBER, session.id, correction)
    replace_disk(simulation, MEMBER, old_disk | {"announcement/0/0": DAMAGED_VALUE})
    simulation.run_for(20)
    owner = node.engine.owner
    assert owner.get_submission(session.id).to_bytes() == session.market.get_submission(MEMBER).to_bytes()
    status = owner.get_status(session.id)
    assert (status.input_state, status.reason) == ("pending", UNKNOWN_INPUT_REASON)

    simulation.submit(MEMBER, session.id, correction)
    assert owner.get_status(session.id).input_state == "committed"
