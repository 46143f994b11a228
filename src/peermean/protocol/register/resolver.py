"""Reconstruction of a peer's table from its summary, and the check that each of its rows is certified.

The tables of one session differ in the few entries that were in flight at the freeze. A frozen holder still
stores those when they arrive. So the resolver starts from its own table, and replaces each row whose tag
differs by the highest certified version with that tag. If the digest then matches, no message is needed.

Otherwise the caller fetches, from the peer that sent the summary:

1. `Table.find_different_buckets(resolver.base.compute_bucket_digests())`, for `add_buckets`;
2. `find_entry` of each version in `list_missing_versions`, for `add_entry`.
"""

from collections.abc import Iterable, Mapping, Sequence

from peermean.decoding import ProtocolViolationError
from peermean.protocol.register.holder import Holder
from peermean.protocol.register.session_registers import TableState
from peermean.protocol.register.shard import RegisterShard
from peermean.protocol.register.tables import Table, TableSummary, compute_tag
from peermean.protocol.register.versions import NO_VERSION, Entry, Version, verify_entry

MAX_GUESSED_ROW_COUNT = 32
"""A table that differs in more rows is fetched, if it is needed. So a cheater's summary costs little."""


class TableResolver:
    """The peers' tables of one session, by digest. The caller bounds the number of digests per peer."""

    def __init__(self, shard: RegisterShard, holder: Holder, session_id: bytes) -> None:
        self._shard = shard
        self._holder = holder
        self._session_id = session_id
        self._registers = holder.get_registers(session_id)
        self.base = self._registers.get_table()
        self._tables = {self.base.digest: self.base}
        self._unproven_rows: dict[bytes, set[tuple[int, Version]]] = {self.base.digest: set()}
        """Per table: the member and version of each row whose entry is unknown."""
        self._entries: dict[Version, Entry] = {}
        """Those that were fetched, and the withdrawals in use, which the holder deletes once superseded."""
        if self._registers.state is not TableState.FROZEN:
            self._pin_withdrawals(map(self.base.get_version, self.base.list_withdrawal_rows()))

    def add_summary(self, summary: TableSummary) -> None:
        """Try to reconstruct the table of `summary`. `find_table` tells whether that succeeded."""
        if summary.digest in self._tables:
            return
        different_tags = self.base.find_different_tags(summary)
        if len(different_tags) > MAX_GUESSED_ROW_COUNT:
            return
        versions = {}
        for row_index, tag in different_tags.items():
            certified = self._registers.list_certified(self._shard.members[row_index]) if tag else []
            candidates = [version for version in certified if compute_tag(version) == tag]
            if tag and not candidates:
                return
            versions[row_index] = max(candidates, default=NO_VERSION)
        table = self.base.replace_rows(versions)
        if table.digest == summary.digest:
            self._tables[table.digest] = table
            self._unproven_rows[table.digest] = set()
            self._pin_withdrawals(versions.values())

    def add_buckets(self, table_digest: bytes, buckets: Mapping[int, bytes]) -> None:
        table = self.base.replace_buckets(buckets)
        if table.digest != table_digest:
            raise ProtocolViolationError(f"the buckets do not give the table {table_digest.hex()}")
        row_indexes = table.list_replaced_rows(self.base)
        rows = [(self._shard.members[index], table.get_version(index)) for index in row_indexes]
        self._unproven_rows[table_digest] = {row for row in rows if not self._is_certified(*row)}
        self._tables[table_digest] = table
        self._pin_withdrawals(version for _, version in set(rows) - self._unproven_rows[table_digest])

    def add_entry(self, entry: Entry) -> None:
        """Use `entry` as the proof of a row. Ignore it if no table needs it."""
        row = (entry.signed.member, entry.signed.version)
        if not any(row in rows for rows in self._unproven_rows.values()):
            return
        verify_entry(self._shard, entry)
        if self._session_id in entry.signed.session_ids:
            self._entries[entry.signed.version] = entry
            for rows in self._unproven_rows.values():
                rows.discard(row)

    def merge_certified_tables(self, tables: Sequence[Table]) -> Table:
        """Return the highest version of each row. Peers can fetch the result, which may equal no report."""
        merged = tables[0].merge_tables(tables[1:])
        self._unproven_rows[merged.digest] = set()
        return self._tables.setdefault(merged.digest, merged)

    def find_table(self, table_digest: bytes) -> Table | None:
        """Return the reconstructed table, whose rows may still be unproven."""
        return self._tables.get(table_digest)

    def find_certified_table(self, table_digest: bytes) -> Table | None:
        """Return the table if each row is empty or a certified version of its member in this session."""
        return None if self._unproven_rows.get(table_digest) else self._tables.get(table_digest)

    def list_missing_versions(self, table_digest: bytes) -> list[Version]:
        return sorted(version for _, version in self._unproven_rows.get(table_digest, ()))

    def find_entry(self, version: Version) -> Entry | None:
        """Return the entry of a row of any certified table, for a peer."""
        return self._entries.get(version) or self._holder.find_entry(version)

    def _pin_withdrawals(self, certified_versions: Iterable[Version]) -> None:
        for version in certified_versions:
            if version.is_withdrawal and (entry := self.find_entry(version)):
                self._entries[version] = entry

    def _is_certified(self, member: int, version: Version) -> bool:
        if entry := self._entries.get(version):
            return entry.signed.member == member
        return version in self._registers.list_certified(member)
