"""Agreement on a solver's price vector.

A solver's last digits can differ between machines and library versions. A coordinator therefore proposes one
vector with an optimality certificate, every voter checks it against the certified sum, and consensus fixes
it.

The solver runs beside the engine, at most once per member. At first only the coordinators run it. From
`FIRST_WITHHOLDING_VIEW` every member does, so that a later coordinator proposes at once, and a member votes
to withhold the prices only if its own solver has failed.
"""

from collections.abc import Callable
from functools import partial

from peermean.crypto.field import FieldVector
from peermean.protocol.consensus.decision import Decision
from peermean.protocol.consensus.replica import Consensus
from peermean.protocol.consensus.subject import Subject
from peermean.protocol.core.slots import CONSENSUS_ID_SIZE
from peermean.protocol.core.step import Callback, Context, ProtocolViolationError
from peermean.statistics.layout import Layout
from peermean.statistics.spec import BooleanArray

PRICES_ROLE = "prices"
WITHHELD_PRICES = b""
FIRST_WITHHOLDING_VIEW = 8
"""If this many coordinators fail on a badly conditioned problem, the result omits the linked prices."""


class PriceAgreement(Subject[bytes]):
    def __init__(self, context: Context, layout: Layout, on_decision: Callable[[Decision], None]) -> None:
        # Votes name the slot and the role. With one role, a session's decision would hold for the others.
        self.role = f"{PRICES_ROLE} {context.instance_id[CONSENSUS_ID_SIZE:].hex()}"
        self.consensus = Consensus(context, self, lambda decision, _: on_decision(decision))
        self._layout = layout
        self._totals: tuple[FieldVector, BooleanArray]
        self._context = context
        self._is_solver_started = False
        self._prices: bytes | None = None
        """This member's optimal prices, or `WITHHELD_PRICES` once its solver has failed."""
        self._on_solved: Callback | None = None

    def start(self, total: FieldVector, opened_groups: BooleanArray) -> None:
        self._totals = (total, opened_groups)
        self.consensus.start(reserves_views=False)  # A disk that is lost before a proposal loses no vote.
        self.consensus.set_ready()

    def decode_value(self, data: bytes) -> bytes:
        return data

    def handle_view(self, view: int, leader: int) -> None:
        self._on_solved = None
        if view >= FIRST_WITHHOLDING_VIEW:
            self._start_solver()

    def build_proposal(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        if self._prices is None:
            self._on_solved = partial(self._propose_prices, view, propose)
            self._start_solver()
        else:
            self._propose_prices(view, propose)

    def validate_value(self, value: bytes, view: int, leader: int, on_valid: Callback) -> None:
        if value != WITHHELD_PRICES or view < FIRST_WITHHOLDING_VIEW:
            if not self._layout.check_prices(*self._totals, value):
                raise ProtocolViolationError("the proposed prices are not optimal")
            on_valid()
        elif self._prices is None:
            self._on_solved = partial(self.validate_value, value, view, leader, on_valid)
        elif self._prices == WITHHELD_PRICES:
            on_valid()

    def _propose_prices(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        propose(self._prices if self._prices or view >= FIRST_WITHHOLDING_VIEW else None)

    def _start_solver(self) -> None:
        if not self._is_solver_started:
            self._is_solver_started = True
            self._context.call_when_solved(self._layout.prepare_solver(*self._totals), self._handle_solution)

    def _handle_solution(self, prices: bytes) -> None:
        self._prices = prices if self._layout.check_prices(*self._totals, prices) else WITHHELD_PRICES
        if self._on_solved is not None:
            self._on_solved()
