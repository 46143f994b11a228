"""Contributes the maximum cost on lanes that it does not claim, to raise their sums but not their counts.

Defense: the range proof requires every digit to be zero where the presence bit is.
"""

from peermean.crypto.circuit import Witness
from peermean.protocol.engine.engine import Engine
from peermean.testing.cheaters._collusion import ColludingContribution, ColludingInstance
from peermean.testing.cheaters.max_input import MaxInputInstance
from peermean.testing.cheaters.out_of_range import ForgingDealer

PRESENCE_ROW = 0


class _Dealer(ForgingDealer):
    def forge_witness(self, witness: Witness) -> None:
        witness.blocks[0][PRESENCE_ROW] = 0


class _Contribution(ColludingContribution):
    dealer_class = _Dealer


class _Instance(ColludingInstance, MaxInputInstance):
    contribution_class = _Contribution


class CheatingEngine(Engine):
    instance_class = _Instance
