"""Many long sessions that close together on the slowest supported uplinks finish, and exclude nobody."""

from peermean.testing.resources import Resources
from peermean.testing.scenario import FreightSession
from peermean.testing.simulated_node import UNIX_EPOCH_SECONDS
from tests.open_bugs.support import create_simulation, wait_for_exclusions, wait_for_status

FIELDS = {"mode": "protected", "objective": {"type": "quadratic"}, "max_volume": 500}
FAST_BITS_PER_SECOND = 1e9
SLOW_BITS_PER_SECOND = 20e6
CLOSE_SECONDS = 90
RESULT_TIMEOUT_SECONDS = 240
"""From the close. The members of 74 sessions upload for about 100 s (journal/bugs/summation-uploads.md)."""


def close_sessions(session_count, bits_per_second):
    """Submit on fast uplinks, limit them to `bits_per_second`, and return the sessions at their close."""
    simulation = create_simulation(resources=Resources(uplink_bits_per_second=FAST_BITS_PER_SECOND))
    fields = FIELDS | {"closes_at": UNIX_EPOCH_SECONDS + CLOSE_SECONDS}
    sessions = [
        FreightSession(simulation, number, lane_count=2000, **fields) for number in range(session_count)
    ]
    for uplink in simulation._uplinks:
        uplink._seconds_per_byte = 8 / bits_per_second
    simulation.run_for(CLOSE_SECONDS - simulation.now_seconds)
    return sessions


def test_joint_close_of_74_sessions_on_supported_uplinks_excludes_nobody():
    sessions = close_sessions(74, SLOW_BITS_PER_SECOND)
    simulation = sessions[0].simulation
    for session in sessions:
        remaining_seconds = CLOSE_SECONDS + RESULT_TIMEOUT_SECONDS - simulation.now_seconds
        assert wait_for_status(session, timeout_seconds=remaining_seconds).status == "done"
    assert [member for session in sessions for member in wait_for_exclusions(session)] == []


def count_payload_bytes(bits_per_second):
    sessions = close_sessions(24, bits_per_second)
    for session in sessions:
        wait_for_exclusions(session)
    return sum(node.engine.counters["bytes_SummationPayloads"] for node in sessions[0].simulation.nodes)


def test_supported_uplinks_at_most_double_the_uploads_of_a_summation():
    assert count_payload_bytes(SLOW_BITS_PER_SECOND) <= 2 * count_payload_bytes(FAST_BITS_PER_SECOND)
