"""Forces recomputations with states outside the trim band, and lies in every state that serves one.

Those are the states that it recomputes or forwards for a neighbor, and its own states for a non-neighbor.

Defense: the filter discards the first kind. For the second, blame names the source of a wrong state rather
than its vertex, and members then skip that source.
"""

import numpy as np

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.mixing_schedule import LIMB_COUNT
from peermean.protocol.phases.mixing.codec import encode_codes
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.testing.cheaters._states import BiasedMixing
from peermean.testing.cheaters.drift import BIAS


class _Mixing(BiasedMixing):
    def choose_bias(self, peer: int, state: MixingState) -> int:
        return BIAS

    def get_outgoing_state(self, peer: int, state: MixingState) -> MixingState | None:
        context = self.context
        if state.vertex != context.own_index or peer not in self.graph.neighbors[context.own_index]:
            return super().get_outgoing_state(peer, state)
        codes = np.full(LIMB_COUNT * context.layout.length, np.iinfo(np.int8).min, np.int8)
        return MixingState(state.vertex, state.round_index, encode_codes(codes))


class _Instance(Instance):
    mixing_class = _Mixing


class CheatingEngine(Engine):
    instance_class = _Instance
