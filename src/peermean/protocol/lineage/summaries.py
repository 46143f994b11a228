"""Whom the sessions of each superseded chain have counted, and which of its sessions are pending."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property
from itertools import compress

import msgspec
import numpy as np

from peermean.crypto.hashing import compute_digest
from peermean.membership.member import MEMBER_ID_SIZE
from peermean.protocol.core.frames import encode
from peermean.protocol.core.host import LOCK_PREFIX, Host
from peermean.protocol.core.quorum import decode_bitmap

SUMMARY_PREFIX = f"{LOCK_PREFIX}chain-summary/"

SummaryRank = tuple[bool, int, int, int]


class SessionSummary(msgspec.Struct, array_like=True, frozen=True):
    session_id: bytes
    period_digest: bytes
    counted: bytes | None
    """A bitmap over `ChainSummary.member_ids`, or None while the session is pending."""
    preceding_ids: tuple[bytes, ...] = ()
    """The sessions of later chains behind which the pending session is deferred."""


class ChainSummary(msgspec.Struct, array_like=True, frozen=True, dict=True):
    """Members with the same decisions derive the same summary. It omits the refused sessions."""

    first_version: int
    last_version: int
    is_sealed: bool
    slot_count: int
    member_ids: bytes
    """Concatenated, because a member keeps the summary of every chain."""
    sessions: tuple[SessionSummary, ...]

    @cached_property
    def digest(self) -> bytes:
        return compute_digest("chain summary", encode(self))

    @cached_property
    def pending_ids(self) -> frozenset[bytes]:
        return frozenset(item.session_id for item in self.sessions if item.counted is None)

    @property
    def is_final(self) -> bool:
        return self.is_sealed and not self.pending_ids

    @property
    def rank(self) -> SummaryRank:
        """A later summary ranks higher. Sessions become pending only before the seal."""
        pending_count = len(self.pending_ids)
        opened_count = len(self.sessions) - pending_count
        return self.is_sealed, self.slot_count, opened_count, pending_count * (-1 if self.is_sealed else 1)

    def list_member_ids(self) -> list[bytes]:
        member_ids: list[bytes] = np.frombuffer(self.member_ids, f"V{MEMBER_ID_SIZE}").tolist()
        return member_ids

    def list_counted_ids(self, session: SessionSummary) -> list[bytes]:
        if session.counted is None:
            return []
        member_ids = self.list_member_ids()
        return list(compress(member_ids, decode_bitmap(session.counted, len(member_ids))))


class SummaryStore:
    """The best summary of each chain. All engines of a member share one store and its keys."""

    def __init__(self) -> None:
        self.summaries: dict[int, ChainSummary] = {}
        """By `last_version`."""
        self._covered_versions: set[int] = set()
        self._period_sessions: defaultdict[bytes, dict[int, list[SessionSummary]]] = defaultdict(dict)
        """By period digest and `last_version`."""
        self._is_loaded = False

    def load_summaries(self, host: Host) -> None:
        """A damaged summary is absent, and is then derived or fetched again."""
        if not self._is_loaded:
            self._is_loaded = True
            for key in host.list_keys(SUMMARY_PREFIX):
                self._index_summary(msgspec.msgpack.decode(host.read(key) or b"", type=ChainSummary))

    def is_improvement(self, last_version: int, rank: SummaryRank) -> bool:
        return last_version not in self.summaries or rank > self.summaries[last_version].rank

    def add_summary(self, host: Host, summary: ChainSummary) -> bool:
        """Return whether `summary` ranks above the stored one, and has replaced it."""
        if not self.is_improvement(summary.last_version, summary.rank):
            return False
        host.write(_get_key(summary.last_version), encode(summary))
        self._index_summary(summary)
        return True

    def delete_summary(self, host: Host, last_version: int) -> None:
        if summary := self.summaries.pop(last_version, None):
            host.delete_prefix(_get_key(last_version))
            self._remove_sessions(summary)
            self._covered_versions = {
                version
                for item in self.summaries.values()
                for version in range(item.first_version, item.last_version + 1)
            }

    def list_missing_versions(self, stop_version: int) -> Sequence[int]:
        return [version for version in range(1, stop_version) if version not in self._covered_versions]

    def iterate_sessions(
        self, period_digest: bytes, stop_version: int
    ) -> Iterator[tuple[ChainSummary, SessionSummary]]:
        """Yield the period's sessions in the chains that end before `stop_version`."""
        for last_version, sessions in self._period_sessions.get(period_digest, {}).items():
            if last_version < stop_version:
                yield from ((self.summaries[last_version], session) for session in sessions)

    def _remove_sessions(self, summary: ChainSummary) -> None:
        for session in summary.sessions:
            self._period_sessions[session.period_digest].pop(summary.last_version, None)

    def _index_summary(self, summary: ChainSummary) -> None:
        version = summary.last_version
        if previous := self.summaries.get(version):
            self._remove_sessions(previous)
        self.summaries[version] = summary
        self._covered_versions.update(range(summary.first_version, version + 1))
        for session in summary.sessions:
            self._period_sessions[session.period_digest].setdefault(version, []).append(session)


def _get_key(last_version: int) -> str:
    return f"{SUMMARY_PREFIX}{last_version:010d}"
