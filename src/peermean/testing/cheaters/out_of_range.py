"""Contributes costs far above the lanes' maximums, with a proof that is valid except for the digit test.

Defense: its accomplices sign, but the honest neighbors reject the range proof and sign complaints.
"""

from peermean.crypto.circuit import Witness
from peermean.protocol.engine.engine import Engine
from peermean.statistics.submission import Submission
from peermean.testing.cheaters._collusion import ColludingContribution, ColludingInstance
from peermean.testing.cheaters.max_input import MaxInputDealer, MaxInputInstance

LOWEST_DIGIT_ROW = 1
FORGED_DIGIT = 100_000_000


class ForgingDealer(MaxInputDealer):
    def forge_witness(self, witness: Witness) -> None:
        witness.blocks[0][LOWEST_DIGIT_ROW] = FORGED_DIGIT

    def build_witness(self, session_index: int, submission: Submission) -> Witness:
        witness = super().build_witness(session_index, submission)
        witness.blocks = [block.astype("uint32") for block in witness.blocks]
        self.forge_witness(witness)
        return witness


class _Contribution(ColludingContribution):
    dealer_class = ForgingDealer


class _Instance(ColludingInstance, MaxInputInstance):
    contribution_class = _Contribution


class CheatingEngine(Engine):
    instance_class = _Instance
