"""A session that an upgrade has interrupted ends although a member has become light, or has a later key."""

from functools import partial

import pytest

from peermean.decoding import ProtocolViolationError, UnknownKeyError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.chain.refusals import HALF_OPENED_REASON
from peermean.protocol.core.frames import Close
from peermean.protocol.lineage.lineage import Lineage
from peermean.protocol.sessions.announcement import (
    compute_denial_statement,
    encode_joint_denial,
    verify_close,
)
from tests.protocol.amendments.support import MEMBERS, Network
from tests.protocol.amendments.test_awaited_signers import demote_member, replace_key
from tests.protocol.amendments.test_replaced_keys import change_key
from tests.upgrade.support import read_disks
from tests.upgrade.test_expelled_deniers import ORGANIZER, upgrade_without_member
from tests.upgrade.test_released_slots import list_session_ids

MEMBER = 3


def rotate_key(network, member):
    change_key(network, member, is_rotation=True)


def replace_key_and_demote(network, member):
    replace_key(network, member, is_started=False)
    demote_member(network, member)


def interrupt_sessions(release, absent_member):
    directory = release / "batch"
    network = upgrade_without_member(read_disks(directory / "decided"), absent_member)
    network.run_for(10)
    return network, list_session_ids(directory)


@pytest.mark.parametrize("absent_member", [ORGANIZER, MEMBER])
@pytest.mark.parametrize("change_member", [replace_key, rotate_key, demote_member, replace_key_and_demote])
@pytest.mark.parametrize("release", ["version4-slots"], indirect=True)
def test_session_ends_after_a_change_of_the_absent_member(release, change_member, absent_member):
    network, session_ids = interrupt_sessions(release, absent_member)
    change_member(network, absent_member)
    members = network.list_live_members()
    for session_id in session_ids:
        network.wait_until_ended(session_id, members)
        assert {network.find_status(item, session_id).reason for item in members} == {HALF_OPENED_REASON}


@pytest.mark.parametrize("release", ["version4-slots"], indirect=True)
def test_absent_member_with_a_later_key_is_awaited(release):
    network, session_ids = interrupt_sessions(release, MEMBER)
    replace_key(network, MEMBER, is_started=False)
    network.run_for(60)
    for status in map(partial(network.find_status, ORGANIZER), session_ids):
        assert (status.status, status.awaited_members) == ("delayed", [network.get_name(MEMBER)])


@pytest.mark.parametrize("release", ["version4-slots"], indirect=True)
def test_offer_under_a_replaced_key_does_not_count(release):
    network, (session_id, *_) = interrupt_sessions(release, MEMBER)
    denier = max(network.roster.neighbors[MEMBER])
    lifecycle = network.get_member(denier).find_engine(session_id).lifecycle
    record = lifecycle.registry.get_record(bytes.fromhex(session_id))
    record.denial = b"\1"
    *cheaters, honest_member = [peer for peer in network.roster.neighbors[denier] if peer != MEMBER][
        : FAULT_BOUND + 1
    ]
    assert not lifecycle.outcome_poll.accept_earlier_outcome(MEMBER, record)
    replace_key(network, MEMBER, is_started=False)
    assert not any(lifecycle.outcome_poll.accept_earlier_outcome(peer, record) for peer in cheaters)
    assert lifecycle.outcome_poll.accept_earlier_outcome(honest_member, record)


def test_verdict_on_a_denial_is_independent_of_later_versions():
    network, session_id = Network(), bytes(32)
    identities = [list(network.identities)]
    for _ in range(2):
        replace_key(network, MEMBER)
        identities.append(list(network.identities))
    rosters = list(network.get_member(ORGANIZER).lineage.rosters.values())

    def verify_denials(named_version, key_version, known_version):
        roster_id = rosters[named_version - 1].roster_id if named_version > 1 else b""
        statement = compute_denial_statement(session_id, roster_id)
        denials = [identities[key_version - 1][member].sign_vote(statement) for member in MEMBERS]
        close = Close(session_id, is_cancellation=True, denial=encode_joint_denial(denials, roster_id))
        lineage = Lineage(identities[0][ORGANIZER], print, rosters[:known_version])
        verify_close(network.roster, ORGANIZER, close, lineage)

    for version in 1, 2, 3:
        for known_version in range(1, version):
            with pytest.raises(UnknownKeyError):
                verify_denials(version, version, known_version)
        for known_version in range(version, 4):
            verify_denials(version, version, known_version)
            for key_version in {1, 2, 3} - {version}:
                with pytest.raises(ProtocolViolationError, match="not signed"):
                    verify_denials(version, key_version, known_version)
