"""The sum without mixing, spread over about sqrt(n) aggregators so that nobody receives n vectors.

The auditor splits the dealers into groups, and picks one aggregator per group at random. An aggregator
fetches and verifies the group's values, and returns their sum. The total is audited like any candidate. If it
is wrong, the rows of that audit show which group sums are, because its challenge was derived after they were
sent. Those groups get new aggregators and the others keep their sums, so each attempt leaves only the
cheaters' share of the groups, whatever they do. The auditor adds the last groups itself.
"""

import math
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from peermean.crypto.field import FieldVector, encode_vector, sum_vectors
from peermean.membership.roster import Roster
from peermean.protocol.core.quorum import decode_bitmap, encode_bitmap
from peermean.protocol.core.step import Context, ProtocolViolationError
from peermean.protocol.core.timeouts import GROUP_SUM_TIMEOUT_TICKS
from peermean.protocol.liveness.failure_rules import SOURCE_RULE
from peermean.protocol.manifest.mixing_graph import PROMPT_VIEW_COUNT
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.checks import CandidateCheck, Rows, decode_elements, get_auditor
from peermean.protocol.phases.audit.messages import GroupSum, GroupSumRequest
from peermean.protocol.phases.opening.value_fetcher import ValueFetcher

MAX_AGGREGATORS_PER_GROUP = 4
"""After that many were late or wrong, the auditor adds the group itself."""


def get_group_size(roster: Roster) -> int:
    return math.isqrt(roster.member_count) + 1


@dataclass
class _Group:
    vertices: tuple[int, ...]
    total: FieldVector | None = None
    aggregator: int | None = None
    """The latest one. Replies of earlier ones count too."""
    assignment_count: int = 0
    pending_aggregators: set[int] = field(default_factory=set)


class GroupSumCollector:
    """The auditor's side. Calls `on_total` whenever every group has a sum."""

    def __init__(
        self,
        context: Context,
        manifest: Manifest,
        fetcher: ValueFetcher,
        responsive_members: Collection[int],
        on_total: Callable[[FieldVector], None],
    ) -> None:
        self._context = context
        self._fetcher = fetcher
        self._on_total = on_total
        dealers, size = np.flatnonzero(manifest.dealer_mask).tolist(), get_group_size(context.roster)
        self._groups = [
            _Group(tuple(dealers[start : start + size])) for start in range(0, len(dealers), size)
        ]
        self._is_responsive = np.isin(np.arange(context.roster.member_count), list(responsive_members))
        generator = np.random.default_rng(int.from_bytes(context.generate_random_bytes(16)))
        self._unused_aggregators = [
            member
            for member in sorted(generator.permutation(dealers).tolist(), key=self._is_responsive.item)
            if member != context.own_index and not SOURCE_RULE.is_remembered(context.memory, member)
        ]
        """The best one is last."""

    def start(self) -> None:
        for group in self._groups:
            self._assign_group(group)

    def stop(self) -> None:
        for group in self._groups:
            group.aggregator = None
        self._groups = []

    def replace_wrong_sums(self, candidate: CandidateCheck, rows: Rows, is_last_attempt: bool) -> bool:
        """Request each sum again that contradicts `rows`. Return whether there was one."""
        wrong_groups = [
            group
            for group in self._groups
            if group.total is not None
            and not np.array_equal(
                candidate.compute_row(group.total), sum_vectors(rows[list(group.vertices)])
            )
        ]
        for group in wrong_groups:
            group.total = None
            if is_last_attempt or len(wrong_groups) == 1:
                group.assignment_count = MAX_AGGREGATORS_PER_GROUP
        for group in wrong_groups:
            self._assign_group(group)
        return bool(wrong_groups)

    def handle_group_sum(self, sender: int, message: GroupSum) -> None:
        for group in self._groups:
            if sender in group.pending_aggregators:
                self._record_sum(group, decode_elements(message.total, self._context.layout.length))

    def replace_down_aggregators(self) -> None:
        for group in self._groups:
            if group.aggregator is not None and self._context.is_down(group.aggregator):
                self._assign_group(group)

    def _assign_group(self, group: _Group) -> None:
        context = self._context
        if group.assignment_count >= MAX_AGGREGATORS_PER_GROUP or not self._unused_aggregators:
            group.aggregator = None
            group.pending_aggregators.clear()
            self._fetcher.fetch_sum(
                group.vertices, self._is_responsive.item, partial(self._record_sum, group)
            )
            return
        aggregator = group.aggregator = self._unused_aggregators.pop()
        group.assignment_count += 1
        group.pending_aggregators.add(aggregator)
        context.send(aggregator, GroupSumRequest(group.vertices, encode_bitmap(self._is_responsive)))
        context.call_after_ticks(GROUP_SUM_TIMEOUT_TICKS, partial(self._handle_timeout, group, aggregator))

    def _handle_timeout(self, group: _Group, aggregator: int) -> None:
        if group.aggregator == aggregator:
            self._assign_group(group)

    def _record_sum(self, group: _Group, total: FieldVector) -> None:
        group.total, group.aggregator = total, None
        group.pending_aggregators.clear()
        totals = [other.total for other in self._groups if other.total is not None]
        if totals and len(totals) == len(self._groups):
            self._on_total(sum_vectors(totals))


class Aggregator:
    """Every member's side. It adds one group for each of the first auditors."""

    def __init__(self, context: Context, manifest: Manifest, fetcher: ValueFetcher) -> None:
        self._context = context
        self._manifest = manifest
        self._fetcher = fetcher
        self._served_auditors: set[int] = set()

    def handle_request(self, sender: int, request: GroupSumRequest) -> None:
        context, member_count = self._context, self._context.roster.member_count
        if all(get_auditor(context, view) != sender for view in range(PROMPT_VIEW_COUNT)):
            raise ProtocolViolationError(f"group sum request from member {sender}, who is not an auditor")
        if len(request.vertices) > get_group_size(context.roster) or not all(
            0 <= vertex < member_count and self._manifest.dealer_mask[vertex] for vertex in request.vertices
        ):
            raise ProtocolViolationError("group sum request with too many or unknown vertices")
        is_responsive = decode_bitmap(request.responsive_members, member_count)
        if sender not in self._served_auditors:
            self._served_auditors.add(sender)
            self._fetcher.fetch_sum(request.vertices, is_responsive.item, partial(self.send_sum, sender))

    def send_sum(self, auditor: int, total: FieldVector) -> None:
        self._context.send(auditor, GroupSum(encode_vector(total)))
