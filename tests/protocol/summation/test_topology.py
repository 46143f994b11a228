"""The Laplacian steps count every shard once, for any shard count."""

import numpy as np

from peermean.crypto.field import MODULUS
from peermean.protocol.summation import topology
from peermean.protocol.summation.frames import Key, Kind, SummationPayloads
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


def test_states_on_the_links_follow_the_laplacian_step(monkeypatch):
    monkeypatch.setattr(topology, "MAX_RADIX", 2)
    network, states = SummationNetwork(200), {}

    def record_states(source, destination, data):
        frame = network.get_engine(source).decode_frame(data)
        for payload in frame.payloads if isinstance(frame, SummationPayloads) else ():
            states[payload.key] = (
                np.frombuffer(payload.data, "<u4") if payload.key.kind is Kind.STATE else None
            )

    network.simulation.frame_listeners.append(record_states)
    network.start_members()
    network.check_totals()
    before, after = (
        np.array([states[Key(Kind.STATE, step, shard >> step)] for shard in range(4)], np.int64)
        for step in (0, 1)
    )
    laplacian = np.kron(np.eye(2, dtype=int), [[1, -1], [-1, 1]])
    assert np.array_equal(after, (2 * before - laplacian @ before) % MODULUS)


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
