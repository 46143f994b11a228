"""As a coordinator, proposes to refuse the session although enough members took part.

Defense: members vote for a refusal only after `FIRST_REFUSAL_VIEW` coordinators have failed.
"""

from peermean.protocol.agreement import ManifestAgreement
from peermean.protocol.engine import Engine
from peermean.protocol.manifest import Manifest, ManifestColumns, Refusal, RefusalCause
from peermean.protocol.manifest_encoding import encode_manifest
from peermean.protocol.session import Session


class _Agreement(ManifestAgreement):
    def encode_proposal(self, manifest: Manifest, view: int) -> bytes | None:
        refusal = Refusal(RefusalCause.TOO_MANY_ABSENT, entry_count=0, input_count=0)
        return encode_manifest(Manifest(manifest.roster, ManifestColumns(self.context.own_index, refusal)))


class _Session(Session):
    agreement_class = _Agreement


class CheatingEngine(Engine):
    session_class = _Session
