"""Snapshots among honest members."""

import pytest

from tests.protocol.closing.network import create_session


@pytest.mark.parametrize(("member_count", "outbound_only_share"), [(9, 0), (20, 0), (20, 0.25), (80, 0.25)])
def test_latest_committed_versions_are_summed(member_count, outbound_only_share):
    network, session_id, requests = create_session(member_count, outbound_only_share=outbound_only_share)
    network.check_committed(network.withdraw_input(0, session_id))
    corrections = network.commit_inputs(session_id, [1])
    network.close_sessions(session_id)
    network.decide_manifest(session_id, dropped_members=[2])
    network.check_total(session_id, corrections + requests[3:])
    certificates = network.wait_for_certificates(session_id)
    has_input = sum(item.decode_members(network.roster, session_id)[0] for item in certificates)
    assert has_input.nonzero()[0].tolist() == list(range(1, 8))
    assert network.sum_counter("protocol_violations") == 0
