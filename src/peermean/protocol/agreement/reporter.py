"""A member's report to the coordinator of the current view, sent again whenever there is more to report."""

from peermean.protocol.agreement.evidence import ContributionView, EvidenceStore
from peermean.protocol.agreement.messages import ProgressQuery, ProgressReply, Report
from peermean.protocol.step import Context, Handlers, Step

REFRESH_INTERVAL_TICKS = 2


class Reporter(Step):
    def __init__(self, context: Context, contribution: ContributionView, store: EvidenceStore) -> None:
        super().__init__(context)
        self._answered_peers: set[int] = set()
        self._contribution = contribution
        self._store = store
        self._leader: int | None = None
        self._is_ready = False
        self._is_refresh_scheduled = False
        self._suspects: set[int] = set()
        self._sent_report: Report | None = None

    def get_handlers(self) -> Handlers:
        return {ProgressQuery: self._handle_progress_query}

    def set_leader(self, leader: int | None) -> None:
        """Report to `leader` from now on, or to nobody."""
        self._leader = leader
        self._suspects.clear()
        self._sent_report = None
        self.send_report()

    def set_ready(self) -> None:
        self._is_ready = True
        self.send_report()

    def send_report(self) -> None:
        """Send the report if this member is ready and the leader does not have it in this form."""
        if self._leader is None or not self._is_ready:
            return
        report = self.build_report()
        if report != self._sent_report:
            self._sent_report = report
            self.context.send_to_collector(self._leader, report)
        if not self._is_refresh_scheduled:
            self._is_refresh_scheduled = True
            self.context.call_after_ticks(REFRESH_INTERVAL_TICKS, self._refresh_report)

    def build_report(self) -> Report:
        context, complaints = self.context, self._contribution.complaints
        # Suspects only accumulate during a view, so a flapping neighbor causes one more report at most.
        self._suspects.update(
            neighbor
            for neighbor in context.neighbors
            if context.is_down(neighbor) or neighbor in context.memory.late_members or neighbor in complaints
        )
        suspects = tuple(sorted(self._suspects))
        own_certificate = self._contribution.own_entry_certificate
        used_dealings = own_certificate.entry.used_dealings if own_certificate else ()
        digests = {
            issuer: [digest]
            for issuer, digest in zip(context.neighbors, used_dealings, strict=False)
            if digest
        }
        vertices = (context.own_index, *suspects)
        evidence = self._store.gather_evidence((vertex, digests.get(vertex, ())) for vertex in vertices)
        return Report(evidence, suspects, tuple(sorted(complaints.items())))

    def _handle_progress_query(self, sender: int, _query: ProgressQuery) -> None:
        if self._contribution.is_in_progress and sender not in self._answered_peers:
            self._answered_peers.add(sender)
            self.context.send(sender, ProgressReply())

    def _refresh_report(self) -> None:
        self._is_refresh_scheduled = False
        self.send_report()
