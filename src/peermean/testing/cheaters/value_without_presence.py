"""Contributes the maximum cost on lanes that it does not claim, to raise their sums but not their counts.

Defense: the range proof of an exact session requires every digit to be zero where the presence bit is.
A protected session lets any member omit itself from the count, and bounds the value by the band.
"""

import numpy as np

from peermean.crypto.circuit import Witness
from peermean.protocol.engine.engine import Engine
from peermean.statistics.protected.band_layout import BandLayout
from peermean.statistics.protected.packing import Levels
from peermean.statistics.protected.search_layout import SearchLayout
from peermean.statistics.submission import Submission
from peermean.testing.cheaters._collusion import ColludingContribution, ColludingInstance
from peermean.testing.cheaters.max_input import MaxInputInstance
from peermean.testing.cheaters.out_of_range import ForgingDealer

PRESENCE_ROW = 0


def create_unclaimed_levels(layout: BandLayout | SearchLayout) -> Levels:
    """Return the largest cost, with no count and no weight."""
    levels = layout.create_extreme_levels()
    values = {name: row * ("cost" in name) for name, row in levels.values.items()}
    return Levels(np.zeros_like(levels.flags), values)


class _Dealer(ForgingDealer):
    def build_witness(self, session_index: int, submission: Submission) -> Witness:
        layout = self.context.layout.layouts[session_index]
        if isinstance(layout, BandLayout | SearchLayout):
            return layout.vector.build_witness(create_unclaimed_levels(layout))
        return super().build_witness(session_index, submission)

    def forge_witness(self, witness: Witness) -> None:
        witness.blocks[0][PRESENCE_ROW] = 0


class _Contribution(ColludingContribution):
    dealer_class = _Dealer


class _Instance(ColludingInstance, MaxInputInstance):
    contribution_class = _Contribution


class CheatingEngine(Engine):
    instance_class = _Instance
