"""The consensus of a slot: a manifest for the members' composition, or a retry that opens nothing.

It does not depend on what this member has dealt. Without a `ManifestAgreement` for the proposed composition,
a member still votes for retries, verifies prepare certificates, locks and commits.
"""

from collections.abc import Callable, Collection
from functools import partial
from typing import Protocol

from peermean.protocol.consensus.decision import Decision
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.core.quorum import MemberMask, QuorumCertificate
from peermean.protocol.core.slots import MANIFEST_ROLE
from peermean.protocol.core.step import Callback, Context, ProtocolViolationError
from peermean.protocol.manifest.encoding import decode_manifest, encode_manifest
from peermean.protocol.manifest.model import Manifest, Retry
from peermean.protocol.manifest.planning import create_retry
from peermean.protocol.phases.agreement.phase import ManifestAgreement
from peermean.protocol.phases.agreement.validation import ManifestValidator


class ChainRules(Protocol):
    """What the chain adds to a manifest."""

    def complete_manifest(
        self, manifest: Manifest, downtimes: Collection[int], is_first_view: bool
    ) -> Manifest:
        """Return `manifest` with its chain record, or a retry if its composition is not allowed.

        `downtimes` has the seconds for which each unaccused member without an entry has been down.
        """

    def record_cancellations(self) -> None:
        """Allow no manifest that opens a session which is cancelled by now. The coordinator knows it too."""

    def is_allowed(self, manifest: Manifest) -> bool:
        """Return whether this member derives the same chain record, and knows nothing that forbids it."""


class SlotAgreement(Subject[Manifest]):
    role = MANIFEST_ROLE
    consensus_class: type[Consensus[Manifest]] = Consensus

    def __init__(
        self, context: Context, rules: ChainRules, on_decision: Callable[[Decision, Manifest], None]
    ) -> None:
        self.context = context
        self.rules = rules
        self.validator = ManifestValidator(context)
        self.consensus = self.consensus_class(context, self, on_decision)
        self.agreement: ManifestAgreement | None = None
        self.is_disputed = False
        self._is_instance_overdue = False
        self._earlier_retry: Retry | None = None
        """That of an earlier view. Collecting the reports of an interrupted dealing again rarely succeeds."""
        self._propose: Callable[[bytes | None], None] | None = None
        self._pending_validation: Callback | None = None

    def attach_agreement(self, agreement: ManifestAgreement) -> None:
        """Use the reports and certificates of the instance that this member runs in the slot."""
        self.agreement = agreement
        agreement.start(self._handle_report)
        agreement.handle_view(self.consensus.clock.leader)
        self._start_proposal()

    def repeat_validation(self) -> None:
        """Reconsider the view's proposal, if this member has lacked its instance or one of its sessions."""
        if self._pending_validation is not None:
            self._pending_validation()

    def handle_dispute(self) -> None:
        """Propose and prepare only retries from now on, unless a prepare certificate has another value."""
        if not self.is_disputed:
            self.is_disputed = True
            self.consensus.set_ready()
            self._start_proposal()

    def handle_instance_timeout(self) -> None:
        """Stop waiting for the announcements and histories of the composition, which may not exist."""
        if self.agreement is None:
            self._is_instance_overdue = True
            self.consensus.set_ready()
            self._start_proposal()

    def decode_value(self, data: bytes) -> Manifest:
        return decode_manifest(self.context.roster, data)

    def handle_view(self, view: int, leader: int) -> None:
        self._propose = self._pending_validation = None
        self.rules.record_cancellations()
        if self.agreement is not None:
            self.agreement.handle_view(leader)

    def may_delay_proposal(self) -> bool:
        if self.agreement is None or self.is_disputed or self._earlier_retry is not None:
            return False
        return self.agreement.collector.may_await_return()

    def build_proposal(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        self._propose = propose
        self._start_proposal()

    def encode_proposal(self, manifest: Manifest) -> bytes:
        downtimes = self.agreement.collector.list_downtimes(manifest) if self.agreement else []
        is_first_view = self.consensus.clock.view == 0
        return encode_manifest(self.rules.complete_manifest(manifest, downtimes, is_first_view))

    def validate_value(self, value: Manifest, view: int, leader: int, on_valid: Callback) -> None:
        if value.coordinator != leader:
            raise ProtocolViolationError(f"the manifest names member {value.coordinator} as its coordinator")
        if not value.is_retry:
            self.validator.check_proposal(value)
        self._validate_record(value, on_valid)

    def count_awaited_vertices(self, value: Manifest, signers: MemberMask) -> int:
        return self.validator.count_awaited_vertices(value, signers)

    def build_evidence(self, value: Manifest, certificate: QuorumCertificate) -> bytes:
        if value.is_retry or self.agreement is None:
            return b""
        return self.agreement.store.build_evidence(value, certificate)

    def verify_evidence(self, value: Manifest, certificate: QuorumCertificate, evidence: bytes) -> bool:
        return (
            not evidence if value.is_retry else self.validator.verify_evidence(value, certificate, evidence)
        )

    def _handle_report(self) -> None:
        self.rules.record_cancellations()
        self.consensus.set_ready()

    def _start_proposal(self) -> None:
        """`propose` does nothing if its view already has a proposal."""
        context, propose = self.context, self._propose
        if propose is None:
            return
        if (retry := self._earlier_retry) is not None:
            propose(self.encode_proposal(create_retry(context.roster, context.own_index, retry.entry_count)))
        elif self.agreement is not None and not self.is_disputed:
            self.agreement.plan_manifest(lambda manifest: propose(self.encode_proposal(manifest)))
        elif self.is_disputed or self._is_instance_overdue:
            propose(self.encode_proposal(create_retry(context.roster, context.own_index, entry_count=None)))

    def _validate_record(self, manifest: Manifest, on_valid: Callback) -> None:
        def vote_unless_disputed() -> None:
            if not self.is_disputed:
                on_valid()

        self._pending_validation = None
        if not self.rules.is_allowed(manifest):
            self._pending_validation = partial(self._validate_record, manifest, on_valid)
        elif manifest.is_retry:
            self._earlier_retry = manifest.columns.retry
            if self.agreement is not None:
                self.agreement.suspend_dealing()
                self.consensus.set_ready()
            on_valid()
        elif self.agreement is not None:
            self.agreement.validate_entries(manifest, vote_unless_disputed)
