"""The roles that a roster and a manifest determine."""

import math
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from peermean.membership.roster import create_local_roster
from peermean.protocol.manifest.mixing_graph import (
    MEMBERS_PER_VERTEX,
    MixingGraph,
    choose_radices,
    get_mixing_graph,
    list_preferred_holders,
    list_standing_peers,
)
from peermean.protocol.phases.mixing.phase import Mixing
from peermean.testing.simulator import create_members

pytestmark = pytest.mark.dealing_only


@pytest.mark.parametrize(
    ("member_count", "expected"),
    [(9, [2, 2]), (300, [3, 2]), (1000, [4, 4]), (1100, [3, 3, 2]), (4000, [4, 3, 3])],
)
def test_radices_give_enough_vertices(member_count, expected):
    assert choose_radices(member_count) == expected
    assert member_count / math.prod(expected) <= max(MEMBERS_PER_VERTEX, 2 * member_count**0.5)


@pytest.mark.parametrize(("member_count", "degree"), [(9, 8), (24, 8), (40, 32), (300, 8)])
@pytest.mark.parametrize("absent_share", [0, 0.3])
def test_replicas_share_a_neighbor_and_heads_are_adjacent(member_count, degree, absent_share):
    roster = create_members(member_count, degree, 0)[1]
    is_present = np.random.default_rng(0).random(member_count) >= absent_share
    graph = MixingGraph(roster, is_present)
    for replicas in graph.replicas:
        assert 5 <= len(set(replicas)) == len(replicas) <= 7
        assert is_present[list(replicas)].all()
        assert any(set(replicas).issubset(row) for row in roster.neighbors)
    assert all(head in (member, *roster.neighbors[member]) for member, head in enumerate(graph.heads))
    assert is_present[graph.heads[is_present]].all()


def test_outbound_only_members_are_neither_heads_nor_replicas():
    addresses = [None if index % 4 == 1 else f"127.0.0.1:{1024 + index}" for index in range(300)]
    roster = create_local_roster(create_members(300, 8, 0)[0], addresses)
    graph = MixingGraph(roster, np.random.default_rng(0).random(300) >= 0.05)
    assert all(addresses[member] for member in set(graph.heads.tolist()).union(*graph.replicas))


def test_roles_are_spread_and_use_standing_links():
    roster = create_members(300, 8, 0)[1]
    graph = MixingGraph(roster, np.ones(300, np.bool_))
    links = {(member, peer) for member in range(300) for peer in list_standing_peers(roster, member)}
    assert links == {(peer, member) for member, peer in links}
    assert len(set().union(*graph.replicas)) == 7 * len(graph.replicas)
    assert len(set(graph.heads.tolist())) < 300 / 4.5
    assert np.bincount(graph.heads).max() <= 7
    senders = Counter(
        graph.list_senders(vertex, member)[0] for member, vertex in enumerate(graph.home_vertices)
    )
    assert max(senders.values()) <= 10
    for member, head in enumerate(graph.heads):
        assert head in (member, list_preferred_holders(roster, member)[0])
        assert {
            (member, peer) for peer in graph.replicas[graph.home_vertices[member]] if peer != member
        } <= links
    for vertex, replicas in enumerate(graph.replicas):
        others = [
            other
            for index in range(graph.round_count)
            for other in graph.list_adjacent_vertices(vertex, index)
        ]
        assert {
            (replica, peer) for other in others for peer in graph.replicas[other] for replica in replicas
        } <= links


@pytest.mark.parametrize("absent_share", [0, 0.3])
def test_proposal_opens_exactly_the_missing_links_to_replicas(absent_share):
    roster = create_members(300, 8, 0)[1]
    manifest = SimpleNamespace(roster=roster, input_mask=np.random.default_rng(0).random(300) >= absent_share)
    graph, probed_count = get_mixing_graph(manifest), 0
    assert len(set().union(*graph.replicas)) == sum(map(len, graph.replicas))
    for member in range(300):
        probed, standing = [], set(list_standing_peers(roster, member))
        context = SimpleNamespace(roster=roster, own_index=member, is_suspected=probed.append)
        Mixing.open_links(SimpleNamespace(context=context), manifest)
        vertices = [graph.home_vertices[member]]
        for vertex in graph.list_vertices(member):
            vertices += graph.list_adjacent_vertices(vertex, 0) + graph.list_adjacent_vertices(vertex, 1)
        assert set(probed) == {peer for vertex in vertices for peer in graph.replicas[vertex]} - standing
        probed_count += len(set(probed) - {member})
    assert bool(probed_count) == bool(absent_share)
