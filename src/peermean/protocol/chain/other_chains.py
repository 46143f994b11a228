"""What one chain reads from the member's earlier and later chains and roster versions."""

from collections.abc import Callable, Collection, Iterator, Sequence

import msgspec
import numpy as np

from peermean.membership.amendments import Amendment, DecidedChange
from peermean.protocol.chain.renewal import RenewalRequests
from peermean.protocol.chain.summary_exchange import SummaryExchange
from peermean.protocol.core.frames import encode
from peermean.protocol.core.quorum import MemberMask, decode_bitmap
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import ABANDONED_SESSION_SECONDS, DISTANT_CLOSE_SECONDS
from peermean.protocol.lineage.lineage import ClosedSession
from peermean.protocol.lineage.succession import Deferral
from peermean.protocol.lineage.summaries import ChainSummary
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import SessionRecord

_EXPELLED_AT_PREFIX = "expelled-at/"
"""Per organizer, the Unix time since which this member knows of its expulsion."""
_LOCKED_AMENDMENT_PREFIX = "locked-amendment/"
"""Per version, the amendment of it on which this member was locked in a skipped slot."""


class OtherChains:
    """Calls `on_change` when the answer of `has_known` changes, or a renewal is requested."""

    def __init__(self, services: Services, on_change: Callback) -> None:
        self.services = services
        self.exchange = SummaryExchange(services)
        self.renewals = RenewalRequests(services, on_change)
        self.list_amendments: Callable[[], Sequence[Amendment]] = tuple
        """Returns the approved amendments of the version that the proposals have reached."""
        self._roster = services.roster
        self._lineage = services.lineage
        self._on_change = on_change
        self._first_times: dict[object, float] = {}
        self._timer_keys: set[tuple[object, float]] = set()
        self._expulsions: dict[int, int] = {}
        """Per expelled member, the version that has expelled it."""
        self._checked_version = self._roster.version

    def measure_known_seconds(self, key: object) -> float:
        """Return the time since the first call with `key`, of this method or of `has_known`."""
        now_seconds = self.services.host.get_monotonic_seconds()
        return now_seconds - self._first_times.setdefault(key, now_seconds)

    def has_known(self, key: object, duration_seconds: float) -> bool:
        """Return whether `duration_seconds` have passed since the first call with `key`."""
        remaining_seconds = duration_seconds - self.measure_known_seconds(key)
        if remaining_seconds > 0 and (key, duration_seconds) not in self._timer_keys:

            def handle_timeout() -> None:
                self._timer_keys.remove((key, duration_seconds))
                self._on_change()

            self._timer_keys.add((key, duration_seconds))
            self.services.host.call_later(max(remaining_seconds, 1e-3), handle_timeout)
        return remaining_seconds <= 0

    def store_locked_amendment(self, version: int, amendment: DecidedChange) -> None:
        self.services.host.write(f"{_LOCKED_AMENDMENT_PREFIX}{version}/", encode(amendment))

    def read_locked_amendment(self, version: int) -> DecidedChange | None:
        stored = self.services.host.read(f"{_LOCKED_AMENDMENT_PREFIX}{version}/")
        return msgspec.msgpack.decode(stored, type=DecidedChange) if stored else None

    def find_own_summary(self) -> ChainSummary | None:
        next_version = self._lineage.find_next_chain_version(self._roster.version)
        return self._lineage.summaries.summaries.get(next_version - 1) if next_version else None

    def may_have_overlooked(self, record: SessionRecord) -> bool:
        """Return whether this member may have voted in a later chain as if the session did not exist."""
        summary = self.find_own_summary()
        if summary is None or record.session_id in summary.pending_ids:
            return False
        later_chains = self._lineage.iterate_later_chains(self._roster.version)
        return any(chain.has_period(record.compute_period_digest()) for _, chain in later_chains)

    def find_expelled_mask(self, last_version: int | None = None) -> MemberMask:
        """Return the members that a later version up to `last_version` has expelled."""
        while roster := self._lineage.rosters.get(self._checked_version + 1):
            self._checked_version, names = roster.version, roster.draft.map_records()
            for index, member in enumerate(self._roster.all_members):
                if member.name not in names:
                    self._expulsions.setdefault(index, roster.version)
        mask = np.zeros(self._roster.total_member_count, np.bool_)
        for index, version in self._expulsions.items():
            mask[index] = version <= (last_version or version)
        return mask

    def is_abandoned(self, record: SessionRecord) -> bool:
        """Return whether only the session's organizer could end it soon, and has long been expelled."""
        if not record.is_open or not self.find_expelled_mask()[record.organizer]:
            return False
        host, key = self.services.host, f"{_EXPELLED_AT_PREFIX}{record.organizer}"
        if (
            record.closes_at is not None
            and record.closes_at < host.get_unix_seconds() + DISTANT_CLOSE_SECONDS
        ):
            return False
        if (stored := host.read(key)) is None:
            host.write(key, stored := b"%d" % host.get_unix_seconds())
        return host.get_unix_seconds() - int(stored) > ABANDONED_SESSION_SECONDS

    def iterate_waiting_sessions(self, record: SessionRecord) -> Iterator[tuple[int, ClosedSession]]:
        """Yield the closed sessions of later chains with the period of `record`, and their versions."""
        for version, chain in self._lineage.iterate_later_chains(self._roster.version):
            for session in chain.list_closed_sessions():
                if session.period_digest == record.compute_period_digest():
                    yield version, session

    def find_counted_mask(self, record: SessionRecord) -> MemberMask | None:
        """Return whom the earlier chains count for the period, or None if that is open."""
        if not self.exchange.has_all_summaries or self._find_blocking_session(record):
            self.exchange.is_awaited = True
            return None
        counted_ids: set[bytes] = set()
        sessions = self._lineage.summaries.iterate_sessions(
            record.compute_period_digest(), self._roster.version
        )
        for summary, session in sessions:
            counted_ids.update(summary.list_counted_ids(session))
        return self.convert_ids(counted_ids)

    def find_dropped_mask(self, deferral: Deferral) -> MemberMask | None:
        """Return whom the later session has counted without `allow_repeat`, or None until it has ended."""
        chain = self._lineage.chains.get(deferral.later_version)
        if chain is None or (later_ids := chain.find_counted_ids(deferral.later_session_id)) is None:
            return None
        mask = self.convert_ids(later_ids)
        return mask & ~decode_bitmap(deferral.repeaters, len(mask))

    def describe_wait(self, record: SessionRecord) -> str | None:
        if blocking := self._find_blocking_session(record):
            return (
                f"it waits for session {blocking[1].hex()} of the same topic and period, "
                f"until a quorum of roster version {blocking[0]} ends or defers that one"
            )
        return (
            None if self.exchange.has_all_summaries else "it waits for the record of earlier roster versions"
        )

    def _find_blocking_session(self, record: SessionRecord) -> tuple[int, bytes] | None:
        """Return the version and the ID of an earlier chain's session for which the manifest waits."""
        sessions = self._lineage.summaries.iterate_sessions(
            record.compute_period_digest(), self._roster.version
        )
        for summary, session in sessions:
            if session.counted is None and record.session_id not in session.preceding_ids:
                return summary.first_version, session.session_id
        return None

    def convert_ids(self, member_ids: Collection[bytes]) -> MemberMask:
        if not member_ids:
            return np.zeros(self._roster.total_member_count, np.bool_)
        return np.array([member_id in member_ids for member_id in self._roster.member_ids])
