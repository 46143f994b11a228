"""The engine that keeps each input on its member's disk, and deals it after the close."""

from peermean.membership.identity import Identity
from peermean.membership.roster import Roster
from peermean.protocol.chain.replica import Chain
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core import frames
from peermean.protocol.core.host import Host
from peermean.protocol.engine.base import BaseEngine
from peermean.protocol.engine.dealing_lifecycle import DealingLifecycle
from peermean.protocol.engine.dealing_owner_api import DealingOwnerApi
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.lineage.lineage import Lineage


class Engine(BaseEngine):
    slot_class: type[Slot] = Slot
    instance_class: type[Instance] = Instance
    lifecycle_class = DealingLifecycle
    owner_class = DealingOwnerApi

    lifecycle: DealingLifecycle
    owner: DealingOwnerApi
    chain: Chain

    def __init__(
        self, roster: Roster, identity: Identity, host: Host, lineage: Lineage | None = None
    ) -> None:
        super().__init__(roster, identity, host, lineage)
        self.add_request_handlers({frames.HeadQuery: self.lifecycle.guest_check.handle_query})
        self.add_frame_handlers({frames.HeadAnswer: self.lifecycle.guest_check.handle_answer})

    def _create_sessions(self) -> tuple[DealingLifecycle, DealingOwnerApi]:
        lifecycle = self.lifecycle_class(self.services, self.slot_class, self.instance_class)
        return lifecycle, self.owner_class(self.services, lifecycle)

    def _notify_round(self) -> None:
        super()._notify_round()
        self.owner.mark_sessions_without_input()
