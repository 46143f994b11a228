"""Members that have not installed a replaced key still admit the member's previous node."""

import itertools
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from peermean.api.config import load_config, save_config
from peermean.errors import UnavailableError
from tests.alliance.support import StaggeredAlliance, create_document, create_file
from tests.alliance.test_live_changes import install_roster, kill_nodes, open_directory
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.open_bugs.support import parametrize_trigger
from tests.open_bugs.test_statistics import expect_failure

pytestmark = pytest.mark.dealing_only

MEMBER_COUNT = 18
EARLY_NEIGHBOR_COUNT = 6


def select_early_members(roster, owners=range(2, MEMBER_COUNT)):
    """Return a member, and those that install first, which leave its previous node a guest neighborhood."""
    neighbors = [set(row) for row in roster.neighbors]
    candidates = (
        (owner, {1, *own_neighbors, *organizer_neighbors} - {owner})
        for owner in owners
        for own_neighbors in itertools.combinations(neighbors[owner] - {0}, EARLY_NEIGHBOR_COUNT)
        for organizer_neighbors in itertools.combinations(neighbors[1] - {0}, EARLY_NEIGHBOR_COUNT)
    )

    def count_holders(candidate):
        owner, early_indexes = candidate
        return sorted((len(neighbors[parent] - early_indexes) for parent in neighbors[owner]), reverse=True)

    return max(candidates, key=count_holders)


def assign_roster_directories(alliance, early_indexes, late_directory):
    alliance.early_nodes = [alliance.nodes[index] for index in early_indexes]
    alliance.late_nodes = [node for node in alliance.nodes if node not in alliance.early_nodes]
    for config_file in (Path(node.config_file) for node in alliance.late_nodes):
        save_config(replace(load_config(config_file), roster_directory=late_directory), config_file)


@parametrize_trigger("has_new_input", False, True, "journal/bugs/previous-node-counted-again.md")
def test_previous_and_new_node_are_counted_once_per_period(tmp_path, has_new_input):
    alliance = StaggeredAlliance(tmp_path, MEMBER_COUNT, (), ())
    owner, early_indexes = select_early_members(open_directory(alliance.nodes[0]).load_latest_roster())
    assign_roster_directories(alliance, early_indexes, tmp_path / "late-rosters")
    previous, other_indexes = alliance.nodes[owner], sorted(set(range(MEMBER_COUNT)) - {owner})
    node, request = create_node(alliance, tmp_path, previous.name)
    roster = alliance.assemble_amendment(updated=[request])
    try:
        alliance.cluster._launch_dead_nodes({item.name for item in alliance.early_nodes})
        alliance.start_nodes()
        install_roster(alliance.early_nodes, roster)
        with run_new_nodes(roster, [node], []), node.create_client() as client:
            new_id = wait_until(lambda: alliance.clients[1].create_session(create_document("van")))
            client.wait_for_announcement(new_id, TIMEOUT_SECONDS)
            if has_new_input:
                wait_until(lambda: client.submit_file(new_id, create_file(2000)))
            old_id = alliance.announce_session("van")
            # The shortfall causes a retry, in which an isolated guest needs no witnesses.
            alliance.submit_costs(old_id, [owner, *other_indexes[: roster.policy.minimum_inputs - 1]])
            old_result = alliance.finish_session(old_id)
            kill_nodes([previous])
            alliance.install_version(roster, [alliance.nodes[index] for index in other_indexes])
            for index in other_indexes:
                alliance.clients[index].wait_for_announcement(new_id, TIMEOUT_SECONDS)
            alliance.submit_costs(new_id, other_indexes[8:])
            alliance.clients[1].close_session(new_id)
            new_result = client.wait_for_result(new_id, TIMEOUT_SECONDS)
    finally:
        alliance.cluster.stop()
    assert [*old_result.counted, *new_result.counted].count(node.name) == 1


@expect_failure("a session that only the previous key can close does not block its period")
def test_previous_node_that_closes_its_own_session_is_counted_once_per_period(tmp_path):
    alliance = StaggeredAlliance(tmp_path, MEMBER_COUNT, (), ())
    previous = alliance.nodes[0]
    _, early_indexes = select_early_members(open_directory(previous).load_latest_roster(), owners=[0])
    assign_roster_directories(alliance, early_indexes, tmp_path / "late-rosters")
    node, request = create_node(alliance, tmp_path, previous.name)
    roster = alliance.assemble_amendment(updated=[request])
    try:
        alliance.cluster._launch_dead_nodes({item.name for item in alliance.early_nodes})
        alliance.start_nodes()
        alliance.submit_costs(old_id := alliance.announce_session("van"), range(roster.policy.minimum_inputs))
        install_roster(alliance.early_nodes, roster)
        with run_new_nodes(roster, [node], []), node.create_client() as client:
            new_id = wait_until(lambda: alliance.clients[1].create_session(create_document("van")))
            client.wait_for_announcement(new_id, TIMEOUT_SECONDS)
            wait_until(lambda: client.submit_file(new_id, create_file(2000)))
            with suppress(UnavailableError):  # Under 3 neighbors store the close, but it spreads.
                alliance.clients[0].close_session(old_id)
            old_result = alliance.clients[1].wait_for_result(old_id, TIMEOUT_SECONDS)
            counts = node.name in old_result.counted, client.get_session(new_id).has_input
    finally:
        alliance.cluster.stop()
    assert sum(counts) == 1
