"""A certified dealing can be opened after its dealer and two holders cheat and a third loses its disk."""

import pytest

from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from tests.open_bugs.support import MEMBER, create_simulation, wait_for_status
from tests.privacy.test_beyond_fault_bound import RosterOrderAssigner, create_engine_class
from tests.protocol.chain_support import filter_frames


class NoSparesAssigner(RosterOrderAssigner):
    def rank_holders(self):
        return [] if self.roles else super().rank_holders()


def wait_until_decided(simulation):
    """Run until the first member has the manifest of slot 0, so that the opening has not begun."""
    simulation.run_until(lambda: any(node.engine.chain.head.number for node in simulation.nodes), 10, 0.0005)


def lose_only_honest_holder(monkeypatch, copy_count, lost_copy_count=0):
    """Return the session's status after the only honest holder of a block has lost its disk.

    A cheating dealer assigns the block to two accomplices and that holder, whose backup reaches only the
    accomplices and `copy_count` honest holders. The cheaters then stop.
    """
    dealer_class = type("ColludingDealer", (Dealer,), {"assigner_class": NoSparesAssigner})
    simulation = create_simulation(32, cheaters={MEMBER: create_engine_class(dealer_class=dealer_class)})
    *accomplices, holder = simulation.roster.neighbors[MEMBER][:3]
    copy_holders = simulation.roster.neighbors[MEMBER][3:][:copy_count]
    session = FreightSession(simulation)

    def is_dropped(source, destination, name, _):
        return (source, name) == (holder, "RoleBackup") and destination not in (*accomplices, *copy_holders)

    filter_frames(simulation, monkeypatch, is_dropped)
    session.close()
    wait_until_decided(simulation)
    wiped_members = (holder, *copy_holders[:lost_copy_count])
    for member in (MEMBER, *accomplices, *wiped_members):
        simulation.crash(member)
    for member in wiped_members:
        simulation.nodes[member].disk = {}
        simulation.restart(member)
    return wait_for_status(session, simulation.list_live_members()[0])


@pytest.mark.parametrize("copy_count", [0, 1, 5])
def test_session_ends_after_the_only_honest_holder_of_a_block_loses_its_disk(monkeypatch, copy_count):
    assert lose_only_honest_holder(monkeypatch, copy_count).status == "done"


def test_outbound_only_holders_confirm_each_others_backups():
    """The dealer has 5 live holders, of which 3 have no link to each other."""
    simulation = create_simulation(resources=Resources(outbound_only_share=0.25))
    roster = simulation.roster
    outbound_members = {index for index, member in enumerate(roster.members) if member.address is None}
    dealer = next(index for index in range(12) if outbound_members <= set(roster.neighbors[index]))
    session = FreightSession(simulation, dense=True)
    for member in sorted(set(roster.neighbors[dealer]) - outbound_members)[-3:]:
        simulation.crash(member)
    simulation.run_for(10)
    session.close()
    wait_until_decided(simulation)
    live_members = simulation.list_live_members()
    assert dealer in session.list_counted(session.wait_for_result(live_members))
