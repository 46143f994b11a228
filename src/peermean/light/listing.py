"""Merges the gateways' pages of sessions. A claim needs more gateways than can cheat."""

from collections import defaultdict
from collections.abc import Sequence
from statistics import median

from peermean.api.documents import SessionInfo
from peermean.api.light import ListedPage, copy_public_state
from peermean.membership.roster import FAULT_BOUND

_STATUS_RANKS = {"open": 0, "running": 1, "delayed": 1, "refused": 2, "done": 2}


def list_claims(page: ListedPage) -> set[tuple[object, ...]]:
    """Return the part of `page` that is equal on honest gateways once they have caught up."""
    return {(*_get_identity(item), item.is_final) for item in page.sessions}


def merge_pages(pages: Sequence[ListedPage]) -> ListedPage:
    """Return each session that an honest gateway lists, in a state that an honest one has reached.

    Only its outcome proves whether a final session is done or refused.
    """
    claims: defaultdict[tuple[object, ...], dict[int, tuple[int, SessionInfo]]] = defaultdict(dict)
    for page_index, page in enumerate(pages):
        for age, item in enumerate(reversed(page.sessions)):
            claims[_get_identity(item)][page_index] = age, item
    agreed = [list(items.values()) for items in claims.values() if len(items) > FAULT_BOUND]
    agreed.sort(key=lambda items: -median(age for age, _ in items))
    sessions = [_select_state([item for _, item in items]) for items in agreed]
    return ListedPage(sessions, has_older=sum(page.has_older for page in pages) > FAULT_BOUND)


def _get_identity(session: SessionInfo) -> tuple[object, ...]:
    return session.id, session.topic, session.period, session.roster_version, session.organizer


def _select_state(states: list[SessionInfo]) -> SessionInfo:
    rank = sorted((_STATUS_RANKS[item.status] for item in states), reverse=True)[FAULT_BOUND]
    candidates = [item for item in states if _STATUS_RANKS[item.status] == rank]
    verdicts = [(item.status, item.reason) for item in candidates]
    verdict = max(verdicts, key=verdicts.count)
    return copy_public_state(candidates[verdicts.index(verdict)], verdicts.count(verdict) > FAULT_BOUND)
