"""Too few members remain to summarize a chain, so only they can keep a replaced key from counting twice."""

import contextlib
import itertools

import pytest

from peermean.alliance.approvals import approve_draft, assemble_roster
from peermean.alliance.drafts import RosterChanges, create_next_draft
from peermean.errors import ConflictError, UnavailableError
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory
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


def assemble_roster_without_link(nodes, changes, name):
    """Return a next version in which `name` is no neighbor of `nodes[0]`. The signers seed its graph."""
    previous = open_directory(nodes[0]).load_latest_roster()
    identities = [open_directory(node).identity for node in nodes]
    rows = ([nodes[index].name for index in row] for row in previous.neighbors)
    for seed_signers in (names for row in rows for names in itertools.combinations(row, 3)):
        draft = create_next_draft(previous, changes, seed_signers)
        approvals = [approve_draft(identity, draft, previous) for identity in identities]
        roster, _ = assemble_roster(draft, approvals, previous)
        if roster.get_index(name) not in roster.neighbors[roster.get_index(nodes[0].name)]:
            return roster
    pytest.fail(f"{name} is a neighbor of {nodes[0].name} in every graph")


def test_one_holder_of_the_outcome_locks_the_period_although_it_was_never_a_neighbor(tmp_path):
    with run_alliance(tmp_path, node_count=12) as alliance, contextlib.ExitStack() as resources:
        alliance.submit_costs(first_id := alliance.announce_session("van"))
        alliance.finish_session(first_id)
        founders, first_roster = alliance.nodes, open_directory(alliance.nodes[0]).load_latest_roster()
        member = max(set(range(2, 12)).difference(first_roster.neighbors[0]))
        owner, request = create_node(alliance, tmp_path, founders[member].name)
        pairs = [create_node(alliance, tmp_path, f"new-{index}") for index in range(12)]
        changes = RosterChanges(
            added=[item for _, item in pairs],
            updated=[request],
            suspended=[node.name for node in founders[1:] if node.name != owner.name],
        )
        roster = assemble_roster_without_link(founders, changes, owner.name)
        kill_nodes(founders[1:])
        resources.enter_context(run_new_nodes(roster, [owner, *(node for node, _ in pairs)], founders[:1]))
        client = resources.enter_context(owner.create_client())
        session_id = alliance.announce_session("van", indexes=[0], grace_seconds=1)
        other_id = alliance.announce_session("reefer", indexes=[0])
        client.wait_for_announcement(other_id, TIMEOUT_SECONDS)
        wait_until(lambda: client.submit_file(other_id, create_file(2000)))
        with pytest.raises(ConflictError, match=f"already have a submission in session {first_id}"):
            wait_until(lambda: client.submit_file(session_id, create_file(2000)))
