"""A manual request that has left the input unchanged does not stop the session's standing rule."""

import signal

import pytest

from peermean.api.config import StandingSubmission
from peermean.errors import UnavailableError
from tests.alliance.support import create_file
from tests.node.support import wait_until
from tests.open_bugs.clusters import announce_session, run_members, update_config

MEMBER = 1


@pytest.mark.parametrize(
    ("has_earlier_export", "is_withdrawal"), [(False, False), (True, False), (True, True)]
)
def test_export_counts_after_a_manual_request_has_failed_in_an_outage(
    tmp_path, has_earlier_export, is_withdrawal
):
    def add_rule(cluster):
        rule = StandingSubmission(topic="van", file=tmp_path / "{period}.csv")
        update_config(cluster.nodes[MEMBER], standing_submissions=(rule,))

    def submit_export(cost):
        (tmp_path / "2026-12.csv").write_bytes(create_file(cost))
        wait_until(lambda: client.get_session(session_id).input_state == "committed")
        wait_until(lambda: [lane.cost for lane in client.get_input(session_id)] == [cost])
        wait_until(lambda: client.get_session(session_id).input_state == "committed")

    def send_request():
        if is_withdrawal:
            client.withdraw_input(session_id)
        else:
            client.submit_file(session_id, create_file(1800))

    with run_members(tmp_path / "cluster", prepare=add_rule) as (cluster, clients):
        client, session_id = clients[MEMBER], announce_session(clients, "van")
        if has_earlier_export:
            submit_export(1200)
        for node in cluster.nodes[3:]:
            node.send_signal(signal.SIGSTOP)
        try:
            with pytest.raises(UnavailableError, match="unchanged"):
                send_request()
        finally:
            for node in cluster.nodes[3:]:
                node.send_signal(signal.SIGCONT)
        submit_export(2400)
