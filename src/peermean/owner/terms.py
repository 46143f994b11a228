"""Shows the owner what has changed in a session's terms, and stores its approval."""

import asyncio

from peermean.api.documents import SessionInfo, SessionListQuery
from peermean.api.terms import MarketAssignment, TermChange, TermsReview
from peermean.files.costs.approved_terms import TermsStore
from peermean.files.reports.terms import compare_lanes, compare_markets, compare_settings
from peermean.owner.sessions import MemberSessions
from peermean.statistics.spec import SessionSpec

MAX_SEARCHED_SESSION_COUNT = 100
"""Of a topic's newest sessions. A member without an input among them gets every term listed."""


async def review_terms(sessions: MemberSessions, session_id: str, lists_all: bool) -> TermsReview:
    """With `lists_all`, compare with no earlier session."""
    spec = await sessions.fetch_spec(session_id)
    previous = None if lists_all else await _find_previous_session(sessions, session_id, spec.topic)
    previous_spec = await sessions.fetch_spec(previous.id) if previous else None
    changes, markets = await asyncio.to_thread(_compare_terms, previous_spec, spec)
    terms = TermsStore(sessions.store)
    is_approved, are_markets_approved = (
        terms.is_session_approved(session_id),
        terms.are_markets_approved(spec),
    )
    has_changes = previous is not None and (bool(changes) or any(item.old != item.new for item in markets))
    return TermsReview(
        session=session_id,
        previous_session=previous.id if previous else None,
        previous_period=previous.period if previous else None,
        is_approved=is_approved,
        are_markets_approved=are_markets_approved,
        needs_review=not is_approved and (has_changes or not are_markets_approved),
        changes=changes,
        markets=markets,
    )


async def approve_terms(sessions: MemberSessions, session_id: str) -> None:
    TermsStore(sessions.store).approve_session(session_id, await sessions.fetch_spec(session_id))
    await sessions.wait_until_durable()


async def _find_previous_session(sessions: MemberSessions, session_id: str, topic: str) -> SessionInfo | None:
    page = await sessions.get_session_page(SessionListQuery(MAX_SEARCHED_SESSION_COUNT, topic=topic))
    candidates = (item for item in reversed(page.sessions) if item.has_input or item.is_counted)
    return next((item for item in candidates if item.id != session_id), None)


def _compare_terms(
    old: SessionSpec | None, new: SessionSpec
) -> tuple[list[TermChange], list[MarketAssignment]]:
    changes = [TermChange(*difference) for difference in compare_settings(old, new)]
    changes += [TermChange(*difference, lane) for lane, difference in compare_lanes(old, new)]
    return changes, [MarketAssignment(*difference) for difference in compare_markets(old, new)]
