"""Shares the maximum cost on lanes that it does not claim, to raise their sums but not their counts.

Defense: the range proof requires every digit to be zero where the presence bit is.
"""

from peermean.crypto.circuit import Witness
from peermean.protocol.components.session import AdmittedSession
from peermean.testing.cheaters._collusion import ForgingEntry
from peermean.testing.cheaters._engine import BaseCheater, OptimisticOwnerApi

PRESENCE_ROW = 0


class _Entry(ForgingEntry):
    def forge_witness(self, session: AdmittedSession) -> Witness:
        witness = super().forge_witness(session)
        witness.blocks[0][PRESENCE_ROW] = 0
        return witness


class CheatingEngine(BaseCheater):
    entry_class = _Entry
    owner_class = OptimisticOwnerApi
