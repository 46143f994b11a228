"""Requests and admissions that arrive in a burst share their sharings, and a lone one waits for nothing."""

import gc

import pytest

from peermean.crypto.sharing.commitment import Role
from peermean.crypto.sharing.dealer import Dealer
from peermean.protocol.entry import frames
from peermean.protocol.entry.debouncer import MAX_HOLD_SECONDS
from peermean.protocol.entry.lane_dealers import list_dealer_orders
from peermean.protocol.register.versions import Rank
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, drop_type, list_issuers, open_ready_session, record_type


@pytest.fixture
def network():
    return EntryNetwork(9)


def open_sessions(network, session_count, interval_seconds=0.0):
    session_ids = []
    for _ in range(session_count):
        session_ids.append(network.open_session())
        network.simulation.run_for(interval_seconds)
    network.simulation.run_until(lambda: all(map(network.has_lane_masks, session_ids)))
    return session_ids


def submit_inputs(network, session_ids, interval_seconds, rank=Rank.MANUAL):
    requests = []
    for session_id in session_ids:
        requests.append(network.submit_input(OWNER, session_id, rank))
        network.simulation.run_for(interval_seconds)
    return requests


@pytest.mark.parametrize(
    ("rank", "interval_seconds", "expected_sizes"),
    [(Rank.MANUAL, 0.002, [20]), (Rank.MANUAL, 0.02, [1, 19]), (Rank.STANDING, 0.06, [20])],
)
def test_burst_of_submissions_shares_its_entry(network, rank, interval_seconds, expected_sizes):
    session_ids, sent = open_sessions(network, 20), record_type(network, OWNER, frames.Register)
    network.check_committed(*submit_inputs(network, session_ids, interval_seconds, rank))
    assert (
        sorted(len(entry.signed.session_ids) for entry in {frame.entry for _, frame in sent})
        == expected_sizes
    )


def test_sequential_submissions_wait_for_no_burst(network):
    for session_id in [open_ready_session(network) for _ in range(4)]:
        network.wait_for_results([network.submit_input(OWNER, session_id)], timeout_seconds=0.09)


def test_endless_burst_delays_no_submission_beyond_the_limit(network):
    session_ids = open_sessions(network, 50)
    requests = submit_inputs(network, session_ids, 0.05, Rank.STANDING)
    assert len(requests) * 0.05 > MAX_HOLD_SECONDS + 0.4
    assert requests[0].results


def test_steady_stream_of_manual_submissions_is_no_burst(network):
    session_ids = open_sessions(network, 30)
    network.simulation.max_delay_seconds = 0.03  # Each request then overlaps the previous one.
    requests = []
    for session_id in session_ids:
        requests += submit_inputs(network, [session_id], 0.07)
        assert all(request.results for request in requests[:-12])


@pytest.mark.parametrize(("session_count", "expects_offsets"), [(1, True), (20, False)])
def test_dealer_waits_longer_for_a_late_holder_if_its_offsets_are_large(session_count, expects_offsets):
    network = EntryNetwork(9, lane_count=2000)
    session_ids, evidence = open_sessions(network, session_count), record_type(network, OWNER, frames.Certify)
    holders = network.assignment.get_home_shard(OWNER).holders
    late_holder = next(
        member for member in reversed(holders) if member not in (OWNER, list_issuers(network)[0])
    )
    shares = record_type(network, OWNER, frames.Share)
    requests = submit_inputs(network, session_ids, 0.0)
    network.simulation.run_until(lambda: shares, step_seconds=0.0005)
    network.simulation.delay_frames(lambda source, destination, data: source == late_holder, 0.1)
    network.check_committed(*requests)
    assert any(frame.evidence.offsets for _, frame in evidence) == expects_offsets


def test_long_sharings_give_no_offsets_to_paused_holders_that_no_dealer_knows():
    network = EntryNetwork(72, lane_count=2000)
    issuer = list_issuers(network)[0]
    first_dealers = {holder for orders in list_dealer_orders(network.roster) for holder in orders[0][:3]}
    paused = sorted(set(range(72)) - {OWNER, issuer, *first_dealers})[-6:]
    for member in paused:
        network.simulation.pause(member)
    evidence = [record_type(network, member, frames.Certify) for member in {OWNER, issuer, *first_dealers}]
    network.check_committed(*submit_inputs(network, open_sessions(network, 8), 0.0))
    batches = [frame for sent in evidence for _, frame in sent if len(frame.header.scope.session_ids) > 1]
    assert {frame.role for frame in batches} == set(Role)
    offsets = [offset for frame in batches for offset in frame.evidence.offsets.values()]
    assert offsets
    assert not any(offset.parts for offset in offsets)


def test_issuer_deals_in_time_although_too_many_holders_leave_its_probes_unanswered():
    network = EntryNetwork(20, lane_count=2000)
    session_ids, issuer = open_sessions(network, 8), list_issuers(network)[0]
    network.simulation.run_for(3)
    for member in set(range(20)) - {OWNER, issuer}:
        drop_type(network, member, frames.KeyOffer)
    offers = record_type(network, issuer, frames.MaskOffer)
    submit_inputs(network, session_ids, 0.0)
    network.simulation.run_until(lambda: offers, timeout_seconds=0.6)


def test_ended_dealings_are_freed_without_a_collection(network):
    gc.collect()
    gc.disable()
    earlier_dealers = {item for item in gc.get_objects() if isinstance(item, Dealer)}
    try:
        network.check_committed(*submit_inputs(network, open_sessions(network, 2), 0.0))
        network.simulation.run_for(3)
        assert {item for item in gc.get_objects() if isinstance(item, Dealer)} <= earlier_dealers
    finally:
        gc.enable()


@pytest.mark.parametrize(("delay_seconds", "is_refused"), [(0.1, False), (0.6, True)])
def test_share_that_overtakes_the_admission_is_held_briefly(delay_seconds, is_refused):
    network = EntryNetwork(20)
    holders = network.assignment.get_home_shard(OWNER).holders
    late = next(member for member in reversed(holders) if member not in (OWNER, list_issuers(network)[0]))
    session_id = network.open_session([member for member in range(20) if member != late])
    network.simulation.run_for(3)
    rejections, receipts = (record_type(network, late, kind) for kind in (frames.Rejection, frames.Receipt))
    request = network.submit_input(OWNER, session_id)
    network.simulation.run_for(delay_seconds)
    network.run_on_member(late, lambda entry: entry.open_session(network.sessions[session_id]))
    network.check_committed(request)
    network.simulation.run_for(0.6)
    assert any(peer == OWNER and frame.frame_name == "Share" for peer, frame in rejections) == is_refused
    assert any(frame.sharing_id.role is Role.INPUT for _, frame in receipts) != is_refused
