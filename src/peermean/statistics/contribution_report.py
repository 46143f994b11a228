"""A member's contribution as its owner reads it. Clients import this module, so it does not load numpy."""

import msgspec

from peermean.statistics.contribution import Limit


class ContributedLane(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """What entered the sums of one lane, after noise and limits. Costs and prices are not in fixed point.

    `count` and `weight` are 0 if the node omitted itself from the lane at random, and otherwise 1. A `cost`
    beyond the band counts in full only if many others are there too. Without a band, `center` is 0.
    A protected price from curves or with a penalty has the capped `slopes` at `slope_prices`. They include
    the volume, and on a lane without history they are scaled to a steepness of 1.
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
    """What this member contributed to a result, and the `limits` that applied. Confidential."""

    id: str
    lanes: list[ContributedLane]
    limits: list[Limit]
