"""What a node makes of its owner's submission. Only the owner may see these values."""

from dataclasses import dataclass
from typing import Literal

import msgspec

from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray


@dataclass(frozen=True, eq=False, repr=False)
class Contribution:
    """A member's values in one pass, in catalog order. They are meaningful on the `present` lanes only.

    `weights` are 1 on average. `costs` are in units of 10^-decimals, after noise and limits.
    """

    present: BooleanArray
    weights: FloatArray
    costs: IntegerArray
    volumes: IntegerArray
    slopes: FloatArray | None = None


class Limit(msgspec.Struct, frozen=True, gc=False):
    """The `submitted` value of `field` on `lane` counts as `limited`. Costs are not in fixed point."""

    lane: str
    field: Literal["cost", "volume", "slope"]
    submitted: float
    limited: float
