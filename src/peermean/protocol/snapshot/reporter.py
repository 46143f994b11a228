"""A holder's reports of its frozen tables, which go to more proposers after each timeout."""

from collections.abc import Sequence
from dataclasses import dataclass

from peermean.crypto.hashing import compute_digest
from peermean.membership.roster import Roster
from peermean.protocol.core.timeouts import VIEW_ROUND_TRIPS
from peermean.protocol.delivery.receipts import Recipients
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.register.holder import Holder
from peermean.protocol.register.reports import MAX_SESSIONS_PER_REPORT
from peermean.protocol.services import Services
from peermean.protocol.snapshot.frames import SnapshotReport
from peermean.protocol.snapshot.report_batcher import SESSIONS_PER_ROUND_TRIP, create_snapshot_backoff

FIRST_PROPOSER_COUNT = 2
"""They work in parallel, so one that is dead, slow or cheating costs no time."""


def list_proposers(roster: Roster, shard_index: int) -> list[int]:
    """Return the shard's holders in the order in which they propose, the outbound-only ones last.

    The order does not depend on the session, so that sessions which close together share their frames.
    """
    return sorted(
        roster.shard_assignment.shards[shard_index].share_indexes,
        key=lambda holder: (
            not roster.members[holder].address,
            compute_digest("snapshot proposer", roster.roster_id, shard_index, holder),
        ),
    )


@dataclass
class _ReportBatch:
    session_ids: list[bytes]
    """Those that still lack a certificate."""
    backoff: Backoff
    recipients: Recipients
    proposer_count: int = FIRST_PROPOSER_COUNT


class Reporter:
    def __init__(self, services: Services, holder: Holder, shard_index: int) -> None:
        self._services = services
        self._holder = holder
        self._shard_index = shard_index
        self._proposers = list_proposers(services.roster, shard_index)
        self._batches: list[_ReportBatch] = []

    @property
    def is_active(self) -> bool:
        return any(batch.backoff.elapsed_round_trips < VIEW_ROUND_TRIPS for batch in self._batches)

    def report_sessions(self, session_ids: Sequence[bytes]) -> None:
        """Report until `remove_session`. The witnesses must have stored the freeze."""
        for start in range(0, len(session_ids), MAX_SESSIONS_PER_REPORT):
            backoff = create_snapshot_backoff(self._services.clock, len(session_ids))
            recipients = Recipients(self._services.delivery_tracker)
            recipients.schedule_copies(self._proposers[:FIRST_PROPOSER_COUNT])
            batch_ids = list(session_ids[start : start + MAX_SESSIONS_PER_REPORT])
            batch = _ReportBatch(batch_ids, backoff, recipients)
            self._batches.append(batch)
            self._send_report(batch)
            self._services.clock.set_active(True)

    def remove_session(self, session_id: bytes) -> None:
        for batch in self._batches:
            if session_id in batch.session_ids:
                batch.session_ids.remove(session_id)
        self._batches = [batch for batch in self._batches if batch.session_ids]

    def handle_round(self) -> None:
        for batch in self._batches:
            if batch.backoff.consume_expiry() or self._are_first_proposers_silent(batch):
                self._services.counters["snapshot_proposer_timeouts"] += 1
                batch.proposer_count = min(2 * batch.proposer_count, len(self._proposers))
                batch.recipients.schedule_copies(self._proposers[: batch.proposer_count])
            self._send_report(batch)

    def _are_first_proposers_silent(self, batch: _ReportBatch) -> bool:
        """A large batch has a long timeout, which is meant for proposers that are only busy."""
        services = self._services
        if batch.proposer_count > FIRST_PROPOSER_COUNT or len(batch.session_ids) < SESSIONS_PER_ROUND_TRIP:
            return False
        states = [
            services.failure_detector.watch_peer(peer)
            for peer in self._proposers[:FIRST_PROPOSER_COUNT]
            if peer != services.own_index and services.can_reach(peer)
        ]
        return sum(state.is_suspected for state in states) == FIRST_PROPOSER_COUNT

    def _send_report(self, batch: _ReportBatch) -> None:
        proposers = batch.recipients.take_due_peers()
        if proposers and (tagged := self._holder.build_report(batch.session_ids)):
            self._services.multicast_frame(proposers, SnapshotReport(self._shard_index, tagged))
