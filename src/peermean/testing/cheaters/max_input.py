"""Follows the protocol and claims the largest cost and weight that it can prove on every lane.

No protocol can tell this from an honest input. The result's `influence`, `lower` and `upper` bound it.
"""

from collections.abc import Sequence

from peermean.crypto.circuit import Circuit, Witness
from peermean.crypto.range_proof import Prover
from peermean.protocol.dealing.items import SEED_SIZE
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.statistics.submission import Submission, create_extreme_submission


class MaxInputDealer(Dealer):
    def create_witness(self) -> Witness:
        return self.context.layout.create_extreme_witness()

    def create_prover(self, circuit: Circuit, submission: Submission | None) -> Prover:
        return Prover(circuit, self.create_witness(), self.context.generate_random_bytes(SEED_SIZE))


class _Contribution(Contribution):
    dealer_class = MaxInputDealer


class MaxInputInstance(Instance):
    contribution_class: type[Contribution] = _Contribution

    def contribute(self, submissions: Sequence[Submission | None]) -> None:
        super().contribute([create_extreme_submission(part.plan.spec) for part in self.parts])


class CheatingEngine(Engine):
    instance_class = MaxInputInstance
