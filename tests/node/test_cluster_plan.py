import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from peermean.cluster.plan import PORT_RANGE, allocate_ports, create_plan
from peermean.cluster.processes import create_cluster
from peermean.errors import ConflictError, InvalidInputError


def test_hosts_derive_one_roster_and_disjoint_slices_from_the_seed(tmp_path):
    clusters = []
    for host_index in range(2):
        plan = create_plan(
            10, seed=7, hosts=("127.0.0.1", "127.0.0.2"), api_host="0.0.0.0", first_port=12_000
        )
        clusters.append(create_cluster(tmp_path / str(host_index), plan, host_index))
    first_roster, second_roster = (
        next(cluster.directory.glob("rosters/*")).read_bytes() for cluster in clusters
    )
    assert first_roster == second_roster
    assert [node.name[-1] for cluster in clusters for node in cluster.nodes] == list("0246813579")
    assert clusters[1].nodes[1].api_url == "http://127.0.0.2:12003"
    with pytest.raises(ConflictError, match="already holds a cluster"):
        create_cluster(tmp_path / "0", plan)


def test_cheaters_are_placed_at_most_two_per_neighborhood():
    plan = create_plan(40, cheaters={"drift": 3, "silent": 2}, seed=1, first_port=12_000)
    assert sorted(plan.strategies.values()) == ["drift"] * 3 + ["silent"] * 2
    assert 0 not in plan.strategies
    assert max(len(plan.strategies.keys() & set(row)) for row in plan.roster.neighbors) <= 2
    with pytest.raises(InvalidInputError, match="cannot place 20 cheaters"):
        _ = create_plan(40, cheaters={"drift": 20}, seed=1, first_port=12_000).strategies


def test_concurrent_allocations_are_disjoint_and_skip_a_bound_port():
    with socket.socket() as listener:
        bound_port = allocate_ports(1)
        listener.bind(("127.0.0.1", bound_port))
        listener.listen()
        with ThreadPoolExecutor(8) as executor:
            first_ports = list(executor.map(allocate_ports, [10] * 8))
    ports = {first_port + offset for first_port in first_ports for offset in range(10)}
    assert len(ports) == 80
    assert ports <= set(PORT_RANGE) - {bound_port}


def test_first_nodes_are_honest_organizers():
    plan = create_plan(24, cheaters={"drift": 3}, seed=1, first_port=12_000, organizer_count=3)
    assert plan.roster.policy.organizers == ("member-0000", "member-0001", "member-0002")
    assert min(plan.strategies) >= 3
    with pytest.raises(InvalidInputError, match="organizer count 25 is not between 1 and 24"):
        create_plan(24, organizer_count=25)
