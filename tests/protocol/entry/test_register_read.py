"""A member's read of its own register after a start, and a restart before the certificate."""

import pytest
from msgspec.structs import replace

from peermean.protocol.entry import frames
from peermean.protocol.register.writer import InputState
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, alter_type, drop_type, open_ready_session, record_type


@pytest.fixture
def network():
    return EntryNetwork(20)


def restart_on_disk(network, disk):
    network.simulation.crash(OWNER)
    network.simulation.nodes[OWNER].disk = dict(disk)
    network.simulation.restart(OWNER)


def observe_states(network, session_id, duration_seconds=2.0):
    """Return the distinct states in the order of their first appearance."""
    states = []
    for _ in range(round(duration_seconds / 0.002)):
        states.append(network.get_component(OWNER).reader.get_input_state(session_id))
        network.simulation.run_for(0.002)
    return list(dict.fromkeys(states))


def list_heaviest_holders(network):
    indexes = network.assignment.get_home_shard(OWNER).share_indexes
    return sorted(indexes.keys() - {OWNER}, key=lambda holder: -len(indexes[holder]))


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_replaced_disk_shows_the_latest_request_despite_holders_that_hide_it(network, is_empty, is_withdrawn):
    session_id = open_ready_session(network)
    if is_withdrawn:
        network.check_committed(network.submit_input(OWNER, session_id))
    disk = {} if is_empty else dict(network.simulation.nodes[OWNER].disk)
    send_request = network.withdraw_input if is_withdrawn else network.submit_input
    network.check_committed(send_request(OWNER, session_id))
    hidden = [
        alter_type(network, holder, frames.RegisterAnswer, lambda _, frame: replace(frame, entries=()))
        for holder in list_heaviest_holders(network)[:2]
    ]
    restart_on_disk(network, disk)
    expected_state = InputState.NONE if is_withdrawn else InputState.COMMITTED
    assert observe_states(network, session_id) == [InputState.PENDING, expected_state]
    assert all(hidden)
    assert network.get_component(OWNER).get_input(session_id).is_superseded


def test_read_completes_a_lost_entry_that_lacked_its_write_quorum(network):
    session_id, receivers = open_ready_session(network), list_heaviest_holders(network)[:8]
    alter_type(network, OWNER, frames.Register, lambda peer, frame: frame if peer in receivers else None)
    network.submit_input(OWNER, session_id)
    network.simulation.run_for(1)
    assert network.find_committed_version(OWNER, session_id) is None
    restart_on_disk(network, {})
    assert observe_states(network, session_id) == [InputState.PENDING, InputState.COMMITTED]
    assert network.find_committed_version(OWNER, session_id).number == 1


@pytest.mark.parametrize("is_absent", [False, True])
def test_empty_disk_does_not_report_an_unacknowledged_entry_as_none(network, is_absent):
    session_id, holders = open_ready_session(network), list_heaviest_holders(network)[:2]
    alter_type(network, OWNER, frames.Register, lambda peer, frame: frame if peer in holders else None)
    network.submit_input(OWNER, session_id)
    network.simulation.run_for(1)
    assert network.find_committed_version(OWNER, session_id) is None
    for holder in holders if is_absent else ():
        network.simulation.pause(holder)
    restart_on_disk(network, {})
    assert InputState.NONE not in observe_states(network, session_id)
    network.check_committed(network.withdraw_input(OWNER, session_id))
    assert observe_states(network, session_id, 0.1) == [InputState.NONE]


@pytest.mark.parametrize("is_forged", [False, True])
def test_read_ignores_a_promise_that_its_member_has_not_signed(network, is_forged):
    session_id, other_member = open_ready_session(network), list_heaviest_holders(network)[1]
    sent = record_type(network, other_member, frames.Register)
    network.check_committed(network.submit_input(other_member, session_id))
    signed = sent[0][1].entry.signed
    promises = (replace(signed, member=OWNER) if is_forged else signed,)
    altered = [
        alter_type(network, holder, frames.RegisterAnswer, lambda _, frame: replace(frame, promises=promises))
        for holder in list_heaviest_holders(network)[:2]
    ]
    restart_on_disk(network, {})
    assert observe_states(network, session_id)[-1] is InputState.NONE
    assert all(altered)


def test_read_waits_for_a_quorum_and_rejects_a_forged_entry(network):
    session_id = open_ready_session(network)
    sent = record_type(network, OWNER, frames.Register)
    network.check_committed(network.submit_input(OWNER, session_id))
    entry, (cheater, *absent) = sent[0][1].entry, list_heaviest_holders(network)
    forged = replace(entry, signed=replace(entry.signed, number=2))
    alter_type(network, cheater, frames.RegisterAnswer, lambda _, frame: replace(frame, entries=(forged,)))
    for holder in absent:
        network.simulation.pause(holder)
    network.simulation.restart(OWNER)
    assert observe_states(network, session_id) == [InputState.PENDING]
    assert network.simulation.nodes[OWNER].engine.counters["protocol_violations"]
    for holder in absent:
        network.simulation.resume(holder)
    assert observe_states(network, session_id)[-1] is InputState.COMMITTED
    assert not network.get_component(OWNER).get_input(session_id).is_superseded


@pytest.mark.parametrize("has_input", [False, True])
def test_restart_before_the_certificate_leaves_the_earlier_state(network, has_input):
    session_id = open_ready_session(network)
    if has_input:
        network.check_committed(network.submit_input(OWNER, session_id))
    version = network.find_committed_version(OWNER, session_id)
    withheld = [drop_type(network, member, frames.Signature) for member in range(20)]
    network.submit_input(OWNER, session_id)
    network.simulation.run_until(lambda: any(withheld))
    network.simulation.restart(OWNER)
    assert observe_states(network, session_id)[-1] is (InputState.COMMITTED if has_input else InputState.NONE)
    assert network.find_committed_version(OWNER, session_id) == version


def test_no_link_carries_a_readable_signature_of_a_verifier(network):
    session_id, traffic = open_ready_session(network), []
    signatures = [record_type(network, member, frames.Signature) for member in range(20)]
    drop_type(network, OWNER, frames.Register)
    network.simulation.frame_listeners.append(lambda source, destination, data: traffic.append(data))
    network.submit_input(OWNER, session_id)
    network.simulation.run_for(0.2)
    sent = [frame.signature for items in signatures for _, frame in items]
    assert len(sent) >= 6
    assert not any(signature in data for signature in sent for data in traffic)
