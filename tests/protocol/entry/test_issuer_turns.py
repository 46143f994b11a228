"""An issuer serves the oldest requests first, and neither an owner nor the issuer can abuse the turns."""

import pytest

from peermean.protocol.entry import frames, input_dealing, issuer_turns
from peermean.protocol.entry.lane_dealing import LaneDealing
from peermean.protocol.register.attempts import WriteResult
from peermean.testing.entry_network import EntryNetwork
from tests.protocol.entry.support import OWNER, alter_type, drop_type, list_issuers, record_type
from tests.protocol.entry.test_stopped_issuers import open_sessions

ISSUER = 0
OWNERS = [6, 2, 5, 1, 4, 3]


@pytest.fixture
def network(monkeypatch):
    """Every owner asks `ISSUER`, which has two turns for sharings of one session."""
    network = EntryNetwork(9, lane_count=8000, uplink_bits_per_second=20e6)
    (network.session_id,) = open_sessions(network, 1)
    length = network.get_component(ISSUER).context.get_aligned_length(network.session_id)
    monkeypatch.setattr(issuer_turns, "WINDOW_LENGTH", 2 * length)
    # Without light members, owners expect no queue.
    monkeypatch.setattr(input_dealing, "TURN_UPLOAD_FACTOR", len(OWNERS))
    for owner in OWNERS:
        network.get_component(owner).submitter._issuers.select_issuer = lambda session_ids: ISSUER
    return network


def submit_in_turn(network, owners):
    """Return the requests once the issuer has them, in the order of `owners`."""
    requests, scopes = [], network.get_component(ISSUER).issuer._scopes
    for owner in owners:
        requests.append(network.submit_input(owner, network.session_id))
        network.simulation.run_until(
            lambda owner=owner: any(key[0] == owner for key in scopes), step_seconds=0.001
        )
    return requests


def test_owners_are_served_in_order_and_none_replaces_the_busy_issuer(network):
    offers = record_type(network, ISSUER, frames.MaskOffer)
    requests = submit_in_turn(network, OWNERS)
    network.simulation.run_for(0.1)
    assert len(offers) == 2
    assert set(network.wait_for_results(requests)) == {WriteResult.COMMITTED}
    assert list(dict.fromkeys(owner for owner, _ in offers)) == OWNERS
    assert network.sum_counter("entry_attempts") == len(OWNERS)


@pytest.mark.parametrize("withheld_type", [frames.Challenge, frames.Share])
def test_owners_that_never_finish_lose_their_turns(network, withheld_type):
    withheld_frames = [drop_type(network, owner, withheld_type) for owner in OWNERS[:2]]
    *cheaters, honest = submit_in_turn(network, OWNERS[:3])
    assert network.wait_for_results([honest], timeout_seconds=5) == [WriteResult.COMMITTED]
    assert all(withheld_frames)
    assert not any(request.results for request in cheaters)


def test_short_request_passes_long_ones(network):
    turns, started_keys = network.get_component(ISSUER).issuer._turns, []
    for owner, length in enumerate([issuer_turns.WINDOW_LENGTH] * 3 + [1]):
        turns.add_request((owner, b""), length, lambda owner=owner: started_keys.append(owner))
    assert started_keys == [0, 1, 3]


@pytest.mark.parametrize("deals_lane_mask", [False, True])
def test_late_issuer_says_that_it_is_busy_only_if_it_has_further_work(deals_lane_mask):
    network = EntryNetwork(9)
    (session_id,), issuer = open_sessions(network, 1), list_issuers(network)[0]
    entry = network.get_component(issuer)
    withheld_shares = drop_type(network, issuer, frames.Share)
    rejections = record_type(network, issuer, frames.Rejection)
    if deals_lane_mask:
        scope = entry.context.create_scope((session_id,), issuer, 1, masked_shard_index=0)
        network.run_on_member(issuer, lambda _: LaneDealing(entry.context, entry.distributions, scope))
    network.check_committed(network.submit_input(OWNER, session_id))
    assert withheld_shares
    assert any(frame.reason == frames.BUSY_REASON for _, frame in rejections) == deals_lane_mask


def test_issuer_that_stays_busy_is_replaced():
    network = EntryNetwork(9, lane_count=2000)
    (session_id,), issuer = open_sessions(network, 1), list_issuers(network)[0]
    services = network.get_component(issuer).services

    def send_notice(owner, offer):
        cause = frames.Cause.UNAVAILABLE
        services.send_frame(
            owner, frames.Rejection(offer.request_id, "MaskRequest", cause, frames.BUSY_REASON)
        )

    withheld_offers = alter_type(network, issuer, frames.MaskOffer, send_notice)
    request = network.submit_input(OWNER, session_id)
    assert network.wait_for_results([request], timeout_seconds=5) == [WriteResult.COMMITTED]
    assert withheld_offers
    assert network.sum_counter("entry_failed_issuers") == 1


def test_issuer_that_stays_busy_after_its_offer_gains_only_the_concurrent_turns(monkeypatch):
    network = EntryNetwork(9, lane_count=2000)
    (session_id,), issuer = open_sessions(network, 1), list_issuers(network)[0]
    length = network.get_component(issuer).context.get_aligned_length(session_id)
    monkeypatch.setattr(issuer_turns, "WINDOW_LENGTH", 2 * length)
    monkeypatch.setattr(input_dealing, "_estimate_queued_turn_count", lambda roster: 100)
    network.get_component(issuer).issuer._is_busy = lambda key: True
    withheld_shares = drop_type(network, issuer, frames.Share)
    rejections = record_type(network, issuer, frames.Rejection)
    request = network.submit_input(OWNER, session_id)
    assert network.wait_for_results([request], timeout_seconds=5) == [WriteResult.COMMITTED]
    assert withheld_shares
    assert any(frame.reason == frames.BUSY_REASON for _, frame in rejections)
