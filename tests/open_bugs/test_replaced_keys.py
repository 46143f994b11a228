"""A member with a replaced key can give no input while an earlier neighbor is down."""

import contextlib

from peermean.errors import UnavailableError
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.open_bugs.test_exposure import is_rejected
from tests.open_bugs.test_statistics import expect_failure

LOST_SUMMARY_METRIC = 'peermean_engine_events_total{event="lost_chain_summaries"}'


@expect_failure("without a summary of the earlier chain, all three of its remaining members must answer")
def test_member_takes_an_input_if_an_earlier_neighbor_fails_before_its_summary(tmp_path):
    with run_alliance(tmp_path, node_count=9) as alliance, contextlib.ExitStack() as resources:
        pairs = [create_node(alliance, tmp_path, f"new-{index}") for index in range(5)]
        new_nodes, founders = [node for node, _ in pairs], alliance.nodes
        owner, request = create_node(alliance, tmp_path, founders[-1].name)
        roster = alliance.assemble_amendment(
            added=[item for _, item in pairs],
            updated=[request],
            suspended=[node.name for node in founders[3:-1]],
        )
        kill_nodes(founders[2:])
        resources.enter_context(run_new_nodes(roster, [owner, *new_nodes], founders[:2]))
        client = resources.enter_context(owner.create_client())
        session_id = alliance.announce_session("van", indexes=[0])
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        wait_until(lambda: client.get_metrics().get(LOST_SUMMARY_METRIC))
        arguments = UnavailableError, client.submit_file, session_id, create_file(2000)
        assert not all(is_rejected(*arguments) for _ in range(3))
