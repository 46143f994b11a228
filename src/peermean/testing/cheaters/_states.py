"""Cheaters that add a bias to the vectors that they attest, claim or mix."""

from collections import defaultdict
from collections.abc import Iterable
from enum import Enum, auto
from typing import cast

import numpy as np

from peermean.crypto.field import ELEMENT_SIZE, FieldVector, add_vectors, decode_vector, encode_vector
from peermean.protocol.core.quorum import encode_bitmap
from peermean.protocol.core.step import Context
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.audit.phase import Audit
from peermean.protocol.phases.audit.transfer import ClaimSender
from peermean.protocol.phases.lane_opening.phase import LaneOpening
from peermean.protocol.phases.mixing.messages import TOTALS_STAGE, StateKey
from peermean.protocol.phases.mixing.phase import Mixing

BIAS = 3


class Role(Enum):
    HOLDER = auto()
    SOURCE = auto()
    """A head or a lane-mask issuer."""
    REPLICA = auto()


class BiasContext(InstanceContext):
    biased_positions = slice(None)
    roles: list[Role]
    """Those that the manifest gives this member."""

    def choose_bias(self, role: Role, peer: int) -> int:
        return BIAS

    def add_bias(self, vector: FieldVector, bias: int) -> FieldVector:
        offsets = np.zeros_like(vector)
        offsets[self.biased_positions] = bias
        return add_vectors(vector, offsets)


def _apply_bias(context: Context, role: Role, peer: int, vector: FieldVector) -> FieldVector:
    context = cast(BiasContext, context)
    return context.add_bias(vector, context.choose_bias(role, peer))


class BiasedAudit(Audit):
    def start(self, manifest: Manifest, graph: MixingGraph) -> None:
        own_index = self.context.own_index
        is_source = own_index in (*graph.heads[manifest.vertex_mask], *manifest.lane_mask_issuers)
        is_replica = bool(graph.list_vertices(own_index))
        has_other_head = bool((graph.heads[[own_index, *self.context.neighbors]] != own_index).any())
        roles = [*[Role.HOLDER] * has_other_head, *[Role.SOURCE] * is_source, *[Role.REPLICA] * is_replica]
        cast(BiasContext, self.context).roles = roles
        super().start(manifest, graph)

    def send_cluster_sum(
        self, sender: ClaimSender, total: FieldVector, values: dict[int, FieldVector]
    ) -> None:
        super().send_cluster_sum(sender, _apply_bias(self.context, Role.SOURCE, 0, total), values)

    def attest_value(self, head: int, challenge_seed: bytes, dealer: int, value: FieldVector) -> None:
        value = _apply_bias(self.context, Role.HOLDER, head, value)
        super().attest_value(head, challenge_seed, dealer, value)


class _LaneOpening(LaneOpening):
    def send_mask(self, sender: ClaimSender, mask: FieldVector, blocks: list[FieldVector]) -> None:
        super().send_mask(sender, _apply_bias(self.context, Role.SOURCE, 0, mask), blocks)


class _Mixing(Mixing):
    def send_state(self, key: StateKey, payload: bytes, receivers: Iterable[tuple[int, int]]) -> None:
        groups = defaultdict(list)
        for vertex, peer in receivers:
            groups[cast(BiasContext, self.context).choose_bias(Role.REPLICA, peer)].append((vertex, peer))
        for bias, group in groups.items():
            super().send_state(key, self._falsify_state(key, payload, bias) if bias else payload, group)

    def _falsify_state(self, key: StateKey, payload: bytes, bias: int) -> bytes:
        """A false selection asks for every group, also those of withheld lanes."""
        context = cast(BiasContext, self.context)
        if key.round_count == self.graph.round_count and key.stage != TOTALS_STAGE:
            return encode_bitmap(np.ones(context.layout.group_count, np.bool_))
        size = min(len(payload), ELEMENT_SIZE * context.layout.length)
        vector = decode_vector(payload[:size], size // ELEMENT_SIZE)
        return encode_vector(context.add_bias(vector, bias)) + payload[size:]


class BiasedInstance(Instance):
    context_class = BiasContext
    audit_class = BiasedAudit
    lane_opening_class = _LaneOpening
    mixing_class = _Mixing
