"""As a coordinator, proposes a retry, although enough members took part.

Defense: a retry opens nothing and brings no refusal closer, and the next slot has another coordinator.
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.manifest.planning import create_retry
from peermean.protocol.phases.agreement.subject import SlotAgreement
from peermean.testing.cheaters._leadership import create_slot_class


class _Agreement(SlotAgreement):
    def encode_proposal(self, manifest: Manifest) -> bytes:
        return super().encode_proposal(create_retry(manifest.roster, self.context.own_index, entry_count=0))


class CheatingEngine(Engine):
    slot_class = create_slot_class(_Agreement)
