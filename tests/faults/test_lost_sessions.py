"""A session in which too many holders abstain is refused, and its organizer's node announces it again."""

import pytest

from peermean.decoding import ProtocolViolationError
from peermean.protocol.chain.abstentions import Abstention, AbstentionNotices
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.chain.values import Agenda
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


def list_open_sessions(network):
    return [status.id for status in network.get_engine(ORGANIZER).owner.list_unfinished_sessions()]


@pytest.mark.parametrize(
    ("member_count", "cause_loss"),
    [
        pytest.param(MEMBER_COUNT, restore_all_backups, id="joint restore"),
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


def test_lost_session_is_refused_without_its_organizer():
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    session_id = network.open_session()
    network.simulation.crash(ORGANIZER)
    lose_disks(network, range(6, 12))
    assert network.wait_for_result(session_id) == []
    network.simulation.restart(ORGANIZER)
    network.simulation.run_for(10)
    assert len(set(list_open_sessions(network)) - {session_id}) == 1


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
