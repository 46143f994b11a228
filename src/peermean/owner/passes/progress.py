"""Derives the state of a profit session from the stored sessions, so a restart loses nothing."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import islice, takewhile
from typing import Self

import numpy as np
from msgspec.structs import replace as replace_fields

from peermean.api.documents import SessionInfo
from peermean.api.passes import PassSummary, PricedLane, PriceReport
from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.membership.roster import Roster
from peermean.owner.sessions import MemberSessions
from peermean.protocol.chain.refusals import CANCELLATION_REASON, compute_min_input_count
from peermean.protocol.core.slots import find_slot_number
from peermean.protocol.sessions.outcome import Outcome, decode_outcome
from peermean.session_rows import SessionFilter
from peermean.statistics.names import normalize_session_name
from peermean.statistics.profit.search import PriceSearch
from peermean.statistics.results import LaneResult, SessionResult
from peermean.statistics.spec import FloatArray, SessionSpec, encode_spec

MAX_ATTEMPT_COUNT = 3
"""A pass that is refused has opened nothing, and is announced again."""
LIGHT_MEMBERS_REASON = "over a quarter of the inputs are of light members, which cannot answer later passes"
"""Only without `Protocol.has_light_passes`."""
_CACHE_SIZE, _IDENTITY_CACHE_SIZE = 64, 1024
_CACHE_IDLE_SECONDS = 60.0
"""The progress of a running session stays cached for this long after a read, also beyond `_CACHE_SIZE`."""


@dataclass(frozen=True)
class Progress:
    """The finished passes, and `current`, the unfinished session of the next one."""

    search: PriceSearch
    first_lanes: list[LaneResult]
    passes: tuple[PassSummary, ...]
    next_spec: SessionSpec
    next_digest: bytes
    current: SessionInfo | None = None
    stop_reason: str | None = None
    refused_ids: frozenset[str] = frozenset()
    is_stopping: bool = False
    """Only a result of `current`, from the answers that it already has, can still prevent a stop."""

    @classmethod
    def from_first_pass(cls, spec: SessionSpec, result: SessionResult, roster: Roster) -> Self:
        full_members = [name for name in result.counted if roster.find_index(name) is not None]
        search = PriceSearch.from_first_pass(
            spec,
            result,
            full_members,
            compute_min_input_count(roster, spec),
            roster.protocol.has_light_passes,
        )
        summary = PassSummary(1, result.id, result.counted)
        return cls(search, result.lanes, (summary,), *_derive_next_pass(search))

    @property
    def is_final(self) -> bool:
        return self.search.is_complete or self.stop_reason is not None

    def apply_pass(self, result: SessionResult) -> Self:
        search = self.search.apply_pass(result)
        ratios = search.compute_pass_prices(-1) / search.compute_pass_prices(-2)
        steps = np.abs(ratios - 1)[search.is_published]
        summary = PassSummary(
            len(search.iterates), result.id, result.counted, float(np.median(steps)), float(steps.max())
        )
        passes, (spec, digest) = (*self.passes, summary), _derive_next_pass(search)
        return replace(self, search=search, passes=passes, next_spec=spec, next_digest=digest, current=None)

    def build_report(self, stall_reason: str | None = None) -> PriceReport:
        report = PriceReport(
            self.passes[0].session,
            "done" if self.search.is_complete else "stopped" if self.stop_reason else "running",
            self.stop_reason,
            self.search.objective.pass_count,
            list(self.passes),
            self.current.id if self.current else None,
            self._list_lanes() if self.is_final or stall_reason else [],
        )
        return replace_fields(report, status="stalled", reason=stall_reason) if stall_reason else report

    def _list_lanes(self) -> list[PricedLane]:
        compute_prices = self.search.compute_pass_prices
        steps = compute_prices(-1) - (compute_prices(-2) if len(self.passes) > 1 else np.nan)
        columns = map(_list_figures, (self.search.compute_prices(), compute_prices(0), steps))
        return [
            PricedLane(lane.lane, lane.count, price, starting_price, step, lane.withheld_reason or None)
            for lane, price, starting_price, step in zip(self.first_lanes, *columns, strict=True)
        ]


class ProgressReader:
    def __init__(self, sessions: MemberSessions) -> None:
        self._sessions = sessions
        self._cache: dict[str, tuple[Progress, float]] = {}
        """With the monotonic time of the last read, oldest first."""
        self._compute_identity = lru_cache(_IDENTITY_CACHE_SIZE)(self._read_identity)

    async def read_report(
        self, session_id: str, describe_stall: Callable[[Progress], str | None] = lambda progress: None
    ) -> PriceReport:
        if progress := await self.read_progress(session_id):
            return progress.build_report(None if progress.is_final else describe_stall(progress))
        session, objective = (
            self._sessions.get_session(session_id),
            self._sessions.get_spec(session_id).objective,
        )
        pass_count = objective.pass_count if objective else 1
        if session.status == "refused":
            return PriceReport(session.id, "refused", session.reason, pass_count)
        return PriceReport(session.id, "open" if session.status == "open" else "running", None, pass_count)

    async def read_progress(self, session_id: str) -> Progress | None:
        """Return None while the first pass has no result."""
        await self._sessions.load_session(session_id)
        session = self._sessions.get_session(session_id)
        if session.id in self._cache:
            progress, _ = self._cache[session.id]
        else:
            if not (spec := self._sessions.get_spec(session.id)).needs_fleet:
                hint = f"; it is a pass of {spec.later_pass.first_session}" if spec.later_pass else ""
                raise ConflictError(f'session {session.id} has no objective of type "profit"{hint}')
            if session.status != "done":
                return None
            result = await self._sessions.compute_result(session.id)
            roster = self._sessions.get_roster(session.id)
            progress = await asyncio.to_thread(Progress.from_first_pass, spec, result, roster)
        while not progress.search.is_complete:
            await self._sessions.load_period(progress.next_spec.topic, progress.next_spec.period)
            progress = self._find_attempt(self._sessions.get_organizer(session.id), progress)
            if (attempt := progress.current) is None or attempt.status != "done":
                break
            progress = await asyncio.to_thread(
                progress.apply_pass, await self._sessions.compute_result(attempt.id)
            )
        self._cache_progress(session.id, progress)
        return progress

    def _cache_progress(self, session_id: str, progress: Progress) -> None:
        """The running sessions are polled in turn, so evicting the oldest would make every read a miss."""
        self._cache.pop(session_id, None)
        self._cache[session_id] = progress, (now_seconds := time.monotonic())
        excess_count = len(self._cache) - _CACHE_SIZE
        for key, (item, read_seconds) in list(islice(self._cache.items(), max(excess_count, 0))):
            if item.is_final or now_seconds - read_seconds > _CACHE_IDLE_SECONDS:
                del self._cache[key]

    def _find_attempt(self, organizer: str, progress: Progress) -> Progress:
        """Set either `current` or `stop_reason` from the organizer's sessions with exactly `next_spec`.

        A cheating organizer can announce several, which reach each node in another order. So only the chain's
        order decides among the finished ones. Two roster versions have no common order, and a result in one
        overrides the refusals in another. A stop therefore awaits the attempts that may still override it,
        but only those that this node knew before it: no node answers one after a stop.
        """
        if len(progress.search.full_members) < progress.search.min_input_count:
            return replace(progress, stop_reason=LIGHT_MEMBERS_REASON)
        spec, expected = progress.next_spec, (organizer, progress.next_digest)
        query = SessionFilter(normalized_name=normalize_session_name(spec.topic, spec.period))
        rows = {row.id.hex(): row for row in self._sessions.find_rows(query)}
        attempts = [
            self._sessions.get_session(item) for item in rows if self._compute_identity(item) == expected
        ]
        finished = [item for item in attempts if item.is_final]
        if len(finished) > 1:
            finished.sort(key=self._read_chain_position)
        refusals = list(takewhile(lambda item: item.status == "refused", finished))
        refused_ids = progress.refused_ids.union(item.id for item in finished if item.status == "refused")
        current = next((item for item in attempts if not item.is_final), None)
        if len(refusals) < len(finished):
            current = finished[len(refusals)]
            refusals = [item for item in refusals if item.roster_version == current.roster_version]
        elif stop := _find_stop(refusals):
            for item in attempts:
                own_refusals = [other for other in refusals if other.roster_version == item.roster_version]
                # The slot of a closed attempt may precede those of the refusals.
                may_override = item.status != "open" or not _find_stop(own_refusals)
                is_earlier = rows[item.id].announced_at <= rows[stop.id].finished_at
                if not item.is_final and may_override and is_earlier:
                    return replace(progress, current=item, stop_reason=None, is_stopping=True)
        else:
            closed = (item for item in attempts if not item.is_final and item.status != "open")
            current = next(closed, current)
        if stop := _find_stop(refusals):
            return replace(progress, current=None, stop_reason=f"{spec.topic} was refused: {stop.reason}")
        return replace(
            progress, current=current, stop_reason=None, refused_ids=refused_ids, is_stopping=False
        )

    def _read_chain_position(self, session: SessionInfo) -> tuple[int, int, str]:
        """Return the roster version, the slot and the ID of the finished `session`."""
        outcome, slot_number = decode_outcome(self._sessions.get_outcome(session.id)), None
        if isinstance(outcome, Outcome):
            slot_number = find_slot_number(
                self._sessions.get_roster(session.id), outcome.certificate.consensus_id
            )
        return session.roster_version, slot_number or 0, session.id

    def _read_identity(self, session_id: str) -> tuple[str, bytes]:
        """Return the session's organizer, and the digest of its specification."""
        return self._sessions.get_organizer(session_id), _hash_spec(self._sessions.get_spec(session_id))


def _find_stop(refusals: list[SessionInfo]) -> SessionInfo | None:
    """Return the first of `refusals` that ends the passes."""
    for count, refusal in enumerate(refusals, 1):
        if refusal.reason == CANCELLATION_REASON or count == MAX_ATTEMPT_COUNT:
            return refusal
    return None


def _derive_next_pass(search: PriceSearch) -> tuple[SessionSpec, bytes]:
    spec = search.create_pass_spec()
    return spec, _hash_spec(spec)


def _hash_spec(spec: SessionSpec) -> bytes:
    return compute_digest("later pass", encode_spec(spec))


def _list_figures(values: FloatArray) -> list[float | None]:
    figures: list[float | None] = np.where(np.isnan(values), np.array(None), values).tolist()
    return figures
