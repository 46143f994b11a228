"""A file copy from before an unwitnessed withdrawal, whose holders do not show that withdrawal."""

import signal
import time
from pathlib import Path

from peermean.node.lookups.withdrawal_poll import REQUEST_TIMEOUT_SECONDS
from tests.node.support import wait_until
from tests.node.test_consent import has_warning
from tests.node.test_standing_after_copy import (
    MEMBER,
    OTHER_MEMBERS,
    announce_next_session,
    has_standing_input,
    run_with_outdated_copy,
    wait_for_status,
)
from tests.open_bugs.support import parametrize_trigger


@parametrize_trigger("lost_count", 3, len(OTHER_MEMBERS), "a holder does not recover the withdrawals")
def test_withdrawal_holds_after_its_holders_have_lost_their_disks(tmp_path, lost_count):
    with run_with_outdated_copy(tmp_path) as (alliance, first_id):
        alliance.clients[0].cancel_session(first_id)
        wait_for_status(alliance, first_id, "refused")
        for start in range(0, lost_count, 3):
            indexes = OTHER_MEMBERS[start : start + 3]
            for index in indexes:
                alliance.replace_state(index)
            alliance.cluster.start([alliance.nodes[index].name for index in indexes])
            wait_for_status(alliance, first_id, "refused", indexes)
        assert not has_standing_input(alliance, announce_next_session(alliance))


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
        assert not has_standing_input(alliance, second_id)
