"""Holders' prekeys: their flood, rotation and deletion, lost disks, and cheating holders and dealers."""

from dataclasses import replace as replace_field

import pytest
from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.key_exchange import ExchangeKey
from peermean.crypto.sharing.prekeys import PREKEY_COUNT, Prekey, PrekeyBundle, list_last_slots
from peermean.protocol.entry import frames
from peermean.protocol.entry.header import SharingId
from peermean.protocol.entry.prekey_directory import (
    MAX_UPDATES_PER_WINDOW,
    REVOCATION_DELAY_SECONDS,
    WINDOW_SECONDS,
    PrekeyNotice,
    PrekeyQuery,
)
from peermean.protocol.entry.prekey_store import (
    ROTATION_SECONDS,
    ROTATION_SLOT_COUNT,
    SECRET_PREFIX,
    ChainPosition,
    PrekeyStore,
)
from peermean.protocol.register.attempts import WriteResult
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import (
    OWNER,
    alter_type,
    drop_type,
    list_issuers,
    list_reasons,
    open_ready_session,
    record_type,
)

MEMBER_COUNT = 20
DELETION_SECONDS = 80


def get_bundles(network, member):
    return network.get_component(member).context.prekey_directory.bundles


def list_last_slots_on_disk(network, member):
    disk = network.simulation.nodes[member].disk
    return sorted(int(key.split("/")[-2]) for key in disk if key.startswith(SECRET_PREFIX))


def select_holder(network):
    """Return a holder of the owner's home shard that deals neither sharing."""
    holders = network.assignment.get_home_shard(OWNER).share_indexes
    return next(holder for holder in holders if holder not in (OWNER, list_issuers(network)[0]))


def sign_bundle(network, bundle, signer=None):
    identity = network.simulation.identities[bundle.holder if signer is None else signer]
    return replace(bundle, signature=identity.sign(bundle.compute_statement(network.roster.roster_id)))


def send_bundles(network, sender, recipient, *bundles):
    network.run_on_member(sender, lambda entry: entry.services.send_frame(recipient, PrekeyNotice(bundles)))


def has_input_share(network, holder, session_id):
    sharing_id = SharingId(network.find_committed_version(OWNER, session_id).digest, Role.INPUT)
    return network.get_component(holder).shares.read_shares(session_id, sharing_id) is not None


def set_position(network, member, head_slot_number, oldest_slot_number):
    position = ChainPosition(head_slot_number, oldest_slot_number)
    network.get_component(member).context.prekey_store.get_chain_position = lambda: position


def replace_disk(network, member, disk):
    network.simulation.crash(member)
    network.simulation.nodes[member].disk = dict(disk)
    network.simulation.restart(member)


@pytest.mark.parametrize("slot_number", [0, 3, 4, 255, 10**6 + 1])
def test_selected_prekey_expires_in_proportion_to_the_bundles_age(slot_number):
    last_slots = list_last_slots(slot_number)
    assert last_slots == sorted(set(last_slots))
    for age in (0, 1, 2, 7, 100, 5000, 4**9):
        last_slot = min(item for item in last_slots if item >= slot_number + age)
        assert last_slot - slot_number <= max(8 * age, 1)


def test_dealers_use_prekeys_without_a_further_frame():
    network = EntryNetwork(MEMBER_COUNT)
    session_id = open_ready_session(network)
    sent = [record_type(network, member, (PrekeyQuery, PrekeyNotice)) for member in range(MEMBER_COUNT)]
    shares = record_type(network, OWNER, frames.Share)
    network.check_committed(network.submit_input(OWNER, session_id))
    network.simulation.run_for(30)
    assert shares
    assert all(offset.prekey for _, share in shares for offset in share.offsets.values())
    assert not any(sent)
    assert network.sum_counter("entry_missing_prekeys") == 0


def test_absent_holder_gets_its_share_although_everybody_has_restarted():
    network = EntryNetwork(MEMBER_COUNT)
    holder, simulation = select_holder(network), network.simulation
    simulation.run_for(1)
    simulation.crash(holder)
    for member in simulation.list_live_members():
        simulation.restart(member)
    simulation.run_for(5)
    session_id = network.open_session(simulation.list_live_members())
    request = network.submit_input(OWNER, session_id)
    network.wait_for_results([request])
    assert network.sum_counter("entry_missing_prekeys") == 0
    simulation.restart(holder)
    simulation.run_until(lambda: has_input_share(network, holder, session_id))


def test_holder_without_a_bundle_gets_its_share_under_its_roster_key():
    network = EntryNetwork(MEMBER_COUNT)
    session_id, holder = open_ready_session(network), select_holder(network)
    del get_bundles(network, OWNER)[holder]
    alter_type(network, OWNER, frames.Share, lambda peer, frame: None if peer == holder else frame)
    network.check_committed(network.submit_input(OWNER, session_id))
    network.simulation.run_until(lambda: has_input_share(network, holder, session_id))
    assert network.sum_counter("entry_missing_prekeys") == 1


def test_dealer_without_bundles_waits_and_learns_them_with_one_request():
    network = EntryNetwork(MEMBER_COUNT)
    session_id, expected = open_ready_session(network), dict(get_bundles(network, OWNER))
    get_bundles(network, OWNER).clear()
    shares, request = record_type(network, OWNER, frames.Share), network.submit_input(OWNER, session_id)
    network.simulation.run_for(5)
    assert not shares
    stranger = min(set(range(MEMBER_COUNT)) - {OWNER, *network.roster.neighbors[OWNER]})
    network.run_on_member(OWNER, lambda entry: entry.services.send_frame(stranger, PrekeyQuery()))
    network.check_committed(request)
    assert get_bundles(network, OWNER) == expected
    assert network.sum_counter("entry_missing_prekeys") == 0


def test_two_neighbors_cannot_make_an_empty_disk_deal_under_roster_keys():
    """They omit one holder's bundle, and the other neighbors' answers are late."""
    network = EntryNetwork(MEMBER_COUNT)
    simulation, holder, neighbors = (
        network.simulation,
        select_holder(network),
        network.roster.neighbors[OWNER],
    )
    simulation.run_for(1)

    def omit_holder(peer, notice):
        return replace(notice, bundles=tuple(item for item in notice.bundles if item.holder != holder))

    for index, neighbor in enumerate(neighbors):
        alter_type(network, neighbor, PrekeyNotice, omit_holder if index < 2 else lambda *_: None)
    replace_disk(network, OWNER, {})
    simulation.run_for(3)
    network.submit_input(OWNER, network.open_session())
    simulation.run_for(5)
    assert get_bundles(network, OWNER).keys() == get_bundles(network, holder).keys() - {holder}
    assert network.sum_counter("entry_missing_prekeys") == 0


def test_prekey_stays_until_its_sessions_end_and_bundles_rotate_hourly():
    network = EntryNetwork(9)
    holder, simulation = select_holder(network), network.simulation
    set_position(network, holder, 9, 1)
    simulation.run_for(DELETION_SECONDS)
    assert list_last_slots_on_disk(network, holder) == list_last_slots(0)
    set_position(network, holder, 9, 9)
    simulation.run_for(DELETION_SECONDS)
    assert list_last_slots_on_disk(network, holder) == list_last_slots(0)[2:]
    assert get_bundles(network, OWNER)[holder].slot_number == 0
    network.get_component(holder).context.prekey_store._publication.unix_seconds -= ROTATION_SECONDS
    simulation.run_for(15)
    assert get_bundles(network, OWNER)[holder].slot_number == 9
    set_position(network, holder, 9 + ROTATION_SLOT_COUNT, 9)
    simulation.run_for(15)
    assert get_bundles(network, OWNER)[holder].slot_number == 9 + ROTATION_SLOT_COUNT
    assert network.sum_counter("entry_prekey_revocations") == 0


@pytest.mark.parametrize("disk_state", ["empty", "empty with an early clock", "old", "backup"])
def test_holder_revokes_lost_prekeys_and_holds_the_next_session(disk_state, monkeypatch):
    network = EntryNetwork(MEMBER_COUNT)
    holder, simulation = select_holder(network), network.simulation
    simulation.run_for(1)
    disk = dict(simulation.nodes[holder].disk)
    if disk_state == "old":
        set_position(network, holder, ROTATION_SLOT_COUNT, 0)
        simulation.run_for(15)
    elif disk_state == "backup":
        disk = {key: value for key, value in disk.items() if not key.startswith(SECRET_PREFIX)}
    else:
        disk = {}
    if "clock" in disk_state:
        monkeypatch.setattr(type(simulation.nodes[holder].host), "get_unix_seconds", lambda _: 0.0)
    lost = get_bundles(network, OWNER)[holder]
    replace_disk(network, holder, disk)
    simulation.run_for(3)
    assert get_bundles(network, OWNER)[holder].generation > lost.generation
    assert get_bundles(network, holder) == get_bundles(network, OWNER)
    session_id = open_ready_session(network)
    network.check_committed(network.submit_input(OWNER, session_id))
    simulation.run_until(lambda: has_input_share(network, holder, session_id))


@pytest.mark.parametrize(
    ("attack", "reason"),
    [
        ("own key", "no bundle has"),
        ("expired key", "no bundle has"),
        ("forged bundle", "lacks the signature"),
        ("revoked bundle", "revoked"),
        ("bundle revoked after the admission", None),
        ("superseded bundle", None),
    ],
)
def test_verifiers_accept_only_a_prekey_that_its_holder_keeps(attack, reason):
    """Otherwise the holder could not derive its share. A dealing that precedes a revocation stays valid."""
    network = EntryNetwork(MEMBER_COUNT)
    holder, simulation = select_holder(network), network.simulation
    for _ in range(2):  # The first prekey of a bundle covers the slots 0 and 1.
        session_id = open_ready_session(network)
    bundle, false_key = get_bundles(network, OWNER)[holder], ExchangeKey(bytes(32)).public_key
    prekey = {
        "own key": Prekey(false_key, bundle),
        "expired key": Prekey(bundle.select_key(0), bundle),
        "forged bundle": Prekey(
            false_key, sign_bundle(network, replace(bundle, public_keys=false_key * PREKEY_COUNT), OWNER)
        ),
    }.get(attack, Prekey(bundle.select_key(2), bundle))
    if "revoked" in attack:
        for member in range(MEMBER_COUNT):
            set_position(network, member, 3 if "after" in attack else 2, 0)
        replace_disk(network, holder, {})
    elif attack == "superseded bundle":
        set_position(network, holder, ROTATION_SLOT_COUNT, 2)
    simulation.run_for(REVOCATION_DELAY_SECONDS + 15 if "bundle" in attack else 0)
    context = network.get_component(OWNER).context
    create_context = context.create_dealer_context

    def create_false_context(scope, role):
        honest = create_context(scope, role)
        indexes = context.get_shard(scope, role).share_indexes.get(holder, ())
        return replace_field(honest, prekeys=honest.prekeys | dict.fromkeys(indexes, prekey))

    context.create_dealer_context = create_false_context
    alter_type(network, OWNER, frames.Share, lambda peer, frame: None if peer == holder else frame)
    request = network.submit_input(OWNER, session_id)
    if reason is None:
        network.check_committed(request)
        simulation.run_until(lambda: "revoked" in attack or has_input_share(network, holder, session_id))
    else:
        simulation.run_for(5)
        assert WriteResult.COMMITTED not in request.results
        assert network.find_committed_version(OWNER, session_id).number == 0
        assert any(reason in item for item in list_reasons(network))


@pytest.mark.parametrize(
    "key", [bytes(32), b"\xff" * 32, None], ids=["small order", "non-canonical", "copied"]
)
def test_holder_with_two_false_bundles_delays_and_frames_nobody(key):
    """The dealer and the verifiers know different bundles, and the cheater gives no receipt."""
    network = EntryNetwork(MEMBER_COUNT)
    session_id, cheater = open_ready_session(network), select_holder(network)
    bundles = get_bundles(network, OWNER)
    keys = key * PREKEY_COUNT if key else bundles[OWNER].public_keys
    for member in range(MEMBER_COUNT):
        generation = bundles[cheater].generation + (1 if member == OWNER else 2)
        bundle = sign_bundle(network, PrekeyBundle(cheater, generation, 0, keys))
        get_bundles(network, member)[cheater] = bundle
    drop_type(network, cheater, frames.Receipt)
    network.check_committed(network.submit_input(OWNER, session_id))
    assert network.get_component(OWNER).services.counters["entry_attempts"] == 1
    assert network.sum_counter("entry_false_shares") == 0


def test_neighbors_can_neither_forge_nor_flood_bundles():
    network = EntryNetwork(MEMBER_COUNT)
    simulation, cheater = network.simulation, select_holder(network)
    simulation.run_for(WINDOW_SECONDS + 2)
    neighbor, expected = network.roster.neighbors[cheater][0], dict(get_bundles(network, OWNER))
    forged = replace(expected[OWNER], generation=expected[OWNER].generation + 1)
    for bundle in (sign_bundle(network, forged, cheater), replace(forged, holder=-1)):
        send_bundles(network, cheater, neighbor, bundle)
    simulation.run_for(0.1)
    assert get_bundles(network, neighbor) == expected
    assert simulation.nodes[neighbor].engine.counters["protocol_violations"] == 2
    network.get_component(cheater).context.prekey_directory.own_bundle_listeners.clear()
    forwarded = record_type(network, neighbor, PrekeyNotice)
    for slot_number in range(1, 100):
        bundle = sign_bundle(network, replace(expected[cheater], slot_number=slot_number))
        send_bundles(network, cheater, neighbor, bundle)
        simulation.run_for(0.02)
    simulation.run_for(3 * WINDOW_SECONDS)
    assert len(forwarded) <= 8 * (MAX_UPDATES_PER_WINDOW + 1)
    assert {get_bundles(network, member)[cheater] for member in range(MEMBER_COUNT) if member != cheater} == {
        bundle
    }


def test_replaced_key_on_the_same_disk_deletes_prekeys_but_signs_no_bundle():
    """The session's roster version lists the previous key, so that bundle would be invalid."""
    network = EntryNetwork(9)
    network.simulation.run_for(1)
    context, expected = network.get_component(OWNER).context, get_bundles(network, OWNER)[OWNER]
    identity = context.services.identity.generate_successor()
    context.prekey_store = PrekeyStore(
        replace_field(context.services, identity=identity), context.prekey_directory
    )
    set_position(network, OWNER, ROTATION_SLOT_COUNT, 2)
    network.simulation.run_for(DELETION_SECONDS)
    assert get_bundles(network, OWNER)[OWNER] == expected
    assert list_last_slots_on_disk(network, OWNER) == list_last_slots(0)[1:]
