"""The expulsion of a member that never returns ends the sessions that an upgrade has interrupted."""

import pytest

from peermean.decoding import ProtocolViolationError
from peermean.node.runtime.host import get_key_prefix
from peermean.protocol.chain.refusals import HALF_OPENED_REASON
from peermean.protocol.core.frames import Close
from peermean.protocol.core.host import LOCK_PREFIX
from peermean.protocol.sessions.announcement import (
    compute_denial_statement,
    encode_joint_denial,
    verify_close,
)
from peermean.testing.simulator import Simulation
from tests.protocol.amendments.support import MEMBERS, Network
from tests.upgrade.support import create_stored_session, read_disks
from tests.upgrade.test_interrupted_sessions import store_released_close
from tests.upgrade.test_released_slots import list_session_ids

ORGANIZER = 0


def upgrade_without_member(disks, absent_member):
    network = Network(len(disks), organizer_count=1)
    prefix = get_key_prefix(network.roster)
    for node, disk in zip(network.nodes, disks, strict=True):
        network.crash(node.index)
        node.disk = {key if key.startswith(LOCK_PREFIX) else prefix + key: disk[key] for key in disk}
    for member in set(range(len(disks))) - {absent_member}:
        network.restart(member)
    return network


def assert_expulsion_ends_sessions(disks, session_ids, absent_member):
    network = upgrade_without_member(disks, absent_member)
    members = network.list_live_members()
    network.run_for(30)
    assert {network.find_status(item, key).status for item in members for key in session_ids} == {"delayed"}
    network.amend_roster(
        members[0],
        added=[network.create_member("new").describe_member("new:1")],  # The fixture has the minimum size.
        expelled=[network.get_name(absent_member)],
        policy={"organizers": (network.get_name(members[1]),)},
    )
    for session_id in session_ids:
        network.wait_until_ended(session_id, members)
        assert {network.find_status(item, session_id).reason for item in members} == {HALF_OPENED_REASON}


@pytest.mark.parametrize("absent_member", [ORGANIZER, 3])
@pytest.mark.parametrize("stage", ["locked", "decided"])
@pytest.mark.parametrize("release", ["version4-slots"], indirect=True)
def test_slot_of_release_0_4_ends_once_the_absent_member_is_expelled(release, stage, absent_member):
    directory = release / "batch"
    assert_expulsion_ends_sessions(read_disks(directory / stage), list_session_ids(directory), absent_member)


@pytest.mark.parametrize("absent_member", [ORGANIZER, 3])
def test_session_of_release_0_2_ends_once_the_absent_member_is_expelled(absent_member):
    session = create_stored_session(Simulation(len(MEMBERS), seed=1))
    store_released_close(session, version=2, locked_members=MEMBERS)
    assert_expulsion_ends_sessions(
        [node.disk for node in session.simulation.nodes], [session.id], absent_member
    )


def test_denial_may_omit_only_expelled_members():
    network, session_id, expelled_member = Network(), bytes(32), 3
    network.amend_roster(expelled=[network.get_name(expelled_member)])

    def verify_denials(omitted_members, is_cancellation=True):
        statement = compute_denial_statement(session_id)
        denials = {
            item: network.identities[item].sign_vote(statement)
            for item in MEMBERS
            if item not in omitted_members
        }
        close = Close(session_id, is_cancellation, denial=encode_joint_denial(network.roster, denials))
        verify_close(network.roster, ORGANIZER, close, network.get_member(ORGANIZER).lineage)

    verify_denials([])
    verify_denials([expelled_member])
    for arguments in ([4], True), ([expelled_member, 4], True), ([], False):
        with pytest.raises(ProtocolViolationError):
            verify_denials(*arguments)
