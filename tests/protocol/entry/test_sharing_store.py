"""One stored value per sharing, whose parts are erased with the keys of their sessions."""

from peermean.crypto.field import encode_vector
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.opening import sum_shares
from peermean.protocol.entry import frames
from peermean.protocol.entry.expected_summands import LANE_MASK_COUNT
from peermean.protocol.entry.header import SharingId
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, drop_type, open_ready_session


def store_batch():
    """Return the network, a holder, the two sessions of one entry, and that entry's sharing."""
    network = EntryNetwork(9, lane_count=40)
    session_ids = network.open_session(), network.open_session()
    network.check_committed(*(network.submit_input(OWNER, session_id) for session_id in session_ids))
    network.simulation.run_for(2)
    sharing_id = SharingId(network.find_committed_version(OWNER, session_ids[0]).digest, Role.INPUT)
    return network, network.assignment.get_home_shard(OWNER).holders[0], session_ids, sharing_id


def read_encoded_shares(network, holder, session_id, sharing_id):
    shares = network.get_component(holder).shares.read_shares(session_id, sharing_id)
    return shares and {index: encode_vector(share) for index, share in shares.items()}


def test_finished_session_leaves_neither_its_key_nor_a_plain_share_on_the_disk():
    network, holder, (first_id, second_id), sharing_id = store_batch()
    disk = network.simulation.nodes[holder].disk
    secrets = [
        disk[f"entry/shares/key/{first_id.hex()}"],
        *read_encoded_shares(network, holder, first_id, sharing_id).values(),
    ]
    expected = read_encoded_shares(network, holder, second_id, sharing_id)
    network.finish_session(first_id)
    network.simulation.run_for(2)
    network.simulation.restart(holder)
    assert not any(secret in value for secret in secrets for value in disk.values())
    assert read_encoded_shares(network, holder, first_id, sharing_id) is None
    assert read_encoded_shares(network, holder, second_id, sharing_id) == expected


def test_parts_under_a_replaced_session_key_count_as_absent():
    network, holder, (first_id, second_id), sharing_id = store_batch()
    network.simulation.nodes[holder].disk[f"entry/shares/key/{first_id.hex()}"] = bytes(32)
    network.simulation.restart(holder)
    shares = network.get_component(holder).shares
    assert not shares.has_part(first_id, sharing_id)
    assert shares.read_shares(second_id, sharing_id)


def test_restart_builds_the_running_sums_again():
    network, holder, (session_id, _), sharing_id = store_batch()
    shares = network.get_component(holder).shares
    shard_index = shares.origins[sharing_id].shard_index
    sharing_ids = [
        key
        for key in shares.list_sharings(session_id)
        if shares.origins[key].shard_index == shard_index and key.role is not Role.UNPACKED_LANE_MASK
    ]
    expected = shares.sums.compute_sum(session_id, sharing_ids)
    network.simulation.restart(holder)
    shares = network.get_component(holder).shares
    shares.read_part = None  # A read would raise.
    actual = shares.sums.compute_sum(session_id, sharing_ids)
    assert {index: share.tolist() for index, share in actual.items()} == {
        index: share.tolist() for index, share in expected.items()
    }


def test_running_sum_drops_replaced_versions_and_surplus_lane_masks_before_the_manifest():
    network = EntryNetwork(72)
    shard_index = network.assignment.placements[OWNER].home_shard_index
    shard = network.assignment.shards[shard_index]
    first_dealer, holder = shard.holders[0], shard.holders[-1]
    drop_type(network, first_dealer, frames.Certify)
    session_id = open_ready_session(network)
    for _ in range(2):
        network.check_committed(network.submit_input(OWNER, session_id))
    shares = network.get_component(holder).shares
    stored_ids = [
        key for key in shares.list_sharings(session_id) if shares.origins[key].shard_index == shard_index
    ]
    packed_ids = [key for key in stored_ids if key.role is Role.PACKED_LANE_MASK]
    assert len(packed_ids) > LANE_MASK_COUNT
    selected_ids = [key for key in packed_ids if shares.origins[key].owner in shard.holders[:LANE_MASK_COUNT]]
    selected_ids.append(SharingId(network.find_committed_version(OWNER, session_id).digest, Role.INPUT))
    index = shard.share_indexes[holder][0]
    expected = sum_shares([shares.read_shares(session_id, key)[index] for key in selected_ids])
    shares.read_part = None  # A read would raise.
    assert shares.sums.compute_sum(session_id, selected_ids)[index].tolist() == expected.tolist()
