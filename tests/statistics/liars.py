"""Strategies of a member who sends any levels that it can prove, on every lane."""

import itertools
from dataclasses import dataclass, replace

import numpy as np

from peermean.statistics.protected.packing import Levels
from peermean.testing.topic import Topic
from tests.statistics.markets import SESSIONS


def claim_maximum(layout):
    """The strategy `max-input`."""
    return layout.create_extreme_witness()


@dataclass(frozen=True)
class BandLiar:
    """Pushes every statistic in `direction`, which is 1 or -1.

    A liar that is not counted adds to the sums without adding to their divisors. Claiming to be outside the
    band tries to widen it, and claiming the largest weight raises the cap.
    """

    direction: int
    is_counted: bool = False
    is_outside: bool = False
    has_weight: bool = False

    def __call__(self, layout):
        lane_count, values = layout.group_count, {}
        for name, summand in layout.vector.summands.items():
            is_largest = self.direction > 0
            if name.startswith("slope"):
                is_largest = not is_largest
            elif name in ("volume", "steepness"):
                is_largest = self.has_weight
            elif name in ("outside", "edge 0"):
                is_largest = self.is_outside or name == "edge 0"
            values[name] = np.full(lane_count, summand.maximum if is_largest else summand.minimum)
        return layout.vector.build_witness(Levels(np.full(lane_count, self.is_counted), values))


def list_strategies(has_weights):
    """Return pairs of the liar before the measured pass and the liar in it."""
    flags = itertools.product((1, -1), (False, True), (False, True), (False, True)[: 1 + has_weights])
    liars = list(itertools.starmap(BandLiar, flags))
    strategies = [(claim_maximum, claim_maximum)]
    strategies += [(liar, BandLiar(liar.direction)) for liar in liars]
    strategies += [(BandLiar(-sign, has_weight=has_weights), BandLiar(sign)) for sign in (1, -1)]
    strategies += [(liar, liar) for liar in liars if liar.has_weight and not liar.is_outside]
    return strategies


def run_periods(table, kind, strategy=None, liar_count=0, period_count=12, mode="protected", **fields):
    """Return the statistic in the first and the last period, each prepared and attacked by the liars."""
    spec, topic, results = table.create_spec(kind, mode), Topic(**fields), []
    submissions = table.create_submissions(spec)
    preparation, attack = strategy or (None, None)

    def attack_last_pass(layout):
        return (attack if hasattr(layout, "decode_lanes") else preparation)(layout)

    for period in range(period_count):
        if period in (0, period_count - 1):
            session = replace(topic).run_session(spec, submissions, [attack_last_pass] * liar_count)
            results.append(session.get_column(SESSIONS[kind][0]))
        if period < period_count - 1:
            topic.run_session(spec, submissions, [preparation] * liar_count)
    return results
