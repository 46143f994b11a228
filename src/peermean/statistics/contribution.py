"""What a node makes of its owner's submission. Only the owner may see these values."""

from __future__ import annotations

from dataclasses import dataclass
from typing import TYPE_CHECKING, Literal

import msgspec

if TYPE_CHECKING:  # Clients import Limit, and must not load numpy.
    from peermean.statistics.spec import BooleanArray, FloatArray

LimitedField = Literal["cost", "volume", "slope"]


@dataclass(frozen=True, eq=False, repr=False)
class Contribution:
    """A member's values in one pass, in catalog order. They are meaningful on the `present` lanes only.

    `costs` are in units of 10^-decimals, after noise and limits, and `centers` are public. Over the counted
    members, a published lane has

        count = min(floor(sum(counts)), member_count)
        mean = center + sum(cost - center) / sum(weights)

    and every other statistic is that of the `costs` and `volumes` of the members whose `counts` are not 0.
    A weighted mean divides by at least the lane's entry in `volume_caps`. `slopes` has a row per lane with
    the slopes of the member's cost at `slope_prices`.
    """

    present: BooleanArray
    counts: FloatArray
    weights: FloatArray
    centers: FloatArray
    costs: FloatArray
    volumes: FloatArray
    slopes: FloatArray | None = None
    slope_prices: FloatArray | None = None
    volume_caps: FloatArray | None = None


class Limit(msgspec.Struct, frozen=True, gc=False):
    """The `submitted` value of `field` on `lane` counts as `limited`. Costs are not in fixed point."""

    lane: str
    field: LimitedField
    submitted: float
    limited: float
