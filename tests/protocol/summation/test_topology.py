"""The Laplacian steps count every shard once, for any shard count."""

from peermean.protocol.summation import topology
from peermean.testing.summation_network import SummationNetwork


def list_summed_shards(graph, key):
    if key.step == 0:
        return [key.block]
    line = graph.list_line_states(key)
    assert 1 <= len(line) <= topology.MAX_RADIX
    return [shard for state_key in line for shard in list_summed_shards(graph, state_key)]


def test_last_state_sums_every_shard_once():
    for shard_count in range(4, 130):
        graph = topology.HammingGraph(shard_count)
        assert list_summed_shards(graph, graph.last_state_key) == list(range(shard_count))
        assert graph.last_state_key.step == 1 + (shard_count > 8) + (shard_count > 64)


def test_several_rounds_on_an_incomplete_graph_with_absent_members(monkeypatch):
    monkeypatch.setattr(topology, "MAX_RADIX", 2)
    network = SummationNetwork(730)
    graph = network.get_engine(0).summation.topology.graph
    assert (graph.shard_count, graph.strides) == (5, [1, 2, 4, 8])
    for member in network.simulation.random.sample(range(730), 182):
        network.simulation.pause(member)
    network.start_members()
    network.check_totals()
    assert network.sum_counter("protocol_violations") == 0
