"""Derives the state of a profit session from the stored sessions, so a restart loses nothing."""

import asyncio
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Self

import numpy as np

from peermean.api.documents import SessionInfo
from peermean.api.passes import PassSummary, PricedLane, PriceReport
from peermean.crypto.hashing import compute_digest
from peermean.errors import ConflictError
from peermean.node.owner.sessions import SessionService
from peermean.protocol.chain.refusals import CANCELLATION_REASON
from peermean.statistics.names import normalize_session_name
from peermean.statistics.profit.search import PriceSearch
from peermean.statistics.results import LaneResult, SessionResult
from peermean.statistics.spec import FloatArray, SessionSpec, encode_spec
from peermean.storage.session_table import SessionFilter

MAX_ATTEMPT_COUNT = 3
"""A pass that is refused has opened nothing, and is announced again."""
_CACHE_SIZE, _IDENTITY_CACHE_SIZE = 64, 1024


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

    @classmethod
    def from_first_pass(cls, spec: SessionSpec, result: SessionResult) -> Self:
        search, summary = PriceSearch.from_first_pass(spec, result), PassSummary(1, result.id, result.counted)
        return cls(search, result.lanes, (summary,), *_derive_next_pass(search))

    @property
    def is_final(self) -> bool:
        return self.search.is_complete or self.stop_reason is not None

    def apply_pass(self, result: SessionResult) -> Self:
        search = self.search.apply_pass(result)
        steps = np.abs(search.iterates[-1] / search.iterates[-2] - 1)[search.is_published]
        summary = PassSummary(
            len(search.iterates), result.id, result.counted, float(np.median(steps)), float(steps.max())
        )
        passes = (*self.passes, summary)
        return type(self)(
            search, self.first_lanes, passes, *_derive_next_pass(search), refused_ids=self.refused_ids
        )

    def build_report(self) -> PriceReport:
        return PriceReport(
            self.passes[0].session,
            "done" if self.search.is_complete else "stopped" if self.stop_reason else "running",
            self.stop_reason,
            self.search.objective.pass_count,
            list(self.passes),
            self.current.id if self.current else None,
            self._list_lanes() if self.is_final else [],
        )

    def _list_lanes(self) -> list[PricedLane]:
        iterates = self.search.iterates
        steps = iterates[-1] - (iterates[-2] if len(iterates) > 1 else np.nan)
        columns = map(_list_figures, (self.search.compute_prices(), iterates[0], steps))
        return [
            PricedLane(lane.lane, lane.count, price, starting_price, step, lane.withheld_reason or None)
            for lane, price, starting_price, step in zip(self.first_lanes, *columns, strict=True)
        ]


class ProgressReader:
    def __init__(self, sessions: SessionService) -> None:
        self._sessions = sessions
        self._cache: dict[str, Progress] = {}
        self._compute_identity = lru_cache(_IDENTITY_CACHE_SIZE)(self._read_identity)

    async def read_report(self, session_id: str) -> PriceReport:
        if progress := await self.read_progress(session_id):
            return progress.build_report()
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
        session = self._sessions.get_session(session_id)
        if (progress := self._cache.get(session.id)) is None:
            if not (spec := self._sessions.get_spec(session.id)).needs_fleet:
                hint = f"; it is a pass of {spec.later_pass.first_session}" if spec.later_pass else ""
                raise ConflictError(f'session {session.id} has no objective of type "profit"{hint}')
            if session.status != "done":
                return None
            result = await self._sessions.compute_result(session.id)
            progress = await asyncio.to_thread(Progress.from_first_pass, spec, result)
        while not progress.is_final:
            progress = self._find_attempt(self._sessions.get_organizer(session.id), progress)
            if (attempt := progress.current) is None or attempt.status != "done":
                break
            progress = await asyncio.to_thread(
                progress.apply_pass, await self._sessions.compute_result(attempt.id)
            )
        self._cache.pop(session.id, None)
        self._cache[session.id] = progress
        if len(self._cache) > _CACHE_SIZE:
            del self._cache[next(iter(self._cache))]
        return progress

    def _find_attempt(self, organizer: str, progress: Progress) -> Progress:
        """Set `current` to the organizer's first session with exactly `next_spec` that is not refused."""
        progress, spec = replace(progress, current=None), progress.next_spec
        refused_count, expected = 0, (organizer, progress.next_digest)
        query = SessionFilter(normalized_name=normalize_session_name(spec.topic, spec.period))
        for session_id in (row.id.hex() for row in self._sessions.find_rows(query)):
            if self._compute_identity(session_id) != expected:
                continue
            session = self._sessions.get_session(session_id)
            if session.status != "refused":
                return replace(progress, current=session)
            progress = replace(progress, refused_ids=progress.refused_ids | {session_id})
            refused_count += 1
            if session.reason == CANCELLATION_REASON or refused_count == MAX_ATTEMPT_COUNT:
                return replace(progress, stop_reason=f"{spec.topic} was refused: {session.reason}")
        return progress

    def _read_identity(self, session_id: str) -> tuple[str, bytes]:
        """Return the session's organizer, and the digest of its specification."""
        return self._sessions.get_organizer(session_id), _hash_spec(self._sessions.get_spec(session_id))


def _derive_next_pass(search: PriceSearch) -> tuple[SessionSpec, bytes]:
    spec = search.create_pass_spec()
    return spec, _hash_spec(spec)


def _hash_spec(spec: SessionSpec) -> bytes:
    return compute_digest("later pass", encode_spec(spec))


def _list_figures(values: FloatArray) -> list[float | None]:
    figures: list[float | None] = np.where(np.isnan(values), np.array(None), values).tolist()
    return figures
