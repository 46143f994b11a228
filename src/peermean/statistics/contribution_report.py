"""A member's contribution as its owner reads it. Clients import this module, so it does not load numpy."""

import msgspec

from peermean.statistics.contribution import Limit


class ContributedLane(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """What entered the sums of one lane, after noise and limits. Costs and prices are not in fixed point.

    Over the counted members, `mean = center + sum(cost - center) / sum(weight)`, and the lane's count is
    `sum(count)` rounded down. A `count` of 0 means that the node omitted itself at random from the count
    and from every statistic but the mean. An exact session has no band, and its `center` is 0.
    """

    lane: str
    submitted_cost: float
    cost: float
    count: float
    weight: float
    center: float
    band_min: float | None = None
    band_max: float | None = None
    submitted_volume: int | None = None
    volume: float | None = None
    volume_cap: float | None = None
    slope_prices: list[float] | None = None
    slopes: list[float] | None = None


class ContributionReport(msgspec.Struct, frozen=True):
    """What this member contributed to a result, and the `limits` that applied. Confidential.

    `lanes` omits the submitted lanes that had no band, because those are withheld.
    """

    id: str
    lanes: list[ContributedLane]
    limits: list[Limit]
