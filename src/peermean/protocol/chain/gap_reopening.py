"""Keeps a cheater from giving honest members the result of a session that the others refuse after a gap.

A cheater can confirm a gap although it has a decision or an outcome of a skipped slot, and show it later.
The chain therefore divides the confirmations into rounds (journal/forgotten-results.md).

1. A member takes such evidence from a single peer only while it cannot have signed in the current round: its
   process has seen the round begin, and has not signed since. Afterwards it never confirms that session.
2. Otherwise it takes an outcome from F + 1 neighbors, of which one has followed these rules. One that
   `lineage.signers` has ever omitted does not count. A change of the omitted members voids all signatures.
3. Failing that, it requests a new round, which voids all confirmations. The chain decides either that round
   or the gap's confirmation first. A request needs no evidence, because a cheater can also refuse to confirm.
4. A replaced disk may have signed, and forgotten the gap. So it follows rule 2 until it has caught up,
   as does any disk before its check, unless under F + 1 neighbors are in the latest roster version.
   A decision that it has got until then may be a skipped one, which ends no session by itself,
   unless the check shows that the disk is intact.
5. A confirmation lists the sessions that had an outcome by then. The chain never ends those, and one peer can
   supply the outcome. A second restore of the same backups can fetch that confirmation without the outcomes.
   It lists them by sequence number, and by ID if an organizer has reused that number.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable
from functools import partial

from peermean.decoding import ProtocolViolationError
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.components.component import Component, FrameHandlers
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.core.slots import find_slot_number
from peermean.protocol.core.step import Callback
from peermean.protocol.core.timeouts import IDLE_ROUND_SECONDS, MAX_LAG_SECONDS
from peermean.protocol.instance.certificate import ResultCertificate
from peermean.protocol.lineage.succession import Gap
from peermean.protocol.services import Services
from peermean.protocol.sessions.outcome import Outcome

REQUEST_DELAY_SECONDS = 2 * IDLE_ROUND_SECONDS
"""For further neighbors to supply an outcome, which makes a new round unnecessary."""
MIN_ROUND_SECONDS = 2 * MAX_LAG_SECONDS
"""False requests thus leave time for the confirmations, and slots for an expulsion."""


class ReopeningRequest(BaseFrame, tag=189, frozen=True):
    round_slot_number: int


class GapReopening(Component):
    """Calls `on_request` when `is_requested` becomes true."""

    def __init__(self, services: Services, on_request: Callback) -> None:
        super().__init__(services)
        self.is_requested = False
        self.is_accepting = False
        """Whether rule 1 applies."""
        self.is_round_durable = False
        """Until then, a restarted process could see the round begin once more."""
        self.has_all_decisions: Callable[[], bool] = bool
        """The engine replaces it."""
        self.on_acceptance: Callback = lambda: None
        """The engine replaces it, so that the neighbors offer their evidence again."""
        self._on_request = on_request
        self._gap: Gap | None = None
        self._has_caught_up = self._was_disk_confirmed = self._was_disk_replaced = False
        self._round_started_at_seconds = self._request_at_seconds = math.inf
        self._unchecked_slot_numbers: set[int] = set()
        """Those whose decision this process has got before it had caught up, or had checked its disk."""
        self._catch_up_jobs: dict[bytes, list[Callback]] = {}
        """Per unfinished session, the retries of `accept_certificate`."""
        self._deferred_jobs: dict[bytes, Callback] = {}
        """Per session, the adoption of the evidence that awaits the next round."""
        self._outcome_digests: defaultdict[bytes, dict[int, bytes]] = defaultdict(dict)
        """By session and neighbor."""

    def get_frame_handlers(self) -> FrameHandlers:
        return {ReopeningRequest: self._handle_request}

    def set_gap(self, gap: Gap | None, is_stored: bool) -> None:
        """Call it with each decision that moves the head. `is_stored` tells that it is from the disk."""
        if _get_round_slot_number(gap) != _get_round_slot_number(self._gap):
            is_unconfirmed = _get_round_slot_number(gap) is not None
            self.is_accepting = is_unconfirmed and not is_stored and self._is_disk_confirmed()
            self.is_requested = self.is_round_durable = False
            self._round_started_at_seconds = self.services.host.get_monotonic_seconds()
            self.services.host.call_when_durable(partial(self._handle_durable_round, gap))
            if not is_unconfirmed:
                self._deferred_jobs.clear()
        self._gap = gap

    def accept_outcome(self, peer: int, outcome: Outcome, store_outcome: Callback) -> bool:
        """Return whether the verified `outcome` is final. If not, a later round may call `store_outcome`."""
        gap, session_id = self._gap, outcome.progress.session_id
        slot_number = find_slot_number(self.services.roster, outcome.certificate.consensus_id)
        if gap is None or slot_number is None or not gap.is_skipped(slot_number):
            if self.check_disk() and self._is_disk_confirmed():
                return True
        elif slot_number >= gap.first_skipped_number and self.accept_evidence(session_id, store_outcome):
            return True
        digests, digest = self._outcome_digests[session_id], outcome.progress.compute_digest()
        if peer in self.services.neighbors:
            digests[peer] = digest
        is_omitted = self.services.lineage.find_signers(self.services.roster).ever_omitted_mask
        return sum(item == digest and not is_omitted[key] for key, item in digests.items()) > FAULT_BOUND

    def accept_evidence(self, session_id: bytes, adopt_evidence: Callback) -> bool:
        """Return whether rule 1 applies. Otherwise a later round may call `adopt_evidence`."""
        if not self.is_accepting and _get_round_slot_number(self._gap) is not None:
            if not self._deferred_jobs:
                self._request_at_seconds = self.services.host.get_monotonic_seconds() + REQUEST_DELAY_SECONDS
            self._deferred_jobs[session_id] = adopt_evidence
        return self.is_accepting

    def record_decision(self, slot_number: int) -> None:
        if not (self.check_disk() and self._is_disk_confirmed()):
            self._unchecked_slot_numbers.add(slot_number)

    def accept_certificate(self, session_id: bytes, certificate: ResultCertificate, retry: Callback) -> bool:
        """Return whether the certificate of an own result run is final. A later round may call `retry`."""
        slot_number = find_slot_number(self.services.roster, certificate.consensus_id)
        if slot_number is None or slot_number not in self._unchecked_slot_numbers:
            return True
        if self.check_disk() and self._is_disk_confirmed():
            if not (self._gap and self._gap.is_skipped(slot_number)):
                return True
            if self._was_disk_replaced or self.services.rollback_detector.is_ready:
                return not self._was_disk_replaced
        self._catch_up_jobs.setdefault(session_id, []).append(retry)
        return False

    def remove_session(self, session_id: bytes) -> None:
        self._catch_up_jobs.pop(session_id, None)
        self._deferred_jobs.pop(session_id, None)
        self._outcome_digests.pop(session_id, None)

    def check_disk(self) -> bool:
        """Return whether this disk was not replaced, or has had its neighbors' decisions since."""
        detector = self.services.rollback_detector
        self._was_disk_replaced |= detector.is_disk_replaced or detector.loss_cause is not None
        self._has_caught_up = self._has_caught_up or self.has_all_decisions()
        was_confirmed, self._was_disk_confirmed = self._was_disk_confirmed, self._is_disk_confirmed()
        if self._outcome_digests and self._was_disk_confirmed and not was_confirmed:
            self.on_acceptance()
        return self._is_disk_current()

    def handle_round(self) -> None:
        if self.check_disk() and self._is_disk_confirmed():
            jobs, self._catch_up_jobs = self._catch_up_jobs, {}
            for job in itertools.chain(*jobs.values()):
                job()
        if self._deferred_jobs and self.services.host.get_monotonic_seconds() >= self._request_at_seconds:
            self._request_round()
        if self.is_requested and (slot_number := _get_round_slot_number(self._gap)) is not None:
            self.services.multicast_frame(self.services.neighbors, ReopeningRequest(slot_number))

    def _is_disk_current(self) -> bool:
        return self._has_caught_up or not self.services.rollback_detector.is_disk_replaced

    def _is_disk_confirmed(self) -> bool:
        """An unmarked copy of a disk is known to be replaced only after the witnesses' check."""
        if self._has_caught_up:
            return True
        return self._is_disk_current() and (
            self.services.rollback_detector.is_ready or self._count_active_neighbors() <= FAULT_BOUND
        )

    def _count_active_neighbors(self) -> int:
        """Return how many neighbors are full members of the latest roster version."""
        members, latest = self.services.roster.members, self.services.lineage.latest
        return sum(latest.find_index(members[peer].name) is not None for peer in self.services.neighbors)

    def _handle_durable_round(self, gap: Gap | None) -> None:
        if _get_round_slot_number(gap) != _get_round_slot_number(self._gap):
            return
        self.is_round_durable = True
        if self.is_accepting:
            jobs, self._deferred_jobs = self._deferred_jobs, {}
            for job in jobs.values():
                job()
            self.on_acceptance()

    def _handle_request(self, peer: int, request: ReopeningRequest) -> None:
        if peer not in self.services.neighbors:
            raise ProtocolViolationError(f"member {peer} requests a new round but is not a neighbor")
        if request.round_slot_number == _get_round_slot_number(self._gap):
            self._request_round()

    def _request_round(self) -> None:
        elapsed_seconds = self.services.host.get_monotonic_seconds() - self._round_started_at_seconds
        if not self.is_requested and elapsed_seconds >= MIN_ROUND_SECONDS:
            self.is_requested = True
            self._on_request()


def _get_round_slot_number(gap: Gap | None) -> int | None:
    return gap.round_slot_number if gap and not gap.is_confirmed else None
