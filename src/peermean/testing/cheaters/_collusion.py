"""Cheaters that find their accomplices among their neighbors, and sign whatever those send.

A cheater greets its neighbors with a message that honest members ignore. Links deliver in order, so the
greeting arrives before any other message of the session.
"""

from functools import cached_property
from typing import Any, cast

from peermean.protocol.core.certificates import compute_dealing_statement, compute_entry_statement
from peermean.protocol.core.step import Context, Message
from peermean.protocol.dealing.entries import create_entry
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.dealing.structures import EntryRequest
from peermean.protocol.instance.context import InstanceContext
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.phases.contribution.holder import Holder
from peermean.protocol.phases.contribution.messages import Dealing, DealingReceipt, EntryReceipt
from peermean.protocol.phases.contribution.phase import Contribution
from peermean.protocol.phases.contribution.role_assigner import RoleAssigner
from peermean.protocol.phases.mixing.messages import StateKey, StateRequest

GREETING = StateRequest(StateKey(stage=-1, round_count=-1, block=-1), needs_payload=False)


class CollusionContext(InstanceContext):
    @cached_property
    def accomplices(self) -> set[int]:
        return set()


def get_accomplices(context: Context) -> set[int]:
    return cast(CollusionContext, context).accomplices


class ColludingHolder(Holder):
    """Signs any number of dealings and entries of an accomplice, and neither checks nor stores them."""

    @cached_property
    def _dealings(self) -> dict[bytes, PublicDealing]:
        return {}

    def _handle_dealing(self, sender: int, message: Dealing) -> None:
        if sender not in get_accomplices(self.context):
            super()._handle_dealing(sender, message)
            return
        dealing = PublicDealing(self.scheme, sender, message.header)
        self._dealings[dealing.digest] = dealing
        statement = compute_dealing_statement(self.context.instance_id, sender, dealing.digest, message.role)
        self._send_receipt(sender, DealingReceipt, statement)

    def _handle_entry_request(self, sender: int, message: EntryRequest) -> None:
        dealing = self._dealings.get(message.dealing_certificate.dealing_digest)
        if dealing is None:
            super()._handle_entry_request(sender, message)
            return
        entry = create_entry(dealing, message.mask_justification)
        self._send_receipt(sender, EntryReceipt, compute_entry_statement(self.context.instance_id, entry))


class ColludingAssigner(RoleAssigner):
    """Gives the first roles to accomplices."""

    def rank_holders(self) -> list[int]:
        return sorted(super().rank_holders(), key=lambda holder: holder not in get_accomplices(self.context))


class ColludingContribution(Contribution):
    holder_class = ColludingHolder


class ColludingInstance(Instance):
    context_class = CollusionContext
    contribution_class = ColludingContribution

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.context.multicast(self.context.neighbors, GREETING)

    def dispatch(self, sender: int, message: Message) -> None:
        if message == GREETING:
            get_accomplices(self.context).add(sender)
        else:
            super().dispatch(sender, message)
