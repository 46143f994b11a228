"""Step 5 of a session: the consensus instance that decides the manifest.

Members report to the coordinator (`reporter`), which collects certified entries (`collection`) and plans a
manifest (`planning`). If it finds no valid one, it skips its view, or proposes a refusal from
`FIRST_REFUSAL_VIEW` on. It does the same if a retry, with its ring masks and guests, would count many more,
or if one organizer may have kept members out of another's sessions by telling them a different composition.
Voters check the proposal as `validation` and `objections` describe. Known `cancellations` take precedence.
"""

from collections.abc import Callable, Generator
from functools import partial

from msgspec.structs import replace

from peermean.protocol.consensus.decision import Decision
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.core.certificates import Entry, EntryCertificate
from peermean.protocol.core.dealers import get_member
from peermean.protocol.core.frames import Close
from peermean.protocol.core.quorum import MemberMask, QuorumCertificate
from peermean.protocol.core.step import Callback, Context, Step
from peermean.protocol.manifest.encoding import decode_manifest, encode_manifest
from peermean.protocol.manifest.model import Accusation, Manifest, ManifestColumns, Refusal
from peermean.protocol.manifest.planning import (
    create_refusal,
    is_composition_disputed,
    plan_manifest,
    should_retry_attempt,
)
from peermean.protocol.phases.agreement.cancellations import Cancellations
from peermean.protocol.phases.agreement.collection import ReportCollector
from peermean.protocol.phases.agreement.evidence import CertificateStore, ContributionView
from peermean.protocol.phases.agreement.grace_notices import GraceNotices
from peermean.protocol.phases.agreement.messages import CertificateRequest, Report
from peermean.protocol.phases.agreement.objections import Objections
from peermean.protocol.phases.agreement.reporter import Reporter
from peermean.protocol.phases.agreement.validation import FIRST_REFUSAL_VIEW, ManifestValidator

MANIFEST_ROLE = "manifest"
MAX_UNATTESTED_ABSENT_SHARE = 0.1
"""If a manifest lacks more of the members, a member votes only after its report, which lets it object."""

Plan = Generator[None, None, Manifest]


class ManifestAgreement(Subject[Manifest]):
    """The session registers all of `steps`, and calls `start` when dealing begins or after a restart."""

    role = MANIFEST_ROLE

    def __init__(
        self, context: Context, contribution: ContributionView, on_decision: Callable[[Decision], None]
    ) -> None:
        self.context = context
        self.manifest: Manifest | None = None
        self.omitted_entries: list[EntryCertificate] = []
        """The entries of this member, its neighbors and its guests that `manifest` lacks."""
        self.differing_members: set[int] = set()
        """The members that have reported with another composition."""
        self.has_rival_organizers = False
        """Whether an organizer can influence the composition of another's instance."""
        self._contribution = contribution
        self.store = CertificateStore(context, contribution, self._handle_evidence)
        self._objections = Objections(context, self.store)
        self.reporter = Reporter(context, contribution, self.store, self._objections)
        self.collector = ReportCollector(context, self.store)
        self.validator = ManifestValidator(context, self.store)
        self.cancellations = Cancellations({})
        self.consensus = self.create_consensus()
        self._grace_notices = GraceNotices(context)
        own_steps = (self.store, self.reporter, self.collector, self._grace_notices)
        self.steps: tuple[Step, ...] = (*own_steps, *self.consensus.steps)
        self._on_decision = on_decision
        self._plan: Plan | None = None
        self._propose: Callable[[bytes | None], None] | None = None
        self._pending_vote: tuple[Manifest, Callback] | None = None

    def create_consensus(self) -> Consensus[Manifest]:
        return Consensus(self.context, self, self.handle_decision)

    def start(self) -> None:
        self._grace_notices.start()
        self.collector.start_deadline()
        self.consensus.start()

    def submit_report(self) -> None:
        """Report that this member's entry is certified or that it has given up. It may be called again."""
        if self.manifest is None:
            self.reporter.set_ready()
            self.consensus.set_ready()

    def add_cancellation(self, cancellation: Close) -> None:
        self.cancellations.add_cancellation(cancellation)
        self._propose_cancellations()

    def decode_value(self, data: bytes) -> Manifest:
        return decode_manifest(self.context.roster, data)

    def handle_view(self, view: int, leader: int) -> None:
        self._cancel_work()
        self.reporter.set_leader(leader)

    def build_proposal(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        def start_planning(entries: list[Entry], accusations: list[Accusation]) -> None:
            self._plan = self.create_plan(entries, accusations)
            self.context.call_soon(partial(self._advance_plan, self._plan, view, propose))

        self._propose = propose
        self.collector.collect_reports(start_planning)
        self._propose_cancellations()

    def create_plan(self, entries: list[Entry], accusations: list[Accusation]) -> Plan:
        context, absences = self.context, self.collector.explain_absences(entries)
        if self.has_rival_organizers and is_composition_disputed(context.roster, len(self.differing_members)):
            return create_refusal(context.roster, context.own_index, len(entries))
        isolated_count = self.collector.count_isolated_members()
        manifest = yield from plan_manifest(
            context.roster,
            context.rotation_seed,
            context.own_index,
            entries,
            accusations,
            absences,
            context.layout.length,
            [*context.memory.distrusted_members, *self.collector.list_stalled_members()],
        )
        if not context.is_retry and should_retry_attempt(manifest, isolated_count):
            return create_refusal(context.roster, context.own_index, manifest.entry_count)
        return manifest

    def encode_proposal(self, manifest: Manifest, view: int) -> bytes | None:
        """Return the value to propose in `view`, or None to skip `view`."""
        is_early_refusal = manifest.refusal is not None and view < FIRST_REFUSAL_VIEW
        columns = replace(manifest.columns, instance_id=self.context.instance_id)
        return None if is_early_refusal else encode_manifest(Manifest(manifest.roster, columns))

    def validate_value(self, value: Manifest, view: int, leader: int, on_valid: Callback) -> None:
        if value.refusal is not None:
            self.reporter.set_leader(None)
        if value.cancellations:
            if value.coordinator == leader and self.cancellations.check_proposed(value.cancellations):
                on_valid()
            return
        if value.refusal is None and (
            value.columns.instance_id != self.context.instance_id or self.cancellations.list_known()
        ):
            return
        self.validator.check_proposal(value, view, leader)
        check_entries = partial(self._check_entries, value, on_valid)
        min_entry_count = (1 - MAX_UNATTESTED_ABSENT_SHARE) * self.context.roster.member_count
        if value.refusal is None and value.entry_count < min_entry_count:
            self.reporter.call_when_reported(check_entries)
        else:
            check_entries()

    def find_awaited_vertices(self, value: Manifest, signers: MemberMask) -> list[int]:
        return self.validator.find_awaited_vertices(value, signers)

    def build_evidence(self, value: Manifest, certificate: QuorumCertificate) -> bytes:
        return self.validator.build_evidence(value, certificate)

    def verify_evidence(self, value: Manifest, certificate: QuorumCertificate, evidence: bytes) -> bool:
        return self.validator.verify_evidence(value, certificate, evidence)

    def handle_decision(self, decision: Decision, manifest: Manifest) -> None:
        self.manifest = manifest
        self._grace_notices.stop()
        self._cancel_work()
        self.reporter.set_leader(None)
        self.context.withdraw(Report)
        if manifest.refusal is None and manifest.columns.instance_id == self.context.instance_id:
            self._record_omissions(manifest)
        self._on_decision(decision)

    def _check_entries(self, manifest: Manifest, on_valid: Callback) -> None:
        vote = partial(
            self._objections.vote_unless_omitted, manifest, self.reporter.attested_entries, on_valid
        )
        self.reporter.set_leader(None)
        self._objections.has_seen_manifest |= manifest.refusal is None
        vertices = self.validator.list_uncertified_neighbors(manifest)
        if not vertices:
            vote()
            return
        self._pending_vote = (manifest, vote)
        for vertex in vertices:
            request = CertificateRequest(vertex, manifest.get_dealing_digests(vertex))
            self.context.send(manifest.coordinator, request)

    def _cancel_work(self) -> None:
        self.collector.cancel()
        self._plan = self._pending_vote = self._propose = None

    def _propose_cancellations(self) -> None:
        """`_propose` does nothing if this view already has a proposal."""
        if self._propose is not None and (cancellations := self.cancellations.list_known()):
            columns = ManifestColumns(self.context.own_index, Refusal(0, cancellations))
            self._propose(encode_manifest(Manifest(self.context.roster, columns)))

    def _advance_plan(self, plan: Plan, view: int, propose: Callable[[bytes | None], None]) -> None:
        if plan is not self._plan:
            return
        try:
            next(plan)
        except StopIteration as completion:
            propose(self.encode_proposal(completion.value, view))
        else:
            self.context.call_soon(partial(self._advance_plan, plan, view, propose))

    def _handle_evidence(self) -> None:
        self.collector.queue_evaluation()
        if self._objections.has_seen_manifest:
            self.reporter.send_report()
        if self._pending_vote is not None:
            manifest, on_valid = self._pending_vote
            if not self.validator.list_uncertified_neighbors(manifest):
                self._pending_vote = None
                on_valid()

    def _record_omissions(self, manifest: Manifest) -> None:
        context, roster = self.context, self.context.roster
        certificates = self._contribution.list_guest_certificates()
        for member in (context.own_index, *context.neighbors):
            certificates += self.store.list_entry_certificates(member)[:1]
        for certificate in certificates:
            member = get_member(roster, certificate.entry.member)
            if not manifest.input_mask[member]:
                self.omitted_entries.append(certificate)
                cause = " for the privacy rule" if manifest.pruned_mask[member] else ""
                description = f"omitted the certified entry of {roster.members[member].name}{cause}"
                context.record_observation(manifest.coordinator, description)
