"""Summarizes who was absent or accused in recent sessions.

No step waits for a particular member, so a result cannot tell an absent member from one that has submitted
nothing, and both count as absent. The results of releases up to 0.4.0 did tell them apart.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec

from peermean.api.documents import MemberRecord, ParticipationReport, SessionInfo
from peermean.node.owner.sessions import SessionService
from peermean.protocol.sessions.outcome import is_frozen_outcome
from peermean.protocol.sharded.slot import NO_INPUT_REASON

PERSISTENT_ABSENCE_COUNT = 3
"""A member is persistently absent if it missed at least this many of its sessions, and at least half."""

_ABSENCE_PREFIX = "absent"
_ACCUSATION_PREFIX = "invalid contribution"


class Participation(msgspec.Struct, frozen=True):
    """The fields of a result that name members."""

    counted: list[str]
    excluded: dict[str, str]


async def build_participation_report(sessions: SessionService, session_count: int) -> ParticipationReport:
    """Cover the `session_count` sessions that finished last."""
    finished = [
        sessions.get_session(row.id.hex()) for row in sessions.find_finished_rows(limit=session_count)
    ]
    results = [await _read_participation(sessions, item) for item in finished if item.status == "done"]
    return summarize_participation(finished, results)


async def _read_participation(sessions: SessionService, session: SessionInfo) -> Participation:
    result = msgspec.json.decode(await sessions.render_result(session.id), type=Participation)
    if is_frozen_outcome(sessions.get_outcome(session.id)):
        return result
    silent_names = (name for name, reason in result.excluded.items() if reason == NO_INPUT_REASON)
    return Participation(result.counted, result.excluded | dict.fromkeys(silent_names, _ABSENCE_PREFIX))


def summarize_participation(
    sessions: Sequence[SessionInfo], results: Sequence[Participation]
) -> ParticipationReport:
    """List the accused members first, then the others by descending number of absences."""
    session_counts = Counter(name for result in results for name in (*result.counted, *result.excluded))
    exclusions = [exclusion for result in results for exclusion in result.excluded.items()]
    absent_counts = Counter(name for name, reason in exclusions if reason.startswith(_ABSENCE_PREFIX))
    accusations: dict[str, list[str]] = defaultdict(list)
    for name, reason in exclusions:
        if reason.startswith(_ACCUSATION_PREFIX):
            accusations[name].append(reason)
    observations: dict[str, set[str]] = defaultdict(set)
    for session in sessions:
        for observation in session.observations:
            observations[observation.member].add(observation.description)
    records = [
        MemberRecord(
            name=name,
            session_count=session_counts[name],
            absent_count=absent_counts[name],
            is_persistently_absent=absent_counts[name]
            >= max(PERSISTENT_ABSENCE_COUNT, session_counts[name] / 2),
            accusations=accusations[name],
            observations=sorted(observations[name]),
        )
        for name in {*absent_counts, *accusations, *observations}
    ]
    records.sort(key=lambda record: (-len(record.accusations), -record.absent_count, record.name))
    return ParticipationReport(len(sessions), records)
