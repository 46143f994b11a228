"""Signers can fetch a merged table that equals no reported one and has the same tags as all of them."""

import pytest
from msgspec.structs import replace

from peermean.protocol.entry.frames import Register
from peermean.protocol.register.tables import _TAG_MODULUS
from peermean.protocol.register.versions import Entry, Rank, SignedVersion, compute_withdrawal_statement
from tests.protocol.closing.network import create_session


def create_withdrawal(network, member, session_id, number):
    identity = network.simulation.identities[member]
    unsigned = SignedVersion(member, (session_id,), Rank.MANUAL, 0, number, True, bytes(32))
    signed = replace(unsigned, signature=identity.sign(unsigned.version.digest))
    return Entry(signed, identity.sign(compute_withdrawal_statement(signed.version)))


@pytest.mark.parametrize("member_count", [12, 20])
def test_crossed_withdrawals_of_two_members_do_not_stall_the_close(member_count):
    network, session_id, requests = create_session(member_count, input_count=3)
    home_indexes = [placement.home_shard_index for placement in network.assignment.placements]
    shard_index = max(network.shard_indexes, key=home_indexes[3:].count)
    cheaters = [member for member in network.members[3:] if home_indexes[member] == shard_index][:2]
    holders = sorted(network.assignment.shards[shard_index].share_indexes.keys() - set(cheaters))
    for cheater, ordered_holders in zip(cheaters, (holders, holders[::-1]), strict=True):
        for rank, holder in enumerate(ordered_holders):
            withdrawal = create_withdrawal(network, cheater, session_id, 1 + _TAG_MODULUS * rank)
            network.send_frame(cheater, holder, Register(withdrawal))
    network.simulation.run_for(0.05)
    for cheater in cheaters:
        network.simulation.crash(cheater)
    network.check_close(session_id, requests)
    assert network.sum_counter("fetched_table") > 0
