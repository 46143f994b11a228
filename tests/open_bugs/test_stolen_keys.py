"""What a thief can do with the keys, store or link of others."""

from peermean.protocol.entry import frames
from peermean.testing.entry_network import EntryNetwork
from tests.open_bugs.support import parametrize_trigger
from tests.privacy.recording import Observer, Recording
from tests.privacy.support import VICTIM, is_input_revealed
from tests.protocol.entry.support import OWNER, list_issuers, open_ready_session, record_type
from tests.protocol.entry.test_prekeys import MEMBER_COUNT, get_bundles, select_holder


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


@parametrize_trigger("delay_seconds", 0, 5, "the next issuer takes over from a slow one")
def test_slowed_link_does_not_select_another_issuer(delay_seconds):
    network = EntryNetwork(20)
    session_id, issuer = open_ready_session(network), list_issuers(network, OWNER)[0]
    requests = record_type(network, OWNER, frames.MaskRequest)
    network.simulation.delay_frames(lambda *frame: frame[:2] == (issuer, OWNER), delay_seconds)
    network.check_committed(network.submit_input(OWNER, session_id))
    assert {peer for peer, _ in requests} == {issuer}
