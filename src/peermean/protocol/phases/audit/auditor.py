"""The auditor's side of the audit: when to start, the table, the sums without mixing and the certificate."""

import itertools
from collections.abc import Callable
from functools import partial

import numpy as np

from peermean.crypto.field import ELEMENT_SIZE, FieldMatrix, FieldVector, encode_vector, sum_vectors
from peermean.crypto.hashing import DIGEST_SIZE
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.quorum import (
    MemberMask,
    QuorumCertificate,
    compute_coverage,
    find_uncovered_vertices,
)
from peermean.protocol.core.step import Context, Handlers, Message, ProtocolViolationError, Step
from peermean.protocol.core.timeouts import (
    CANDIDATE_TIMEOUT_TICKS,
    MIXING_SLACK_TICKS,
    MIXING_TIMEOUT_TICKS,
    ROW_CHECK_TICKS,
    TAKEOVER_TICKS,
)
from peermean.protocol.delivery.collector import Collector, VoteCollector
from peermean.protocol.manifest.mixing_graph import AUDIT_ROLE, PROMPT_VIEW_COUNT
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.checks import (
    ROW_LENGTH,
    CandidateCheck,
    Rows,
    choose_traced_positions,
    compute_auditor_statement,
    compute_table_digest,
    compute_vote_digest,
    decode_elements,
    iterate_auditors,
)
from peermean.protocol.phases.audit.evidence_parts import MAX_EVIDENCE_ELEMENT_COUNT, split_certificate
from peermean.protocol.phases.audit.group_sums import GroupSumCollector
from peermean.protocol.phases.audit.messages import (
    DIRECT_ATTEMPT,
    MAX_TRACED_POSITIONS,
    MIXING_ATTEMPT,
    AuditCertificate,
    Candidate,
    CandidateDigest,
    DirectSumRequest,
    GroupSum,
    RowReport,
    Table,
)
from peermean.protocol.phases.opening.value_fetcher import ValueFetch, ValueFetcher, ValueReply

WATCHING_RANK_COUNT = 4
MAX_ROW_CHECKS = 8
MAX_UNAWAITED_VERTICES = 3
MAX_FETCHED_ROW_SHARE = 0.02
MAX_DIRECT_ELEMENT_COUNT = 2**20
"""Up to this many elements in all values, fetching them is faster than the further hops of group sums."""


class Auditor(Step):
    """Every dealer has a rank in the rotation of auditors, and starts if the lower ranks do not finish."""

    def __init__(
        self,
        context: Context,
        on_wrong_result: Callable[[tuple[int, ...], FieldMatrix], None],
        has_any_started: Callable[[], bool],
    ) -> None:
        super().__init__(context)
        self.collector = VoteCollector(context, AUDIT_ROLE)
        self._on_wrong_result = on_wrong_result
        """Receives some positions where the mixing result is wrong, and every member's value there."""
        self._has_any_started = has_any_started
        self._manifest: Manifest
        self._fetcher: ValueFetcher | None = None
        self._row_fetch: ValueFetch | None = None
        self._group_sums: GroupSumCollector | None = None
        self._attempt = MIXING_ATTEMPT
        self._positions: tuple[int, ...] = ()
        self._view: int | None = None
        self._predecessors: list[int] = []
        self._mixing_result: FieldVector | None = None
        self._has_started = False
        self._candidate: CandidateCheck | None = None
        """Set while rows are being collected."""
        self._rows: Rows
        self._reports: dict[int, RowReport] = {}
        """The latest report per member. It can precede this member's own mixing result."""
        self._missing_rows: dict[int, list[bytes]] = {}
        """Per vertex without a confirmed row: the rows that its neighbors have reported."""
        self._confirmed_rows: dict[int, bytes] = {}
        self._row_collector = Collector(context)
        self._row_check_count = self._previous_missing_count = 0

    def get_handlers(self) -> Handlers:
        return {
            RowReport: self._handle_row_report,
            ValueReply: self._handle_value_reply,
            GroupSum: self._handle_group_sum,
        }

    def start(self, manifest: Manifest, fetcher: ValueFetcher) -> None:
        self._manifest, self._fetcher = manifest, fetcher
        timeout_ticks = min(MIXING_TIMEOUT_TICKS, MIXING_SLACK_TICKS + manifest.schedule.round_count)
        self.context.call_after_idle_ticks(timeout_ticks, partial(self._advance_rotation, 0))
        self._find_own_view(WATCHING_RANK_COUNT)
        self.handle_peer_change()

    def stop(self) -> None:
        self._has_started = True
        self._candidate = None
        self.collector.cancel()
        if self._fetcher is not None:
            self._fetcher.cancel_fetches()
            self._fetcher = None
        if self._group_sums is not None:
            self._group_sums.stop()

    def handle_mixing_result(self, result: FieldVector) -> None:
        self._mixing_result = result
        self.handle_peer_change()
        self.context.call_after_idle_ticks(TAKEOVER_TICKS, partial(self._advance_rotation, 1))
        if self._predecessors:
            timeout_ticks = CANDIDATE_TIMEOUT_TICKS * len(self._predecessors)
            self.context.call_after_ticks(timeout_ticks, self._handle_candidate_timeout)

    def handle_peer_change(self) -> None:
        if self._group_sums is not None:
            self._group_sums.replace_down_aggregators()
        if self._view is not None and not self._has_started:
            are_down = [self.context.is_down(member) for member in self._predecessors]
            if all(are_down) and self._mixing_result is not None:
                self._begin_audit()

    def describe_delay(self) -> str | None:
        return self._fetcher.describe_delay() if self._fetcher else None

    def publish_message(self, message: Message) -> None:
        self.context.broadcast(message, self.context.own_index)
        self.context.send(self.context.own_index, message)

    def _find_own_view(self, rank_count: int) -> None:
        """Set the view and the predecessors if this member is among the first `rank_count` auditors."""
        predecessors: list[int] = []
        for view, member in itertools.islice(iterate_auditors(self.context, self._manifest), rank_count):
            if member == self.context.own_index:
                self._view, self._predecessors = view, predecessors
                return
            predecessors.append(member)

    def _advance_rotation(self, rank: int) -> None:
        if self._has_started or rank >= self.context.roster.member_count:
            return
        self._find_own_view(rank + 1)
        if self._view is not None and len(self._predecessors) <= rank:
            self._begin_audit()
        else:
            self.context.call_after_idle_ticks(TAKEOVER_TICKS, partial(self._advance_rotation, rank + 1))

    def _handle_candidate_timeout(self) -> None:
        if not self._has_started and not self._has_any_started():
            self._begin_audit()

    def _sign_statement(self, kind: str, *parts: object) -> bytes:
        return self.context.identity.sign(compute_auditor_statement(self.context.instance_id, kind, *parts))

    def _begin_audit(self) -> None:
        self._has_started = True
        if self._mixing_result is None:
            self._begin_fallback()
        else:
            self._collect_rows(self._mixing_result)

    def _collect_rows(self, total: FieldVector) -> None:
        self._positions = choose_traced_positions(self.context, self._mixing_result, total)
        self._candidate = self.publish_candidate(total, self._attempt, self._positions)
        self._missing_rows = {vertex: [] for vertex in np.flatnonzero(self._manifest.dealer_mask).tolist()}
        self._row_check_count, self._previous_missing_count = 0, len(self._missing_rows)
        self._row_collector.stop()
        self._row_collector = Collector(self.context)
        self._row_collector.start(self._check_row_progress, interval_ticks=ROW_CHECK_TICKS)
        for sender, report in self._reports.items():
            self._count_report(sender, report)

    def publish_candidate(
        self, vector: FieldVector, attempt: int, positions: tuple[int, ...] = ()
    ) -> CandidateCheck:
        assert self._view is not None
        context, masked_sum = self.context, encode_vector(vector)
        signature = self._sign_statement("candidate", self._view, attempt, masked_sum, positions)
        candidate = CandidateCheck(context.instance_id, context.layout, self._manifest, masked_sum)
        if self._manifest.schedule.is_clustered and attempt != DIRECT_ATTEMPT:
            fields = (self._view, attempt, candidate.digest, positions)
            self.publish_message(CandidateDigest(*fields, self._sign_statement("candidate digest", *fields)))
        self.publish_message(Candidate(self._view, attempt, masked_sum, positions, signature))
        self._rows = np.zeros((context.roster.member_count, ROW_LENGTH), dtype=np.uint32)
        return candidate

    def _handle_row_report(self, sender: int, report: RowReport) -> None:
        row_length, remainder = divmod(len(report.rows), ELEMENT_SIZE * len(self.context.neighbors))
        position_count = row_length - ROW_LENGTH
        if (
            len(report.candidate_digest) != DIGEST_SIZE
            or remainder
            or not 0 <= position_count <= MAX_TRACED_POSITIONS
        ):
            raise ProtocolViolationError("a row report has a field of the wrong size")
        self._reports[sender] = report
        self._count_report(sender, report)

    def _count_report(self, sender: int, report: RowReport) -> None:
        candidate, row_size = self._candidate, ELEMENT_SIZE * (ROW_LENGTH + len(self._positions))
        if (
            candidate is None
            or report.candidate_digest != candidate.digest
            or len(report.rows) != row_size * len(self.context.neighbors)
            or not self._row_collector.record_answer(sender)
        ):
            return
        for index, vertex in enumerate(self.context.roster.neighbors[sender]):
            reported_rows = self._missing_rows.get(vertex)
            if reported_rows is not None:
                row = report.rows[index * row_size : (index + 1) * row_size]
                reported_rows.append(row)
                if reported_rows.count(row) > FAULT_BOUND:
                    self._confirm_row(candidate, vertex, row)

    def _handle_value_reply(self, sender: int, reply: ValueReply) -> None:
        if self._fetcher is not None:
            self._fetcher.handle_reply(sender, reply, keeps_unsolicited=self._has_started)

    def _handle_group_sum(self, sender: int, message: GroupSum) -> None:
        if self._group_sums is not None:
            self._group_sums.handle_group_sum(sender, message)

    def _check_row_progress(self) -> None:
        """Fetch the values of the remaining rows, once reports stall on a few of them or are overdue."""
        candidate, missing_count = self._candidate, len(self._missing_rows)
        if candidate is None or self._fetcher is None:
            self._row_collector.stop()
            return
        self._row_check_count += 1
        are_few = missing_count <= MAX_FETCHED_ROW_SHARE * self.context.roster.member_count + FAULT_BOUND
        is_converging = FAULT_BOUND < missing_count <= self._previous_missing_count // 2
        self._previous_missing_count = missing_count
        if (are_few or self._row_check_count >= MAX_ROW_CHECKS) and not is_converging:
            self._row_collector.stop()
            positions = list(self._positions)
            self._row_fetch = self._fetcher.fetch_values(
                sorted(self._missing_rows),
                self._reports.__contains__,
                lambda vertex, value, _: self._confirm_row(
                    candidate,
                    vertex,
                    encode_vector(np.hstack((candidate.compute_row(value), value[positions]))),
                ),
                on_complete=lambda: None,
            )

    def _confirm_row(self, candidate: CandidateCheck, vertex: int, row: bytes) -> None:
        if candidate is not self._candidate or self._fetcher is None:
            return
        self._confirmed_rows[vertex] = row
        self._missing_rows.pop(vertex, None)
        if self._missing_rows:
            return
        self._candidate = None
        self._fetcher.cancel_fetch(self._row_fetch)
        rows, row_length = self._confirmed_rows, ROW_LENGTH + len(self._positions)
        table = np.zeros((len(self._rows), row_length), np.uint32)
        table[list(rows)] = decode_elements(b"".join(rows.values()), len(rows) * row_length).reshape(
            -1, row_length
        )
        self._rows[:] = table[:, :ROW_LENGTH]
        if candidate.is_sum_of(self._rows):
            self._on_wrong_result(self._positions, table[:, ROW_LENGTH:])
            self.publish_table(candidate, self._rows, self._attempt)
        elif self._group_sums is None:
            self._begin_fallback()
        elif self._attempt == DIRECT_ATTEMPT - 1 or not self._group_sums.replace_wrong_sums(
            candidate, self._rows, is_last_attempt=self._attempt == DIRECT_ATTEMPT - 2
        ):
            self._begin_direct_sum()

    def _begin_fallback(self) -> None:
        assert self._view is not None
        assert self._fetcher is not None
        element_count = np.count_nonzero(self._manifest.dealer_mask) * self.context.layout.length
        if element_count <= MAX_DIRECT_ELEMENT_COUNT or self._view >= PROMPT_VIEW_COUNT:
            self._begin_direct_sum()
            return
        self._group_sums = GroupSumCollector(
            self.context, self._manifest, self._fetcher, self._reports, self._audit_group_total
        )
        self._group_sums.start()

    def _audit_group_total(self, total: FieldVector) -> None:
        self._attempt += 1
        self._collect_rows(total)

    def _begin_direct_sum(self) -> None:
        assert self._view is not None
        assert self._fetcher is not None
        values: dict[int, FieldVector] = {}
        self.publish_message(DirectSumRequest(self._view, self._sign_statement("direct sum", self._view)))
        self._fetcher.fetch_values(
            np.flatnonzero(self._manifest.dealer_mask).tolist(),
            self._reports.__contains__,
            lambda vertex, value, _: values.__setitem__(vertex, value),
            partial(self._audit_direct_sum, values),
            is_already_requested=True,
        )

    def _audit_direct_sum(self, values: dict[int, FieldVector]) -> None:
        total = sum_vectors(list(values.values()))
        positions = choose_traced_positions(self.context, self._mixing_result, total)
        columns = np.zeros((self.context.roster.member_count, len(positions)), np.uint32)
        columns[list(values)] = [value[list(positions)] for value in values.values()]
        self._on_wrong_result(positions, columns)
        candidate = self.publish_candidate(total, DIRECT_ATTEMPT)
        for vertex, value in values.items():
            self._rows[vertex] = candidate.compute_row(value)
        self.publish_table(candidate, self._rows, DIRECT_ATTEMPT)

    def publish_table(self, candidate: CandidateCheck, rows: Rows, attempt: int) -> None:
        assert self._view is not None
        encoded_rows = encode_vector(rows.ravel())
        signature = self._sign_statement("table", self._view, attempt, encoded_rows)
        self.publish_message(Table(self._view, attempt, encoded_rows, signature))
        digests = (candidate.digest, compute_table_digest(encoded_rows))
        self.collector.collect_votes(
            compute_vote_digest(*digests), partial(self._handle_quorum, *digests), self._find_uncovered
        )

    def _find_uncovered(self, signers: MemberMask) -> list[int]:
        """Return the uncovered vertices, except those with too few live neighbors and cheap evidence.

        That holds for evidence that has arrived, and after reports for a few more vertices.
        """
        assert self._fetcher is not None
        roster = self.context.roster
        uncovered = self._manifest.dealer_mask & ~compute_coverage(roster, signers)
        is_live = signers.copy()
        is_live[list(self._reports)] = True
        uncoverable = uncovered & ~compute_coverage(roster, is_live)
        if len(self._reports) >= roster.quorum and np.count_nonzero(uncoverable) <= MAX_UNAWAITED_VERTICES:
            uncovered &= ~uncoverable
        supplied_vertices = list(self._fetcher.unsolicited_values)
        uncovered[supplied_vertices] &= ~uncoverable[supplied_vertices]
        vertices: list[int] = np.flatnonzero(uncovered).tolist()
        return vertices

    def _handle_quorum(self, candidate_digest: bytes, table_digest: bytes, quorum: QuorumCertificate) -> None:
        assert self._view is not None
        assert self._fetcher is not None
        view = self._view
        vertices = find_uncovered_vertices(self.context.roster, quorum, self._manifest.dealer_mask)
        if len(vertices) * self.context.layout.length > MAX_EVIDENCE_ELEMENT_COUNT:
            return  # The next auditor collects votes again.
        evidence: dict[int, bytes] = {}

        def publish_certificate() -> None:
            ordered_evidence = tuple(evidence[vertex] for vertex in vertices)
            certificate = AuditCertificate(view, candidate_digest, table_digest, quorum, ordered_evidence)
            for message in split_certificate(self.context.roster, self._manifest, certificate):
                self.publish_message(message)

        self._fetcher.fetch_values(
            vertices,
            self._reports.__contains__,
            lambda vertex, _, data: evidence.__setitem__(vertex, data),
            publish_certificate,
        )
