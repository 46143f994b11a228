"""Strategies of a member who sends any levels that it can prove, on every lane."""

import itertools
from dataclasses import dataclass, field, replace

import numpy as np

from peermean.statistics.protected.inputs import MemberInputs
from peermean.statistics.protected.packing import Levels
from peermean.statistics.protected.search import COORDINATE
from peermean.statistics.protected.search_layout import SearchLayout
from peermean.statistics.randomness import LaneRandomness
from peermean.testing.topic import Topic
from tests.statistics.markets import SESSIONS


def claim_maximum(layout):
    """The strategy `max-input`."""
    return layout.create_extreme_witness()


@dataclass(frozen=True)
class BandLiar:
    """Pushes every statistic in `direction`, which is 1 or -1.

    A liar that is not counted adds to the sums without adding to their divisors. Claiming to be outside the
    band tries to widen it, and claiming the largest weight raises the cap. In a search, a liar that knows the
    honest `submissions` sends the vector that turns their sum furthest. If it `is_outside` there, it
    shortens the second pair's sum instead, so that only the first pair is used.
    """

    direction: int
    is_counted: bool = False
    is_outside: bool = False
    has_weight: bool = False
    submissions: tuple = field(default=(), repr=False)

    def __call__(self, layout):
        if isinstance(layout, SearchLayout):
            return self._build_search_witness(layout)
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

    def _build_search_witness(self, layout):
        spec, search = layout.spec, layout.search
        sums = {
            name: np.full(spec.lane_count, int(name.endswith("cosine"))) for name in search.list_summands()
        }
        for index, submission in enumerate(self.submissions):
            inputs = MemberInputs.from_submission(spec, submission)
            for name, levels in search.compute_levels(
                inputs, LaneRandomness(index.to_bytes(32), spec)
            ).items():
                sums[name] += levels * submission.present
        values = {}
        for pair in search.list_pairs():
            names = f"{pair} cosine", f"{pair} sine"
            cosines, sines = (sums[name][layout.is_searched] for name in names)
            sign = self.direction if "cost" in pair else 2 * self.has_weight - 1
            is_shortened = self.is_outside and pair == "fine cost"
            targets = (-cosines, -sines) if is_shortened else (-sign * sines, sign * cosines)
            for name, target in zip(names, targets, strict=True):
                values[name] = np.where(target > 0, COORDINATE.maximum, COORDINATE.minimum)
        return layout.vector.build_witness(Levels(np.full(layout.group_count, self.is_counted), values))


def list_strategies(has_weights):
    """Return pairs of the liar before the measured pass and the liar in it."""
    flags = itertools.product((1, -1), (False, True), (False, True), (False, True)[: 1 + has_weights])
    liars = list(itertools.starmap(BandLiar, flags))
    strategies = [(claim_maximum, claim_maximum)]
    strategies += [(liar, BandLiar(liar.direction)) for liar in liars]
    strategies += [(BandLiar(-sign, has_weight=has_weights), BandLiar(sign)) for sign in (1, -1)]
    strategies += [(liar, liar) for liar in liars if liar.has_weight and not liar.is_outside]
    strategies += [(BandLiar(sign), BandLiar(sign, True, True)) for sign in (1, -1) if not has_weights]
    return strategies


def list_strongest_strategies(has_weights):
    """Return those of `list_strategies` that are the worst on some market."""
    strategies = []
    for sign in (1, -1):
        if has_weights:
            strategies += [(BandLiar(sign, has_weight=True), BandLiar(sign))]
        else:
            strategies += [(BandLiar(sign, True, True), BandLiar(sign))]
            strategies += [(BandLiar(sign), BandLiar(sign, claims, claims)) for claims in (False, True)]
    return strategies


def run_periods(table, kind, strategy=None, liar_count=0, period_count=12, mode="protected", **fields):
    """Return the statistic in the first and the last period, each prepared and attacked by the liars."""
    spec, topic, results = table.create_spec(kind, mode), Topic(**fields), []
    submissions = table.create_submissions(spec)
    preparation, attack = (
        replace(liar, submissions=submissions) if isinstance(liar, BandLiar) else liar
        for liar in strategy or (None, None)
    )

    def attack_last_pass(layout):
        return (attack if hasattr(layout, "decode_lanes") else preparation)(layout)

    for period in range(period_count):
        if period in (0, period_count - 1):
            session = replace(topic).run_session(spec, submissions, [attack_last_pass] * liar_count)
            results.append(session.get_column(SESSIONS[kind][0]))
        if period < period_count - 1:
            topic.run_session(spec, submissions, [preparation] * liar_count)
    return results
