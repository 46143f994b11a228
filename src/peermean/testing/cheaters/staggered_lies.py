"""Each cheater starts to drift in another round, so the errors of the earlier ones excuse the later ones.

Defense: as for `drift`. Every fallback exposes at least the earliest liar that is still trusted.
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.testing.cheaters.drift import DriftingMixing


class _Mixing(DriftingMixing):
    def choose_bias(self, peer: int, state: MixingState) -> int:
        first_round = 1 + self.context.own_index % (2 * self.manifest.schedule.round_count // 3)
        return super().choose_bias(peer, state) if state.round_index >= first_round else 0


class _Instance(Instance):
    mixing_class = _Mixing


class CheatingEngine(Engine):
    instance_class = _Instance
