"""After a lost disk or key, the period lookup admits the owner's inputs and undoes no withdrawal."""

import os
import time
from pathlib import Path

import pytest

from peermean.errors import ConflictError
from tests.alliance.support import create_document, create_file, run_alliance
from tests.alliance.test_live_changes import kill_nodes
from tests.alliance.test_periods_across_versions import create_node, run_new_nodes
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_consent import has_warning


def test_own_session_blocks_a_replaced_key_only_if_it_closes_by_itself(tmp_path):
    with run_alliance(tmp_path) as alliance:
        previous, *others = alliance.nodes
        alliance.announce_session("van")
        timed_id = alliance.announce_session("reefer", closes_at=time.time() + 3600)
        owner, request = create_node(alliance, tmp_path, previous.name)
        roster = alliance.assemble_amendment(updated=[request])
        kill_nodes([previous])
        with run_new_nodes(roster, [owner], others), owner.create_client() as client:

            def submit_topic(topic):
                return client.submit_file(client.create_session(create_document(topic)), create_file(2000))

            assert wait_until(lambda: submit_topic("van"))
            with pytest.raises(ConflictError, match=f"session {timed_id} is open"):
                wait_until(lambda: submit_topic("reefer"))


def test_standing_rule_skips_a_period_of_a_version_that_the_node_does_not_run(tmp_path):
    with run_alliance(tmp_path) as alliance:
        *others, previous = alliance.nodes
        first_id = alliance.announce_session("van")
        wait_until(lambda: alliance.clients[9].withdraw_input(first_id))
        alliance.clients[0].cancel_session(first_id)
        node, request = create_node(alliance, tmp_path, previous.name)
        config_file = Path(node.config_file)
        rule = '\n[[standing_submissions]]\ntopic = "van"\nfile = "costs.csv"\nreuse_file = true\n'
        config_file.write_text(config_file.read_text().replace("standing_submissions = []", "") + rule)
        config_file.with_name("costs.csv").write_bytes(create_file(2000))
        os.utime(config_file.with_name("costs.csv"), (0, 0))
        roster = alliance.assemble_amendment(updated=[request])
        kill_nodes([previous])
        with run_new_nodes(roster, [node], others), node.create_client() as client:

            def announce_period(period):
                session_id = alliance.announce_session("van", period, indexes=[0])
                client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
                return session_id

            manual_id = announce_period("2027-02")
            wait_until(lambda: client.submit_file(manual_id, create_file(3000)))
            second_id = announce_period("2027-01")
            wait_until(
                lambda: client.get_session(second_id).has_input or has_warning(client, "have been withdrawn")
            )
            assert not client.get_session(second_id).has_input
            next_id = announce_period("2027-03")
            wait_until(lambda: client.get_session(next_id).has_input)
