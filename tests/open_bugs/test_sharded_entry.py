"""Open bugs of the sharded entry protocol within the fault bound. See journal/sharded-review.md."""

from msgspec.structs import replace

from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD
from peermean.network.limits import MAX_FRAME_SIZE
from peermean.protocol.core.frames import encode
from peermean.protocol.entry import frames
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import Rank
from peermean.statistics.plan import Plan
from peermean.statistics.validation import MAX_LANE_COUNT
from peermean.testing.entry_network import EntryNetwork
from peermean.testing.placement import place_cheaters
from tests.open_bugs.support import parametrize_trigger, require_condition
from tests.protocol.entry.support import (
    OWNER,
    alter_type,
    drop_type,
    open_ready_session,
)
from tests.protocol.test_largest_sessions import AVERAGES, CURVE, create_longest_spec


@parametrize_trigger("has_address", True, False, "outbound-only holders count as absent for such an owner")
def test_silent_cheaters_block_no_acknowledgement(has_address):
    network = EntryNetwork(20, outbound_only_share=0.25)
    roster, session_id = network.roster, open_ready_session(network)
    outbound_only = {index for index, member in enumerate(roster.members) if not member.address}

    def count_lost_indexes(owner, cheaters):
        return network.assignment.get_home_shard(owner).count_share_indexes(
            {*cheaters, *outbound_only} - {owner}
        )

    candidates = (
        (owner, place_cheaters(roster.neighbors, None, seed, excluded=(owner, *outbound_only)))
        for owner in range(roster.member_count)
        if (owner not in outbound_only) == has_address
        for seed in range(20)
    )
    owner, cheaters = max(candidates, key=lambda candidate: count_lost_indexes(*candidate))
    for cheater in cheaters:
        drop_type(network, cheater, frames.RegisterReply)
    request = network.submit_input(owner, session_id)
    network.simulation.run_for(60)
    assert request.results == [WriteResult.COMMITTED]


@parametrize_trigger("is_batched", False, True, "the first phase of a batch succeeds or fails as a whole")
def test_session_without_a_quorum_blocks_no_other_session(is_batched):
    """Three holders have lost their disks between the admissions, and two cheaters give no receipts."""
    network = EntryNetwork(9)
    older_id, newer_id = open_ready_session(network), open_ready_session(network)
    shard = network.assignment.get_home_shard(OWNER)
    holders = sorted(
        shard.share_indexes.keys() - {OWNER}, key=lambda holder: -len(shard.share_indexes[holder])
    )

    def abstain_from_older_session(entry):
        for holder in entry.registers.holders.values():
            apply_writes(entry.services.host, holder.abstain_from_sessions([older_id]))

    for holder in holders[:3]:
        network.run_on_member(holder, abstain_from_older_session)
    for cheater in holders[3:5]:
        drop_type(network, cheater, frames.Receipt)
    network.submit_input(OWNER, older_id, Rank.STANDING)
    if not is_batched:
        network.simulation.run_for(1)
    request = network.submit_input(OWNER, newer_id, Rank.STANDING)
    network.simulation.run_for(300)
    assert request.results == [WriteResult.COMMITTED]


@parametrize_trigger("lane_count", 100, MAX_LANE_COUNT, "one OffsetReply has all offsets of its holder")
def test_cheating_dealer_causes_no_oversized_frame_of_a_verifier(lane_count):
    """A node's `send_frame` raises ValueError above the limit. The simulator has no limit."""
    spec = create_longest_spec({"statistics": [*AVERAGES, "median"], "objective": CURVE}, -1.7e11, 9)
    network = EntryNetwork(9, layout=Plan(replace(spec, lanes=spec.lanes[:lane_count]), 9, 5, b"", 0).layout)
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
            lane_masks._begin_dealings = lambda: None
            alter_type(network, member, frames.OffsetReply, lambda _, frame: sizes.append(len(encode(frame))))
    network.open_session()
    network.simulation.run_for(120)
    require_condition(sizes, "no verifier has sent offsets")
    assert max(sizes) <= MAX_FRAME_SIZE
