"""Two lying neighbors can neither invent a session of another roster version nor hide one."""

import pytest

from peermean.errors import UnavailableError
from peermean.node.period_lookup import PeriodSession, list_attested_sessions, require_enough_replies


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


@pytest.mark.parametrize("honest_count", [0, 1, 2])
def test_two_liars_hide_no_session_from_fewer_than_five_replies(honest_count):
    with pytest.raises(UnavailableError):
        require_enough_replies([[], [], *[[PeriodSession(bytes(32), 1, "counted")]] * honest_count])
