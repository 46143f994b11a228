"""What a node makes of its owner's submission. Only the owner may see these values."""

from __future__ import annotations

from dataclasses import dataclass
from typing import TYPE_CHECKING, Literal

import msgspec

if TYPE_CHECKING:  # Clients import Limit, and must not load numpy.
    from peermean.statistics.spec import BooleanArray, FloatArray, IntegerArray

LimitedField = Literal["cost", "volume", "slope"]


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
    field: LimitedField
    submitted: float
    limited: float
