"""The catalogs of the year's topics, and each member's costs in the current month."""

from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from peermean.statistics.submission import Submission
from peermean.testing.freight import CENTS_PER_DOLLAR, MAX_VOLUME, Market, generate_market

# In each of these months, another fifth of the lanes moves by the factor. Those with None are new.
LANE_EVENTS = {2: 0.75, 4: None, 6: 1.3, 9: 1.6}
_PRICE_FIELDS = {"statistics": [], "max_volume": MAX_VOLUME}
# A cluster with liars runs only these topics.
ATTACKED_TOPIC_FIELDS: dict[str, dict[str, Any]] = {
    "drifting": {},
    "thin": {},
    "prices": {**_PRICE_FIELDS, "objective": {"type": "quadratic"}},
    "penalty": {**_PRICE_FIELDS, "objective": {"type": "quadratic", "below_cost_penalty": 3}},
}
_OTHER_TOPICS = "unchanged", "bimodal", "collusion"
_LANE_COUNTS = {"thin": 600, "penalty": 600, "bimodal": 600, "collusion": 600}
_THIN_CARRIER_COUNT = 8
COLLUDER_COUNT = 4


@dataclass(frozen=True)
class Settings:
    nodes: int
    lanes: int
    seed: int
    median_carrier_count: int


def select_event_lanes(lane_count: int, month: int) -> np.ndarray:
    return np.resize([-1, *LANE_EVENTS], lane_count) == month


class Topics:
    """On each lane of `collusion`, `colluders` claim the mean of their `estimates` of its one carrier."""

    def __init__(self, settings: Settings, submitters: list[int], has_liars: bool) -> None:
        self.names = [*ATTACKED_TOPIC_FIELDS, *(() if has_liars else _OTHER_TOPICS)]
        self._markets = {
            topic: generate_market(
                settings.nodes + 1,
                _LANE_COUNTS.get(topic, settings.lanes),
                2 * settings.seed + (topic != "unchanged"),
                dense=topic in ("bimodal", "collusion"),
                median_count=_THIN_CARRIER_COUNT if topic == "thin" else settings.median_carrier_count,
            )
            for topic in (*ATTACKED_TOPIC_FIELDS, *_OTHER_TOPICS)
        }
        generator, base_costs = np.random.default_rng(settings.seed), self._markets["collusion"].base_costs
        # The two observed members serve a random half of the lanes, so guessing a lane succeeds in 50%.
        self.skipping_member, self.new_member = observed = submitters[-1], settings.nodes
        self._served_lanes = {member: generator.random(settings.lanes) < 0.5 for member in observed}
        self._mode_factors = generator.choice(
            [0.8, 0.8, 0.8, 1.6], (settings.nodes + 1, _LANE_COUNTS["bimodal"])
        )
        self.colluders = submitters[:COLLUDER_COUNT]
        self.lone_carriers = np.resize(submitters[COLLUDER_COUNT:], len(base_costs))
        self.estimates: list[np.ndarray] = []

    def get_document(self, topic: str, period: str) -> dict[str, Any]:
        document = self._markets[topic].get_spec_document(
            topic, period, **ATTACKED_TOPIC_FIELDS.get(topic, {})
        )
        del document["mode"]
        return document

    def advance_to_month(self, month: int) -> None:
        for topic in ATTACKED_TOPIC_FIELDS:
            market = self._markets[topic].advance_period()
            factors = np.where(
                select_event_lanes(len(market.base_costs), month), LANE_EVENTS.get(month) or 1, 1
            )
            self._markets[topic] = replace(market, base_costs=market.base_costs * factors)

    def create_submission(self, topic: str, member: int) -> Submission:
        market = self._get_market(topic, member)
        submission = market.get_submission(member)
        costs, present = submission.costs, submission.present
        if topic == "bimodal":
            costs = costs * self._mode_factors[member]
        elif topic == "collusion" and member not in self.colluders:
            present = self.lone_carriers == member
            present[0] |= member == self.new_member
        elif topic == "collusion" and self.estimates:
            costs = np.ma.masked_invalid(self.estimates).mean(axis=0).filled(costs)
        costs = np.clip(costs, market.minimum_costs, market.maximum_costs).astype(np.int64)
        return Submission(present, costs * present, submission.volumes * present)

    def format_csv(self, topic: str, submission: Submission) -> str:
        names, costs = self._markets[topic].lane_names, submission.costs / CENTS_PER_DOLLAR
        lanes = np.flatnonzero(submission.present)
        return "lane,cost,volume\n" + "".join(
            f"{names[lane]},{costs[lane]:.2f},{submission.volumes[lane]}\n" for lane in lanes
        )

    def _get_market(self, topic: str, member: int) -> Market:
        market = self._markets[topic]
        popularity = market.lane_popularity
        if topic == "unchanged" and member in self._served_lanes:
            popularity = np.where(self._served_lanes[member], np.inf, 0)
        for month, factor in LANE_EVENTS.items():
            if factor is None and topic in ATTACKED_TOPIC_FIELDS and market.period < month:
                popularity = np.where(select_event_lanes(len(popularity), month), 0, popularity)
        return replace(market, lane_popularity=popularity)
