"""Adds the audited claims by Laplacian consensus, once per stage of the lane opening.

Stage 0 adds the cluster sums and the lane masks on the counts. From the totals so far, each replica selects
the groups of the next stage, and sends them to the issuers and holders at its vertex. A later stage adds only
the three lane masks, and a block without input sends nothing. When no group is left, the replicas send the
totals to the members of their vertex.

Every state passes the filter, and every claim the audit, before it is added, so an honest member holds only
true sums. A member that cannot get a state computes it as a replica would. That descends, if necessary, to
the self-proving seeds and differences, so no particular head, issuer or replica is needed.
"""

from collections.abc import Callable, Iterable
from functools import partial

import numpy as np

from peermean.crypto.field import ELEMENT_SIZE, FieldVector, add_vectors, encode_vector
from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.quorum import decode_bitmap, encode_bitmap
from peermean.protocol.core.step import Callback, Context, Message, ProtocolViolationError
from peermean.protocol.core.terms import Term
from peermean.protocol.dealing.items import decode_peer_vector
from peermean.protocol.dealing.lane_masks import GroupMask
from peermean.protocol.manifest.mixing_graph import MixingGraph, get_mixing_graph, list_standing_peers
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.lane_opening.phase import LaneOpening
from peermean.protocol.phases.mixing.messages import (
    MESSAGE_TYPES,
    TOTALS_STAGE,
    MixingState,
    StateDigest,
    StateKey,
    StateRequest,
)
from peermean.protocol.phases.mixing.state_filter import StateFilter, hash_state
from peermean.protocol.phases.opening.summing_step import SummingStep
from peermean.statistics.plan import PassTotals

MAX_SOURCE_VERTICES = 3
MAX_REDUNDANT_BYTES = 2**15
"""F + 1 replicas send a state up to this size, which costs less than waiting for a failed one."""


class Mixing(SummingStep):
    """Start it after `audit` and `lanes`. It calls `on_totals` once."""

    message_types = MESSAGE_TYPES

    def __init__(
        self, context: Context, audit: Audit, lanes: LaneOpening, on_totals: Callable[[PassTotals], None]
    ) -> None:
        super().__init__(context)
        self.own_vertices: list[int] = []
        self._audit = audit
        self._lanes = lanes
        self._on_totals = on_totals
        self._heads: list[int] = []
        self._filters: dict[StateKey, StateFilter] = {}
        self._replies: dict[StateRequest, Message] = {}
        self._computed_keys: set[StateKey] = set()
        self._has_totals = False

    def open_links(self, manifest: Manifest) -> None:
        """Probe the replicas of vertices that the proposed `manifest` moves, which connects to them."""
        roster, own_index = self.context.roster, self.context.own_index
        partners = get_mixing_graph(manifest).list_partners(own_index)
        for peer in sorted(partners.difference(list_standing_peers(roster, own_index))):
            self.context.is_suspected(peer)

    def start(self, manifest: Manifest, graph: MixingGraph) -> None:
        super().start(manifest, graph)
        context, layout = self.context, self.context.layout
        self.own_vertices = graph.list_vertices(context.own_index)
        self._heads = np.unique(graph.heads[manifest.vertex_mask]).tolist()
        self._lanes.add_stage(layout.select_count_groups(manifest.get_opened_sessions(layout.session_count)))
        if self.own_vertices:
            self._compute_totals()
        else:
            self._receive_state(self._get_final_key(TOTALS_STAGE), self._handle_totals, self._compute_totals)
            if context.own_index in self._lanes.list_participants():
                self._receive_groups(0)

    def stop(self) -> None:
        """Free the states once the result is stored. The totals stay, for members whose sender has failed."""
        self._replies = {
            item: reply for item, reply in self._replies.items() if item.key.stage == TOTALS_STAGE
        }
        self.context.withdraw(MixingState)
        for state_filter in self._filters.values():
            state_filter.stop()

    def send_state(self, key: StateKey, payload: bytes, receivers: Iterable[tuple[int, int]]) -> None:
        """Send a state to `receivers`, each with the own vertex from which it expects it."""
        context, pairs = self.context, list(receivers)
        digest = self._replies[StateRequest(key, False)] = StateDigest(key, hash_state(payload))
        state = self._replies[StateRequest(key, True)] = MixingState(key, payload)
        context.multicast(sorted({peer for _, peer in pairs}), digest)
        sender_count = FAULT_BOUND + 1 if len(payload) <= MAX_REDUNDANT_BYTES else 1
        peers = {
            peer
            for vertex, peer in pairs
            if context.own_index in self.graph.list_senders(vertex, peer)[:sender_count]
        }
        context.multicast(sorted(peers), state)
        self.replay_messages()

    def handle_message(self, sender: int, message: Message) -> bool:
        match message:
            case StateRequest() if message in self._replies:
                if self.admit_request(sender, message):
                    self.context.send(sender, self._replies[message])
            case StateDigest(key) | MixingState(key) if key in self._filters:
                self._filters[key].add_message(sender, message)
            case StateDigest() | MixingState() if not self.graph.list_vertices(sender):
                raise ProtocolViolationError(f"member {sender} sent a mixing state but is no replica")
            case _:
                return False
        return True

    def handle_peer_change(self) -> None:
        for state_filter in list(self._filters.values()):
            state_filter.check_progress()

    def _get_final_key(self, stage: int) -> StateKey:
        return StateKey(stage, self.graph.round_count, 0)

    def _is_in_block(self, vertex: int, key: StateKey) -> bool:
        return vertex // self.graph.strides[key.round_count] == key.block

    def _list_own_vertices(self, key: StateKey) -> list[int]:
        return [vertex for vertex in self.own_vertices if self._is_in_block(vertex, key)]

    def _select_members(self, members: Iterable[int], key: StateKey) -> list[int]:
        """Return those of `members` whose home vertex is in the block of `key`."""
        indexes = np.fromiter(members, np.intp)
        blocks = self.graph.home_vertices[indexes] // self.graph.strides[key.round_count]
        selected: list[int] = indexes[blocks == key.block].tolist()
        return selected

    def _list_sources(self, key: StateKey) -> tuple[list[int], list[int]]:
        """Return the heads and the lane-mask issuers whose claims the state of `key` adds."""
        heads = self._select_members(self._heads, key) if key.stage == 0 else []
        return heads, self._select_members(self.manifest.lane_mask_issuers, key)

    def _compute_totals(self) -> None:
        self._compute_state(self._get_final_key(0), Term(partial(self._finish_stage, 0)))

    def _compute_state(self, key: StateKey, term: Term) -> None:
        """Resolve `term` by one Laplacian step on the states before it, or by the claims of one vertex."""
        if key in self._computed_keys or not term.is_needed:
            return
        self._computed_keys.add(key)
        if key.round_count == 0:
            self._receive_claims(key, term)
            return
        strides, round_index = self.graph.strides, key.round_count - 1
        radix = strides[key.round_count] // strides[round_index]
        line = (StateKey(key.stage, round_index, radix * key.block + digit) for digit in range(radix))
        keys = [other for other in line if any(self._list_sources(other))]
        for other, part in zip(keys, term.create_parts(len(keys)), strict=True):
            if self._list_own_vertices(other):
                self._compute_state(other, Term(partial(self._finish_round, other, part)))
            else:
                on_state = partial(self._handle_state, part)
                recompute = partial(self._compute_state, other, part)
                self._receive_state(other, on_state, recompute, *self._list_own_vertices(key)[:1])

    def _receive_claims(self, key: StateKey, term: Term) -> None:
        heads, issuers = self._list_sources(key)
        parts = term.create_parts(len(heads) + len(issuers))
        receivers = [self._audit.create_cluster_receiver(head, parts.pop()) for head in heads]
        for issuer, part in zip(issuers, parts, strict=True):
            mask_term = Term(partial(self._expand_count_mask, part), part) if key.stage == 0 else part
            receivers.append(self._lanes.create_mask_receiver(key.stage, issuer, mask_term))
        self._audit.receive_claims(receivers, needs_requests=key.block not in self.own_vertices)

    def _expand_count_mask(self, term: Term, mask: FieldVector) -> None:
        vector = np.zeros(self.context.layout.length, np.uint32)
        vector[self._lanes.stages[0].positions] = mask
        term.set_value(vector)

    def _receive_state(
        self,
        key: StateKey,
        on_state: Callable[[bytes], None],
        on_failure: Callback,
        adjacent_vertex: int | None = None,
    ) -> None:
        """Start a filter. Results arrive unasked, and states do at the replicas of `adjacent_vertex`."""
        graph, block_size = self.graph, self.graph.strides[key.round_count]
        first = (
            int(graph.home_vertices[self.context.own_index]) if adjacent_vertex is None else adjacent_vertex
        )
        offsets = range(first, first + min(block_size, MAX_SOURCE_VERTICES))
        vertices = [key.block * block_size + offset % block_size for offset in offsets]
        state_filter = self._filters[key] = StateFilter(self, key, vertices, on_state, on_failure)
        state_filter.start(needs_requests=adjacent_vertex is None and key.round_count < graph.round_count)
        self.replay_messages()

    def _handle_state(self, term: Term, payload: bytes) -> None:
        term.set_value(decode_peer_vector(payload, len(payload) // ELEMENT_SIZE))

    def _finish_round(self, key: StateKey, term: Term, state: FieldVector) -> None:
        graph = self.graph
        block_replicas = set().union(
            *(replicas for vertex, replicas in enumerate(graph.replicas) if self._is_in_block(vertex, key))
        )
        receivers = (
            (vertex, peer)
            for vertex in self._list_own_vertices(key)
            for other in graph.list_adjacent_vertices(vertex, key.round_count)
            for peer in graph.replicas[other]
            if peer not in block_replicas
        )
        self.send_state(key, encode_vector(state), receivers)
        term.set_value(state)

    def _finish_stage(self, stage: int, total: FieldVector) -> None:
        """Continue with `total`, from which the lane masks of the stages up to `stage` are removed."""
        lanes = self._lanes
        opened_groups = np.logical_or.reduce([item.groups for item in lanes.stages[: stage + 1]])
        groups = self.context.layout.select_groups(total, opened_groups) & ~opened_groups
        self._send_result(stage, encode_bitmap(groups), lanes.list_participants())
        if not groups.any():
            payload = encode_vector(total) + encode_bitmap(opened_groups)
            self._send_result(TOTALS_STAGE, payload, range(self.context.roster.member_count))
            self._handle_totals(payload)
            return
        self._add_stage(stage + 1, groups)

        def add_masks(mask_sum: FieldVector) -> None:
            # The issuers subtracted their masks.
            positions, next_total = lanes.stages[stage + 1].positions, total.copy()
            next_total[positions] = add_vectors(total.take(positions), mask_sum)
            self._finish_stage(stage + 1, next_total)

        self._compute_state(self._get_final_key(stage + 1), Term(add_masks))

    def _send_result(self, stage: int, payload: bytes, members: Iterable[int]) -> None:
        peers = set(members).difference(*self.graph.replicas)
        receivers = (
            (vertex, peer)
            for vertex in self.own_vertices
            for peer in self._select_members(peers, StateKey(stage, 0, vertex))
        )
        self.send_state(self._get_final_key(stage), payload, receivers)

    def _receive_groups(self, stage: int) -> None:
        """Await the groups that follow `stage`."""

        def handle_groups(payload: bytes) -> None:
            if (groups := decode_bitmap(payload, self.context.layout.group_count)).any():
                self._add_stage(stage + 1, groups)
                self._receive_groups(stage + 1)

        self._receive_state(self._get_final_key(stage), handle_groups, self._compute_totals)

    def _add_stage(self, stage: int, groups: GroupMask) -> None:
        """A member may both receive and compute the groups."""
        if stage == len(self._lanes.stages):
            self._lanes.add_stage(groups)

    def _handle_totals(self, payload: bytes) -> None:
        if self._has_totals:
            return
        self._has_totals = True
        layout, size = self.context.layout, ELEMENT_SIZE * self.context.layout.length
        totals = PassTotals(
            decode_peer_vector(payload[:size], layout.length),
            decode_bitmap(payload[size:], layout.group_count),
        )
        self.context.call_soon(partial(self._on_totals, totals))
