"""A session that lost disks stall after its manifest gets no second outcome (journal/failed-openings.md)."""

import pytest

from peermean.protocol.instance.certificate import ResultAnnouncement
from peermean.protocol.instance.certification import Certification
from peermean.protocol.instance.context import InstanceContext
from tests.protocol.amendments.support import Network
from tests.protocol.amendments.test_joint_restores import collect_answers, create_backups

MEMBERS = range(9)
RESTORED_MEMBERS = MEMBERS[-4:]
CHEATER, EMPTIED_MEMBER = 1, 2
HONEST_MEMBERS = [member for member in MEMBERS if member != CHEATER]


def withhold_result_certificate(network, session_id):
    """Close the session, and stop all members once only `CHEATER` has its result.

    Return the last disk of `CHEATER` without that result. The votes to honest collectors are lost.
    """
    announce_certificate, broadcast = Certification._announce_certificate, InstanceContext.broadcast
    earlier_disk = {}

    def announce_on_cheater(self, *arguments):
        if self.context.own_index == CHEATER:
            earlier_disk.update(network.nodes[CHEATER].disk)
            for member in HONEST_MEMBERS:
                network.call_later(0, lambda member=member: network.crash(member))
            announce_certificate(self, *arguments)

    def broadcast_unless_certificate(self, message, origin):
        if not isinstance(message, ResultAnnouncement):
            broadcast(self, message, origin)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Certification, "_announce_certificate", announce_on_cheater)
        patch.setattr(InstanceContext, "broadcast", broadcast_unless_certificate)
        network.close_session(session_id)
        network.wait_until_ended(session_id, [CHEATER])
        network.run_for(1)
    network.crash(CHEATER)
    return earlier_disk


def test_withheld_result_certificate_gives_honest_members_no_second_answer():
    network = Network(len(MEMBERS))
    backups = create_backups(network, RESTORED_MEMBERS)
    network.submit_inputs(session_id := network.announce_session("first"))
    backups[CHEATER] = withhold_result_certificate(network, session_id)
    disk_with_result = network.nodes[CHEATER].disk
    for member in MEMBERS:
        network.nodes[member].disk = backups.get(member, network.nodes[member].disk)
        network.restart(member)
    network.run_for(120)

    for member in MEMBERS:
        network.crash(member)
    for member, disk in (CHEATER, disk_with_result), (EMPTIED_MEMBER, {}):
        network.nodes[member].disk = disk
        network.restart(member)
    network.run_for(30)
    for member in set(MEMBERS) - {CHEATER, EMPTIED_MEMBER}:
        network.restart(member)
    network.run_for(60)
    assert collect_answers(network, session_id, HONEST_MEMBERS) == {("done", None)}
