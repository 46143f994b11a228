"""A holder's reports of its frozen tables, which go to more proposers after each timeout.

The *standby* proposers follow the first ones. They probe those at the freeze, and request the reports if
none answers. So absent proposers cost one hop instead of a timeout, and present ones only a few probes.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from peermean.crypto.hashing import compute_digest
from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import Roster
from peermean.protocol.core.timeouts import STALL_ROUND_TRIPS, VIEW_ROUND_TRIPS
from peermean.protocol.delivery.receipts import Recipients
from peermean.protocol.entry.backoff import Backoff
from peermean.protocol.liveness.failure_detector import PeerState
from peermean.protocol.register.holder import Holder
from peermean.protocol.register.reports import MAX_SESSIONS_PER_REPORT
from peermean.protocol.services import Services
from peermean.protocol.snapshot.frames import ReportRequest, SnapshotReport
from peermean.protocol.snapshot.report_batcher import create_snapshot_backoff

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
    standby_peers: set[int] = field(default_factory=set)
    """Those whose request this batch has served."""


class Reporter:
    def __init__(self, services: Services, holder: Holder, shard_index: int) -> None:
        self._services = services
        self._holder = holder
        self._shard_index = shard_index
        self._proposers = list_proposers(services.roster, shard_index)
        self._standby_peers = self._proposers[FIRST_PROPOSER_COUNT : 2 * FIRST_PROPOSER_COUNT]
        self._batches: list[_ReportBatch] = []
        self._request_round_trips: dict[int, float] = {}
        """Per standby proposer, the clock's count at its latest request, which can precede a batch."""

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
        if session_ids:
            # The witnesses have answered since the probes of the freeze.
            self._request_reports(lambda state: state.probed_at_seconds is not None)

    def probe_first_proposers(self) -> list[PeerState]:
        """Return their states, or none unless this member is a standby proposer."""
        services, peers = self._services, self._proposers[:FIRST_PROPOSER_COUNT]
        if services.own_index not in self._standby_peers or not all(map(services.can_reach, peers)):
            return []
        return list(map(services.failure_detector.watch_peer, peers))

    def handle_request(self, peer: int) -> None:
        if peer not in self._standby_peers:
            raise ProtocolViolationError(f"member {peer} requested reports but is no standby proposer")
        self._request_round_trips[peer] = self._services.clock.count_round_trips()
        for batch in self._batches:
            if peer not in batch.standby_peers:
                self._send_report(batch)

    def remove_session(self, session_id: bytes) -> None:
        for batch in self._batches:
            if session_id in batch.session_ids:
                batch.session_ids.remove(session_id)
        self._batches = [batch for batch in self._batches if batch.session_ids]

    def handle_round(self) -> None:
        if any(self._services.own_index not in batch.standby_peers for batch in self._batches):
            self._request_reports(lambda state: state.is_suspected)
        for batch in self._batches:
            if batch.backoff.consume_expiry():
                self._services.counters["snapshot_proposer_timeouts"] += 1
                batch.proposer_count = min(2 * batch.proposer_count, len(self._proposers))
                batch.recipients.schedule_copies(self._proposers[: batch.proposer_count])
            self._send_report(batch)

    def _request_reports(self, is_silent: Callable[[PeerState], bool]) -> None:
        if (states := self.probe_first_proposers()) and all(map(is_silent, states)):
            self._services.counters["snapshot_report_requests"] += 1
            holders = self._services.roster.shard_assignment.shards[self._shard_index].share_indexes
            self._services.multicast_frame(holders, ReportRequest(self._shard_index))

    def _send_report(self, batch: _ReportBatch) -> None:
        earliest = self._services.clock.count_round_trips() - STALL_ROUND_TRIPS
        standby_peers = {peer for peer, count in self._request_round_trips.items() if count > earliest}
        batch.recipients.schedule_copies(standby_peers - batch.standby_peers)
        batch.standby_peers |= standby_peers
        proposers = batch.recipients.take_due_peers()
        if proposers and (tagged := self._holder.build_report(batch.session_ids)):
            self._services.multicast_frame(proposers, SnapshotReport(self._shard_index, tagged))
