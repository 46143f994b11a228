"""An organizer can still add sessions to a sealed chain."""

from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.amendments.support import MEMBERS, Network

ORGANIZER = 1


@parametrize_trigger("announcement_count", 0, 10, "every member stores them, and a slot refuses them")
def test_expelled_organizer_adds_nothing_to_a_retired_chain(announcement_count):
    network = Network()
    network.partition([ORGANIZER], MEMBERS)
    network.propose_changes(expelled=[network.get_name(ORGANIZER)])
    network.wait_for_version(2, [0])
    network.run_for(30)
    engine = network.get_member(5).engines[0]
    require_condition(engine.is_retired, "the chain has not retired")
    for index in range(announcement_count):
        network.start_announcement(f"period-{index}", ORGANIZER)
    network.heal()
    network.run_for(10)
    assert not engine.lifecycle.registry.list_records()
