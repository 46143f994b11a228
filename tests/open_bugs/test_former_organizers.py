"""An organizer can still add sessions to a sealed chain, and block a period with one that it leaves open."""

from peermean.protocol.chain.amendment_rules import AmendmentRules
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.amendments.support import MEMBERS, NEW_POLICY, Network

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


@parametrize_trigger("repeat_count", 1, 2, "a deferral stays until the deferred session ends")
def test_open_session_of_a_rival_blocks_no_later_period(repeat_count, monkeypatch):
    """The real limit needs 256 open sessions of the rival, and 4 later ones of their periods."""
    monkeypatch.setattr(f"{AmendmentRules.__module__}.MAX_DEFERRAL_COUNT", 2)
    network = Network()
    network.announce_session("1", ORGANIZER)
    network.amend_roster(policy=NEW_POLICY)
    for index in range(repeat_count):
        empty_id = network.announce_session("1", ORGANIZER, closes_at=2e9 + index)
        network.close_session(empty_id, ORGANIZER)
        network.wait_until_ended(empty_id, MEMBERS)
    network.submit_inputs(session_id := network.announce_session("1"))
    network.close_session(session_id)
    network.run_for(30)
    assert network.find_status(0, session_id).is_final
