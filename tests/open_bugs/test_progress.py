"""A session ends while a quorum is live, and no other organizer delays it."""

from tests.faults.test_recovery import replace_disk
from tests.open_bugs.support import (
    MEMBER,
    MEMBER_COUNT,
    create_simulation,
    parametrize_trigger,
    wait_for_status,
)
from tests.protocol.test_price_solver import open_linked_session
from tests.upgrade.support import create_stored_session
from tests.upgrade.test_interrupted_sessions import store_released_close


def wait_until_decided(simulation):
    """Run until the first member has the manifest of slot 0, so that the opening has not begun."""
    simulation.run_until(lambda: any(node.engine.chain.head.number for node in simulation.nodes), 10, 0.0005)


def interrupt_by_upgrade(session, absent_members=()):
    """Restart all but `absent_members` on the disks of release 0.2.0 that had begun to open `session`."""
    members = range(MEMBER_COUNT)
    store_released_close(session, version=2, locked_members=members)
    for member in members:
        if member not in absent_members:
            session.simulation.restart(member)


@parametrize_trigger("absent_members", [], [MEMBER], "the refusal needs a denial from every member")
def test_session_interrupted_by_an_upgrade_ends_although_a_member_never_returns(absent_members):
    session = create_stored_session(create_simulation())
    interrupt_by_upgrade(session, absent_members)
    assert wait_for_status(session, timeout_seconds=600).status == "refused"


@parametrize_trigger("lost_disk_count", 4, 5, "the members that abstain leave no quorum for the prices")
def test_linked_prices_are_agreed_after_disks_are_lost_during_the_solve(lost_disk_count):
    simulation = create_simulation()
    for node in simulation.nodes:
        node.solver_seconds = 60
    session = open_linked_session(simulation)
    session.close()
    for member in range(1, 1 + lost_disk_count):
        simulation.run_for(4)
        replace_disk(simulation, member, {})
    assert wait_for_status(session, timeout_seconds=600).status == "done"
