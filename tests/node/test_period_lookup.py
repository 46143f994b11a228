"""Two lying neighbors can neither invent a session of another roster version nor hide one."""

import asyncio
from unittest.mock import MagicMock

import pytest

from peermean.errors import UnavailableError
from peermean.node.period_lookup import PeriodLookup, PeriodSession, list_attested_sessions
from peermean.protocol.core.frames import encode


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


COUNTED = PeriodSession(bytes(32), 1, "counted")


def fetch_sessions(replies, earlier_names=()):
    """Ask the neighbors `0` to `7` of version 2, in that order. A name without a reply does not answer."""
    engines, version = MagicMock(), MagicMock()
    engines.versions, version.roster.version = [version], 2
    engines.installed_rosters = [version.roster]
    version.list_live_neighbors.return_value = set("01234567")

    async def send_request(name, request, timeout_seconds):
        await asyncio.sleep(0.01 * int(name, 16))
        return encode(replies[name]) if name in replies else None

    engines.peer_requests.send_request = send_request
    lookup = PeriodLookup(engines, MagicMock(), MagicMock())
    lookup.earlier_versions._first_attempt_event.set()
    lookup.earlier_versions.list_neighbor_groups = lambda: {1: set(earlier_names)}
    return asyncio.run(lookup._fetch_sessions(version, "van", "2027-01"))


def test_session_is_found_if_the_three_neighbors_that_know_it_answer_last():
    assert fetch_sessions(dict.fromkeys("01234", ()) | dict.fromkeys("567", (COUNTED,))) == [COUNTED]


@pytest.mark.parametrize(
    ("names", "earlier_names"), [("012", ""), ("0123", ""), ("01234567ab", "89abcdef"), ("01234567a", "abc")]
)
def test_empty_replies_do_not_replace_those_of_absent_neighbors(names, earlier_names):
    with pytest.raises(UnavailableError):
        fetch_sessions(dict.fromkeys(names, ()), earlier_names)


@pytest.mark.parametrize("honest_names", ["", "2", "23"])
def test_two_liars_hide_no_session_from_fewer_than_five_replies(honest_names):
    with pytest.raises(UnavailableError):
        fetch_sessions(dict.fromkeys("01", ()) | dict.fromkeys(honest_names, (COUNTED,)))
