"""A volume that shares have filled is freed at their session's end, also if its node was stopped then."""

from functools import partial

import pytest

from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import SimulatedHost
from tests.open_bugs.support import MEMBER, create_simulation, require_condition


@pytest.mark.parametrize("is_stopped", [False, True])
def test_node_with_a_full_volume_deletes_the_shares_of_a_finished_session(monkeypatch, is_stopped):
    simulation = create_simulation()
    session = FreightSession(simulation, dense=True)
    simulation.run_for(5)
    node, commit = simulation.nodes[MEMBER], SimulatedHost._commit
    share_keys = [key for key in node.disk if "share" in key and session.id in key]
    require_condition(share_keys, "the member holds no share")

    def commit_if_space_is_freed(host):
        if host._node is node and any(host.read(key) is not None for key in share_keys):
            host.call_later(1, partial(commit_if_space_is_freed, host))
        else:
            commit(host)

    monkeypatch.setattr(SimulatedHost, "_commit", commit_if_space_is_freed)
    if is_stopped:
        simulation.crash(MEMBER)
    session.close()
    simulation.wait_until_final(session.id, [0])
    if is_stopped:
        simulation.run_for(60)
        for member in simulation.list_live_members():  # Their queues for the member are lost.
            simulation.restart(member)
            simulation.run_for(1)
        simulation.restart(MEMBER)
    simulation.run_for(90)
    assert node.disk.keys().isdisjoint(share_keys)
