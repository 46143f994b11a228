"""Changes one element of one vector by one, in the latest of its roles.

Defense: as for `drift`.
"""

from peermean.protocol.engine.engine import Engine
from peermean.testing.cheaters._states import BiasContext, BiasedInstance, Role


class _Context(BiasContext):
    biased_positions = slice(0, 1)
    _has_lied = False

    def choose_bias(self, role: Role, peer: int) -> int:
        is_lie = role is self.roles[-1] and not self._has_lied
        self._has_lied |= is_lie
        return int(is_lie)


class _Instance(BiasedInstance):
    context_class = _Context


class CheatingEngine(Engine):
    instance_class = _Instance
