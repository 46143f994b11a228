"""Agreement on a solver's price vector.

A solver's last digits can differ between machines and library versions. A coordinator therefore proposes one
vector with an optimality certificate, every voter checks it against the certified sum, and consensus fixes
it.
"""

from collections.abc import Callable

from peermean.crypto.field import FieldVector
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.core.step import Callback, Context, ProtocolViolationError
from peermean.statistics.spec import BooleanArray

PRICES_ROLE = "prices"
WITHHELD_PRICES = b""
FIRST_WITHHOLDING_VIEW = 8
"""If this many coordinators fail on a badly conditioned problem, the result omits the linked prices."""


class PriceAgreement(Subject[bytes]):
    role = PRICES_ROLE

    def __init__(self, context: Context, on_decision: Callable[[Decision], None]) -> None:
        self.consensus = Consensus(context, self, lambda decision, _: on_decision(decision))
        (self._layout,) = context.layout.layouts
        self._totals: tuple[FieldVector, BooleanArray]

    def start(self, total: FieldVector, opened_groups: BooleanArray) -> None:
        self._totals = (total, opened_groups)
        self.consensus.start()
        self.consensus.set_ready()

    def decode_value(self, data: bytes) -> bytes:
        return data

    def build_proposal(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        prices = self._layout.propose_prices(*self._totals)
        if self._layout.check_prices(*self._totals, prices):
            propose(prices)
        else:
            propose(WITHHELD_PRICES if view >= FIRST_WITHHOLDING_VIEW else None)

    def validate_value(self, value: bytes, view: int, leader: int, on_valid: Callback) -> None:
        is_withheld = value == WITHHELD_PRICES and view >= FIRST_WITHHOLDING_VIEW
        if not is_withheld and not self._layout.check_prices(*self._totals, value):
            raise ProtocolViolationError("the proposed prices are not optimal")
        on_valid()
