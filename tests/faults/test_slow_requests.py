"""A request that outlasts the 20 s of a blocked call loses no work, however its client retries."""

from collections import Counter

import pytest

from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.protocol.entry.input_dealing import InputDealing
from peermean.testing.checked_network import CheckedNetwork
from peermean.testing.freight import generate_market
from peermean.testing.session_series import create_slow_processors
from tests.open_bugs.support import MEMBER, set_commit_latency

MEMBER_COUNT = 9
SESSION_COUNT = 4
RETRY_DELAY_SECONDS = 2
MAX_CALL_COUNT = 8
STAGGERED_SESSION_COUNT = 12
COMMIT_SECONDS = 5
OUTAGE_SECONDS = 30
TIMEOUT_SECONDS = 400
POLL_SECONDS = 0.1


def announce_sessions(network, session_count):
    markets = [generate_market(MEMBER_COUNT, 4, seed, dense=True) for seed in range(session_count)]
    session_ids = [network.announce_session(market=market, topic=str(market.seed)) for market in markets]
    network.simulation.run_for(30)
    return session_ids


def count_sharings(monkeypatch):
    """Return a counter of the input sharings that are dealt from now on, by owner and session ID."""
    sharing_counts, share_input = Counter(), InputDealing.share_input

    def record_sharing(dealing, *arguments):
        sharing_counts.update((dealing.scope.owner, key) for key in dealing.scope.session_ids)
        share_input(dealing, *arguments)

    monkeypatch.setattr(InputDealing, "share_input", record_sharing)
    return sharing_counts


@pytest.mark.parametrize(
    "last_upload_delay_seconds",
    [0, 12],
)
def test_retries_on_slow_processors_share_each_input_once(monkeypatch, last_upload_delay_seconds):
    """As in `benchmarks.fault_load`, the clients retry when all their calls have ended."""
    network = CheckedNetwork(MEMBER_COUNT, seed=1, resources=create_slow_processors(0.03))
    simulation, session_ids = network.simulation, announce_sessions(network, SESSION_COUNT)
    for node in simulation.nodes:
        node.machine.cost_factor = 0.4 / 0.03
    sharing_counts, remaining_counts, started_at_seconds = (
        count_sharings(monkeypatch),
        [],
        simulation.now_seconds,
    )
    requests = [(member, session_id) for session_id in session_ids for member in network.members]
    while requests and len(remaining_counts) < MAX_CALL_COUNT:
        calls = {item: network.submit_input(*item) for item in requests if item[1] != session_ids[-1]}
        if last_upload_delay_seconds:
            simulation.run_for(last_upload_delay_seconds)
        calls |= {item: network.submit_input(*item) for item in requests if item not in calls}
        simulation.run_until(lambda calls=calls: all(call.has_ended for call in calls.values()), 300)
        requests = [item for item in requests if not calls[item].is_acknowledged]
        remaining_counts.append(len(requests))
        simulation.run_for(RETRY_DELAY_SECONDS)
    assert remaining_counts == [0]
    assert simulation.now_seconds - started_at_seconds > INPUT_CALL_SECONDS
    assert not network.find_violations()
    assert set(sharing_counts.values()) == {1}


def measure_recovery_seconds(stagger_seconds):
    """Retry each call until it succeeds. The first calls start evenly within `stagger_seconds`."""
    network = CheckedNetwork(9, seed=1)
    simulation, calls = network.simulation, {}
    session_ids = [network.announce_session() for _ in range(STAGGERED_SESSION_COUNT)]
    for session_id in session_ids:
        network.wait_until_known(session_id, network.members)
    simulation.run_for(5)
    for member in network.members:
        set_commit_latency(simulation, member, COMMIT_SECONDS)
    simulation.partition([MEMBER], [member for member in network.members if member != MEMBER])
    simulation.call_later(OUTAGE_SECONDS, simulation.heal)
    start_seconds = simulation.now_seconds
    while sum(call.has_ended and call.error is None for call in calls.values()) < STAGGERED_SESSION_COUNT:
        elapsed_seconds = simulation.now_seconds - start_seconds
        assert elapsed_seconds < TIMEOUT_SECONDS
        for index, session_id in enumerate(session_ids):
            is_due = elapsed_seconds >= stagger_seconds * index / STAGGERED_SESSION_COUNT
            if is_due and (session_id not in calls or calls[session_id].error):
                calls[session_id] = network.submit_input(MEMBER, session_id)
        simulation.run_for(POLL_SECONDS)
    return simulation.now_seconds - start_seconds - OUTAGE_SECONDS


def test_staggered_retries_are_late_by_at_most_their_offset():
    assert measure_recovery_seconds(INPUT_CALL_SECONDS) <= measure_recovery_seconds(0) + INPUT_CALL_SECONDS
