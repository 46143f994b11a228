"""Drifts, and treats every head as failed: it requests its neighbors' values from all of their holders.

Defense: a bypass is a local decision that no other member adopts, and each request is answered once.
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.mixing_graph import MixingGraph
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.opening.messages import ShareRequest
from peermean.testing.cheaters._states import BiasedAudit, BiasedInstance


class _Audit(BiasedAudit):
    def start(self, manifest: Manifest, graph: MixingGraph) -> None:
        super().start(manifest, graph)
        for dealer in filter(manifest.get_dealing_digests, self.context.neighbors):
            self.context.multicast(manifest.roster.neighbors[dealer], ShareRequest(dealer, True))


class _Instance(BiasedInstance):
    audit_class = _Audit


class CheatingEngine(Engine):
    instance_class = _Instance
