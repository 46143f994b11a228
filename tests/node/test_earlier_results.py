"""A new member stores nothing from a neighbor that it cannot verify."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from peermean.errors import UnavailableError
from peermean.membership.roster import create_local_roster
from peermean.node.archive.earlier_result_store import EarlierResultStore
from peermean.node.owner.earlier_results import EarlierResultExchange
from peermean.node.runtime.peer_requests import ResultListRequest, RosterRequest
from peermean.protocol.core.frames import encode
from peermean.protocol.sessions.outcome import decode_outcome
from peermean.testing.scenario import FreightSession
from peermean.testing.simulator import Simulation

LIAR_NAMES, HONEST_NAME = ("a", "b"), "c"


@pytest.fixture(scope="module")
def past():
    simulation = Simulation(10, seed=1)
    session = FreightSession(simulation)
    session.close()
    session.wait_for_result([0])
    outcome = simulation.nodes[0].engine.owner.get_outcome(session.id)
    identities = [node.engine.services.identity for node in simulation.nodes]
    other_roster = create_local_roster(
        identities, [item.address for item in simulation.roster.members], seed=99
    )
    return SimpleNamespace(
        roster=simulation.roster, other_roster=other_roster, id=session.id, outcome=outcome
    )


def fetch_results(past, neighbor_names):
    """Return the report and the archive of a member of version 2."""
    decoded = decode_outcome(past.outcome)
    opening = decoded.progress.opening
    progress = replace(decoded.progress, opening=replace(opening, total=opening.total[::-1]))

    async def send_request(name, request, _):
        is_liar = name in LIAR_NAMES
        if isinstance(request, RosterRequest):
            return encode((past.other_roster if is_liar else past.roster).document)
        if isinstance(request, ResultListRequest):
            return encode({"00" * 32: 1.0, past.id: 1.0} if name == "a" else {past.id: 1.0})
        return encode(replace(decoded, progress=progress)) if name == "b" else past.outcome

    values = {}
    store = SimpleNamespace(
        read=values.get,
        write=values.__setitem__,
        list_lost_keys=lambda prefix: [],
        list_keys=lambda prefix: [key for key in values if key.startswith(prefix)],
    )
    engines, archive = mock.MagicMock(versions=[]), EarlierResultStore(store)
    engines.peer_requests.send_request = send_request
    engines.current.roster.configure_mock(
        version=2,
        members=[SimpleNamespace(name=name) for name in neighbor_names],
        neighbors=[range(len(neighbor_names))],
        get_index=lambda name: 0,
        draft=SimpleNamespace(previous_id=past.roster.roster_id),
    )
    exchange = EarlierResultExchange(engines, mock.AsyncMock(earlier_results=archive), "newcomer", list)
    return asyncio.run(exchange.fetch_results()), archive


def test_one_honest_neighbor_suffices_and_forgeries_are_not_stored(past):
    report, archive = fetch_results(past, [*LIAR_NAMES, HONEST_NAME])
    assert [session.id for session in report.sessions] == [past.id]
    assert (report.fetched_count, report.unavailable_count) == (1, 1)
    assert archive.read_outcome(past.id) == past.outcome
    assert archive.find_roster(1).roster_id == past.roster.roster_id


def test_valid_roster_that_is_not_the_predecessor_is_rejected(past):
    with pytest.raises(UnavailableError, match="no neighbor sent roster version 1"):
        fetch_results(past, LIAR_NAMES)


def test_unshared_results_are_listed_only_to_the_members_of_their_version(past):
    engines, sessions = mock.MagicMock(), mock.MagicMock()
    engines.latest_roster.policy.session_policy.share_earlier_results = False
    sessions.find_rows.return_value = []
    exchange = EarlierResultExchange(engines, sessions, "neighbor", lambda: [past.roster])
    assert exchange._answer_request(past.roster.members[0].name, ResultListRequest(1)) == encode({})
    assert exchange._answer_request("newcomer", ResultListRequest(1)) is None
