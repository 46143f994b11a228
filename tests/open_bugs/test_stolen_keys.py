"""What a thief can do with a replaced key, and with the keys of others."""

from peermean.testing.entry_network import EntryNetwork
from tests.open_bugs.support import parametrize_trigger
from tests.privacy.recording import Observer, Recording
from tests.privacy.support import VICTIM, is_input_revealed
from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_replaced_keys import change_key
from tests.protocol.entry.support import OWNER, open_ready_session
from tests.protocol.entry.test_prekeys import MEMBER_COUNT, get_bundles, select_holder

ORGANIZER = 0


@parametrize_trigger("relays", [], [5], "the key's signatures stay valid in the sessions of older versions")
def test_replaced_key_of_an_organizer_closes_no_session(relays):
    network = Network()
    network.submit_inputs(session_id := network.announce_session("1"))
    stolen_identity, stolen_disk = network.identities[ORGANIZER], dict(network.nodes[ORGANIZER].disk)
    change_key(network, ORGANIZER, is_rotation=False)
    for member in relays:  # A cheater that takes the frames of the replaced key, and spreads its close.
        network.get_member(member)._admits_key = lambda identity: True
    network.crash(ORGANIZER)
    network.identities[ORGANIZER], network.nodes[ORGANIZER].disk = stolen_identity, stolen_disk
    network.roster_directories[ORGANIZER] = [network.roster]
    network.restart(ORGANIZER)
    network.run_for(10)
    network.close_session(session_id)
    network.run_for(30)
    assert {network.find_status(member, session_id).status for member in MEMBERS[1:]} == {"open"}


@parametrize_trigger("key_count", 2, 3, "among 9 members, 3 hold enough share indexes of every shard")
def test_few_keys_of_a_small_alliance_expose_no_input(monkeypatch, key_count):
    recording = Recording(monkeypatch, 9)
    recording.finish_session(session := recording.open_session(dense=True))
    coalition = set(range(VICTIM + 1, VICTIM + 1 + key_count))
    assert not is_input_revealed(Observer(recording, coalition), session)


@parametrize_trigger(
    "has_prekey", True, False, "a holder without a prekey gets its shares under its roster key"
)
def test_no_share_depends_on_a_long_term_key(has_prekey):
    network = EntryNetwork(MEMBER_COUNT)
    session_id = open_ready_session(network)
    if not has_prekey:
        del get_bundles(network, OWNER)[select_holder(network)]
    network.check_committed(network.submit_input(OWNER, session_id))
    assert network.sum_counter("entry_missing_prekeys") == 0
