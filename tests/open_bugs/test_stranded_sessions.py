"""Sessions of a superseded roster version that cannot end."""

import time
from contextlib import suppress

import pytest

from peermean.errors import NotFoundError, UnavailableError
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation
from tests.alliance.support import create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.node.support import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.dealing_only

RETRY_TIMEOUT_SECONDS = 10


def submit_with_retries(client, session_id):
    """Return the receipt, or None if the node still answers 503 after `RETRY_TIMEOUT_SECONDS`."""
    deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(UnavailableError):
            return client.submit_file(session_id, create_file(2000))
        time.sleep(0.5)
    return None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/replaced-organizer-key.md")
def test_organizer_with_a_replaced_key_cancels_its_open_session(tmp_path):
    with run_alliance(tmp_path) as alliance:
        previous, *others = alliance.nodes
        session_id = alliance.announce_session("van")
        node, request = create_node(alliance, tmp_path, previous.name)
        roster = alliance.assemble_amendment(updated=[request])
        kill_nodes([previous])
        with run_new_nodes(roster, [node], others), node.create_client() as client:
            with suppress(NotFoundError):
                client.cancel_session(session_id)
                wait_until(lambda: alliance.clients[1].get_session(session_id).is_final)
            assert alliance.clients[1].get_session(session_id).status == "refused"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/unclosed-deadline-locks-period.md"
)
def test_member_with_too_few_clocks_records_that_it_has_no_input():
    simulation = Simulation(15, seed=1)
    member = 9
    engine = simulation.nodes[member].engine
    session = FreightSession(
        simulation, submitters=[], closes_at=engine.services.host.get_unix_seconds() + 60
    )
    simulation.run_for(10)
    for index in set(range(15)) - {member, *sorted(simulation.roster.neighbors[member])[-3:]}:
        simulation.crash(index)
    simulation.run_for(300)
    assert engine.lifecycle.registry.unfinished[bytes.fromhex(session.id)].is_closed_without_input


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/session-without-quorum.md")
@pytest.mark.parametrize("fault", ["down at the close", "lost disk"])
def test_member_without_an_input_or_a_disk_check_submits_under_the_next_version(tmp_path, fault):
    with run_alliance(tmp_path, node_count=15) as alliance:
        member = 5
        neighbors = open_directory(alliance.nodes[0]).load_latest_roster().neighbors[member]
        removed_indexes = [index for index in neighbors if index > 1][:4]
        removed_indexes += [index for index in range(member + 1, 15) if index not in neighbors][-2:]
        kept_indexes = [index for index in range(15) if index not in removed_indexes]
        alliance.submit_costs(first_id := alliance.announce_session("van"), [0])
        removed_nodes = [alliance.nodes[index] for index in removed_indexes]
        alliance.install_version(alliance.assemble_amendment(expelled=[node.name for node in removed_nodes]))
        second_id = alliance.announce_session("van", indexes=kept_indexes, grace_seconds=1)
        other_id = alliance.announce_session("reefer", indexes=kept_indexes)
        kill_nodes([*removed_nodes, alliance.nodes[member]])
        if fault == "lost disk":
            alliance.replace_state(member)
        else:
            alliance.clients[0].close_session(first_id)
        alliance.cluster.start([alliance.nodes[member].name])
        for session_id in first_id, second_id, other_id:
            alliance.clients[member].wait_for_announcement(session_id, TIMEOUT_SECONDS)
        alliance.submit_cost(other_id, member, base_cost=3000)
        assert submit_with_retries(alliance.clients[member], second_id)
