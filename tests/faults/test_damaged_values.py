"""A share, an offset or a register without an intact copy costs its holder nothing else."""

import pytest

from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.simulated_node import DAMAGED_VALUE


def damage_value(network, member, prefix, position):
    """Restart `member` with the loss of one key, which `position` selects among those with `prefix`."""
    simulation = network.simulation
    simulation.crash(member)
    disk = simulation.nodes[member].disk
    keys = sorted(key for key in disk if key.startswith(prefix))
    disk[keys[position % len(keys)]] = DAMAGED_VALUE
    simulation.restart(member)
    simulation.run_for(3)
    assert DAMAGED_VALUE not in disk.values()
    assert network.get_engine(member).services.rollback_detector.loss_cause is None


@pytest.mark.parametrize("prefix", ["entry/shares/record/", "entry/lane-masks/record/"])
def test_one_lost_value_on_every_node_loses_no_input(prefix):
    network = CheckedNetwork(9, seed=1)
    session_ids = [network.open_session(), network.open_session(topic="reefer")]
    network.simulation.run_for(3)
    for member in network.members:
        damage_value(network, member, prefix, member)
    for session_id in session_ids:
        states = {network.get_status(member, session_id).input_state for member in network.members}
        assert states == {"committed"}
        network.close_session(session_id)
        assert network.wait_for_result(session_id) == list(network.members)


def test_lost_share_on_most_holders_of_one_shard_is_recovered():
    network = CheckedNetwork(9, seed=1)
    session_id = network.open_session()
    network.simulation.run_for(3)
    origins = network.get_engine(0).chain.pipeline.entry.shares.origins
    digests = [key.version_digest for key in origins if key.role == 0 and origins[key].shard_index == 0]
    assert len(digests) >= 2
    for member in range(6):
        damage_value(network, member, f"entry/shares/record/{digests[member % 2].hex()}0", 0)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(network.members)
    assert network.count_events("repair_recovered_shares") > 0


@pytest.mark.parametrize(
    "prefix",
    ["entry/shares/key/", "entry/offsets/record/", "entry/lane-masks/record/", "register/", "prekeys/eph"],
)
def test_lost_record_of_a_holder_keeps_its_own_input(prefix):
    network = CheckedNetwork(9, seed=1)
    network.simulation.run_for(3)
    network.simulation.crash(8)
    session_id = network.open_session()
    network.simulation.run_for(3)
    nodes = network.simulation.nodes
    member = next(node.index for node in nodes if any(key.startswith(prefix) for key in node.disk))
    damage_value(network, member, prefix, 0)
    assert network.get_status(member, session_id).has_input
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(range(8))
