"""Contributes its submitted input, then adds a bias inside the trim band to its state in every round.

Defense: the audit rejects the mixed sum and adds the values directly. Blame finds the sender, and its
neighbors recompute its states in later sessions.
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.testing.cheaters._states import BiasedMixing

BIAS = 3


class DriftingMixing(BiasedMixing):
    def choose_bias(self, peer: int, state: MixingState) -> int:
        return BIAS if state.vertex == self.context.own_index else 0


class DriftInstance(Instance):
    mixing_class = DriftingMixing


class CheatingEngine(Engine):
    instance_class = DriftInstance
