"""A member's data is counted once, across concurrent sessions, restarts and lost disks."""

import pytest

from peermean.errors import ConflictError
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

pytestmark = pytest.mark.dealing_only

MEMBERS = range(10)
MEMBER = 5


@pytest.fixture
def simulation():
    return Simulation(len(MEMBERS), seed=1)


def test_exclusion_releases_the_lock_only_once_it_is_final(simulation):
    session = FreightSession(simulation, 0, dense=True)
    other_session = FreightSession(simulation, 0, submitters=[], dense=True)
    submission = other_session.market.get_submission(MEMBER)
    others = [member for member in MEMBERS if member != MEMBER]
    simulation.partition([MEMBER], others)
    session.close()
    assert session.list_counted(session.wait_for_result(others)) == others
    with pytest.raises(ConflictError, match=session.id):
        simulation.submit(MEMBER, other_session.id, submission)
    simulation.heal()
    simulation.wait_until_final(session.id, [MEMBER])
    simulation.submit(MEMBER, other_session.id, submission)
