"""Contributes its submitted input, then adds a small bias to every vector that it attests, claims or mixes.

Defense: the audit rejects its attestations and claims, and the filter discards its copy of each state.
"""

from peermean.protocol.engine.engine import Engine
from peermean.testing.cheaters._states import BiasedInstance


class CheatingEngine(Engine):
    instance_class = BiasedInstance
