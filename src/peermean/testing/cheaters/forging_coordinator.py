"""As a coordinator, proposes a checkpoint that forgets or adds consumed sessions, or invents a refusal.

Defense: every voter derives the chain record from the previous checkpoint, and prepares no other.
"""

from msgspec.structs import replace

from peermean.protocol.chain.checkpoint import Checkpoint, SequenceRange
from peermean.protocol.chain.rules import decode_chain_record
from peermean.protocol.core.frames import encode
from peermean.protocol.engine.engine import Engine
from peermean.protocol.manifest.encoding import encode_manifest
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.agreement.subject import SlotAgreement
from peermean.testing.cheaters._leadership import create_generator, create_slot_class


class _Agreement(SlotAgreement):
    def encode_proposal(self, manifest: Manifest) -> bytes:
        completed = self.decode_value(super().encode_proposal(manifest))
        record = decode_chain_record(completed)
        forgeries = (
            replace(record, checkpoint=Checkpoint()),
            replace(record, checkpoint=Checkpoint((SequenceRange(0, 0, 1000),))),
            replace(record, refusals=tuple((item, "forged") for item in record.composition.session_ids)),
        )
        chain_record = encode(create_generator(self.context).choice(forgeries))
        return encode_manifest(
            Manifest(manifest.roster, replace(completed.columns, chain_record=chain_record))
        )


class CheatingEngine(Engine):
    slot_class = create_slot_class(_Agreement)
