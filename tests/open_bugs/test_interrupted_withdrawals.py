"""A withdrawal that never reached its holders leaves the input as it was, and so should its standing rule."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from peermean.api.config import StandingSubmission
from tests.alliance.support import create_file
from tests.alliance.test_live_changes import kill_nodes
from tests.node.pauses import pause_nodes
from tests.node.support import wait_until
from tests.node.test_consent import has_warning
from tests.open_bugs.clusters import announce_session, run_members, update_config
from tests.open_bugs.support import parametrize_trigger, require_condition

MEMBER = 1


@parametrize_trigger("is_killed", False, True, "only the process that took the request can undo its record")
def test_standing_rule_continues_after_a_withdrawal_without_effect(tmp_path, is_killed):
    def add_rule(cluster):
        rule = StandingSubmission(topic="van", file=tmp_path / "{period}.csv")
        update_config(cluster.nodes[MEMBER], standing_submissions=(rule,))

    def list_costs():
        return [lane.cost for lane in client.get_input(session_id)]

    (export_file := tmp_path / "2026-12.csv").write_bytes(create_file(1200))
    with run_members(tmp_path / "cluster", prepare=add_rule) as (cluster, clients):
        client, session_id = clients[MEMBER], announce_session(clients, "van")
        wait_until(lambda: client.get_session(session_id).input_state == "committed")
        with (
            pause_nodes(cluster.nodes[3:]),
            contextlib.closing(cluster.nodes[MEMBER].create_client()) as other_client,
            ThreadPoolExecutor() as executor,
        ):
            withdrawal = executor.submit(other_client.withdraw_input, session_id)
            wait_until(lambda: not client.get_session(session_id).has_input)
            if is_killed:
                kill_nodes([cluster.nodes[MEMBER]])
            require_condition(withdrawal.exception() is not None, "the withdrawal has succeeded")
        cluster.start()
        wait_until(lambda: client.get_session(session_id).input_state == "committed")
        require_condition(list_costs() == [1200], "the input has changed")
        export_file.write_bytes(create_file(2400))
        wait_until(lambda: list_costs() == [2400] or has_warning(client, "you withdrew from"))
        assert list_costs() == [2400]
