"""A file copy from before an unwitnessed withdrawal, whose holders do not show that withdrawal."""

import signal
import time
from contextlib import closing
from pathlib import Path

from peermean.node.lookups.withdrawal_poll import REQUEST_TIMEOUT_SECONDS
from peermean.storage.database import Database
from tests.node.support import TIMEOUT_SECONDS, wait_until
from tests.node.test_consent import has_warning
from tests.node.test_standing_after_copy import (
    MEMBER,
    OTHER_MEMBERS,
    announce_next_session,
    run_with_outdated_copy,
    wait_for_status,
)
from tests.open_bugs.support import parametrize_trigger

OBSERVATION_SECONDS = 40


def gets_standing_input(alliance, session_id):
    """Temporary errors can precede the input, so no warning ends the wait."""
    client, deadline_seconds = alliance.clients[MEMBER], time.monotonic() + OBSERVATION_SECONDS
    client.wait_for_announcement(session_id, TIMEOUT_SECONDS)
    while time.monotonic() < deadline_seconds and not client.get_session(session_id).has_input:
        time.sleep(0.5)
    return client.get_session(session_id).has_input


def delete_withdrawals(node):
    """A lost disk never gets these records back. Real losses would also disturb the member's disk check."""
    with closing(Database(Path(node.state_directory))) as database:
        keys = [key for key in database.list_keys() if "entry/refused-withdrawals/" in key]
        database.stage_transaction(dict.fromkeys(keys))
        database.commit()


@parametrize_trigger("lost_count", 3, len(OTHER_MEMBERS), "a holder does not recover the withdrawals")
def test_withdrawal_holds_after_its_holders_have_lost_their_records(tmp_path, lost_count):
    with run_with_outdated_copy(tmp_path) as (alliance, first_id):
        alliance.clients[0].cancel_session(first_id)
        wait_for_status(alliance, first_id, "refused")
        alliance.cluster.stop()
        for index in OTHER_MEMBERS[:lost_count]:
            delete_withdrawals(alliance.nodes[index])
        assert not gets_standing_input(alliance, announce_next_session(alliance))


@parametrize_trigger(
    "pause_seconds", 0, 2 * REQUEST_TIMEOUT_SECONDS, "the poll of an earlier roster version needs no quorum"
)
def test_withdrawal_holds_while_the_holders_of_an_earlier_version_are_paused(tmp_path, pause_seconds):
    with run_with_outdated_copy(tmp_path) as (alliance, first_id):
        alliance.clients[0].cancel_session(first_id)
        wait_for_status(alliance, first_id, "refused")
        alliance.cluster.start()
        wait_for_status(alliance, first_id, "refused", [MEMBER])
        alliance.install_version(alliance.assemble_amendment(policy={"contributor_threshold": 6}))
        export_file = Path(alliance.nodes[MEMBER].config_file).with_name("costs.csv")
        hidden_file = export_file.rename(export_file.with_suffix(".hidden"))
        second_id = announce_next_session(alliance)
        wait_until(lambda: has_warning(alliance.clients[MEMBER], second_id))
        holders = [alliance.nodes[index] for index in OTHER_MEMBERS]
        try:
            for node in holders:
                node.send_signal(signal.SIGSTOP)
            hidden_file.rename(export_file)
            time.sleep(pause_seconds)
        finally:
            for node in holders:
                node.send_signal(signal.SIGCONT)
        assert not gets_standing_input(alliance, second_id)
