"""Follows the protocol and claims the maximum on every lane, whatever its owner submitted.

No protocol can tell this from an honest input. The result's `influence`, `lower` and `upper` bound it.
"""

from collections.abc import Sequence

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Instance
from peermean.statistics.submission import Submission, create_extreme_submission


class MaxInputInstance(Instance):
    def contribute(self, submissions: Sequence[Submission | None]) -> None:
        super().contribute([create_extreme_submission(part.plan.spec) for part in self.parts])


class CheatingEngine(Engine):
    instance_class = MaxInputInstance
