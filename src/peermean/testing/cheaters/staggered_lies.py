"""Drifts in only one of its roles, and in another one in each slot.

Defense: as for `drift`. No check depends on what a member did before.
"""

from peermean.protocol.engine.engine import Engine
from peermean.testing.cheaters._states import BIAS, BiasContext, BiasedInstance, Role


class _Context(BiasContext):
    def choose_bias(self, role: Role, peer: int) -> int:
        return BIAS * (role is self.roles[(self.slot_number + self.own_index) % len(self.roles)])


class _Instance(BiasedInstance):
    context_class = _Context


class CheatingEngine(Engine):
    instance_class = _Instance
