"""A session ends while a quorum is live, and no other organizer delays it."""

import pytest

from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import (
    MEMBER,
    create_simulation,
    parametrize_trigger,
    require_condition,
    wait_for_status,
)
from tests.privacy.test_beyond_fault_bound import RosterOrderAssigner, create_engine_class
from tests.protocol.chain_support import filter_frames

pytestmark = pytest.mark.dealing_only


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
