"""The transition from one slot's value to the next, which the coordinator computes and every voter repeats.

| Agenda item    | Requires                                              | Effect                          |
|----------------|-------------------------------------------------------|---------------------------------|
| Admission      | Not admitted or consumed; the topic's newest history  | Holders accept its inputs       |
|                | and the conditions of `admission`                     |                                 |
| Cancellation   | Not consumed; the organizer's signature               | Consumed as refused             |
| Closed session | Admitted earlier; a certified snapshot of every shard | Consumed, as opened or refused  |
| Lost session   | Every member's loss confirmation                      | Consumed as refused             |
| Gap            | A resumption slot, which has no other item            | No session proceeds             |
| Confirmation   | A gap; every member's loss confirmation               | The sessions proceed            |
| Reopening      | An unconfirmed gap; a member's request                | Its confirmations are void      |

`amendment_rules` has the other items. `slot_skips` and `gap_reopening` explain the last three.
A snapshot is final, so a session with too few inputs is refused at once. The sessions of one period count
each member only in the first that is opened.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Container, Iterator, Sequence

import numpy as np
from msgspec.structs import astuple, replace

from peermean.decoding import ProtocolViolationError
from peermean.membership.amendments import DecidedChange
from peermean.membership.roster import Roster
from peermean.protocol.chain.admission import AdmissionRequests, OpenSessions
from peermean.protocol.chain.admitted_sessions import AdmittedSessions, SessionTerms
from peermean.protocol.chain.amendment_rules import AmendmentRules, decode_expelled
from peermean.protocol.chain.counted_members import CountedMembers
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.chain.gap_reopening import GapReopening
from peermean.protocol.chain.loss_confirmations import NO_GAP, LossConfirmations
from peermean.protocol.chain.other_chains import OtherChains
from peermean.protocol.chain.pool import CertificatePool
from peermean.protocol.chain.refusals import LOST_SESSION_REASON, describe_cancellation
from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.chain.values import Admission, Agenda, Opening, RepeatConsent, SlotValue
from peermean.protocol.core.frames import Close
from peermean.protocol.core.participant import Participant
from peermean.protocol.core.quorum import MemberMask, encode_bitmap
from peermean.protocol.core.slots import MAX_SESSION_COUNT
from peermean.protocol.lineage.succession import Succession, open_gap
from peermean.protocol.sessions.registry import Registry, SessionRecord
from peermean.protocol.snapshot.certificates import decode_members
from peermean.statistics.versions import FORMAT_VERSION

ROSTER_CHANGE_ID = b"roster"
"""Among the IDs of ready sessions, it stands for the next roster version."""
GAP_ID = b"gap"
"""It stands for a gap, its confirmation or its reopening. No other ID is ready with it."""
MAX_CONSENT_COUNT = 8 * MAX_SESSION_COUNT
"""Bounds a slot's value. Beyond it, a repeat counts only if its session closes last."""


class SlotRules:
    """`eligibility` and `previous` are the state before the slot.

    `previous` precedes slot `next_slot_number`. `migrating_ids` are the sessions of an earlier release.
    """

    def __init__(
        self,
        roster: Roster,
        registry: Registry,
        sessions: AdmittedSessions,
        pool: CertificatePool,
        loss_confirmations: LossConfirmations,
        reopening: GapReopening,
        counted_members: CountedMembers,
        others: OtherChains,
        requests: AdmissionRequests,
        eligibility: Eligibility,
        previous: SlotValue | None,
        next_slot_number: int,
        migrating_ids: Container[bytes],
    ) -> None:
        self.admissions = {item.session_id: item for item in previous.admissions} if previous else {}
        succession = previous.succession if previous else Succession()
        self.amendments = AmendmentRules(others, registry, eligibility, self.admissions, succession)
        self.slot_number = eligibility.slot_number
        self._first_skipped_number = next_slot_number if next_slot_number < self.slot_number else None
        self._unconfirmed_gap = succession.unconfirmed_gap
        self._unadmitted_ids = frozenset(succession.gap.unadmitted_ids if succession.gap else ())
        self._migrating_ids = migrating_ids
        self._consents = previous.consents if previous else ()
        self._roster = roster
        self._registry = registry
        self._sessions = sessions
        self.pool = pool
        self._loss_confirmations = loss_confirmations
        self._reopening = reopening
        self._counted_members = counted_members
        self._requests = requests
        self._eligibility = eligibility

    def has_ready_session(self) -> bool:
        return any(self._iterate_ready_sessions())

    def has_ready_manifest(self) -> bool:
        records = filter(None, map(self._registry.unfinished.get, self.admissions))
        return any(map(self._may_open, records)) and not self._sessions.is_summation_saturated()

    def list_ready_sessions(self) -> list[bytes]:
        """Return the sessions that this member would admit, cancel or open now.

        Admitted ones come first, and the organizers take turns.
        """
        turn_counters = defaultdict[tuple[bool, int], Iterator[int]](itertools.count)

        def assign_rank(session_id: bytes) -> tuple[bool, int]:
            if session_id in (ROSTER_CHANGE_ID, GAP_ID):
                return False, -1
            is_new = session_id not in self.admissions
            return is_new, next(turn_counters[is_new, self._registry.unfinished[session_id].organizer])

        return sorted(self._iterate_ready_sessions(), key=assign_rank)[:MAX_SESSION_COUNT]

    def list_deferred_sessions(self) -> list[bytes]:
        """Return the sessions that are not admitted unless a member requests that, or another one ends.

        No request admits one that awaits its predecessor, so those are omitted.
        """
        records = self._list_admissible_sessions()
        due_ids = {
            record.session_id for record in self._select_due_sessions(records, self._requests.requests)
        }
        return [
            record.session_id
            for record in records
            if record.session_id not in due_ids
            and not self._eligibility.find_awaited_session(self._roster, record)
        ]

    def list_sessions_without_capacity(self) -> list[SessionRecord]:
        """Return those under `min_open_hours` that can take no input, because their organizer has cheated."""
        unfinished = self._registry.unfinished
        records = [
            item for key, item in unfinished.items() if item.earliest_close_at and key not in self.admissions
        ]
        return (
            list(itertools.filterfalse(self._collect_open_sessions().has_capacity, records))
            if records
            else []
        )

    def list_cancelled_sessions(self) -> list[bytes]:
        cancellations = self._eligibility.list_cancellations(self.admissions)
        return [item.session_id for item in cancellations if not self._awaits_confirmation(item)]

    def build_agenda(self, ready_ids: Sequence[bytes], is_retry: bool = False) -> Agenda:
        if GAP_ID in ready_ids:
            return self._build_gap_agenda()
        participants, cancellations, closed_ids, lost_ids, other_records = [], [], [], [], []
        session_ids = [key for key in ready_ids if key != ROSTER_CHANGE_ID]
        if ROSTER_CHANGE_ID in ready_ids and self.amendments.is_activation_ready():
            session_ids = []  # Release 0.6.0 would accuse the coordinator in each session of this slot.
        for record in map(self._registry.read_required_record, session_ids):
            if record.signed_cancellation is not None:
                cancellations.append(record.signed_cancellation)
            elif self._is_lost(record.session_id):
                lost_ids.append(record.session_id)
            elif self.amendments.has_item(record) and not self._may_open(record):
                other_records.append(record)
            elif record.session_id in self.admissions:
                closed_ids.append(record.session_id)
            else:
                participants.append(self._sessions.parts.create_participant(record))
        certificates = self.pool.list_certificates(closed_ids)
        agenda = Agenda(tuple(participants), tuple(cancellations), tuple(closed_ids), tuple(certificates))
        items = self.amendments.build_items(agenda, other_records, ROSTER_CHANGE_ID in ready_ids, is_retry)
        requests = filter(None, (self._requests.requests.get(item.session_id) for item in participants))
        return replace(agenda, roster_items=items, requests=tuple(requests), lost_ids=tuple(lost_ids))

    def list_exempt_sessions(self, agenda: Agenda) -> tuple[bytes, ...]:
        return self._sessions.list_exempt_sessions(agenda.participants)

    def derive_value(
        self, coordinator: int, agenda: Agenda, amendment: DecidedChange | None = None
    ) -> SlotValue | None:
        """Return None while this member cannot confirm `agenda`. Raise ProtocolViolationError if none can.

        `amendment` defaults to the one that this member would propose for the agenda's next roster.
        """
        is_gap_item = agenda.first_skipped_number is not None or agenda.confirmed_ids or agenda.reopens_gap
        if is_gap_item or self._first_skipped_number is not None:
            return self._derive_gap_value(coordinator, agenda)
        items = agenda.roster_items
        amendment = amendment or self.amendments.find_amendment(items.next_roster_id)
        self._check_structure(agenda)
        requesters = {item.session_id: item.member for item in agenda.requests}
        if not all(map(self._may_admit, agenda.participants)):
            return None
        records = [self._registry.unfinished[item.session_id] for item in agenda.participants]
        records.sort(
            key=lambda record: record.session_id in requesters or self._eligibility.is_closed(record)
        )
        if self._select_due_sessions(records, requesters) != records:
            return None
        if not self._eligibility.are_cancellations_allowed(self._roster, agenda.cancellations):
            return None
        if not all(map(self._is_lost, agenda.lost_ids)):
            return None
        verdicts = self._judge_closed_sessions(agenda)
        if verdicts is None:
            return None
        openings, refusals, consents = verdicts
        succession = self.amendments.derive_state(agenda, amendment, len(openings), consents)
        if succession is None:
            return None
        refusals |= {key: self.amendments.describe_refusal(key) for key in items.refused_ids}
        refusals |= dict.fromkeys(agenda.lost_ids, LOST_SESSION_REASON)
        refusals |= {item.session_id: describe_cancellation(item) for item in agenda.cancellations}
        consumed_ids = [*(opening.admission.session_id for opening in openings), *refusals]
        checkpoint = self._eligibility.checkpoint.consume_sessions(
            map(self._registry.read_required_record, consumed_ids)
        )
        admissions = [item for key, item in self.admissions.items() if key not in consumed_ids]
        admissions += [
            Admission(
                item,
                self.slot_number,
                FORMAT_VERSION,
                item.session_id in agenda.exempt_ids,
                requesters.get(item.session_id),
            )
            for item in agenda.participants
        ]
        if gap := succession.gap:
            started_ids = {*consumed_ids, *(item.session_id for item in agenda.participants)}
            unadmitted_ids = tuple(key for key in gap.unadmitted_ids if key not in started_ids)
            succession = replace(succession, gap=replace(gap, unadmitted_ids=unadmitted_ids))
        retained_consents = self._select_consents([*self._consents, *consents], admissions)
        if retained_consents is None:
            return None
        return SlotValue(
            next_roster_id=items.next_roster_id,
            amendment=amendment,
            succession=succession,
            coordinator=coordinator,
            agenda=agenda,
            openings=tuple(openings),
            refusals=tuple(refusals.items()),
            checkpoint=checkpoint,
            admissions=tuple(admissions),
            consents=retained_consents,
        )

    def _build_gap_agenda(self) -> Agenda:
        """Return an empty one unless a gap, its confirmation or its reopening is due."""
        if self._first_skipped_number is not None or self._unconfirmed_gap is None:
            return Agenda(first_skipped_number=self._first_skipped_number)
        confirmed_ids = self._loss_confirmations.list_confirmed_ids(self._unconfirmed_gap.round_slot_number)
        if confirmed_ids and confirmed_ids == self._eligibility.list_pending_ids():
            ranges = self._eligibility.checkpoint.iterate_unconsumed_ranges(
                self._registry.announcement_counts, self._registry.list_unfinished_sequences()
            )
            return Agenda(
                confirmed_ids=confirmed_ids,
                recovered_ranges=tuple(map(astuple, ranges)),
                finished_fork_ids=tuple(sorted(self._registry.forked_ids - self._registry.unfinished.keys())),
            )
        return Agenda(reopens_gap=self._reopening.is_requested)

    def _derive_gap_value(self, coordinator: int, agenda: Agenda) -> SlotValue | None:
        if agenda != self._build_gap_agenda():
            return None
        gap, admissions = self._unconfirmed_gap, self.admissions
        if (first_number := self._first_skipped_number) is not None:
            gap = open_gap(self.amendments.state.gap, first_number, self.slot_number)
        elif gap is not None and agenda.reopens_gap:
            gap = replace(gap, round_slot_number=self.slot_number)
        elif gap is not None:
            unadmitted_ids = tuple(key for key in agenda.confirmed_ids if key not in self.admissions)
            gap = replace(
                gap,
                is_confirmed=True,
                unadmitted_ids=unadmitted_ids,
                recovered_ranges=agenda.recovered_ranges,
                finished_fork_ids=agenda.finished_fork_ids,
            )
            if None in (records := list(map(self._registry.get_record, admissions))):
                return None
            admissions = {
                item.session_id: admissions[item.session_id]
                for item in filter(None, records)
                if not gap.is_recovered(item.organizer, item.sequence)
                and item.session_id not in gap.finished_fork_ids
            }
        return SlotValue(
            succession=replace(self.amendments.state, gap=gap),
            coordinator=coordinator,
            agenda=agenda,
            openings=(),
            refusals=(),
            checkpoint=self._eligibility.checkpoint,
            admissions=tuple(admissions.values()),
            consents=self._consents,
        )

    def _select_consents(
        self, consents: Sequence[RepeatConsent], admissions: Sequence[Admission]
    ) -> tuple[RepeatConsent, ...] | None:
        """Return those that cover one of `admissions`, or None while an announcement is missing."""
        if not consents:
            return ()
        first_slot_numbers: dict[bytes, int] = {}
        for admission in admissions:
            if (record := self._registry.get_record(admission.session_id)) is None:
                return None
            first_slot_numbers.setdefault(record.compute_period_digest(), admission.slot_number)
        return tuple(
            item
            for item in consents
            if first_slot_numbers.get(item.period_digest, math.inf) <= item.slot_number
        )[:MAX_CONSENT_COUNT]

    def _find_counted_mask(self, record: SessionRecord) -> MemberMask | None:
        slot_number = self.admissions[record.session_id].slot_number
        consents = {
            item.session_id: item.members for item in self._consents if slot_number <= item.slot_number
        }
        own_mask = self._counted_members.find_counted_mask(self._eligibility, record, consents)
        other_mask = self.amendments.find_counted_mask(record)
        return None if own_mask is None or other_mask is None else own_mask | other_mask

    def _iterate_ready_sessions(self) -> Iterator[bytes]:
        if self._build_gap_agenda() != Agenda():
            yield GAP_ID
            return
        if self.amendments.find_ready_change():
            yield ROSTER_CHANGE_ID
        yield from self.list_cancelled_sessions()
        is_saturated = self._sessions.is_summation_saturated()
        for session_id, record in self._registry.unfinished.items():
            if record.signed_cancellation is None and (
                (not is_saturated and session_id in self.admissions and self._may_open(record))
                or self._is_lost(session_id)
                or self.amendments.has_item(record)
            ):
                yield session_id
        for record in self._select_due_sessions(self._list_admissible_sessions(), self._requests.requests):
            yield record.session_id

    def _list_admissible_sessions(self) -> list[SessionRecord]:
        return [
            record
            for session_id, record in self._registry.unfinished.items()
            if session_id not in self.admissions
            and record.signed_cancellation is None
            and self._eligibility.may_propose(record)
            and self._unconfirmed_gap is None
            and not self._is_lost(session_id)
            and self.amendments.may_admit(record)
            and not self.amendments.has_item(record)
        ]

    def _collect_open_sessions(self) -> OpenSessions:
        admitted_ids = self._sessions.list_sessions(*SessionStage)
        return OpenSessions(self._registry.unfinished[key] for key in admitted_ids)

    def _select_due_sessions(
        self, records: Sequence[SessionRecord], requested_ids: Container[bytes]
    ) -> list[SessionRecord]:
        """Return those of `records` that one agenda may admit. Each is a predecessor of the later ones."""
        if not records:
            return []
        open_sessions, due_records = self._collect_open_sessions(), []
        for record in records:
            is_needed = record.session_id in requested_ids or self._eligibility.is_closed(record)
            if (
                open_sessions.has_capacity(record)
                and (is_needed or not open_sessions.has_predecessor(record))
                and not self._eligibility.find_awaited_session(self._roster, record)
            ):
                open_sessions.add_session(record)
                due_records.append(record)
        return due_records

    def _may_open(self, record: SessionRecord) -> bool:
        is_closed = self._unconfirmed_gap is None and self.pool.is_complete(record.session_id)
        return is_closed and self._find_counted_mask(record) is not None

    def _awaits_confirmation(self, cancellation: Close) -> bool:
        """A `denial` has every member's signature already."""
        return self._unconfirmed_gap is not None and not cancellation.denial

    def _is_lost(self, session_id: bytes) -> bool:
        """The members still have their inputs to a migrating session, and share them after its admission."""
        if self._unconfirmed_gap is not None or session_id not in self._registry.unfinished:
            return False
        if session_id in self._unadmitted_ids:
            return session_id not in self._migrating_ids
        lost_ids = self._loss_confirmations.list_confirmed_ids(NO_GAP)
        return session_id in self.admissions and session_id in lost_ids

    def _check_structure(self, agenda: Agenda) -> None:
        session_ids, used_certificates = agenda.session_ids, set[int]()
        if len(session_ids) > len(set(session_ids)) or not (
            session_ids or agenda.roster_items.next_roster_id
        ):
            raise ProtocolViolationError("the agenda is empty or repeats a session")
        is_cancelling = any(map(self._awaits_confirmation, agenda.cancellations))
        if self._unconfirmed_gap is not None and (agenda.participants or agenda.closed_ids or is_cancelling):
            raise ProtocolViolationError("the agenda starts or ends a session before the gap is confirmed")
        if any(len(item.summary_digests) != len(item.history_ids) for item in agenda.participants):
            raise ProtocolViolationError("an admission lacks the digest of a history")
        if any(item.session_id in self.admissions for item in agenda.participants):
            raise ProtocolViolationError("the agenda admits a session that is admitted already")
        shard_indexes = list(range(len(self._roster.shard_assignment.shards)))
        for session_id in agenda.closed_ids:
            if session_id not in self.admissions:
                raise ProtocolViolationError("the manifest names a session that is consumed or not admitted")
            certificates = agenda.select_certificates(session_id)
            if [item.shard_index for item in certificates] != shard_indexes:
                raise ProtocolViolationError("the manifest does not have one snapshot of every shard")
            used_certificates.update(map(id, certificates))
        if len(used_certificates) != len(agenda.certificates):
            raise ProtocolViolationError("the agenda has a snapshot certificate that no session uses")
        requested_ids = {item.session_id for item in agenda.requests}
        if len(requested_ids & {item.session_id for item in agenda.participants}) != len(agenda.requests):
            raise ProtocolViolationError("the agenda has a request that no admission uses")
        for request in agenda.requests:
            self._requests.verify_request(request)
        for certificate in agenda.certificates:
            self.pool.verify_certificate(certificate)

    def _may_admit(self, participant: Participant) -> bool:
        record = self._eligibility.find_pending_record(participant.session_id)
        if record is None or self._is_lost(record.session_id):
            return False
        if not (self._registry.is_period_checked(record) and self.amendments.may_admit(record)):
            return False
        return self._sessions.parts.has_sources([participant]) and self._eligibility.are_histories_current(
            record, participant.history_ids
        )

    def _judge_closed_sessions(
        self, agenda: Agenda
    ) -> tuple[list[Opening], dict[bytes, str], list[RepeatConsent]] | None:
        openings, refusals, consents = [], {}, []
        period_masks: dict[bytes, MemberMask] = {}
        is_expelled = decode_expelled(agenda.roster_items, self._roster.total_member_count)
        for session_id in agenda.closed_ids:
            record, terms = self._registry.unfinished.get(session_id), self._sessions.find_terms(session_id)
            if record is None or terms is None:
                return None
            earlier_mask = self._find_counted_mask(record)
            if earlier_mask is None:
                return None
            period_digest = record.compute_period_digest()
            was_counted = period_masks.setdefault(period_digest, earlier_mask)
            was_counted |= earlier_mask  # Each session has its own deferrals.
            certificates = agenda.select_certificates(session_id)
            has_input, allows_repeat = decode_members(self._roster, session_id, certificates)
            allows_repeat &= terms.is_exact
            dropped = has_input & ((was_counted & ~allows_repeat) | is_expelled)
            if terms.is_eligible is not None:
                dropped |= has_input & ~terms.is_eligible
            counted = has_input & ~dropped
            # Light members are cheap to add, so an organizer could isolate one honest input with them.
            count, dropped_count = (
                int(np.count_nonzero(mask[: self._roster.member_count])) for mask in (counted, dropped)
            )
            if count < terms.min_input_count:
                refusals[session_id] = _describe_shortfall(count, terms, dropped_count)
                if counted[self._roster.member_count :].any():
                    refusals[session_id] += "; light members do not count toward that minimum"
            else:
                was_counted |= counted & ~allows_repeat
                if allows_repeat.any():
                    slot_number = self.slot_number
                    consents.append(
                        RepeatConsent(session_id, period_digest, slot_number, encode_bitmap(allows_repeat))
                    )
                bitmaps = encode_bitmap(counted), encode_bitmap(dropped)
                openings.append(Opening(self.admissions[session_id], *bitmaps, terms.needs_price_agreement))
        return openings, refusals, consents


def _describe_shortfall(input_count: int, terms: SessionTerms, dropped_count: int) -> str:
    reason = f"too few inputs: {input_count} of the required {terms.min_input_count}"
    if dropped_count:
        reason += (
            f"; {dropped_count} more are of members that are expelled, or counted for this period already"
        )
        if terms.is_eligible is not None:
            reason += ", or were not counted in the first pass"
    return reason
