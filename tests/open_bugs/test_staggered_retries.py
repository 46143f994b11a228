"""Retries of many submissions after an outage, on slow disks."""

from peermean.protocol.core.timeouts import INPUT_CALL_SECONDS
from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import MEMBER, expect_failure, require_condition, set_commit_latency

SESSION_COUNT = 12
COMMIT_SECONDS = 5
OUTAGE_SECONDS = 30
TIMEOUT_SECONDS = 400
POLL_SECONDS = 0.1


def measure_recovery_seconds(stagger_seconds):
    """Retry each call until it succeeds. The first calls start evenly within `stagger_seconds`."""
    network = CheckedNetwork(9, seed=1)
    simulation, calls = network.simulation, {}
    session_ids = [network.announce_session() for _ in range(SESSION_COUNT)]
    for session_id in session_ids:
        network.wait_until_known(session_id, network.members)
    simulation.run_for(5)
    for member in network.members:
        set_commit_latency(simulation, member, COMMIT_SECONDS)
    simulation.partition([MEMBER], [member for member in network.members if member != MEMBER])
    simulation.call_later(OUTAGE_SECONDS, simulation.heal)
    start_seconds = simulation.now_seconds
    while sum(call.has_ended and call.error is None for call in calls.values()) < SESSION_COUNT:
        elapsed_seconds = simulation.now_seconds - start_seconds
        require_condition(elapsed_seconds < TIMEOUT_SECONDS, "a submission was never acknowledged")
        for index, session_id in enumerate(session_ids):
            is_due = elapsed_seconds >= stagger_seconds * index / SESSION_COUNT
            if is_due and (session_id not in calls or calls[session_id].error):
                calls[session_id] = network.submit_input(MEMBER, session_id)
        simulation.run_for(POLL_SECONDS)
    return simulation.now_seconds - start_seconds - OUTAGE_SECONDS


@expect_failure("staggered retries on slow disks need more calls than simultaneous ones")
def test_staggered_retries_are_late_by_at_most_their_offset():
    assert measure_recovery_seconds(INPUT_CALL_SECONDS) <= measure_recovery_seconds(0) + INPUT_CALL_SECONDS
