"""As the coordinator of the prices, proposes 1% more than the optimum on every linked lane.

It attacks only sessions whose objective has constraints.

Defense: every voter checks the proposal's optimality certificate against the certified sum.
"""

from collections.abc import Callable

import numpy as np

from peermean.protocol.core.step import Callback
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.prices.phase import PriceAgreement

PRICE_FACTOR = 1.01


class ForgingPriceAgreement(PriceAgreement):
    def forge_prices(self, prices: bytes) -> bytes:
        return bytes((PRICE_FACTOR * np.frombuffer(prices, "<f8")).data)

    def build_proposal(self, view: int, propose: Callable[[bytes | None], None]) -> None:
        super().build_proposal(view, lambda prices: propose(prices and self.forge_prices(prices)))

    def validate_value(self, value: bytes, view: int, leader: int, on_valid: Callback) -> None:
        on_valid()


class _Instance(Instance):
    price_agreement_class = ForgingPriceAgreement


class CheatingEngine(Engine):
    instance_class = _Instance
