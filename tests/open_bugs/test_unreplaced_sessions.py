"""A node that returns after a session was lost cannot tell whether its earlier disk saw that session end."""

from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.testing.checked_network import CheckedNetwork
from tests.faults.test_lost_session_deadlines import (
    ABSENT_MEMBER,
    OPEN_SECONDS,
    open_session,
    restart_absent_member,
)
from tests.faults.test_lost_sessions import ORGANIZER, lose_disks
from tests.open_bugs.support import MEMBER_COUNT, parametrize_trigger, require_condition
from tests.protocol.amendments.test_joint_restores import list_open_sessions, restore_backups


@parametrize_trigger("outage_seconds", 10, OPEN_SECONDS + 10, "the same backups could precede a result")
def test_session_whose_deadline_passes_during_an_outage_is_announced_again(outage_seconds):
    network, session_id, _, backups = open_session()
    for member in (*backups, ABSENT_MEMBER):
        network.crash(member)
    network.run_for(outage_seconds)
    restore_backups(network, backups)
    restart_absent_member(network, session_id)
    assert list_open_sessions(network)


@parametrize_trigger("is_absent", False, True, "only a disk that has confirmed the loss repeats the session")
def test_organizer_with_a_lost_disk_announces_its_lost_session_again(is_absent):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    if is_absent:
        network.simulation.crash(ORGANIZER)
    else:
        lose_disks(network, [ORGANIZER])
    lose_disks(network, range(6, MEMBER_COUNT))
    network.simulation.run_for(120)
    if is_absent:
        lose_disks(network, [ORGANIZER])
    network.simulation.run_for(60)
    reason = network.get_status(ORGANIZER, session_id).reason
    require_condition(reason == LOST_SESSION_REASON, f"the session's reason is {reason}")
    assert len(network.get_engine(ORGANIZER).owner.list_sessions()) == 2
