"""Follows the protocol and claims the maximum on every lane, whatever its owner submitted.

No protocol can tell this from an honest input. The result's `influence`, `lower` and `upper` bound it.
"""

from peermean.protocol.engine.engine import Engine
from peermean.protocol.instance.state_machine import Session
from peermean.statistics.submission import Submission, create_extreme_submission


class MaxInputSession(Session):
    def contribute(self, submission: Submission | None) -> None:
        super().contribute(create_extreme_submission(self.context.layout.spec))


class CheatingEngine(Engine):
    session_class = MaxInputSession
