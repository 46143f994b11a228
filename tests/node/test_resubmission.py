"""An intact node submits its owner's input to the session that replaces a lost one."""

import pytest

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from tests.alliance.support import run_alliance
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_restore import restore_store

WITHDRAWN, CORRECTED, REPLACED, INTACT_MEMBERS, LOST_MEMBERS = 0, 1, 2, range(6), range(6, 12)


def list_open_ids(client):
    return [session.id for session in client.list_sessions() if session.status == "open"]


@pytest.mark.parametrize("mode", ["exact", "protected"])
def test_replacement_of_a_lost_session_counts_the_last_requests_of_intact_members(tmp_path, mode):
    with run_alliance(tmp_path, node_count=12) as alliance:
        clients = alliance.clients
        lost_id = alliance.announce_session("van", mode=mode)
        alliance.submit_costs(lost_id)
        alliance.submit_cost(lost_id, CORRECTED, base_cost=2100)
        clients[WITHDRAWN].withdraw_input(lost_id)
        for member in LOST_MEMBERS:
            restore_store(alliance.cluster, alliance.nodes[member], None)
        wait_until(lambda: clients[0].get_session(lost_id).reason == LOST_SESSION_REASON)

        (session_id,) = wait_until(lambda: list_open_ids(clients[0]))
        resubmitters = [clients[member] for member in INTACT_MEMBERS if member != WITHDRAWN]
        for client in resubmitters:
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        wait_until(
            lambda: all(item.get_session(session_id).input_state == "committed" for item in resubmitters)
        )
        assert not any(item.list_alerts() for item in resubmitters)
        alliance.submit_cost(session_id, REPLACED, base_cost=2200)
        result = alliance.finish_session(session_id)
        assert result.counted == [alliance.nodes[member].name for member in INTACT_MEMBERS[1:]]
        for client in resubmitters:
            client.wait_for_result(session_id, TIMEOUT_SECONDS)
        costs = [client.get_contribution(session_id).lanes[0].submitted_cost for client in resubmitters]
        assert costs == [2101, 2202, 2003, 2004, 2005]
        assert mode == "protected" or result.lanes[0].mean == sum(costs) / len(costs)
