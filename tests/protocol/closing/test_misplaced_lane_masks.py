"""A cheater's inventory lists real lane masks under another shard, which must frame no honest holder."""

from peermean.crypto.sharing.commitment import Role
from peermean.protocol.entry.header import SharingId
from peermean.protocol.repair.exchange import Kind
from peermean.protocol.repair.shares import SharingReference
from peermean.protocol.summation.component import SummationComponent
from peermean.testing.checked_network import CheckedNetwork

CHEATER = 3


def test_holder_that_requests_a_misplaced_lane_mask_accuses_no_honest_member(monkeypatch):
    network, deceived_members = CheckedNetwork(12, seed=1), set()
    closed_id = network.open_session(topic="other")
    network.open_session()
    monkeypatch.setattr(SummationComponent, "_publish_shares", lambda *_: None)  # It keeps its lane masks.
    network.close_session(closed_id)
    network.simulation.run_for(5)
    pipeline, shard_count = (
        network.get_engine(CHEATER).chain.pipeline,
        len(network.roster.shard_assignment.shards),
    )

    def serve_inventory(peer, key, argument):
        deceived_members.add(peer)
        return [
            SharingReference(
                SharingId(item.header.digest, Role.PACKED_LANE_MASK), (shard_index + 1) % shard_count
            )
            for (other_id, shard_index), lane_masks in pipeline.entry.lane_masks._masks.items()
            if other_id != key.session_id
            for item in lane_masks.values()
        ]

    providers = pipeline.repair.exchange.providers
    providers[Kind.INVENTORY] = providers[Kind.INVENTORY]._replace(serve_value=serve_inventory)
    for member in set(network.members) - {CHEATER}:
        network.simulation.restart(member)
        network.simulation.run_for(5)
    assert deceived_members
    statuses = [
        item for member in network.members for item in network.get_engine(member).owner.list_sessions()
    ]
    assert {item.member for status in statuses for item in status.observations} <= {
        network.roster.members[CHEATER].name
    }
