"""Contributes its submitted input, then uses another bias for each head and each receiver of a state.

Defense: as for `drift`.
"""

from peermean.protocol.engine.engine import Engine
from peermean.testing.cheaters._states import BiasContext, BiasedInstance, Role


class _Context(BiasContext):
    def choose_bias(self, role: Role, peer: int) -> int:
        return 1 + peer


class _Instance(BiasedInstance):
    context_class = _Context


class CheatingEngine(Engine):
    instance_class = _Instance
