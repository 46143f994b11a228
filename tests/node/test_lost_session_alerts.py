"""A node that returns on an empty disk after a session was refused as lost tells its owner."""

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from tests.alliance.support import run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.node.support import TIMEOUT_SECONDS, wait_until

ORGANIZER, OBSERVER, MEMBER, LOST_MEMBERS = 0, 1, 5, range(6, 12)


def list_reasons(client):
    return [alert.reason for alert in client.list_alerts() if alert.kind == "not_counted"]


def test_absent_members_with_lost_disks_get_the_alert_until_the_period_has_another_input(tmp_path):
    with run_alliance(tmp_path, node_count=12) as alliance:
        nodes, clients = alliance.nodes, alliance.clients

        def replace_disk(index):
            alliance.replace_state(index)
            alliance.cluster.start([nodes[index].name])
            wait_until(lambda: (info := clients[index].get_node()).ready and info.state_loss)

        alliance.submit_costs(lost_id := alliance.announce_session("van"))
        kill_nodes([nodes[ORGANIZER], nodes[MEMBER]])
        for index in LOST_MEMBERS:
            replace_disk(index)
        wait_until(lambda: clients[OBSERVER].get_session(lost_id).reason == LOST_SESSION_REASON)
        for index in ORGANIZER, MEMBER:
            replace_disk(index)
        assert wait_until(lambda: list_reasons(clients[MEMBER])) == [LOST_SESSION_REASON]
        (reason,) = wait_until(lambda: list_reasons(clients[ORGANIZER]))
        assert "announce it again yourself" in reason

        session_id = alliance.announce_session("van")
        assert list_reasons(clients[ORGANIZER]) == [LOST_SESSION_REASON]
        alliance.submit_costs(session_id)
        assert not any(map(list_reasons, clients))
        replace_disk(OBSERVER)
        wait_until(lambda: clients[OBSERVER].get_session(session_id).input_state == "committed")
        assert not list_reasons(clients[OBSERVER])
        alliance.finish_session(session_id)
        replace_disk(MEMBER)
        clients[MEMBER].wait_for_result(session_id, TIMEOUT_SECONDS)
        assert not list_reasons(clients[MEMBER])
