"""A chain skips a slot in which too many members abstain, and no cheater can make it do so."""

import pytest

from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.slot_skips import STALL_TIMEOUT_SECONDS, SkipCertificate, SlotSkips
from peermean.protocol.chain.values import Agenda
from peermean.protocol.engine.status import MISSING_VOTE_MESSAGE
from peermean.store_keys import RESTORED_KEY
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.engine_adapter import describe_frame
from tests.protocol.engine.support import MEMBER_COUNT, MEMBERS

ABSENT_MEMBER = MEMBER_COUNT - 1
NOTICE_THRESHOLD = 5


def lose_disks_in_undecided_slot(network, session_id, lost_disk_count):
    """Return a function that lets the votes pass again."""
    simulation, agreement = network.simulation, network.get_engine(0).chain.head.agreement
    stop_dropping = simulation.drop_frames(lambda _, __, data: describe_frame(data).type_name == "Vote")
    network.close_session(session_id)
    simulation.run_for(1)
    assert agreement.proposed_views
    for member in range(1, 1 + lost_disk_count):
        network.replace_disk(member, {})
        simulation.run_for(2)
    return stop_dropping


def sign_notices(network, members, slot_number):
    statement = network.get_engine(0).chain.skips._compute_statement(slot_number)
    return {member: network.simulation.identities[member].sign(statement) for member in members}


@pytest.mark.parametrize("lost_disk_count", [NOTICE_THRESHOLD - 1, NOTICE_THRESHOLD])
def test_session_counts_every_input_after_disks_are_lost_in_its_undecided_slot(lost_disk_count):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    lose_disks_in_undecided_slot(network, session_id, lost_disk_count)()
    assert network.wait_for_result(session_id, timeout_seconds=300) == MEMBERS
    assert bool(network.count_events("slot_skips")) == (lost_disk_count == NOTICE_THRESHOLD)


def test_no_session_proceeds_before_every_member_has_confirmed_the_gap():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, session_id = network.simulation, network.open_session()
    stop_dropping = lose_disks_in_undecided_slot(network, session_id, NOTICE_THRESHOLD)
    simulation.crash(ABSENT_MEMBER)
    stop_dropping()
    simulation.run_for(60)
    simulation.restart(0)
    simulation.run_for(10)
    chain, status = network.get_engine(0).chain, network.get_status(0, session_id)
    assert chain.succession.unconfirmed_gap
    assert (status.status, status.awaited_members) == ("delayed", [network.roster.members[-1].name])
    rules, session_ids = chain.head.agreement.rules, (bytes.fromhex(session_id),)
    assert rules.derive_value(3, Agenda(confirmed_ids=session_ids)) is None
    assert rules.derive_value(3, Agenda(lost_ids=session_ids)) is None
    assert rules.derive_value(3, Agenda(first_skipped_number=1)) is None
    with pytest.raises(ProtocolViolationError, match="before the gap is confirmed"):
        rules.derive_value(3, Agenda(closed_ids=session_ids))

    simulation.restart(ABSENT_MEMBER)
    assert network.wait_for_result(session_id) == MEMBERS


def test_decision_that_only_an_absent_member_has_is_carried_out():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, session_id = network.simulation, network.open_session()
    simulation.run_for(3)
    backups = [node.disk | {RESTORED_KEY: b"1"} for node in simulation.nodes]
    chain = network.get_engine(ABSENT_MEMBER).chain
    stop_dropping = simulation.drop_frames(
        lambda _, destination, __: destination == ABSENT_MEMBER and chain.next_slot_number == 2
    )
    network.close_session(session_id)
    simulation.run_for(1)
    assert chain.next_slot_number == 2
    assert not network.get_status(ABSENT_MEMBER, session_id).is_final
    for member in MEMBERS:
        simulation.crash(member)
    stop_dropping()
    for member in MEMBERS[:-1]:
        network.replace_disk(member, backups[member])
    simulation.run_for(20)
    assert network.get_engine(0).chain.succession.unconfirmed_gap

    simulation.restart(ABSENT_MEMBER)
    assert network.wait_for_result(session_id) == MEMBERS


def test_stores_that_an_earlier_release_left_stalled_recover(monkeypatch):
    with monkeypatch.context() as patches:
        patches.setattr(SlotSkips, "_update_statement", lambda _: None)
        network = CheckedNetwork(MEMBER_COUNT, seed=1)
        session_id = network.open_session()
        lose_disks_in_undecided_slot(network, session_id, NOTICE_THRESHOLD)()
        network.simulation.run_for(60)
        assert network.get_status(0, session_id).status == "delayed"
    for member in MEMBERS:
        network.simulation.restart(member)
    assert network.wait_for_result(session_id) == MEMBERS


def test_member_that_abstains_in_a_stalled_slot_reports_it():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation, session_id = network.simulation, network.open_session()
    stop_dropping = lose_disks_in_undecided_slot(network, session_id, NOTICE_THRESHOLD - 1)
    simulation.crash(ABSENT_MEMBER)
    stop_dropping()
    simulation.run_for(20)
    reasons = [network.get_engine(member).describe_stall() for member in range(NOTICE_THRESHOLD + 1)]
    assert reasons == [None, *[MISSING_VOTE_MESSAGE] * (NOTICE_THRESHOLD - 1), None]
    simulation.restart(ABSENT_MEMBER)
    network.wait_for_result(session_id, timeout_seconds=300)
    assert not any(network.get_engine(member).describe_stall() for member in MEMBERS)


def test_false_notices_of_all_cheaters_and_one_lost_disk_skip_no_slot():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    for cheater in MEMBERS[-network.roster.byzantine_bound :]:
        network.simulation.run_for(1)
        network.get_engine(cheater).chain.skips._sign_statement()
    stop_dropping = lose_disks_in_undecided_slot(network, session_id, 1)
    network.simulation.run_for(5)
    assert len(network.get_engine(0).chain.skips._signatures) == NOTICE_THRESHOLD - 1
    stop_dropping()
    assert network.wait_for_result(session_id, timeout_seconds=300) == MEMBERS
    assert network.count_events("slot_skips") == 0


@pytest.mark.parametrize(
    ("signer_count", "signed_number", "message"),
    [(NOTICE_THRESHOLD - 1, 0, "has 4 notices, expected 5"), (NOTICE_THRESHOLD, 1, "not signed by it")],
)
def test_certificate_without_enough_notices_for_its_slot_is_rejected(signer_count, signed_number, message):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    chain = network.get_engine(0).chain
    certificate = SkipCertificate(0, sign_notices(network, range(signer_count), signed_number))
    with pytest.raises(ProtocolViolationError, match=message):
        chain.skips._handle_certificate(network.roster.neighbors[0][0], certificate)
    assert chain.head.number == 0


@pytest.mark.parametrize("lost_disk_count", [3, 4])
def test_slot_ends_although_disks_are_lost_in_it_and_a_member_is_absent(lost_disk_count):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    head_number = network.get_engine(0).chain.head.number
    stop_dropping = lose_disks_in_undecided_slot(network, session_id, lost_disk_count)
    network.simulation.crash(ABSENT_MEMBER)
    stop_dropping()
    network.simulation.run_for(150)
    assert network.get_engine(0).chain.next_slot_number > head_number


def test_false_notices_of_all_cheaters_skip_no_slot_that_an_outage_stalls():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    network.simulation.run_for(2)
    for cheater in MEMBERS[-network.roster.byzantine_bound :]:
        network.get_engine(cheater).chain.skips._sign_statement()
    lose_disks_in_undecided_slot(network, session_id, 0)
    network.simulation.run_for(STALL_TIMEOUT_SECONDS + 10)
    assert len(network.get_engine(0).chain.skips._signatures) == network.roster.byzantine_bound
    assert network.count_events("slot_skips") == 0
