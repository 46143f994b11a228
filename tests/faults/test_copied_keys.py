"""A member whose record copies another's exchange key and vote key harms neither that member nor a result."""

import pytest
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.membership.identity import Identity
from peermean.membership.roster import create_local_roster
from peermean.protocol.delivery.tunnel import _tunneled_decoder
from peermean.testing import simulator
from peermean.testing.checked_network import CheckedNetwork

MEMBER_COUNT, COPIER, OWNER, PEER = 12, 9, 10, 11


@pytest.fixture
def network(monkeypatch):
    """The copier repeats the owner's votes, but lacks its exchange secret. All three are outbound-only."""
    identities = [Identity.from_seed(f"m{index:02}", bytes([index]) * 32) for index in range(MEMBER_COUNT)]
    copier, owner = identities[COPIER], identities[OWNER]
    copier.exchange_key, copier._vote_key = owner.exchange_key, owner._vote_key
    addresses = [f"m{index}.example:1" if index < COPIER else None for index in range(MEMBER_COUNT)]
    roster = create_local_roster(identities, addresses)
    monkeypatch.setattr(simulator, "create_members", lambda *_: (identities, roster))
    return CheckedNetwork(MEMBER_COUNT, seed=1)


def test_session_counts_every_other_member(network):
    members = [member for member in network.members if member != COPIER]
    session_id = network.open_session(members)
    network.simulation.crash(COPIER)
    network.close_session(session_id)
    assert network.wait_for_result(session_id) == members


def test_segment_of_the_owner_is_invalid_in_the_name_of_the_copier(network, monkeypatch):
    frames, tunnels = [], [network.get_engine(member).services.tunnel for member in (OWNER, PEER)]
    monkeypatch.setattr(tunnels[0]._host, "send_frame", lambda _, data: frames.append(data))
    tunnels[0]._senders.clear()
    tunnels[0].send_frame(PEER, b"frame")
    segment = decode_peer_data(frames[0], _tunneled_decoder, "segment")
    tunnels[1].handle_frame(0, segment)
    with pytest.raises(ProtocolViolationError, match="invalid tag"):
        tunnels[1].handle_frame(0, replace(segment, source=COPIER))
