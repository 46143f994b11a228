"""Open bugs of the sharded entry protocol within the fault bound. See journal/sharded-review.md."""

from msgspec.structs import replace

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.holder import derive_holder_seeds, repair_share
from peermean.crypto.sharing.key_exchange import ExchangeKey
from peermean.crypto.sharing.offsets import EMPTY_OFFSET
from peermean.crypto.sharing.parameters import PRIVACY_THRESHOLD, SHARE_COUNT
from peermean.network.limits import MAX_FRAME_SIZE
from peermean.protocol.core.frames import encode
from peermean.protocol.entry import frames
from peermean.protocol.entry.header import SharingId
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
    list_issuers,
    open_ready_session,
)
from tests.protocol.test_largest_sessions import AVERAGES, CURVE, create_longest_spec


@parametrize_trigger("is_cheating", False, True, "streams depend on the long-term exchange keys")
def test_later_key_files_reveal_no_input_to_a_verifier(is_cheating):
    """The verifier only requests offsets. Its own shares, which would also suffice here, are not used."""
    network = EntryNetwork(20)
    session_id, dealers = open_ready_session(network), (OWNER, list_issuers(network)[0])
    cheaters, received = [], []

    def request_all_offsets(peer, frame):
        if not cheaters and peer not in dealers:
            cheaters.append(peer)
        if peer in cheaters:
            received.append(frame)
            sharing_id = SharingId(frame.header.digest, frame.role)
            request = frames.EvidenceRequest(sharing_id, bytes(range(SHARE_COUNT * is_cheating)), False)
            network.get_component(peer).services.send_frame(
                frame.header.scope.get_dealer(frame.role), request
            )
        return frame

    for member in range(20):
        alter_type(
            network,
            member,
            frames.Signature,
            lambda peer, frame, member=member: None if member in cheaters else frame,
        )
    for dealer in dealers:
        alter_type(network, dealer, frames.Certify, request_all_offsets)
    network.check_committed(network.submit_input(OWNER, session_id))

    known_counts = dict.fromkeys((Role.INPUT, Role.MASK), 0)
    for role in known_counts:
        evidence = [frame for frame in received if frame.role is role]
        header, commitment = evidence[0].header, evidence[0].commitment
        sharing = header.create_sharing(network.roster, role, commitment)
        offsets = dict.fromkeys(commitment.stream_indexes, EMPTY_OFFSET)
        for frame in evidence:
            offsets |= frame.evidence.offsets
        stored = network.collect_shares(session_id, SharingId(header.digest, role))
        holders = network.assignment.shards[sharing.context.shard].holders
        for index, offset in offsets.items():
            key = ExchangeKey(network.simulation.identities[holders[index]].exchange_secret)
            share = repair_share(sharing, index, derive_holder_seeds(sharing, index, key), offset, [0])
            known_counts[role] += share[0].tolist() == stored[index].tolist()
    assert min(known_counts.values()) <= PRIVACY_THRESHOLD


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
