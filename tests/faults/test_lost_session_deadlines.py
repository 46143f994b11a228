"""A lost session is announced again although `closes_at` passes while its refusal awaits a member."""

import pytest

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from tests.protocol.amendments.support import Network
from tests.protocol.amendments.test_joint_restores import (
    create_backups,
    list_open_sessions,
    restore_backups,
    wait_until_recovered,
)

MEMBERS = range(9)
*RESTORED_MEMBERS, ABSENT_MEMBER = MEMBERS
OPEN_SECONDS = 120


def get_unix_seconds(network):
    return network.nodes[0].host.get_unix_seconds()


def open_session():
    """Return the network, the session's ID, its `closes_at` and the backups."""
    network = Network(len(MEMBERS))
    closes_at = get_unix_seconds(network) + OPEN_SECONDS
    network.submit_inputs(session_id := network.announce_session("first", closes_at=closes_at))
    return network, session_id, closes_at, create_backups(network, RESTORED_MEMBERS)


def restart_absent_member(network, session_id):
    network.restart(ABSENT_MEMBER)
    network.run_for(30)
    wait_until_recovered(network)
    assert network.find_status(0, session_id).reason == LOST_SESSION_REASON


@pytest.mark.parametrize("absence_seconds", [5, 90, 150])
def test_replacement_keeps_most_of_the_time_that_was_left(absence_seconds):
    network, session_id, closes_at, backups = open_session()
    restore_backups(network, backups)
    network.run_for(absence_seconds)
    network.restart(0)
    restart_absent_member(network, session_id)
    (replacement,) = list_open_sessions(network)
    spec = network.get_member(0).get_owner(replacement.id).get_spec(replacement.id)
    assert (spec.closes_at == closes_at) == (absence_seconds == 5)
    assert OPEN_SECONDS / 2 < spec.closes_at - get_unix_seconds(network) < OPEN_SECONDS
    network.submit_inputs(replacement.id)
    assert network.finish_session(replacement.id) == list(MEMBERS)


def test_session_that_its_organizer_has_replaced_with_another_deadline_is_not_repeated():
    network, session_id, closes_at, backups = open_session()
    restore_backups(network, backups)
    network.run_for(150)
    replacement_id = network.announce_session("first", closes_at=closes_at + 3600)
    restart_absent_member(network, session_id)
    assert [status.id for status in list_open_sessions(network)] == [replacement_id]


def test_session_that_was_due_before_the_restore_is_not_repeated():
    """All disks have lost its result, and a second one could reveal an input."""
    network, session_id, _, backups = open_session()
    backups |= create_backups(network, [ABSENT_MEMBER])
    network.run_for(OPEN_SECONDS)
    assert network.find_status(0, session_id).status == "done"
    restore_backups(network, backups)
    restart_absent_member(network, session_id)
    assert not list_open_sessions(network)
