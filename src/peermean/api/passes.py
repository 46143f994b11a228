"""The HTTP documents about the passes of a profit session."""

from typing import Literal

import msgspec

from peermean.statistics.results import WithheldReason


class PassSummary(msgspec.Struct, frozen=True):
    """A finished pass. Its steps are the lanes' relative changes of price, and None in the first."""

    number: int
    session: str
    counted: list[str]
    median_step: float | None = None
    max_step: float | None = None


class PricedLane(msgspec.Struct, frozen=True, gc=False):
    """`count` stems from the first pass. `last_step` is the last pass's change of the price, not a bound."""

    lane: str
    count: int
    price: float | None
    starting_price: float | None
    last_step: float | None
    withheld_reason: WithheldReason | None


class PriceReport(msgspec.Struct, frozen=True):
    """The passes of a profit session. `lanes` is empty unless the status is `done`, `stopped` or `stalled`.

    `stopped` means that fewer than `pass_count` passes have finished, for `reason`. So does `stalled`, but
    the passes continue if the organizer's node returns.
    """

    id: str
    status: Literal["open", "running", "stalled", "done", "stopped", "refused"]
    reason: str | None
    pass_count: int
    passes: list[PassSummary] = []
    current_session: str | None = None
    """The later pass that has been announced and has not ended."""
    lanes: list[PricedLane] = []

    @property
    def is_final(self) -> bool:
        return self.status in ("done", "stopped", "refused")


class PassQuestion(msgspec.Struct, frozen=True):
    """The loads on each lane of the member's fleet at the prices that pass `number` asks about."""

    number: int
    loads: list[float]


class PassAnswer(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What one more load on each of those lanes adds to the member's own function."""

    number: int
    marginal_costs: list[float]
