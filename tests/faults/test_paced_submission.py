"""A member that alone was slow does not pace its next entry, for which no holder would delay a close."""

import pytest

from peermean.protocol.entry.load import MAX_PACING_SECONDS
from peermean.testing.checked_network import CheckedNetwork
from tests.open_bugs.support import MEMBER, MEMBER_COUNT, pause_member


@pytest.mark.parametrize(
    ("pause_count", "grace_seconds"),
    [
        (0, 0),
        (1, 0),
        (2, 5),
        (2, 0),
    ],
)
def test_submission_of_an_idle_member_counts_seconds_before_a_manual_close(pause_count, grace_seconds):
    network = CheckedNetwork(MEMBER_COUNT, seed=1)
    simulation = network.simulation
    simulation.run_for(10)
    session_ids = [network.announce_session(topic=topic) for topic in ("earlier", "first")]
    simulation.run_for(2)
    for session_id, is_paused in zip(session_ids, (pause_count == 2, pause_count > 0), strict=True):
        first_call = network.submit_input(MEMBER, session_id)
        simulation.run_for(0.01)
        pause_member(simulation, MEMBER, 1.5 * is_paused)
        if session_id != session_ids[-1]:
            network.wait_for_acknowledgement(first_call)
    other_members = [member for member in network.members if member != MEMBER]
    second_id = network.open_session(other_members, topic="second", grace_seconds=grace_seconds)
    network.wait_for_acknowledgement(first_call)
    network.wait_until_known(second_id, [MEMBER])
    network.submit_input(MEMBER, second_id)
    simulation.run_for(MAX_PACING_SECONDS / 3)
    network.close_session(second_id)
    assert MEMBER in network.wait_for_result(second_id)
