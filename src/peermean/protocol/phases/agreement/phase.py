"""The part of the agreement on a manifest that depends on the dealings of one instance.

Members report to the coordinator (`reporter`), which collects certified entries (`collection`) and plans a
manifest (`planning`). It plans a retry if it finds no valid one, or if a retry, with its ring and spare
masks, would count many more. Otherwise it asks the members whose entries fail the privacy rule to deal as
guests, and collects once more. Voters check the entries as `validation` and `objections` describe. The slot's
`subject` connects this to the consensus.
"""

from collections.abc import Callable, Generator
from functools import partial

from peermean.protocol.core.certificates import Entry, EntryCertificate
from peermean.protocol.core.dealers import get_member
from peermean.protocol.core.step import Callback, Context, Step
from peermean.protocol.manifest.model import AbsenceCause, Accusation, Manifest
from peermean.protocol.manifest.planning import create_retry, plan_manifest, should_retry_attempt
from peermean.protocol.phases.agreement.collection import ReportCollector
from peermean.protocol.phases.agreement.evidence import CertificateStore, ContributionView
from peermean.protocol.phases.agreement.messages import CertificateRequest, Report
from peermean.protocol.phases.agreement.objections import Objections
from peermean.protocol.phases.agreement.reporter import Reporter

MAX_UNATTESTED_ABSENT_SHARE = 0.1
"""If a manifest lacks more of the members, a member votes only after its report, which lets it object."""

Plan = Generator[None, None, Manifest]


class ManifestAgreement:
    """The instance registers all of `steps`."""

    def __init__(self, context: Context, contribution: ContributionView) -> None:
        self.context = context
        self.omitted_entries: list[EntryCertificate] = []
        """The entries of this member and its neighbors that the decided manifest lacks."""
        self.on_proposal: Callable[[Manifest], None] = lambda _: None
        self._contribution = contribution
        self.store = CertificateStore(context, contribution, self._handle_evidence)
        self._objections = Objections(context, self.store)
        self.reporter = Reporter(context, contribution, self.store, self._objections)
        self.collector = ReportCollector(context, self.store)
        self.steps: tuple[Step, ...] = (self.store, self.reporter, self.collector)
        self._on_report: Callback | None = None
        self._plan: Plan | None = None
        self._pending_vote: tuple[Manifest, Callback] | None = None

    def start(self, on_report: Callback) -> None:
        """`on_report` is called whenever this member is ready to report, until `stop`."""
        self._on_report = on_report

    def stop(self, manifest: Manifest) -> None:
        """Note that `manifest` is decided for this instance."""
        self._on_report = None
        self.handle_view(None)
        self.context.withdraw(Report)
        self._record_omissions(manifest)

    def submit_report(self) -> None:
        """Report that this member's entry is certified or that it has given up. It may be called again."""
        if self._on_report is not None:
            self.reporter.set_ready()
            self._on_report()

    def handle_view(self, leader: int | None) -> None:
        self.collector.cancel()
        self._plan = self._pending_vote = None
        self.reporter.set_leader(leader)
        self._contribution.set_suspended(False)

    def suspend_dealing(self) -> None:
        """For the rest of a view that proposes a retry. All see it, or two proposals that end the view."""
        self._contribution.set_suspended(True)

    def plan_manifest(self, on_manifest: Callable[[Manifest], None]) -> None:
        """As the coordinator, collect the reports and call `on_manifest`, unless the view changes first."""

        def start_planning(is_final: bool, entries: list[Entry], accusations: list[Accusation]) -> None:
            def handle_manifest(manifest: Manifest) -> None:
                if not is_final and self.collector.reject_entries(manifest, entries):
                    self.collector.collect_reports(partial(start_planning, True))
                else:
                    on_manifest(manifest)

            self._plan = self.create_plan(entries, accusations)
            self.context.call_soon(partial(self._advance_plan, self._plan, handle_manifest))

        self.collector.collect_reports(partial(start_planning, False))

    def create_plan(self, entries: list[Entry], accusations: list[Accusation]) -> Plan:
        context, absences = self.context, self.collector.explain_absences(entries)
        if not entries:
            return create_retry(context.roster, context.own_index, self.collector.count_unsuspected_members())
        isolated_members = self.collector.list_isolated_members()
        has_live_isolated_member = any(
            absences.get(member) is AbsenceCause.UNCERTIFIED for member in isolated_members
        )
        manifest = yield from plan_manifest(
            context.roster,
            context.rotation_seed,
            context.own_index,
            entries,
            accusations,
            absences,
        )
        if not context.is_retry and should_retry_attempt(
            manifest, len(isolated_members), has_live_isolated_member
        ):
            return create_retry(context.roster, context.own_index, manifest.entry_count)
        return manifest

    def validate_entries(self, manifest: Manifest, on_valid: Callback) -> None:
        """Call `on_valid` once the neighbors' entries in `manifest` are certified, unless one is omitted."""
        self.context.call_soon(partial(self.on_proposal, manifest))
        check_entries = partial(self._check_entries, manifest, on_valid)
        if manifest.entry_count < (1 - MAX_UNATTESTED_ABSENT_SHARE) * self.context.roster.member_count:
            self.reporter.call_when_reported(check_entries)
        else:
            check_entries()

    def _check_entries(self, manifest: Manifest, on_valid: Callback) -> None:
        vote = partial(
            self._objections.vote_unless_omitted, manifest, self.reporter.attested_entries, on_valid
        )
        self.reporter.set_leader(None)
        self._objections.has_seen_manifest = True
        vertices = self.store.list_uncertified_dealers(manifest, self.context.neighbors)
        if not vertices:
            vote()
            return
        self._pending_vote = (manifest, vote)
        for vertex in vertices:
            request = CertificateRequest(vertex, manifest.get_dealing_digests(vertex))
            self.context.send(manifest.coordinator, request)

    def _advance_plan(self, plan: Plan, on_manifest: Callable[[Manifest], None]) -> None:
        if plan is not self._plan:
            return
        try:
            next(plan)
        except StopIteration as completion:
            on_manifest(completion.value)
        else:
            self.context.call_soon(partial(self._advance_plan, plan, on_manifest))

    def _handle_evidence(self) -> None:
        self.collector.queue_evaluation()
        if self._objections.has_seen_manifest:
            self.reporter.send_report()
        if self._pending_vote is not None:
            manifest, on_valid = self._pending_vote
            if not self.store.list_uncertified_dealers(manifest, self.context.neighbors):
                self._pending_vote = None
                on_valid()

    def _record_omissions(self, manifest: Manifest) -> None:
        """These include entries that came after the deadline. `objections` observes the others."""
        context, roster = self.context, self.context.roster
        certificates = self._contribution.list_guest_certificates()
        for member in (context.own_index, *context.neighbors):
            certificates += self.store.list_entry_certificates(member)[:1]
        for certificate in certificates:
            member = get_member(roster, certificate.entry.member)
            if not manifest.input_mask[member]:
                self.omitted_entries.append(certificate)
