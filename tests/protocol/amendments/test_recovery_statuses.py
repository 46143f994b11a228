"""After a joint restore, a session's status implies neither that it takes inputs nor that it has none."""

from itertools import groupby

import pytest

from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_joint_restores import (
    INTACT_MEMBER,
    RESTORED_MEMBERS,
    create_backups,
    restore_backups,
)


def announce_session(network, is_admitted):
    """A session is not admitted before its first input while its topic has an open one."""
    if not is_admitted:
        network.announce_session("January")
        network.run_for(1)
    return network.announce_session("February")


def record_statuses(network, session_id, members, duration_seconds):
    """Return each member's statuses, sampled every 5 ms."""
    statuses = {member: [] for member in members}
    for _ in range(200 * duration_seconds):
        network.run_for(0.005)
        for member in members:
            statuses[member].append(network.find_status(member, session_id))
    return statuses.values()


@pytest.mark.parametrize("is_admitted", [False, True])
def test_lost_session_is_not_open_between_its_delay_and_its_refusal(is_admitted):
    network = Network()
    session_id = announce_session(network, is_admitted)
    backups = create_backups(network, MEMBERS)
    network.submit_inputs(session_id)
    restore_backups(network, backups)
    for statuses in record_statuses(network, session_id, MEMBERS, 10):
        names = [name for name, _ in groupby(status.status for status in statuses)]
        assert names[-1] == "refused"
        assert "open" not in names[names.index("delayed") :]


@pytest.mark.parametrize("is_admitted", [False, True])
def test_input_that_an_absent_members_result_counts_is_pending(is_admitted):
    network = Network()
    session_id = announce_session(network, is_admitted)
    backups = create_backups(network, RESTORED_MEMBERS)
    network.submit_inputs(session_id)
    assert network.finish_session(session_id) == MEMBERS
    restore_backups(network, backups)
    for statuses in record_statuses(network, session_id, RESTORED_MEMBERS, 20):
        assert {status.input_state for status in statuses} == {"pending"}

    network.restart(INTACT_MEMBER)
    network.wait_until_ended(session_id, MEMBERS)
    assert {network.find_status(member, session_id).input_state for member in MEMBERS} == {"committed"}
