"""What an observer of all frames learns, with 16 shares of every sharing and any subscriptions."""

from collections import defaultdict

import numpy as np
import pytest

from peermean.crypto.field import subtract_vectors, sum_vectors
from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.opening import ShareDecoder
from peermean.protocol.entry.header import SharingId
from peermean.protocol.summation.frames import Key, Kind, Subscription, SummationPayloads, SummationUpdate
from peermean.testing.summation_network import THIN_LANE, SummationNetwork
from tests.protocol.summation import cheaters

MEMBER_COUNT = 100


def record_shares(network):
    """Return a live view of all sent shares, by key and share index."""
    shares = defaultdict(dict)

    def record_frame(source, destination, data):
        frame = network.get_engine(source).decode_frame(data)
        for payload in frame.payloads if isinstance(frame, SummationPayloads) else ():
            if payload.key.kind in cheaters.SHARE_KINDS:
                assert shares[payload.key].setdefault(payload.share_index, payload.data) == payload.data

    network.simulation.frame_listeners.append(record_frame)
    return shares


def request_all_shares(network, member):
    for shard_index, shard in enumerate(network.assignment.shards):
        keys = [Key(Kind.SUM_SHARE, block=shard_index)]
        if shard_index == 0:
            keys += [Key(Kind.MASK_SHARE, stage) for stage in range(20)]
        frame = SummationUpdate(
            8, True, [Subscription(network.session_ids[0], key, True) for key in keys], []
        )
        network.get_engine(member).services.multicast_frame(shard.share_indexes.keys() - {member}, frame)
    network.simulation.run_for(0.5)


def decode_shares(shares, row_count):
    decoder = ShareDecoder(len(next(iter(shares.values()))) // 4 * row_count, row_count, bytes(32))
    for share_index, data in shares.items():
        decoder.add_share(share_index, data)
    return decoder.vector


@pytest.mark.parametrize("is_control", [False, True])
def test_lane_under_the_contributor_threshold_stays_masked(is_control):
    """The control lowers the threshold by one, and the same attack then reads the lane's sum."""
    network = SummationNetwork(MEMBER_COUNT)
    layout, total = network.layout, sum_vectors(network.inputs.values())
    layout.threshold.minimum -= is_control
    source_positions = network.batch.list_source_positions(0)
    groups = np.where(source_positions >= 0, layout.position_groups[source_positions], -2)
    is_thin = (groups >= 0) & (groups % layout.spec.lane_count == THIN_LANE)
    assert total[is_thin].all()

    class CountInflater(cheaters.Cheater):
        """Adds a contributor of the thin lane to every state, so that holders would open that lane."""

        def alter_data(self, peer, payload):
            if payload.key.kind is not Kind.STATE:
                return payload.data
            return sum_vectors(
                [np.frombuffer(payload.data, "<u4"), next(iter(network.inputs.values()))]
            ).tobytes()

    attackers = cheaters.select_cheaters(network)
    network.install_cheaters(dict.fromkeys(attackers, CountInflater))
    shares = record_shares(network)
    request_all_shares(network, attackers[0])
    network.start_members()
    network.check_totals()
    request_all_shares(network, attackers[1])
    assert network.sum_counter("summation_discarded_copies") > 0

    # Try every opened mask element at every position, so that the attack assumes no arrangement.
    masked_total = sum_vectors(decode_shares(shares[key], 4) for key in shares if key.kind is Kind.SUM_SHARE)
    masks = np.concatenate([decode_shares(shares[key], 1) for key in shares if key.kind is Kind.MASK_SHARE])
    is_recovered = np.isin(subtract_vectors(masked_total, total), [0, *masks])
    assert is_recovered[(groups >= -1) & ~is_thin].all()
    assert set(is_recovered[is_thin]) == {is_control}

    # The attackers have 16 shares, so a single further one would suffice.
    sharings = network.sharings[network.session_ids[0]]
    mask_shares = sum_vectors(
        item.ravel() for key, (_, item) in sharings.items() if key.role is Role.UNPACKED_LANE_MASK
    )
    sent_elements = np.frombuffer(b"".join(data for item in shares.values() for data in item.values()), "<u4")
    assert np.isin(mask_shares.reshape(64, -1)[:, is_thin], sent_elements).any() == is_control


def test_no_share_leaves_before_the_manifest():
    network = SummationNetwork(20)
    shares, (session_id,) = record_shares(network), network.session_ids
    for member in range(20):
        network.run_on_member(member, lambda component: network.complete_repair(session_id, component))
    request_all_shares(network, 0)
    assert not shares
    network.start_members(has_shares=False)
    network.check_totals()
    assert shares


def test_holder_opens_neither_a_partial_sum_nor_a_second_one():
    network = SummationNetwork(MEMBER_COUNT)
    shares, (session_id,) = record_shares(network), network.session_ids
    incomplete_holder, *_, other_holder = network.assignment.shards[1].share_indexes
    sharing_ids = [key for key, (index, _) in network.sharings[session_id].items() if index == 1]
    missing_id = SharingId(bytes(32), Role.INPUT)
    network.run_on_member(
        incomplete_holder, lambda component: component.add_summands(session_id, 1, [*sharing_ids, missing_id])
    )
    network.start_members()
    network.check_totals()
    network.run_on_member(
        other_holder, lambda component: component.add_summands(session_id, 1, sharing_ids[1:])
    )
    request_all_shares(network, 0)  # `record_shares` fails on a second value of a share.
    silent_indexes = set(range(64)) - shares[Key(Kind.SUM_SHARE, block=1)].keys()
    assert silent_indexes == set(network.assignment.shards[1].share_indexes[incomplete_holder])
