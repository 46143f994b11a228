"""A session in which too many holders abstain is refused and announced again, unless it may have a result."""

import pytest

from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.abstentions import Abstention, AbstentionNotices
from peermean.protocol.chain.loss_confirmations import LossSignatures
from peermean.protocol.chain.refusals import CANCELLATION_REASON, LOST_SESSION_REASON
from peermean.protocol.chain.values import Agenda
from peermean.protocol.engine.status import UNWRITABLE_REASON
from peermean.store_keys import RESTORED_KEY
from peermean.testing.checked_network import CheckedNetwork
from tests.protocol.engine.support import MEMBER_COUNT, MEMBERS

ORGANIZER = 0


def restore_all_backups(network):
    simulation = network.simulation
    simulation.run_for(3)
    backups = [node.disk | {RESTORED_KEY: b"1"} for node in simulation.nodes]
    for member in network.members:
        simulation.crash(member)
    for member in network.members:
        network.replace_disk(member, backups[member])


def lose_disks(network, members):
    for member in members:
        network.replace_disk(member, {})
        network.simulation.run_for(5)


def restore_file_copies(network, copies):
    """No witness can tell these from a joint restore of copies of different ages."""
    for member, disk in copies.items():
        network.replace_disk(member, disk)
        network.simulation.run_for(5)


def create_file_copies(network, members):
    network.simulation.run_for(3)
    return {member: dict(network.simulation.nodes[member].disk) for member in members}


def list_open_sessions(network):
    return [status.id for status in network.get_engine(ORGANIZER).owner.list_unfinished_sessions()]


@pytest.mark.parametrize(
    ("member_count", "cause_loss"),
    [
        pytest.param(MEMBER_COUNT, restore_all_backups, id="joint restore"),
        pytest.param(MEMBER_COUNT, lambda network: lose_disks(network, range(6)), id="the organizer's disk"),
        pytest.param(24, restore_all_backups, id="joint restore of 24"),
        pytest.param(
            MEMBER_COUNT, lambda network: lose_disks(network, range(6, 12)), id="disks lost in turn"
        ),
    ],
)
def test_lost_session_is_replaced_by_one_that_counts_the_same_period(member_count, cause_loss):
    network = CheckedNetwork(member_count, seed=1)
    lost_id = network.open_session()
    cause_loss(network)
    assert network.wait_for_result(lost_id) == []
    assert network.get_status(ORGANIZER, lost_id).reason == LOST_SESSION_REASON
    network.simulation.run_for(5)

    (session_id,) = list_open_sessions(network)
    spec = network.history.sessions[lost_id].spec
    assert network.get_engine(ORGANIZER).owner.get_spec(session_id).period == spec.period
    network.history.record_session(session_id, spec, ORGANIZER)
    network.markets[session_id] = network.markets[lost_id]
    network.commit_inputs(session_id, network.members)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == list(network.members)


@pytest.mark.parametrize("absent_member", [ORGANIZER, 3])
def test_session_that_file_copies_have_lost_is_delayed_until_every_member_has_confirmed_it(absent_member):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    copies = create_file_copies(network, range(6, 12))
    session_id = network.open_session()
    network.simulation.crash(absent_member)
    restore_file_copies(network, copies)
    for member in (1, *copies):
        network.simulation.restart(member)
        network.simulation.run_for(2)
    network.simulation.run_for(60)
    status = network.get_status(1, session_id)
    absent_name = network.roster.members[absent_member].name
    assert (status.status, status.awaited_members) == ("delayed", [absent_name])
    assert f"missing from {absent_name}." in status.reason

    network.simulation.restart(absent_member)
    assert network.wait_for_result(session_id) == []
    network.simulation.run_for(10)
    assert len(set(list_open_sessions(network)) - {session_id}) == 1


def test_organizer_can_cancel_a_lost_session_without_an_absent_member():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    copies = create_file_copies(network, range(6, 12))
    session_id = network.open_session()
    network.simulation.crash(3)
    restore_file_copies(network, copies)
    network.simulation.run_for(20)
    assert network.get_status(ORGANIZER, session_id).status == "delayed"
    network.client.cancel_session(session_id)
    assert network.wait_for_result(session_id) == []
    assert network.get_status(ORGANIZER, session_id).reason == CANCELLATION_REASON


@pytest.mark.parametrize("absence_seconds", [0, 20, 120])
@pytest.mark.parametrize("has_second_session", [False, True])
def test_result_survives_on_the_only_node_that_is_not_restored(absence_seconds, has_second_session):
    """The intact member confirms the loss of the second session, which must not cover the first."""
    *restored_members, intact_member = MEMBERS
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation = network.simulation
    second_id = network.open_session(topic="second") if has_second_session else None
    session_id = network.open_session()
    simulation.run_for(3)
    backups = [node.disk | {RESTORED_KEY: b"1"} for node in simulation.nodes]
    network.close_session(session_id)
    simulation.wait_until_final(session_id, network.members)
    simulation.run_for(3)
    for member in network.members:
        simulation.crash(member)
    for member in restored_members:
        network.replace_disk(member, backups[member])
    simulation.run_for(absence_seconds)
    simulation.restart(intact_member)
    simulation.run_for(20)
    assert {network.get_status(member, session_id).status for member in MEMBERS} == {"done"}
    if second_id:
        assert {network.get_status(member, second_id).reason for member in MEMBERS} == {LOST_SESSION_REASON}
    assert len(list_open_sessions(network)) == has_second_session


@pytest.mark.parametrize("empty_members", [(), (4, 7)])
def test_session_that_is_later_than_backups_of_different_ages_is_refused(empty_members):
    """A later backup of a neighbor exposes a disk as old, but hides that it has held inputs since."""
    *restored_members, intact_member = MEMBERS
    network, backups = CheckedNetwork(MEMBER_COUNT, seed=1), {}
    simulation = network.simulation
    for member in MEMBERS:
        backups[member] = simulation.nodes[member].disk | {RESTORED_KEY: b"1"}
        if member % 3 == 2:
            session_id = network.open_session(range(6), topic=f"topic-{member}")
            simulation.run_for(3)
    for member in MEMBERS:
        simulation.crash(member)
    for member in restored_members:
        network.replace_disk(member, {} if member in empty_members else backups[member])
    simulation.run_for(20)
    simulation.restart(intact_member)
    simulation.run_for(30)
    assert {network.get_status(member, session_id).reason for member in MEMBERS} == {LOST_SESSION_REASON}
    later_id = network.open_session(topic="later")
    network.close_session(later_id)
    assert network.wait_for_result(later_id) == MEMBERS


@pytest.mark.parametrize(
    "cause_loss", [restore_all_backups, lambda network: lose_disks(network, range(1, 7))]
)
def test_member_without_its_disk_learns_that_its_input_is_void(cause_loss):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    cause_loss(network)
    assert network.wait_for_result(session_id) == []
    registries = (network.get_engine(member).lifecycle.registry for member in MEMBERS)
    records = [registry.get_record(bytes.fromhex(session_id)) for registry in registries]
    assert all(record.has_input or record.may_have_lost_input for record in records)

    network.simulation.run_for(5)
    lose_disks(network, [ORGANIZER])
    record = network.get_engine(ORGANIZER).lifecycle.registry.get_record(bytes.fromhex(session_id))
    assert not record.may_have_lost_input
    assert len(network.get_engine(ORGANIZER).owner.list_sessions()) == 2


@pytest.mark.parametrize(("lost_disk_count", "expected_reason"), [(2, None), (4, UNWRITABLE_REASON)])
def test_open_session_without_a_write_quorum_says_so(lost_disk_count, expected_reason):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    lose_disks(network, MEMBERS[-lost_disk_count:])
    status = network.get_status(ORGANIZER, session_id)
    assert (status.status, status.reason) == ("open", expected_reason)


def test_restarted_members_get_the_abstentions_again():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    lose_disks(network, range(8, 12))
    for member in MEMBERS:
        network.simulation.restart(member)
        network.simulation.run_for(2)
    assert network.get_status(ORGANIZER, session_id).status == "open"
    lose_disks(network, range(6, 8))
    assert network.wait_for_result(session_id) == []


def test_false_abstentions_of_two_cheaters_refuse_no_session():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    for cheater in (3, 4):
        abstentions = network.get_engine(cheater).chain.abstentions
        signature = network.simulation.identities[cheater].sign(abstentions._compute_statement(2**40))
        abstentions._add_abstentions({cheater: Abstention(2**40, signature)})
    lose_disks(network, [11])
    chain = network.get_engine(ORGANIZER).chain
    assert set(chain.abstentions._abstentions) == {3, 4, 11}
    assert chain.head.agreement.rules.derive_value(3, Agenda(lost_ids=(bytes.fromhex(session_id),))) is None
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS


@pytest.mark.parametrize("holder", [3, MEMBER_COUNT, -1])
def test_abstention_without_its_holders_signature_is_rejected(holder):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    abstentions = network.get_engine(ORGANIZER).chain.abstentions
    signature = network.simulation.identities[-1].sign(abstentions._compute_statement(0))
    frame = AbstentionNotices({holder: Abstention(0, signature)})
    with pytest.raises(ProtocolViolationError, match="not signed by a holder"):
        abstentions._handle_notices(network.roster.neighbors[ORGANIZER][0], frame)
    stranger = next(item for item in MEMBERS[1:] if item not in network.roster.neighbors[ORGANIZER])
    with pytest.raises(ProtocolViolationError, match="not a neighbor"):
        abstentions._handle_notices(stranger, frame)


@pytest.mark.parametrize("member", [3, MEMBER_COUNT, -1])
def test_confirmation_without_its_members_signature_is_rejected(member):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    confirmations = network.get_engine(ORGANIZER).chain.loss_confirmations
    confirmations._set_statement(bytes(32))
    signature = network.simulation.identities[5].sign(confirmations._statement)
    frame = LossSignatures(confirmations._statement, {member: signature}, is_first=True)
    with pytest.raises(ProtocolViolationError, match="not signed by it"):
        confirmations._handle_signatures(network.roster.neighbors[ORGANIZER][0], frame)
    stranger = next(item for item in MEMBERS[1:] if item not in network.roster.neighbors[ORGANIZER])
    with pytest.raises(ProtocolViolationError, match="not a neighbor"):
        confirmations._handle_signatures(stranger, frame)


@pytest.mark.parametrize("absent_members", [[], [3], [ORGANIZER]])
def test_lost_session_ends_while_a_member_is_absent(absent_members):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    for member in absent_members:
        network.simulation.crash(member)
    lose_disks(network, range(6, MEMBER_COUNT))
    network.simulation.run_for(120)
    assert network.get_status(1, session_id).reason == LOST_SESSION_REASON
    for member in absent_members:
        network.simulation.restart(member)
    network.simulation.run_for(10)
    assert len(set(list_open_sessions(network)) - {session_id}) == 1


@pytest.mark.parametrize("has_older_session", [False, True])
def test_closed_session_is_refused_although_its_stale_holders_have_an_older_open_one(has_older_session):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    network.simulation.run_for(3)
    for member in (10, 11):
        network.simulation.crash(member)
    if has_older_session:
        network.open_session(topic="older")
    session_id = network.open_session()
    lose_disks(network, (10, 11, 9, 8, 7, 6))
    network.close_session(session_id)
    network.simulation.run_for(30)
    assert network.get_status(ORGANIZER, session_id).reason == LOST_SESSION_REASON


def test_session_that_backups_have_lost_in_turn_ends_while_a_member_is_absent():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    copies = create_file_copies(network, range(6, MEMBER_COUNT))
    session_id = network.open_session()
    network.simulation.crash(3)
    for member, disk in copies.items():
        network.replace_disk(member, disk | {RESTORED_KEY: b"1"})
        network.simulation.run_for(5)
    network.simulation.run_for(30)
    assert network.get_status(ORGANIZER, session_id).reason == LOST_SESSION_REASON
