"""The sessions that were admitted before a holder returned with an old or empty disk, and never joined by it.

Its registers are right, so it acknowledges their inputs. But their lane masks and first inputs were dealt to
its lost prekeys, and their recovery needs 36 other indexes. So it abstains at the close. Either those report
without it, or the session is refused as lost, instead of getting a manifest that nobody can open.
"""

from collections.abc import Iterable

from peermean.protocol.entry.context import EntryContext
from peermean.protocol.entry.registers import Registers
from peermean.protocol.entry.store import apply_writes
from peermean.protocol.register.session_registers import TableState

_FIRST_SLOT_KEY = "entry/first-slot-after-loss"
"""After a lost disk: the first slot that this member has seen proposed since. Empty until then."""


class StaleSessions:
    def __init__(self, context: EntryContext, registers: Registers) -> None:
        self._context = context
        self._host = context.services.host
        self._registers = registers
        self._first_observed_slot = b""
        """Of this process, as it is stored."""
        self._frozen_ids: set[bytes] = set()
        """The sessions that this process has frozen before it knew whether its disk is current."""
        context.services.rollback_detector.check_listeners.append(self._handle_disk_check)

    def is_stale(self, admission_slot_number: int) -> bool:
        stored = self._host.read(_FIRST_SLOT_KEY)
        return stored is not None and (not stored or admission_slot_number < int(stored))

    def handle_observed_slot(self, slot_number: int) -> None:
        if not self._first_observed_slot:
            self._first_observed_slot = b"%d" % slot_number
            if self._host.read(_FIRST_SLOT_KEY) == b"":
                self._host.write(_FIRST_SLOT_KEY, self._first_observed_slot)

    def abstain_before_freeze(self, session_ids: Iterable[bytes]) -> None:
        """A table that an earlier process has frozen stays, because its backup has the shares too."""
        holders = self._registers.holders.values()
        open_ids = [
            session_id
            for session_id in filter(self._context.sessions.__contains__, session_ids)
            if any(holder.get_registers(session_id).state is TableState.OPEN for holder in holders)
        ]
        if not self._context.services.rollback_detector.is_ready:
            self._frozen_ids.update(open_ids)
        self._abstain_if_stale(open_ids)

    def _handle_disk_check(self) -> None:
        if self._context.services.rollback_detector.loss_cause is not None:
            self._host.write(_FIRST_SLOT_KEY, self._first_observed_slot)
            self._abstain_if_stale(sorted(self._frozen_ids & self._context.sessions.keys()))

    def _abstain_if_stale(self, session_ids: list[bytes]) -> None:
        sessions = self._context.sessions
        if stale_ids := [key for key in session_ids if self.is_stale(sessions[key].slot_number)]:
            for holder in self._registers.holders.values():
                apply_writes(self._host, holder.abstain_from_sessions(stale_ids))
