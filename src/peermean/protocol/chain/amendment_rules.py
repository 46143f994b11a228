"""The agenda items of one slot that concern roster versions. `lineage` has the safety argument.

| Agenda item       | Requires                                           | Effect                          |
|-------------------|----------------------------------------------------|---------------------------------|
| Next roster       | No seal; a quorum has approved it for this version | Continues or seals the chain    |
| Reserved session  | A sealing slot; announced, and not admitted        | The sealed chain may admit it   |
| Overtaken session | A seal that has not reserved it                    | Consumed as refused             |
| Abandoned session | A seal; its expelled organizer has not closed it   | Consumed as refused             |
| Deferral          | A seal; a later session of its period is closed    | Its manifest follows that one's |
| Ended deferral    | Its later session is consumed                      | Becomes a bitmap of members     |
| Expelled members  | A decided version has no record of them            | The slot's manifests drop them  |
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from peermean.decoding import ProtocolViolationError
from peermean.errors import InvalidInputError, UnsupportedProtocolError
from peermean.membership.amendments import RENEWAL, DecidedChange, apply_amendment, decode_amendment
from peermean.membership.roster import Roster
from peermean.protocol.chain.eligibility import Eligibility
from peermean.protocol.chain.other_chains import OtherChains
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.chain.values import Agenda, RepeatConsent, RosterItems
from peermean.protocol.core.quorum import MemberMask, decode_bitmap, encode_bitmap
from peermean.protocol.core.slots import MAX_SESSION_COUNT
from peermean.protocol.core.timeouts import (
    MAX_LAG_SECONDS,
    OUTAGE_SECONDS,
    PROPAGATION_SECONDS,
    SEAL_TIMEOUT_SECONDS,
)
from peermean.protocol.lineage.succession import (
    MAX_DEFERRAL_COUNT,
    MAX_RESERVED_COUNT,
    Deferral,
    Seal,
    Succession,
    can_continue_chain,
)
from peermean.protocol.sessions.registry import Registry, SessionRecord

OVERTAKEN_REASON = (
    "a roster amendment came between its announcement and its start; "
    "its organizer's node announces it again under the new version"
)
ABANDONED_REASON = "its organizer was expelled, and has not closed it"


class RosterChange(NamedTuple):
    roster: Roster
    amendment: DecidedChange | None
    """None for a file, which is certified by its approvals."""


class AmendmentRules:
    """`eligibility`, `admitted_ids` and `state` are those before the slot."""

    def __init__(
        self,
        others: OtherChains,
        registry: Registry,
        eligibility: Eligibility,
        admitted_ids: Collection[bytes],
        state: Succession,
    ) -> None:
        self.state = state
        self._others = others
        self._services = others.services
        self._lineage = others.services.lineage
        self._registry = registry
        self._eligibility = eligibility
        self._admitted_ids = admitted_ids
        self._reserved_ids = frozenset(state.seal.reserved_ids if state.seal else ())
        self._version = self._services.roster.version + state.continued_count

    def find_ready_change(self) -> RosterChange | None:
        """A seal waits for the announcements that their organizers have made before they knew of it.

        After an offline amendment the quorum may never return, so only a session keeps the attempt going.
        """
        if (change := self._find_change()) is None or not self._is_sealing(change):
            return change
        if self.is_seal_suspended():
            return None
        return change if self._others.has_known(self._version, PROPAGATION_SECONDS) else None

    def is_activation_ready(self) -> bool:
        change, version = self.find_ready_change(), self._services.roster.policy.protocol_version
        return change is not None and change.roster.policy.protocol_version != version

    def is_seal_suspended(self) -> bool:
        """Return whether a file has replaced this chain, which has no session and has failed to seal."""
        return (
            self.state.seal is None
            and not self._registry.unfinished
            and self._others.find_own_summary() is not None
            and self._others.has_known(self._version, OUTAGE_SECONDS)
        )

    def needs_renewal(self) -> bool:
        """Return whether a new session of this chain would follow a gap, or lack current light members."""
        roster = self._lineage.rosters.get(self._version)
        if self.state.seal is not None or roster is None:
            return False
        if self._has_renewable_gap() or not self.state.continued_count:
            return self._has_renewable_gap()
        return roster.light_members != self._services.roster.light_members or bool(
            self._find_expelled_mask().any()
        )

    def is_seal_imminent(self) -> bool:
        """Return whether a new announcement could be overtaken. A chain that fails to seal ends that."""
        change = self._find_change()
        is_sealing = self.state.seal is not None or (change is not None and self._is_sealing(change))
        return is_sealing and not self._others.has_known(self._version, SEAL_TIMEOUT_SECONDS)

    def find_amendment(self, roster_id: bytes | None) -> DecidedChange | None:
        change = self._find_change() if roster_id else None
        return change.amendment if change and change.roster.roster_id == roster_id else None

    def has_item(self, record: SessionRecord) -> bool:
        """Return whether this member would propose to refuse or to defer the session."""
        return self._may_propose_refusal(record) or any(self.iterate_deferrals(record))

    def may_admit(self, record: SessionRecord) -> bool:
        if self.state.seal is not None:
            return record.session_id in self._reserved_ids
        return not (self._others.may_have_overlooked(record) or self.has_missed_renewal(record))

    def has_missed_renewal(self, record: SessionRecord) -> bool:
        """Return whether the unadmitted session arrived long after a change of the light members.

        Its organizer was cut off, or would have requested a renewal. The seal then overtakes the session.
        """
        needed_at = self._others.renewals.needed_at
        return (
            needed_at is not None
            and record.announced_at > needed_at + MAX_LAG_SECONDS
            and record.session_id not in self._admitted_ids
            and self.state.gap is None
            and self.needs_renewal()
        )

    def is_overtaken(self, record: SessionRecord) -> bool:
        return (
            self.state.seal is not None
            and self.state.unconfirmed_gap is None
            and record.session_id not in self._admitted_ids
            and record.session_id not in self._reserved_ids
            and self._eligibility.find_pending_record(record.session_id) is not None
        )

    def describe_refusal(self, session_id: bytes) -> str:
        """Return the reason for one of `RosterItems.refused_ids`."""
        has_started = session_id in self._admitted_ids or session_id in self._reserved_ids
        if has_started:
            return ABANDONED_REASON
        return LOST_SESSION_REASON if self.state.gap else OVERTAKEN_REASON

    def iterate_deferrals(self, record: SessionRecord) -> Iterator[Deferral]:
        """Yield the new deferrals of `record` that this member can confirm."""
        seal, session_id = self.state.seal, record.session_id
        if seal is None or not (session_id in self._admitted_ids or session_id in self._reserved_ids):
            return
        known_ids = {item.later_session_id for item in seal.deferrals if item.session_id == session_id}
        for version, later in self._others.iterate_waiting_sessions(record):
            if later.session_id not in known_ids and (
                len(seal.deferrals) < MAX_DEFERRAL_COUNT or self._list_ended_deferrals()
            ):
                repeaters = encode_bitmap(self._others.convert_ids(later.repeater_ids))
                yield Deferral(session_id, version, later.session_id, repeaters)

    def find_counted_mask(self, record: SessionRecord) -> MemberMask | None:
        """Return whom other chains have counted for the period, or None if the manifest must wait."""
        if (self._others.find_expelled_mask() & ~self._find_expelled_mask()).any():
            return None  # Their version is decided first, so that the manifest can drop them.
        mask, seal = self._others.find_counted_mask(record), self.state.seal
        if mask is None or seal is None:
            return mask
        deferrals = (item for item in seal.deferrals if item.session_id == record.session_id)
        if (dropped := self._fold_deferrals(seal, deferrals)) is None:
            return None
        return mask | decode_bitmap(bitmap, len(mask)) if (bitmap := dropped.get(record.session_id)) else mask

    def build_items(
        self,
        agenda: Agenda,
        other_records: Sequence[SessionRecord],
        has_change: bool,
        is_retry: bool,
    ) -> RosterItems:
        """`other_records` are the ready sessions that `agenda` lacks. A retry reserves no late session."""
        change = self.find_ready_change() if has_change else None
        refused_ids = tuple(item.session_id for item in filter(self._may_propose_refusal, other_records))
        deferrals = (
            next(self.iterate_deferrals(record), None)
            for record in other_records
            if record.session_id not in refused_ids
        )
        new_deferrals = tuple(filter(None, deferrals))
        ended_deferrals = self._list_ended_deferrals() if new_deferrals else ()
        free_count = MAX_DEFERRAL_COUNT - len(self.state.seal.deferrals if self.state.seal else ())
        expelled = self._find_expelled_mask() if agenda.closed_ids else None
        reserved_ids = []
        if change is not None and self._is_sealing(change):
            min_age_seconds = self._compute_min_retry_age() if is_retry else None
            reserved_ids = self._list_reservable_ids(agenda, min_age_seconds)
        return RosterItems(
            change.roster.roster_id if change else None,
            tuple(reserved_ids[:MAX_RESERVED_COUNT]),
            refused_ids,
            new_deferrals[: free_count + len(ended_deferrals)],
            encode_bitmap(expelled) if expelled is not None and expelled.any() else b"",
            ended_deferrals,
        )

    def derive_state(
        self,
        agenda: Agenda,
        amendment: DecidedChange | None,
        opened_count: int,
        consents: Iterable[RepeatConsent],
    ) -> Succession | None:
        """Return None while this member cannot confirm `agenda`. Raise ProtocolViolationError if none can."""
        items, seal = agenda.roster_items, self.state.seal
        state = replace(self.state, opened_count=self.state.opened_count + opened_count)
        if items.next_roster_id is None and (amendment is not None or items.reserved_ids):
            raise ProtocolViolationError("the agenda has an amendment or reservations, but no next_roster_id")
        if not self._can_confirm_expulsions(agenda):
            return None
        if seal is None:
            if items.refused_ids or items.deferrals or items.ended_deferrals:
                raise ProtocolViolationError("the agenda has items that need an earlier seal")
            return self._apply_change(state, agenda, amendment)
        if items.next_roster_id is not None:
            raise ProtocolViolationError("the agenda amends a sealed chain")
        if not set(seal.deferrals).issuperset(items.ended_deferrals):
            raise ProtocolViolationError("the agenda ends a deferral that the chain does not have")
        deferrals = [item for item in seal.deferrals if item not in items.ended_deferrals]
        if len(deferrals) + len(items.deferrals) > MAX_DEFERRAL_COUNT:
            raise ProtocolViolationError(f"the chain would have more than {MAX_DEFERRAL_COUNT} deferrals")
        dropped = self._fold_deferrals(seal, items.ended_deferrals)
        if dropped is None or not self._can_confirm_items(agenda):
            return None
        ended_ids = {
            *agenda.closed_ids,
            *agenda.lost_ids,
            *items.refused_ids,
            *(item.session_id for item in agenda.cancellations),
        }
        started_ids = ended_ids.union(item.session_id for item in agenda.participants)
        seal = Seal(
            seal.roster_id,
            tuple(key for key in seal.reserved_ids if key not in started_ids),
            tuple(item for item in (*deferrals, *items.deferrals) if item.session_id not in ended_ids),
            seal.repeaters + tuple((item.session_id, item.members) for item in consents),
            tuple(item for item in dropped.items() if item[0] not in ended_ids),
        )
        return replace(state, seal=seal)

    def _list_ended_deferrals(self) -> tuple[Deferral, ...]:
        """Return as many as one agenda can end."""
        deferrals = self.state.seal.deferrals if self.state.seal else ()
        ended = (item for item in deferrals if self._others.find_dropped_mask(item) is not None)
        return tuple(islice(ended, MAX_SESSION_COUNT))

    def _fold_deferrals(self, seal: Seal, deferrals: Iterable[Deferral]) -> dict[bytes, bytes] | None:
        """Return `seal.dropped` with the members that `deferrals` exclude, or None until all have ended."""
        dropped = dict(seal.dropped)
        for deferral in deferrals:
            if (mask := self._others.find_dropped_mask(deferral)) is None:
                return None
            if bitmap := dropped.get(deferral.session_id):
                mask |= decode_bitmap(bitmap, len(mask))
            if mask.any():
                dropped[deferral.session_id] = encode_bitmap(mask)
        return dropped

    def _may_propose_refusal(self, record: SessionRecord) -> bool:
        """Beyond its organizer's limit of forks, a session is never refused, but is still deferred."""
        return self._must_refuse(record) and self._eligibility.may_propose(record)

    def _must_refuse(self, record: SessionRecord) -> bool:
        if self.state.seal is None or self._eligibility.find_pending_record(record.session_id) is None:
            return False
        is_abandoned = self.state.unconfirmed_gap is None and self._others.is_abandoned(record)
        return is_abandoned or self.is_overtaken(record)

    def _has_renewable_gap(self) -> bool:
        return self.state.gap is not None and self._lineage.starts_engines

    def _find_expelled_mask(self) -> MemberMask:
        """Before the seal, only this chain's own decisions expel."""
        return self._others.find_expelled_mask(None if self.state.seal else self._version)

    def _can_confirm_expulsions(self, agenda: Agenda) -> bool:
        """A coordinator that lacks an expulsion by a later chain loses its view."""
        expelled = decode_expelled(agenda.roster_items, self._services.roster.total_member_count)
        if not agenda.closed_ids:
            return not expelled.any()
        decided_version = self._version + (self.state.seal is not None)
        is_valid = np.array_equal(expelled, self._find_expelled_mask())
        return is_valid and decided_version in self._lineage.rosters

    def _can_confirm_items(self, agenda: Agenda) -> bool:
        items, unfinished = agenda.roster_items, self._registry.unfinished
        return all(
            key in unfinished and self._must_refuse(unfinished[key]) for key in items.refused_ids
        ) and all(
            item.session_id in unfinished and item in self.iterate_deferrals(unfinished[item.session_id])
            for item in items.deferrals
        )

    def _apply_change(
        self, state: Succession, agenda: Agenda, amendment: DecidedChange | None
    ) -> Succession | None:
        items = agenda.roster_items
        if items.next_roster_id is None:
            return state
        if (change := self._verify_change(items.next_roster_id, amendment)) is None:
            return None
        if not self._is_sealing(change):
            if items.reserved_ids:
                raise ProtocolViolationError("a slot that continues the chain reserves sessions")
            return replace(state, continued_count=state.continued_count + 1)
        reserved_ids = set(items.reserved_ids)
        if len(reserved_ids) < len(items.reserved_ids) or not reserved_ids.isdisjoint(
            [*agenda.session_ids, *self._admitted_ids]
        ):
            raise ProtocolViolationError("the seal reserves a session twice, or one that has started")
        records = list(map(self._registry.get_record, items.reserved_ids))
        if not all(record and not self._others.may_have_overlooked(record) for record in records):
            return None
        # Otherwise a coordinator could void the sessions of its rivals.
        required_ids = self._list_reservable_ids(agenda, MAX_LAG_SECONDS)
        if len(reserved_ids) < MAX_RESERVED_COUNT and not reserved_ids.issuperset(required_ids):
            return None
        return replace(state, seal=Seal(items.next_roster_id, items.reserved_ids))

    def _verify_change(self, roster_id: bytes, amendment: DecidedChange | None) -> RosterChange | None:
        """A member that has installed a successor, or is bound to one, votes for no other."""
        previous, installed = map(self._lineage.rosters.get, (self._version, self._version + 1))
        if previous is None or (installed is not None and installed.roster_id != roster_id):
            return None
        if required := self._find_required_change():
            return (
                required
                if (required.roster.roster_id, required.amendment) == (roster_id, amendment)
                else None
            )
        if amendment is None:
            return next(filter(partial(_has_id, roster_id), self._iterate_file_changes()), None)
        if amendment == RENEWAL and not self.needs_renewal():
            return None
        try:
            change = RosterChange(apply_amendment(previous, amendment), amendment)
        except UnsupportedProtocolError:
            return None  # This release is outdated, and the coordinator may be honest.
        except InvalidInputError as error:
            raise ProtocolViolationError(f"the amendment is invalid: {error}") from error
        if not _has_id(roster_id, change):
            raise ProtocolViolationError("next_roster_id is not that of the amended roster")
        return change

    def _find_change(self) -> RosterChange | None:
        if self.state.seal is not None:
            return None
        if change := self._find_required_change():
            # Without a gap, the decision of an installed version is normally about to arrive.
            key = "installed", self._lineage.latest.version
            is_forgotten = not self._is_sealing(change) and self._others.has_known(key, MAX_LAG_SECONDS)
            return change if self.state.gap or is_forgotten else None
        change = next(self._iterate_file_changes(), None)
        if change is None and (latest := self._lineage.latest).version == self._version:
            if self._others.renewals.is_requested and self.needs_renewal():
                return RosterChange(apply_amendment(latest, RENEWAL), RENEWAL)
            for amendment in self._others.list_amendments():
                with suppress(InvalidInputError):  # The proposals move to a new version in a later job.
                    return RosterChange(apply_amendment(latest, amendment), amendment)
        return change

    def _find_required_change(self) -> RosterChange | None:
        """Return the next version if a slot that this chain has forgotten or skipped may have decided it."""
        if installed := self._lineage.rosters.get(self._version + 1):
            decision = installed.document.decision
            return RosterChange(installed, decode_amendment(decision)) if decision else None
        previous = self._lineage.rosters.get(self._version)
        if previous and self.state.gap and (amendment := self._others.read_locked_amendment(self._version)):
            return RosterChange(apply_amendment(previous, amendment), amendment)
        return None

    def _iterate_file_changes(self) -> Iterator[RosterChange]:
        installed = self._lineage.rosters.get(self._version + 1)
        for roster in [installed] if installed else self._lineage.candidates.values():
            if roster.version == self._version + 1 and not roster.document.decision:
                yield RosterChange(roster, None)

    def _is_sealing(self, change: RosterChange) -> bool:
        """A file always starts a chain, since members may run it before this one has decided."""
        return change.amendment in (None, RENEWAL) or not can_continue_chain(
            self._services.roster, change.roster
        )

    def _compute_min_retry_age(self) -> float:
        """Return the age in seconds below which a retry omits a session, since voters may lack it.

        Honest organizers' sessions arrive within `PROPAGATION_SECONDS` of the change. A retry keeps those,
        or else any coordinator could void them with one invalid proposal.
        """
        known_seconds = self._others.measure_known_seconds(self._version)
        return min(known_seconds - PROPAGATION_SECONDS, MAX_LAG_SECONDS / 2)

    def _list_reservable_ids(self, agenda: Agenda, min_age_seconds: float | None) -> list[bytes]:
        """Members can disagree for good on the sessions of an organizer at its limit of forks."""
        now_seconds, started_ids = self._services.host.get_unix_seconds(), set(agenda.session_ids)
        return [
            session_id
            for session_id, record in self._registry.unfinished.items()
            if session_id not in self._admitted_ids
            and session_id not in started_ids
            and (min_age_seconds is None or now_seconds - record.announced_at > min_age_seconds)
            and self._registry.is_below_fork_limit(record.organizer)
            and self._eligibility.find_pending_record(session_id) is not None
            and self.may_admit(record)
        ]


def decode_expelled(items: RosterItems, member_count: int) -> MemberMask:
    return decode_bitmap(items.expelled, member_count) if items.expelled else np.zeros(member_count, np.bool_)


def _has_id(roster_id: bytes, change: RosterChange) -> bool:
    return change.roster.roster_id == roster_id
