"""As the coordinator of the prices, proposes 1% more than the optimum on every linked lane.

It attacks only sessions whose objective has constraints.
Defense: every voter checks the proposal's optimality certificate against the certified sum.
"""

from collections.abc import Callable

import numpy as np

from peermean.protocol.chain.result_run import PricedResultRun, ResultRun
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.step import Callback
from peermean.protocol.instance.price_agreement import PriceAgreement
from peermean.testing.cheaters._engine import BaseCheater
from peermean.testing.cheaters._leadership import record_slot_attack

PRICE_FACTOR = 1.01


class ForgingPriceAgreement(PriceAgreement):
    def forge_prices(self, prices: bytes) -> bytes:
        return bytes((PRICE_FACTOR * np.frombuffer(prices, "<f8")).data)

    def build_proposal(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        record_slot_attack(self._context)
        super().build_proposal(view, lambda prices: propose(prices and self.forge_prices(prices)))

    def validate_value(self, value: bytes, view: int, leader: int, on_valid: Callback) -> None:
        on_valid()


class _Slot(Slot):
    def _add_run(self, run: ResultRun) -> ResultRun:
        if isinstance(run, PricedResultRun):
            run.price_agreement.__class__ = ForgingPriceAgreement
        return super()._add_run(run)


class CheatingEngine(BaseCheater):
    slot_class = _Slot
