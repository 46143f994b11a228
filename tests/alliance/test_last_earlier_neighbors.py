"""Too few members remain to summarize a chain, so only they can keep a replaced key from counting twice."""

import contextlib

import pytest

from peermean.errors import ConflictError, UnavailableError
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.node.support import TIMEOUT_SECONDS, wait_until


def test_period_stays_locked_while_the_last_two_earlier_neighbors_are_down(tmp_path):
    with run_alliance(tmp_path, node_count=9) as alliance, contextlib.ExitStack() as resources:
        alliance.submit_costs(first_id := alliance.announce_session("van"))
        alliance.finish_session(first_id)
        pairs = [create_node(alliance, tmp_path, f"new-{index}") for index in range(6)]
        new_nodes, founders = [node for node, _ in pairs], alliance.nodes
        owner, request = create_node(alliance, tmp_path, founders[-1].name)
        roster = alliance.assemble_amendment(
            added=[item for _, item in pairs],
            updated=[request],
            suspended=[node.name for node in founders[2:-1]],
        )
        kill_nodes(founders[2:])
        resources.enter_context(run_new_nodes(roster, [owner, *new_nodes], founders[:2]))
        client = resources.enter_context(owner.create_client())
        session_id = alliance.announce_session("van", indexes=[0], grace_seconds=1)
        other_id = alliance.announce_session("reefer", indexes=[0])
        client.wait_for_announcement(other_id, TIMEOUT_SECONDS)
        wait_until(lambda: client.submit_file(other_id, create_file(2000)))
        kill_nodes(founders[:2])
        with pytest.raises((ConflictError, UnavailableError)):
            client.submit_file(session_id, create_file(2000))
