"""Invalid frames are rejected, and repeated subscriptions cause no repeated uploads."""

import pytest

from peermean.protocol.summation.frames import (
    TOTALS_KEY,
    Key,
    Kind,
    Payload,
    Subscription,
    SummationPayloads,
    SummationUpdate,
    ValueDigest,
)
from peermean.testing.summation_network import SLOT_NUMBER, SummationNetwork


@pytest.mark.parametrize("is_started", [False, True])
def test_invalid_frames_are_violations(is_started):
    network = SummationNetwork(20)
    (session_id,), shard = network.session_ids, network.assignment.shards[0]
    sender, replica, other = shard.groups[0][:3]
    share_key, share = Key(Kind.SUM_SHARE), bytes(network.batch.aligned_lengths[0])
    invalid_keys = [Key(kind, *fields) for kind in Kind for fields in ((-1, 0), (0, -1), (0, 4), (1, 2**63))]
    invalid_keys += [Key(Kind.STATE, 2), Key(Kind.SUM_SHARE, 1), Key(Kind.TOTALS, 1)]
    invalid_shares = [(index, share) for index in (-1, 64, shard.share_indexes[other][0])]
    invalid_shares += [(shard.share_indexes[sender][0], data) for data in (b"", share[1:], 100 * share)]
    frames = [
        *(
            SummationUpdate(SLOT_NUMBER, True, [Subscription(session_id, key, True)], [])
            for key in invalid_keys
        ),
        *(SummationPayloads(SLOT_NUMBER, [Payload(session_id, share_key, *item)]) for item in invalid_shares),
        SummationUpdate(SLOT_NUMBER, False, [], [ValueDigest(session_id, TOTALS_KEY, bytes(33))]),
        *(
            SummationUpdate(SLOT_NUMBER, False, [], [ValueDigest(session_id, key, digest)])
            for key, digest in ((share_key, bytes(33)), (Key(Kind.SUM_SHARE, block=9), b""))
        ),
    ]
    if is_started:
        network.start_members([replica])
    for frame in frames:
        network.get_engine(sender).services.send_frame(replica, frame)
    network.simulation.run_for(0.02)
    assert network.sum_counter("protocol_violations") == len(frames)
    network.start_members()
    network.check_totals()


def test_repeated_subscriptions_get_one_payload_and_none_after_the_outcome():
    network = SummationNetwork(9)
    (session_id,) = network.session_ids
    network.start_members()
    network.check_totals()

    def count_uploaded_bytes(subscriber, frame_count):
        counters = network.get_engine(0).counters
        counters.clear()
        for _ in range(frame_count):
            update = SummationUpdate(SLOT_NUMBER, True, [Subscription(session_id, TOTALS_KEY, True)], [])
            network.get_engine(subscriber).services.send_frame(0, update)
        network.simulation.run_for(0.1)
        return counters["bytes_SummationPayloads"]

    assert count_uploaded_bytes(1, frame_count=1) == count_uploaded_bytes(2, frame_count=50) > 0
    network.run_on_member(0, lambda component: component.finish_session(session_id))
    assert count_uploaded_bytes(3, frame_count=1) == 0
    assert not network.get_engine(0).is_active
