"""The lifecycle of the engine that deals after the close."""

from peermean.protocol.chain.replica import Chain
from peermean.protocol.chain.slot import Slot
from peermean.protocol.core.frames import (
    encode,
)
from peermean.protocol.engine.guest_check import GuestCheck
from peermean.protocol.engine.lifecycle import SessionLifecycle
from peermean.protocol.instance.state_machine import Instance
from peermean.protocol.services import Services
from peermean.protocol.sessions.registry import SessionRecord


class DealingLifecycle(SessionLifecycle):
    chain: Chain

    def __init__(self, services: Services, slot_class: type[Slot], instance_class: type[Instance]) -> None:
        self._classes = slot_class, instance_class
        super().__init__(services)
        self.guest_check = GuestCheck(services, self.registry, self.submissions, self.chain)

    def start(self) -> None:
        super().start()
        self.guest_check.start()

    def handle_removed_organizer(self, record: SessionRecord) -> None:
        self.guest_check.waive_guest_entries(record)

    def _create_chain(self) -> Chain:
        return Chain(
            self._services,
            self.registry,
            self.submissions,
            self.histories,
            self._deadlines,
            self.router,
            self._classes,
            self._finish_part,
        )

    def _settle_input(self, record: SessionRecord) -> None:
        self.guest_check.confirm_changes()

    def _check_inputs(self, round_count: int) -> None:
        self.guest_check.handle_round(round_count)

    def _list_omission_proofs(self, session_id: bytes) -> tuple[bytes, ...]:
        slot = self.chain.find_slot(session_id)
        return tuple(map(encode, slot.instance.agreement.omitted_entries)) if slot and slot.instance else ()
