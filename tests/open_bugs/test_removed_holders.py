"""A member whose neighbors are all up can free a period, although other members have left for good."""

import pytest

from peermean.testing.scenario import FreightSession
from tests.faults.test_guest_inputs import GUEST, NEIGHBORS, withdraw_input
from tests.open_bugs.support import create_simulation, parametrize_trigger
from tests.protocol.absence_support import MEMBER_COUNT, ROSTER

pytestmark = pytest.mark.dealing_only


@parametrize_trigger("absent_count", 2, 3, "the guest check needs all but 2 holders at each parent")
def test_withdrawal_after_a_restart_is_acknowledged_without_the_holders_that_have_left(absent_count):
    simulation = create_simulation(MEMBER_COUNT)
    session = FreightSession(simulation, dense=True)
    for holder in sorted(set(ROSTER.neighbors[NEIGHBORS[0]]) - {GUEST, *NEIGHBORS})[:absent_count]:
        simulation.crash(holder)
    simulation.run_for(5)
    simulation.restart(GUEST)
    acknowledgements = withdraw_input(session)
    simulation.run_for(30)
    assert acknowledgements
