"""Ends a half-opened session whose outcome no member has (journal/upgrade.md).

A single member may hold the outcome of the earlier release, so no quorum can rule one out. The organizer
therefore asks every member, and cancels the session once all have reported that they have none. Its owner
may cancel earlier. The chain decides the refusal, after which the topic and period stay locked.

A cheater could report none and later show an outcome to some members. So a member that may have enabled the
cancellation takes an earlier release's outcome only from F + 1 neighbors or the organizer. An honest one of
those took it before it reported, or from a member that did, so the poll never completes.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.frames import Finished, MissingOutcome, encode
from peermean.protocol.instance.context import Services
from peermean.protocol.sessions.registry import Registry, SessionRecord


class OutcomePoll:
    def __init__(
        self, services: Services, registry: Registry, cancel_session: Callable[[SessionRecord], None]
    ) -> None:
        self._services = services
        self._registry = registry
        self._cancel_session = cancel_session
        self._reporters: defaultdict[bytes, set[int]] = defaultdict(lambda: {services.own_index})
        self._outcome_senders: defaultdict[bytes, set[int]] = defaultdict(set)

    def list_awaited_members(self, record: SessionRecord) -> list[int]:
        return sorted(set(range(self._services.roster.member_count)) - self._reporters[record.session_id])

    def handle_round(self) -> None:
        """A member repeats its report, so that it also learns when the organizer has found an outcome."""
        host = self._services.host
        for record in list(self._registry.unfinished.values()):
            peers = [record.organizer] if record.has_reported_missing_outcome else []
            if record.signed_cancellation is not None:
                continue
            if record.is_half_opened and record.organizer == self._services.own_index:
                peers = self.list_awaited_members(record)
                if not peers:
                    self._cancel_session(record)
            for peer in peers:
                host.call_when_durable(
                    partial(host.send_frame, peer, encode(MissingOutcome(record.session_id)))
                )

    def handle_missing_outcome(self, peer: int, frame: MissingOutcome) -> None:
        if (record := self._registry.get_record(frame.session_id)) is None:
            return
        if record.finished_at is not None:
            self._services.host.send_frame(peer, encode(Finished(record.session_id)))
        elif record.organizer == self._services.own_index and record.is_half_opened:
            self._reporters[record.session_id].add(peer)
        elif record.organizer == peer and not record.has_reported_missing_outcome:
            record.has_reported_missing_outcome = True
            self._registry.save_record(record)

    def accept_earlier_outcome(self, peer: int, record: SessionRecord, is_consumed: bool) -> bool:
        """Note that `peer` has sent a valid outcome of an earlier release, and return whether it is final."""
        is_cancelled = is_consumed or (record.is_half_opened and record.signed_cancellation is not None)
        if not is_cancelled and (peer == record.organizer or not record.has_reported_missing_outcome):
            return True
        senders = self._outcome_senders[record.session_id]
        senders.add(peer)
        return len(senders.intersection(self._services.neighbors)) > FAULT_BOUND
