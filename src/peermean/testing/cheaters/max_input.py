"""Follows the protocol and claims the largest cost and weight that it can prove on every lane.

No protocol can tell this from an honest input. The result's `liar_bound`, `lower` and `upper` bound it.
"""

from collections.abc import Sequence

from peermean.crypto.circuit import Witness
from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.dealer import Dealer
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.statistics.submission import Submission, create_extreme_submission


class MaxInputDealer(Dealer):
    def build_witness(self, session_index: int, submission: Submission) -> Witness:
        return self.context.layout.get_input_layout(session_index).create_extreme_witness()


class _Contribution(Contribution):
    dealer_class = MaxInputDealer


class MaxInputInstance(Instance):
    contribution_class: type[Contribution] = _Contribution

    def contribute(self, submissions: Sequence[Submission | None]) -> None:
        super().contribute([create_extreme_submission(part.plan.spec) for part in self.parts])


class CheatingEngine(Engine):
    instance_class = MaxInputInstance
