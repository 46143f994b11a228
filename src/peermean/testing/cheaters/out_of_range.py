"""Shares costs far above the lanes' maximums, with a proof that is valid except for the digit test.

Defense: its accomplices sign, but the honest verifiers reject the range proof.
"""

from peermean.crypto.circuit import Witness
from peermean.protocol.components.session import AdmittedSession
from peermean.testing.cheaters._collusion import ForgingEntry
from peermean.testing.cheaters._engine import BaseCheater, OptimisticOwnerApi

LOWEST_DIGIT_ROW = 1
FORGED_DIGIT = 100_000_000


class OutOfRangeEntry(ForgingEntry):
    def forge_witness(self, session: AdmittedSession) -> Witness:
        witness = super().forge_witness(session)
        witness.blocks = [block.astype("uint32") for block in witness.blocks]
        witness.blocks[0][LOWEST_DIGIT_ROW] = FORGED_DIGIT
        return witness


class CheatingEngine(BaseCheater):
    entry_class = OutOfRangeEntry
    owner_class = OptimisticOwnerApi
