"""Summarizes who was absent, accused or slow in recent sessions.

A member is absent from a result that has neither its input nor its signature. That alone harms nobody: no
step waits for it, and a certificate needs only a quorum. A node that stays off shrinks every quorum's margin,
so an absence is persistent only if it spans the latest closes of several days, and the member is not ready
now. The results of releases up to 0.4.0 name their absent members themselves. Light members are in neither
list.
"""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from peermean.api.documents import MemberRecord, ParticipationReport, SessionInfo
from peermean.node.owner.sessions import SessionService
from peermean.protocol.core.quorum import decode_bitmap
from peermean.protocol.instance.results import NO_INPUT_REASON
from peermean.protocol.sessions.outcome import Outcome, decode_outcome, is_frozen_outcome
from peermean.session_rows import SessionRow

PERSISTENT_ABSENCE_DAY_COUNT = 3
"""A member is persistently absent if it missed all sampled results of this many latest days with a result."""
DAY_WINDOW_SECONDS = 20 * 3600
"""Results within this time count as one day. It is below 24 hours, so that daily sessions stay apart."""
MAX_SAMPLES_PER_DAY = 4
MAX_SCANNED_SESSION_COUNT = 2000

_ABSENCE_PREFIX = "absent"
_ACCUSATION_PREFIX = "invalid contribution"


class Participation(msgspec.Struct, frozen=True):
    """The fields of a result that name members."""

    counted: list[str]
    excluded: dict[str, str]

    def list_excluded_names(self, reason_prefix: str) -> list[str]:
        return [name for name, reason in self.excluded.items() if reason.startswith(reason_prefix)]


async def build_participation_report(
    sessions: SessionService,
    session_count: int,
    delays: Mapping[str, Mapping[str, int]],
    is_member_ready: Callable[[str], Awaitable[bool]],
) -> ParticipationReport:
    """Cover the `session_count` sessions that finished last. Persistence may need earlier ones."""
    rows = sessions.find_finished_rows(limit=max(session_count, MAX_SCANNED_SESSION_COUNT))
    covered_rows, sampled_rows = rows[-session_count:], sample_latest_days(rows)
    results = {
        row.id: await _read_participation(sessions, row.id.hex())
        for row in {*covered_rows, *sampled_rows}
        if row.status == "done"
    }
    report = summarize_participation(
        [sessions.get_session(row.id.hex()) for row in covered_rows],
        [results[row.id] for row in covered_rows if row.id in results],
        [results[row.id] for row in sampled_rows],
        delays,
    )

    async def confirm_absence(record: MemberRecord) -> MemberRecord:
        is_absent = record.is_persistently_absent and not await is_member_ready(record.name)
        return replace(record, is_persistently_absent=is_absent)

    records = await asyncio.gather(*map(confirm_absence, report.members))
    return replace(report, members=sorted(records, key=_get_sort_key))


def sample_latest_days(rows: Sequence[SessionRow]) -> list[SessionRow]:
    """Return the last results of each of the latest days, or nothing if `rows` span too few days."""
    days: list[list[SessionRow]] = []
    for row in reversed(rows):
        if row.status == "done":
            if not days or row.finished_at < days[-1][0].finished_at - DAY_WINDOW_SECONDS:
                days.append([])
            days[-1].append(row)
    if len(days) < PERSISTENT_ABSENCE_DAY_COUNT:
        return []
    return [row for day in days[:PERSISTENT_ABSENCE_DAY_COUNT] for row in day[:MAX_SAMPLES_PER_DAY]]


async def _read_participation(sessions: SessionService, session_id: str) -> Participation:
    result = msgspec.json.decode(await sessions.render_result(session_id), type=Participation)
    data = sessions.get_outcome(session_id)
    if is_frozen_outcome(data) or not isinstance(outcome := decode_outcome(data), Outcome):
        return result
    roster = sessions.get_roster(session_id)
    has_signed = decode_bitmap(outcome.certificate.quorum.signers, roster.member_count)
    absent_names = (
        member.name
        for member, is_signer in zip(roster.members, has_signed, strict=True)
        if not is_signer and result.excluded.get(member.name) == NO_INPUT_REASON
    )
    return Participation(result.counted, result.excluded | dict.fromkeys(absent_names, _ABSENCE_PREFIX))


def summarize_participation(
    sessions: Sequence[SessionInfo],
    results: Sequence[Participation],
    sampled_results: Sequence[Participation],
    delays: Mapping[str, Mapping[str, int]],
) -> ParticipationReport:
    """List the members in the order of urgency. `sampled_results` are those of `sample_latest_days`."""
    session_counts = Counter(name for result in results for name in (*result.counted, *result.excluded))
    absent_counts, sampled_counts = (
        Counter(name for result in items for name in result.list_excluded_names(_ABSENCE_PREFIX))
        for items in (results, sampled_results)
    )
    accusations: dict[str, list[str]] = defaultdict(list)
    for result in results:
        for name in result.list_excluded_names(_ACCUSATION_PREFIX):
            accusations[name].append(result.excluded[name])
    observations: dict[str, set[str]] = defaultdict(set)
    for session in sessions:
        for observation in session.observations:
            observations[observation.member].add(observation.description)
    records = [
        MemberRecord(
            name=name,
            session_count=session_counts[name],
            absent_count=absent_counts[name],
            is_persistently_absent=0 < sampled_counts[name] == len(sampled_results),
            accusations=accusations[name],
            observations=sorted(observations[name]),
            delays=dict(delays.get(name, {})),
        )
        for name in {*absent_counts, *accusations, *observations, *delays}
    ]
    return ParticipationReport(len(sessions), sorted(records, key=_get_sort_key))


def _get_sort_key(record: MemberRecord) -> tuple[object, ...]:
    counts = len(record.accusations), len(record.observations), record.is_persistently_absent
    return *(-count for count in (*counts, sum(record.delays.values()), record.absent_count)), record.name
