"""Carries out what a chain's amendments imply, and answers the member's other chains.

It installs each decided version, keeps the summary of a superseded chain current, has this member's
overtaken and lost sessions announced again, and retires the chain after its last session.
"""

from contextlib import suppress
from itertools import compress

from msgspec.structs import replace

from peermean.errors import ForbiddenError, InvalidInputError, PeermeanError
from peermean.membership.amendments import apply_decision
from peermean.membership.decisions import RosterDecision
from peermean.protocol.chain.amendment_rules import OVERTAKEN_REASON
from peermean.protocol.chain.chain import Chain
from peermean.protocol.chain.refusals import LOST_SESSION_REASON
from peermean.protocol.chain.values import SlotValue
from peermean.protocol.components.component import Component
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.core.quorum import decode_bitmap
from peermean.protocol.core.slots import MANIFEST_ROLE, compute_consensus_id
from peermean.protocol.core.timeouts import MAX_LAG_SECONDS, OUTAGE_SECONDS, SEAL_TIMEOUT_SECONDS
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.protocol.engine.summarizer import Summarizer
from peermean.protocol.entry.prekey_store import SECRET_PREFIX
from peermean.protocol.lineage.lineage import ClosedSession, LinkedChain
from peermean.protocol.sessions.registry import SessionRecord, compute_period_digest
from peermean.protocol.snapshot.certificates import decode_members
from peermean.statistics.spec import SessionSpec

_OVERTAKEN_PREFIX = "overtaken/"
"""The ID of an own overtaken or lost session follows. The value is empty until it is announced again."""
_RETIRED_KEY = "retired"


class ChainLink(Component):
    """Implements `LinkedChain`."""

    def __init__(self, chain: Chain, lifecycle: SessionLifecycle, owner: OwnerApi) -> None:
        super().__init__(chain.others.services)
        self._chain = chain
        self._lifecycle = lifecycle
        self._owner = owner
        self._registry = lifecycle.registry
        self._roster, self._lineage = self.services.roster, self.services.lineage
        self._summarizer = Summarizer(chain, lifecycle.registry, lifecycle.outcomes, lifecycle.is_caught_up)
        host = self.services.host
        self._overtaken_ids = [
            bytes.fromhex(key.removeprefix(_OVERTAKEN_PREFIX))
            for key in host.list_keys(_OVERTAKEN_PREFIX)
            if not host.read(key)
        ]
        self._has_final_summary = False
        """Whether this member's own records show that the chain has ended."""
        self._has_retired = host.read(_RETIRED_KEY) is not None and not host.list_lost_keys("")
        self._lineage.summaries.load_summaries(host)
        self._lineage.chains[self._roster.version] = self
        chain.others.renewals.needs_renewal = lambda: chain.head.agreement.rules.amendments.needs_renewal()
        chain.decision_listeners.append(self._handle_decision)
        chain.update_listeners += self._update_summary, self._check_renewal
        chain.finish_listeners.append(self._handle_session_finished)

    @property
    def is_retired(self) -> bool:
        """An overtaken announcement or a damaged outcome resumes the chain until that is settled."""
        outcomes = self._lifecycle.outcomes
        return self._has_retired and not (
            self._registry.unfinished or self._overtaken_ids or outcomes.is_incomplete
        )

    @property
    def is_about_to_seal(self) -> bool:
        chain = self._chain
        if chain.is_renewal_required and not chain.others.has_known("recovery", SEAL_TIMEOUT_SECONDS):
            return True
        return chain.head.agreement.rules.amendments.is_seal_imminent()

    @property
    def has_gap(self) -> bool:
        return self._chain.succession.gap is not None

    @property
    def lacks_own_announcement(self) -> bool:
        return self._lifecycle.catch_up.lacks_reported_announcement(self.services.own_index)

    @property
    def needs_restart(self) -> bool:
        return self.services.vote_witnesses.is_superseded

    def handle_round(self) -> None:
        if self._chain.succession.seal is not None:
            for record in filter(
                self._chain.head.agreement.rules.amendments.is_overtaken, self._list_own_records()
            ):
                self._add_overtaken_session(record)
        self._record_loss_times()
        if self._overtaken_ids:
            self._repeat_announcements()
        self._retire_if_ended()

    def request_renewal(self) -> None:
        self._chain.others.renewals.request_renewal()

    def queue_update(self) -> None:
        self._chain.queue_update()

    def list_missing_signers(self) -> list[int]:
        confirmations = self._chain.loss_confirmations
        session_ids = confirmations.session_ids
        return (
            confirmations.list_missing_members(session_ids[0]) if session_ids and not self.is_retired else []
        )

    def list_closed_sessions(self) -> list[ClosedSession]:
        chain, sessions = self._chain, []
        for session_id in filter(chain.pool.is_complete, chain.head.agreement.rules.admissions):
            record, terms = self._registry.unfinished.get(session_id), chain.sessions.find_terms(session_id)
            if record is not None and terms is not None and record.signed_cancellation is None:
                _, allows_repeat = decode_members(
                    self._roster, session_id, chain.pool.list_certificates([session_id])
                )
                repeater_ids = compress(self._roster.member_ids, allows_repeat & terms.is_exact)
                sessions.append(
                    ClosedSession(session_id, record.compute_period_digest(), frozenset(repeater_ids))
                )
        return sessions

    def has_period(self, period_digest: bytes) -> bool:
        return bool(self._registry.list_period_sessions(period_digest))

    def find_counted_ids(self, session_id: bytes) -> frozenset[bytes] | None:
        record = self._registry.get_record(session_id)
        if record is None or (bitmap := self._summarizer.find_counted_bitmap(record)) is None:
            return None
        mask = decode_bitmap(bitmap, self._roster.total_member_count) if bitmap else ()
        return frozenset(compress(self._roster.member_ids, mask))

    def has_announced(self, spec: SessionSpec, ignores_deadline: bool) -> bool:
        deadlines = {spec.closes_at}
        if ignores_deadline:
            session_ids = self._registry.list_period_sessions(compute_period_digest(spec.topic, spec.period))
            deadlines.update(self._registry.read_required_record(key).closes_at for key in session_ids)
        return any(self._owner.has_announced(replace(spec, closes_at=item)) for item in deadlines)

    def repeat_announcement(self, spec: SessionSpec) -> bool:
        self.request_renewal()
        if self.is_about_to_seal:
            return False
        try:
            with suppress(ForbiddenError, InvalidInputError):
                self._owner.announce_session(spec, lambda _: None)
                self.services.counters["repeated_announcements"] += 1
        except PeermeanError:
            return False
        return True

    def _handle_decision(self, number: int, decision: Decision, value: SlotValue) -> None:
        lineage, state = self._lineage, value.succession
        version = self._roster.version + state.continued_count + (state.seal is not None)
        if value.amendment is not None and version == lineage.latest.version + 1:
            consensus_id, quorum = compute_consensus_id(self._roster, number), decision.certificate
            proof = RosterDecision(
                consensus_id, MANIFEST_ROLE, decision.view, decision.value, quorum.signers, quorum.signature
            )
            with suppress(InvalidInputError):  # This member has installed a file that the chain rejected.
                lineage.add_roster(apply_decision(lineage.latest, proof))
        if state.seal is not None:
            lineage.handle_seal(state.seal.roster_id)
        lineage.update_chains()

    def _handle_session_finished(self, session_id: bytes) -> None:
        self._summarizer.handle_session_finished(session_id)
        if self.is_retired:  # A member has returned with a result that the others had forgotten.
            self._has_retired = self._has_final_summary = False
            self.services.host.delete_prefix(_RETIRED_KEY)
        if self.services.own_index in self._roster.organizers:
            record = self._registry.read_required_record(session_id)
            if record.refusal in (OVERTAKEN_REASON, LOST_SESSION_REASON) and self._may_repeat(record):
                self._add_overtaken_session(record)
        self._lineage.update_chains()

    def _may_repeat(self, record: SessionRecord) -> bool:
        """A lost disk has forgotten its announcements. One under a replaced key may be that of a thief.

        An admitted session would have taken inputs anyway, so its repetition gives a thief nothing.
        """
        own_index = self.services.own_index
        is_admitted = record.session_id in self._chain.sessions.states
        return record.is_owner_announcement or (
            record.organizer == own_index
            and self._chain.loss_confirmations.has_signed(record.session_id)
            and (is_admitted or not self._lineage.list_later_keys(self._roster, own_index))
        )

    def _check_renewal(self) -> None:
        renewals, rules = self._chain.others.renewals, self._chain.head.agreement.rules.amendments
        renewals.update_needed_time()
        if renewals.needed_at and any(map(rules.has_missed_renewal, self._registry.unfinished.values())):
            renewals.request_renewal()

    def _update_summary(self) -> None:
        """A version that the chain has decided always has a seal, so its summary waits for that."""
        lineage, others = self._lineage, self._chain.others
        if (next_version := lineage.find_next_chain_version(self._roster.version)) is None:
            return
        if self.is_retired:
            return
        stored = others.find_own_summary()
        if self._chain.succession.seal is None and (
            lineage.rosters[next_version].document.decision
            or not (stored or others.has_known("superseded", SEAL_TIMEOUT_SECONDS))
        ):
            return
        summary = self._summarizer.build_summary(next_version - 1)
        self._has_final_summary = summary is not None and summary.is_final
        if summary is not None and lineage.summaries.add_summary(self.services.host, summary):
            lineage.update_chains()

    def _retire_if_ended(self) -> None:
        """The last inventory shows the neighbors that this member lacks nothing."""
        chain, host = self._chain, self.services.host
        if self._has_retired or not self._has_final_summary:
            return
        has_work = chain.is_active or chain.sessions.states or self._registry.unfinished
        if has_work or self._lifecycle.outcomes.list_lost_ids():
            return
        self._lifecycle.repair.resolve_finished_inputs(chain.inputs.counted_versions)
        if not chain.inputs.counted_versions.has_queries:
            self._has_retired = True
            host.write(_RETIRED_KEY, b"")
            host.delete_prefix(SECRET_PREFIX)
            self._lifecycle.inventory.publish_inventory()

    def _list_own_records(self) -> list[SessionRecord]:
        return [record for record in self._registry.unfinished.values() if record.is_owner_announcement]

    def _record_loss_times(self) -> None:
        """A session that is past `closes_at` already has probably had a result, which all may have lost."""
        now_seconds, session_ids = (
            self.services.host.get_unix_seconds(),
            self._chain.loss_confirmations.session_ids,
        )
        for record in filter(None, map(self._registry.unfinished.get, session_ids)):
            is_open = record.is_open and now_seconds < (record.closes_at or 0)
            if is_open and record.lost_at is None and record.organizer == self.services.own_index:
                record.lost_at = now_seconds
                self._registry.save_record(record)

    def _add_overtaken_session(self, record: SessionRecord) -> None:
        key = _OVERTAKEN_PREFIX + record.session_id.hex()
        if self.services.host.read(key) is None:
            self.services.host.write(key, b"")
            self._overtaken_ids.append(record.session_id)

    def _repeat_announcements(self) -> None:
        """A session that its organizer has closed, cancelled or replaced meanwhile is not repeated.

        If a refusal has taken over half of the time until `closes_at`, that is postponed by the delay.
        If a later chain has a gap, the member that has supplied a refusal may be sending its replacement.
        A chain that needs a restart cannot receive that, so the next process decides.
        """
        host = self.services.host
        chains: list[LinkedChain] = [self] if self._chain.succession.seal is None else []
        chains += (chain for _, chain in self._lineage.iterate_later_chains(self._roster.version))
        if any(chain.needs_restart for chain in chains):
            return
        gap_chains = [chain for chain in chains if chain is not self and chain.has_gap]
        is_fetching = any(chain.lacks_own_announcement for chain in gap_chains)
        timeout_seconds = OUTAGE_SECONDS if is_fetching else MAX_LAG_SECONDS
        for session_id in list(self._overtaken_ids) if chains else ():
            if gap_chains and not self._chain.others.has_known(session_id, timeout_seconds):
                continue
            record = self._registry.read_required_record(session_id)
            spec, now_seconds = self._registry.get_spec(record), host.get_unix_seconds()
            has_ended = record.is_closed or record.is_past_deadline(now_seconds)
            if record.lost_at and spec.closes_at and now_seconds > (record.lost_at + spec.closes_at) / 2:
                has_ended = record.is_closed and not record.is_past_deadline(now_seconds)
                spec = replace(spec, closes_at=spec.closes_at + now_seconds - record.lost_at)
            is_replaced = any(chain.has_announced(spec, record.lost_at is not None) for chain in chains)
            if has_ended or record.signed_cancellation or is_replaced or chains[-1].repeat_announcement(spec):
                host.write(_OVERTAKEN_PREFIX + session_id.hex(), b"1")
                self._overtaken_ids.remove(session_id)
