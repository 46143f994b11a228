"""A light member's view of the sessions depends on when it, or each gateway, has learned of them."""

import asyncio
import contextlib
from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from peermean.api.documents import SessionInfo, SessionListQuery
from peermean.api.light import ListedPage
from peermean.errors import ConflictError, UnavailableError
from peermean.light.sessions import LightSessions
from peermean.membership.policy import SessionPolicy
from peermean.testing.light_network import LightSimulation
from tests.open_bugs.support import describe_error, parametrize_trigger, set_policy

SESSIONS = [
    SessionInfo(f"{index:064}", f"topic {index}", "1", "open", None, "", False, None, [], roster_version=1)
    for index in range(40)
]
PERIOD_SECONDS = 72


def get_gateway_page(sessions, query):
    end = next((index for index, item in enumerate(sessions) if item.id == query.cursor), len(sessions))
    return ListedPage(sessions[max(end - query.limit, 0) : end], has_older=end > query.limit)


@parametrize_trigger("returned_count", 0, 4, "each gateway pages by its own order of arrival")
def test_pages_list_every_session(returned_count):
    """A gateway that was off has fetched the sessions of one organizer, and then those of the other."""
    orders = [SESSIONS] * (8 - returned_count) + [SESSIONS[::2] + SESSIONS[1::2]] * returned_count

    async def poll_gateways(gateways, request, *arguments):
        return [get_gateway_page(order, request.selection) for order in orders]

    process = Mock(gateways=Mock(poll_gateways=poll_gateways), store=Mock(read=lambda key: None))
    sessions, query, listed_ids = LightSessions(process), SessionListQuery(limit=5), set()
    for _ in SESSIONS:
        page = asyncio.run(sessions.list_sessions(query))
        listed_ids.update(item.id for item in page.sessions)
        if not page.next_cursor:
            break
        query = replace(query, cursor=page.next_cursor)
    assert listed_ids == {item.id for item in SESSIONS}


@parametrize_trigger("is_light", False, True, "a light member takes its first fetch for the announcement")
def test_min_period_hours_counts_from_the_announcements(monkeypatch, is_light):
    """The member submits late in the first period, and early in the second."""
    policy = SessionPolicy(allow_exact=True, min_period_hours=PERIOD_SECONDS / 3600)
    set_policy(monkeypatch, sessions=policy)
    network = LightSimulation(12, 1, seed=1)

    def submit_input(session_id):
        if is_light:
            network.submit_light_inputs(session_id, network.light_members)
        else:
            network.submit(1, session_id, network.markets[session_id].get_submission(1))

    first_id = network.open_session("1", range(2, 12))
    network.run_for(PERIOD_SECONDS / 2)
    submit_input(first_id)
    network.finish_session(first_id)
    network.run_for(PERIOD_SECONDS / 2)
    assert not describe_error(ConflictError, submit_input, network.open_session("2", []))


@parametrize_trigger("answer_count", 5, 4, "a session needs 3 claims, but a command only 3 answers")
def test_two_gateways_cannot_hide_a_session(answer_count):
    pages = [ListedPage([], has_older=False)] * 2 + [ListedPage(SESSIONS, has_older=False)] * (
        answer_count - 2
    )
    process = Mock(
        gateways=Mock(poll_gateways=AsyncMock(return_value=pages)), store=Mock(read=lambda key: None)
    )
    with contextlib.suppress(UnavailableError):
        assert asyncio.run(LightSessions(process).list_sessions(SessionListQuery())).sessions
