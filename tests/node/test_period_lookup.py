"""Two lying neighbors can neither invent a session of another roster version nor hide one."""

import pytest

from peermean.node.period_lookup import PeriodSession, list_attested_sessions


@pytest.mark.parametrize(
    ("replies", "expected_states"),
    [
        ([["counted"] * 3, ["counted"], [], [], []], []),
        ([[], [], ["counted"], ["counted"], ["counted"]], ["counted"]),
        ([["refused"], ["refused"], ["counted"], ["counted"], ["counted"]], ["counted"]),
        ([["not-counted"], ["not-counted"], ["running"], ["counted"], ["counted"]], ["running"]),
        ([["counted"], ["counted"], ["open"], ["open"], ["open"]], ["open"]),
    ],
)
def test_session_has_the_latest_state_that_three_neighbors_report(replies, expected_states):
    sessions = [[PeriodSession(bytes(32), 1, state) for state in reply] for reply in replies]
    assert [session.state for session in list_attested_sessions(sessions)] == expected_states
