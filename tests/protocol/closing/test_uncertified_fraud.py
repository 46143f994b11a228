"""A dealer can push false shares without a certificate. Each recovery would keep an offset in memory."""

import pytest

from peermean.crypto.sharing.commitment import Role
from peermean.protocol.entry.frames import OffsetReply, Share
from tests.protocol.closing.network import create_session
from tests.protocol.closing.test_share_repair import falsify_offsets

PUSHED_SHARING_COUNT = 5


def push_share(peer, share):
    return OffsetReply(share.header, share.role, share.commitment, share.offsets)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_false_share_without_a_certificate_begins_no_recovery(is_restarted):
    network, session_id, _ = create_session(input_count=0)
    network.alter_frames([0], Share, push_share)
    with falsify_offsets(Role.INPUT, false_count=48):
        for _ in range(PUSHED_SHARING_COUNT):
            request = network.submit_input(0, session_id)
            network.simulation.run_for(0.5)
            network.run_on_member(0, lambda entry, request=request: request.end_call())
    assert network.sum_counter("entry_false_shares") == 48 * PUSHED_SHARING_COUNT
    if is_restarted:
        for member in network.members:
            network.simulation.restart(member)
    network.simulation.run_for(20)
    assert (
        sum(len(network.get_engine(member).repair.shares.fraud._recoveries) for member in network.members)
        == 0
    )
