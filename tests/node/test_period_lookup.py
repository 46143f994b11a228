"""Two lying neighbors can neither invent a session of another roster version nor hide one."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest
from msgspec.structs import replace

from peermean.errors import UnavailableError
from peermean.node.period_evidence import fetch_counted_names, has_successor
from peermean.node.period_lookup import PeriodLookup, PeriodSession, list_attested_sessions
from peermean.protocol.core.frames import encode
from peermean.statistics.names import normalize_session_name
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation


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


def fetch_sessions(replies, earlier_names=(), knows_all_versions=False):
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
    lookup.earlier_versions._neighbor_names = {1: earlier_names} if knows_all_versions else {}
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


@pytest.mark.parametrize("last_reply", [None, (), (COUNTED,)])
def test_three_replies_suffice_only_if_every_version_has_three_identical_ones(last_reply):
    replies = dict.fromkeys("012ab", ()) | ({} if last_reply is None else {"c": last_reply})
    if last_reply == ():
        assert fetch_sessions(replies, "89abcdef", knows_all_versions=True) == []
    else:
        with pytest.raises(UnavailableError):
            fetch_sessions(replies, "89abcdef", knows_all_versions=True)


@pytest.mark.parametrize("forgery", [None, "period", "session", "outcome"])
def test_only_the_certified_outcome_of_the_period_proves_a_report(forgery):
    simulation = Simulation(9, seed=1)
    session = FreightSession(simulation, submitters=range(6))
    session.close()
    result = session.wait_for_result([0])
    outcome = simulation.nodes[0].engine.owner.get_outcome(session.id)
    requests = AsyncMock(**{"send_request.return_value": outcome[:-1] if forgery == "outcome" else outcome})
    session_id = bytes(32) if forgery == "session" else bytes.fromhex(session.id)
    name = normalize_session_name("freight", "1" if forgery == "period" else "0")
    names = asyncio.run(fetch_counted_names(requests, "peer", simulation.roster, session_id, name))
    assert names == (set() if forgery else set(result.counted))


def test_roster_without_approvals_proves_no_later_version():
    roster = Simulation(9, seed=1).roster
    draft = replace(
        roster.draft, version=2, previous_id=roster.roster_id, seed_signers=roster.document.approvers[:3]
    )
    requests = AsyncMock(**{"send_request.return_value": encode(replace(roster.document, draft=draft))})
    assert not asyncio.run(has_successor(requests, "peer", roster))
