"""The exposure budget as its owner sees it. Clients import this module, so it does not load numpy."""

import msgspec


class Exposure(msgspec.Struct, frozen=True):
    """Nearly the same costs have gone to `used_count` protected sessions in the last 365 days."""

    budget: int
    used_count: int
    remaining_count: int


class CostSetExposure(Exposure, frozen=True):
    """`topics` are the latest that received the costs. At `renews_at`, the oldest contribution expires."""

    topics: list[str]
    lane_count: int
    renews_at: float


class ExposureReport(msgspec.Struct, frozen=True):
    """The sets of costs that have used the most of the policy's `exposure_budget`, at most 100."""

    budget: int
    cost_sets: list[CostSetExposure]
