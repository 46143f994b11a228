"""A session ends while a quorum is live, and no other organizer delays it."""

from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.testing.scenario import FreightSession
from tests.faults.test_recovery import replace_disk
from tests.open_bugs.support import (
    MEMBER,
    MEMBER_COUNT,
    create_simulation,
    parametrize_trigger,
    require_condition,
    wait_for_status,
)
from tests.privacy.test_beyond_fault_bound import RosterOrderAssigner, create_engine_class
from tests.protocol.chain_support import filter_frames
from tests.protocol.test_price_solver import open_linked_session
from tests.upgrade.support import create_stored_session
from tests.upgrade.test_interrupted_sessions import store_released_close


def wait_until_decided(simulation):
    """Run until the first member has the manifest of slot 0, so that the opening has not begun."""
    simulation.run_until(lambda: any(node.engine.chain.head.number for node in simulation.nodes), 10, 0.0005)


@parametrize_trigger("holder_count", 0, 7, "the batch waits for the counted member or its holders")
def test_session_ends_without_a_counted_member_and_its_holders(holder_count):
    simulation = create_simulation(32)
    session = FreightSession(simulation)
    paused_members = [MEMBER, *sorted(simulation.roster.neighbors[MEMBER], reverse=True)[:holder_count]]
    require_condition(32 - len(paused_members) >= simulation.roster.quorum, "no quorum is live")
    session.close()
    wait_until_decided(simulation)
    for member in paused_members:
        simulation.pause(member)
    assert wait_for_status(session).status == "done"


class NoSparesAssigner(RosterOrderAssigner):
    def rank_holders(self):
        return [] if self.roles else super().rank_holders()


@parametrize_trigger("is_backup_lost", False, True, "the only honest copy of a block is lost for good")
def test_session_ends_after_the_only_honest_holder_of_a_block_loses_its_disk(monkeypatch, is_backup_lost):
    """A cheating dealer assigns the block to two accomplices and that holder. The cheaters then stop."""
    dealer_class = type("ColludingDealer", (Dealer,), {"assigner_class": NoSparesAssigner})
    simulation = create_simulation(32, cheaters={MEMBER: create_engine_class(dealer_class=dealer_class)})
    *accomplices, holder = simulation.roster.neighbors[MEMBER][:3]
    session = FreightSession(simulation)
    if is_backup_lost:
        filter_frames(
            simulation, monkeypatch, lambda source, _, name, __: (source, name) == (holder, "RoleBackup")
        )
    session.close()
    wait_until_decided(simulation)
    for member in (MEMBER, *accomplices, holder):
        simulation.crash(member)
    simulation.nodes[holder].disk = {}
    simulation.restart(holder)
    assert wait_for_status(session, simulation.list_live_members()[0]).is_final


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
