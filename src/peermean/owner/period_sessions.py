"""Keeps organizers and members out of a second session of a period, in which inputs would be wasted.

A period counts each member once, and every session needs its own minimum of inputs. So a session for a few
late members is refused at its close (journal/bugs/second-session-of-a-period.md).
"""

import contextlib
from collections.abc import Iterable

from peermean.api.documents import SessionInfo
from peermean.errors import ConflictError, NotFoundError
from peermean.membership.roster import Roster
from peermean.owner.sessions import MemberSessions
from peermean.protocol.chain.refusals import compute_min_input_count
from peermean.protocol.lineage.restrictions import find_restriction
from peermean.session_rows import SessionFilter
from peermean.statistics.names import normalize_name, normalize_session_name
from peermean.statistics.spec import SessionSpec


def check_period_is_free(sessions: MemberSessions, spec: SessionSpec, latest_roster: Roster) -> None:
    """Raise ConflictError if another session with the topic and period of `spec` still takes inputs."""
    for other in _list_period_sessions(sessions, spec):
        if other.status != "open" or other.is_cancellation_pending:
            continue
        roster, organizer = sessions.get_roster(other.id), sessions.get_organizer(other.id)
        if not find_restriction(
            roster, latest_roster, roster.get_index(organizer), sessions.get_spec(other.id)
        ):
            raise ConflictError(
                f"topic {other.topic!r} and period {other.period!r} already have the open session "
                f"{other.id} of {organizer}. A member counts in only one, and a further one needs "
                f"{compute_min_input_count(latest_roster, spec)} inputs of other members. Have them submit "
                "to that session, cancel it first, or set allow_repeat to announce this one anyway"
            )


def check_series_is_ordered(open_sessions: Iterable[SessionInfo], spec: SessionSpec) -> None:
    """Raise ConflictError if only `closes_at` could order `spec` after its organizer's `open_sessions`.

    Without that order, the first input fixes the bands of `spec` before its predecessor has a result.
    """
    for other in open_sessions if spec.mode == "protected" else ():
        is_same_topic = normalize_name(other.topic) == normalize_name(spec.topic)
        if is_same_topic and not other.is_cancellation_pending and not (other.closes_at and spec.closes_at):
            raise ConflictError(
                f"session {other.id} of topic {other.topic!r} is still open, and its result would center the "
                "bands of this one. Announce this one after that result, give both a closes_at, or set "
                "allow_repeat to accept older bands"
            )


async def check_result_is_possible(sessions: MemberSessions, session_id: str, own_name: str) -> None:
    """Raise ConflictError if the period's results have counted so many members that too few remain."""
    spec, counted_names, result_id = sessions.get_spec(session_id), set[str](), ""
    for other in _list_period_sessions(sessions, spec):
        if other.id != session_id and other.status == "done":
            await sessions.load_session(result_id := other.id)
            counted_names.update((await sessions.compute_result(result_id)).counted)
    # The period's lock rejects a counted member, and a closed session answers a repeated request.
    if not counted_names or own_name in counted_names or sessions.get_session(session_id).status != "open":
        return
    roster = sessions.get_roster(session_id)
    remaining_count = sum(member.name not in counted_names for member in roster.members)
    if remaining_count < (min_count := compute_min_input_count(roster, spec)):
        raise ConflictError(
            f"session {session_id} cannot get a result, so no input to it would count: it needs {min_count} "
            f"inputs of full members, and only {remaining_count} are not counted for this period yet, as in "
            f"session {result_id}. Submit to the topic's next period"
        )


def _list_period_sessions(sessions: MemberSessions, spec: SessionSpec) -> list[SessionInfo]:
    """Return none for an exact session, which can count everybody again with `allow_repeat`."""
    query = SessionFilter(normalized_name=normalize_session_name(spec.topic, spec.period))
    found_sessions = []
    for row in sessions.find_rows(query) if spec.mode == "protected" else ():
        with contextlib.suppress(NotFoundError):  # This member no longer has that roster.
            found_sessions.append(sessions.get_session(row.id.hex()))
    return found_sessions
