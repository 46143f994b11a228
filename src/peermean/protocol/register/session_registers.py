"""One holder's registers of one session, in memory, and the rules by which it accepts a version."""

from collections.abc import Container, Iterable
from enum import IntEnum

from peermean.protocol.register.budget import BUDGET_VERSION_COUNT
from peermean.protocol.register.replies import Verdict
from peermean.protocol.register.shard import RegisterShard
from peermean.protocol.register.tables import Row, Table
from peermean.protocol.register.versions import NO_VERSION, Version


class TableState(IntEnum):
    OPEN = 0
    FROZEN = 1
    ABSTAINING = 2


class TableEvent(IntEnum):
    CLOSE = 0
    RECORD_LOSS = 1


TABLE_TRANSITIONS = {
    (TableState.OPEN, TableEvent.CLOSE): TableState.FROZEN,
    (TableState.OPEN, TableEvent.RECORD_LOSS): TableState.ABSTAINING,
    (TableState.FROZEN, TableEvent.CLOSE): TableState.FROZEN,
    (TableState.FROZEN, TableEvent.RECORD_LOSS): TableState.ABSTAINING,
    (TableState.ABSTAINING, TableEvent.CLOSE): TableState.ABSTAINING,
    (TableState.ABSTAINING, TableEvent.RECORD_LOSS): TableState.ABSTAINING,
}

_STATE_VERDICTS = {
    TableState.OPEN: Verdict.ACCEPTED,
    TableState.FROZEN: Verdict.FROZEN,
    TableState.ABSTAINING: Verdict.ABSTAINING,
}


class SessionRegisters:
    """Only `Holder` changes it. For each member, the promised version is at least the registered one."""

    def __init__(
        self, shard: RegisterShard, version_bytes: int, state: TableState, uncertified: Container[Version]
    ) -> None:
        """`version_bytes` is the most that one honest version can cost."""
        self.state = state
        self.version_bytes = version_bytes
        self.retained: dict[int, dict[Version, int]] = {}
        """Per member: the versions whose records this session needs, each with its charge in bytes."""
        self.floors: dict[int, Version] = {}
        """Per member: the version below which no snapshot can be."""
        self._uncertified = uncertified
        self._promised: dict[int, Version] = {}
        self._registered: dict[int, Version] = {}
        self._table = Table.create_empty(len(shard.members))
        self._rows = bytearray(self._table.data)
        """Encoded at each registration, so that the close does no work per row."""

    def get_promised(self, member: int) -> Version:
        return self._promised.get(member, NO_VERSION)

    def get_registered(self, member: int) -> Version:
        return self._registered.get(member, NO_VERSION)

    def list_registered(self) -> Iterable[tuple[int, Version]]:
        """Return each member with a registered version, and that version."""
        return self._registered.items()

    def list_certified(self, member: int) -> list[Version]:
        """Return the versions of `member` whose entries this holder has verified and stored."""
        return [version for version in self.retained.get(member, ()) if version not in self._uncertified]

    def get_table(self) -> Table:
        if self._rows != self._table.data:
            self._table = Table(bytes(self._rows))
        return self._table

    def judge_prepare(self, member: int, version: Version, byte_count: int) -> Verdict:
        promised = self._promised.get(member, NO_VERSION)
        if version < promised:
            return Verdict.SUPERSEDED
        if charges := self.retained.get(member):
            generation = version.key_generation
            byte_count += sum([count for item, count in charges.items() if item.key_generation == generation])
        if byte_count > BUDGET_VERSION_COUNT * self.version_bytes and (
            self.state is TableState.OPEN and version != promised and not version.is_withdrawal
        ):
            return Verdict.OVER_BUDGET
        return _STATE_VERDICTS[self.state]

    def judge_register(self, member: int, version: Version) -> Verdict:
        """The promise is checked first, because repair can register a version below it."""
        if version < self._promised.get(member, NO_VERSION):
            return Verdict.SUPERSEDED
        if self.state is TableState.FROZEN and version == self.get_registered(member):
            return Verdict.ACCEPTED
        return _STATE_VERDICTS[self.state]

    def can_register(self, member: int, version: Version) -> bool:
        return version > self._registered.get(member, NO_VERSION) and self.state is not TableState.FROZEN

    def add_version(self, member: int, version: Version, byte_count: int, row: Row | None) -> bool:
        """Apply a version's record, with its `row` if it is registered. Return whether the version is new.

        The result does not depend on the order of the records.
        """
        if row and version > self._registered.get(member, NO_VERSION):
            self._registered[member] = version
            self._rows[row.position] = row.data
        if (charges := self.retained.get(member)) is None:
            self.retained[member] = {version: byte_count}
        elif version in charges:
            return False
        else:
            charges[version] = byte_count
        if version > self._promised.get(member, NO_VERSION):
            self._promised[member] = version
        return True

    def release_versions(self, member: int) -> list[Version]:
        """Stop retaining the withdrawals and the versions below the floor, and return them.

        The promised and the registered version stay.
        """
        if len(versions := self.retained.get(member, {})) < 2:
            return []
        current = (self.get_promised(member), self.get_registered(member))
        floor = self.floors.get(member, NO_VERSION)
        released = [item for item in versions if (item.is_withdrawal or item < floor) and item not in current]
        for version in released:
            del versions[version]
        return released
