"""In an endless series of sessions, neither the entries nor the lane masks stop making progress."""

from functools import partial

from peermean.protocol.entry import frames
from peermean.protocol.register.attempts import WriteResult
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, open_ready_session, record_type

MEMBER_COUNT = 9
SESSION_COUNT = 90
INTERVAL_SECONDS = 0.1
LIFETIME_SECONDS = 3.0


def freeze_session(network, session_id):
    for member in range(MEMBER_COUNT):
        for holder in network.get_component(member).registers.holders.values():
            holder.freeze_sessions([session_id])


def test_series_of_submissions_recovers_from_a_backlog_whose_oldest_sessions_close():
    network = EntryNetwork(MEMBER_COUNT)
    simulation, session_ids = network.simulation, [network.open_session() for _ in range(SESSION_COUNT)]
    simulation.run_until(lambda: all(map(network.has_lane_masks, session_ids)))
    # An entry then takes several intervals, and none completes before the first session closes.
    simulation.max_delay_seconds = INTERVAL_SECONDS
    simulation.delay_frames(lambda source, destination, data: source == OWNER, LIFETIME_SECONDS)
    requests = []
    for session_id in session_ids:
        requests.append(network.submit_input(OWNER, session_id))
        simulation.call_later(LIFETIME_SECONDS, partial(freeze_session, network, session_id))
        simulation.run_for(INTERVAL_SECONDS)
    simulation.run_for(LIFETIME_SECONDS)
    network.check_committed(*requests[2 * SESSION_COUNT // 3 :])


def test_repeated_corrections_of_one_session_do_not_starve_its_batch():
    network = EntryNetwork(MEMBER_COUNT)
    corrected_id, *other_ids = (open_ready_session(network) for _ in range(4))
    network.simulation.max_delay_seconds = INTERVAL_SECONDS
    shares = record_type(network, OWNER, frames.Share)
    requests = [network.submit_input(OWNER, session_id) for session_id in (corrected_id, *other_ids)]
    network.simulation.run_until(lambda: shares, step_seconds=0.001)
    for _ in range(40):
        latest = network.submit_input(OWNER, corrected_id)
        network.simulation.run_for(INTERVAL_SECONDS)
    assert [request.results for request in requests[1:]] == [[WriteResult.COMMITTED]] * 3
    network.check_committed(latest)


def test_closed_session_gets_no_share_and_ends_no_attempt_of_an_open_one():
    network = EntryNetwork(MEMBER_COUNT)
    closed_id, open_id = open_ready_session(network), open_ready_session(network)
    mask_requests, shares = (record_type(network, OWNER, kind) for kind in (frames.MaskRequest, frames.Share))
    requests = [network.submit_input(OWNER, session_id) for session_id in (closed_id, open_id)]
    network.simulation.run_until(lambda: mask_requests, step_seconds=0.0005)
    assert len(mask_requests[0][1].scope.session_ids) == 2
    network.run_on_member(OWNER, lambda entry: entry.submitter.close_session(closed_id))
    assert network.wait_for_results(requests) == [WriteResult.CLOSED, WriteResult.COMMITTED]
    assert {share.header.scope.session_ids for _, share in shares} == {(open_id,)}
