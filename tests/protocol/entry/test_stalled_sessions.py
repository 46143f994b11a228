"""A session without a quorum blocks neither the other sessions of its batch nor its owner's later calls."""

import pytest

from peermean.protocol.entry import frames
from peermean.protocol.entry.issuer import MAX_MASKS_PER_OWNER
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.attempts import WriteResult
from peermean.protocol.register.versions import Rank
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, alter_type, drop_type, open_ready_session


@pytest.fixture
def network():
    return EntryNetwork(9)


def list_holders(network):
    indexes = network.assignment.get_home_shard(OWNER).share_indexes
    return sorted(indexes.keys() - {OWNER}, key=lambda holder: -len(indexes[holder]))


def stall_sessions(network, session_ids):
    """Three holders have lost their records of `session_ids`, and two cheaters never answer."""

    def abstain_from_sessions(entry):
        for holder in entry.registers.holders.values():
            apply_writes(entry.services.host, holder.abstain_from_sessions(session_ids))

    for holder in list_holders(network)[:3]:
        network.run_on_member(holder, abstain_from_sessions)
    for cheater in list_holders(network)[3:5]:
        drop_type(network, cheater, frames.Receipt)
        alter_type(
            network, cheater, frames.RegisterReply, lambda _, frame: frame if frame.reply.phase == 2 else None
        )


@pytest.mark.parametrize("is_withdrawal", [False, True])
def test_stalled_session_blocks_no_other_of_its_batch(network, is_withdrawal):
    session_ids = [open_ready_session(network) for _ in range(5)]
    stall_sessions(network, session_ids[:1])
    send_request = network.withdraw_input if is_withdrawal else network.submit_input
    stalled, *others = (send_request(OWNER, session_id) for session_id in session_ids)
    assert network.wait_for_results(others, timeout_seconds=10) == [WriteResult.COMMITTED] * 4
    assert not stalled.results
    assert network.sum_counter("entry_stalled_attempts")


def test_session_that_most_members_have_not_opened_blocks_no_other(network):
    open_id, late_id = open_ready_session(network), network.open_session(members=[OWNER])
    late, other = (network.submit_input(OWNER, key, Rank.STANDING) for key in (late_id, open_id))
    network.check_committed(other)
    assert not late.results


def test_stalled_sessions_leave_a_dealing_for_a_new_call_and_keep_their_budget(network):
    *stalled_ids, other_id = (open_ready_session(network) for _ in range(MAX_MASKS_PER_OWNER + 3))
    stall_sessions(network, stalled_ids)
    stalled = [network.submit_input(OWNER, session_id, Rank.STANDING) for session_id in stalled_ids]
    network.simulation.run_for(300)
    assert network.wait_for_results([network.submit_input(OWNER, other_id)], 3) == [WriteResult.COMMITTED]
    assert not any(request.results for request in stalled)
    assert network.sum_counter("entry_attempts") < 10 * len(stalled_ids)
