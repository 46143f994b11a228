"""A topic and period has one session and one contribution over all roster versions, on running nodes."""

import json
from pathlib import Path

import pytest

from peermean.errors import ConflictError
from peermean.membership.identity import Identity
from peermean.storage.store import initialize_state_directory
from tests.alliance.support import create_document, run_alliance
from tests.alliance.test_live_changes import kill_nodes, open_directory
from tests.node.support import TIMEOUT_SECONDS, wait_until

BATCH_SIZE = 200


def add_cancelled_sessions(client, batch_count):
    """Make a lost disk take long to fetch the sessions that follow."""
    for batch_index in range(batch_count):
        documents = (create_document("filler", f"{batch_index}-{index}") for index in range(BATCH_SIZE))
        session_ids = list(map(client.create_session, documents))
        for session_id in session_ids:
            client.cancel_session(session_id)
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
        alliance.submit_costs(first_id, range(6))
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
