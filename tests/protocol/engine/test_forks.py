"""An organizer beyond the limit of forks neither blocks a period nor gets a member counted twice."""

import pytest
from msgspec.structs import replace

from peermean.protocol.core.frames import AnnouncementReply, encode
from peermean.protocol.sessions.announcement import sign_announcement
from peermean.statistics.spec import encode_spec
from peermean.testing.checked_network import CheckedNetwork

MEMBERS = list(range(9))


@pytest.mark.parametrize("fork_count", [2, 3])
def test_forks_of_another_organizer_do_not_block_a_period(fork_count, monkeypatch):
    """Each member records two forks, and gets the third because most of its neighbors list it."""
    monkeypatch.setattr("peermean.protocol.sessions.registry.MAX_FORKED_SESSIONS", 4)
    network, cheater, forks = CheckedNetwork(len(MEMBERS), seed=1, organizer_count=2), 1, []
    simulation, session_id = network.simulation, network.open_session(period="may")
    encoded_spec = encode_spec(replace(network.history.sessions[session_id].spec, period="May"))
    for sequence in range(fork_count):
        consumed_id = network.announce_session(organizer=cheater)
        network.client.cancel_session(consumed_id)
        simulation.wait_until_final(consumed_id, MEMBERS)
        fork = sign_announcement(network.roster, simulation.identities[cheater], sequence, encoded_spec)
        forks.append(encode(fork))
    for index, member in enumerate(network.roster.neighbors[cheater]):
        for offset in range(2):
            reply = AnnouncementReply((forks[(index + offset) % fork_count],))
            simulation.transmit(cheater, member, encode(reply))
    simulation.run_for(20.0)
    assert len(network.get_engine(0).lifecycle.registry.unfinished) == 1 + fork_count
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == MEMBERS


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_member_that_may_have_voted_for_a_consumed_fork_awaits_its_outcome(is_disk_lost, monkeypatch):
    network = CheckedNetwork(len(MEMBERS), seed=1)
    consumed_id = bytes.fromhex(network.open_session([1], period="may"))
    session_id = bytes.fromhex(network.open_session([2], period="May"))
    if is_disk_lost:
        network.replace_disk(5, {})
        network.simulation.run_for(5.0)
    chain, records = network.get_engine(5).chain, network.get_engine(5).lifecycle.registry.unfinished
    if is_disk_lost:
        del chain.sessions.states[consumed_id]
    assert chain.head.agreement.rules._find_counted_mask(records[session_id]) is not None
    monkeypatch.setattr("peermean.protocol.sessions.registry.MAX_FORKED_SESSIONS", 0)
    chain.eligibility.checkpoint = chain.eligibility.checkpoint.consume_sessions([records[consumed_id]])
    assert chain.head.agreement.rules._find_counted_mask(records[session_id]) is None
