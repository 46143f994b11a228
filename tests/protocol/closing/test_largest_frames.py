"""The longest valid session in the smallest roster, whose members hold the most share indexes.

The simulator raises ValueError for a frame that a link cannot carry.
"""

import pytest

from peermean.crypto.field import ELEMENT_SIZE
from peermean.crypto.sharing.parameters import GROUPS_PER_SHARD, PRIVACY_THRESHOLD
from peermean.node.runtime.batches import MAX_ENGINE_FRAME_SIZE
from peermean.protocol.core.frames import encode
from peermean.protocol.delivery.fragments import MAX_ASSEMBLED_BYTES
from peermean.protocol.entry import frames
from peermean.protocol.summation.frames import Key, Kind, Payload
from peermean.statistics.plan import Plan
from peermean.statistics.submission import create_empty_submission
from peermean.testing.entry_network import EntryNetwork
from peermean.testing.simulator import create_members
from peermean.testing.summation_network import SummationNetwork
from tests.protocol.entry.support import alter_type
from tests.protocol.test_largest_sessions import AVERAGES, CURVE, create_longest_spec

pytestmark = pytest.mark.xdist_group("largest_frames")


def create_spec(member_count):
    return create_longest_spec(
        {"statistics": [*AVERAGES, "median"], "objective": CURVE}, -1.7e11, member_count
    )


def create_longest_layout(member_count):
    return Plan(create_spec(member_count), member_count, 5, b"", 0).layout


@pytest.mark.parametrize("member_count", [9, 10, 12, 16, 28, 40, 200])
def test_unpacked_offsets_of_one_holder_fit_a_fragmented_frame(member_count):
    shard = create_members(member_count, 8, 0)[1].shard_assignment.lane_mask_shard
    index_count = max(map(len, shard.share_indexes.values()))
    assert (
        index_count * ELEMENT_SIZE * create_longest_layout(member_count).length + 2**20 < MAX_ASSEMBLED_BYTES
    )


def test_holder_that_a_lane_mask_dealer_omits_gets_offsets_above_the_frame_limit():
    network = EntryNetwork(9, layout=create_longest_layout(9))
    shard, sizes = network.assignment.lane_mask_shard, []
    holder = max(shard.share_indexes, key=shard.holders.count)
    dealer = next(member for member in shard.holders if member != holder)
    stream_indexes = [index for index, member in enumerate(shard.holders) if member != holder]
    network.get_component(dealer).context.select_stream_indexes = lambda _: stream_indexes[:PRIVACY_THRESHOLD]
    alter_type(network, dealer, frames.Share, lambda peer, frame: None if peer == holder else frame)
    for member in range(9):
        lane_masks = network.get_component(member).lane_masks
        lane_masks._shards = {0: lane_masks._shards[0]}  # Each further dealing takes hundreds of megabytes.
        if member != dealer:
            lane_masks._begin_dealing = lambda: None
        alter_type(
            network, member, frames.OffsetReply, lambda _, frame: sizes.append(len(encode(frame))) or frame
        )
    session_id = network.open_session()
    network.simulation.run_until(
        lambda: len(network.get_component(holder).shares.list_sharings(session_id)) == 2
    )
    assert max(sizes) > MAX_ENGINE_FRAME_SIZE


def test_longest_input_is_committed():
    network = EntryNetwork(9, layout=(layout := create_longest_layout(9)))
    for member in range(9):
        network.get_component(member).lane_masks._shards = {}
    witness = layout.build_witness(create_empty_submission(create_spec(9)), bytes(32), bytes(32))
    network.check_committed(network.submit_input(1, network.open_session(), witness=witness))


def test_summation_sends_the_longest_shares_in_frames_that_fit_a_link():
    """A holder's eight unpacked shares are the largest value that one peer can subscribe to."""
    network, share = SummationNetwork(9), bytes(ELEMENT_SIZE * create_longest_layout(9).length)
    payloads = [Payload(bytes(32), Key(Kind.MASK_SHARE), index, share) for index in range(GROUPS_PER_SHARD)]
    sizes = []
    network.simulation.frame_listeners.append(lambda source, destination, data: sizes.append(len(data)))
    network.run_on_member(0, lambda component: component._exchange.send_payloads(1, payloads))
    assert max(sizes) <= MAX_ENGINE_FRAME_SIZE < sum(sizes)
