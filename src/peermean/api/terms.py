"""The document with which an owner reviews a session's terms. Every value is text, ready to be shown."""

from typing import Annotated

import msgspec


class TermChange(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """`old` or `new` is None if that session lacks the term. A term of the whole session has no `lane`."""

    term: str
    old: str | None
    new: str | None
    lane: str | None = None


class MarketAssignment(msgspec.Struct, frozen=True, gc=False):
    """The market of a postal code or town before and now. None means that the table lacks the location."""

    location: str
    old: str | None
    new: str | None


class TermsReview(msgspec.Struct, frozen=True, kw_only=True):
    """The terms of `session` that differ from those of the topic's session that the member last submitted to.

    Without such a `previous_session`, `changes` has every term. `markets` has the whole table, the changed
    locations first. `needs_review` is false if the member has approved the session, or if it has approved
    the markets and no term has changed.
    """

    session: str
    previous_session: str | None
    previous_period: str | None
    is_approved: bool
    are_markets_approved: bool
    needs_review: bool
    changes: list[TermChange]
    markets: list[MarketAssignment]


class TermsQuery(msgspec.Struct, frozen=True):
    all: Annotated[bool, msgspec.Meta(description="List every term, and compare with no session.")] = False
