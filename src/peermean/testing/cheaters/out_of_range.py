"""Contributes costs far above the lanes' maximums, with a proof that is valid except for the digit test.

Defense: its accomplices sign, but the honest neighbors reject the range proof and sign complaints.
"""

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.range_proof import Prover
from peermean.protocol.dealing.items import SEED_SIZE
from peermean.protocol.engine.engine import Engine
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.statistics.submission import Submission
from peermean.testing.cheaters._collusion import ColludingContribution, ColludingInstance
from peermean.testing.cheaters.max_input import MaxInputInstance

LOWEST_DIGIT_ROW = 1
FORGED_DIGIT = 100_000_000


class ForgingDealer(Dealer):
    def forge_witness(self, witness: Witness) -> None:
        witness.blocks[0][LOWEST_DIGIT_ROW] = FORGED_DIGIT

    def create_prover(self, circuit: Circuit, submission: Submission | None) -> Prover:
        witness = self.context.layout.build_witness(submission, self.context.generate_random_bytes(SEED_SIZE))
        self.forge_witness(witness)
        return Prover(circuit, witness, self.context.generate_random_bytes(SEED_SIZE))


class _Contribution(ColludingContribution):
    dealer_class = ForgingDealer


class _Instance(ColludingInstance, MaxInputInstance):
    contribution_class = _Contribution


class CheatingEngine(Engine):
    instance_class = _Instance
