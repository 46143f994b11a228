"""Changes one code of one round's state by the smallest step, for one neighbor.

Defense: as for `drift`. Blame has a single accuser, so both ends of that link are distrusted.
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.testing.cheaters._states import BiasedMixing


class _Mixing(BiasedMixing):
    biased_positions = slice(0, 1)

    def choose_bias(self, peer: int, state: MixingState) -> int:
        context = self.context
        choice = int.from_bytes(context.instance_id[:4]) + context.own_index
        neighbors = self.graph.neighbors[context.own_index]
        victim = neighbors[choice % len(neighbors)]
        # A lie in the last rounds is too small to change the rounded sum.
        round_index = 1 + choice % (self.manifest.schedule.round_count // 2)
        return int((state.vertex, state.round_index, peer) == (context.own_index, round_index, victim))


class _Instance(Instance):
    mixing_class = _Mixing


class CheatingEngine(Engine):
    instance_class = _Instance
