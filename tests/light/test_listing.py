"""A light member's view of the sessions does not depend on when it, or each gateway, has learned of them."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from peermean.api.documents import SessionInfo, SessionListQuery
from peermean.api.light import ListedPage
from peermean.errors import InvalidInputError, UnavailableError
from peermean.light import listing
from peermean.light.listing import SessionLister, merge_pages

SESSIONS = [
    SessionInfo(f"{index:064}", f"topic {index}", "1", "open", None, "", False, None, [], roster_version=1)
    for index in range(40)
]


def create_lister(orders, seed=0):
    """Each gateway lists the sessions in one of `orders`. They answer in another order each time."""
    generator, values = random.Random(seed), {}

    async def query_gateway(sessions, request, reply_type):
        query = request.selection
        for _ in range(generator.randrange(0, 100, 10)):
            await asyncio.sleep(0)
        end = next((index for index, item in enumerate(sessions) if item.id == query.cursor), len(sessions))
        page = sessions[max(end - query.limit, 0) : end]
        ages = {item.id: 60.0 for item in page if item.id.isdigit()}
        return ListedPage(page, end > query.limit, ages, sessions[0].roster_version if sessions else 1)

    process = SimpleNamespace(
        gateways=SimpleNamespace(query_gateway=query_gateway),
        rosters=SimpleNamespace(list_gateways=lambda: orders, latest=SimpleNamespace(version=1)),
        store=SimpleNamespace(read=values.get, write=values.__setitem__),
    )
    return SessionLister(process)


@pytest.mark.parametrize("limit", [None, 1, 5])
@pytest.mark.parametrize("returned_count", [0, 3, 4])
def test_pages_list_every_session_once(monkeypatch, returned_count, limit):
    """A gateway that was off has fetched the sessions of one organizer, and then those of the other."""
    monkeypatch.setattr(listing, "MAX_LISTED_SESSION_COUNT", 7)
    orders = [SESSIONS] * (8 - returned_count) + [SESSIONS[::2] + SESSIONS[1::2]] * returned_count
    lister, query, listed_ids = create_lister(orders), SessionListQuery(limit), []
    for _ in SESSIONS:
        page = asyncio.run(lister.list_sessions(query))
        listed_ids += [item.id for item in page.sessions]
        if not page.next_cursor:
            break
        assert len(page.sessions) == limit
        query = replace(query, cursor=page.next_cursor)
    assert sorted(listed_ids) == [item.id for item in SESSIONS]


def test_later_announcement_shifts_no_page():
    lister = create_lister([sessions := SESSIONS.copy()] * 8)
    query = SessionListQuery(5, asyncio.run(lister.list_sessions(SessionListQuery(5))).next_cursor)
    sessions.append(replace(SESSIONS[0], id="f" * 64))
    assert asyncio.run(lister.list_sessions(query)).sessions == SESSIONS[30:35]
    with pytest.raises(InvalidInputError, match="not a recent next_cursor"):
        asyncio.run(lister.list_sessions(replace(query, topic="other")))


def test_new_nodes_among_the_gateways_hide_no_earlier_session():
    for seed in range(10):
        lister = create_lister([SESSIONS] * 3 + [SESSIONS[30:]] * 5, seed)
        assert len(asyncio.run(lister.list_sessions(SessionListQuery())).sessions) == len(SESSIONS)


@pytest.mark.parametrize("answer_count", [3, 4, 5])
def test_two_gateways_cannot_hide_a_session(answer_count):
    lister = create_lister([[]] * 2 + [SESSIONS] * (answer_count - 2))
    if answer_count < 5:
        with pytest.raises(UnavailableError, match="they differ"):
            asyncio.run(lister.list_sessions(SessionListQuery()))
    else:
        assert asyncio.run(lister.list_sessions(SessionListQuery())).sessions == SESSIONS


@pytest.mark.parametrize("latest_version", [1, 3])
@pytest.mark.parametrize("has_older", [False, True])
def test_two_gateways_hide_no_session_with_a_false_first_version(latest_version, has_older):
    lister = create_lister(
        pages := [ListedPage([], has_older, {}, 999)] * 2 + [ListedPage(SESSIONS, False)] * 2
    )
    process = lister._process
    process.gateways.query_gateway = AsyncMock(side_effect=lambda page, *_: page)
    process.rosters.latest.version = latest_version
    process.rosters.list_earlier_gateways = AsyncMock(return_value=pages)
    with pytest.raises(UnavailableError, match="they differ"):
        asyncio.run(lister.list_sessions(SessionListQuery()))


@pytest.mark.parametrize("false_age_seconds", [0, 1e9])
def test_two_gateways_cannot_forge_the_age_of_a_session(false_age_seconds):
    ages = [false_age_seconds] * 2 + [100, 101, 102]
    pages = [ListedPage(SESSIONS[:1], False, {SESSIONS[0].id: age}) for age in ages]
    assert 100 <= merge_pages(pages).age_seconds[SESSIONS[0].id] <= 102


@pytest.mark.parametrize(("refusal_count", "expected"), [(1, "running"), (2, "running"), (3, "refused")])
def test_two_gateways_cannot_present_a_forgotten_result(refusal_count, expected):
    statuses = ["done"] * 2 + ["refused"] * refusal_count + ["delayed"] * (3 - refusal_count)
    pages = [ListedPage([replace(SESSIONS[0], status=status)], False) for status in statuses]
    assert merge_pages(pages).sessions[0].status == expected


@pytest.mark.parametrize("limit", [None, 7])
def test_gateways_of_earlier_versions_list_the_sessions_that_new_nodes_lack(limit):
    """Each version has replaced 6 of the 8 gateways by nodes that joined in it."""
    sessions = [replace(item, roster_version=1 + index // 10) for index, item in enumerate(SESSIONS)]
    groups = {version: [sessions] * 2 + [sessions[10 * version - 10 :]] * 6 for version in range(1, 5)}
    lister = create_lister(groups[4])
    rosters = lister._process.rosters
    rosters.latest, rosters.list_earlier_gateways = (
        SimpleNamespace(version=4),
        AsyncMock(side_effect=groups.get),
    )
    page = asyncio.run(lister.list_sessions(SessionListQuery(limit)))
    listed = page.sessions
    while page.next_cursor:
        page = asyncio.run(lister.list_sessions(SessionListQuery(limit, page.next_cursor)))
        listed = page.sessions + listed
    assert listed == sessions
    assert lister.list_sources(bytes.fromhex(sessions[0].id)) == groups[1]


def create_lister_after_turnover(member_count, answer_count):
    """`member_count` gateways of version 1 remain, of which `answer_count` answer."""
    sessions = [SESSIONS[0], replace(SESSIONS[1], roster_version=2)]
    lister = create_lister([ListedPage(sessions[1:], False, {}, 2)] * 8)
    earlier_pages = [ListedPage(sessions, False)] * answer_count + [None] * (member_count - answer_count)
    process = lister._process
    process.gateways.query_gateway = AsyncMock(
        side_effect=lambda page, request, _: (
            page and replace(page, sessions=[item for item in page.sessions if is_selected(item, request)])
        )
    )
    process.rosters.latest.version = 2
    process.rosters.check_not_refused = lambda: None
    process.rosters.list_earlier_gateways = AsyncMock(return_value=earlier_pages)
    return lister, sessions


def is_selected(session, request):
    return session.id.startswith(request.selection.id_prefix)


@pytest.mark.parametrize(("member_count", "answer_count"), [(3, 3), (3, 2), (4, 2), (8, 3), (8, 0)])
def test_absent_earlier_gateways_block_no_list_and_are_reported(member_count, answer_count, caplog):
    lister, sessions = create_lister_after_turnover(member_count, answer_count)
    is_complete = answer_count > 2
    assert asyncio.run(lister.list_sessions(SessionListQuery())).sessions == sessions[not is_complete :]
    assert ("may omit sessions of roster version 1" in caplog.text) != is_complete


def test_absent_earlier_gateways_block_only_the_search_for_an_id_without_a_match():
    lister, sessions = create_lister_after_turnover(3, 2)
    query = SessionListQuery(limit=2, id_prefix=sessions[1].id[:12])
    assert asyncio.run(lister.list_sessions(query)).sessions == sessions[1:]
    with pytest.raises(UnavailableError, match="only 2 gateways"):
        asyncio.run(lister.list_sessions(SessionListQuery(id_prefix=sessions[0].id)))
