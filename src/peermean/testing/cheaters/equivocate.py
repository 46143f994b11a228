"""Contributes its submitted input, then sends each neighbor a different state inside the trim band.

Defense: as for `drift`.
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.testing.cheaters._states import BiasedMixing


class _Mixing(BiasedMixing):
    def choose_bias(self, peer: int, state: MixingState) -> int:
        neighbors = self.graph.neighbors[self.context.own_index]
        if state.vertex != self.context.own_index or peer not in neighbors:
            return 0
        return neighbors.index(peer) - len(neighbors) // 2


class _Instance(Instance):
    mixing_class = _Mixing


class CheatingEngine(Engine):
    instance_class = _Instance
