"""A topic and period has one session and one contribution over all roster versions, on running nodes."""

import contextlib
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from peermean.alliance.drafts import RosterChanges
from peermean.alliance.member_directory import create_member
from peermean.api.config import load_config
from peermean.cluster.plan import allocate_ports
from peermean.errors import ConflictError, UnavailableError
from peermean.membership.identity import Identity
from peermean.membership.roster_directory import get_roster_path
from peermean.node.runtime.roster_copies import SUCCESSOR_PREFIX
from peermean.storage.backup import back_up_database
from peermean.storage.database import DATABASE_FILE_NAME, Database
from peermean.storage.store import initialize_state_directory
from tests.alliance.support import STANDING_TOPIC, create_document, create_file, run_alliance
from tests.alliance.test_live_changes import (
    adopt_changes,
    install_roster,
    kill_nodes,
    open_directory,
    run_node,
    wait_for_version,
)
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_consent import has_warning

BATCH_SIZE = 200


def add_cancelled_sessions(client, batch_count):
    """Make a lost disk take long to fetch the sessions that follow."""
    for batch_index in range(batch_count):
        documents = (create_document("filler", f"{batch_index}-{index}") for index in range(BATCH_SIZE))
        session_ids = list(map(client.create_session, documents))
        with ThreadPoolExecutor(20) as executor:  # Each call waits for a slot, which concurrent calls share.
            list(executor.map(client.cancel_session, session_ids))
        for session_id in session_ids:
            wait_until(lambda key=session_id: client.get_session(key).is_final)


def test_lost_disk_after_an_amendment_repeats_no_input_and_no_announcement(tmp_path):
    with run_alliance(tmp_path) as alliance:
        organizer, observer = alliance.clients[0], alliance.clients[2]
        add_cancelled_sessions(organizer, batch_count=4)
        (spec_file := tmp_path / "spec.json").write_text(json.dumps(create_document("recurring")))
        with Path(alliance.nodes[0].config_file).open("a") as file:
            file.write(
                f'\n[[recurring_sessions]]\nspec_file = "{spec_file}"\nevery = "quarter"\nopen_hours = 2208\n'
            )
        kill_nodes(alliance.nodes[:1])
        alliance.start_nodes()

        def list_recurring_ids(client):
            return [item.id for item in client.list_sessions() if item.topic == "recurring"]

        (recurring_id,) = wait_until(lambda: list_recurring_ids(organizer))
        organizer.cancel_session(recurring_id)
        first_id = alliance.announce_session("van")
        alliance.submit_costs(first_id, range(6))
        alliance.finish_session(first_id)
        alliance.submit_costs(last_id := alliance.announce_session("reefer"))
        alliance.finish_session(last_id)
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        second_id = alliance.announce_session("van", grace_seconds=1)

        alliance.replace_state(0)
        alliance.start_nodes()
        organizer.wait_for_announcement(second_id, TIMEOUT_SECONDS)
        with pytest.raises(ConflictError, match=f"already have a submission in session {first_id}"):
            alliance.submit_cost(second_id, 0)
        assert alliance.announce_session("van") == first_id
        assert list_recurring_ids(observer) == [recurring_id]


def test_member_with_a_replaced_key_is_not_counted_twice(tmp_path):
    with run_alliance(tmp_path) as alliance:
        first_id = alliance.announce_session("van")
        alliance.submit_costs(first_id, range(1, 6))  # Five members remain for the second session.
        alliance.finish_session(first_id)
        identities = {index: Identity.generate(alliance.nodes[index].name) for index in (5, 9)}
        members = open_directory(alliance.nodes[0]).load_latest_roster().members
        roster = alliance.assemble_amendment(
            updated=[
                identity.describe_member(members[index].address) for index, identity in identities.items()
            ]
        )
        for index, identity in identities.items():
            alliance.replace_state(index)
            initialize_state_directory(Path(alliance.nodes[index].state_directory))
            identity.save(open_directory(alliance.nodes[index]).config.key_file)
        alliance.install_version(roster, alliance.nodes[:1])
        alliance.start_nodes()
        alliance.install_version(roster)
        second_id = alliance.announce_session("van", grace_seconds=1)
        with pytest.raises(ConflictError, match=f"already have a submission in session {first_id}"):
            alliance.submit_cost(second_id, 5)
        alliance.submit_cost(second_id, 9)


def test_announcement_resent_after_an_amendment_returns_its_session_unless_refused(tmp_path):
    with run_alliance(tmp_path) as alliance:
        organizer, first_id = alliance.clients[0], alliance.announce_session("van")
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        assert alliance.announce_session("van") == first_id
        organizer.cancel_session(first_id)
        wait_until(lambda: organizer.get_session(first_id).status == "refused")
        assert organizer.get_session(alliance.announce_session("van")).roster_version == 2


def test_new_min_period_hours_counts_earlier_contributions(tmp_path):
    with run_alliance(tmp_path) as alliance:
        alliance.submit_costs(first_id := alliance.announce_session("van", "2027-W01"))
        alliance.finish_session(first_id)
        alliance.install_version(alliance.assemble_amendment("min_period_hours=144"))
        with pytest.raises(ConflictError, match=f"submitted the same topic to session {first_id}"):
            alliance.submit_cost(alliance.announce_session("van", "2027-W02"), 5)


def test_session_that_a_stricter_policy_blocks_can_be_announced_again(tmp_path):
    with run_alliance(tmp_path) as alliance:
        first_id = alliance.announce_session("van")
        alliance.install_version(alliance.assemble_amendment("exposure_budget=59"))
        second_id = alliance.announce_session("van")
        assert second_id != first_id
        alliance.submit_costs(second_id)
        assert len(alliance.finish_session(second_id).counted) == len(alliance.nodes)


def remove_version(alliance, version):
    """Stop the late nodes, and delete their roster file of `version`."""
    kill_nodes(alliance.late_nodes)
    get_roster_path(alliance.cluster.directory / "late-rosters", version).unlink()


@pytest.mark.parametrize(("node_count", "absent_count"), [(9, 2), (20, 5)])
def test_member_without_the_first_version_takes_an_input_with_neighbors_down(
    tmp_path, node_count, absent_count
):
    """An acknowledgement needs three quarters of the members, so more absent ones need a larger alliance."""
    with run_alliance(tmp_path, node_count=node_count, late_indexes=[8]) as alliance:
        alliance.submit_costs(first_id := alliance.announce_session("van"))
        alliance.finish_session(first_id)
        alliance.install_version(roster := alliance.assemble_amendment("exposure_budget=61"))
        remove_version(alliance, 1)
        alliance.replace_state(8)
        alliance.start_nodes()
        wait_for_version(alliance.nodes, 2)
        alliance.submit_costs(session_id := alliance.announce_session("reefer"))
        alliance.finish_session(session_id, index=8)
        kill_nodes(alliance.late_nodes)
        alliance.start_nodes()
        repeat_id = alliance.announce_session("van", grace_seconds=1)
        session_id = alliance.announce_session("van", "2027-02")
        kill_nodes(select_neighbors(roster, alliance.nodes[8].name, alliance.nodes)[-absent_count:])
        receipt = None
        with contextlib.suppress(UnavailableError):
            receipt = alliance.clients[8].submit_file(session_id, create_file(2000))
        assert receipt is not None
        with pytest.raises(ConflictError, match=f"already have a submission in session {first_id}"):
            alliance.clients[8].submit_file(repeat_id, create_file(2000))


def repeat_period_without_the_newest_version(alliance):
    """Count members 0 to 5 under version 2. Return a session of version 1 with the same topic and period."""
    alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
    alliance.submit_costs(session_id := alliance.announce_session("van"), range(6))
    alliance.finish_session(session_id)
    remove_version(alliance, 2)
    for node in alliance.late_nodes:
        alliance.replace_state(alliance.nodes.index(node))
    alliance.start_nodes()
    return alliance.announce_session("van", grace_seconds=1)


def test_member_that_lost_its_state_and_the_newest_roster_is_not_counted_twice(tmp_path):
    with run_alliance(tmp_path, node_count=9, late_indexes=range(6)) as alliance:
        session_id = repeat_period_without_the_newest_version(alliance)
        with pytest.raises(ConflictError, match="already have a submission in session"):
            alliance.submit_cost(session_id, 5)


@pytest.mark.parametrize("is_new_session_older", [False, True])
def test_discarded_input_frees_its_period_for_another_session(tmp_path, is_new_session_older):
    with run_alliance(tmp_path) as alliance:
        other_id = alliance.announce_session("van", grace_seconds=1)
        if is_new_session_older:
            alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        alliance.submit_costs(discarded_id := alliance.announce_session("van"), range(6))
        back_up_database(Path(alliance.nodes[5].state_directory), tmp_path / "backup.db")
        wait_until(lambda: alliance.clients[5].withdraw_input(discarded_id) or True)
        alliance.submit_cost(other_id, 5)
        alliance.replace_state(5, tmp_path / "backup.db")
        alliance.start_nodes()
        alliance.submit_cost(other_id, 5)
        with pytest.raises(ConflictError, match=f"already have a submission in session {other_id}"):
            alliance.submit_cost(discarded_id, 5)
        assert alliance.nodes[5].name not in alliance.finish_session(discarded_id).counted


def create_node(alliance, directory, name):
    """Return a node with new keys in `directory`, and its join request."""
    port, config_file = allocate_ports(2), directory / name / "peermean.toml"
    address, api_address = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
    request = create_member(config_file.parent, name, address, address, api_address)
    fields = {"api_url": f"http://{api_address}", "token": load_config(config_file).token}
    return replace(alliance.nodes[0], name=name, config_file=str(config_file), **fields), request


@contextlib.contextmanager
def run_new_nodes(roster, new_nodes, running_nodes):
    """The new nodes get no earlier version."""
    install_roster([*running_nodes, *new_nodes], roster)
    with contextlib.ExitStack() as resources:
        for node in new_nodes:
            resources.enter_context(run_node(node))
        wait_for_version([*running_nodes, *new_nodes], roster.version)
        yield


def select_neighbors(roster, name, nodes):
    neighbor_names = [roster.members[peer].name for peer in roster.neighbors[roster.get_index(name)]]
    return [node for node in nodes if node.name in neighbor_names]


def assert_period_locked(node, session_id, first_id):
    with node.create_client() as client:
        client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
        with pytest.raises(ConflictError, match=f"already have a submission in session {first_id}"):
            wait_until(lambda: client.submit_file(session_id, create_file(2000)))


def test_replaced_key_among_new_neighbors_is_not_counted_twice(tmp_path):
    with run_alliance(tmp_path, node_count=9) as alliance, contextlib.ExitStack() as resources:
        alliance.submit_costs(first_id := alliance.announce_session("van"))
        alliance.finish_session(first_id)
        pairs = [create_node(alliance, tmp_path, f"new-{index}") for index in range(11)]
        new_nodes, founders = [node for node, _ in pairs], alliance.nodes
        roster = alliance.assemble_amendment("share_earlier_results=false", added=[item for _, item in pairs])
        resources.enter_context(run_new_nodes(roster, new_nodes, founders))
        previous = min(founders[1:], key=lambda node: len(select_neighbors(roster, node.name, founders)))
        owner, request = create_node(alliance, tmp_path, previous.name)
        roster = adopt_changes([*founders, *new_nodes], RosterChanges(updated=[request]))
        kill_nodes([previous])
        running_nodes = [node for node in [*founders, *new_nodes] if node is not previous]
        resources.enter_context(run_new_nodes(roster, [owner], running_nodes))
        session_id = alliance.announce_session("van", indexes=[0], grace_seconds=1)
        kill_nodes(select_neighbors(roster, owner.name, founders)[2:])  # Two cannot attest the session.
        assert_period_locked(owner, session_id, first_id)


def test_fetched_result_locks_the_period_of_a_replaced_key(tmp_path):
    with run_alliance(tmp_path, node_count=9) as alliance:
        alliance.submit_costs(first_id := alliance.announce_session("van"))
        alliance.finish_session(first_id)
        *others, previous = alliance.nodes
        owner, request = create_node(alliance, tmp_path, previous.name)
        roster = alliance.assemble_amendment("share_earlier_results=true", updated=[request])
        kill_nodes([previous])
        with run_new_nodes(roster, [owner], others), owner.create_client() as client:
            assert client.fetch_earlier_results().fetched_count == 1
            kill_nodes(others)
            get_roster_path(tmp_path / "rosters", 1).unlink()  # No neighbor lists its sessions.
            alliance.cluster.start([node.name for node in others])
            session_id = alliance.announce_session("van", indexes=[0], grace_seconds=1)
            assert_period_locked(owner, session_id, first_id)


@pytest.mark.parametrize("is_key_replaced", [False, True])
def test_standing_rule_of_a_replaced_key_undoes_no_withdrawal(tmp_path, is_key_replaced):
    with run_alliance(tmp_path) as alliance:
        *others, previous = alliance.nodes
        first_id = alliance.announce_session("van")
        wait_until(lambda: alliance.clients[9].withdraw_input(first_id) or True)
        alliance.clients[0].cancel_session(first_id)
        node, request = create_node(alliance, tmp_path, previous.name if is_key_replaced else "new")
        config_file = Path(node.config_file)
        rule = '\n[[standing_submissions]]\ntopic = "van"\nfile = "costs.csv"\n'
        config_file.write_text(config_file.read_text().replace("standing_submissions = []", "") + rule)
        config_file.with_name("costs.csv").write_bytes(create_file(2000))
        os.utime(config_file.with_name("costs.csv"), (0, 0))
        roster = alliance.assemble_amendment(**{"updated" if is_key_replaced else "added": [request]})
        kill_nodes([previous])
        with run_new_nodes(roster, [node], others), node.create_client() as client:
            session_id = alliance.announce_session("van", indexes=[0])
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            wait_until(lambda: client.get_session(session_id).has_input or has_warning(client, "is paused"))
            assert client.get_session(session_id).has_input != is_key_replaced
            assert bool(client.get_node().state_loss) == is_key_replaced


@pytest.mark.parametrize("has_roster_copy", [False, True])
def test_backup_that_is_restored_without_the_newest_roster_is_not_counted_twice(tmp_path, has_roster_copy):
    with run_alliance(tmp_path, late_indexes=[5]) as alliance:
        earlier_id = alliance.announce_session("van", grace_seconds=1)
        alliance.install_version(alliance.assemble_amendment("exposure_budget=61"))
        alliance.submit_cost(alliance.announce_session("reefer"), 5)
        back_up_database(Path(alliance.nodes[5].state_directory), tmp_path / "backup.db")
        if not has_roster_copy:  # As in a backup of release 0.3.0.
            path = (tmp_path / "backup.db").rename(tmp_path / DATABASE_FILE_NAME)
            with closing(Database(tmp_path)) as database:
                (key,) = (key for key in database.list_keys() if key.startswith(SUCCESSOR_PREFIX))
                database.stage_transaction({key: None})
                database.commit()
            path.rename(tmp_path / "backup.db")
        alliance.submit_costs(first_id := alliance.announce_session("van"), range(6))
        alliance.finish_session(first_id)
        remove_version(alliance, 2)
        alliance.replace_state(5, tmp_path / "backup.db")
        alliance.start_nodes()
        assert_period_locked(alliance.nodes[5], earlier_id, first_id)


def test_reinstated_member_with_a_replaced_key_finds_the_version_before_its_suspension(tmp_path):
    with run_alliance(tmp_path) as alliance:
        *others, previous = alliance.nodes
        alliance.install_version(
            alliance.assemble_amendment("share_earlier_results=false", suspended=[previous.name])
        )
        kill_nodes([previous])
        node, request = create_node(alliance, tmp_path, previous.name)
        roster = alliance.assemble_amendment(reinstated=[previous.name], updated=[request])
        with run_new_nodes(roster, [node], others), node.create_client() as client:
            wait_until(lambda: client.get_node().state_loss)  # Only version 1 shows its earlier key.


def test_discarded_input_keeps_its_period_from_standing_submissions(tmp_path):
    with run_alliance(tmp_path, standing_indexes=[5]) as alliance:
        client, first_id = alliance.clients[5], alliance.announce_session(STANDING_TOPIC)
        wait_until(lambda: client.get_session(first_id).has_input)
        back_up_database(Path(alliance.nodes[5].state_directory), tmp_path / "backup.db")
        wait_until(lambda: client.withdraw_input(first_id) or True)
        alliance.replace_state(5, tmp_path / "backup.db")
        alliance.start_nodes()
        alliance.submit_cost(alliance.announce_session(STANDING_TOPIC, "2027-02"), 5, base_cost=3000)
        second_id = alliance.announce_session(STANDING_TOPIC, closes_at=time.time() + 3600)
        wait_until(
            lambda: client.get_session(second_id).has_input or has_warning(client, "have been withdrawn")
        )
        assert not client.get_session(second_id).has_input
        alliance.submit_cost(second_id, 5)


@pytest.mark.parametrize("has_backup", [True, False])
def test_lost_withdrawal_keeps_its_period_from_standing_submissions_after_a_cancellation(
    tmp_path, has_backup
):
    with run_alliance(tmp_path, standing_indexes=[5]) as alliance:
        client, first_id = alliance.clients[5], alliance.announce_session(STANDING_TOPIC)
        wait_until(lambda: client.get_session(first_id).has_input)
        back_up_database(Path(alliance.nodes[5].state_directory), tmp_path / "backup.db")
        wait_until(lambda: client.withdraw_input(first_id))
        alliance.replace_state(5, tmp_path / "backup.db" if has_backup else None)
        alliance.start_nodes()
        alliance.submit_cost(alliance.announce_session(STANDING_TOPIC, "2027-02"), 5, base_cost=3000)
        wait_until(lambda: alliance.clients[0].cancel_session(first_id))
        client.wait_until_final(first_id, TIMEOUT_SECONDS)
        second_id = alliance.announce_session(STANDING_TOPIC)
        wait_until(
            lambda: client.get_session(second_id).has_input or has_warning(client, "have been withdrawn")
        )
        assert not client.get_session(second_id).has_input
        next_id = alliance.announce_session(STANDING_TOPIC, "2027-03")
        wait_until(lambda: client.get_session(next_id).has_input)


@pytest.mark.parametrize(("founder_count", "is_shared"), [(3, "true"), (2, "true"), (1, "false")])
def test_replaced_key_is_not_counted_twice_after_its_earlier_neighbors_have_left(
    tmp_path, founder_count, is_shared
):
    with run_alliance(tmp_path, node_count=9) as alliance:
        alliance.submit_costs(first_id := alliance.announce_session("van"))
        alliance.finish_session(first_id)
        *founders, previous = alliance.nodes
        pairs = [
            create_node(alliance, tmp_path, f"new-{index}") for index in range(max(6, 8 - founder_count))
        ]
        new_nodes = [node for node, _ in pairs]
        roster = alliance.assemble_amendment(
            f"share_earlier_results={is_shared}", added=[item for _, item in pairs]
        )
        with run_new_nodes(roster, new_nodes, alliance.nodes):
            owner, request = create_node(alliance, tmp_path, previous.name)
            names = [node.name for node in founders[founder_count:]]
            changes = RosterChanges(updated=[request], suspended=names)
            roster = adopt_changes([*alliance.nodes, *new_nodes], changes)
            kill_nodes(alliance.nodes[founder_count:])
            running_nodes = [*founders[:founder_count], *new_nodes]
            with run_new_nodes(roster, [owner], running_nodes):
                session_id = alliance.announce_session("van", indexes=[0], grace_seconds=1)
                assert_period_locked(owner, session_id, first_id)


def test_open_session_of_a_replaced_key_blocks_its_period_until_it_ends(tmp_path):
    with run_alliance(tmp_path) as alliance:
        alliance.submit_costs(first_id := alliance.announce_session("van"))
        *others, previous = alliance.nodes
        owner, request = create_node(alliance, tmp_path, previous.name)
        roster = alliance.assemble_amendment(updated=[request])
        with run_new_nodes(roster, [owner], others), owner.create_client() as client:
            session_id = alliance.announce_session("van", indexes=[0], grace_seconds=1)
            client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
            with pytest.raises(ConflictError, match=f"session {first_id} is open"):
                wait_until(lambda: client.submit_file(session_id, create_file(2000)))
            wait_until(lambda: alliance.clients[0].cancel_session(first_id))
            for other_client in alliance.clients[:-1]:
                other_client.wait_until_final(first_id, TIMEOUT_SECONDS)
            wait_until(lambda: client.submit_file(session_id, create_file(2000)))
