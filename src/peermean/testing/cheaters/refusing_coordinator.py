"""As a coordinator, proposes to end the instance without a result, although enough members took part.

Defense: members vote for a refusal only after `FIRST_REFUSAL_VIEW` coordinators have failed.
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.manifest.encoding import encode_manifest
from peermean.protocol.manifest.model import Manifest, ManifestColumns, Refusal
from peermean.protocol.phases.agreement.phase import ManifestAgreement


class _Agreement(ManifestAgreement):
    def encode_proposal(self, manifest: Manifest, view: int) -> bytes | None:
        refusal = Refusal(entry_count=0)
        return encode_manifest(Manifest(manifest.roster, ManifestColumns(self.context.own_index, refusal)))


class _Instance(Instance):
    agreement_class = _Agreement


class CheatingEngine(Engine):
    instance_class = _Instance
