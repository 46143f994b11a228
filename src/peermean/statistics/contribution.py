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
    """A member's values in catalog order. They are meaningful on the `present` lanes only.

    `costs` are in units of 10^-decimals, after noise and rounding. `counts` is 0 where the member omitted
    itself from the lane, and otherwise 1. `slopes` has, by catalog index, the slopes of the member's curve at
    `slope_prices`. `volume_caps` is NaN on a lane without a band, and `volumes` is 1 there. `levels` tell
    apart the knots of a protected session that the range gives equal costs. With a price table, the slopes
    are capped, and `minimizers` has the knots of its survey.
    """

    present: BooleanArray
    counts: FloatArray
    costs: FloatArray
    volumes: FloatArray
    slopes: FloatArray | dict[int, FloatArray] | None = None
    slope_prices: FloatArray | dict[int, FloatArray] | None = None
    volume_caps: FloatArray | None = None
    levels: FloatArray | None = None
    minimizers: FloatArray | None = None


class Limit(msgspec.Struct, frozen=True, gc=False):
    """The `submitted` value of `field` on `lane` counts as `limited`. Costs are not in fixed point."""

    lane: str
    field: LimitedField
    submitted: float
    limited: float
