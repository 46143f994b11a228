"""An outbound-only owner needs the outbound-only holders if cheaters are silent."""

from peermean.protocol.delivery.tunnel import Tunneled
from peermean.protocol.entry import frames
from peermean.testing.entry_network import EntryNetwork
from peermean.testing.placement import place_cheaters
from tests.protocol.entry.support import drop_type, open_ready_session


def test_silent_cheaters_that_also_relay_nothing_block_no_acknowledgement():
    network = EntryNetwork(20, outbound_only_share=0.25)
    roster, session_id = network.roster, open_ready_session(network)
    outbound_only = {index for index, member in enumerate(roster.members) if not member.address}

    def count_lost_indexes(owner, cheaters):
        shard = network.assignment.get_home_shard(owner)
        return shard.count_share_indexes({*cheaters, *outbound_only} - {owner})

    candidates = (
        (owner, place_cheaters(roster.neighbors, None, seed, excluded=(owner, *outbound_only)))
        for owner in sorted(outbound_only)
        for seed in range(20)
    )
    owner, cheaters = max(candidates, key=lambda candidate: count_lost_indexes(*candidate))
    assert count_lost_indexes(owner, cheaters) > 19
    for cheater in cheaters:
        drop_type(network, cheater, frames.RegisterReply)
    decode_frame = network.simulation.nodes[0].engine.decode_frame
    network.simulation.drop_frames(
        lambda sender, _, data: sender in cheaters and isinstance(decode_frame(data), Tunneled)
    )
    network.check_committed(network.submit_input(owner, session_id))
    network.check_committed(network.withdraw_input(owner, session_id))
