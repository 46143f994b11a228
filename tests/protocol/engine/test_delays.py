"""A member that only wastes time is noted as slow, and one that is merely down is not."""

import pytest

from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.protocol.entry.frames import MaskOffer
from peermean.testing.cheaters._engine import InterceptingCheater
from peermean.testing.cheaters.trials import get_first_leader
from peermean.testing.checked_network import CheckedNetwork

MEMBER_COUNT, SEED = 12, 1


def list_delays(network, excluded_member):
    members = (member for member in network.members if member != excluded_member)
    return {delay for member in members for delay in network.get_engine(member).services.delays}


class SilentIssuer(InterceptingCheater):
    def alter_frame(self, peer, frame):
        return None if isinstance(frame, MaskOffer) else frame


@pytest.mark.parametrize("strategy", ["stalling-coordinator", "stalling-leader", None])
def test_stalling_member_is_the_only_one_noted(strategy):
    roster = CheckedNetwork(MEMBER_COUNT, SEED).roster
    if strategy:
        cheater, role = get_first_leader(roster, MANIFEST_ROLE), "coordinator"
        network = CheckedNetwork(MEMBER_COUNT, SEED, strategies={cheater: strategy})
    else:
        cheater, role = roster.shard_assignment.placements[0].issuers[0], "mask issuer"
        network = CheckedNetwork(MEMBER_COUNT, SEED, engines={cheater: SilentIssuer})
    session_id = network.open_session([member for member in network.members if member != cheater])
    network.close_session(session_id)
    network.wait_for_result(session_id)
    delays = list_delays(network, cheater)
    assert (cheater, role) in delays
    assert {member for member, _ in delays} == {cheater}


def test_member_that_is_down_is_not_noted():
    network = CheckedNetwork(MEMBER_COUNT, SEED)
    member = get_first_leader(network.roster, MANIFEST_ROLE)
    network.simulation.run_for(5)
    network.simulation.crash(member)
    session_id = network.open_session()
    network.close_session(session_id)
    network.wait_for_result(session_id)
    assert list_delays(network, member) == set()
