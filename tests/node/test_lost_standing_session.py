"""After a lost session, standing submissions follow its replacement, and a manual submitter gets an alert."""

import pytest

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from tests.node import test_standing_month as month
from tests.node.support import run_cluster, wait_until
from tests.node.test_restore import restore_store
from tests.node.test_standing_submissions import announce_session

WITHDRAWN, MANUAL, INTACT_MEMBERS, LOST_MEMBERS = 0, 1, range(6), range(6, 12)


def list_alert_reasons(client):
    return [alert.reason for alert in client.list_alerts() if alert.kind == "not_counted"]


def test_intact_members_submit_again_unless_they_have_withdrawn(tmp_path):
    with run_cluster(tmp_path, month.configure_rules, node_count=12) as cluster:
        clients = [node.create_client() for node in cluster.nodes]
        loads = {member: month.generate_loads(member) for member in INTACT_MEMBERS}
        lost_id = announce_session(clients, "loads", "2026-11", "ABC", mode="exact")
        for days in (range(20), range(31)):
            for member, items in loads.items():
                exported = [load for load in items if load.day in days]
                month.get_file(cluster, member, "loads").write_text(month.format_loads(exported))
            for member, items in loads.items():
                expected = month.compute_costs(load for load in items if load.day < days.stop)
                month.wait_for_costs(clients[member], lost_id, expected)
        loads[MANUAL] = [load._replace(cost=load.cost + 300) for load in loads[MANUAL]]
        costs = month.compute_costs(loads[MANUAL])
        data = ("lane,cost\n" + "".join(f"{lane},{cost:.2f}\n" for lane, cost in costs.items())).encode()
        clients[MANUAL].submit_file(lost_id, data)
        clients[WITHDRAWN].withdraw_input(lost_id)
        for member in LOST_MEMBERS:
            restore_store(cluster, cluster.nodes[member], None)
        wait_until(lambda: clients[0].get_session(lost_id).reason == LOST_SESSION_REASON)

        (session,) = wait_until(
            lambda: [item for item in clients[0].list_sessions() if item.status == "open"]
        )
        wait_until(lambda: list_alert_reasons(clients[MANUAL]) == [LOST_SESSION_REASON])
        clients[MANUAL].wait_for_announcement(session.id, month.TIMEOUT_SECONDS)
        month.wait_for_warning(clients[MANUAL], session.id, f"your input to session {lost_id}")
        clients[MANUAL].submit_file(session.id, data)
        for member in INTACT_MEMBERS[1:]:
            clients[member].wait_for_announcement(session.id, month.TIMEOUT_SECONDS)
            wait_until(
                lambda member=member: clients[member].get_session(session.id).input_state == "committed"
            )
        assert not any(list_alert_reasons(clients[member]) for member in INTACT_MEMBERS)
        result = month.finish_session(clients, session.id)
        assert result.counted == [cluster.nodes[member].name for member in INTACT_MEMBERS[1:]]
        costs = [month.compute_costs(loads[member]) for member in INTACT_MEMBERS[1:]]
        for lane in result.lanes:
            assert lane.mean == pytest.approx(sum(item[lane.lane] for item in costs) / len(costs), abs=0.011)
