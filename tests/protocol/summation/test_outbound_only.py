"""An outbound-only member that needs the shares of the other outbound-only holders."""

from peermean.crypto.sharing.parameters import READ_QUORUM, SHARE_COUNT
from peermean.protocol.delivery.tunnel import Tunneled
from peermean.testing.resources import Resources
from peermean.testing.summation_network import SummationNetwork


def test_totals_arrive_although_fewer_than_a_read_quorum_have_links():
    network = SummationNetwork(20, resources=Resources(outbound_only_share=0.25))
    simulation, member = network.simulation, 19
    outbound_only = {index for index, item in enumerate(simulation.roster.members) if not item.address}
    shard = max(
        network.assignment.shards, key=lambda item: item.count_share_indexes(outbound_only - {member})
    )
    silent = set()
    for holder in sorted(shard.share_indexes.keys() - outbound_only):
        if shard.count_share_indexes(silent | outbound_only - {member}) <= SHARE_COUNT - READ_QUORUM:
            silent.add(holder)
    decode_frame = simulation.nodes[member].engine.decode_frame
    simulation.drop_frames(lambda source, destination, data: destination == member and source in silent)
    sources = set()

    def record_source(source, destination, data):
        if destination == member and isinstance(frame := decode_frame(data), Tunneled):
            sources.add(frame.source)

    simulation.frame_listeners.append(record_source)
    network.start_members()
    network.check_totals(timeout_seconds=30)
    assert sources
