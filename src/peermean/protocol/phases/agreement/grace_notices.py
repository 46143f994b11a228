"""Ends the grace period of a member that started the instance late together with that of its neighbors.

Otherwise it would still wait for an absent neighbor when the others' timeouts exclude it.
"""

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.step import Context, Handlers, Step
from peermean.protocol.phases.agreement.messages import GraceNotice


class GraceNotices(Step):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self._senders: set[int] = set()
        self._is_stopped = False

    def get_handlers(self) -> Handlers:
        return {GraceNotice: self._handle_notice}

    def start(self) -> None:
        self.context.call_after_grace_period(self._send_notice)

    def stop(self) -> None:
        self._is_stopped = True
        self.context.end_grace_period()

    def _send_notice(self) -> None:
        if not self._is_stopped:
            self.context.multicast(self.context.neighbors, GraceNotice())

    def _handle_notice(self, sender: int, _notice: GraceNotice) -> None:
        self._senders.add(sender)
        if len(self._senders.intersection(self.context.neighbors)) > FAULT_BOUND:
            self.context.end_grace_period()
