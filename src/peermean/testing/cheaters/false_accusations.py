"""Drifts, and excuses itself by accusing honest neighbors of a wrong state in an earlier round.

As an auditor, it names as many other members as a verdict allows.

Defense: both parties to an unproven dispute are distrusted, and distrust only costs traffic.
"""

from peermean.crypto.field import FieldVector
from peermean.protocol.engine.engine import Engine
from peermean.protocol.liveness.failure_rules import get_distrust_limit
from peermean.protocol.phases.blame.messages import StateOrigin
from peermean.protocol.phases.blame.phase import Blame
from peermean.testing.cheaters._collusion import ColludingInstance, get_accomplices
from peermean.testing.cheaters.drift import DriftInstance


class _Blame(Blame):
    def find_wrong_states(self, positions: list[int], columns: FieldVector) -> list[StateOrigin]:
        accomplices = get_accomplices(self.context)
        neighbors = self._mixing.graph.neighbors[self.context.own_index]
        return [StateOrigin(0, peer, peer) for peer in neighbors if peer not in accomplices]

    def choose_suspects(self) -> list[int]:
        context = self.context
        spared = {context.own_index, *get_accomplices(context), *super().choose_suspects()}
        others = [member for member in range(context.roster.member_count) if member not in spared]
        return others[: get_distrust_limit(context)]


class _Instance(ColludingInstance, DriftInstance):
    blame_class = _Blame


class CheatingEngine(Engine):
    instance_class = _Instance
