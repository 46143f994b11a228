"""An expelled organizer can still add sessions to a retired chain, through a cheating member."""

from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.amendments.support import MEMBERS, Network

ORGANIZER = 1


@parametrize_trigger("relay_count", 0, 1, "an honest member that has just returned relays them likewise")
def test_cheater_relays_no_session_of_an_expelled_organizer(relay_count):
    network = Network()
    network.partition([ORGANIZER], MEMBERS)
    network.propose_changes(expelled=[network.get_name(ORGANIZER)])
    network.wait_for_version(2, [0])
    network.run_for(30)
    engine = network.get_member(0).engines[0]
    require_condition(engine.is_retired, "the chain has not retired")
    for member in network.roster.neighbors[ORGANIZER][-1:] * relay_count:
        network.get_member(member).engines[0].lifecycle.catch_up._is_barred = lambda organizer: False
    network.start_announcement("1", ORGANIZER)
    network.heal()
    network.run_for(10)
    assert not engine.lifecycle.registry.list_records()
