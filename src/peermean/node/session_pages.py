"""Selects one page of the session list."""

import itertools
from collections.abc import Sequence

from peermean.api.documents import SessionInfo, SessionList, SessionListQuery
from peermean.errors import InvalidInputError


def select_page(sessions: Sequence[SessionInfo], query: SessionListQuery) -> SessionList:
    """Return the newest `query.limit` matches before `query.cursor`. Input and page are oldest first.

    A cursor is the ID of a page's oldest session, so later announcements do not shift the following pages.
    """
    if query.cursor is not None:
        try:
            sessions = sessions[: [session.id for session in sessions].index(query.cursor)]
        except ValueError:
            raise InvalidInputError(
                f"cursor {query.cursor[:80]!r} is not a next_cursor of this node"
            ) from None
    matches = (session for session in reversed(sessions) if _is_match(session, query))
    page = list(itertools.islice(matches, query.limit))[::-1]
    if query.limit is None:
        return SessionList(page)
    return SessionList(page, next_cursor=page[0].id if next(matches, None) else None)


def _is_match(session: SessionInfo, query: SessionListQuery) -> bool:
    text = f"{session.topic} {session.period} {session.status}".casefold()
    return (
        query.topic in (None, session.topic)
        and query.period in (None, session.period)
        and all(word in text for word in query.search.casefold().split())
    )
