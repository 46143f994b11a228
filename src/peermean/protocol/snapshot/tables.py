"""The tables of one shard's closed sessions, shared by a holder's roles as proposer and signer."""

from collections.abc import Callable, Sequence

import msgspec

from peermean.decoding import ProtocolViolationError, decode_peer_data
from peermean.protocol.entry.registers import Registers
from peermean.protocol.register.resolver import TableResolver
from peermean.protocol.register.snapshots import SnapshotMerger
from peermean.protocol.register.tables import Table
from peermean.protocol.register.versions import Entry
from peermean.protocol.repair.component import RepairComponent
from peermean.protocol.repair.exchange import FetchKey, Kind

_digests_decoder = msgspec.msgpack.Decoder(tuple[bytes, ...])


class ClosedTables(SnapshotMerger):
    """A merger whose sessions come and go, and which fetches the tables that it cannot reconstruct."""

    def __init__(self, registers: Registers, repair: RepairComponent, shard_index: int) -> None:
        self.shard_index = shard_index
        self.shard, self.holder = registers.shards[shard_index], registers.holders[shard_index]
        super().__init__(self.shard, self.holder, ())
        self.listeners: list[Callable[[bytes], None]] = []
        """Called with a session ID when more of its tables may be certified."""
        self._repair = repair

    def add_session(self, session_id: bytes) -> None:
        self.resolvers[session_id] = TableResolver(self.shard, self.holder, session_id)
        self._reports[session_id] = {}
        self._notify_listeners(session_id)

    def remove_session(self, session_id: bytes) -> None:
        self.resolvers.pop(session_id, None)
        self._reports.pop(session_id, None)

    def has_enough_reports(self, session_id: bytes) -> bool:
        """Return whether a read quorum has reported, whether or not its tables are certified."""
        return self.shard.count_share_indexes(self._reports[session_id]) >= self.shard.read_quorum

    def add_entry(self, entry: Entry) -> None:
        for session_id in entry.signed.session_ids:
            if resolver := self.resolvers.get(session_id):
                resolver.add_entry(entry)
                self._notify_listeners(session_id)

    def fetch_table(self, session_id: bytes, digest: bytes, sources: Sequence[int]) -> None:
        """Fetch what the table lacks to be certified: its rows, or else their entries."""
        resolver, fetcher = self.resolvers[session_id], self._repair.exchange.fetcher
        table = resolver.find_table(digest)
        if table is None:
            fetcher.fetch_key(FetchKey(Kind.TABLE, session_id, self.shard_index, digest), sources)
        elif missing_versions := set(resolver.list_missing_versions(digest)):
            for row_index in table.list_replaced_rows(resolver.base):
                if table.get_version(row_index) in missing_versions:
                    member = self.shard.members[row_index]
                    key = FetchKey(Kind.TABLE_ROW, session_id, self.shard_index, digest, member)
                    fetcher.fetch_key(key, sources)

    def encode_bucket_digests(self, key: FetchKey) -> bytes:
        return msgspec.msgpack.encode(self.resolvers[key.session_id].base.compute_bucket_digests())

    def serve_buckets(self, peer: int, key: FetchKey, argument: bytes) -> dict[int, bytes] | None:
        if table := self._find_table(peer, key):
            return table.find_different_buckets(
                decode_peer_data(argument, _digests_decoder, "bucket digests")
            )
        return None

    def consume_buckets(self, peer: int, key: FetchKey, buckets: dict[int, bytes]) -> bool:
        self.resolvers[key.session_id].add_buckets(key.digest, buckets)
        self._notify_listeners(key.session_id)
        return True

    def serve_row(self, peer: int, key: FetchKey, argument: bytes) -> Entry | None:
        if table := self._find_table(peer, key):
            version = table.get_version(self.shard.get_row_index(key.member))
            return self.resolvers[key.session_id].find_entry(version)
        return None

    def consume_row(self, peer: int, key: FetchKey, entry: Entry) -> bool:
        table = self._find_table(peer, key)
        if not table or entry.signed.version != table.get_version(self.shard.get_row_index(key.member)):
            raise ProtocolViolationError("the entry is not that of the requested row")
        if entry.signed.member != key.member or key.session_id not in entry.signed.session_ids:
            raise ProtocolViolationError("the row has a version of another member or session")
        self._repair.shares.adopt_entry(self.shard_index, entry)
        self.add_entry(entry)
        return True

    def _find_table(self, peer: int, key: FetchKey) -> Table | None:
        self.shard.check_holder(peer)
        resolver = self.resolvers.get(key.session_id)
        return resolver.find_table(key.digest) if resolver else None

    def _notify_listeners(self, session_id: bytes) -> None:
        for listener in self.listeners:
            listener(session_id)
