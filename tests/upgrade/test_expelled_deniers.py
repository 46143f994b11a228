"""The expulsion of a member that never returns ends the sessions that an upgrade has interrupted."""

from functools import partial

import pytest

from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import FAULT_BOUND
from peermean.node.runtime.host import get_key_prefix
from peermean.protocol.chain.refusals import HALF_OPENED_REASON
from peermean.protocol.core.frames import Close, Finished, OutcomeQuery, OutcomeReply, encode
from peermean.protocol.core.host import LOCK_PREFIX
from peermean.protocol.sessions.announcement import (
    compute_denial_statement,
    encode_joint_denial,
    verify_close,
)
from peermean.testing.simulator import Simulation
from tests.protocol.amendments.support import MEMBERS, Network
from tests.upgrade.support import create_stored_session, read_disks
from tests.upgrade.test_interrupted_sessions import (
    VERSION2_REASON,
    create_version2_refusal,
    store_released_close,
)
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


def expel_member(network, member):
    proposer, organizer = network.list_live_members()[:2]
    network.amend_roster(
        proposer,
        added=[network.create_member("new").describe_member("new:1")],  # The fixture has the minimum size.
        expelled=[network.get_name(member)],
        policy={"organizers": (network.get_name(organizer),)},
    )


def assert_expulsion_ends_sessions(disks, session_ids, absent_member):
    network = upgrade_without_member(disks, absent_member)
    members = network.list_live_members()
    network.run_for(30)
    assert {network.find_status(item, key).status for item in members for key in session_ids} == {"delayed"}
    expel_member(network, absent_member)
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
    session = create_stored_session(Simulation(len(MEMBERS), seed=1, protocol_version=6))
    store_released_close(session, version=2, locked_members=MEMBERS)
    assert_expulsion_ends_sessions(
        [node.disk for node in session.simulation.nodes], [session.id], absent_member
    )


@pytest.mark.parametrize("is_expelled_first", [False, True])
def test_expulsion_refuses_no_session_whose_outcome_a_denier_has_taken(is_expelled_first):
    """The collector asks for denials early or withholds them, and two cheaters show the outcome."""
    session, denier = create_stored_session(Simulation(len(MEMBERS), seed=1, protocol_version=6)), 2
    store_released_close(session, version=2, locked_members=MEMBERS)
    neighbors = [item for item in session.simulation.roster.neighbors[denier] if item != ORGANIZER]
    sources, session_id = neighbors[: FAULT_BOUND + 1], bytes.fromhex(session.id)
    network = upgrade_without_member([node.disk for node in session.simulation.nodes], sources[0])
    members = network.list_live_members()

    def inject_frames(member, sender, *frames):
        engine = network.get_member(member).find_engine(session.id)
        network.run_on_member(member, partial(engine.receive_frames, sender, list(map(encode, frames))))

    network.run_for(10)
    lifecycle = network.get_member(ORGANIZER).find_engine(session.id).lifecycle
    lifecycle.outcome_poll._cancel_session = lambda record, denial: None
    lifecycle.outcome_poll.accept_earlier_outcome = lambda peer, record: False
    for _ in range(2):  # The first query only has the denial witnessed.
        for member in members[1:]:
            inject_frames(member, ORGANIZER, OutcomeQuery(session_id, needs_denial=True, member=member))
        network.run_for(1)
    if is_expelled_first:
        expel_member(network, sources[0])
        network.run_for(10)
    reply = OutcomeReply(session_id, create_version2_refusal(session))
    for source in sources:
        inject_frames(denier, source, Finished(session_id), reply)
    if not is_expelled_first:
        expel_member(network, sources[0])
    lifecycle.outcome_poll._cancel_session = lifecycle._cancel_half_opened_session
    network.run_for(30)
    statuses = [network.find_status(member, session.id) for member in members]
    expected = HALF_OPENED_REASON if is_expelled_first else VERSION2_REASON
    assert {status.reason for status in statuses if status.is_final} == {expected}


def test_denial_may_omit_only_expelled_members():
    network, session_id, expelled_member = Network(), bytes(32), 3
    network.amend_roster(expelled=[network.get_name(expelled_member)])

    def verify_denials(omitted_members, is_cancellation=True, is_roster_signed=True):
        roster_id = network.get_roster().roster_id if omitted_members else b""
        statement = compute_denial_statement(session_id, roster_id if is_roster_signed else b"")
        signers = set(MEMBERS).difference(omitted_members)
        denials = [network.identities[item].sign_vote(statement) for item in signers]
        close = Close(session_id, is_cancellation, denial=encode_joint_denial(denials, roster_id))
        verify_close(network.roster, ORGANIZER, close, network.get_member(ORGANIZER).lineage)

    verify_denials([])
    verify_denials([expelled_member])
    for arguments in ([4], True), ([expelled_member, 4], True), ([], False), ([expelled_member], True, False):
        with pytest.raises(ProtocolViolationError):
            verify_denials(*arguments)
